package dev.ordo.broadcast.site;

import java.util.concurrent.TimeUnit;

/**
 * Tuning. No setting affects safety, but all sites should use the same values.
 *
 * @param failureTimeoutNanos the silence after which a site counts as failed; other timeouts are derived from it
 * @param diskTimeoutNanos the age of an unsynced write at which the disk counts as stalled
 * @param coalescingNanos the minimum interval between two seqno assignments, and the unit of the {@link dev.ordo.broadcast.order.Outbox}'s intervals
 * @param relayPayloads whether origins send payloads to the sequencer alone, which forwards them. It keeps origins'
 *     traffic low, but multiplies the sequencer's by the number of sites, so it is off by default. Turn it on only where
 *     the sequencer has far more bandwidth than the others (journal/decisions/payload-dissemination.md)
 * @param maxInFlightBytes the limit of one origin's sent and unstable payloads, and of the cache of delivered
 *     entries. The log's unstable, unsynced and undelivered parts in memory are each limited to four times this
 * @param maxUnappliedBytes the limit of delivered entries that {@link dev.ordo.broadcast.Broadcast#handleApplied} has not confirmed
 */
public record BroadcastSettings(
        long failureTimeoutNanos,
        long diskTimeoutNanos,
        long coalescingNanos,
        boolean relayPayloads,
        long maxInFlightBytes,
        long maxUnappliedBytes,
        Ordering ordering) {

    /** Settings for round trips of up to 160 ms. */
    public static final BroadcastSettings DEFAULT = new BroadcastSettings(
            TimeUnit.MILLISECONDS.toNanos(400),
            TimeUnit.MILLISECONDS.toNanos(1000),
            TimeUnit.MILLISECONDS.toNanos(1),
            false,
            16 << 20,
            64 << 20,
            Ordering.SEQUENCER);

    public BroadcastSettings {
        if (failureTimeoutNanos <= 0
                || diskTimeoutNanos <= 0
                || coalescingNanos < 0
                || maxInFlightBytes <= 0
                || maxUnappliedBytes <= 0) {
            throw new IllegalArgumentException(
                    ("settings must be positive: failureTimeoutNanos=%d, diskTimeoutNanos=%d,"
                                    + " coalescingNanos=%d, maxInFlightBytes=%d, maxUnappliedBytes=%d")
                            .formatted(
                                    failureTimeoutNanos,
                                    diskTimeoutNanos,
                                    coalescingNanos,
                                    maxInFlightBytes,
                                    maxUnappliedBytes));
        }
    }

    public BroadcastSettings withOrdering(Ordering nextOrdering) {
        return new BroadcastSettings(
                failureTimeoutNanos,
                diskTimeoutNanos,
                coalescingNanos,
                relayPayloads,
                maxInFlightBytes,
                maxUnappliedBytes,
                nextOrdering);
    }

    /** Returns the size at which an order message or a log response is closed. */
    public int getMaxBatchBytes() {
        return Math.clamp(maxInFlightBytes / 16, 1, 1 << 20);
    }

    public long getMaxLogBufferBytes() {
        return 4 * maxInFlightBytes;
    }
}
