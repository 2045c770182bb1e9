package dev.ordo.transaction.lock;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.lock.LockKeys;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** The locks that the order has refused to one statement. In each later attempt, a refusal answers one use of its lock, since a routine may ask again. */
final class RefusedLocks {
    private record Refusal(ByteBuffer key, RowLockMode mode) {}

    private final Multiset<Refusal> refusals = HashMultiset.create();

    /** Those that the running attempt has met. */
    private final Multiset<Refusal> usedRefusals = HashMultiset.create();

    void addLock(RowLock lock) {
        refusals.add(new Refusal(ByteBuffer.wrap(lock.key()), lock.mode()));
    }

    void beginAttempt() {
        usedRefusals.clear();
    }

    /** Returns whether this use of lock fails. Once the refusals of its row are used, isLockedByOther decides. */
    boolean tryRefuse(RowLock lock, Predicate<RowLock> isLockedByOther) {
        for (Refusal refusal : refusals.elementSet()) {
            if (refusal.key.equals(ByteBuffer.wrap(lock.key()))
                    || refusal.key.equals(ByteBuffer.wrap(LockKeys.getTableKey(lock.key())))) {
                boolean isDue =
                        lock.mode().covers(refusal.mode) && usedRefusals.count(refusal) < refusals.count(refusal);
                if (isDue || isLockedByOther.test(lock)) {
                    usedRefusals.add(refusal);
                    return true;
                }
            }
        }
        return false;
    }
}
