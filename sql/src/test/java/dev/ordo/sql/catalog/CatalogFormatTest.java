package dev.ordo.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.keyspace.KeyValueCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogFormatTest {
    private final TestDatabase database = new TestDatabase();

    /** Record component names are stored, so renaming one needs a new format version and a reader of the old one. */
    @Test
    void writesFormatVersionOne() throws IOException {

        database.executeScript("""
                CREATE TYPE e AS ENUM ('x');
                CREATE TABLE t (id serial PRIMARY KEY, e e[], parent int REFERENCES t CHECK (parent > 0));
                CREATE VIEW v AS SELECT id FROM t;
                CREATE FUNCTION f(n int = 1) RETURNS int LANGUAGE sql AS 'SELECT n';
                COMMENT ON TABLE t IS 'text';
                SCHEMA CHANGE START ONLINE CREATE INDEX ON t ((id + 1)) WHERE parent IS NULL""");
        List<String> storedObjects = new ArrayList<>();
        try (KeyValueCursor cursor =
                database.getTransaction().scan(CatalogKeys.OBJECTS_START, CatalogKeys.OBJECTS_END, false)) {
            while (cursor.next()) {
                byte[] value = cursor.getValue();
                storedObjects.add(value[0] + " " + new String(value, 1, value.length - 1, UTF_8));
            }
        }

        assertThat(storedObjects)
                .isEqualTo(Resources.readLines(Resources.getResource(getClass(), "format-1.txt"), UTF_8));
    }

    @Test
    void refusesUnknownFormatVersion() {
        byte[] version = database.getTransaction().get(CatalogKeys.VERSION).clone();
        version[0] = 3;
        database.getTransaction().put(CatalogKeys.VERSION, version);

        assertThatThrownBy(() -> database.execute("SELECT 1")).hasMessageContaining("formatVersion=3");
    }

    @Test
    void distinguishesRolledBackCatalogFromItsSuccessor() {
        database.executeScript("BEGIN; CREATE TABLE t (a int); SELECT * FROM t; ROLLBACK; CREATE TABLE t (b text)");

        assertThat(database.execute("SELECT * FROM t").columns().getFirst().name())
                .isEqualTo("b");
    }
}
