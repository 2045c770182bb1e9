package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle transaction beside a large commit. */
class TransactionEvictionTest extends ServerFixture {
    private static final String INSERT = "INSERT INTO notes SELECT repeat('x', 10000) FROM generate_series(1, 400)";

    @ParameterizedTest
    @CsvSource({"10, 0, 0", "20, 0, 1", "16, 0, 1", "16, 2, 0"})
    void endsItsSessionOnlyIfTheHeapCannotHoldBoth(
            long heapMebibytes, long pinnedMebibytes, String expectedSessionCount) throws IOException {
        client.queryRows("CREATE TABLE notes (body text)");
        server.engine.setHeapBytes(heapMebibytes << 20);
        server.engine.setPinnedBytes(pinnedMebibytes << 20);
        otherClient.queryRows("BEGIN; " + INSERT);
        client.queryRows(INSERT);

        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(client.queryRows(
                                "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'"))
                        .containsExactly(expectedSessionCount));
    }

    @Test
    void endsTheSessionOfACursorThatLeavesNoHeap() throws IOException {
        client.queryRows("CREATE TABLE notes (body text)");
        otherClient.queryRows(
                "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT repeat('x', 10000) || n FROM generate_series(1, 600) n ORDER BY 1");
        server.engine.setHeapBytes(10 << 20);
        client.queryRows(INSERT);

        assertThat(otherClient.readUntil(WireClient.END_OF_STREAM)).contains("E:53200");
    }
}
