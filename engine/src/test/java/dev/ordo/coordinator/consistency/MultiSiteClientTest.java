package dev.ordo.coordinator.consistency;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client commits at site 1 and reads at site 2, while one of them lags or fails. All durations are virtual. */
class MultiSiteClientTest {
    private static final String READ = "SELECT value FROM counters";
    private static final String INCREMENT = "UPDATE counters SET value = value + 1";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient writer = cluster.connect(1, "shop");
    private final TestClient reader = cluster.connect(2, "shop");
    private final TestClient otherReader = cluster.connect(2, "reports");

    @BeforeEach
    void attachClients() {
        writer.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        writer.run("INSERT INTO counters VALUES (1, 0)");
        reader.run(READ);
        otherReader.run(READ);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150})
    void waitsOnlyForShortLeaseOfSilentSite(int phaseMillis) {
        cluster.runFor(Duration.ofMillis(phaseMillis));
        cluster.getSite(2).setCutOff(true);

        assertThat(measureMillis(() -> writer.run(INCREMENT))).isLessThan(800);

        assertThat(otherReader.run(READ)).containsExactly("0");
        assertThat(catchError(() -> reader.run(READ)).code()).isEqualTo("57P03");
    }

    @Test
    void waitsForFullLeaseOfSiteThatHasMissedTheAttachment() {
        cluster.getSite(2).setCutOff(true);
        cluster.connect(1, "reports").run(INCREMENT);
        assertThat(catchError(() -> otherReader.run(READ)).code()).isEqualTo("57P03");
    }

    @Test
    void failoverFromSilentSiteDelaysCommitBeyondShortLease() {
        cluster.getSite(2).setCutOff(true);
        long delayMillis = measureMillis(() -> cluster.connect(1, "reports").run(INCREMENT));

        assertThat(delayMillis).isLessThan(2000);
        ExpectedFailure.assertStillFails("800L", () -> assertThat(delayMillis).isLessThan(800));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1000})
    void movesTheWaitToReadersOfLaggingSite(int lagMillis) {
        cluster.getSite(2).applyDelayNanos = Duration.ofMillis(lagMillis).toNanos();
        for (int value = 1; value <= 20; value++) {
            assertThat(measureMillis(() -> writer.run(INCREMENT))).isLessThan(value == 1 ? 320 : 240);
            assertThat(measureMillis(() -> otherReader.run(READ))).isZero();
            assertThat(reader.run(READ)).containsExactly(String.valueOf(value));
        }
    }

    @Test
    void refusesNoReadAtSiteThatLagsBeyondShortLeaseAndGetsNoRequest() {
        cluster.getSite(2).applyDelayNanos = Duration.ofSeconds(1).toNanos();
        cluster.getSite(2).dropsPeerMessages = true;
        for (int value = 1; value <= 5; value++) {
            assertThat(measureMillis(() -> writer.run(INCREMENT))).isLessThan(800);
            assertThat(reader.run(READ)).containsExactly(String.valueOf(value));
        }
    }

    @Test
    void endsHoldOfLostBatch() {
        makeReaderLate();
        cluster.getSite(2).applyDelayNanos = 0;
        cluster.getSite(1).isWithoutSequencer = true;
        assertThat(catchError(() -> writer.run(INCREMENT)).code()).isEqualTo("40003");
        assertThat(measureMillis(() -> reader.run(READ))).isZero();
    }

    @Test
    void ignoresConfirmationOfHoldThatEndedBeforeTheCommit() {
        makeReaderLate();
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(1500).toNanos();
        writer.run(INCREMENT);
        assertThat(reader.run(READ)).containsExactly("2");
    }

    @Test
    void ignoresConfirmationFromBeforePeerStart() {
        VirtualCluster.VirtualSite site = cluster.getSite(1);
        PeerWaiters peer = new PeerWaiters(2, new PeerProgress(1, site.store, site, site, () -> true), site, site, 0);
        long nowNanos = site.getNanoTime();
        AtomicBoolean isReleased = new AtomicBoolean();
        peer.handlePeerStart(nowNanos + 2);
        peer.addWaiter(
                100, nowNanos + 1000, new PeerWaiters.Commit(7, 40, nowNanos, nowNanos, 0), () -> isReleased.set(true));

        peer.handleConfirmation(new HoldMessage(true, 7, 40, nowNanos + 1, 0), nowNanos + 5);
        assertThat(isReleased).isFalse();
        peer.handleConfirmation(new HoldMessage(true, 7, 40, nowNanos + 3, 0), nowNanos + 5);
        assertThat(isReleased).isTrue();
    }

    /** Afterwards site 1 requests holds before it has applied their commits. */
    private void makeReaderLate() {
        cluster.getSite(2).applyDelayNanos = Duration.ofMillis(300).toNanos();
        writer.run(INCREMENT);
    }

    private long measureMillis(Runnable action) {
        long startNanos = cluster.getNanoTime();
        action.run();
        return TimeUnit.NANOSECONDS.toMillis(cluster.getNanoTime() - startNanos);
    }
}
