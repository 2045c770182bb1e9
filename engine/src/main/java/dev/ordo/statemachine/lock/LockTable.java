package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.StoreWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's advisory locks and row locks. Each request is a row, and all are kept in memory too. Methods run on the apply
 * thread unless they say otherwise. Other threads may see an entry before its publication.
 */
public final class LockTable {
    /** Why a request has stopped waiting. */
    public enum WaitEnd {
        GRANTED,
        RELEASED,
        DEADLOCK
    }

    /** Runs on the apply thread, and must not block. */
    @FunctionalInterface
    public interface WaitListener {
        void handleWaitEnd(long ticket, WaitEnd cause, long seqno);
    }

    /** Bounds the memory, and the work of one message. From cluster version 6, sessions with few locks may exceed it. */
    private static final int MAX_ADVISORY_REQUEST_COUNT = 20_000;

    /** The last requests are left to the sessions that hold few locks. */
    private static final int RESERVED_ADVISORY_REQUEST_COUNT = 1000;

    private static final int MAX_LOCK_COUNT_IN_RESERVE = 8;

    /** Each advisory request needs this much of the smallest heap, about 16 times its size, unless it is its session's only one. */
    private static final int HEAP_BYTES_PER_ADVISORY_REQUEST = 8 << 10;

    /** Row locks take at most this fraction of the smallest heap. Large requests leave half of that to the others. */
    private static final int ROW_LOCK_HEAP_DIVISOR = 8;

    private static final int MAX_SMALL_REQUEST_ROW_COUNT = 100;

    private static final String LOST_LOCK_MESSAGE =
            "transaction aborted: the session lost an advisory lock while this site was out of contact";

    public final YieldedCommits yieldedCommits = new YieldedCommits();

    private final StoreWriter writer;
    private final LockQueues queues;
    private final AbsentSites absentSites;
    private final LongSupplier smallestHeapBytes;
    private final LongSupplier orderedTimeMillis;
    private final ShortBatches.Evaluator batchEvaluator;
    private final Supplier<Function<byte[], ExclusionConstraint.@Nullable Search>> exclusionSearches;

    /** exclusionSearches supplies {@code RowChanges.findExclusionSearch} for the state of writer. */
    public LockTable(
            StoreWriter writer,
            LongSupplier smallestHeapBytes,
            LongSupplier orderedTimeMillis,
            Supplier<Map<Integer, Long>> voterClocks,
            ShortBatches.Evaluator batchEvaluator,
            Supplier<Function<byte[], ExclusionConstraint.@Nullable Search>> exclusionSearches) {
        this.exclusionSearches = exclusionSearches;
        this.writer = writer;
        this.queues = new LockQueues(writer);
        this.absentSites = new AbsentSites(writer, voterClocks);
        this.smallestHeapBytes = smallestHeapBytes;
        this.orderedTimeMillis = orderedTimeMillis;
        this.batchEvaluator = batchEvaluator;
    }

    /** Returns the lock that the arguments of an advisory lock function name: one bigint or two integers. */
    public static long computeLockId(@Nullable Object[] key) {
        long first = (Long) requireNonNull(key[0]);
        return key.length == 1 ? first : Hashes.chain(first, (Long) requireNonNull(key[1]));
    }

    /** Thread-safe. */
    public boolean isGranted(long ticket) {
        LockRequest request = queues.findRequest(ticket);
        return request != null && request.isGranted;
    }

    /** Thread-safe. */
    public boolean isQueued(long ticket) {
        LockRequest request = queues.findRequest(ticket);
        return request != null && !request.isGranted;
    }

    /** Returns the row locks that the request holds or awaits, or null if it has ended. Thread-safe. */
    public @Nullable List<RowLock> findRowLocks(long ticket) {
        LockRequest request = queues.findRequest(ticket);
        return request == null ? null : request.rowLocks;
    }

    /** Returns whether any session holds a lock that conflicts with lock. Thread-safe. */
    public boolean isLocked(RowLock lock) {
        return queues.testQueues(lock, LockQueue::isHeldAgainst);
    }

    /** As {@link #isLocked}, but it ignores the locks of ownSessionId. Thread-safe only for {@link CommitRowLocks#NO_SESSION_ID}. */
    public boolean isLockedByOther(RowLock lock, long ownSessionId) {
        return ownSessionId == CommitRowLocks.NO_SESSION_ID
                ? isLocked(lock)
                : queues.testQueues(
                        lock,
                        (queue, mode) ->
                                queue.hasConflictingHolder(LockModes.getStrongConflictMask(mode), ownSessionId));
    }

    /** As {@link #isLockedByOther}, without the locks on whole tables whose requests still wait for others. No client relies on those yet. */
    boolean isGrantedToOther(RowLock lock, long ownSessionId) {
        return queues.testQueues(
                lock,
                (queue, mode) ->
                        queue.hasHolder(holder -> (LockModes.getStrongConflictMask(mode) & 1 << holder.mode) != 0
                                && holder.request.sessionId != ownSessionId
                                && (holder.request.isGranted
                                        || LockModes.isIntention(holder.mode)
                                        || !LockKeys.isTableKey(holder.key))));
    }

    /** Returns whether a request waits for the row of lock, or for its table. Thread-safe. */
    public boolean isAwaited(RowLock lock) {
        return queues.testQueues(lock, (queue, _) -> queue.hasWaiters());
    }

    /** Returns whether a session other than ownSessionId holds key itself, and not only its table. Thread-safe as {@link #isLockedByOther}. */
    public boolean isKeyLockedByOther(byte[] key, long ownSessionId) {
        LockQueue queue = queues.findQueue(key);
        int mode = LockModes.getDirectMode(RowLockMode.UPDATE);
        return queue != null
                && (ownSessionId == CommitRowLocks.NO_SESSION_ID
                        ? queue.isHeldAgainst(mode)
                        : queue.hasConflictingHolder(LockModes.getStrongConflictMask(mode), ownSessionId));
    }

    /** Returns whether sessionId holds key itself, as its own entry of an exclusion constraint. */
    boolean isKeyHeldBy(byte[] key, long sessionId) {
        LockQueue queue = queues.findQueue(key);
        int mode = LockModes.getDirectMode(ExclusionLocks.OWNER_MODE);
        return queue != null && queue.hasHolder(holder -> holder.request.sessionId == sessionId && holder.mode == mode);
    }

    /** Returns the locks, held or awaited by any session, that exclude the new entry of search. comparisonListener runs for each compared key. */
    List<RowLock> listConflictingLocks(ExclusionConstraint.Search search, Runnable comparisonListener) {
        queues.exclusionLocks.addIndex(search.start, queues.getRequests());
        return queues.exclusionLocks.listConflictingLocks(search, comparisonListener);
    }

    /** As {@link #listConflictingLocks}, but thread-safe. After this site's start, it has none until the order has used the same index. */
    public List<RowLock> listKnownConflictingLocks(ExclusionConstraint.Search search) {
        return queues.exclusionLocks.listConflictingLocksUncached(search);
    }

    /** Returns whether a transaction whose commit has yielded holds key, or its table. Thread-safe. */
    public boolean isHeldByYieldedCommit(byte[] key) {
        return queues.isYielded(key);
    }

    /** Notes that commit has yielded, so that its competitors wait for its locks instead of failing. */
    public void markYielded(Message.Commit commit) {
        commit.guards().rowLocks().tickets().forEach(queues::markYielded);
    }

    /** Returns the estimated heap of all row locks. Thread-safe. */
    public long getRowLockBytes() {
        return queues.getRowLockBytes();
    }

    /** Returns the number of queued requests. Thread-safe. */
    public long countWaiters() {
        return queues.getRequests().stream()
                .filter(request -> !request.isGranted)
                .count();
    }

    /** Returns a hash of all changes of locks since the last call, or 0 if there were none. */
    public long takeChangeHash() {
        return queues.storedLocks.takeChangeHash();
    }

    /** Returns whether any request is for a whole table. Thread-safe. */
    public boolean hasTableLocks() {
        return queues.hasTableLocks();
    }

    public boolean hasRowLocks() {
        return queues.getRowLockBytes() > 0;
    }

    List<byte[]> listLockedKeys() {
        return queues.listKeys();
    }

    /** Returns an upper bound on the seqno of the last release of key, since this site's start, that conflicts with a request. Thread-safe. */
    public long getReleaseSeqno(byte[] key, boolean isShared) {
        return Math.max(queues.getReleaseSeqno(key, false), isShared ? 0 : queues.getReleaseSeqno(key, true));
    }

    /** Thread-safe. */
    public void setWaitListener(WaitListener listener) {
        queues.waitListener = listener;
    }

    /** Throws 53200 if a session that holds heldCount advisory locks must leave the remaining requests to others. Any thread may call it. */
    public void checkSessionShare(int heldCount) {
        if (heldCount >= MAX_LOCK_COUNT_IN_RESERVE
                && queues.getAdvisoryRequestCount() >= MAX_ADVISORY_REQUEST_COUNT - RESERVED_ADVISORY_REQUEST_COUNT) {
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the session holds lockCount=%d advisory locks, and the cluster is near maxAdvisoryLockCount=%d"
                            .formatted(heldCount, MAX_ADVISORY_REQUEST_COUNT));
        }
    }

    /** No number of other sessions can take a session's first lock from it. Each site limits its sessions by its heap. */
    private boolean isWithinSessionShare(long sessionId) {
        long ownCount = queues.countAdvisoryRequests(sessionId, MAX_LOCK_COUNT_IN_RESERVE);
        return ownCount == 0
                || (ownCount < MAX_LOCK_COUNT_IN_RESERVE
                        && queues.getAdvisoryRequestCount()
                                < smallestHeapBytes.getAsLong() / HEAP_BYTES_PER_ADVISORY_REQUEST);
    }

    /** Answers whether the request is granted at once. With hasSessionShares, a session with few locks may exceed the cluster's limit. */
    public Outcome acquire(long seqno, int siteId, Message.AcquireLock message, boolean hasSessionShares) {
        if (queues.getAdvisoryRequestCount() >= MAX_ADVISORY_REQUEST_COUNT
                && !(hasSessionShares && isWithinSessionShare(message.sessionId()))) {
            return new Outcome.Failed(new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "the cluster's sessions hold or await maxAdvisoryLockCount=%d locks"
                            .formatted(MAX_ADVISORY_REQUEST_COUNT)));
        }
        LockRequest request = LockRequest.forAdvisoryLock(
                siteId, message.ticket(), message.sessionId(), message.lockId(), message.isShared());
        LockQueue queue = queues.findQueue(request.getAwaitedEntry().key);
        if (queue != null) {
            if (!message.waits()
                    && queues.mustWait(
                            queue, LockModes.getConflictMask(request.getAwaitedEntry().mode), request.sessionId)) {
                return new Outcome.Answer(false);
            }
            for (LockQueue.Entry other : Iterables.concat(queue.listHolders(), queue.getWaiters())) {
                request.position = Math.max(request.position, other.request.position);
            }
        }
        request.position++;
        return queues.addRequest(seqno, request, List.of())
                ? new Outcome.Answer(request.isGranted)
                : new Outcome.Failed(createDeadlockError("advisory lock " + message.lockId()));
    }

    /**
     * Answers whether the request is granted at once. It is a {@link Outcome.Conflict} if a lock for which it does not wait is taken, and
     * {@link Outcome.Applied} if SKIP LOCKED has got no row, so that there is nothing to hold.
     *
     * @param isUncommittedKey accepts the keys of the tables that no commit has created yet
     */
    public Outcome acquireRows(
            long seqno, int siteId, Message.AcquireRowLocks message, Predicate<byte[]> isUncommittedKey) {
        RowLockRequest rows = message.request();
        boolean mustWait = false;
        List<RowLock> locks = new ArrayList<>(rows.locks().size());
        Set<ByteBuffer> addedKeys = new HashSet<>();
        Function<byte[], ExclusionConstraint.@Nullable Search> searches = exclusionSearches.get();
        for (int index = 0; index < rows.locks().size(); index++) {
            RowLock lock = rows.locks().get(index);
            boolean waits = !rows.nowaitIndexes().get(index);
            int firstIndex = locks.size();
            ExclusionConstraint.Search search =
                    lock.mode() == ExclusionLocks.OWNER_MODE ? searches.apply(lock.key()) : null;
            if (search != null) {
                if (addedKeys.isEmpty()) {
                    // Two requests that took an own key in both modes would deadlock at the upgrade.
                    rows.locks().stream()
                            .filter(own -> own.mode() == ExclusionLocks.OWNER_MODE)
                            .forEach(own -> addedKeys.add(ByteBuffer.wrap(own.key())));
                }
                listConflictingLocks(search, () -> {}).stream()
                        .filter(conflicting -> addedKeys.add(ByteBuffer.wrap(conflicting.key())))
                        .forEach(locks::add);
            }
            locks.add(lock);
            for (int addedIndex = firstIndex; addedIndex < locks.size(); addedIndex++) {
                if (queues.mustWaitForRow(locks.get(addedIndex), message.sessionId(), waits)) {
                    if (!waits) {
                        return RowLockCertifier.createConflict(lock.key());
                    }
                    mustWait = true;
                }
            }
        }

        // After a wait, the statement has other candidates.
        boolean hasAllChoices = mustWait
                || rows.choices().isEmpty()
                || new CandidateChooser(queues, writer, isUncommittedKey, message.sessionId(), rows)
                        .tryChooseAll(locks);
        if (locks.isEmpty()) {
            queues.removeRequests(seqno, message.replacedTickets());
            return Outcome.Applied.INSTANCE;
        }

        long maxBytes = smallestHeapBytes.getAsLong()
                / ROW_LOCK_HEAP_DIVISOR
                / (locks.size() > MAX_SMALL_REQUEST_ROW_COUNT ? 2 : 1);
        if (queues.getRowLockBytes() + LockRequest.estimateHeapBytes(locks) > maxBytes) {
            return new Outcome.Failed(new SqlException(
                            SqlState.OUT_OF_MEMORY,
                            "cannot lock rowCount=%d rows: the cluster's row locks would exceed maxRowLockBytes=%d"
                                    .formatted(locks.size(), maxBytes))
                    .withHint("Lock fewer rows, or raise memory.budget at the site with the smallest one."));
        }
        LockRequest request =
                LockRequest.forRowLocks(siteId, message.ticket(), message.sessionId(), locks, rows.kind());
        if (mustWait) {
            return queues.addRequest(seqno, request, message.replacedTickets())
                    ? new Outcome.Answer(request.isGranted)
                    : new Outcome.Failed(createDeadlockError("the row"));
        }

        BatchQuery query = rows.batchQuery();
        if (query != null && (query.isShort() || !hasAllChoices)) {
            ShortBatches.Batch batch =
                    batchEvaluator.createBatch(query, orderedTimeMillis.getAsLong() + ShortBatches.LIFETIME_MILLIS);
            request.shortBatch = batch != null && queues.shortBatches.hasRoomFor(batch) ? batch : null;
        }
        queues.addGrantedRequest(seqno, request, message.replacedTickets());
        return new Outcome.Answer(true);
    }

    /** Returns the key of a row that writes of commit turn into a match of a short batch to which commit yields, or null. */
    byte @Nullable [] findNewMatch(Message.Commit commit, List<Write> writes) {
        CommitRowLocks ownLocks = commit.guards().rowLocks();
        if (ownLocks.yielding() == CommitRowLocks.Yielding.NEVER || queues.shortBatches.isEmpty()) {
            return null;
        }

        List<BatchQuery> queries = queues.shortBatches.listAffectedQueries(
                writes,
                ownLocks.sessionId(),
                batch -> batch.expiryMillis() > orderedTimeMillis.getAsLong()
                        && (ownLocks.yielding() == CommitRowLocks.Yielding.FOR_ALL_ROWS
                                || holdsRowOf(ownLocks.tickets(), batch.tableKey())));
        byte[] matchKey = queries.isEmpty() ? null : batchEvaluator.findNewMatch(queries, commit, writes);
        if (matchKey != null) {
            yieldedCommits.addCommit(commit, queries, orderedTimeMillis.getAsLong());
        }
        return matchKey;
    }

    private boolean holdsRowOf(List<Long> tickets, byte[] tableKey) {
        for (long ticket : tickets) {
            LockRequest request = queues.findRequest(ticket);
            if (request != null && request.hasRowOf(tableKey)) {
                return true;
            }
        }
        return false;
    }

    public static SqlException createDeadlockError(String lockName) {
        return new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
                .withDetail("A holder of %s waits for a lock that this session holds.".formatted(lockName));
    }

    /** Returns whether the lock was free or the owner's, so that the change took effect. */
    public boolean change(long seqno, int siteId, Message.ChangeLock change) {
        boolean isOwner = isGranted(change.ownerId());
        if (!isOwner && queues.findQueue(LockKeys.getAdvisoryKey(change.lockId())) != null) {
            return false;
        }
        if (!change.isAcquire()) {
            release(seqno, List.of(change.ownerId()));
        } else if (!isOwner) {
            queues.addRequest(
                    seqno,
                    LockRequest.forAdvisoryLock(siteId, change.ownerId(), change.ownerId(), change.lockId(), false),
                    List.of());
        }
        return true;
    }

    /** Removes the requests of the sessions at the sites that isLostSite accepts. */
    public void releaseSites(long seqno, IntPredicate isLostSite) {
        releaseMatching(seqno, request -> isLostSite.test(request.siteId));
    }

    /** Ends the waits and the advisory locks of the sites outside a new view. Their row locks expire later. */
    public void handleView(long seqno, IntPredicate isAbsentSite, long nowMillis) {
        releaseMatching(
                seqno,
                request -> isAbsentSite.test(request.siteId) && (request.advisoryLockId != null || !request.isGranted));
        absentSites.setSites(
                queues.getRequests().stream()
                        .map(request -> request.siteId)
                        .filter(isAbsentSite::test)
                        .collect(Collectors.toSet()),
                nowMillis);
    }

    /** Treats a removed site as absent, because its lease still lets it confirm row locks. */
    public void handleRemoval(long seqno, int removedSiteId, long nowMillis) {
        handleView(seqno, siteId -> siteId == removedSiteId || absentSites.containsSite(siteId), nowMillis);
    }

    public void expireAbsentSites(long seqno, long nowMillis) {
        Set<Integer> siteIds = absentSites.removeExpiredSites(nowMillis);
        if (!siteIds.isEmpty()) {
            releaseSites(seqno, siteIds::contains);
        }
    }

    private void releaseMatching(long seqno, Predicate<LockRequest> condition) {
        release(
                seqno,
                queues.getRequests().stream()
                        .filter(condition)
                        .map(request -> request.ticket)
                        .sorted()
                        .toList());
    }

    public void release(long seqno, List<Long> tickets) {
        queues.removeRequests(seqno, tickets);
    }

    /** Thread-safe. */
    public boolean areGranted(List<Long> tickets) {
        for (int index = 0; index < tickets.size(); index++) {
            if (!isGranted(tickets.get(index))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the error for a session whose only advisory locks stand for tables, if error is one of {@link #findRefusal}. Otherwise it returns error. */
    public static SqlException translateTableLockLoss(SqlException error) {
        return error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                        && LOST_LOCK_MESSAGE.equals(error.getMessage())
                ? new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "transaction aborted: it has lost the lock on a table while this site was out of contact")
                        .withHint("Retry the transaction.")
                : error;
    }

    /** Returns the error for a commit whose session has lost one of its advisory locks, or null. Thread-safe. */
    public @Nullable SqlException findRefusal(List<Long> tickets) {
        return areGranted(tickets)
                ? null
                : new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, LOST_LOCK_MESSAGE)
                        .withHint(
                                "Retry the transaction. If it is a session-level lock, unlock it and take it again first.");
    }
}
