package dev.ordo.transaction.lock;

import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.message.RowLockRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The row locks that one attempt of a statement has used, apart from those of earlier statements. */
final class LockDemand {
    final RowLockSet locks = new RowLockSet();

    /** The rows for which it does not wait in any case. */
    final Set<ByteBuffer> nowaitKeys = new HashSet<>();

    /** The scans with SKIP LOCKED that have taken rows without a reservation. */
    final List<ReservingSelection> selections = new ArrayList<>();

    /** Whether one of {@link #locks} is not reserved. */
    boolean hasMissingLock;

    /** Whether NOWAIT applies to a lock on a whole table. */
    private boolean hasNowaitLock;

    void addLock(RowLock lock, boolean isNowait) {
        locks.addOrEscalate(lock);
        hasNowaitLock |= isNowait;
        if (isNowait && nowaitKeys.size() <= RowLockSet.MAX_ROW_COUNT) {
            nowaitKeys.add(ByteBuffer.wrap(lock.key()));
        }
    }

    boolean isReserved() {
        return !hasMissingLock && selections.isEmpty();
    }

    /** Makes the rows that SKIP LOCKED has taken required ones, for an attempt that cannot run again with other rows. */
    void requireTakenRows() {
        selections.forEach(selection -> selection.takenLocks.listLocks().forEach(lock -> addLock(lock, true)));
        selections.clear();
    }

    RowLockRequest createRequest(long snapshotSeqno, boolean waits) {
        List<RowLock> required = locks.listLocks();
        BitSet nowaitIndexes = new BitSet();
        for (int index = 0; index < required.size(); index++) {
            byte[] key = required.get(index).key();
            nowaitIndexes.set(
                    index,
                    !waits
                            || (hasNowaitLock
                                    && (nowaitKeys.contains(ByteBuffer.wrap(key)) || LockKeys.isTableKey(key))));
        }
        return new RowLockRequest(
                snapshotSeqno,
                required,
                nowaitIndexes,
                selections.stream().map(ReservingSelection::createChoice).toList());
    }
}
