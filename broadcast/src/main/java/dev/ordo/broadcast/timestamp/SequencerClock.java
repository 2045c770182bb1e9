package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.site.LocalSite;

/** An estimate of the sequencer's monotonic clock. It uses no wall clock, and an error costs only latency. */
final class SequencerClock {
    /** The estimate may fall by this fraction of the elapsed time, which exceeds the drift of real clocks. */
    private static final int DRIFT_DIVISOR = 1000;

    private final LocalSite site;
    private boolean isSynchronized;
    private long offsetNanos;
    private long sampledNanos;
    private long windowStartNanos;
    private long windowMaximumNanos = Long.MIN_VALUE;

    SequencerClock(LocalSite site) {
        this.site = site;
    }

    long getMicros() {
        return (site.getElapsedNanos() + offsetNanos) / 1000;
    }

    /** Records a reading that has just arrived from the sequencer. The least delayed recent one decides. */
    void synchronize(long sequencerMicros, long roundTripNanos) {
        long sampleNanos = sequencerMicros * 1000 + roundTripNanos / 2 - site.getElapsedNanos();
        long driftNanos = (site.getElapsedNanos() - sampledNanos) / DRIFT_DIVISOR;
        offsetNanos = isSynchronized ? Math.max(sampleNanos, offsetNanos - driftNanos) : sampleNanos;
        sampledNanos = site.getElapsedNanos();
        isSynchronized = true;
        // The estimate follows a local clock that runs fast, because it exceeds no sample of a whole window.
        windowMaximumNanos = Math.max(windowMaximumNanos, sampleNanos);
        if (!site.isRecent(windowStartNanos)) {
            offsetNanos = Math.min(offsetNanos, windowMaximumNanos);
            windowStartNanos = site.getNowNanos();
            windowMaximumNanos = Long.MIN_VALUE;
        }
    }
}
