package dev.ordo.sql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The type {@code "char"} above the byte 127. The expected failures have the values of PostgreSQL 15. */
class SingleByteCharTest {
    private final TestDatabase database = new TestDatabase();

    /** PostgreSQL keeps the first byte instead. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE flags ALTER flag SET DEFAULT 'é'",
                "INSERT INTO flags VALUES ('é')",
                "INSERT INTO flags VALUES ('é'::text::\"char\")",
                "INSERT INTO flags SELECT name FROM stations",
                "SELECT '{a,é}'::\"char\"[]",
                "SELECT ARRAY['é']::text[]::\"char\"[]",
                "SELECT count(*) FROM stations WHERE name::\"char\" = 'E'",
                "SELECT * FROM jsonb_to_record('{\"flag\": \"é\"}') AS fields (flag \"char\")",
                "DO $$ DECLARE flag \"char\"; BEGIN flag := (SELECT name FROM stations); END $$",
                "ALTER TABLE stations ALTER name TYPE \"char\""
            })
    void nonAsciiInputIsRefused(String statement) {
        database.executeScript(
                "CREATE TABLE flags (flag \"char\"); CREATE TABLE stations (name text); INSERT INTO stations VALUES ('Évian')");

        assertThatThrownBy(() -> database.execute(statement)).hasMessage("value too long for type \"char\"");
    }

    @Test
    void onlyTheFirstCharacterMustBeAscii() {
        assertThat(database.query("SELECT 'aé'::\"char\"::text || '\\303'::\"char\"::text"))
                .containsExactly("a\\303");
    }

    @Test
    void generatedValueKeepsTheFirstByte() {
        database.execute("CREATE TABLE stations (name text, initial \"char\" GENERATED ALWAYS AS (name) STORED)");
        List<String> rows =
                database.query("INSERT INTO stations VALUES ('évian') RETURNING '[' || initial::text || ']'");

        ExpectedFailure.assertStillFails("\"[]\"", () -> assertThat(rows).containsExactly("[\\303]"));
    }

    @Test
    void highByteSortsAfterAscii() {
        List<String> rows = database.query("SELECT CASE WHEN '\\303'::\"char\" > 'z' THEN 'after' ELSE 'before' END");

        ExpectedFailure.assertStillFails("\"before\"", () -> assertThat(rows).containsExactly("after"));
    }
}
