package dev.ordo.memory;

import com.google.common.annotations.VisibleForTesting;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.storage.Store;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The root of a site's memory accounts. Besides the limit of each pool, it bounds the sum of what {@link #transactions}, the store's overlay
 * and the large commits of any origin take of the heap. An ordered commit cannot be refused, so the open transactions wait for it, or fail.
 * Thread-safe.
 */
public final class SiteMemory {
    /** A smaller transaction or statement neither waits nor fails here. */
    public static final long MIN_LIMITED_BYTES = 1 << 20;

    /** What the caches and buffers take of a large heap. */
    private static final long FIXED_HEAP_BYTES = 256 << 20;

    private static final long GROWTH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** The snapshot that pins the rows may be that of a reader which is about to end. */
    private static final long DEADLOCK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long ENTRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long EVICTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_FAILED_EVICTION_COUNT = 3;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** When an ordered commit that needs the heap of an account ends the account's session. */
    public enum Eviction {
        NEVER,
        AT_LIMIT,
        /** For cursors, because the reservations of their sorts are generous. */
        FAR_BEYOND_LIMIT
    }

    /** What the end of the session of owner would free. */
    record Evictable(MemoryOwner owner, Eviction eviction, long byteCount) {}

    /** What running statements and open transactions hold: read and write sets, sorts, hash tables and buffers. */
    public final MemoryPool transactions = new MemoryPool(Runtime.getRuntime().maxMemory() / 2);

    /** What sessions keep between statements: plans, portals, savepoints and settings. */
    public final MemoryPool sessions = new MemoryPool(Runtime.getRuntime().maxMemory() / 4);

    @VisibleForTesting
    public volatile long heapBytes = Runtime.getRuntime().maxMemory();

    private final Store store;
    private final StateMachine stateMachine;
    private final Map<Object, Evictable> evictablesByAccount = new ConcurrentHashMap<>();
    private final Map<MemoryAccount, Long> heldBytesByWaiter = new ConcurrentHashMap<>();

    /** The heap for which the apply thread waits, or 0. */
    private volatile long awaitedBytes;

    public SiteMemory(Store store, StateMachine stateMachine) {
        this.store = store;
        this.stateMachine = stateMachine;
    }

    /** Blocks until the reservations can grow by byteCount. Returns false if they cannot in time. It throws if owner is interrupted. */
    boolean awaitCapacity(long byteCount, MemoryAccount account, MemoryOwner owner) {
        if (hasCapacity(byteCount)) {
            return true;
        }
        heldBytesByWaiter.put(account, countHeldBytes(account, owner));
        try {
            long victimSinceNanos = System.nanoTime();
            for (long waitNanos = 0; !hasCapacity(byteCount); waitNanos += POLL_NANOS) {
                long nowNanos = System.nanoTime();
                victimSinceNanos = isDeadlockVictim(account) ? victimSinceNanos : nowNanos;
                if (waitNanos >= GROWTH_TIMEOUT_NANOS
                        || nowNanos - victimSinceNanos >= DEADLOCK_TIMEOUT_NANOS
                        || isOvercommitted()) {
                    return false;
                }
                owner.checkInterrupted();
                LockSupport.parkNanos(POLL_NANOS);
            }
            return true;
        } finally {
            heldBytesByWaiter.remove(account);
        }
    }

    /** A statement and its transaction have separate accounts. */
    private long countHeldBytes(MemoryAccount account, MemoryOwner owner) {
        return account.getReservedBytes()
                + evictablesByAccount.entrySet().stream()
                        .filter(entry -> !entry.getKey().equals(account)
                                && entry.getValue().owner().equals(owner))
                        .mapToLong(entry -> entry.getValue().byteCount())
                        .sum();
    }

    /** Returns whether account is the largest of several that hold most reservations, and wait although no commit or flush is due. */
    private boolean isDeadlockVictim(MemoryAccount account) {
        List<Map.Entry<MemoryAccount, Long>> holders = heldBytesByWaiter.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_LIMITED_BYTES)
                .toList();
        return holders.size() > 1
                && isNegligible(stateMachine.getPendingCommitBytes() + store.getReclaimableBytes())
                && 2 * holders.stream().mapToLong(Map.Entry::getValue).sum() > transactions.getReservedBytes()
                && Collections.max(holders, Map.Entry.comparingByValue())
                        .getKey()
                        .equals(account);
    }

    private boolean hasCapacity(long byteCount) {
        long reservedBytes = transactions.getReservedBytes() + byteCount;
        long commitBytes = stateMachine.getPendingCommitBytes();
        return reservedBytes + commitBytes + store.getOverlayBytes() <= getLimitBytes()
                || isNegligible(reservedBytes)
                || (isNegligible(commitBytes + store.getReclaimableBytes())
                        && (getExcessPinnedBytes() == 0 || reservedBytes + getExcessPinnedBytes() <= getLimitBytes()));
    }

    /** Returns what old snapshots pin beyond their usual bound, because it cannot move to files. */
    private long getExcessPinnedBytes() {
        return Math.max(0, getPinnedBytes() - heapBytes / 8);
    }

    private long getPinnedBytes() {
        return Math.max(0, store.getOverlayBytes() - store.getReclaimableBytes());
    }

    /** Returns whether entry can be applied now, or waiting would free no heap for it. Apply thread only. */
    public boolean tryAdmitEntry(DecodedEntry entry) {
        if (!entry.hasChunkedTransaction()) {
            return true;
        }
        long reservedBytes = transactions.getReservedBytes();
        long freeBytes = getLimitBytes() - reservedBytes - store.getOverlayBytes();
        long neededBytes = stateMachine.limitChunkHeap(entry, freeBytes);
        awaitedBytes = neededBytes == 0 ? 0 : neededBytes + getPinnedBytes();
        // The origins pause their chunks beside one large unwritten entry, so only a backlog makes those wait.
        boolean isSmallAddition = neededBytes == 0 && store.getBacklogPressure() == 0;
        boolean isAdmitted = neededBytes <= freeBytes
                || isSmallAddition
                || (isNegligible(store.getReclaimableBytes()) && !isOvercommitted());
        if (isAdmitted) {
            awaitedBytes = 0;
        }
        return isAdmitted;
    }

    /** Waits until entry is admitted, or for the timeout. The store must have no unpublished entry. Apply thread only. */
    public void awaitAdmission(DecodedEntry entry) {
        int failedEvictionCount = 0;
        for (long waitNanos = POLL_NANOS;
                waitNanos < ENTRY_TIMEOUT_NANOS && !tryAdmitEntry(entry);
                waitNanos += POLL_NANOS) {
            if (waitNanos % EVICTION_INTERVAL_NANOS == 0 && isOvercommitted()) {
                failedEvictionCount = tryEvictLargest() ? 0 : failedEvictionCount + 1;
                if (failedEvictionCount >= MAX_FAILED_EVICTION_COUNT && isNegligible(store.getReclaimableBytes())) {
                    break;
                }
            }
            LockSupport.parkNanos(POLL_NANOS);
            store.getWriter().publish(); // Only this drops the written generations.
        }
        awaitedBytes = 0;
    }

    /** Returns whether the apply thread waits for heap that only the end of open transactions can free. */
    public boolean isOvercommitted() {
        long neededBytes = awaitedBytes;
        long reservedBytes = transactions.getReservedBytes();
        return neededBytes > 0
                && !isNegligible(reservedBytes)
                && !isNegligible(neededBytes + reservedBytes - getLimitBytes());
    }

    void putEvictable(Object account, Evictable evictable) {
        evictablesByAccount.put(account, evictable);
    }

    void removeEvictable(Object account) {
        evictablesByAccount.remove(account);
    }

    public SqlException createExhaustedError() {
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the open transactions of this site exceed limitBytes="
                                + transactions.getLimitBytes() + ", or the heap that large commits leave")
                .withHint(
                        "Run fewer large transactions and queries at once, split them, or give the site a larger heap.");
    }

    /** Ends the session with the largest reservation, which can fail in no other way while it is idle. Returns whether there is one. */
    private boolean tryEvictLargest() {
        boolean evictsCursors = awaitedBytes + transactions.getReservedBytes() > getLimitBytes() + heapBytes / 5;
        var largest = evictablesByAccount.entrySet().stream()
                .filter(entry -> evictsCursors || entry.getValue().eviction() == Eviction.AT_LIMIT)
                .max(Comparator.comparingLong(entry -> entry.getValue().byteCount()));
        largest.ifPresent(entry -> {
            evictablesByAccount.remove(entry.getKey());
            entry.getValue()
                    .owner()
                    .terminateSession(createEvictionError(entry.getValue().byteCount()));
        });
        return largest.isPresent();
    }

    private static SqlException createEvictionError(long reservedBytes) {
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "terminating connection: a large commit needs the heap of this transaction, reservedBytes="
                                + reservedBytes)
                .withHint("Retry the transaction. Run fewer large ones at once, or raise memory.budget.");
    }

    /** The rest is for the sessions, the caches, the broadcast and the garbage collector. */
    private long getLimitBytes() {
        return Math.max(heapBytes / 2, heapBytes / 4 * 3 - FIXED_HEAP_BYTES);
    }

    private boolean isNegligible(long byteCount) {
        return byteCount <= heapBytes / 16;
    }
}
