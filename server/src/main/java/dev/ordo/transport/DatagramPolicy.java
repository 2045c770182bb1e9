package dev.ordo.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides, from the receiver's feedback, whether messages to one peer travel as datagrams and with parity.
 *
 * <p>It is a circuit breaker. Datagrams are used only up to a rate limit, and only while the path shows neither a standing
 * queue nor heavy loss. Everything else takes TCP, whose congestion control shares the path with other traffic. The
 * feedback datagrams keep probing meanwhile, and the suspension lasts until they have seen no congestion for a while.
 */
final class DatagramPolicy {
    static final long FEEDBACK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    /** Shorter than the failure detector's timeout, so that heartbeats change to TCP in time. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long MIN_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(64);
    private static final long PARITY_DURATION_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final int LOSS_SAMPLE_PACKETS = 256;
    private static final int MAX_LOSSES_PER_SAMPLE = 12;
    private static final int MAX_CONSECUTIVE_PROBE_LOSSES = 1;
    private static final long MIN_BYTES_PER_SECOND = 2_500_000;

    /** {@link DatagramRetransmission} keeps the datagrams of one long round trip at this rate. */
    private static final long MAX_BYTES_PER_SECOND = 20_000_000;

    /**
     * The rate limit is this multiple of the mean rate, so that the burst after a short stall stays in datagrams. An idle TCP
     * connection would need several round trips of slow start for it.
     */
    private static final int RATE_LIMIT_FACTOR = 8;

    private static final double MEAN_PERIOD_NANOS = 2e9;

    /** On a path with loss, TCP would stall. */
    private static final long MIN_LOSSY_BYTES_PER_SECOND = 12_500_000;

    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final PathQueueDetector queueDetector;
    private long progressDeadlineNanos;
    private long resumptionNanos;
    private long suspensionNanos = MIN_SUSPENSION_NANOS;
    private long parityDeadlineNanos;
    /** When the bytes that were admitted so far will have been paid for, at the maximum rate. */
    private long budgetNanos;

    /** The admitted bytes, decayed over {@link #MEAN_PERIOD_NANOS} as of {@link #feedbackNanos}. */
    private double meanBytesPerSecond;

    private long feedbackNanos;
    private long highestPacketNumber = -1;
    private long sampleStartPacketNumber = -1;
    private long sampleStartLossCount;

    DatagramPolicy(long nowNanos) {
        progressDeadlineNanos = nowNanos;
        resumptionNanos = nowNanos;
        parityDeadlineNanos = nowNanos;
        budgetNanos = nowNanos;
        feedbackNanos = nowNanos;
        queueDetector = new PathQueueDetector(nowNanos);
    }

    void recordSent(long packetNumber, long nowNanos) {
        queueDetector.recordSent(packetNumber, nowNanos);
    }

    /** Handles the receiver's totals: the highest packet number that it saw, and how many below that it lacks. */
    void handleFeedback(long packetNumber, long lossCount, long nowNanos) {
        if (packetNumber <= highestPacketNumber) {
            return;
        }
        highestPacketNumber = packetNumber;
        meanBytesPerSecond *= Math.exp((double) (feedbackNanos - nowNanos) / MEAN_PERIOD_NANOS);
        feedbackNanos = nowNanos;
        progressDeadlineNanos = nowNanos + PROGRESS_TIMEOUT_NANOS;
        long sampleLossCount = lossCount - sampleStartLossCount;
        if (sampleLossCount > 0) {
            parityDeadlineNanos = nowNanos + PARITY_DURATION_NANOS;
        }
        boolean hasQueue = queueDetector.recordAcknowledged(packetNumber, nowNanos);
        if (nowNanos - resumptionNanos < 0) {
            if (hasQueue || sampleLossCount > MAX_CONSECUTIVE_PROBE_LOSSES) {
                resumptionNanos += Math.max(0, nowNanos + MIN_SUSPENSION_NANOS - resumptionNanos);
            }
        } else if (hasQueue || sampleLossCount > MAX_LOSSES_PER_SAMPLE) {
            boolean isRepeated = nowNanos - resumptionNanos < MIN_SUSPENSION_NANOS;
            suspensionNanos = isRepeated ? Math.min(2 * suspensionNanos, MAX_SUSPENSION_NANOS) : MIN_SUSPENSION_NANOS;
            resumptionNanos = nowNanos + suspensionNanos;
        }
        if (nowNanos - resumptionNanos < 0 || packetNumber - sampleStartPacketNumber >= LOSS_SAMPLE_PACKETS) {
            sampleStartPacketNumber = packetNumber;
            sampleStartLossCount = lossCount;
        }
    }

    boolean isSuspended(long nowNanos) {
        return nowNanos - progressDeadlineNanos >= 0 || nowNanos - resumptionNanos < 0;
    }

    /** Returns whether a message of {@code byteCount} bytes may be sent in datagrams, and charges for it if so. */
    boolean admitMessage(int byteCount, long nowNanos) {
        if (isSuspended(nowNanos)) {
            return false;
        }
        long maxBytesPerSecond = Math.clamp(
                (long) (RATE_LIMIT_FACTOR * meanBytesPerSecond),
                needsParity(nowNanos) ? MIN_LOSSY_BYTES_PER_SECOND : MIN_BYTES_PER_SECOND,
                MAX_BYTES_PER_SECOND);
        long debtNanos = Math.max(0, budgetNanos - nowNanos) + byteCount * 1_000_000_000L / maxBytesPerSecond;
        if (debtNanos > MAX_BURST_NANOS) {
            return false;
        }
        budgetNanos = nowNanos + debtNanos;
        meanBytesPerSecond += byteCount * 1e9 / MEAN_PERIOD_NANOS;
        return true;
    }

    /** Returns whether the path has lost a packet lately. A path without loss is spared the parity's bandwidth. */
    boolean needsParity(long nowNanos) {
        return nowNanos - parityDeadlineNanos < 0;
    }
}
