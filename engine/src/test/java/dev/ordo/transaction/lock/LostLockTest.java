package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostLockTest {
    @Test
    void transactionCannotRetakeALockThatItHasLost() throws Exception {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = cluster.connect(1);
        String query = "SELECT pg_try_advisory_xact_lock(7)";
        assertThat(client.queryOnWorker(query)).containsExactly("true");
        List<Long> tickets = cluster.listEntries().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.AcquireLock.class::isInstance)
                .map(message -> ((Message.AcquireLock) message).ticket())
                .toList();
        cluster.apply(new Message.ReleaseLocks(tickets));

        assertThat(catchError(() -> client.execute(query)).code()).isEqualTo("55000");
    }
}
