package dev.ordo.server;

/**
 * Keeps a site that has caught up from reporting ready until it keeps pace with the order. A lease alone permits a lag of over
 * a second. One thread records the samples, at a fixed interval.
 */
final class ReadinessGate {
    private static final int MAX_REQUIRED_SAMPLE_COUNT = 10;

    /** A site that stays slow is reported ready after this many samples with a lease. */
    private static final int MAX_DELAY_SAMPLE_COUNT = 100;

    private long previousStableSeqno;
    private int requiredSampleCount;
    private int leasedSampleCount;
    private volatile boolean isOpen;

    boolean isOpen() {
        return isOpen;
    }

    /** Each sample in which the site lags by over an interval must be offset by one in which it does not. */
    void recordSample(boolean hasLease, long appliedSeqno, long clusterStableSeqno) {
        boolean lags = appliedSeqno < previousStableSeqno;
        previousStableSeqno = clusterStableSeqno;
        requiredSampleCount = Math.clamp(requiredSampleCount + (lags ? 1L : -1L), 0, MAX_REQUIRED_SAMPLE_COUNT);
        if (hasLease && !isOpen) {
            isOpen = requiredSampleCount == 0 || ++leasedSampleCount == MAX_DELAY_SAMPLE_COUNT;
        }
    }
}
