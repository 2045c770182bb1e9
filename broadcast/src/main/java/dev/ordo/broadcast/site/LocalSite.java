package dev.ordo.broadcast.site;

import dev.ordo.broadcast.timing.LinkCongestion;
import dev.ordo.broadcast.timing.QueueDelay;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The identity, settings, time and counters that all parts of one site's broadcast share. */
public final class LocalSite {
    /** The protocol time at start-up. It is large, so that a time field of 0 means "long ago". */
    private static final long START_NANOS = 1L << 50;

    public final int id;
    public final long incarnation;
    public final BroadcastSettings settings;
    public final long failureTimeoutNanos;
    public final RandomGenerator random;
    public final QueueDelay queueDelay;

    public LinkCongestion linkCongestion = LinkCongestion.NONE;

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
        this.failureTimeoutNanos = settings.failureTimeoutNanos();
        this.nanoClock = nanoClock;
        this.random = random;
        this.queueDelay = new QueueDelay(failureTimeoutNanos);
        this.incarnation = random.nextLong() | 1;
        this.clockNanos = nanoClock.getAsLong();
    }

    /**
     * Reads the clock. Protocol time advances by at most a quarter of the failure timeout per call, so that a site that
     * was paused does not blame its peers for the silence.
     */
    public void advanceTime() {
        long previousClockNanos = clockNanos;
        clockNanos = nanoClock.getAsLong();
        // A backward step counts as 0, because peers take a falling elapsed time for a restored memory snapshot.
        long stepNanos = Math.max(0, clockNanos - previousClockNanos);
        elapsedNanos += stepNanos;
        resumedElapsedNanos = stepNanos > settings.getHeartbeatIntervalNanos() ? elapsedNanos : resumedElapsedNanos;
        nowNanos += Math.min(stepNanos, failureTimeoutNanos / 4);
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
        return nowNanos - timeNanos < failureTimeoutNanos;
    }

    /**
     * Returns the least interval between batches, seqno assignments and acks that the links' queues call for. Their headers
     * would otherwise fill a slow link.
     */
    public long getCongestedIntervalNanos() {
        return Math.min(queueDelay.getNanos() / 4, failureTimeoutNanos / 16);
    }

    /** Returns whether this site has paused within the last durationNanos of elapsed time. */
    public boolean hasPausedWithin(long durationNanos) {
        return elapsedNanos - resumedElapsedNanos < durationNanos;
    }

    /** Returns whether the transport is retransmitting many frames, so that a missing one is probably on its way. */
    public boolean awaitsRetransmissions() {
        return linkCongestion.awaitsRetransmissions();
    }

    /** Returns whether the links to every majority have queues, so that a copy of a late frame would be late too. */
    public boolean hasLinkQueues() {
        return awaitsRetransmissions() || linkCongestion.delayNanos() > 0;
    }

    /** Returns what timeouts must allow for the links' queues. */
    public long getQueueAllowanceNanos() {
        return hasLinkQueues() ? Math.max(failureTimeoutNanos, linkCongestion.delayNanos()) : queueDelay.getNanos();
    }

    public boolean isCongested() {
        return getQueueAllowanceNanos() > settings.getHeartbeatIntervalNanos();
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
