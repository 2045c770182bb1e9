package dev.ordo.pgwire.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a transaction that writes uses up its request id. */
class RequestIdUseTest extends ServerFixture {
    private static final String SET_ID = "SET LOCAL ordo.request_id = 'sale'";

    @BeforeEach
    void createRoutines() throws IOException {
        client.queryRows("""
                CREATE PROCEDURE set_tenant() LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', 'a', false); END $$;
                CREATE PROCEDURE sell_none() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 FROM seats; DELETE FROM seats WHERE id = 7; END $$;
                CREATE FUNCTION purge_none() RETURNS void LANGUAGE sql AS 'DELETE FROM seats WHERE id = 7'""");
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
                "SELECT purge_none()",
                "SELECT oid FROM pg_type",
                "SELECT pg_advisory_xact_lock(1)",
                "BEGIN; TABLE seats; COMMIT",
                "BEGIN; DELETE FROM seats; ROLLBACK",
                "BEGIN; SAVEPOINT s; DELETE FROM seats; ROLLBACK TO s; COMMIT",
                "UPDATE seats SET sold = 1 WHERE id = 7",
                "WITH sale AS (UPDATE seats SET sold = 1 WHERE id = 7 RETURNING id) SELECT count(*) FROM sale",
                "CALL sell_none()"
            })
    void transactionWithoutWritesLeavesTheIdToItsRetry(String statement) throws IOException {
        client.queryRows(SET_ID + "; " + statement);
        client.queryRows("INSERT INTO seats VALUES (2, 0)");
        String retry = SET_ID + "; CALL set_tenant(); UPDATE seats SET sold = 1";
        assertThat(otherClient.query(retry)).contains("C:UPDATE 2");
        assertThat(client.query("INSERT INTO seats VALUES (3, 0)")).contains("C:INSERT 0 1");
        assertThat(client.query(retry)).contains("E:OD001");
    }

    @ParameterizedTest
    @CsvSource({"DELETE FROM seats WHERE id = 7, aborted, OD002", "CREATE TABLE notes (id int), committed, OD001"})
    void resolutionTellsWhetherTheRequestHasWritten(String statement, String expectedOutcome, String expectedState)
            throws IOException {
        client.queryRows(SET_ID + "; " + statement);
        assertThat(client.queryRows("SELECT ordo_resolve_request('sale')")).containsExactly(expectedOutcome);
        assertThat(client.query(SET_ID + "; DELETE FROM seats")).contains("E:" + expectedState);
    }

    /** Another client sells the seat after the first execution, so that the replay writes nothing. */
    @ParameterizedTest
    @CsvSource({
        "SELECT 1, SELECT sell_seat(), aborted",
        "SELECT 1, CALL sell_if_free(), aborted",
        "SELECT 1, UPDATE seats SET sold = 1 WHERE sold = 0, aborted",
        "INSERT INTO notes VALUES (1), SELECT sell_seat(), committed"
    })
    void replayUsesTheIdOnlyIfASerialExecutionWould(String firstStatement, String statement, String expectedOutcome)
            throws IOException {
        String body = "IF EXISTS (SELECT FROM seats WHERE sold = 0) THEN UPDATE seats SET sold = 1; END IF;";
        otherClient.queryRows("""
                CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN %1$s END $$;
                CREATE PROCEDURE sell_if_free() LANGUAGE plpgsql AS $$ BEGIN %1$s END $$""".formatted(body));
        otherClient.queryRows("CREATE TABLE notes (id int)");
        // With two statements, the origin cannot repeat the transaction after an abort.
        client.pipeline(SET_ID).pipeline(firstStatement).pipeline(statement).send();
        await().until(() -> otherClient
                .queryRows("SELECT count(*) FROM pg_stat_statements WHERE query ~ '^(SELECT sell|CALL sell|UPDATE)'")
                .contains("1"));
        otherClient.queryRows("UPDATE seats SET sold = 2");

        assertThat(client.sync()).noneMatch(message -> message.startsWith("E:"));
        assertThat(client.queryRows(
                        "SHOW ordo.request_id; SELECT ordo_resolve_request('sale'); SELECT sold FROM seats"))
                .containsExactly("", expectedOutcome, "2");
    }
}
