package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Views whose printed definitions, which a dump has, are refused. PostgreSQL 15 refuses its own too. */
class UnrestorableViewTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE FUNCTION get_fee(a int) RETURNS int RETURN 1; CREATE VIEW fees AS SELECT get_fee(1); CREATE FUNCTION get_fee(a int, b int DEFAULT 1) RETURNS int RETURN 2 | E:42725
            CREATE TABLE marks (); CREATE VIEW fees AS SELECT 1 AS fee FROM marks, LATERAL (VALUES (marks.*)) mark | E:42601
            """)
    void printedDefinitionIsAccepted(String statements, String currentError) throws IOException {
        client.queryRows(statements);
        String definition =
                client.queryRows("SELECT pg_get_viewdef('fees'::regclass)").getFirst();

        List<String> answer = client.query("CREATE VIEW restored_fees AS " + definition);

        ExpectedFailure.assertStillFails(currentError, () -> assertThat(answer).contains("C:CREATE VIEW"));
    }
}
