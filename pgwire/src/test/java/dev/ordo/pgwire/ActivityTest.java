package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActivityTest extends ServerFixture {
    private void awaitActivity(String columns, String expected) {
        await().untilAsserted(() -> assertThat(client.queryRows(
                        "SELECT %s FROM pg_stat_activity WHERE pid = %d".formatted(columns, otherClient.processId)))
                .containsExactly(expected));
    }

    @Test
    void showsTheStateAndTheWaitOfASession() throws IOException {
        otherClient.queryRows("SET application_name = 'shop'; BEGIN; TABLE seats");
        awaitActivity("application_name, state, query, xact_start IS NULL", "shop|idle in transaction|TABLE seats|f");
        otherClient.queryRows("CREATE USER clerk PASSWORD 'secret'");
        awaitActivity("query", "CREATE USER clerk PASSWORD $1");
        otherClient.queryRows("COMMIT");
        awaitActivity("state, xact_start IS NULL", "idle|t");

        client.queryRows("SELECT pg_advisory_lock(1)");
        otherClient.add('Q', "SELECT pg_advisory_lock(1)").send();
        awaitActivity("state, wait_event_type, wait_event", "active|Lock|advisory");
        assertThat(client.queryRows(
                        "SELECT pg_cancel_backend(%d), pg_cancel_backend(1)".formatted(otherClient.processId)))
                .containsExactly("t|f");
        assertThat(otherClient.readUntilReady()).endsWith("E:57014", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "SELECT pg_sleep(600)", "COPY seats FROM STDIN"})
    void terminationRollsBackAndReleasesLocks(String lastStatement) throws IOException {
        otherClient
                .add('Q', "BEGIN; SELECT pg_advisory_lock(1); DELETE FROM seats; " + lastStatement)
                .send();
        awaitActivity("query", lastStatement);
        client.queryRows("SELECT pg_terminate_backend(%d)".formatted(otherClient.processId));

        assertThat(otherClient.readUntil(WireClient.END_OF_STREAM))
                .doesNotContain("E:57014")
                .endsWith("E:57P01", WireClient.END_OF_STREAM);
        assertThat(client.queryRows("SELECT pg_advisory_lock(1); SELECT count(*) FROM seats"))
                .endsWith("1");
    }

    @Test
    void hidesAndProtectsOtherUsersSessions() throws IOException {
        client.queryRows("CREATE USER clerk PASSWORD 'p'");
        try (WireClient clerk = server.openSocket()) {
            clerk.logIn("clerk", "p", Map.of());
            assertThat(clerk.queryRows("SELECT DISTINCT query, queryid FROM pg_stat_statements"))
                    .containsExactly("<insufficient privilege>|NULL");
            String query = "SELECT DISTINCT query, state FROM pg_stat_activity ORDER BY state";
            assertThat(clerk.queryRows(query)).containsExactly(query + "|active", "<insufficient privilege>|NULL");
            for (String statement : List.of(
                    "SELECT pg_cancel_backend(%d)".formatted(client.processId),
                    "SELECT pg_terminate_backend(%d)".formatted(client.processId),
                    "SELECT pg_stat_statements_reset()",
                    "SET log_min_duration_statement = 0")) {
                assertThat(clerk.query(statement)).contains("E:42501");
            }
        }
    }

    @Test
    void countsCallsErrorsAbortsAndReplays() throws IOException {
        client.queryRows("SELECT pg_stat_statements_reset()");
        otherClient.queryRows("BEGIN; UPDATE seats SET sold = sold + 1");
        client.queryRows("UPDATE seats SET sold = sold + 2");
        otherClient.queryRows("COMMIT; BEGIN; UPDATE seats SET sold = sold + 1 RETURNING sold");
        client.queryRows("UPDATE seats /* trace */ SET sold = sold + 3");
        assertThat(otherClient.query("COMMIT")).contains("E:40001");
        assertThat(client.query("UPDATE seats SET sold = sold + 2147483647")).contains("E:22003");

        assertThat(client.queryRows("SELECT query, calls, rows, errors, aborts, replays, total_commit_time > 0"
                        + " FROM pg_stat_statements WHERE query NOT LIKE 'SELECT%' ORDER BY 1"))
                .containsExactly(
                        "UPDATE seats SET sold = sold + $1|4|3|1|0|1|t",
                        "UPDATE seats SET sold = sold + $1 RETURNING sold|1|1|0|1|0|t");
    }

    @Test
    void logsASlowStatementOnOneLineWithoutItsConstants() throws IOException {
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            client.queryRows("SET log_min_duration_statement = '1h'; SELECT 1 AS fast");
            client.queryRows("SET log_min_duration_statement = 20; SELECT pg_sleep(0.02), 'secret' AS \"a\nb\"");
        } finally {
            System.setErr(standardError);
        }
        assertThat(log.toString(StandardCharsets.UTF_8))
                .contains("user=ordo, statement: SELECT pg_sleep($1), $2 AS \"a b\"")
                .doesNotContain("fast", "secret");
    }

    @Test
    void reportsTheSizesOfATableAndItsIndex() throws IOException {
        client.queryRows(
                "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE INDEX by_start ON notes (left(body, 500));"
                        + " INSERT INTO notes SELECT i, repeat('x', 2000) FROM generate_series(1, 100) i");
        assertThat(client.queryRows("SELECT pg_table_size('notes') / 10000, pg_indexes_size('notes') / 10000,"
                        + " pg_relation_size('by_start') / 10000, pg_total_relation_size('notes') / 10000"))
                .containsExactly("20|5|5|25");
    }
}
