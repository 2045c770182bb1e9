package dev.ordo.server;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Extends the retained log to {@link #PERIOD}, as far as the disk has space. A site that was away for longer copies the rows faster than
 * it would apply the log. One thread calls {@link #update}.
 */
final class TimedLogRetention {
    static final Duration PERIOD = Duration.ofMinutes(15);

    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int FREE_SPACE_DIVISOR = 10;

    private record Sample(long nanos, long seqno) {}

    /** Oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** The last entry that is known to be older than the period. */
    private long expiredSeqno;

    private volatile long extraBytes;

    /** Returns how much log to retain beyond the fixed size. */
    long getExtraBytes() {
        return extraBytes;
    }

    /** excessBytes is the size of the log beyond the fixed size. */
    void update(long firstSeqno, long lastSeqno, long excessBytes, long freeBytes, long nowNanos) {
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
            samples.add(new Sample(nowNanos, lastSeqno));
        }
        while (nowNanos - samples.element().nanos() >= PERIOD.toNanos()) {
            expiredSeqno = samples.remove().seqno();
        }
        long maxBytes = freeBytes / FREE_SPACE_DIVISOR;
        // A limit just below the present size removes the oldest segment.
        extraBytes = firstSeqno <= expiredSeqno ? Math.clamp(excessBytes - 1, 0, maxBytes) : maxBytes;
    }
}
