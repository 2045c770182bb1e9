package dev.ordo.recovery;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sets a donor's rate from its own commit latency, which rises whichever resource the copy exhausts: the link, the disk or
 * the CPU. It has no clock or thread of its own. See journal/state-transfer.md.
 */
final class TransferPacer {
    static final Duration INTERVAL = Duration.ofMillis(250);

    private static final int BASELINE_SAMPLE_COUNT = 120;
    private static final double TOLERATED_RISE = 1.05;
    private static final long TOLERATED_RISE_NANOS = Duration.ofMillis(3).toNanos();

    /** The copy must end even at a donor that is overloaded without it. */
    private static final double MIN_SHARE = 1.0 / 32;

    private static final double INITIAL_SHARE = 1.0 / 8;
    private static final double INCREASE_FACTOR = 1.04;

    /** Applies within a tenth of {@link #congestedShare}, so that the next queue is short. */
    private static final double CAREFUL_INCREASE_FACTOR = 1.005;

    /** The steep one applies when the latency has doubled. */
    private static final double DECREASE_FACTOR = 0.85;

    private static final double STEEP_DECREASE_FACTOR = 0.5;

    /** The latest samples that the copy did not influence: those without one, and those at the lowest rate. */
    private final Deque<Long> baselineSamples = new ArrayDeque<>();

    private double share = INITIAL_SHARE;

    /** The share at which the latency last exceeded its limit, or 0. */
    private double congestedShare;

    /**
     * Takes one interval's sample, and returns the share of the maximum rate for the next.
     *
     * @param latencyNanos a high percentile of the site's commit latency, or 0 if nothing committed. The order may be
     *     waiting for this copy, so that is no reason to slow down
     * @param usedShare the share of the maximum rate that was sent
     */
    double updateShare(long latencyNanos, double usedShare) {
        if (latencyNanos != 0 && (usedShare == 0 || share == MIN_SHARE || baselineSamples.isEmpty())) {
            baselineSamples.addLast(latencyNanos);
            if (baselineSamples.size() > BASELINE_SAMPLE_COUNT) {
                baselineSamples.removeFirst();
            }
        }
        if (usedShare == 0) {
            share = INITIAL_SHARE;
            congestedShare = 0;
        } else if (latencyNanos == 0 || latencyNanos <= computeLimitNanos()) {
            boolean isNearCongestion =
                    congestedShare > MIN_SHARE && Math.abs(share - congestedShare) < congestedShare / 10;
            share = Math.min(1, share * (isNearCongestion ? CAREFUL_INCREASE_FACTOR : INCREASE_FACTOR));
        } else {
            double factor = latencyNanos > 2 * computeLimitNanos() ? STEEP_DECREASE_FACTOR : DECREASE_FACTOR;
            congestedShare = Math.min(share, usedShare);
            share = Math.max(MIN_SHARE, congestedShare * factor);
        }
        return share;
    }

    /** The limit is above nine in ten baseline samples, so that noise alone lets the rate grow. */
    private long computeLimitNanos() {
        long[] samples =
                baselineSamples.stream().mapToLong(Long::longValue).sorted().toArray();
        return (long) ((double) samples[samples.length * 9 / 10] * TOLERATED_RISE) + TOLERATED_RISE_NANOS;
    }
}
