package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.storage.StoreWriter;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Grants lock requests first come, first served. A session that holds a lock already overtakes its waiters. */
final class LockQueues {
    private static final int RELEASE_SLOT_COUNT = 1 << 15;

    final ShortBatches shortBatches = new ShortBatches();

    final ExclusionLocks exclusionLocks = new ExclusionLocks();

    final StoredLocks storedLocks;
    private final Map<Long, LockRequest> requestsByTicket = new ConcurrentHashMap<>();
    private final LockQueueIndex queueIndex = new LockQueueIndex();
    private final ListMultimap<Long, LockRequest> requestsBySession = ArrayListMultimap.create();
    private final DeadlockDetector deadlocks = new DeadlockDetector(requestsBySession);

    /** The queues that have lost a holder or a waiter, and whose waiters have not been examined yet. */
    private final LinkedHashSet<LockQueue> changedQueues = new LinkedHashSet<>();

    /** The seqno of the last release, by a hash of the key and by whether its mode is shared. No outcome depends on it. */
    private final AtomicLongArray releaseSeqnos = new AtomicLongArray(2 * RELEASE_SLOT_COUNT);

    private final AtomicInteger advisoryRequestCount = new AtomicInteger();
    private final AtomicLong rowLockBytes = new AtomicLong();

    /** The number of requested locks on whole tables. */
    private final AtomicInteger tableLockCount = new AtomicInteger();

    /** The keys of the requests that have yielded. */
    private final Multiset<ByteBuffer> yieldedKeys = ConcurrentHashMultiset.create();

    volatile LockTable.WaitListener waitListener = (_, _, _) -> {};

    LockQueues(StoreWriter writer) {
        this.storedLocks = new StoredLocks(writer);
        for (LockRequest request : storedLocks.readRequests()) {
            request.getGrantedEntries()
                    .forEach(entry -> queueIndex.openQueue(entry.key).addHolder(entry));
            if (!request.isGranted) {
                queueIndex.openQueue(request.getAwaitedEntry().key).addWaiter(request.getAwaitedEntry());
            }
            indexRequest(request);
        }
    }

    /** Thread-safe. */
    @Nullable
    LockRequest findRequest(long ticket) {
        return requestsByTicket.get(ticket);
    }

    Collection<LockRequest> getRequests() {
        return requestsByTicket.values();
    }

    /** Thread-safe. */
    @Nullable
    LockQueue findQueue(byte[] key) {
        return queueIndex.findQueue(key);
    }

    List<byte[]> listKeys() {
        return getRequests().stream()
                .flatMap(request -> request.getGrantedEntries().stream())
                .map(entry -> entry.key)
                .toList();
    }

    int getAdvisoryRequestCount() {
        return advisoryRequestCount.get();
    }

    /** Returns the number of advisory locks that sessionId holds or awaits, or maxCount if that is less. */
    long countAdvisoryRequests(long sessionId, int maxCount) {
        return requestsBySession.get(sessionId).stream()
                .filter(request -> request.advisoryLockId != null)
                .limit(maxCount)
                .count();
    }

    /** Thread-safe. */
    boolean hasTableLocks() {
        return tableLockCount.get() > 0;
    }

    /** Returns whether a request that has yielded holds key, or its table. Thread-safe. */
    boolean isYielded(byte[] key) {
        return !yieldedKeys.isEmpty()
                && (yieldedKeys.contains(ByteBuffer.wrap(key))
                        || yieldedKeys.contains(ByteBuffer.wrap(LockKeys.getTableKey(key))));
    }

    void markYielded(long ticket) {
        LockRequest request = findRequest(ticket);
        if (request != null && !request.hasYielded) {
            request.hasYielded = true;
            storedLocks.insertRequest(request);
            countYieldedKeys(request, 1);
        }
    }

    private void countYieldedKeys(LockRequest request, int difference) {
        for (RowLock lock : request.rowLocks) {
            if (difference > 0) {
                yieldedKeys.add(ByteBuffer.wrap(lock.key()));
            } else {
                yieldedKeys.remove(ByteBuffer.wrap(lock.key()));
            }
        }
    }

    long getRowLockBytes() {
        return rowLockBytes.get();
    }

    /** Thread-safe. */
    long getReleaseSeqno(byte[] key, boolean wasShared) {
        return releaseSeqnos.get(getReleaseIndex(key, wasShared));
    }

    private static int getReleaseIndex(byte[] key, boolean isShared) {
        return 2 * Math.floorMod(Hashes.mix(Hashes.hashBytes(key)), RELEASE_SLOT_COUNT) + (isShared ? 1 : 0);
    }

    /** Returns whether test accepts the queue of lock, or that of its table, with the mode that lock needs there. Thread-safe if test is. */
    boolean testQueues(RowLock lock, BiPredicate<LockQueue, Integer> test) {
        LockQueue queue = findQueue(lock.key());
        if (queue != null && test.test(queue, LockModes.getDirectMode(lock.mode()))) {
            return true;
        }
        LockQueue tableQueue = tableLockCount.get() == 0 ? null : findQueue(LockKeys.getTableKey(lock.key()));
        return tableQueue != null && test.test(tableQueue, LockModes.getIntentionMode(lock.mode()));
    }

    /** Returns whether a new request of sessionId, which conflicts with the modes in conflictMask, would have to wait in queue. */
    boolean mustWait(LockQueue queue, int conflictMask, long sessionId) {
        return queue.hasConflictingHolder(conflictMask, sessionId)
                || (queue.hasConflictingWaiter(conflictMask)
                        && !queue.isHeldBy(sessionId, requestsBySession.get(sessionId)));
    }

    /** Returns whether a new request of sessionId for lock would have to wait. */
    boolean mustWaitForRow(RowLock lock, long sessionId, boolean honorsWeakLocks) {
        return testQueues(
                lock,
                (queue, mode) -> mustWait(
                        queue,
                        honorsWeakLocks ? LockModes.getConflictMask(mode) : LockModes.getStrongConflictMask(mode),
                        sessionId));
    }

    /** Grants request, which only weak locks may oppose. Then it releases replacedTickets. */
    void addGrantedRequest(long seqno, LockRequest request, List<Long> replacedTickets) {
        for (LockQueue.Entry entry : request.entries) {
            queueIndex.openQueue(entry.key).addHolder(entry);
        }
        request.grantedCount = request.entries.size();
        addRequest(seqno, request, replacedTickets);
    }

    /** Grants request as far as possible, and queues it for the rest. Then it releases replacedTickets. Returns false, and drops it, if it closes a cycle. */
    boolean addRequest(long seqno, LockRequest request, List<Long> replacedTickets) {
        indexRequest(request);
        advanceRequest(request);
        storedLocks.insertRequest(request);
        removeRequests(seqno, replacedTickets);

        if (!request.isGranted && !request.isWeak()) {
            // A session that waits gives up its weak locks, so that they close no cycle.
            removeRequests(
                    seqno,
                    requestsBySession.get(request.sessionId).stream()
                            .filter(LockRequest::isWeak)
                            .map(other -> other.ticket)
                            .sorted()
                            .toList());
        }
        resolveDeadlocks(seqno, request);
        grantWaiters(seqno);
        return request.isGranted || findRequest(request.ticket) != null;
    }

    private void resolveDeadlocks(long seqno, LockRequest request) {
        while (!request.isGranted && findRequest(request.ticket) != null) {
            LockRequest victim = deadlocks.findVictim(request);
            if (victim == null) {
                return;
            }
            removeRequest(seqno, victim, LockTable.WaitEnd.DEADLOCK);
        }
    }

    void removeRequests(long seqno, List<Long> tickets) {
        for (int index = 0; index < tickets.size(); index++) {
            LockRequest request = findRequest(tickets.get(index));
            if (request != null) {
                removeRequest(seqno, request, LockTable.WaitEnd.RELEASED);
            }
        }
        grantWaiters(seqno);
    }

    private void advanceRequest(LockRequest request) {
        for (; request.grantedCount < request.entries.size(); request.grantedCount++) {
            LockQueue.Entry entry = request.getAwaitedEntry();
            LockQueue queue = queueIndex.openQueue(entry.key);
            if (mustWait(queue, LockModes.getConflictMask(entry.mode), request.sessionId)) {
                if (request.advisoryLockId == null) {
                    request.position = queue.getWaiters().isEmpty()
                            ? 1
                            : queue.getWaiters().getLast().request.position + 1;
                }
                queue.addWaiter(entry);
                return;
            }
            queue.addHolder(entry);
        }
        request.isGranted = true;
    }

    private void removeRequest(long seqno, LockRequest request, LockTable.WaitEnd cause) {
        requestsByTicket.remove(request.ticket);
        requestsBySession.remove(request.sessionId, request);
        countRequest(request, -1);
        shortBatches.removeRequest(request);
        storedLocks.deleteRequest(request);
        for (LockQueue.Entry entry : request.getGrantedEntries()) {
            releaseSeqnos.set(getReleaseIndex(entry.key, LockModes.isShared(entry.mode)), seqno);
            requireNonNull(entry.queue).removeHolder(entry);
            handleRemoval(entry);
        }
        if (!request.isGranted) {
            requireNonNull(request.getAwaitedEntry().queue).removeWaiter(request.getAwaitedEntry());
            handleRemoval(request.getAwaitedEntry());
            waitListener.handleWaitEnd(request.ticket, cause, seqno);
        }
    }

    private void handleRemoval(LockQueue.Entry entry) {
        LockQueue queue = requireNonNull(entry.queue);
        if (queue.isEmpty()) {
            queueIndex.removeQueue(entry.key);
        } else if (!queue.getWaiters().isEmpty()) {
            changedQueues.add(queue);
        }
    }

    private void grantWaiters(long seqno) {
        while (!changedQueues.isEmpty()) {
            LockQueue queue = changedQueues.removeFirst();
            int earlierModeMask = 0;
            for (LockQueue.Entry waiter : List.copyOf(queue.getWaiters())) {
                long sessionId = waiter.request.sessionId;
                if (findRequest(waiter.request.ticket) == null) {
                    continue; // It was the victim of a cycle that an earlier waiter has closed.
                }

                if (queue.hasConflictingHolder(LockModes.getConflictMask(waiter.mode), sessionId)
                        || (LockModes.conflictsWithAny(waiter.mode, earlierModeMask)
                                && !queue.isHeldBy(sessionId, requestsBySession.get(sessionId)))) {
                    earlierModeMask |= 1 << waiter.mode;
                } else {
                    grantWaiter(seqno, queue, waiter);
                }
            }
        }
    }

    private void grantWaiter(long seqno, LockQueue queue, LockQueue.Entry waiter) {
        LockRequest request = waiter.request;
        queue.removeWaiter(waiter);
        queue.addHolder(waiter);
        request.grantedCount++;
        advanceRequest(request);
        storedLocks.updateProgress(request);
        if (request.isGranted) {
            waitListener.handleWaitEnd(request.ticket, LockTable.WaitEnd.GRANTED, seqno);
        }
        resolveDeadlocks(seqno, request);
    }

    private void indexRequest(LockRequest request) {
        requestsByTicket.put(request.ticket, request);
        requestsBySession.put(request.sessionId, request);
        countRequest(request, 1);
        shortBatches.addRequest(request);
    }

    private void countRequest(LockRequest request, int difference) {
        if (request.advisoryLockId != null) {
            advisoryRequestCount.addAndGet(difference);
            return;
        }
        if (request.hasYielded) {
            countYieldedKeys(request, difference);
        }
        exclusionLocks.countRequest(request, difference);
        rowLockBytes.addAndGet(difference * LockRequest.estimateHeapBytes(request.rowLocks));
        for (RowLock lock : request.rowLocks) {
            if (LockKeys.isTableKey(lock.key())) {
                tableLockCount.addAndGet(difference);
            }
        }
    }
}
