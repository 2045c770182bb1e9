package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one statement, over all of its attempts. An attempt only collects its rows. At its end, one message reserves them, and the
 * statement runs again on the state at the grant, until an attempt has used no other rows.
 *
 * <p>Nothing is reserved if the client has already sent the transaction's end, since it cannot act while the locks last. The commit then lists the
 * rows, and they are checked at its position in the order.
 */
final class StatementLocks implements RowLocker {
    /** From this grant on, the snapshot stays if the rows are unchanged. Otherwise a stream of new matches would never let the statement end. */
    private static final int FINAL_GRANT_COUNT = 3;

    private final LockSession session;
    private final HeldRowLocks held;
    private final boolean waits;
    private boolean reserves;
    private StatementAttempt attempt;
    private LockDemand demand = new LockDemand();

    /** What the undone attempts have reserved. */
    private HeldRowLocks.@Nullable Grant grant;

    private RowLockSet grantedLocks = new RowLockSet();
    private int grantCount;

    private RefusedLocks refusedLocks = new RefusedLocks();

    /** Null unless the grant is a short batch. */
    private @Nullable BatchQuery shortBatch;

    private boolean hasRequestedNewKey;
    private boolean hasAwaitedYieldedCommits;
    private boolean hasAwaitedYieldedHolder;

    /** Whether the last request has been queued. */
    private boolean hasWaited;

    /** The time of its last grant that followed a wait, or that was no later than number {@link #FINAL_GRANT_COUNT}. */
    private long progressNanos;

    private PassedRows passedRows = new PassedRows();

    private final long firstSnapshotSeqno;

    /** Whether this attempt runs on the snapshot of the last one, and so skips {@link #passedRows} for good. */
    private boolean keepsSnapshot;

    /** Whether this site's lock table has all releases that preceded the statement. */
    private boolean hasPassedBarrier;

    private boolean hasExaminedAllRows;
    private BatchPermits.@Nullable Permit batchPermit;
    private int spareCandidateCount;

    /** The range of the rows that the next scan with SKIP LOCKED has just been granted in full, or null. */
    private @Nullable KeyRange grantedRange;

    /** The number of the transaction's writes at the attempt's last locking clause. */
    private int lockedWriteCount;

    private final long startNanos;

    // The request in flight, if there is one.
    private @Nullable LockWait wait;
    private @Nullable RowLockRequest request;

    StatementLocks(LockSession session, HeldRowLocks held, StatementAttempt attempt) {
        this.session = session;
        this.held = held;
        this.attempt = attempt;
        this.waits = session.client.getRowLockPolicy() == RowLockPolicy.WAIT;
        this.reserves = attempt.isStreaming() || !session.client.hasSentTransactionEnd();
        this.firstSnapshotSeqno = attempt.getRecording().getSnapshotSeqno();
        this.startNanos = session.manager.scheduler.getNanoTime();
    }

    void beginAttempt(StatementAttempt next) {
        if (grantCount > 0) {
            // With ORDER BY random(), or a condition on the clock, each attempt would need other rows.
            next.repeatRandomValues(attempt);
            if (keepsSnapshot && !hasWaited) {
                next.repeatClockValues(attempt);
            }
        }
        attempt = next;
        lockedWriteCount = 0;
        refusedLocks.beginAttempt();
        demand = new LockDemand();
    }

    @Override
    public void lockRow(RowLock lock, boolean isNowait) {
        lockRow(lock, isNowait, isNowait);
    }

    /** Locks a row that SKIP LOCKED takes. It cannot skip an own row, for whose other keys PostgreSQL would have waited at the write. */
    void lockTakenRow(RowLock lock) {
        lockRow(lock, true, false);
    }

    private void lockRow(RowLock lock, boolean isNowait, boolean isNowaitForOwnRow) {
        checkWritable();
        lockEarlierWrites();
        if (!isPrivateRow(lock)) {
            addLock(lock, isNowait);
        }
        try {
            listOwnRowLocks(lock).forEach(ownLock -> addLock(ownLock, isNowaitForOwnRow));
            reserveIfStreaming();
        } catch (SqlException e) {
            OwnRowLocks.of(attempt.getRecording()).forgetListedLocks(); // A routine may handle e, and ask again.
            throw e;
        }
    }

    @Override
    public void lockTables(Collection<Integer> tableOids, RowLockMode mode, boolean isNowait) {
        Catalog catalog = attempt.getRecording().loadCommittedCatalog();
        List<RowLock> locks = new ArrayList<>();
        for (int oid : tableOids) {
            if (catalog.findObject(oid) instanceof Table table) {
                locks.add(new RowLock(TableLayout.encodePrefix(table.storageId()), mode));
            }
        }
        // The holders of rows may insert until they have ended, so the rows come first.
        locks.addAll(locks.stream()
                .map(lock -> new RowLock(LockKeys.getInsertionKey(lock.key()), RowLockMode.SHARE))
                .toList());

        reserves = true;
        lockEarlierWrites();
        for (RowLock lock : locks) {
            demand.awaitedKeys.add(ByteBuffer.wrap(lock.key()));
            addLock(lock, isNowait);
        }
        reserveIfStreaming();
    }

    @Override
    public void honorTableLocks(Collection<Integer> tableOids) {
        RecordingTransaction recording = attempt.getRecording();
        Catalog catalog = recording.loadCommittedCatalog();
        for (int oid : tableOids) {
            if (catalog.findObject(oid) instanceof Table table && !catalog.hasVersion5Semantics()) {
                byte[] tableKey = TableLayout.encodePrefix(table.storageId());
                RowClaims.of(recording, session.manager).addSchemaLock(RowLockCertifier.createInsertionLock(tableKey));
                if (waits) {
                    awaitTableLock(tableKey);
                }
            }
        }
    }

    private List<RowLock> listOwnRowLocks(RowLock lock) {
        RecordingTransaction recording = attempt.getRecording();
        return OwnRowLocks.isOwnRow(recording, lock.key())
                ? OwnRowLocks.of(recording).listLocks(lock.key(), attempt)
                : List.of();
    }

    private void lockEarlierWrites() {
        if (waits && attempt.isInStatementLoop()) {
            lockRowsWrittenSince(Math.clamp(
                    lockedWriteCount,
                    attempt.getWriteStart(),
                    attempt.getRecording().getWriteCount())); // Locks are taken in the order of execution.
        }
    }

    void addLock(RowLock lock, boolean isNowait) {
        if (held.covers(lock)) {
            return;
        }
        if (!grantedLocks.covers(lock)) {
            boolean mayWait = !isNowait && (waits || demand.awaitedKeys.contains(ByteBuffer.wrap(lock.key())));
            if (mayWait && !demand.selections.isEmpty()) {
                demand.dependentLocks.addOrEscalate(lock);
                return;
            }
            if (!mayWait
                    && !demand.locks.covers(lock)
                    && (refusedLocks.tryRefuse(lock, this::isLockedByOther)
                            || (hasPassedBarrier && !reserves && isLockedByOther(lock)))) {
                if (!isNowait) {
                    awaitYieldedHolder(lock.key());
                }
                throw createRefusal(lock.key(), isNowait);
            }
            if (isNewKey(lock.key())) {
                demand.lacksNewKey = true;
            } else {
                demand.lacksStoredKey = true;
            }
            if (reserves) {
                attempt.expectRestart();
            }
        }
        demand.addLock(lock, isNowait);
    }

    /** Restarts the statement once the holder of key has ended, if only the yielding of its commit has kept it from ending. */
    private void awaitYieldedHolder(byte[] key) {
        BooleanSupplier isHeld = () -> session.table.isHeldByYieldedCommit(key);
        if (!hasAwaitedYieldedHolder && attempt.isRestartable() && isHeld.getAsBoolean()) {
            hasAwaitedYieldedHolder = true;
            refusedLocks = new RefusedLocks();
            throw createRestart(
                    session.manager.awaitYieldedCommits(isHeld, session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT)));
        }
    }

    private void reserveIfStreaming() {
        if (attempt.isStreaming()) {
            completeAttempt();
        }
    }

    @Override
    public Selection openSelection() {
        checkWritable();
        RowClaims claims = RowClaims.of(attempt.getRecording(), session.manager);
        if (!reserves) {
            return claims.openSelection(this::isLockedByOther, lock -> {
                if (!isHeldAlready(lock)) {
                    claims.addUnreservedLock(lock);
                }
                listOwnRowLocks(lock).stream()
                        .filter(ownLock -> !held.covers(ownLock))
                        .forEach(claims::addUnreservedLock);
            });
        }
        lockEarlierWrites();
        RowClaims.Scan scan = claims.openScan();
        if (demand.hasBoundedScan) {
            throw createRestart(Futures.DONE); // This scan might reuse what an operator has buffered of that one.
        }

        KeyRange bounds = attempt.isRestartable() ? grantedRange : null;
        grantedRange = null;
        demand.scanCount++;
        demand.hasBoundedScan = bounds != null;
        return new ReservingSelection(
                this, scan, new BlockingSelection(this, scan, session.client.takeFetchDemand()), bounds);
    }

    LockDemand getDemand() {
        return demand;
    }

    StatementAttempt getAttempt() {
        return attempt;
    }

    private void checkWritable() {
        if (attempt.getRecording().isWriteForbidden()) {
            throw new SqlException(SqlState.READ_ONLY_SQL_TRANSACTION, "cannot lock rows in a read-only transaction");
        }
    }

    /** Adds the locks that the attempt's writes need. */
    void lockWrittenRows() {
        lockRowsWrittenSince(attempt.getWriteStart());
    }

    private void lockRowsWrittenSince(int writeIndex) {
        RecordingTransaction recording = attempt.getRecording();
        RowChanges changes = RowChanges.of(recording.loadCommittedCatalog());
        BuildParticipant builds = recording.participants.find(BuildParticipant.class);
        recording.visitWrites(writeIndex, write -> {
            if (write.end() != null
                    && builds != null
                    && builds.listRewrittenStorageIds().contains(write.getStorageId())) {
                return; // Others write that table until the commit, which takes its lock.
            }
            Table emptiedTable = write.end() == null ? null : changes.findOwner(write.key());
            if (emptiedTable != null
                    && emptiedTable.isPartitioned()
                    && builds != null
                    && !session.table.hasTableLocks()) {
                return; // It has no rows, and a restart would repeat the builds of its partitions.
            }
            RowLock lock =
                    RowLockCertifier.findRequiredLock(write, recording.getSnapshot(), attempt.getMode(), changes);
            if (session.table.hasTableLocks()) {
                changes.listAncestorKeys(write.key()).forEach(this::awaitTableLock);
            }
            if (lock != null) {
                addLock(lock, false);
            } else if (write.value() != null && write.getStorageId() >= 0) {
                awaitInsertion(
                        Objects.requireNonNullElse(changes.findDeferrableKey(write.key(), write.value()), write.key()));
                awaitExclusionKeys(write.key(), changes);
            }
        });
        lockedWriteCount = recording.getWriteCount();
    }

    /** An insertion takes a lock only to wait for a holder that this site knows. */
    private void awaitInsertion(byte[] key) {
        if (!session.table.hasRowLocks()) {
            return;
        }
        awaitTableLock(key);
        if (session.table.isKeyLockedByOther(key, CommitRowLocks.NO_SESSION_ID) && isNewKey(key)) {
            addLock(new RowLock(key, RowLockMode.UPDATE), false);
        }
    }

    private void awaitExclusionKeys(byte[] entryKey, RowChanges changes) {
        ExclusionConstraint.Search search = session.table.hasRowLocks() ? changes.findExclusionSearch(entryKey) : null;
        if (search != null) {
            session.table.listKnownConflictingLocks(search).forEach(this::awaitHolder);
            awaitHolder(new RowLock(entryKey, RowLockMode.UPDATE));
        }
    }

    private void awaitTableLock(byte[] key) {
        awaitHolder(RowLockCertifier.createInsertionLock(key));
    }

    private void awaitHolder(RowLock lock) {
        if (grantedLocks.covers(lock) || isLockedByOther(lock)) {
            addLock(lock, false);
        }
    }

    /** Returns whether the order need not choose the row of lock: an earlier statement has reserved it, or it is not committed. */
    boolean isHeldAlready(RowLock lock) {
        return held.covers(lock) || isPrivateRow(lock);
    }

    private boolean isPrivateRow(RowLock lock) {
        return OwnRowLocks.isOwnRow(attempt.getRecording(), lock.key()) && !isStored(lock.key());
    }

    private boolean isNewKey(byte[] key) {
        RecordingTransaction recording = attempt.getRecording();
        return !LockKeys.isTableKey(key)
                && (recording.isWritten(key)
                        ? !isStored(key)
                        : recording.getWriteCount() > 0
                                && RowChanges.of(recording.loadCommittedCatalog())
                                        .isDeferrableKey(key));
    }

    private boolean isStored(byte[] key) {
        return attempt.getRecording().getSnapshot().get(key, attempt.getMode()) != null;
    }

    boolean isReserved(RowLock lock) {
        return grantedLocks.covers(lock) || isHeldAlready(lock);
    }

    /** Answers from this site's state, which may lag. If the transaction has a weaker lock on the row, only the order can tell. */
    boolean isLockedByOther(RowLock lock) {
        if (!session.table.isLocked(lock)) {
            return false;
        }
        RowLock weakest = new RowLock(lock.key(), RowLockMode.KEY_SHARE);
        return !(held.covers(weakest) || grantedLocks.covers(weakest)) || passedRows.covers(lock);
    }

    /**
     * Returns whether SKIP LOCKED passes over the row of lock. As in PostgreSQL, it does not return to a match that another transaction has held
     * during the statement, so that one request decides the result.
     */
    boolean isSkipped(RowLock lock) {
        if (isLockedByOther(lock)) {
            if (passedRows.getRowCount() < RowLockSet.MAX_ROW_COUNT) {
                passedRows.addLock(lock);
            }
            return true;
        }

        return grantCount > 0
                && (keepsSnapshot
                        || session.table.getReleaseSeqno(lock.key(), false) > firstSnapshotSeqno
                        || session.table.isAwaited(lock))
                && !isReserved(lock)
                && passedRows.covers(lock);
    }

    void addSelection(ReservingSelection selection) {
        demand.selections.add(selection);
        attempt.expectRestart();
    }

    /** Returns how many free rows SKIP LOCKED offers beyond those that it needs, since requests in flight may take the first ones. */
    int getSpareCandidateCount() {
        if (spareCandidateCount == 0) {
            spareCandidateCount =
                    session.manager.spareCandidates.getCount(requireNonNull(attempt.findStatement()), startNanos);
        }
        return spareCandidateCount;
    }

    /** Call it before the remaining rows are streamed. The first time, it computes them only to reserve their locks in one message, and restarts. */
    void prepareStreaming(StatementResult rows) {
        reserves = true; // The client receives these rows before the commit.
        if (!attempt.isRestartable() || (hasExaminedAllRows && demand.isReserved())) {
            return;
        }
        hasExaminedAllRows = true;
        attempt.expectRestart();
        try (rows) {
            while (rows.nextRow() != null) {}
        }
        restartIfUnreserved();
        throw createRestart(Futures.DONE);
    }

    /** Ends an attempt that has its result. It throws {@link StatementRestart} unless the result may reach the client. */
    void completeAttempt() {
        if (grant != null && !session.table.isGranted(grant.ticket())) {
            throw new StatementAbort(RowLockCertifier.createLostLocksError());
        }
        // With a clock, each attempt would insert other keys.
        if (!(hasRequestedNewKey && !demand.lacksStoredKey && demand.selections.isEmpty())) {
            restartIfUnreserved();
        }
        if (!demand.isReserved() && reserves) {
            reserveNow();
        } else if (!demand.isReserved()) {
            demand.locks.listLocks().forEach(RowClaims.of(attempt.getRecording(), session.manager)::addUnreservedLock);
        }
        if (attempt.isStreaming()) {
            demand = new LockDemand();
        }
    }

    /** Throws {@link StatementRestart} if the attempt can run again, and has used rows about which only the order can decide. */
    void restartIfUnreserved() {
        if (demand.isReserved()) {
            return;
        }
        if (!reserves) {
            List<RowLock> contended = demand.locks.listLocks().stream()
                    .filter(this::isLockedByOther)
                    .toList();
            if (contended.isEmpty()) {
                return;
            }
            // A reservation would make the other statements on a hot row fail, or reserve it in turn.
            if (!waits && !hasPassedBarrier && attempt.isRestartable()) {
                hasPassedBarrier = true;
                throw createRestart(
                        session.manager.submitter.submit(new Message.Barrier()).thenApply(Futures::getOutcome));
            }
            reserves = true;
        }
        if (attempt.isRestartable()) {
            checkTimeout();
            awaitBatchPermit();
            request = demand.createRequest(attempt, session.client, waits, shortBatch);
            awaitYieldedCommits(request.batchQuery());
            hasRequestedNewKey |= demand.lacksNewKey;
            wait = submitRequest(request, grant == null ? List.of() : List.of(grant.ticket()));

            if (waits) {
                session.observeHolders(wait, Lists.transform(request.locks(), RowLock::key), attempt.getRecording());
            }
            throw createRestart(wait.answer);
        }
    }

    /** Call it before a wait for an advisory lock. A statement whose row locks wait gets those first, so that it keeps its order of locks. */
    void reserveEarlierLocks() {
        if (waits && attempt.isRestartable()) {
            lockEarlierWrites();
            if (grantCount < FINAL_GRANT_COUNT
                    || demand.locks.listLocks().stream().anyMatch(this::isLockedByOther)) {
                restartIfUnreserved();
            }
        }
    }

    /** Restarts the statement once the commits that have yielded to an earlier batch of query are ordered. They would yield again, until they abort a batch. */
    private void awaitYieldedCommits(@Nullable BatchQuery query) {
        if (query == null || !query.isShort() || hasAwaitedYieldedCommits || hasGrant() || held.getGrantCount() > 0) {
            return;
        }
        BooleanSupplier hasCommits = session.table.yieldedCommits.observeCommits(
                LockDemand.createDefinition(requireNonNull(attempt.findStatement()), session.client),
                query.invocation().parameters());
        if (hasCommits.getAsBoolean()) {
            hasAwaitedYieldedCommits = true;
            throw createRestart(session.manager.awaitYieldedCommits(
                    hasCommits, session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT) / 2));
        }
    }

    /** No wait bounds a statement that keeps losing its candidates, or that needs other rows in each attempt. */
    private void checkTimeout() {
        long timeoutNanos = session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT);
        if (grantCount >= FINAL_GRANT_COUNT
                && session.manager.scheduler.getNanoTime() - (demand.selections.isEmpty() ? progressNanos : startNanos)
                        > timeoutNanos) {
            throw new StatementAbort(LockWait.createTimeoutError("free rows", timeoutNanos));
        }
    }

    /** Returns whether it has a request in flight whose rows are all as in the snapshot of recording. */
    boolean awaitsUnchangedRows(RecordingTransaction recording) {
        return wait != null
                && !GrantedRequest.hasChangedRow(requireNonNull(request).locks(), recording, BlockingMode.BLOCKING);
    }

    /** Restarts the statement once its large scan may send a request, unless it may now. One that may wait for a row holds no permit. */
    private void awaitBatchPermit() {
        int rowCount = demand.selections.stream()
                .mapToInt(ReservingSelection::getMissingRowCount)
                .sum();
        if (waits && demand.hasMissingLock()) {
            releaseBatchPermit();
        } else if (batchPermit == null && rowCount >= BatchPermits.MIN_ROW_COUNT) {
            batchPermit = session.manager.batchPermits.requestPermit(
                    rowCount,
                    session.manager.scheduler,
                    startNanos,
                    session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT));
            if (!batchPermit.grant().isDone()) {
                // Its rows take megabytes, and the next attempt finds others.
                demand = new LockDemand();
                passedRows = new PassedRows();
                throw createRestart(batchPermit.grant());
            }
        }
    }

    private void releaseBatchPermit() {
        if (batchPermit != null) {
            session.manager.batchPermits.releasePermit(batchPermit);
            batchPermit = null;
        }
    }

    static StatementRestart createRestart(CompletableFuture<?> condition) {
        return new StatementRestart(condition, true, createChangedRowError());
    }

    private LockWait submitRequest(RowLockRequest rows, List<Long> replacedTickets) {
        long ticket = session.manager.random.nextLong();
        LockWait newWait = new LockWait(
                session.manager,
                ticket,
                "a row lock",
                session.manager.scheduler.getNanoTime(),
                session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT));
        Message message = new Message.AcquireRowLocks(ticket, session.id, replacedTickets, rows);
        try {
            return hasGrant() || held.getGrantCount() > 0 || session.holdsAdvisoryLocks.getAsBoolean()
                    ? session.manager.submitRequest(newWait, message)
                    : session.manager.submitFirstRequest(newWait, message, session.gate.get());
        } catch (SqlException e) {
            throw new StatementAbort(e); // Replay could not repeat a routine's handling of the refusal.
        }
    }

    boolean hasGrant() {
        return grant != null;
    }

    /**
     * Takes over the answer to the last request, and moves the snapshot past it. It may throw {@link WouldBlockException}, and be called again.
     *
     * @param snapshotAdvance moves the snapshot to the latest state if that is cheap
     */
    void prepareRestart(
            LockVisibility visibility, RecordingTransaction recording, Runnable snapshotAdvance, BlockingMode mode) {
        LockWait answered = wait;
        List<RowLock> locks = answered == null
                ? null
                : answered.answer.resultNow().status() == LockWait.Status.EMPTY
                        ? List.of()
                        : session.table.findRowLocks(answered.ticket);
        if (answered == null || locks == null) {
            snapshotAdvance.run();
            byte[] conflictKey =
                    answered == null ? null : answered.answer.resultNow().conflictKey();
            if (conflictKey != null) {
                requireNonNull(request).locks().stream()
                        .filter(lock -> Arrays.equals(lock.key(), conflictKey))
                        .forEach(refusedLocks::addLock);
            } else if (answered != null) {
                setGrant(null); // A request that has waited has replaced it.
            }
            keepsSnapshot = false;
        } else {
            GrantedRequest granted =
                    new GrantedRequest(requireNonNull(request), locks, answered.answer.resultNow(), recording);
            keepsSnapshot = grantCount + 1 >= FINAL_GRANT_COUNT
                    && !locks.isEmpty()
                    // The reads of the undone attempt are gone, so nothing shows whether a whole table is unchanged.
                    && locks.stream().noneMatch(lock -> LockKeys.isTableKey(lock.key()))
                    && !GrantedRequest.hasChangedRow(request.locks(), recording, mode);
            if (!keepsSnapshot) {
                snapshotAdvance.run();
                granted.showPredecessors(visibility, session.table, mode);
            }

            if (!request.choices().isEmpty()) {
                spareCandidateCount = session.manager.spareCandidates.recordGrant(
                        requireNonNull(attempt.findStatement()),
                        spareCandidateCount,
                        granted.addPassedCandidates(passedRows),
                        session.manager.scheduler.getNanoTime());
            }
            grantCount++;
            hasWaited = answered.answer.resultNow().status() == LockWait.Status.GRANTED_AFTER_WAIT;
            if (hasWaited || grantCount <= FINAL_GRANT_COUNT) {
                progressNanos = session.manager.scheduler.getNanoTime();
            }
            BatchQuery query = request.batchQuery();
            shortBatch = query != null && (query.isShort() || !granted.hasAllChoices())
                    ? new BatchQuery(query.invocation(), query.timestamp(), true)
                    : null;
            grantedRange = hasExaminedAllRows ? null : demand.findSufficientRange(locks);
            if (batchPermit != null && granted.hasAllChoices()) {
                releaseBatchPermit();
            }
            setGrant(locks.isEmpty() ? null : new HeldRowLocks.Grant(answered.ticket, locks));
        }
        wait = null;
        session.client.reportWait(null);
    }

    private void setGrant(HeldRowLocks.@Nullable Grant newGrant) {
        if (grant != null) {
            session.releaseTickets(List.of(grant.ticket())); // Normally, the order has already ended it.
        }
        grant = newGrant;
        grantedLocks = new RowLockSet(newGrant == null ? List.of() : newGrant.locks());
    }

    /** Reserves the rows of an attempt that cannot run again, and so fails if one of them has changed. */
    private void reserveNow() {
        demand.requireTakenRows();
        RowLockRequest rows = demand.createRequest(attempt, session.client, waits, null);
        LockWait.Answer answer = awaitGrant(rows);
        byte[] conflictKey = answer.conflictKey();
        if (conflictKey != null) {
            throw createRefusal(conflictKey, demand.nowaitKeys.contains(ByteBuffer.wrap(conflictKey)));
        }
        if (!rows.locks().stream().allMatch(held::covers)) {
            throw new StatementAbort(RowLockCertifier.createLostLocksError());
        }
        if (GrantedRequest.hasChangedRow(rows.locks(), attempt.getRecording(), BlockingMode.BLOCKING)
                || hasOutdatedRewrite(rows.locks())) {
            throw new StatementAbort(createChangedRowError());
        }
    }

    private boolean hasOutdatedRewrite(List<RowLock> locks) {
        BuildParticipant builds = attempt.getRecording().participants.find(BuildParticipant.class);
        return builds != null
                && locks.stream()
                        .anyMatch(lock -> LockKeys.isTableKey(lock.key())
                                && builds.hasOutdatedRewrite(TableWatches.getStorageId(lock.key())));
    }

    /** Blocks until the order has decided on choice. */
    void reserveChoiceNow(RowLockRequest.Choice choice) {
        awaitGrant(new RowLockRequest(
                attempt.getRecording().getSnapshotSeqno(), List.of(), new BitSet(), List.of(choice)));
    }

    /** Blocks for the answer to rows, and adds what is granted to the transaction's locks. */
    private LockWait.Answer awaitGrant(RowLockRequest rows) {
        if (attempt.isReexecution()) {
            throw new StatementAbort(createChangedRowError()); // An earlier statement would now lock other rows.
        }
        attempt.requireWorker();
        long waitStartNanos = session.manager.scheduler.getNanoTime();
        LockWait blocking = submitRequest(rows, List.of());
        LockWait.Answer answer = session.awaitAnswer(blocking, SessionActivity.WaitEvent.ROW_LOCK);
        attempt.excludeWait(session.manager.scheduler.getNanoTime() - waitStartNanos);
        List<RowLock> locks = session.table.findRowLocks(blocking.ticket);
        if (locks != null) {
            held.addGrant(new HeldRowLocks.Grant(blocking.ticket, locks));
        }
        return answer;
    }

    /** Passes the grant on to the transaction if the statement has succeeded with it, and gives up all else. */
    void endStatement(boolean hasSucceeded) {
        releaseBatchPermit();
        if (wait != null) {
            session.manager.withdrawRequest(wait);
            session.client.reportWait(null);
        }
        if (grant != null && hasSucceeded && (hasExaminedAllRows || !demand.locks.isEmpty())) {
            held.addGrant(grant);
        } else if (grant != null) {
            var _ = session.manager.submitRelease(List.of(grant.ticket()));
        }
    }

    /** A routine can handle the error of NOWAIT, so replay could not repeat its result. */
    private RuntimeException createRefusal(byte[] key, boolean isNowait) {
        attempt.disableReplay("another transaction held one of its row locks");
        String message = "could not obtain lock on %srelation \"%s\""
                .formatted(
                        demand.awaitedKeys.contains(ByteBuffer.wrap(key)) ? "" : "row in ",
                        RowChanges.of(attempt.getRecording().loadCommittedCatalog())
                                .getTableName(LockKeys.getDataKey(key)));
        return isNowait
                ? new SqlException(SqlState.LOCK_NOT_AVAILABLE, message)
                : new StatementAbort(new SqlException(SqlState.SERIALIZATION_FAILURE, message)
                        .withDetail("Another transaction has locked it.")
                        .withHint(RowLockParticipant.WAIT_HINT));
    }

    static SqlException createChangedRowError() {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: rows changed before the statement got their locks, and it cannot run again")
                .withHint("Retry the transaction.");
    }
}
