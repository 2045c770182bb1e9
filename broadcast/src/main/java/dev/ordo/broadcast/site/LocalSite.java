package dev.ordo.broadcast.site;

import dev.ordo.broadcast.timing.CongestionEstimator;
import dev.ordo.broadcast.timing.CpuStarvationDetector;
import dev.ordo.broadcast.timing.ProtocolTimeouts;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The identity, settings, time and counters that all parts of one site's broadcast share. */
public final class LocalSite {
    /** The protocol time at start-up. It is large, so that a time field of 0 means "long ago". */
    private static final long START_NANOS = 1L << 50;

    public final int id;
    public final long incarnation;
    public final BroadcastSettings settings;
    public final ProtocolTimeouts timeouts;
    public final RandomGenerator random;
    public final CongestionEstimator congestion;
    public final CpuStarvationDetector starvation;

    /** The last result of {@link dev.ordo.broadcast.link.Peers#isRerouting}. */
    public boolean isRerouting;

    public long viewChangeCount;
    public long resubmittedPayloadCount;
    public long requestedPayloadCount;
    public long repairedEntryCount;
    public long discardedEntryCount;
    public long forwardedFrameCount;
    public long mergedEntryCount;

    private final LongSupplier nanoClock;
    private long clockNanos;
    private long elapsedNanos;
    private long resumedElapsedNanos;
    private long nowNanos = START_NANOS;

    public LocalSite(int id, BroadcastSettings settings, LongSupplier nanoClock, RandomGenerator random) {
        this.id = id;
        this.settings = settings;
        this.timeouts = new ProtocolTimeouts(settings.failureTimeoutNanos());
        this.nanoClock = nanoClock;
        this.random = random;
        this.congestion = new CongestionEstimator(timeouts);
        this.starvation = new CpuStarvationDetector(timeouts);
        this.incarnation = random.nextLong() | 1;
        this.clockNanos = nanoClock.getAsLong();
    }

    /** Reads the clock. Protocol time advances by at most {@link ProtocolTimeouts#maxClockStepNanos}. */
    public void advanceTime() {
        long previousClockNanos = clockNanos;
        clockNanos = nanoClock.getAsLong();
        // A backward step counts as 0, because peers take a falling elapsed time for a restored memory snapshot.
        long stepNanos = Math.max(0, clockNanos - previousClockNanos);
        elapsedNanos += stepNanos;
        resumedElapsedNanos = stepNanos > timeouts.heartbeatIntervalNanos ? elapsedNanos : resumedElapsedNanos;
        nowNanos += Math.min(stepNanos, timeouts.maxClockStepNanos);
    }

    /** Returns the protocol time, for timeouts. */
    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the protocol time that has passed since {@code timeNanos}. */
    public long getNanosSince(long timeNanos) {
        return nowNanos - timeNanos;
    }

    /** Returns whether less than the failure timeout has passed since {@code timeNanos}. */
    public boolean isRecent(long timeNanos) {
        return nowNanos - timeNanos < timeouts.failureNanos;
    }

    /** Returns whether this site has paused within the last durationNanos of elapsed time. */
    public boolean hasPausedWithin(long durationNanos) {
        return elapsedNanos - resumedElapsedNanos < durationNanos;
    }

    public boolean isCpuStarved() {
        return starvation.isStarved(nowNanos);
    }

    /** Returns the time since start-up, pauses included, for measuring round trips. */
    public long getElapsedNanos() {
        return elapsedNanos;
    }

    public BroadcastStatus.Counters getCounters() {
        return new BroadcastStatus.Counters(
                viewChangeCount,
                resubmittedPayloadCount,
                requestedPayloadCount,
                repairedEntryCount,
                discardedEntryCount,
                forwardedFrameCount,
                mergedEntryCount);
    }
}
