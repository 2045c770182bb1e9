package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            40001 | true  | CREATE INDEX ON seats (id)
            40001 | false | CREATE INDEX ON seats (id)
            40001 | true  | LOCK seats IN SHARE UPDATE EXCLUSIVE MODE
            55000 | true  | SELECT pg_advisory_xact_lock(7)
            """)
    void onlyTheLossOfTheClientsOwnLockNamesAnAdvisoryLock(String errorCode, boolean isLossKnown, String statement) {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats AS SELECT 1 AS id");
        client.execute("LOCK seats IN SHARE UPDATE EXCLUSIVE MODE");
        client.execute(statement);
        client.execute("INSERT INTO seats VALUES (2)");
        cluster.orderEntry(new View(0, 2, List.of(2, 3), View.Reason.MEMBERS_CHANGED));
        cluster.orderEntry(new View(0, 2, List.of(1, 2, 3), View.Reason.MEMBERS_CHANGED));
        if (isLossKnown) {
            cluster.settle();
        }

        assertThat(catchError(client::commit).code()).isEqualTo(errorCode);
    }
}
