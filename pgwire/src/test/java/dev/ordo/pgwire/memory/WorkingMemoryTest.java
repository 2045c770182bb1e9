package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans, dynamic texts and decoded rows count toward the site's memory, whatever the length of the client's text. */
class WorkingMemoryTest extends ServerFixture {
    @BeforeEach
    void createLargeView() throws IOException {
        client.queryRows("CREATE VIEW sales AS "
                + String.join(
                        " UNION ALL ",
                        Collections.nCopies(
                                30, "SELECT id FROM seats WHERE sold IN (" + "id + 1, ".repeat(100) + "0)")));
    }

    @Test
    void preparedStatementCountsTheViewsOfItsPlan() throws IOException {
        otherClient.queryRows("PREPARE report AS TABLE sales");
        assertThat(otherClient.queryRows(
                        "SELECT memory_bytes > 500000 FROM pg_stat_activity WHERE pid = pg_backend_pid()"))
                .containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE sales UNION ALL TABLE sales UNION ALL TABLE sales",
                "DO $$ BEGIN EXECUTE repeat('SELECT 1;', 20000); END $$",
                "SELECT jsonb_array_length(samples) FROM telemetry",
                "SELECT cardinality(numbers) FROM telemetry"
            })
    void shortStatementWithLargeWorkingMemoryIsRefused(String statement) throws IOException {
        client.queryRows(
                "CREATE TABLE telemetry AS SELECT jsonb_agg(n) AS samples, array_agg(n) AS numbers FROM generate_series(1, 20000) AS n");
        server.engine.limitMemory(2 << 20);
        assertThat(client.query(statement)).contains("E:53200");
        assertThat(client.queryRows("SELECT count(*) FROM sales")).containsExactly("30");
    }

    @Test
    void fewExpensiveRowsLeaveTheEventLoopAndObeyTheTimeout() throws IOException {
        client.queryRows(
                "INSERT INTO seats SELECT id, 0 FROM generate_series(2, 200) AS id; SET statement_timeout = 200");
        long workerCount = server.server.getStatistics().workerStatementCount();
        String positions = "array_position($1::int[], id + 1), ".repeat(400);
        String numbers = "{" + "1,".repeat(8000) + "1}";
        assertThat(client.pipeline("SELECT coalesce(" + positions + "0) FROM seats", numbers)
                        .sync())
                .contains("E:57014");
        assertThat(server.server.getStatistics().workerStatementCount()).isGreaterThan(workerCount);
    }

    @Test
    void stalledUploadIsTerminated() throws IOException {
        try (TestServer shortTimeoutServer = TestServer.createWithUploadTimeout(Duration.ofMillis(100));
                WireClient uploader = shortTimeoutServer.connect()) {
            byte[] message = uploader.add('Q', "x".repeat(1 << 20)).takeOutput();
            uploader.socket.getOutputStream().write(message, 0, 100);
            assertThat(uploader.readUntil(WireClient.END_OF_STREAM))
                    .containsExactly("E:08P01", WireClient.END_OF_STREAM);
        }
    }

    @Test
    void uploadTimerDoesNotRetainAClosedSession() throws IOException {
        WeakReference<Object> engine = uploadAndClose();

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            System.gc();
            return engine.refersTo(null);
        });
    }

    /** Returns the engine of a closed server, which only a retained session can reach. */
    private static WeakReference<Object> uploadAndClose() throws IOException {
        try (TestServer longTimeoutServer = TestServer.createWithUploadTimeout(Duration.ofHours(1));
                WireClient uploader = longTimeoutServer.connect()) {
            uploader.queryRows("SELECT length('%s')".formatted("x".repeat(3 << 20)));
            return new WeakReference<>(longTimeoutServer.engine.getEngine());
        }
    }

    private void createPolicyChain(int levelCount) throws IOException {
        client.queryRows("CREATE ROLE tenant; CREATE TABLE level_0 (id int); GRANT SELECT ON level_0 TO tenant");
        for (int level = 1; level <= levelCount; level++) {
            client.queryRows("""
                    CREATE TABLE level_%1$d (id int); GRANT SELECT ON level_%1$d TO tenant;
                    ALTER TABLE level_%1$d ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY visible ON level_%1$d USING (id IN (TABLE level_%2$d) OR id + 1 IN (TABLE level_%2$d))""".formatted(level, level - 1));
        }
    }

    @Test
    void planningObeysTheStatementTimeout() throws IOException {
        createPolicyChain(40);
        client.queryRows("SET ROLE tenant; SET statement_timeout = 100");

        assertThat(client.query("TABLE level_40")).contains("E:57014");
    }

    @Test
    void planOfManySubqueriesCountsItsSetsOfSlots() throws IOException {
        createPolicyChain(13);
        server.engine.limitMemory(120 << 20);

        assertThat(client.query("SET ROLE tenant; TABLE level_13")).contains("E:53200");
    }
}
