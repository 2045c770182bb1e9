package dev.ordo.statemachine.lock;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The holders and the waiters of one advisory lock, row or table. Only {@link #isHeldAgainst} and {@link #hasWaiters} are thread-safe. */
final class LockQueue {
    /** Up to this many holders are searched for a session. With more, the session's own locks are. */
    private static final int MAX_SEARCHED_HOLDER_COUNT = 8;

    /** One lock of a request. A granted one is linked into the holders of its queue, so that its release takes constant time. */
    static final class Entry {
        final LockRequest request;
        final byte[] key;
        final int mode;

        /** Null until the entry is granted or queued. */
        @Nullable
        LockQueue queue;

        private @Nullable Entry previous;
        private @Nullable Entry next;

        Entry(LockRequest request, byte[] key, int mode) {
            this.request = request;
            this.key = key;
            this.mode = mode;
        }
    }

    /** Null until it has had two holders at once, which most rows never have. */
    private int @Nullable [] holderCountsByMode;

    private volatile int heldModeMask;
    private volatile boolean hasWaiters;
    private int holderCount;
    private @Nullable Entry firstHolder;

    /** In the order of their arrival. */
    private List<Entry> waiters = List.of();

    boolean isEmpty() {
        return holderCount == 0 && waiters.isEmpty();
    }

    boolean hasWaiters() {
        return hasWaiters;
    }

    List<Entry> getWaiters() {
        return waiters;
    }

    /** Returns whether any session holds a mode, other than the weak one, that conflicts with mode. */
    boolean isHeldAgainst(int mode) {
        return (LockModes.getStrongConflictMask(mode) & heldModeMask) != 0;
    }

    boolean hasConflictingHolder(int conflictMask, long ownSessionId) {
        for (Entry holder = (conflictMask & heldModeMask) == 0 ? null : firstHolder;
                holder != null;
                holder = holder.next) {
            if ((conflictMask & 1 << holder.mode) != 0 && holder.request.sessionId != ownSessionId) {
                return true;
            }
        }
        return false;
    }

    boolean hasHolder(Predicate<Entry> condition) {
        for (Entry holder = firstHolder; holder != null; holder = holder.next) {
            if (condition.test(holder)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the session with sessionRequests holds this lock in any mode. */
    boolean isHeldBy(long sessionId, Collection<LockRequest> sessionRequests) {
        return holderCount <= MAX_SEARCHED_HOLDER_COUNT
                ? hasHolder(holder -> holder.request.sessionId == sessionId)
                : sessionRequests.stream()
                        .flatMap(request -> request.getGrantedEntries().stream())
                        .anyMatch(entry -> equals(entry.queue));
    }

    /** Their order differs between sites. */
    List<Entry> listHolders() {
        List<Entry> holders = new ArrayList<>(holderCount);
        for (Entry holder = firstHolder; holder != null; holder = holder.next) {
            holders.add(holder);
        }
        return holders;
    }

    boolean hasConflictingWaiter(int conflictMask) {
        for (int index = 0; index < waiters.size(); index++) {
            if ((conflictMask & 1 << waiters.get(index).mode) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the mask of the held modes for which waiter waits, directly or through earlier waiters. */
    int computeAwaitedModeMask(Entry waiter) {
        int mask = LockModes.getConflictMask(waiter.mode);
        if ((heldModeMask & ~mask) != 0) {
            for (Entry earlier : waiters.subList(0, waiters.lastIndexOf(waiter)).reversed()) {
                if ((mask & 1 << earlier.mode) != 0) {
                    mask |= LockModes.getConflictMask(earlier.mode);
                }
            }
        }
        return mask;
    }

    void addHolder(Entry entry) {
        entry.queue = this;
        if (firstHolder != null && holderCountsByMode == null) {
            holderCountsByMode = new int[LockModes.COUNT];
            holderCountsByMode[firstHolder.mode] = 1;
        }

        entry.next = firstHolder;
        if (firstHolder != null) {
            firstHolder.previous = entry;
        }
        firstHolder = entry;
        countHolder(entry.mode, 1);
    }

    void removeHolder(Entry entry) {
        if (entry.next != null) {
            entry.next.previous = entry.previous;
        }
        if (entry.previous != null) {
            entry.previous.next = entry.next;
        } else {
            firstHolder = entry.next;
        }
        countHolder(entry.mode, -1);
    }

    private void countHolder(int mode, int difference) {
        holderCount += difference;
        if (holderCountsByMode != null) {
            holderCountsByMode[mode] += difference;
        }

        int modeCount = holderCountsByMode == null ? holderCount : holderCountsByMode[mode];
        int otherModes = heldModeMask & ~(1 << mode);
        heldModeMask = modeCount > 0 ? otherModes | 1 << mode : otherModes;
    }

    void addWaiter(Entry entry) {
        entry.queue = this;
        waiters = waiters.isEmpty() ? new ArrayList<>() : waiters;
        waiters.add(entry);
        hasWaiters = true;
    }

    void removeWaiter(Entry entry) {
        waiters.remove(entry);
        hasWaiters = !waiters.isEmpty();
    }
}
