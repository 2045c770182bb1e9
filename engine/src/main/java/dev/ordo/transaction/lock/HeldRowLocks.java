package dev.ordo.transaction.lock;

import com.google.common.collect.Lists;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.lock.LockKeys;
import java.util.ArrayList;
import java.util.List;

/** The row locks that a transaction's completed statements have reserved. Only {@link #expireIfIdle} runs on another thread. */
final class HeldRowLocks {
    /** A granted request. */
    record Grant(long ticket, List<RowLock> locks) {
        /** Returns whether it has a lock of LOCK TABLE, whose holder may work through another connection for any time. */
        boolean isTableLock() {
            return locks.stream()
                    .anyMatch(lock -> lock.mode() == RowLockMode.SHARE && LockKeys.isInsertionKey(lock.key()));
        }
    }

    private final LockSession session;

    /** Changed under this object's monitor. */
    private final List<Grant> grants = new ArrayList<>();

    private RowLockSet locks = new RowLockSet();
    private volatile boolean isBusy;
    private volatile long idleStartNanos;
    private volatile boolean isExpired;
    private long lastActivityCount;

    HeldRowLocks(LockSession session) {
        this.session = session;
    }

    boolean covers(RowLock lock) {
        return locks.covers(lock);
    }

    int getGrantCount() {
        return grants.size();
    }

    List<Long> listTickets() {
        return grants.stream().map(Grant::ticket).toList();
    }

    /** Returns whether it is known to have lost its locks. A site loses all of them at once, so the oldest tells. */
    boolean isLost() {
        return !grants.isEmpty()
                && (isExpired || !session.table.isGranted(grants.getFirst().ticket()));
    }

    synchronized void addGrant(Grant grant) {
        grants.add(grant);
        grant.locks().forEach(locks::addLock);
        session.holdsRowLocks = true;
        restartIdleTime();
        session.manager.rowLockHolders.put(session.id, this);
    }

    synchronized void releaseGrantsFrom(int firstIndex) {
        if (grants.size() <= firstIndex) {
            return;
        }
        List<Grant> released = grants.subList(firstIndex, grants.size());
        session.releaseTickets(Lists.transform(released, Grant::ticket));
        released.clear();
        locks = new RowLockSet(
                grants.stream().flatMap(grant -> grant.locks().stream()).toList());
        if (grants.isEmpty()) {
            session.holdsRowLocks = false;
            session.manager.rowLockHolders.remove(session.id);
            isExpired = false;
        }
    }

    /** A running statement or commit keeps the locks however long it takes. */
    void setBusy(boolean isNowBusy) {
        restartIdleTime();
        isBusy = isNowBusy;
    }

    void restartIdleTime() {
        if (!grants.isEmpty()) {
            idleStartNanos = session.manager.scheduler.getNanoTime();
        }
    }

    void expireIfIdle(long nowNanos) {
        long activityCount = session.client.getActivityCount();
        if (activityCount != lastActivityCount || activityCount % 2 != 0) {
            lastActivityCount = activityCount;
            idleStartNanos = nowNanos;
        }
        long timeoutNanos = session.client.getRowLockIdleTimeoutNanos();
        if (!isBusy && !isExpired && timeoutNanos > 0 && nowNanos - idleStartNanos >= timeoutNanos) {
            synchronized (this) {
                if (grants.stream().anyMatch(Grant::isTableLock)) {
                    return;
                }
                isExpired = !grants.isEmpty();
                var _ = session.manager.submitRelease(listTickets());
            }
        }
    }
}
