package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's advisory locks: a FIFO queue of requests for each lock. Each request is a row, and all are kept in
 * memory too. The public methods are thread-safe; the others run on the apply thread.
 */
public final class LockTable {
    /** Bounds the memory, and the work of one message. */
    private static final int MAX_REQUEST_COUNT = 20_000;

    /** The last requests are left to the sessions that hold few locks. */
    private static final int RESERVED_REQUEST_COUNT = 1000;

    private static final int MAX_LOCK_COUNT_IN_RESERVE = 8;

    private static final int RELEASE_SLOT_COUNT = 1 << 15;

    private final StoreWriter writer;
    private final Map<Long, LockRequest> requestsByTicket = new ConcurrentHashMap<>();

    /** By lock id: its requests by ticket, in the order of their arrival. */
    private final Map<Long, LinkedHashMap<Long, LockRequest>> queues = new HashMap<>();

    /** The seqno of the last release, by a hash of the lock id and by mode. No outcome depends on it. */
    private final AtomicLongArray releaseSeqnos = new AtomicLongArray(2 * RELEASE_SLOT_COUNT);

    private volatile long changeSeqno;
    private volatile LongConsumer ticketListener = _ -> {};

    public LockTable(StoreWriter writer) {
        this.writer = writer;
        byte[] start = SystemKeys.begin(SystemKeys.ADVISORY_LOCK).toByteArray();
        List<LockRequest> requests = new ArrayList<>();
        try (Cursor rows =
                writer.scan(start, SystemKeys.getEnd(SystemKeys.ADVISORY_LOCK), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                requests.add(LockRequest.decode(rows.getKey(), rows.getValue()));
            }
        }
        requests.sort(Comparator.comparingLong(LockRequest::position));
        requests.forEach(this::indexRequest);
    }

    /** Returns the lock that the arguments of an advisory lock function name: one bigint or two integers. */
    public static long computeLockId(@Nullable Object[] key) {
        long first = (Long) requireNonNull(key[0]);
        return key.length == 1 ? first : Hashes.chain(first, (Long) requireNonNull(key[1]));
    }

    /** Returns whether the request is granted. That is published at {@link #getChangeSeqno} at the latest. */
    public boolean isGranted(long ticket) {
        LockRequest request = requestsByTicket.get(ticket);
        return request != null && request.isGranted();
    }

    /** Throws 53200 if a session that holds heldCount locks must leave the remaining requests to others. */
    public void checkSessionShare(int heldCount) {
        if (heldCount >= MAX_LOCK_COUNT_IN_RESERVE
                && requestsByTicket.size() >= MAX_REQUEST_COUNT - RESERVED_REQUEST_COUNT) {
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the session holds lockCount=%d advisory locks, and the cluster is near maxAdvisoryLockCount=%d"
                            .formatted(heldCount, MAX_REQUEST_COUNT));
        }
    }

    public boolean isQueued(long ticket) {
        LockRequest request = requestsByTicket.get(ticket);
        return request != null && !request.isGranted();
    }

    /** Returns the seqno of the last entry that released a lock. */
    public long getChangeSeqno() {
        return changeSeqno;
    }

    /** Returns an upper bound on the seqno of the last release, since this site's start, that conflicts with a request. */
    public long getReleaseSeqno(long lockId, boolean isShared) {
        return Math.max(
                releaseSeqnos.get(getReleaseIndex(lockId, false)),
                isShared ? 0 : releaseSeqnos.get(getReleaseIndex(lockId, true)));
    }

    private static int getReleaseIndex(long lockId, boolean isShared) {
        return 2 * Math.floorMod(Hashes.chain(0, lockId), RELEASE_SLOT_COUNT) + (isShared ? 1 : 0);
    }

    /** Sets the listener that gets the ticket of each request that stops waiting. It must not block. */
    public void setTicketListener(LongConsumer listener) {
        ticketListener = listener;
    }

    /** Answers whether the request is granted at once. */
    public Outcome acquire(int siteId, Message.AcquireLock message) {
        if (requestsByTicket.size() >= MAX_REQUEST_COUNT) {
            return new Outcome.Failed(new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the cluster's sessions hold or await maxAdvisoryLockCount=%d locks".formatted(MAX_REQUEST_COUNT)));
        }
        boolean isHolder = false;
        boolean hasConflictingHolder = false;
        boolean hasWaiter = false;
        long lastPosition = 0;
        for (LockRequest other : getQueue(message.lockId())) {
            lastPosition = other.position();
            if (!other.isGranted()) {
                hasWaiter = true;
            } else if (other.sessionId() == message.sessionId()) {
                isHolder = true;
            } else {
                hasConflictingHolder |= !(other.isShared() && message.isShared());
            }
        }
        boolean isGranted = !hasConflictingHolder && (isHolder || !hasWaiter);
        if (!isGranted && message.waits() && closesCycle(message)) {
            return new Outcome.Failed(new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
                    .withDetail("A holder of advisory lock %d waits for a lock that this session holds."
                            .formatted(message.lockId())));
        }
        if (isGranted || message.waits()) {
            storeRequest(new LockRequest(
                    message.lockId(),
                    siteId,
                    message.ticket(),
                    message.sessionId(),
                    message.isShared(),
                    lastPosition + 1,
                    isGranted));
        }
        return new Outcome.Answer(isGranted);
    }

    /** Returns whether the lock was free or the owner's, so that the change took effect. */
    public boolean change(long seqno, int siteId, Message.ChangeLock change) {
        if (queues.containsKey(change.lockId()) && !isGranted(change.ownerId())) {
            return false;
        }
        if (change.isAcquire()) {
            storeRequest(LockRequest.createUnqueued(change.lockId(), siteId, change.ownerId()));
        } else {
            release(seqno, List.of(change.ownerId()));
        }
        return true;
    }

    /** Removes the requests of the sessions at the sites that isLostSite accepts. */
    public void releaseSites(long seqno, IntPredicate isLostSite) {
        release(
                seqno,
                requestsByTicket.values().stream()
                        .filter(request -> isLostSite.test(request.siteId()))
                        .map(LockRequest::ticket)
                        .sorted()
                        .toList());
    }

    public void release(long seqno, List<Long> tickets) {
        if (tickets.isEmpty()) {
            return;
        }
        changeSeqno = seqno;
        Set<Long> lockIds = new LinkedHashSet<>();
        for (long ticket : tickets) {
            LockRequest request = requestsByTicket.remove(ticket);
            if (request != null) {
                releaseSeqnos.set(getReleaseIndex(request.lockId(), request.isShared()), seqno);
                writer.delete(request.encodeKey());
                queues.computeIfPresent(request.lockId(), (_, queue) -> {
                    queue.remove(ticket);
                    return queue.isEmpty() ? null : queue;
                });
                lockIds.add(request.lockId());
                ticketListener.accept(ticket);
            }
        }
        lockIds.forEach(this::grantWaiters);
    }

    /** Returns the error for a commit whose session has lost one of its locks, or null. */
    public @Nullable SqlException findRefusal(List<Long> tickets) {
        for (int index = 0; index < tickets.size(); index++) {
            if (!isGranted(tickets.get(index))) {
                return new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "transaction aborted: the session lost an advisory lock while this site was out of contact")
                        .withHint(
                                "Retry the transaction. If it is a session-level lock, unlock it and take it again first.");
            }
        }
        return null;
    }

    /** Grants requests in the order of the queue. A session that holds the lock already overtakes the others. */
    private void grantWaiters(long lockId) {
        List<LockRequest> requests = List.copyOf(getQueue(lockId));
        Set<Long> holderIds = new HashSet<>();
        boolean isExclusive = false;
        for (LockRequest request : requests) {
            if (request.isGranted()) {
                holderIds.add(request.sessionId());
                isExclusive |= !request.isShared();
            }
        }
        boolean hasEarlierWaiter = false;
        for (LockRequest request : requests) {
            if (request.isGranted()) {
                continue;
            }
            boolean isHolder = holderIds.contains(request.sessionId());
            boolean conflicts = holderIds.size() > (isHolder ? 1 : 0) && (isExclusive || !request.isShared());
            if (conflicts || (hasEarlierWaiter && !isHolder)) {
                hasEarlierWaiter = true;
            } else {
                storeRequest(request.grant());
                holderIds.add(request.sessionId());
                isExclusive |= !request.isShared();
                ticketListener.accept(request.ticket());
            }
        }
    }

    /** A queued request waits, directly or through an earlier one, for every other session that holds its lock. */
    private boolean closesCycle(Message.AcquireLock message) {
        Map<Long, Long> awaitedLockIdsBySession = new HashMap<>();
        for (LockRequest request : requestsByTicket.values()) {
            if (!request.isGranted()) {
                awaitedLockIdsBySession.merge(request.sessionId(), request.lockId(), Math::max);
            }
        }
        awaitedLockIdsBySession.remove(message.sessionId());
        Set<Long> reachedLockIds = new HashSet<>();
        Deque<Long> pendingLockIds = new ArrayDeque<>(List.of(message.lockId()));
        while (!pendingLockIds.isEmpty()) {
            for (LockRequest request : getQueue(pendingLockIds.remove())) {
                Long awaitedLockId = request.isGranted() ? awaitedLockIdsBySession.get(request.sessionId()) : null;
                if (awaitedLockId != null && reachedLockIds.add(awaitedLockId)) {
                    pendingLockIds.add(awaitedLockId);
                }
            }
        }
        return reachedLockIds.stream()
                .flatMap(lockId -> getQueue(lockId).stream())
                .anyMatch(request -> request.isGranted() && request.sessionId() == message.sessionId());
    }

    private Collection<LockRequest> getQueue(long lockId) {
        Map<Long, LockRequest> queue = queues.get(lockId);
        return queue == null ? List.of() : queue.values();
    }

    private void storeRequest(LockRequest request) {
        writer.put(request.encodeKey(), request.encodeValue());
        indexRequest(request);
    }

    private void indexRequest(LockRequest request) {
        queues.computeIfAbsent(request.lockId(), _ -> new LinkedHashMap<>()).put(request.ticket(), request);
        requestsByTicket.put(request.ticket(), request);
    }
}
