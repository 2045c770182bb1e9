package dev.ordo.transaction.snapshot;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promises P3 to P5, and request ids. */
class ClientGuaranteesTest {
    private static final String READ = "SELECT value FROM counters";
    private static final String INCREMENT = "UPDATE counters SET value = value + 1";
    private static final Duration BOUND = Duration.ofSeconds(3);

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient writer = cluster.connect(1, "writer");
    private final TestClient reader = cluster.connect(2, "reader");

    @BeforeEach
    void createCounter() {
        writer.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        writer.run("INSERT INTO counters VALUES (1, 0)");
        reader.run(READ);
    }

    private Duration measure(Runnable action) {
        long startNanos = cluster.getNanoTime();
        action.run();
        return Duration.ofNanos(cluster.getNanoTime() - startNanos);
    }

    private void delaySite(int siteId, Duration duration) {
        cluster.getSite(siteId).isInboundBlocked = true;
        cluster.schedule(duration.toNanos(), () -> cluster.getSite(siteId).isInboundBlocked = false);
    }

    private static TransactionOptions withConsistency(ReadConsistency consistency) {
        return new TransactionOptions(consistency, 0, null, false);
    }

    private static TransactionOptions withRequestId(String requestId) {
        return new TransactionOptions(ReadConsistency.SESSION, 0, requestId, false);
    }

    @Test
    void readsLocallyWithoutWaiting() {
        delaySite(2, Duration.ofMillis(500));
        writer.run(INCREMENT);

        assertThat(measure(() -> assertThat(reader.run(READ)).containsExactly("0")))
                .isZero();
    }

    @Test
    void showsOwnCommitsAtANewSite() {
        delaySite(2, Duration.ofMillis(500));
        writer.run(INCREMENT);

        assertThat(cluster.connect(2, "writer").run(READ)).containsExactly("1");
    }

    @Test
    void showsOwnCommitsAtAnAttachedSite() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        delaySite(2, Duration.ofMillis(500));
        writer.run(INCREMENT);

        assertThat(measure(() -> assertThat(writerElsewhere.run(READ)).containsExactly("1")))
                .isZero();
    }

    @Test
    void reportsProgressAtOnceOnlyForCommitsThatWaitForIt() {
        TestClient monitor = cluster.connect(1, "monitor");
        monitor.run(READ);
        cluster.connect(2, "monitor").run(READ);
        cluster.runFor(Duration.ofSeconds(1));
        long startCount = cluster.getSite(2).sentPeerMessageCount;
        cluster.runFor(Duration.ofSeconds(3));
        long periodicCount = cluster.getSite(2).sentPeerMessageCount - startCount;

        Duration duration = measure(() -> IntStream.range(0, 20).forEach(_ -> writer.run(INCREMENT)));
        cluster.runFor(Duration.ofSeconds(3).minus(duration));
        assertThat(cluster.getSite(2).sentPeerMessageCount - startCount).isEqualTo(2 * periodicCount);
        for (int round = 0; round < 20; round++) {
            assertThat(measure(() -> monitor.run(INCREMENT)).toNanos()).isLessThan(5 * VirtualCluster.LINK_DELAY_NANOS);
        }
    }

    @Test
    void acknowledgesOnlyAfterTheLeaseOfACutOffAttachedSite() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        cluster.getSite(2).setCutOff(true);

        assertThat(measure(() -> writer.run(INCREMENT))).isLessThan(BOUND);
        assertThat(catchError(() -> writerElsewhere.run(READ)).code()).isEqualTo("57P03");
    }

    @Test
    void keepsTheBoundWhenALateCommitWaitsForACutOffAttachedSite() {
        cluster.connect(2, "writer").run(READ);
        writer.execute(INCREMENT);
        cluster.getSite(2).isInboundBlocked = true;
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(2400).toNanos();

        assertThat(measure(() -> assertThat(catchError(writer::commit).code()).isEqualTo("40003")))
                .isLessThan(BOUND);
    }

    @Test
    void commitsWhenALateCommitFollowsOnlyExpiredLeasesOfAnAttachedSite() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        writer.execute(INCREMENT);
        cluster.getSite(2).isInboundBlocked = true;
        delaySite(1, Duration.ofMillis(2500));
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(300).toNanos();

        assertThat(measure(writer::commit)).isLessThan(BOUND);
        assertThat(catchError(() -> writerElsewhere.run(READ)).code()).isEqualTo("57P03");
    }

    @Test
    void waitsForTheWholeLeaseOfARenewalThatWasDeliveredLate() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        delaySite(1, Duration.ofSeconds(1));
        cluster.runFor(Duration.ofMillis(990));
        cluster.getSite(2).setCutOff(true);

        writer.run(INCREMENT);

        assertThat(catchError(() -> writerElsewhere.run(READ)).code()).isEqualTo("57P03");
    }

    @Test
    void confirmsCommitsThroughTheOrderWhenReportsAreLost() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        cluster.getSite(1).dropsPeerMessages = true;

        assertThat(measure(() -> writer.run(INCREMENT))).isLessThan(Duration.ofMillis(600));
        assertThat(writerElsewhere.run(READ)).containsExactly("1");
    }

    @Test
    void doesNotCountAStatementsRunTimeAgainstTheCommitTimeout() {
        cluster.connect(2, "newcomer").run(READ);
        TestClient newcomer = cluster.connect(1, "newcomer");
        newcomer.executeHeld(INCREMENT);
        cluster.runFor(Duration.ofSeconds(5));
        delaySite(1, Duration.ofMillis(500));

        newcomer.commit();

        assertThat(writer.run(READ)).containsExactly("1");
    }

    /** Statements arrive before the lease expires, just when it does, and after the grace period of a cut-off site. */
    @ParameterizedTest
    @EnumSource(ReadConsistency.class)
    void answersEveryStatementThatArrivesDuringALongViewChange(ReadConsistency consistency) {
        int commitCount = 0;
        for (int arrivalMillis = 0; arrivalMillis < 2500; arrivalMillis += 70) {
            TestClient client = cluster.connect(2);
            client.options = withConsistency(consistency);
            cluster.getSite(2).isWithoutSequencer = true;
            cluster.schedule(Duration.ofMillis(2500).toNanos(), () -> cluster.getSite(2).isWithoutSequencer = false);
            cluster.runFor(Duration.ofMillis(arrivalMillis));

            assertThat(measure(() -> client.run(INCREMENT))).isLessThan(BOUND);
            assertThat(client.run(READ)).containsExactly(String.valueOf(++commitCount));
            assertThat(client.notices).isEmpty();
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void waitsForTheLeaseAgainAfterALateBarrier() {
        reader.options = withConsistency(ReadConsistency.STRICT);
        cluster.getSite(2).isInboundBlocked = true;
        CompletableFuture<Void> ready = reader.getTransaction().awaitReady();
        cluster.runFor(Duration.ofMillis(10));
        cluster.getSite(2).isOutboundBlocked = true;
        delaySite(2, Duration.ofMillis(1700));
        cluster.schedule(Duration.ofMillis(1800).toNanos(), () -> cluster.getSite(2).isOutboundBlocked = false);

        cluster.await(ready);

        assertThat(cluster.getSite(2).engine.isCurrent()).isTrue();
    }

    @Test
    void refusesAtOnceWhenTheGracePeriodIsOver() {
        cluster.getSite(2).setCutOff(true);
        cluster.getSite(3).isWithoutSequencer = true;
        cluster.runFor(Duration.ofMillis(2500));
        assertThat(measure(() -> catchError(() -> reader.run(READ)))).isZero();

        cluster.runFor(Duration.ofSeconds(2));
        assertThat(measure(() -> catchError(() -> cluster.connect(3).run(READ))))
                .isZero();
    }

    @Test
    void doesNotWaitForARestartedSiteThatIsCatchingUp() {
        cluster.connect(2, "writer").run(READ);
        delaySite(2, Duration.ofMillis(900));
        cluster.getSite(2).restartAt(1);
        cluster.settle();

        assertThat(measure(() -> writer.run(INCREMENT))).isLessThan(Duration.ofMillis(100));
        assertThat(cluster.connect(2, "writer").run(READ)).containsExactly("1");
    }

    @Test
    void waitsForTheFirstLeaseAtASiteThatReachesAMajority() {
        cluster.getSite(2).isWithoutSequencer = true;
        cluster.getSite(2).restartAt(cluster.getSite(2).engine.getAppliedSeqno());
        cluster.runFor(Duration.ofSeconds(5));
        TestClient reader = cluster.connect(2);

        assertThat(measure(() ->
                        assertThat(catchError(() -> reader.run(READ)).code()).isEqualTo("57P03")))
                .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3));
        cluster.schedule(Duration.ofSeconds(1).toNanos(), () -> cluster.getSite(2).isWithoutSequencer = false);
        assertThat(reader.run(READ)).containsExactly("0");
    }

    @Test
    void detachesAnIdleClient() {
        TestClient writerElsewhere = cluster.connect(2, "writer");
        writerElsewhere.run(READ);
        for (int i = 0; i < 7; i++) {
            cluster.runFor(Duration.ofSeconds(10));
            writer.run(READ);
        }
        delaySite(2, Duration.ofMillis(800));

        assertThat(measure(() -> writer.run(INCREMENT))).isLessThan(Duration.ofMillis(100));
        assertThat(writerElsewhere.run(READ)).containsExactly("1");
    }

    @Test
    void showsOtherClientsCommitsInStrictMode() {
        delaySite(2, Duration.ofMillis(500));
        writer.run(INCREMENT);
        reader.options = withConsistency(ReadConsistency.STRICT);

        assertThat(reader.run(READ)).containsExactly("1");
    }

    @Test
    void waitsForMinSeqno() {
        delaySite(2, Duration.ofMillis(500));
        writer.execute(INCREMENT);
        reader.options = new TransactionOptions(ReadConsistency.SESSION, writer.commit(), null, false);
        assertThat(reader.run(READ)).containsExactly("1");

        reader.options = new TransactionOptions(ReadConsistency.SESSION, Long.MAX_VALUE, null, false);
        assertThat(measure(() ->
                        assertThat(catchError(() -> reader.run(READ)).code()).isEqualTo("57P03")))
                .isLessThan(BOUND);
    }

    @Test
    void refusesAtACutOffSiteAndMarksStaleReads() {
        reader.execute(READ);
        cluster.getSite(2).setCutOff(true);
        cluster.runFor(Duration.ofMillis(1500));

        assertThat(catchError(() -> reader.execute(READ)).code()).isEqualTo("57P03");
        reader.rollback();
        assertThat(catchError(() -> reader.run(INCREMENT)).code()).isEqualTo("25006");
        TestClient newcomer = cluster.connect(2);
        newcomer.options = withConsistency(ReadConsistency.STALE);
        assertThat(newcomer.run(READ)).containsExactly("0");
        assertThat(newcomer.notices).singleElement().asString().contains("WARNING", "stale", "seqno=", "ageMillis=");
        assertThat(catchError(() -> newcomer.run(INCREMENT)).code()).isEqualTo("25006");

        cluster.getSite(2).setCutOff(false);
        cluster.runFor(Duration.ofMillis(500));
        reader.run(INCREMENT);
        assertThat(newcomer.run(READ)).containsExactly("1");
        assertThat(newcomer.notices).hasSize(1);
    }

    @Test
    void keepsMarkingAStaleSnapshotAfterTheSiteHasRecovered() {
        cluster.getSite(2).setCutOff(true);
        cluster.runFor(Duration.ofSeconds(3));
        writer.run(INCREMENT);
        reader.options = withConsistency(ReadConsistency.STALE);
        reader.execute("SELECT 1");
        cluster.getSite(2).setCutOff(false);
        cluster.runUntil(cluster.getSite(2).engine::isCurrent);

        assertThat(reader.run(READ)).containsExactly("0");
        assertThat(reader.notices).hasSize(2);
    }

    @Test
    void refusesStaleReadsThatMayMissOwnCommitsAfterARestart() {
        long seqnoBeforeCommit = cluster.getSite(1).engine.getAppliedSeqno();
        writer.run(INCREMENT);
        cluster.getSite(1).setCutOff(true);
        cluster.getSite(1).restartAt(seqnoBeforeCommit);
        TestClient reconnected = cluster.connect(1, "writer");
        reconnected.options = withConsistency(ReadConsistency.STALE);

        assertThat(catchError(() -> reconnected.run(READ)).code()).isEqualTo("57P03");
        assertThat(catchError(() -> reconnected.run("SELECT * FROM created_later"))
                        .code())
                .isEqualTo("57P03");
        assertThat(reconnected.run("SELECT 1")).containsExactly("1");
        reconnected.options = new TransactionOptions(ReadConsistency.STALE, 1, null, false);
        assertThat(reconnected.run(READ)).containsExactly("0");
    }

    @Test
    void ridesOutAShortOutage() {
        cluster.getSite(2).setCutOff(true);
        cluster.schedule(
                Duration.ofMillis(1800).toNanos(), () -> cluster.getSite(2).setCutOff(false));
        cluster.runFor(Duration.ofMillis(1600));

        reader.run(INCREMENT);

        assertThat(reader.run(READ)).containsExactly("1");
    }

    @Test
    void reportsAnUnknownOutcomeInTimeAndCommitsARequestOnce() {
        writer.options = withRequestId("sale-1");
        writer.execute(INCREMENT);
        cluster.getSite(1).isInboundBlocked = true;

        assertThat(measure(() -> assertThat(catchError(writer::commit).code()).isEqualTo("40003")))
                .isLessThan(BOUND);
        assertThat(reader.resolveRequest("sale-1")).isTrue();
        reader.options = withRequestId("sale-1");
        assertThat(catchError(() -> reader.run(INCREMENT)).code()).isEqualTo("OD001");
        assertThat(cluster.connect(3).run(READ)).containsExactly("1");
    }

    @Test
    void neverResubmitsAfterAnUnknownOutcome() {
        writer.execute(INCREMENT);
        cluster.getSite(1).setCutOff(true);
        assertThat(catchError(writer::commit).code()).isEqualTo("40003");
        cluster.getSite(1).setCutOff(false);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(writer.run(READ)).containsExactly("0");
    }

    @Test
    void commitsOnlyOneOfTwoConcurrentAttemptsOfARequest() {
        writer.options = withRequestId("sale-1");
        reader.options = withRequestId("sale-1");
        writer.execute("INSERT INTO counters VALUES (2, 1)");
        reader.execute("INSERT INTO counters VALUES (3, 1)");
        CompletableFuture<Long> winner = writer.startCommit();
        cluster.runFor(Duration.ofMillis(5));

        assertThat(catchError(reader::commit).code()).isEqualTo("OD001");
        cluster.await(winner);
    }

    @Test
    void barsARequestThatWasResolvedInFlight() {
        writer.options = withRequestId("sale-1");
        writer.execute(INCREMENT);
        assertThat(reader.resolveRequest("sale-1")).isFalse();

        assertThat(catchError(writer::commit).code()).isEqualTo("OD002");
        assertThat(reader.run(READ)).containsExactly("0");
    }

    @Test
    void keepsRequestIdsForTheRetentionTimeDespiteOneWrongClock() {
        cluster.apply(new Message.SetRequestRetention(10));
        writer.options = withRequestId("sale-1");
        writer.run(INCREMENT);
        for (int second = 0; second < 9; second++) {
            cluster.getSite(3).wallClockOffsetMicros += 3_600_000_000L;
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(catchError(() -> writer.run(INCREMENT)).code()).isEqualTo("OD001");

        cluster.runFor(Duration.ofSeconds(12));
        assertThat(catchError(() -> writer.run(INCREMENT)).code()).isEqualTo("OD003");
        cluster.settle();
        assertThat(reader.run(READ)).containsExactly("1");
    }

    @Test
    void neverResolvesAnExpiredCommitAsAborted() {
        cluster.apply(new Message.SetRequestRetention(10));
        writer.options = withRequestId("sale-1");
        writer.run(INCREMENT);
        cluster.runFor(Duration.ofSeconds(25));

        assertThat(catchError(() -> reader.resolveRequest("sale-1")).code()).isEqualTo("OD003");
        assertThat(reader.resolveRequest("sale-2")).isFalse();
    }

    @Test
    void neverResolvesAnExpiredCommitAsAbortedAfterTheRetentionIsRaised() {
        cluster.apply(new Message.SetRequestRetention(10));
        writer.options = withRequestId("sale-1");
        writer.run(INCREMENT);
        cluster.runFor(Duration.ofSeconds(25));
        cluster.apply(new Message.SetRequestRetention(3600));
        cluster.settle();

        assertThat(catchError(() -> reader.resolveRequest("sale-1", 60)).code()).isEqualTo("OD003");
        // A use of the id within the earlier retention would still have its row.
        assertThat(reader.resolveRequest("sale-1", 9)).isFalse();
    }

    @Test
    void endsTheLeaseWhenOnlyTheWallClockHasAdvanced() {
        cluster.getSite(2).setCutOff(true);
        cluster.getSite(2).wallClockOffsetMicros += 10_000_000;

        assertThat(cluster.getSite(2).engine.isCurrent()).isFalse();
        cluster.getSite(2).setCutOff(false);
        assertThat(measure(() -> reader.run(READ))).isPositive();
    }

    @Test
    void resolvesARequestJustAfterAJumpOfTheWallClock() {
        cluster.getSite(2).wallClockOffsetMicros += 10_000_000;

        assertThat(cluster.getSite(2).engine.isCurrent()).isFalse();
        assertThat(reader.resolveRequest("sale-1", 1)).isFalse();
    }

    @Test
    void refusesOrMarksAFetchAtACutOffSite() {
        TestClient staleReader = cluster.connect(2);
        staleReader.options = withConsistency(ReadConsistency.STALE);
        staleReader.execute(READ);
        reader.execute(READ);
        cluster.getSite(2).setCutOff(true);
        cluster.runFor(BOUND);

        assertThat(catchError(reader.getTransaction()::checkFetchAllowed).code())
                .isEqualTo("57P03");
        staleReader.getTransaction().checkFetchAllowed();
        assertThat(staleReader.notices).singleElement().asString().startsWith("WARNING: stale read");
    }
}
