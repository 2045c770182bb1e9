package dev.ordo.broadcast;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The identity, settings, time and counters that all parts of one site's broadcast share. */
final class LocalSite {
    /** The protocol time at start-up. It is large, so that a time field of 0 means "long ago". */
    private static final long START_NANOS = 1L << 50;

    final int id;
    final long incarnation;
    final BroadcastSettings settings;
    final long failureTimeoutNanos;
    final RandomGenerator random;
    final QueueDelay queueDelay;

    LinkCongestion linkCongestion = LinkCongestion.NONE;

    /** The last result of {@link Peers#isRerouting}. */
    boolean isRerouting;

    long viewChangeCount;
    long resubmittedPayloadCount;
    long requestedPayloadCount;
    long repairedEntryCount;
    long discardedEntryCount;
    long forwardedFrameCount;
    long mergedEntryCount;

    private final LongSupplier nanoClock;
    private long clockNanos;
    private long elapsedNanos;
    private long resumedElapsedNanos;
    private long nowNanos = START_NANOS;

    LocalSite(int id, BroadcastSettings settings, LongSupplier nanoClock, RandomGenerator random) {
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
    void advanceTime() {
        long previousClockNanos = clockNanos;
        clockNanos = nanoClock.getAsLong();
        // A backward step counts as 0, because peers take a falling elapsed time for a restored memory snapshot.
        long stepNanos = Math.max(0, clockNanos - previousClockNanos);
        elapsedNanos += stepNanos;
        resumedElapsedNanos = stepNanos > settings.getHeartbeatIntervalNanos() ? elapsedNanos : resumedElapsedNanos;
        nowNanos += Math.min(stepNanos, failureTimeoutNanos / 4);
    }

    /** Returns the protocol time, for timeouts. */
    long getNowNanos() {
        return nowNanos;
    }

    /** Returns the protocol time that has passed since {@code timeNanos}. */
    long getNanosSince(long timeNanos) {
        return nowNanos - timeNanos;
    }

    /** Returns whether less than the failure timeout has passed since {@code timeNanos}. */
    boolean isRecent(long timeNanos) {
        return nowNanos - timeNanos < failureTimeoutNanos;
    }

    /**
     * Returns the least interval between batches, seqno assignments and acks that the links' queues call for. Their headers
     * would otherwise fill a slow link.
     */
    long getCongestedIntervalNanos() {
        return Math.min(queueDelay.getNanos() / 4, failureTimeoutNanos / 16);
    }

    /** Returns whether this site has paused within the last durationNanos of elapsed time. */
    boolean hasPausedWithin(long durationNanos) {
        return elapsedNanos - resumedElapsedNanos < durationNanos;
    }

    /** Returns whether the transport is retransmitting many frames, so that a missing one is probably on its way. */
    boolean awaitsRetransmissions() {
        return linkCongestion.awaitsRetransmissions();
    }

    /** Returns whether the links to every majority have queues, so that a copy of a late frame would be late too. */
    boolean hasLinkQueues() {
        return awaitsRetransmissions() || linkCongestion.delayNanos() > 0;
    }

    /** Returns what timeouts must allow for the links' queues. */
    long getQueueAllowanceNanos() {
        return hasLinkQueues() ? Math.max(failureTimeoutNanos, linkCongestion.delayNanos()) : queueDelay.getNanos();
    }

    boolean isCongested() {
        return getQueueAllowanceNanos() > settings.getHeartbeatIntervalNanos();
    }

    /** Returns the time since start-up, pauses included, for measuring round trips. */
    long getElapsedNanos() {
        return elapsedNanos;
    }

    BroadcastStatus.Counters getCounters() {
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
