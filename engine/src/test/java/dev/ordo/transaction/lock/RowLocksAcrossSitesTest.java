package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowLocksAcrossSitesTest extends ClusterLockFixture {
    @Test
    void simultaneousScansGetDifferentRowsUntilNoneIsLeft() {
        List<TestClient> clients = IntStream.range(0, 63)
                .mapToObj(index -> connect(index % 3 + 1, RowLockPolicy.FAIL))
                .toList();
        clients.forEach(client -> startLocking(client, LOCK_FREE_SEAT));
        assertThat(clients.stream()
                        .flatMap(client -> readRows(client.execute(LOCK_FREE_SEAT)).stream())
                        .toList())
                .hasSize(60)
                .doesNotHaveDuplicates();
    }

    @Test
    void simultaneousLargeScansSendFewCandidatesInVain() {
        cluster.connect(1).run("INSERT INTO seats SELECT generate_series(61, 9000), 0");
        String query = "SELECT count(*) FROM (SELECT FROM seats ORDER BY id LIMIT 1100 FOR UPDATE SKIP LOCKED) s";
        List<TestClient> clients = IntStream.range(0, 8)
                .mapToObj(_ -> connect(1, RowLockPolicy.FAIL))
                .toList();
        clients.forEach(client -> startLocking(client, query));
        cluster.settle();
        assertThat(countMessages(Message.AcquireRowLocks.class)).isOne();
    }

    @Test
    void laggingSiteReturnsTheRowOfThePreviousHolder() {
        TestClient first = connect(1, RowLockPolicy.FAIL);
        TestClient second = connect(2, RowLockPolicy.FAIL);
        cluster.getSite(2).isInboundBlocked = true;
        first.execute(LOCK_FIRST_SEAT);
        first.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        first.commit();
        startLocking(second, LOCK_FIRST_SEAT);
        cluster.getSite(2).setCutOff(false);
        assertThat(readRows(second.execute(LOCK_FIRST_SEAT))).containsExactly("7");
    }

    @Test
    void commitPassesTheRowToItsWaiterAtItsOwnSeqno() {
        TestClient holder = connect(1, RowLockPolicy.WAIT);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        startLocking(waiter, LOCK_FIRST_SEAT);
        cluster.settle();
        long startNanos = cluster.getNanoTime();
        holder.commit();
        long commitNanos = cluster.getNanoTime() - startNanos;
        assertThat(readRows(waiter.execute(LOCK_FIRST_SEAT))).containsExactly("7");
        assertThat(cluster.getNanoTime() - startNanos)
                .isLessThanOrEqualTo(commitNanos + VirtualCluster.LINK_DELAY_NANOS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void siteOutsideTheViewKeepsItsRowLocksForThreeSeconds(boolean returnsInTime) {
        TestClient holder = connect(3, RowLockPolicy.FAIL);
        TestClient competitor = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        cluster.orderEntry(new View(0, 1, List.of(1, 2), View.Reason.MEMBERS_CHANGED));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(catchError(() -> competitor.execute(LOCK_FIRST_SEAT)).code()).isEqualTo("40001");
        competitor.rollback();
        if (returnsInTime) {
            cluster.orderEntry(new View(0, 1, List.of(1, 2, 3), View.Reason.MEMBERS_CHANGED));
        }
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(readRows(competitor.execute(LOCK_FREE_SEAT))).containsExactly(returnsInTime ? "2" : "1");
        if (returnsInTime) {
            assertThat(holder.commit()).isPositive();
        } else {
            assertThat(catchError(holder::commit)).hasMessageContaining("lost its row locks");
        }
    }

    @Test
    void deadSiteLosesItsRowLocksBesideASlowClock() {
        cluster.getSite(2).wallClockOffsetMicros = -120_000_000;
        connect(3, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getSite(3).setCutOff(true);
        cluster.orderEntry(new View(0, 1, List.of(1, 2), View.Reason.MEMBERS_CHANGED));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(catchError(() -> cluster.connect(1).run("DELETE FROM seats WHERE id = 1"))
                        .code())
                .isEqualTo("40001");
        cluster.getSite(2).restartAt(cluster.getSite(2).store.getPublishedSeqno());

        cluster.runFor(Duration.ofSeconds(2));

        assertThat(readRows(connect(1, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT)))
                .containsExactly("0");
        cluster.agreement.assertSitesAgree();
    }

    @ParameterizedTest
    @CsvSource({"bytea[], 6, true", "inet[], 6, true", "bytea[], 5, false"})
    void escrowHoldersShareARowWithAnUnchangedArray(String type, int clusterVersion, boolean isCommitted) {
        VirtualCluster versionedCluster = new VirtualCluster(3, clusterVersion);
        TestClient first = versionedCluster.connect(1);
        first.run("CREATE TABLE trains (id int PRIMARY KEY, sold int, tags %s DEFAULT '{10.0.0.1}')".formatted(type));
        first.run("ALTER TABLE trains ALTER sold SET (escrow = unchecked)");
        first.run("INSERT INTO trains VALUES (1, 0)");
        first.execute("SELECT FROM trains FOR UPDATE");
        versionedCluster.connect(1).execute("SELECT FROM trains FOR UPDATE");
        assertThat(catchError(() -> versionedCluster.connect(1).run("UPDATE trains SET tags = '{10.0.0.2}'")))
                .hasMessageContaining("row lock");

        first.execute("UPDATE trains SET sold = sold + 1");
        CompletableFuture<Long> commit = first.startCommit();
        versionedCluster.settle();

        assertThat(commit.state()).isEqualTo(isCommitted ? Future.State.SUCCESS : Future.State.FAILED);
    }

    @Test
    void scanDoesNotReturnToARowThatWasHeldDuringItsRequest() {
        String query = "SELECT id FROM seats WHERE id <= 2 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient client = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        var _ = holder.startCommit();

        assertThat(readRows(client.execute(query))).containsExactly("2");
        assertThat(countMessages(Message.AcquireRowLocks.class)).isEqualTo(2);

        client.execute("UPDATE seats SET sold = 1 WHERE id = 2");
        assertThat(client.commit()).isPositive();
    }

    @Test
    void scanThatLosesAllCandidatesHasNothingToRelease() {
        String query = LOCK_FIRST_SEAT + " SKIP LOCKED";
        TestClient winner = connect(1, RowLockPolicy.FAIL);
        TestClient loser = connect(1, RowLockPolicy.FAIL);
        startLocking(winner, query);

        assertThat(readRows(loser.execute(query))).isEmpty();
        loser.rollback();
        cluster.settle();
        assertThat(countMessages(Message.ReleaseLocks.class)).isZero();
    }

    @Test
    void scanSearchesItsWholeRangeAgainIfAGrantedRowNoLongerQualifies() {
        String query =
                "SELECT id FROM seats WHERE id + 0 >= (SELECT 9 - sold FROM seats WHERE id = 60) AND id + 0 <> (SELECT sold + 2 FROM seats WHERE id = 60) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        TestClient writer = connect(1, RowLockPolicy.FAIL);
        writer.execute("UPDATE seats SET sold = 7 WHERE id = 60");
        var _ = writer.startCommit();

        assertThat(readRows(connect(1, RowLockPolicy.FAIL).execute(query))).containsExactly("2");
    }

    @Test
    void scanThatKeepsLosingItsCandidatesHonorsTheLockTimeout() {
        TestClient client = connect(2, RowLockPolicy.FAIL);
        client.lockTimeoutNanos = Duration.ofSeconds(1).toNanos();
        for (int index = 0; index < 100; index++) {
            TestClient writer = connect(1, RowLockPolicy.FAIL);
            writer.execute("UPDATE seats SET sold = sold");
            cluster.schedule(
                    Duration.ofMillis(20L * index).toNanos(), () -> Futures.whenDone(writer.startCommit(), _ -> {}));
        }
        cluster.runFor(Duration.ofMillis(100));

        assertThat(catchError(() -> client.execute(LOCK_FREE_SEAT)).code()).isEqualTo("55P03");
    }
}
