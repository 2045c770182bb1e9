package dev.ordo.transaction.sequence;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.statemachine.DeferredSkipTable;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.CommitBuilder;
import java.util.HashMap;
import java.util.Map;

/** One transaction's rows in the {@link DeferredSkipTable}. They run ahead of its draws, so that few of those wait for the order. */
final class DeferredSkips {
    private static final int MIN_AHEAD_COUNT = 32;
    private static final int MAX_AHEAD_COUNT = 1 << 20;
    private static final int GROWTH_FACTOR = 8;

    /** An ordered skip up to lastValue, and the number of values by which the next one runs ahead. */
    private record Bound(long lastValue, int nextAheadCount) {}

    private final SessionSequences session;
    private final long ticket;

    /** By the {@link CapturedValues#getSequenceTag} of the committed sequence. */
    private final Map<Long, Bound> boundsByTag = new HashMap<>();

    DeferredSkips(SessionSequences session, long ticket) {
        this.session = session;
        this.ticket = ticket;
    }

    /** Blocks until a loss of this site would make committed continue after value. */
    void coverValue(Sequence committed, long value) {
        long tag = CapturedValues.getSequenceTag(committed);
        Bound bound = boundsByTag.get(tag);
        if (bound != null && !committed.isBefore(bound.lastValue(), value)) {
            return;
        }
        int aheadCount = bound == null ? MIN_AHEAD_COUNT : bound.nextAheadCount();
        long limit = committed.increment() > 0 ? committed.maxValue() : committed.minValue();
        long remainingCount = LongMath.saturatedSubtract(limit, value) / committed.increment();
        // The skip must not exhaust a short sequence.
        long lastValue = value + Math.clamp(remainingCount / 2, 0, aheadCount) * committed.increment();
        session.site.deferSkip(new Message.DeferSequenceSkip(
                ticket,
                boundsByTag.isEmpty(),
                new Message.SkipSequenceValues(committed.oid(), committed.generation(), lastValue)));
        boundsByTag.put(tag, new Bound(lastValue, Math.min(aheadCount * GROWTH_FACTOR, MAX_AHEAD_COUNT)));
    }

    /** Returns whether they have taken effect in the site's latest state. It may read the disk. */
    boolean areApplied() {
        try (Snapshot latest = session.site.database.store.acquireSnapshot()) {
            return !boundsByTag.isEmpty() && !DeferredSkipTable.hasTicket(latest, ticket);
        }
    }

    void prepareCommit(CommitBuilder commit) {
        if (!boundsByTag.isEmpty()) {
            commit.setSection(DeferredSkipTable.SECTION_TAG, Longs.toByteArray(ticket));
        }
    }

    /** Call it when the transaction has ended. The exact skips of its rollback are ordered first. */
    void cancelSkips() {
        Futures.whenDone(session.awaitSkips(), _ -> session.site.blocks.cancelDeferredSkips(ticket));
    }
}
