package dev.ordo.memory;

import com.google.common.annotations.VisibleForTesting;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the sum of what the {@link MemoryPool}, the store's overlay and the large commits of any origin take of the heap. An ordered
 * commit cannot be refused, so the open transactions wait for it, or fail. Thread-safe.
 */
public final class SiteMemory {
    /** A smaller transaction or statement neither waits nor fails here. */
    public static final long MIN_LIMITED_BYTES = 1 << 20;

    /** What the caches and buffers take of a large heap. */
    private static final long FIXED_HEAP_BYTES = 256 << 20;

    private static final long GROWTH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long ENTRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long EVICTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_FAILED_EVICTION_COUNT = 3;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** What the end of the session of client would free. */
    private record Reservation(ClientContext client, long byteCount) {}

    @VisibleForTesting
    public volatile long heapBytes = Runtime.getRuntime().maxMemory();

    private final SiteServices site;
    private final Map<Object, Reservation> reservationsByOwner = new ConcurrentHashMap<>();

    /** The heap for which the apply thread waits, or 0. */
    private volatile long awaitedBytes;

    public SiteMemory(SiteServices site) {
        this.site = site;
    }

    /** Blocks until the reservations can grow by byteCount. Returns false if they cannot in time. It throws if client is interrupted. */
    public boolean awaitCapacity(long byteCount, ClientContext client) {
        for (long waitNanos = 0; !hasCapacity(byteCount); waitNanos += POLL_NANOS) {
            if (waitNanos >= GROWTH_TIMEOUT_NANOS || isOvercommitted()) {
                return false;
            }
            client.checkInterrupted();
            LockSupport.parkNanos(POLL_NANOS);
        }
        return true;
    }

    private boolean hasCapacity(long byteCount) {
        long reservedBytes = site.memory.getReservedBytes() + byteCount;
        long commitBytes = site.stateMachine.getPendingCommitBytes();
        return reservedBytes + commitBytes + site.store.getOverlayBytes() <= getLimitBytes()
                || isNegligible(reservedBytes)
                || (isNegligible(commitBytes + site.store.getReclaimableBytes())
                        && (getExcessPinnedBytes() == 0 || reservedBytes + getExcessPinnedBytes() <= getLimitBytes()));
    }

    /** Returns what old snapshots pin beyond their usual bound, because it cannot move to files. */
    private long getExcessPinnedBytes() {
        return Math.max(0, getPinnedBytes() - heapBytes / 8);
    }

    private long getPinnedBytes() {
        return Math.max(0, site.store.getOverlayBytes() - site.store.getReclaimableBytes());
    }

    /** Returns whether entry can be applied now, or waiting would free no heap for it. Apply thread only. */
    public boolean tryAdmitEntry(DecodedEntry entry) {
        if (!entry.hasChunkedTransaction()) {
            return true;
        }
        long reservedBytes = site.memory.getReservedBytes();
        long freeBytes = getLimitBytes() - reservedBytes - site.store.getOverlayBytes();
        long neededBytes = site.stateMachine.limitChunkHeap(entry, freeBytes);
        awaitedBytes = neededBytes == 0 ? 0 : neededBytes + getPinnedBytes();
        // The origins pause their chunks beside one large unwritten entry, so only a backlog makes those wait.
        boolean isSmallAddition = neededBytes == 0 && site.store.getBacklogPressure() == 0;
        boolean isAdmitted = neededBytes <= freeBytes
                || isSmallAddition
                || (isNegligible(site.store.getReclaimableBytes()) && !isOvercommitted());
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
                if (failedEvictionCount >= MAX_FAILED_EVICTION_COUNT
                        && isNegligible(site.store.getReclaimableBytes())) {
                    break;
                }
            }
            LockSupport.parkNanos(POLL_NANOS);
            site.store.getWriter().publish(); // Only this drops the written generations.
        }
        awaitedBytes = 0;
    }

    /** Returns whether the apply thread waits for heap that only the end of open transactions can free. */
    public boolean isOvercommitted() {
        long neededBytes = awaitedBytes;
        long reservedBytes = site.memory.getReservedBytes();
        return neededBytes > 0
                && !isNegligible(reservedBytes)
                && !isNegligible(neededBytes + reservedBytes - getLimitBytes());
    }

    /** Records that owner, a transaction or a {@link dev.ordo.transaction.statement.StreamingResult} of client, has reserved byteCount. */
    public void recordReservation(Object owner, ClientContext client, long byteCount) {
        if (byteCount >= MIN_LIMITED_BYTES) {
            reservationsByOwner.put(owner, new Reservation(client, byteCount));
        } else {
            reservationsByOwner.remove(owner);
        }
    }

    /** Ends the session with the largest reservation, which can fail in no other way while it is idle. Returns whether there is one. */
    private boolean tryEvictLargest() {
        // The reservations of sorts are generous, so a cursor ends only beyond this margin.
        boolean evictsCursors = awaitedBytes + site.memory.getReservedBytes() > getLimitBytes() + heapBytes / 5;
        var largest = reservationsByOwner.entrySet().stream()
                .filter(entry -> evictsCursors || entry.getKey() instanceof RecordingTransaction)
                .max(Comparator.comparingLong(entry -> entry.getValue().byteCount()));
        largest.ifPresent(entry -> {
            reservationsByOwner.remove(entry.getKey());
            terminateSession(entry.getValue().client(), entry.getValue().byteCount());
        });
        return largest.isPresent();
    }

    private void terminateSession(ClientContext client, long reservedBytes) {
        SessionActivity session = site.sessions.findSession(client.getProcessId());
        if (session != null) {
            session.control.terminate(new SqlException(
                            SqlState.OUT_OF_MEMORY,
                            "terminating connection: a large commit needs the heap of this transaction, reservedBytes="
                                    + reservedBytes)
                    .withHint("Retry the transaction. Run fewer large ones at once, or raise memory.budget."));
        }
    }

    /** The rest is for the sessions, the caches, the broadcast and the garbage collector. */
    private long getLimitBytes() {
        return Math.max(heapBytes / 2, heapBytes / 4 * 3 - FIXED_HEAP_BYTES);
    }

    private boolean isNegligible(long byteCount) {
        return byteCount <= heapBytes / 16;
    }
}
