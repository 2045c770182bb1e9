package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.SessionLockTable;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The session-level advisory locks of one connection. Each is a replicated row, taken through the order. */
final class SessionLocks {
    private static final long RELEASE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SiteServices site;

    /** Each acquisition has an owner id of its own, so that a delayed release cannot undo a later one. */
    private record HeldLock(long ownerId, int depth) {}

    private final Map<Long, HeldLock> locksById = new HashMap<>();

    SessionLocks(SiteServices site) {
        this.site = site;
    }

    /** Takes the lock if it is free, and returns whether the session holds it. Blocks for a round of the order. */
    boolean tryAcquire(long lockId) {
        HeldLock held = locksById.get(lockId);
        if (held != null) {
            locksById.put(lockId, new HeldLock(held.ownerId(), held.depth() + 1));
            return true;
        }
        long ownerId = site.nextRandomLong();
        Submitter.Delivery delivery = site.submitter
                .submit(new Message.ChangeLock(lockId, ownerId, true))
                .join();
        if (delivery instanceof Submitter.TimedOut) {
            sendRelease(lockId, ownerId);
        }
        boolean isAcquired = ((Outcome.Answer) Futures.getOutcome(delivery)).value();
        if (isAcquired) {
            locksById.put(lockId, new HeldLock(ownerId, 1));
        }
        return isAcquired;
    }

    /** Undoes one acquisition, and returns whether the session held the lock. Blocks for a round of the order. */
    boolean release(long lockId) {
        HeldLock held = locksById.remove(lockId);
        if (held != null && held.depth() > 1) {
            locksById.put(lockId, new HeldLock(held.ownerId(), held.depth() - 1));
        } else if (held != null) {
            Message release = new Message.ChangeLock(lockId, held.ownerId(), false);
            if (!(site.submitter.submit(release).join() instanceof Submitter.Applied)) {
                sendRelease(lockId, held.ownerId());
            }
        }
        return held != null;
    }

    /** Throws if the session has lost a lock because this site dropped out of the view. */
    void checkHeld(ReadMode mode) {
        if (locksById.isEmpty()) {
            return;
        }
        try (Snapshot latest = site.store.acquireSnapshot()) {
            locksById.forEach((lockId, held) -> {
                if (!SessionLockTable.isHeld(latest, lockId, site.config.siteId(), held.ownerId(), mode)) {
                    throw new SqlException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "transaction aborted: the session lost advisory lock " + lockId
                                            + " while this site was out of contact")
                            .withHint("Unlock it and take it again, or reconnect.");
                }
            });
        }
    }

    /** Releases all locks, without blocking. */
    void releaseAll() {
        locksById.forEach((lockId, held) -> sendRelease(lockId, held.ownerId()));
        locksById.clear();
    }

    private void sendRelease(long lockId, long ownerId) {
        Futures.whenDone(site.submitter.submit(new Message.ChangeLock(lockId, ownerId, false)), delivery -> {
            if (!(delivery instanceof Submitter.Applied) && !site.lease.isRevoked()) {
                site.scheduler.schedule(() -> sendRelease(lockId, ownerId), RELEASE_RETRY_NANOS);
            }
        });
    }
}
