package dev.ordo.server;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.recovery.files.StoredOrderState;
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
     * Returns whether entry must wait for the log: because the store's memory is full, or because it changes the configuration
     * other than by a takeover, an addition or a promotion, which no client may wait for.
     */
    boolean blocksEntry(Entry entry) {
        return entry.seqno() > seqno
                && ((entry.body() instanceof Configuration next && !mayPrecedeLog(next))
                        || store.getBacklogPressure() >= 1);
    }

    /** Compares next with the published configuration. The caller publishes all earlier entries before it waits. */
    private boolean mayPrecedeLog(Configuration next) {
        OrderState state = StoredOrderState.findPublishedState(store);
        return state != null
                && (isTakeoverStep(state.getConfiguration(), next) || addsSiteOrVoter(state.getConfiguration(), next));
    }

    private static boolean isTakeoverStep(Configuration current, Configuration next) {
        return current.getSiteSet() == next.getSiteSet() && (current.takeover() != null || next.takeover() != null);
    }

    private static boolean addsSiteOrVoter(Configuration current, Configuration next) {
        return (current.getSiteSet() & ~next.getSiteSet()) == SiteSet.EMPTY
                && (current.getVoterSet() & ~next.getVoterSet()) == SiteSet.EMPTY
                && (current.getSiteSet() != next.getSiteSet() || current.getVoterSet() != next.getVoterSet());
    }
}
