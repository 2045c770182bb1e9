package dev.ordo.statemachine.lock;

import com.google.common.collect.Iterables;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.message.RowLockRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session's request for one advisory lock, or for the row locks of one statement. It takes its entries in order, and waits for at most one. */
final class LockRequest {
    /** Estimates of the heap. The limit on their sum decides outcomes. */
    private static final int REQUEST_BYTES = 256;

    private static final int ROW_BYTES = 256;

    final int siteId;
    final long ticket;
    final long sessionId;

    /** Null for row locks. */
    final @Nullable Long advisoryLockId;

    final List<RowLock> rowLocks = new ArrayList<>(0);
    final List<LockQueue.Entry> entries = new ArrayList<>(2);

    /** The number of leading entries that it holds. */
    int grantedCount;

    /** Increases along the queue in which it waits. It is 0 for a {@code ChangeLock} message. */
    long position;

    volatile boolean isGranted;

    RowLockRequest.Kind kind = RowLockRequest.Kind.NORMAL;

    /** Whether the commit of its transaction has yielded, and so ends it within about a second. */
    boolean hasYielded;

    /** Null unless its rows are a short batch. */
    ShortBatches.@Nullable Batch shortBatch;

    /** The entries on tables. */
    private final List<LockQueue.Entry> intentions = new ArrayList<>(1);

    private LockRequest(int siteId, long ticket, long sessionId, @Nullable Long advisoryLockId) {
        this.siteId = siteId;
        this.ticket = ticket;
        this.sessionId = sessionId;
        this.advisoryLockId = advisoryLockId;
    }

    static LockRequest forAdvisoryLock(int siteId, long ticket, long sessionId, long lockId, boolean isShared) {
        LockRequest request = new LockRequest(siteId, ticket, sessionId, lockId);
        request.entries.add(new LockQueue.Entry(
                request,
                LockKeys.getAdvisoryKey(lockId),
                LockModes.getDirectMode(isShared ? RowLockMode.SHARE : RowLockMode.UPDATE)));
        return request;
    }

    static LockRequest forRowLocks(
            int siteId, long ticket, long sessionId, List<RowLock> locks, RowLockRequest.Kind kind) {
        LockRequest request = new LockRequest(siteId, ticket, sessionId, null);
        request.kind = kind;
        locks.forEach(request::addRowLock);
        return request;
    }

    /** Appends lock, after the intention on its table. */
    void addRowLock(RowLock lock) {
        rowLocks.add(lock);
        if (isWeak()) {
            entries.add(new LockQueue.Entry(this, lock.key(), LockModes.WEAK_MODE));
            return;
        }
        byte[] tableKey = LockKeys.getTableKey(lock.key());
        int intentionMode = LockModes.getIntentionMode(lock.mode());
        if (tableKey.length < lock.key().length && !hasIntention(tableKey, intentionMode)) {
            intentions.add(new LockQueue.Entry(this, tableKey, intentionMode));
            entries.add(intentions.getLast());
        }
        entries.add(new LockQueue.Entry(this, lock.key(), LockModes.getDirectMode(lock.mode())));
    }

    boolean isWeak() {
        return kind == RowLockRequest.Kind.WEAK;
    }

    boolean hasRowOf(byte[] tableKey) {
        return Iterables.any(intentions, intention -> Arrays.equals(intention.key, tableKey));
    }

    private boolean hasIntention(byte[] tableKey, int mode) {
        for (LockQueue.Entry intention : intentions) {
            if (intention.mode == mode && Arrays.equals(intention.key, tableKey)) {
                return true;
            }
        }
        return false;
    }

    List<LockQueue.Entry> getGrantedEntries() {
        return entries.subList(0, grantedCount);
    }

    /** Returns the first entry that it does not hold. */
    LockQueue.Entry getAwaitedEntry() {
        return entries.get(grantedCount);
    }

    static long estimateHeapBytes(List<RowLock> locks) {
        long byteCount = REQUEST_BYTES;
        for (RowLock lock : locks) {
            byteCount += ROW_BYTES + lock.key().length;
        }
        return byteCount;
    }
}
