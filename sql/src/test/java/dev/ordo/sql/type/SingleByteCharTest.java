package dev.ordo.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The type {@code "char"} above the byte 127. The expected values are those of PostgreSQL 15. */
class SingleByteCharTest {
    private final TestDatabase database = new TestDatabase();

    @Test
    void nonAsciiInputKeepsItsFirstByte() {
        database.execute("CREATE TABLE flags (flag \"char\" DEFAULT 'é')");
        List<String> rows = database.query("INSERT INTO flags DEFAULT VALUES RETURNING '[' || flag::text || ']'");

        ExpectedFailure.assertStillFails("\"[]\"", () -> assertThat(rows).containsExactly("[\\303]"));
    }

    @Test
    void highByteSortsAfterAscii() {
        List<String> rows = database.query("SELECT CASE WHEN '\\303'::\"char\" > 'z' THEN 'after' ELSE 'before' END");

        ExpectedFailure.assertStillFails("\"before\"", () -> assertThat(rows).containsExactly("after"));
    }
}
