package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that applies a backlog with parallel replay decides as one that has applied it serially. */
class ParallelReplayTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final VirtualCluster.VirtualSite serialSite = cluster.getSite(1);
    private final VirtualCluster.VirtualSite parallelSite = cluster.getSite(2);
    private final TestClient client = cluster.connect(1);

    @BeforeEach
    void startBacklog() {
        client.run("CREATE TABLE trains (id int PRIMARY KEY, price int)");
        client.run("INSERT INTO trains SELECT i, 10 FROM generate_series(0, 3) i");
        client.run("CREATE TABLE tickets (train_id int, no int, price int, PRIMARY KEY (train_id, no))");
        client.run("""
                CREATE FUNCTION sell(train int, work int) RETURNS void LANGUAGE plpgsql AS $$
                DECLARE last_no int = (SELECT count(*) FROM tickets WHERE train_id = train);
                BEGIN
                    PERFORM md5(repeat('x', work));
                    IF last_no % 3 = 0 THEN PERFORM FROM trains WHERE id = 3 FOR SHARE; END IF;
                    INSERT INTO tickets SELECT id, last_no + 1, price FROM trains WHERE id = train;
                END $$""");
        client.run("INSERT INTO tickets SELECT id, 1, 1 FROM trains");
        sellTickets(27, 1);
        parallelSite.isInboundBlocked = true;
        parallelSite.replaysInParallel = true;
    }

    /** All of them start from one snapshot, and share an entry. */
    private void sellTickets(int count, int work) {
        for (int index = 0; index < count; index++) {
            client.executeHeld("SELECT sell($1, $2)", index % 3, work);
            var _ = client.startCommit();
        }
        cluster.settle();
    }

    private void assertThatBacklogGivesTheSameState() {
        long seqno = serialSite.store.getPublishedSeqno();
        parallelSite.isInboundBlocked = false;
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(parallelSite.dumpRows(seqno)).isEqualTo(serialSite.dumpRows(seqno));
        assertThat(parallelSite.engine.getParallelReplay().getAcceptedCount()).isGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "UPDATE trains SET price = 11 WHERE id = 1",
                "INSERT INTO tickets VALUES (1, -1, 0), (1, -2, 0), (1, -3, 0)",
                "DELETE FROM tickets WHERE train_id = 2 AND no IN (17, 18, 19)",
                "ALTER TABLE tickets ADD COLUMN class int DEFAULT 2"
            })
    void rejectsResultsThatMissAnotherCommit(String change) {
        sellTickets(27, 1);
        client.run(change);
        sellTickets(27, 1);

        assertThatBacklogGivesTheSameState();
    }

    @Test
    void rejectsResultsThatMissARowLock() {
        sellTickets(27, 1);
        TestClient holder = cluster.connect(3);
        holder.rowLockPolicy = RowLockPolicy.WAIT;
        holder.execute("SELECT FROM trains WHERE id = 3 FOR UPDATE");
        sellTickets(27, 1);

        assertThat(serialSite.engine.getStatistics().abortedCount()).isPositive();
        assertThatBacklogGivesTheSameState();
    }

    @Test
    void exhaustsTheBudgetOfAnEntryAtTheSameCommit() {
        sellTickets(300, 10_000);

        assertThat(serialSite.engine.getStatistics().abortedCount()).isPositive();
        assertThatBacklogGivesTheSameState();
    }
}
