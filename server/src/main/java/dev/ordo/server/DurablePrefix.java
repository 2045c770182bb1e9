package dev.ordo.server;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.storage.Store;

/** The part of the order that the local log holds durably. A site applies later entries too, but keeps their effects in memory. */
final class DurablePrefix {
    private final Store store;
    private volatile long seqno;

    /** A replica has no log to wait for, and passes {@code Long.MAX_VALUE} as seqno. */
    DurablePrefix(Store store, long seqno) {
        this.store = store;
        advanceTo(seqno);
    }

    long getSeqno() {
        return seqno;
    }

    void advanceTo(long durableSeqno) {
        seqno = durableSeqno;
        store.advanceDurableLogSeqno(durableSeqno);
    }

    /**
     * Returns whether entry must wait for the log: because the store's memory is full, or because applying it writes a record
     * that the next start compares with the log.
     */
    boolean blocksEntry(Entry entry) {
        return entry.seqno() > seqno && (entry.body() instanceof Configuration || store.getBacklogPressure() >= 1);
    }
}
