package dev.ordo.coordinator.contention;

import com.google.common.collect.Iterables;
import dev.ordo.statemachine.certification.Write;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The writes of one row that are in flight. A hot row has thousands at a lagging site, so no operation visits them all. Thread-safe. */
final class PendingWrites {
    /** A prediction compares this many of the writes that can still commit. */
    private static final int MAX_COMPARED_COUNT = 16;

    /** A write that commits only if its row is unchanged since the seqno of its snapshot. */
    private record PendingWrite(Object owner, long arrivalIndex, Write write) {}

    private final TreeMap<Long, ArrayDeque<PendingWrite>> writesBySnapshotSeqno = new TreeMap<>();
    private long arrivalCount;

    synchronized void addWrite(Object owner, long snapshotSeqno, Write write) {
        writesBySnapshotSeqno
                .computeIfAbsent(snapshotSeqno, _ -> new ArrayDeque<>(1))
                .add(new PendingWrite(owner, arrivalCount++, write));
    }

    /** Undoes one call of {@link #addWrite}. Writes end in about the order of their arrival, so the search is short. */
    synchronized void removeWrite(Object owner, long snapshotSeqno) {
        writesBySnapshotSeqno.computeIfPresent(snapshotSeqno, (_, writes) -> {
            for (Iterator<PendingWrite> iterator = writes.iterator(); iterator.hasNext(); ) {
                if (iterator.next().owner().equals(owner)) {
                    iterator.remove();
                    break;
                }
            }
            return writes.isEmpty() ? null : writes;
        });
    }

    synchronized boolean isEmpty() {
        return writesBySnapshotSeqno.isEmpty();
    }

    /** Returns the first write whose snapshot includes rowSeqno, or null. */
    synchronized @Nullable Write findFirstWrite(long rowSeqno) {
        PendingWrite first = null;
        for (ArrayDeque<PendingWrite> writes :
                Iterables.limit(writesBySnapshotSeqno.tailMap(rowSeqno).values(), MAX_COMPARED_COUNT)) {
            if (first == null || writes.getFirst().arrivalIndex() < first.arrivalIndex()) {
                first = writes.getFirst();
            }
        }
        return first == null ? null : first.write();
    }
}
