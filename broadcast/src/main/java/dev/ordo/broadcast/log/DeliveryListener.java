package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Entry;

/** Receives the order. No method may block or call back into {@link dev.ordo.broadcast.Broadcast}. */
public interface DeliveryListener {
    /**
     * Proposes the entry for the next seqno. Nothing of it may be exposed. Every entry is delivered optimistically
     * before it is delivered uniformly. Delivery pauses while {@link dev.ordo.broadcast.site.BroadcastSettings#maxUnappliedBytes} have not been
     * confirmed by {@link dev.ordo.broadcast.Broadcast#handleApplied}.
     */
    void deliverOptimistic(Entry entry);

    /** Withdraws the optimistically delivered entries from {@code firstSeqno} on. Delivery continues at that seqno. */
    void discardOptimistic(long firstSeqno);

    /**
     * Makes the optimistically delivered entries up to {@code lastSeqno}, inclusive, final. They are durable at a
     * majority, which need not include this site.
     */
    void deliverUniform(long lastSeqno);

    /**
     * Reports that the final entries up to {@code lastSeqno}, inclusive, are durable in the local log. Only those can be read from
     * it, and only their effects may be stored.
     */
    void reportDurable(long lastSeqno);

    /**
     * Reports that no peer's log can bring this site up to date. The caller obtains a checkpoint and calls
     * {@link dev.ordo.broadcast.Broadcast#beginStateTransfer}. It may be called again during a transfer, when the peers' logs have moved
     * past the checkpoint; a newer checkpoint is then required.
     *
     * @param hasLostEntries whether the applied state holds entries that the order has lost. The caller must keep that state
     */
    void requireStateTransfer(String reason, boolean hasLostEntries);
}
