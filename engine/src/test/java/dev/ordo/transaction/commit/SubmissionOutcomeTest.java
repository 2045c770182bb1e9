package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubmissionOutcomeTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);

    @ParameterizedTest
    @ValueSource(strings = {"ordo_set_replay(false)", "ordo_set_request_retention(7200)", "ordo_add_replica(64)"})
    void administrativeChangeThatTimesOutHasAnUnknownOutcome(String call) throws Exception {
        client.execute("SELECT 1");
        Transaction transaction = client.getTransaction();
        PreparedSql statement = transaction.prepare("SELECT " + call, List.of(), BlockingMode.BLOCKING);
        cluster.getSite(1).isInboundBlocked = true;
        FutureTask<SqlException> task = new FutureTask<>(() ->
                TestClient.catchError(() -> transaction.execute(statement, new Object[0], BlockingMode.BLOCKING)));
        Thread worker = Thread.ofPlatform().start(task);
        await().until(() -> task.isDone() || worker.getState() == Thread.State.WAITING);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(task.get(1, TimeUnit.MINUTES).code()).isEqualTo("40003");
    }

    @Test
    void messageThatFitsNoPayloadIsNeverSent() {
        byte[] command = new byte[Payload.MAX_DATA_BYTES];
        new SplittableRandom(1).nextBytes(command);

        CompletableFuture<Long> outcome = cluster.getSite(1).engine.submitCommand(command);
        client.run("CREATE TABLE notes (id int)");

        assertThat(outcome).isCompletedExceptionally();
        assertThat(cluster.getOrderedByteCount()).isLessThan(command.length);
    }
}
