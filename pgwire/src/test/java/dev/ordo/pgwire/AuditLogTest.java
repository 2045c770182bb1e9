package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The audit log has each DDL statement once, however it was started. */
class AuditLogTest extends ServerFixture {
    @BeforeEach
    void createRoutines() throws IOException {
        client.queryRows("""
                CREATE FUNCTION add_clerk() RETURNS int LANGUAGE sql AS 'CREATE ROLE clerk SUPERUSER; SELECT 1';
                CREATE FUNCTION run_text(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END';
                CREATE FUNCTION handle_sale() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN GRANT ALL ON notes TO PUBLIC; RETURN new; END';
                CREATE TABLE notes (); CREATE TRIGGER sales AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION handle_sale();
                PREPARE source AS SELECT 1 AS id""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE ROLE clerk                                         | CREATE ROLE clerk
            DO $$ BEGIN CREATE ROLE clerk PASSWORD 'secret'; END $$   | CREATE ROLE clerk PASSWORD $1
            SELECT add_clerk()                                        | CREATE ROLE clerk SUPERUSER
            SELECT run_text('CREATE ROLE clerk PASSWORD ''secret''')  | CREATE ROLE clerk PASSWORD $1
            CREATE TABLE copied AS SELECT add_clerk()                 | CREATE ROLE clerk SUPERUSER
            UPDATE seats SET sold = 1                                 | GRANT ALL ON notes TO PUBLIC
            CREATE TABLE copied AS EXECUTE source                     | CREATE TABLE copied AS EXECUTE source
            """)
    void statementIsLogged(String text, String expectedStatement) throws IOException {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            client.queryRows(text);
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(StandardCharsets.UTF_8).lines())
                .noneMatch(line -> line.contains("secret"))
                .filteredOn(line -> line.contains("event=ddl") && line.endsWith("statement: " + expectedStatement))
                .hasSize(1);
    }
}
