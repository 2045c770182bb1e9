package dev.ordo.recovery.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pacer against a resource that queues what exceeds its spare capacity. */
class TransferPacerTest {
    private final TransferPacer pacer = new TransferPacer();
    private final SplittableRandom random = new SplittableRandom(1);
    private double share;
    private double pauseProbability;
    private double queueMillis;
    private double maxQueueMillis;

    @ParameterizedTest
    @ValueSource(doubles = {0.15, 0.3, 0.7, 1})
    void usesSpareCapacityWithShortQueue(double spareShare) {
        measureBaseline();
        runCopy(60, spareShare, 100);
        maxQueueMillis = 0;

        assertThat(runCopy(400, spareShare, 100)).isBetween(0.85 * spareShare, 1.01 * spareShare);
        assertThat(maxQueueMillis).isLessThan(40);
    }

    @Test
    void resumesAfterRiseThatCopyDidNotCause() {
        measureBaseline();
        runCopy(120, 1, 180);

        assertThat(runCopy(40, 1, 180)).isEqualTo(1);
    }

    @Test
    void keepsMostOfItsRateAtSiteThatPausesOften() {
        measureBaseline();
        pauseProbability = 0.1;

        assertThat(runCopy(800, 1, 100)).isGreaterThan(0.9);
    }

    private void measureBaseline() {
        for (int index = 0; index < 200; index++) {
            share = pacer.recordIdleInterval(drawLatencyNanos(100));
        }
    }

    /** Returns the mean share. */
    private double runCopy(int intervalCount, double spareShare, double baseMillis) {
        double shareSum = 0;
        for (int index = 0; index < intervalCount; index++) {
            shareSum += share;
            queueMillis =
                    Math.max(0, queueMillis + (share / spareShare - 1) * (double) TransferPacer.INTERVAL.toMillis());
            maxQueueMillis = Math.max(maxQueueMillis, queueMillis);
            share = pacer.recordCopyInterval(
                    drawLatencyNanos(baseMillis + queueMillis + (random.nextDouble() < pauseProbability ? 80 : 0)),
                    share);
        }
        return shareSum / intervalCount;
    }

    private long drawLatencyNanos(double millis) {
        return (long) ((millis + random.nextDouble(8)) * 1e6);
    }
}
