package dev.ordo.recovery.transfer;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Queue;

/**
 * Sets a donor's rate from its own commit latency, which rises whichever resource the copy exhausts: the link, the disk or
 * the CPU. It has no clock or thread of its own. See journal/decisions/state-transfer.md.
 */
public final class TransferPacer {
    public static final Duration INTERVAL = Duration.ofMillis(250);

    /** Few, because the failure that makes a copy necessary also changes the latency. */
    private static final int BASELINE_SAMPLE_COUNT = 20;

    private static final double TOLERATED_RISE = 1.05;
    private static final long TOLERATED_RISE_NANOS = Duration.ofMillis(3).toNanos();

    /** The copy must end even at a donor that is overloaded without it. */
    private static final double MIN_SHARE = 1.0 / 32;

    private static final double INITIAL_SHARE = 1.0 / 4;
    private static final double INCREASE_FACTOR = 1.06;

    /** Applies within a tenth of {@link #congestedShare}, so that the next queue is short. */
    private static final double CAREFUL_INCREASE_FACTOR = 1.01;

    private static final double DECREASE_FACTOR = 0.8;

    /** The latest samples that the copy did not influence: those without one, and those near the lowest rate. */
    private final Queue<Long> baselineSamples = EvictingQueue.create(BASELINE_SAMPLE_COUNT);

    private double share = INITIAL_SHARE;
    private double meanUsedShare;

    /** The share at which the latency last stayed above its limit, or 0. */
    private double congestedShare;

    private int excessSampleCount;
    private long previousLatencyNanos;

    /** Takes the sample of an interval without a copy, and returns the share of the maximum rate at which one would start. */
    double recordIdleInterval(long latencyNanos) {
        if (latencyNanos != 0) {
            baselineSamples.add(latencyNanos);
        }
        share = INITIAL_SHARE;
        meanUsedShare = INITIAL_SHARE;
        congestedShare = 0;
        return share;
    }

    /**
     * Takes the sample of an interval of a copy, and returns the share of the maximum rate for the next.
     *
     * @param latencyNanos the site's median commit latency, or 0 if nothing committed. The order may be waiting for this
     *     copy, so that is no reason to slow down
     * @param usedShare the share of the maximum rate that was sent
     */
    double recordCopyInterval(long latencyNanos, double usedShare) {
        if (latencyNanos != 0 && (share < 1.5 * MIN_SHARE || baselineSamples.isEmpty())) {
            baselineSamples.add(latencyNanos);
        }
        meanUsedShare += (usedShare - meanUsedShare) / 2;
        excessSampleCount = latencyNanos != 0 && latencyNanos > computeLimitNanos() ? excessSampleCount + 1 : 0;
        if (excessSampleCount == 0) {
            boolean isNearCongestion = Math.abs(share - congestedShare) < congestedShare / 10;
            share = Math.min(1, share * (isNearCongestion ? CAREFUL_INCREASE_FACTOR : INCREASE_FACTOR));
        } else if (excessSampleCount > 1 && latencyNanos >= previousLatencyNanos) {
            // A single high sample is a pause, and a falling one is a queue that already drains.
            share = Math.min(share, meanUsedShare / DECREASE_FACTOR);
            congestedShare = excessSampleCount == 2 ? share : congestedShare;
            share = Math.max(MIN_SHARE, share * DECREASE_FACTOR);
        }
        previousLatencyNanos = latencyNanos;
        return share;
    }

    private long computeLimitNanos() {
        long[] samples =
                baselineSamples.stream().mapToLong(Long::longValue).sorted().toArray();
        return (long) ((double) samples[samples.length * 3 / 4] * TOLERATED_RISE) + TOLERATED_RISE_NANOS;
    }
}
