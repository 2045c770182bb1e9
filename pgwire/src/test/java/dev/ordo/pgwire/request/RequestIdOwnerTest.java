package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements use the session's request id. */
class RequestIdOwnerTest extends ServerFixture {
    @BeforeEach
    void setRequestId() throws IOException {
        client.queryRows("""
                CREATE PROCEDURE set_tenant() LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', 'a', false); END $$;
                CREATE PROCEDURE sell_none() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 FROM seats; DELETE FROM seats WHERE id = 7; END $$;
                CREATE FUNCTION purge_none() RETURNS void LANGUAGE sql AS 'DELETE FROM seats WHERE id = 7'""");
        client.queryRows("SET ordo.request_id = 'sale'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL set_tenant()",
                "DO $$ BEGIN PERFORM 1 FROM seats; END $$",
                "ANALYZE seats",
                "BEGIN; LOCK TABLE seats; COMMIT",
                "CREATE TABLE IF NOT EXISTS seats (id int)",
                "EXPLAIN DELETE FROM seats",
                "SELECT purge_none()"
            })
    void statementWithoutWritesLeavesTheId(String statement) throws IOException {
        client.queryRows(statement);

        assertThat(client.queryRows("SHOW ordo.request_id; SELECT ordo_resolve_request('sale')"))
                .containsExactly("sale", "aborted");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH sale AS (UPDATE seats SET sold = 1 WHERE id = 7 RETURNING id) SELECT count(*) FROM sale",
                "CALL sell_none()",
                "CREATE TABLE notes (id int)"
            })
    void updateUsesTheId(String statement) throws IOException {
        client.queryRows(statement);

        assertThat(client.queryRows("SHOW ordo.request_id; SELECT ordo_resolve_request('sale')"))
                .containsExactly("", "committed");
    }

    /** Another client sells the seat after the first execution, so that the replay writes nothing. */
    @ParameterizedTest
    @CsvSource({
        "SELECT 1, SELECT sell_seat(), sale, aborted",
        "SELECT 1, CALL sell_if_free(), sale, aborted",
        "SELECT 1, UPDATE seats SET sold = 1 WHERE sold = 0, '', committed",
        "DELETE FROM seats WHERE id = 7, SELECT sell_seat(), '', committed",
        "DO $$ BEGIN DELETE FROM seats WHERE id = 7; END $$, CALL sell_if_free(), '', committed"
    })
    void replayUsesTheIdOnlyIfASerialExecutionWould(
            String firstStatement, String statement, String expectedId, String expectedOutcome) throws IOException {
        String body = "IF EXISTS (SELECT FROM seats WHERE sold = 0) THEN UPDATE seats SET sold = 1; END IF;";
        otherClient.queryRows("""
                CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN %1$s END $$;
                CREATE PROCEDURE sell_if_free() LANGUAGE plpgsql AS $$ BEGIN %1$s END $$""".formatted(body));
        // With two statements, the origin cannot repeat the transaction after an abort.
        client.pipeline(firstStatement).pipeline(statement).send();
        await().until(() -> otherClient
                .queryRows("SELECT count(*) FROM pg_stat_statements WHERE query ~ '^(SELECT sell|CALL sell|UPDATE)'")
                .contains("1"));
        otherClient.queryRows("UPDATE seats SET sold = 2");

        assertThat(client.sync()).noneMatch(message -> message.startsWith("E:"));
        assertThat(client.queryRows(
                        "SHOW ordo.request_id; SELECT ordo_resolve_request('sale'); SELECT sold FROM seats"))
                .containsExactly(expectedId, expectedOutcome, "2");
    }
}
