package dev.ordo.transaction.commit;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the order gives a client the error of a statement. */
class EarlyAbortErrorTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);

    @BeforeEach
    void createTickets() {
        client.run("CREATE TABLE tickets (id int PRIMARY KEY, seat text UNIQUE, passenger text)");
        client.run("INSERT INTO tickets VALUES (1, '12', 'Ada')");
        otherClient.run("SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seat = '12', passenger = 'Bo'", "passenger = seat::int"})
    void pendingWriteThatAbortsCausesNoError(String assignments) {
        client.execute("SELECT id FROM tickets WHERE id = 1");
        otherClient.execute("SELECT id FROM tickets WHERE id = 1");
        otherClient.execute("UPDATE tickets SET " + assignments + " WHERE id = 1");
        client.getTransaction().setOptions(createOptions("pending"));
        client.execute("UPDATE tickets SET seat = 'uncommitted' WHERE id = 1");
        assertThat(client.resolveRequest("pending")).isFalse();
        CompletableFuture<Long> pending = client.startCommit();
        otherClient.commit();

        assertThat(catchError(() -> cluster.await(pending)).code()).isEqualTo("OD002");
    }

    @ParameterizedTest
    @CsvSource({"UNIQUE, ON CONFLICT (seat) DO UPDATE SET seat = excluded.seat", "UNIQUE DEFERRABLE, ''"})
    void pendingDeletionLeavesNoIndexEntryWithoutItsRow(String constraint, String conflictClause) {
        client.run("CREATE TABLE holds (id int PRIMARY KEY, seat int %s)".formatted(constraint));
        otherClient.execute("SELECT id FROM tickets WHERE id = 1");
        otherClient.execute("INSERT INTO holds SELECT 2, seat::int FROM tickets WHERE id = 1 " + conflictClause);
        client.run("INSERT INTO holds VALUES (3, 12)");
        client.run("UPDATE tickets SET passenger = 'Bo'");
        client.execute("DELETE FROM holds WHERE id = 3 RETURNING seat");
        var _ = client.startCommit();

        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            otherClient.commit();
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(StandardCharsets.UTF_8)).doesNotContain("replay failed");
        assertThat(client.run("TABLE holds")).containsExactly("2,12");
    }

    @Test
    void retryGetsDuplicateRequestOnItsOwnRow() {
        for (TestClient attempt : List.of(client, otherClient)) {
            attempt.options = createOptions("order");
            attempt.execute("SELECT id FROM tickets WHERE id = 1");
            attempt.execute("INSERT INTO tickets VALUES (2)");
        }
        client.commit();

        assertThat(catchError(otherClient::commit).code()).isEqualTo("OD001");
    }

    private static TransactionOptions createOptions(String requestId) {
        return new TransactionOptions(ReadConsistency.SESSION, 0, requestId, false);
    }
}
