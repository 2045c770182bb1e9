package dev.ordo.pgwire.role;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedPrivilegesTest extends ServerFixture {
    @BeforeEach
    void setUnprivilegedRole() throws IOException {
        client.queryRows("CREATE SCHEMA hidden; CREATE TABLE hidden.notes (id int); CREATE ROLE reader");
        client.queryRows("SET ROLE reader");
    }

    @Test
    void searchPathSkipsASchemaWithoutUsage() throws IOException {
        otherClient.queryRows("CREATE VIEW notes AS SELECT 7 AS id; GRANT SELECT ON notes, hidden.notes TO reader");
        assertThat(client.queryRows("SET search_path = hidden, public; TABLE notes; SELECT current_schema"))
                .containsExactly("7", "public");

        otherClient.queryRows("GRANT USAGE ON SCHEMA hidden TO reader");
        assertThat(client.queryRows("TABLE notes; SELECT current_schema")).containsExactly("hidden");
    }

    /** Plans are cached by role and path, so a routine's own path must resolve as an equal one of the session does. */
    @Test
    void pathOfARoutineSkipsTheSameSchemas() throws IOException {
        otherClient.queryRows("""
        CREATE VIEW notes AS SELECT 7 AS id; GRANT SELECT ON notes TO reader;
        CREATE FUNCTION read_note() RETURNS int LANGUAGE plpgsql SET search_path = hidden, public
        AS 'BEGIN RETURN (SELECT id FROM notes); END'""");

        assertThat(client.queryRows("SELECT read_note()")).containsExactly("7");
    }

    @Test
    void tablePrivilegesAreCheckedAtEachExecution() throws IOException {
        client.queryRows("PREPARE clear AS DELETE FROM seats WHERE id = $1");
        assertThat(client.query("EXECUTE clear(1)")).contains("E:42501");
        assertThat(client.query("RESET ROLE; EXECUTE clear(1)")).contains("C:DELETE 1");
        assertThat(client.query("SET ROLE reader; EXECUTE clear(1)")).contains("E:42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE p AS TABLE hidden.notes",
                "TABLE seats",
                "EXPLAIN TABLE seats",
                "COPY seats TO STDOUT",
                "COPY (TABLE seats) TO STDOUT",
                "BEGIN; DECLARE c CURSOR FOR TABLE seats",
                "BEGIN; DECLARE c CURSOR FOR SELECT * FROM seats LIMIT 1 FOR UPDATE"
            })
    void describedStatementNeverRuns(String statement) throws IOException {
        assertThat(client.query(statement)).contains("E:42501").noneMatch(message -> message.matches("[Dd]:.*"));
    }
}
