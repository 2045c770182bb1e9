package dev.ordo.transaction.commit;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SKIP LOCKED, turns and admission control, under sustained load in virtual time. */
class ContentionTest {
    private static final String FIND_SEAT =
            "SELECT id FROM seats WHERE NOT is_sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    private static final String SELL_SEAT = "UPDATE seats SET is_sold = true WHERE id = $1 AND NOT is_sold";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final List<TestClient> clients =
            IntStream.rangeClosed(1, 3).mapToObj(cluster::connect).toList();

    @BeforeEach
    void createTables() {

        TestClient client = clients.getFirst();
        client.run("CREATE TABLE seats (id int PRIMARY KEY, is_sold boolean NOT NULL DEFAULT false)");
        client.run("CREATE INDEX ON seats (id) WHERE NOT is_sold");
        client.run("INSERT INTO seats SELECT generate_series(1, 1500)");
        client.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        client.run("INSERT INTO counters VALUES (1, 0)");
        cluster.settle();
        clients.forEach(each -> each.run("SELECT 1"));
    }

    private static long countCommitted(List<CompletableFuture<Long>> commits) {
        return commits.stream()
                .filter(commit -> commit.isDone() && !commit.isCompletedExceptionally())
                .count();
    }

    private void disableRowLocks() {
        cluster.disableRowLocks();
        clients.forEach(client -> client.rowLockPolicy = RowLockPolicy.OFF);
    }

    @Test
    void skipsOnlyRowsThatAreClaimed() {
        disableRowLocks();
        TestClient neighbor = cluster.connect(1);
        TestClient client = clients.getFirst();
        assertThat(readRows(client.execute(FIND_SEAT))).containsExactly("1");
        assertThat(readRows(client.execute(FIND_SEAT))).containsExactly("1");
        assertThat(neighbor.run(FIND_SEAT)).containsExactly("2");

        client.rollback();

        assertThat(neighbor.run(FIND_SEAT)).containsExactly("1");
    }

    @Test
    void skipsARowThatWasSoldAfterTheSnapshot() {
        disableRowLocks();
        TestClient client = clients.getFirst();
        client.execute("SELECT 1");
        clients.get(1).run(SELL_SEAT, 1);
        cluster.settle();

        assertThat(readRows(client.execute(FIND_SEAT))).containsExactly("2");
    }

    @Test
    void returnsARowWhoseOtherColumnChangedAfterTheSnapshot() {
        disableRowLocks();
        TestClient client = clients.getFirst();
        client.execute("SELECT value FROM counters");
        clients.get(1).run("UPDATE seats SET is_sold = (id = 1)");
        cluster.settle();

        assertThat(readRows(client.execute(FIND_SEAT))).containsExactly("2");
        client.execute(SELL_SEAT, 2);
        client.commit();
    }

    @Test
    void returnsChangedRowsOfASnapshotThatCannotMove() {
        disableRowLocks();
        TestClient client = clients.getFirst();
        client.execute("SELECT value FROM counters");
        clients.get(1).run("UPDATE counters SET value = 1");
        clients.get(1).run("UPDATE seats SET is_sold = false");
        cluster.settle();

        assertThat(readRows(client.execute(FIND_SEAT))).containsExactly("1");
        assertThat(readRows(client.execute("SELECT value FROM counters"))).containsExactly("0");
    }

    @Test
    void sellsEverySeatOfOneTrainOnceWithFewAborts() {
        disableRowLocks();
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int index = 0; ; index++) {
            TestClient client = clients.get(index % 3);
            List<String> seats = readRows(client.execute(FIND_SEAT));
            if (seats.isEmpty()) {
                client.rollback();
                break;
            }
            client.execute(SELL_SEAT, Integer.parseInt(seats.getFirst()));
            client.execute("UPDATE counters SET value = value + 1");
            commits.add(client.startCommit());
            cluster.runFor(Duration.ofMillis(4));
        }
        cluster.settle();

        assertThat(countCommitted(commits)).isEqualTo(1500);
        assertThat(commits).hasSizeLessThan(1575);
        assertThat(clients.getFirst().run("SELECT count(*), (SELECT value FROM counters) FROM seats WHERE is_sold"))
                .containsExactly("1500,1500");
    }

    @Test
    void givesADistantSiteItsShareOfAReadModifyWriteRow() {
        disableRowLocks();
        cluster.getSite(3).submitDelayNanos = Duration.ofMillis(50).toNanos();
        List<List<CompletableFuture<Long>>> commitsBySite =
                List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < 6000; index++) {
            TestClient client = clients.get(index % 3);
            int value = Integer.parseInt(readRows(client.execute("SELECT value FROM counters WHERE id = 1 FOR UPDATE"))
                    .getFirst());
            client.execute("UPDATE counters SET value = $1 WHERE id = 1", value + 1);
            commitsBySite.get(index % 3).add(client.startCommit());
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.runFor(Duration.ofMillis(1100));
        assertThat(commitsBySite).allSatisfy(commits -> assertThat(commits).allMatch(CompletableFuture::isDone));

        long totalCount =
                commitsBySite.stream().mapToLong(ContentionTest::countCommitted).sum();
        assertThat(clients.getFirst().run("SELECT value FROM counters")).containsExactly(Long.toString(totalCount));
        assertThat(totalCount).isGreaterThan(80);
        assertThat(countCommitted(commitsBySite.get(2))).isGreaterThan(totalCount / 8);
        assertThat(cluster.getSite(1).engine.getStatistics().abortedCount()).isLessThan(3 * totalCount);
    }

    /** What the clients of each site got from {@link #offerUpdates}. */
    private record Results(int[] commitCounts, int[] refusalCounts, long[] maxLatencyNanos) {}

    /** Offers updatesPerMillisecond at each site, and counts the answers that arrive within the duration. */
    private Results offerUpdates(int updatesPerMillisecond, Duration duration) {
        Results results = new Results(new int[3], new int[3], new long[3]);
        long endNanos = cluster.getNanoTime() + duration.toNanos();
        while (cluster.getNanoTime() < endNanos) {
            for (int index = 0; index < 3 * updatesPerMillisecond; index++) {
                int siteIndex = index % 3;
                long startNanos = cluster.getNanoTime();
                try {
                    clients.get(siteIndex).execute("UPDATE counters SET value = value + 1 WHERE id = 1");
                    var _ = clients.get(siteIndex).startCommit().whenComplete((_, failure) -> {
                        results.refusalCounts[siteIndex] += failure == null ? 0 : 1;
                        results.commitCounts[siteIndex] += failure == null && cluster.getNanoTime() <= endNanos ? 1 : 0;
                        results.maxLatencyNanos[siteIndex] =
                                Math.max(results.maxLatencyNanos[siteIndex], cluster.getNanoTime() - startNanos);
                    });
                } catch (SqlException e) {
                    assertThat(e.code()).isIn("53000", "25006");
                    clients.get(siteIndex).rollback();
                    results.refusalCounts[siteIndex]++;
                }
            }
            cluster.runFor(Duration.ofMillis(1));
        }
        return results;
    }

    @Test
    void holdsThroughputAtThreeTimesCapacityAndRecovers() {
        int capacityPerSecond = 4000;
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 1_000_000_000 / capacityPerSecond);

        Results onset = offerUpdates(4, Duration.ofSeconds(2));
        Results overload = offerUpdates(4, Duration.ofSeconds(5));
        offerUpdates(1, Duration.ofSeconds(1));
        Results recovered = offerUpdates(1, Duration.ofSeconds(1));

        assertThat(onset.maxLatencyNanos[0]).isLessThan(Duration.ofSeconds(1).toNanos());
        assertThat(IntStream.of(overload.commitCounts).sum()).isGreaterThan(capacityPerSecond * 5 * 9 / 10);
        assertThat(IntStream.of(overload.commitCounts).min().orElseThrow()).isGreaterThan(capacityPerSecond);
        assertThat(overload.maxLatencyNanos[0])
                .isLessThan(Duration.ofMillis(400).toNanos());
        assertThat(recovered.refusalCounts).containsOnly(0);
        assertThat(recovered.maxLatencyNanos[0])
                .isLessThan(Duration.ofMillis(100).toNanos());
    }

    @Test
    void letsARestartedSiteCatchUpDuringOverload() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 500_000);
        offerUpdates(2, Duration.ofSeconds(1));
        long seqno = cluster.getSite(3).engine.getAppliedSeqno();
        offerUpdates(2, Duration.ofSeconds(3));
        cluster.getSite(3).restartAt(seqno);

        Results results = offerUpdates(2, Duration.ofSeconds(12));

        assertThat(cluster.getSite(3).engine.isCurrent()).isTrue();
        assertThat(IntStream.of(results.commitCounts).sum()).isGreaterThan(2000 * 12 * 3 / 4);
    }

    /** On one core, the logins that follow the first lease take most of the time of the cold apply thread. */
    @Test
    void keepsTheLeaseOfARestartedSiteWhileItsClientsReconnect() {
        long seqno = cluster.getSite(3).engine.getAppliedSeqno();
        offerUpdates(1, Duration.ofSeconds(1));
        cluster.getSite(3).restartAt(seqno);
        cluster.getSite(3).applyNanosPerMessage = 250_000;
        cluster.runUntil(cluster.getSite(3).engine::isReady);

        cluster.getSite(3).applyNanosPerMessage *= 4;
        offerUpdates(1, Duration.ofSeconds(4));

        assertStillFails(
                "isCurrent",
                () -> assertThat(cluster.getSite(3).engine.isCurrent())
                        .as("isCurrent")
                        .isTrue());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void givesASlightlySlowerSiteItsShareDuringOverload(int shareDivisor) {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = site.id == 3 ? 550_000 : 500_000);
        offerUpdates(2, Duration.ofSeconds(6));

        Results results = offerUpdates(2, Duration.ofSeconds(12));

        int totalCount = IntStream.of(results.commitCounts).sum();
        assertThat(cluster.getSite(3).engine.getStatistics().cutOffRefusalCount())
                .isZero();
        assertThat(results.commitCounts[2]).isGreaterThan(totalCount / shareDivisor);
        assertThat(totalCount).isGreaterThan(2000 * 12 * 85 / 100);
    }

    @Test
    void keepsLeasesWhenTransactionsAreExpensiveToApply() {
        offerUpdates(1, Duration.ofMillis(200));
        for (long applyMillis = 1; applyMillis <= 10; applyMillis++) {
            long applyNanos = Duration.ofMillis(applyMillis).toNanos();
            cluster.getSites().forEach(site -> site.applyNanosPerMessage = applyNanos);
            offerUpdates(1, Duration.ofSeconds(1));
        }

        Results results = offerUpdates(1, Duration.ofSeconds(5));

        assertThat(results.maxLatencyNanos[0]).isLessThan(Duration.ofSeconds(1).toNanos());
        assertThat(IntStream.of(results.commitCounts).sum()).isGreaterThan(75 * 5);
    }

    @Test
    void refusesNothingAfterAPause() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 200_000);
        offerUpdates(1, Duration.ofSeconds(1));
        cluster.getSite(1).isInboundBlocked = true;
        cluster.schedule(Duration.ofMillis(800).toNanos(), () -> cluster.getSite(1).isInboundBlocked = false);

        assertThat(offerUpdates(1, Duration.ofSeconds(3)).refusalCounts).containsOnly(0);
    }

    @Test
    void refusesNoUpdateAsOverloadAfterAPartition() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 100_000);
        offerUpdates(1, Duration.ofMillis(500));
        cluster.getSite(1).setCutOff(true);
        offerUpdates(1, Duration.ofSeconds(5));
        cluster.getSite(1).setCutOff(false);
        while (!cluster.getSite(1).engine.isCurrent()) {
            offerUpdates(1, Duration.ofMillis(10));
        }
        long refusalCount = cluster.getSite(1).engine.getStatistics().overloadRefusalCount();

        Results results = offerUpdates(1, Duration.ofSeconds(2));

        assertThat(cluster.getSite(1).engine.getStatistics().overloadRefusalCount())
                .isEqualTo(refusalCount);
        assertThat(results.commitCounts[0]).isGreaterThan(1800);
    }

    @Test
    void refusesNothingOnNoisyMachinesAtThreeQuartersOfCapacity() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 250_000);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 100; round++) {
            var site = cluster.getSite(1 + random.nextInt(3));
            site.isWithoutSequencer = true;
            cluster.schedule(
                    Duration.ofMillis(random.nextInt(20, 300)).toNanos(), () -> site.isWithoutSequencer = false);

            assertThat(offerUpdates(1, Duration.ofMillis(400)).refusalCounts)
                    .as("round %d", round)
                    .containsOnly(0);
        }
    }

    /** The backlog is ordered at once, so its apply delay grows although the cluster is not overloaded. */
    @Test
    void refusesNothingAfterAViewChange() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 150_000);
        offerUpdates(1, Duration.ofSeconds(1));
        cluster.getSites().forEach(site -> site.isWithoutSequencer = true);
        cluster.schedule(
                Duration.ofMillis(800).toNanos(),
                () -> cluster.getSites().forEach(site -> site.isWithoutSequencer = false));

        assertThat(offerUpdates(1, Duration.ofSeconds(4)).refusalCounts).containsOnly(0);
    }

    /** Site 3 has half of the others' capacity, so the backlog of a view change takes it seconds to apply. */
    @ParameterizedTest
    @ValueSource(ints = {300_000, 500_000})
    void commitsAtASiteWithHalfOfItsCoresAfterAViewChange(int applyNanos) {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = site.id == 3 ? applyNanos : applyNanos / 2);
        offerUpdates(1, Duration.ofSeconds(1));
        cluster.getSites().forEach(site -> site.isWithoutSequencer = true);
        Results duringViewChange = offerUpdates(1, Duration.ofMillis(800));
        cluster.getSites().forEach(site -> site.isWithoutSequencer = false);

        Results results = offerUpdates(1, Duration.ofSeconds(3));
        offerUpdates(1, Duration.ofSeconds(3));

        assertThat(results.commitCounts[2]).isPositive();
        assertThat(Math.max(duringViewChange.maxLatencyNanos[2], results.maxLatencyNanos[2]))
                .isLessThan(Duration.ofSeconds(3).toNanos());
        assertThat(cluster.getSite(3).engine.getStatistics().cutOffRefusalCount())
                .isZero();
    }

    /** While a sequencer's links fail, a few ever later commits still complete. */
    @Test
    void refusesNothingWhileCommitsTrickleBeforeAViewChange() {
        offerUpdates(1, Duration.ofSeconds(1));
        cluster.getSite(1).applyNanosPerMessage = Duration.ofMillis(20).toNanos();
        cluster.schedule(Duration.ofMillis(320).toNanos(), () -> cluster.getSite(1).applyNanosPerMessage = 0);

        assertThat(offerUpdates(1, Duration.ofSeconds(2)).refusalCounts).containsOnly(0);
    }

    @Test
    void throttlesAnOverloadThatFollowsAViewChange() {
        cluster.getSites().forEach(site -> {
            site.applyNanosPerMessage = 250_000;
            site.isWithoutSequencer = true;
        });
        offerUpdates(1, Duration.ofMillis(500));
        cluster.getSites().forEach(site -> site.isWithoutSequencer = false);

        Results results = offerUpdates(4, Duration.ofSeconds(2));

        assertThat(cluster.getSite(1).engine.getStatistics().overloadRefusalCount())
                .isPositive();
        assertThat(results.commitCounts[0]).isPositive();
    }

    @Test
    void opensTheWindowSoonAfterASlowdown() {
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 2_000_000);
        offerUpdates(8, Duration.ofSeconds(8));
        cluster.getSites().forEach(site -> site.applyNanosPerMessage = 0);
        Results opening = offerUpdates(8, Duration.ofMillis(1200));

        assertThat(opening.refusalCounts[0]).isPositive();
        assertThat(offerUpdates(8, Duration.ofMillis(500)).refusalCounts).containsOnly(0);
    }

    @Test
    void ignoresASlowSiteInABareMajority() {
        VirtualCluster fiveSites = new VirtualCluster(5);
        TestClient client = fiveSites.connect(1);
        client.run("CREATE TABLE sales (id int PRIMARY KEY)");
        fiveSites.getSite(3).applyNanosPerMessage = 1_000_000;
        fiveSites.getSite(4).setCutOff(true);
        fiveSites.getSite(5).setCutOff(true);

        for (int id = 0; id < 6000; id++) {
            client.execute("INSERT INTO sales VALUES ($1)", id);
            Futures.whenDone(client.startCommit(), _ -> {});
            fiveSites.runFor(Duration.ofNanos(500_000));
        }

        assertThat(fiveSites.getSite(1).engine.getStatistics().overloadRefusalCount())
                .isZero();
    }

    @Test
    void keepsAFastSiteAtThePaceOfTheMajority() {
        cluster.getSite(2).applyNanosPerMessage = 400_000;
        cluster.getSite(3).applyNanosPerMessage = 400_000;

        offerUpdates(4, Duration.ofSeconds(3));
        Results results = offerUpdates(4, Duration.ofSeconds(4));

        assertThat(cluster.getSites())
                .allMatch(site -> site.engine.getStatistics().cutOffRefusalCount() == 0);
        assertThat(IntStream.of(results.commitCounts).sum()).isGreaterThan(2500 * 4 * 9 / 10);
        assertThat(results.maxLatencyNanos[1]).isLessThan(Duration.ofMillis(500).toNanos());
    }

    @Test
    void stopsThrottlingASiteThatHasOnlyMovedFurtherAway() {
        offerUpdates(1, Duration.ofMillis(500));
        cluster.getSite(3).submitDelayNanos = Duration.ofMillis(500).toNanos();
        offerUpdates(1, Duration.ofSeconds(8));

        assertThat(offerUpdates(1, Duration.ofSeconds(1)).refusalCounts).containsOnly(0);
    }

    @Test
    void throttlesOnlyTheClientsOfASlowSite() {
        cluster.getSite(3).applyNanosPerMessage = 400_000;

        offerUpdates(1, Duration.ofSeconds(2));
        Results results = offerUpdates(1, Duration.ofSeconds(3));

        assertThat(results.refusalCounts[0] + results.refusalCounts[1]).isZero();
        assertThat(results.maxLatencyNanos[0]).isLessThan(Duration.ofMillis(100).toNanos());
        assertThat(results.refusalCounts[2]).isPositive();
        assertThat(results.commitCounts[2]).isPositive();
    }
}
