package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large transactions beside the rows of an earlier one that the heap still holds. */
@Timeout(120)
class UnwrittenRowsTest extends ServerFixture {
    @Test
    void largeTransactionGrowsOnlyOnceTheStoreHasWrittenThem() throws Exception {
        client.queryRows("CREATE TABLE notes (body text)");
        client.queryRows("BEGIN; INSERT INTO notes VALUES ('first')");
        server.engine.limitMemory(32 << 20);
        server.engine.setWritePressure(1);
        FutureTask<List<String>> insertion = new FutureTask<>(
                () -> client.query("INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 3000)"));
        Thread.ofPlatform().start(insertion);
        await().during(Duration.ofSeconds(2)).atMost(Duration.ofSeconds(15)).until(() -> !insertion.isDone());

        server.engine.setWritePressure(0);
        assertThat(insertion.get()).contains("C:INSERT 0 3000");
    }
}
