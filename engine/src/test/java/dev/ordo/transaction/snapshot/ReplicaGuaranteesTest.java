package dev.ordo.transaction.snapshot;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualCluster.VirtualSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's promises, in virtual time. */
class ReplicaGuaranteesTest {
    private static final int REPLICA_ID = 200;
    private static final String READ = "SELECT value FROM counters";
    private static final String INCREMENT = "UPDATE counters SET value = value + 1";
    private static final Duration RUN_END_DELAY = Duration.ofSeconds(6);

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient atSite = cluster.connect(2, "client");
    private VirtualSite replica;
    private TestClient atReplica;

    @BeforeEach
    void startReplica() {
        atSite.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        atSite.run("INSERT INTO counters VALUES (1, 0)");
        cluster.apply(new Message.SetReplicaMembership(REPLICA_ID, true));
        replica = cluster.startReplica(REPLICA_ID);
        cluster.runUntil(replica.engine::isCurrent);
        atReplica = cluster.connect(REPLICA_ID, "client");
        atReplica.run(READ);
    }

    private boolean isRunAdmitted() {
        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot()) {
            return ReplicaTable.readRow(snapshot, REPLICA_ID).isRunning();
        }
    }

    private long measureIncrementNanos(TestClient client) {
        long startNanos = cluster.getNanoTime();
        client.run(INCREMENT);
        return cluster.getNanoTime() - startNanos;
    }

    private void checkOwnCommitAtLaggingReplica(String expectedValue) {
        replica.isInboundBlocked = true;
        cluster.schedule(Duration.ofMillis(500).toNanos(), () -> replica.isInboundBlocked = false);
        atSite.run(INCREMENT);
        assertThat(atReplica.run(READ)).containsExactly(expectedValue);
    }

    @Test
    void showsOwnCommitsAlsoAfterTheRunHasEnded() {
        checkOwnCommitAtLaggingReplica("1");
        replica.setCutOff(true);
        cluster.runFor(RUN_END_DELAY);
        assertThat(isRunAdmitted()).isFalse();

        replica.setCutOff(false);
        cluster.runUntil(replica.engine::isCurrent);
        atReplica.run(READ);
        checkOwnCommitAtLaggingReplica("2");
    }

    @Test
    void cutOffReplicaDelaysOnlyItsOwnClientsAndRefusesThem() {
        TestClient other = cluster.connect(2, "other");
        other.run(READ);
        replica.setCutOff(true);

        assertThat(measureIncrementNanos(other)).isLessThan(4 * VirtualCluster.LINK_DELAY_NANOS);
        assertThat(measureIncrementNanos(atSite))
                .isLessThan(Duration.ofSeconds(2).toNanos());
        assertThat(catchError(() -> atReplica.run(READ)).code()).isEqualTo("57P03");
        assertThat(catchError(() -> atReplica.run(INCREMENT)).code()).isEqualTo("25006");
    }

    @Test
    void secondProcessGetsNoLeaseWhileTheFirstRuns() {
        VirtualSite clone = cluster.startReplica(REPLICA_ID);
        cluster.runFor(RUN_END_DELAY);
        assertThat(clone.engine.isCurrent()).isFalse();
        checkOwnCommitAtLaggingReplica("1");

        cluster.await(replica.engine.endReplicaRun());
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(clone.engine.isCurrent()).isTrue();
        assertThat(replica.engine.isCurrent()).isFalse();
    }

    @Test
    void removedReplicaCommitsNothingAndLosesItsLease() {
        cluster.apply(new Message.SetReplicaMembership(REPLICA_ID, false));

        assertThat(catchError(() -> atReplica.run(INCREMENT)).code()).isEqualTo("40003");
        assertThat(replica.engine.isCurrent()).isFalse();
        assertThat(atSite.run(READ)).containsExactly("0");
    }

    @Test
    void abortedCommitHasNoEffectWhenItArrivesAfterTheRunHasEnded() {
        replica.submitDelayNanos = RUN_END_DELAY.multipliedBy(2).toNanos();
        cluster.schedule(Duration.ofMillis(50).toNanos(), () -> replica.submitDelayNanos = 0);
        assertThat(catchError(() -> atReplica.run(INCREMENT)).code()).isEqualTo("40001");

        replica.setCutOff(true);
        cluster.runFor(RUN_END_DELAY.multipliedBy(3));
        assertThat(atSite.run(READ)).containsExactly("0");
    }

    /** A link drops a payload that has queued for too long, and may still send it to its next upstream. */
    @Test
    void commitThatWasReportedAsDroppedHasNoEffectWhenItIsSentAgain() {
        atReplica.execute(INCREMENT);
        replica.submitDelayNanos = Duration.ofSeconds(5).toNanos();
        cluster.schedule(Duration.ofMillis(50).toNanos(), () -> replica.submitDelayNanos = 0);

        assertThatThrownBy(atReplica::commit)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.code()).isEqualTo("40001"));
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(isRunAdmitted()).isTrue();
        assertThat(atSite.run(READ)).containsExactly("0");
    }

    @Test
    void hundredReplicasAddOnlyTheirLeasesToTheOrder() {
        List<VirtualSite> replicas = new ArrayList<>();
        for (int id = ReplicaTable.MIN_REPLICA_ID; replicas.size() < 99; id++) {
            cluster.getSite(1)
                    .submit(MessageCodec.encodeBatch(
                            0, MessageCodec.encodeMessage(new Message.SetReplicaMembership(id, true))));
            replicas.add(cluster.startReplica(id));
        }
        cluster.runFor(Duration.ofSeconds(1));
        long startBytes = cluster.getOrderedByteCount();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getOrderedByteCount() - startBytes).isLessThan(40_000);
        assertThat(replicas).allMatch(site -> site.engine.isCurrent() && site.sentPeerMessageCount == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsOutcomesAndOwnCommitsUnderReorderingDuplicationAndPartitions(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Set<String> committedIds = new HashSet<>();
        Set<String> possibleIds = new HashSet<>();
        atSite.run("CREATE TABLE sales (id int)");
        for (int id = 0; id < 150; id++) {
            replica.submitDelayNanos = random.nextInt(3) == 0 ? random.nextLong(900_000_000) : 0;
            cluster.schedule(random.nextLong(100_000_000), () -> replica.submitDelayNanos = 0);
            replica.duplicateDelayNanos = random.nextLong(8_000_000_000L);
            if (random.nextInt(12) == 0) {
                replica.isInboundBlocked = random.nextBoolean();
                replica.isOutboundBlocked = random.nextBoolean();
                cluster.schedule(random.nextLong(8_000_000_000L), () -> replica.setCutOff(false));
            }
            TestClient writer = random.nextBoolean() ? atSite : atReplica;
            try {
                writer.execute(INCREMENT);
                writer.execute("INSERT INTO sales VALUES (" + id + ")");
                writer.commit();
                committedIds.add(String.valueOf(id));
                TestClient reader = writer.equals(atSite) ? atReplica : atSite;
                assertThat(reader.run("SELECT id FROM sales")).containsAll(committedIds);
            } catch (SqlException error) {
                assertThat(error.code()).isIn("40001", "40003", "25006", "57P03");
                if (error.code().equals("40003")) {
                    possibleIds.add(String.valueOf(id));
                }
                writer.rollback();
                cluster.runFor(Duration.ofMillis(300));
            }
        }
        cluster.runFor(Duration.ofSeconds(10));

        possibleIds.addAll(committedIds);
        List<String> storedIds = atSite.run("SELECT id FROM sales");
        assertThat(committedIds).hasSizeBetween(75, 145);
        assertThat(storedIds).doesNotHaveDuplicates().containsAll(committedIds).isSubsetOf(possibleIds);
        assertThat(atReplica.run(READ)).containsExactly(String.valueOf(storedIds.size()));
    }
}
