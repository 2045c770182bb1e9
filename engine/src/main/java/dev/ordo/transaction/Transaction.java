package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.expression.RowVersions;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.RequestTable;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.commit.DiskFullGuard;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.SnapshotAdvance;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.snapshot.ReadGate;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import dev.ordo.transaction.snapshot.UnconfirmedSnapshot;
import dev.ordo.transaction.statement.ContinuedStatement;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.ReplayableCursor;
import dev.ordo.transaction.statement.StatementExecutor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A transaction at its origin: it runs on a local snapshot, and records what certification and replay need.
 *
 * <p>A method that is called with {@link BlockingMode#NON_BLOCKING} throws {@link WouldBlockException} if it needs the disk,
 * a wait or much time. It then has had no effect: call it again on a worker, with {@link BlockingMode#BLOCKING}. A statement
 * that fails with {@link SqlException} leaves no writes. Futures may complete on the scheduler's thread, so their
 * callbacks must not block.
 */
public final class Transaction {
    /** Work on the keyspace that is not one prepared statement. */
    @FunctionalInterface
    public interface Operation<T extends @Nullable Object> {
        /** Does the work. The arguments are the same objects in every operation of a transaction. */
        T run(KeyValueTransaction transaction, ExecutionContext context);
    }

    private static final long MAX_REPETITION_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_AGE_NANOS = TimeUnit.HOURS.toNanos(1);

    private final Connection connection;
    private final SiteServices site;
    private final ReadGate gate;
    private final DiskFullGuard growthGate = new DiskFullGuard();
    private final OriginContext context;
    private final StatementExecutor executor;
    private TransactionOptions options;

    /** Null before the first statement, and after the end. */
    private @Nullable RecordingTransaction recording;

    private long snapshotSeqno;
    private long snapshotNanos;
    private @Nullable SnapshotAdvance advance;
    private boolean hasRequestedWatches;
    private boolean hasSavepoints;
    private boolean isExecutionFinished;

    /** The error of {@link #finishExecution}, which becomes that of the commit. */
    private @Nullable SqlException finishFailure;

    /** Null unless the transaction is one statement that can run again. */
    private @Nullable StatementRetry retry;

    /** Whether the snapshot was taken without a lease. A later lease does not make it current. */
    private boolean isSnapshotStale;

    private boolean isEnded;

    /** Whether DML has run, even on no row. Other statements count only by their writes. */
    private boolean hasRunUpdate;

    private boolean expectsUpdate;

    /** Null, or what {@link #rollback} does for the sequences of a submitted commit. */
    private @Nullable Runnable sequenceRollback;

    /** Null, or the submitted execution that {@link #tryRepeatAfterAbort} may repeat. */
    private @Nullable RecordingTransaction repeatableCommit;

    private @Nullable Long firstAbortNanos;

    Transaction(Connection connection, TransactionOptions options) {
        this.connection = connection;
        this.site = connection.site;
        this.options = options;
        this.gate = new ReadGate(connection);
        this.context = new OriginContext(connection);
        this.executor = new StatementExecutor(site, context);
    }

    public TransactionOptions getOptions() {
        return options;
    }

    /** Returns whether a statement has run, so that the snapshot is fixed. */
    public boolean hasSnapshot() {
        return recording != null;
    }

    /** Returns the seqno of the snapshot, or 0 before the first statement. */
    public long getSnapshotSeqno() {
        return snapshotSeqno;
    }

    /** Throws if it is too late for {@link #importSnapshot}. */
    public void checkNoSnapshot() {
        if (recording != null) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "a snapshot must be set before the transaction's first query");
        }
    }

    /** Makes the transaction a holder of snapshot, and run on it. */
    public void importSnapshot(SharedSnapshot snapshot) {
        checkNoSnapshot();
        snapshotSeqno = snapshot.getSeqno();
        snapshotNanos = site.scheduler.getNanoTime();
        advance = new SnapshotAdvance(site, snapshotNanos);
        snapshot.addHolder();
        startRecording(snapshot, snapshot, BlockingMode.BLOCKING).pinSnapshot();
    }

    /** Returns whether the transaction has written anything. */
    public boolean hasWrites() {
        return recording != null && recording.getWriteCount() > 0;
    }

    /** Returns whether it has read more than the catalog. */
    public boolean hasReadRows() {
        return recording != null && recording.hasReadRows();
    }

    /** As {@link #hasReadRows}, but empty ranges and absent keys do not count, such as those of a new table's index build. */
    public boolean hasFoundRows() {
        return recording != null && recording.hasFoundRows();
    }

    /** Returns an estimate of the heap that it holds outside the site's budget for transactions. */
    public long getUnreservedBytes() {
        return executor.getHeldByteCount() + (recording == null ? 0 : recording.getUnreservedByteCount());
    }

    /** Returns the number of keys written so far. */
    public int getWriteCount() {
        return recording == null ? 0 : recording.getWriteCount();
    }

    /** Returns the total size of the keys and values written so far. */
    public long getWriteBytes() {
        return recording == null ? 0 : recording.getWriteByteCount();
    }

    /** Returns whether it has written, or run DML. Only such a transaction uses its request id. */
    public boolean hasRunUpdate() {
        return hasRunUpdate || hasWrites();
    }

    /** Makes reads refuse a request id that has an outcome too, before they show a retry its own earlier effects. */
    public void expectUpdate() {
        expectsUpdate = true;
    }

    /** Replaces the options. After the first statement, only a change to read-only, or of an unused request id, is allowed. */
    public void setOptions(TransactionOptions newOptions) {
        if (recording != null && !newOptions.equals(options)) {
            options.checkChange(newOptions, hasRunUpdate());
            recording.setWriteForbidden(newOptions.isReadOnly());
        }
        options = newOptions;
    }

    /**
     * Waits until the site may answer this client: for the lease, the client's attachment, a strict read's barrier and
     * {@code ordo.min_seqno}. Call it before each statement. The future is normally complete already, completes within
     * 3 s, and never fails: if the wait was in vain, the statement fails with 25006 or 57P03.
     */
    public CompletableFuture<Void> awaitReady() {
        return gate.awaitOpen(options, hasFinalSnapshot());
    }

    private boolean hasFinalSnapshot() {
        return recording != null && !gate.hasNewIdentity();
    }

    /** Moves the snapshot as the next statement would after the grant of a lock, which may change {@link #findCatalog}. */
    public void refreshCatalog(BlockingMode mode) {
        if (recording != null) {
            catchUpWithLocks(mode);
        }
    }

    /** Returns the catalog that the transaction's statements have seen and changed, or null before the first. */
    public @Nullable Catalog findCatalog() {
        RecordingTransaction current = recording;
        if (current == null) {
            return null;
        }
        current.setReadMode(BlockingMode.BLOCKING); // The last statement has loaded this version.
        try {
            return site.catalogStore.load(ForwardingTransaction.withUnrecordedReads(current));
        } catch (SnapshotExpiredException e) {
            throw StatementExecutor.createSnapshotExpiredError(e);
        }
    }

    /** Prepares a statement against the catalog that this transaction sees. Only an error after a savepoint fixes the snapshot. */
    public PreparedSql prepare(String text, List<? extends @Nullable SqlType> declaredTypes, BlockingMode mode) {
        Operation<PreparedSql> operation = (transaction, sqlContext) ->
                site.sqlEngine.prepareForClient(text, declaredTypes, transaction, sqlContext);
        RecordingTransaction current = recording == null ? null : catchUpWithLocks(mode);
        boolean isConfirmed = isStateConfirmed();
        try {
            if (current != null) {
                return executor.runGuarded(current, mode, () -> operation.run(current, context));
            }
            return site.readLatest(mode, transaction -> {
                context.beginStatement(transaction, mode);
                return operation.run(transaction, context);
            });
        } catch (SqlException e) {
            if (current == null && hasSavepoints) {
                // The transaction can outlive the error, so its read of the catalog must be certified.
                enterStatement(false, mode);
                return prepare(text, declaredTypes, mode);
            }
            // Any other error may stem from an outdated catalog.
            if (!e.code().equals(SqlState.SYNTAX_ERROR.code())) {
                if (current == null) {
                    gate.checkOpen(options, false, false);
                }
                if (!isConfirmed) {
                    throw UnconfirmedSnapshot.createRefusal();
                }
            }
            throw e;
        } finally {
            site.memory.release(context.takeReservedByteCount());
        }
    }

    /**
     * Executes a statement. Its result counts as held, and may be replaced by replay, until {@link
     * #markResultsReceived}. The caller must not modify parameters afterwards.
     */
    public QueryResult execute(PreparedSql statement, @Nullable Object[] parameters, BlockingMode mode) {
        return execute(statement, parameters, false, mode);
    }

    /** With allowsNewColumns, {@link QueryResult#getColumns} may differ in any way from the columns of prepared. */
    public QueryResult execute(
            PreparedSql prepared, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING && (prepared.isDdl() || site.longStatements.contains(prepared))) {
            throw WouldBlockException.INSTANCE;
        }
        QueryResult result;
        try {
            result = admitAndRun(prepared, parameters, allowsNewColumns, !prepared.isReadOnly(), mode);
        } finally {
            context.effects.endStatement();
        }
        RecordingTransaction current = Objects.requireNonNull(recording);
        snapshotSeqno = current.getSnapshotSeqno();
        PreparedSql statement = result.getStatement();
        boolean isUpdate = !statement.isReadOnly();
        if (isUpdate && current.getStepCount() == 0 && result.isBuffered() && context.isRepeatable()) {
            // The session repeats DDL by itself, and a statement that has read rows may have lost to their writers.
            boolean isSchemaChange = current.hasStructuralWrites()
                    && !current.hasReadRows()
                    && !statement.isDdl()
                    && !connection.rangeReservations.hasClaims();
            retry = new StatementRetry(
                    connection, statement, parameters, allowsNewColumns, result, snapshotNanos, isSchemaChange);
        }
        if (context.modifications.hasRunModification(statement.getStatement())) {
            recordModification(current);
        }
        if (isUpdate) {
            growthGate.recordUpdate(result.isBuffered() ? result.getCommandTag() : "");
        }
        executor.completeStatement(statement, parameters, current, result);
        return result;
    }

    /** As {@link #execute}, but returns null and leaves no trace if query may write, or would act outside the transaction. */
    public @Nullable QueryResult tryExecuteWithoutEffects(
            PreparedSql query, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        context.setEffectsForbidden(true);
        try {
            return query.isReadOnly() ? execute(query, parameters, allowsNewColumns, mode) : null;
        } catch (WouldBlockException e) {
            if (mode == BlockingMode.NON_BLOCKING) {
                throw e;
            }
            return null;
        } finally {
            context.setEffectsForbidden(false);
        }
    }

    /** A query whose current plan may write is admitted again, as an update, before it runs. So is one that restarts. */
    private QueryResult admitAndRun(
            PreparedSql prepared,
            @Nullable Object[] parameters,
            boolean allowsNewColumns,
            boolean isUpdate,
            BlockingMode mode) {
        RecordingTransaction current = admitStatement(isUpdate, mode);
        QueryResult result = executor.<@Nullable QueryResult>runGuarded(current, mode, () -> {
            PlannedExecution planned = executor.planStatement(prepared, allowsNewColumns, current);
            return isUpdate || planned.getStatement().isReadOnly() ? runAttempt(planned, parameters, current) : null;
        });
        return result != null ? result : admitAndRun(prepared, parameters, allowsNewColumns, true, mode);
    }

    /** Returns null if the statement must restart, on a snapshot that has the writes of a lock's previous holder. */
    private @Nullable QueryResult runAttempt(
            PlannedExecution planned, @Nullable Object[] parameters, RecordingTransaction current) {
        context.setRunningStatement(planned.getStatement());
        context.effects.beginAttempt();
        try {
            QueryResult result = runOnCurrentCandidates(planned, parameters, current);
            context.effects.checkNoticesRepeated();
            connection.rangeReservations.endStatement(current);
            return result;
        } catch (WouldBlockException e) {
            context.lockVisibility.namedObjects.removeLastStatement();
            throw e;
        } catch (StatementAbort e) {
            if (!context.effects.abortAttempt(e)) {
                throw e;
            }
            current.undoStatement();
            context.undoStatement();
            context.lockVisibility.namedObjects.removeLastStatement();
            context.lockVisibility.requireCatchUp();
            return null;
        }
    }

    /** Opens a query on the transaction's present state. Unlike {@link #execute}, it computes no row yet. */
    public QueryResult declareVolatileCursor(
            PreparedSql query, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        return declareVolatileCursor(query, parameters, allowsNewColumns, null, mode);
    }

    /** Returns what lets plainResult, that of the last statement, replace a cursor on the same query in replay. */
    public ReplayableCursor createReplayableCursor(QueryResult plainResult) {
        return new ReplayableCursor(Objects.requireNonNull(recording), plainResult);
    }

    /** With replayable, the cursor does not prevent the replay of the transaction. */
    public QueryResult declareVolatileCursor(
            PreparedSql query,
            @Nullable Object[] parameters,
            boolean allowsNewColumns,
            @Nullable ReplayableCursor replayable,
            BlockingMode mode) {
        QueryResult result = executor.declareVolatileCursor(
                query, parameters, allowsNewColumns, replayable, admitStatement(!query.isReadOnly(), mode), mode);
        if (!result.getStatement().isReadOnly()) {
            growthGate.recordUpdate("");
        }
        return result;
    }

    private RecordingTransaction admitStatement(boolean isUpdate, BlockingMode mode) {
        RecordingTransaction current = enterStatement(isUpdate, mode);
        if (isUpdate && !options.isReadOnly() && current.getWriteCount() == 0) {
            site.admission.checkFirstWrite();
        }
        retry = null;
        return current;
    }

    /** Returns whether the statements so far have the same results on the latest snapshot, which then replaces theirs. */
    private boolean tryReexecute() {
        RecordingTransaction replacement = executor.tryReexecute(Objects.requireNonNull(recording));
        recording = replacement != null ? replacement : recording;
        snapshotSeqno = recording.getSnapshotSeqno();
        return replacement != null;
    }

    private RecordingTransaction catchUpWithLocks(BlockingMode mode) {
        try {
            context.lockVisibility.catchUp(Objects.requireNonNull(recording), mode, this::tryReexecute);
        } catch (SnapshotExpiredException e) {
            throw StatementExecutor.createSnapshotExpiredError(e);
        }
        snapshotSeqno = Objects.requireNonNull(recording).getSnapshotSeqno();
        return recording;
    }

    /**
     * Runs an operation such as COPY, a step of an index build or SET CONSTRAINTS. It is certified and never replayed.
     * An object that it returns, such as a {@code RowInserter}, may be used only inside later operations.
     */
    public <T extends @Nullable Object> T runOperation(Operation<T> operation, boolean isUpdate, BlockingMode mode) {
        RecordingTransaction current = enterStatement(isUpdate, mode);
        retry = null;
        T result = executor.runGuarded(current, mode, () -> operation.run(current, context));
        if (isUpdate) {
            recordModification(current);
            growthGate.recordUpdate("");
        }
        current.endStep(null, "it is a COPY or another utility command");
        return result;
    }

    /** As {@link #runOperation}, for an update that is one of several which make up statement. */
    public <T extends @Nullable Object> T continueOperation(ContinuedStatement statement, Operation<T> operation) {
        return runOperation(
                (keyspace, _) -> context.continueStatement(statement, () -> operation.run(keyspace, context)),
                true,
                BlockingMode.BLOCKING);
    }

    /** Throws unless the site may send more rows of an earlier result. It marks them if they are stale. */
    public void checkFetchAllowed() {
        if (gate.checkOpen(options, true, false) || isSnapshotStale) {
            connection.client.sendStaleWarning(site.lease.createStaleWarning(snapshotSeqno));
        }
    }

    /** Returns whether the site's latest state has all commits that a first statement would have to see. */
    public boolean isLatestStateCurrent() {
        return gate.isOpen(options, hasFinalSnapshot());
    }

    /** Throws unless the site may report on its latest state. It marks the answer if it is stale. */
    public void checkLatestStateReadable() {
        if (gate.checkOpen(options, hasFinalSnapshot(), false)) {
            connection.client.sendStaleWarning(site.lease.createStaleWarning(site.store.getPublishedSeqno()));
        }
    }

    /** As {@link ReadGate#expireBarrier}, unless the snapshot is taken. */
    public void expireBarrier() {
        if (recording == null && !isEnded) {
            gate.expireBarrier();
        }
    }

    /** Records that the client has received, or may have received, the results of all statements so far. */
    public void markResultsReceived() {
        gate.resetWait();
        expireBarrier();
        retry = null;
        if (recording != null) {
            recording.markResultsReceived();
        }
    }

    /** Returns whether the rows of versions, a value of {@link RowVersions}, are unchanged. It may block. */
    public boolean hasRowVersions(Object versions) {
        RecordingTransaction current = recording;
        return current == null
                || !hasWrites()
                || executor.runGuarded(current, BlockingMode.BLOCKING, () -> RowVersions.areCurrent(versions, current));
    }

    /** Returns the effect of SET CONSTRAINTS so far. */
    public DeferredConstraints.Modes getConstraintModes() {
        return context.getConstraintModes();
    }

    /** Restores the options of a savepoint. It throws if they demand a newer snapshot than the transaction has taken since. */
    public void restoreOptions(TransactionOptions restored) {
        boolean isSnapshotSufficient = restored.minSeqno() <= Math.max(options.minSeqno(), snapshotSeqno)
                && (restored.consistency() == options.consistency()
                        || (restored.consistency() != ReadConsistency.STRICT && !isSnapshotStale));
        if (isSnapshotSufficient) {
            options = restored;
        }
        restoreReadOnlyMode(restored.isReadOnly());
        setOptions(restored);
    }

    /** Returns the value of {@code now()}. */
    public long getTimestamp() {
        return context.getTransactionTimestamp();
    }

    /** Sets the value of {@code now()}, for a transaction that continues a block. */
    public void inheritTimestamp(long transactionTimestamp) {
        context.setTransactionTimestamp(transactionTimestamp);
    }

    /** Restores the mode that the transaction had at a savepoint. */
    public void restoreReadOnlyMode(boolean isReadOnly) {
        options = new TransactionOptions(options.consistency(), options.minSeqno(), options.requestId(), isReadOnly);
        if (recording != null) {
            recording.setWriteForbidden(isReadOnly);
        }
    }

    public void restoreConstraintModes(DeferredConstraints.Modes modes) {
        context.restoreConstraintModes(modes);
    }

    /** Returns a savepoint, which needs no release. */
    public int createSavepoint() {
        hasSavepoints = true;
        return recording == null ? 0 : recording.getStepCount();
    }

    /** Undoes the writes made since savepoint. What was read stays in the read set. */
    public void rollbackToSavepoint(int savepoint) {
        if (recording != null) {
            recording.rollbackToStep(savepoint);
        }
    }

    /**
     * Call it before {@link #commit}, until the future is complete at once. It has the tables watched in which the
     * transaction has read large ranges. The future never fails.
     */
    public CompletableFuture<Void> prepareCommit(BlockingMode mode) {
        finishExecution(mode);
        RecordingTransaction current = recording;
        if (current == null || finishFailure != null || !needsOrder() || !RangeValidation.isNeeded(site, current)) {
            return Futures.DONE;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        if (hasRequestedWatches || !site.lease.isCurrent()) {
            return Futures.DONE;
        }
        hasRequestedWatches = true;
        try {
            return gate.countWait(new RangeValidation(site, current).requestWatches());
        } catch (SnapshotExpiredException e) {
            finishFailure = StatementExecutor.createSnapshotExpiredError(e);
            return Futures.DONE;
        }
    }

    /**
     * Commits, and ends the transaction unless it throws {@link WouldBlockException}. The future yields the seqno of
     * the commit, or that of the snapshot if nothing was written, and is already complete in that case. It fails with
     * a {@link SqlException}, or with another exception if nothing was submitted. After success, see {@link QueryResult#getReplayedResult} for the held results.
     */
    public CompletableFuture<Long> commit(BlockingMode mode) {
        finishExecution(mode);
        if (finishFailure != null) {
            rollback();
            return CompletableFuture.failedFuture(finishFailure);
        }
        RecordingTransaction current = recording;
        if (current == null || !needsOrder()) {
            rollback();
            return CompletableFuture.completedFuture(snapshotSeqno);
        }
        List<Message.SkipSequenceValues> skips;
        List<Runnable> creationUndos;
        CompletableFuture<Long> outcome;
        try {
            if (mode == BlockingMode.NON_BLOCKING
                    && (current.isLarge() || PublishedWrites.mayReadTables(site, current))) {
                throw WouldBlockException.INSTANCE;
            }
            skips = current.privateSequences.listRollbackSkips();
            creationUndos = current.privateSequences.listCreationUndos();
            growthGate.checkCommit(site.cluster);
            context.checkLocksEnforced();
            // Replay finds the role by its name, which may denote another role by now.
            connection.client.checkRole(site.readLatest(mode, site.catalogStore::load));

            if (hasSavepoints) {
                current.conflictReport.recordSavepoint();
            }
            CommitGuards guards = connection.createGuards(getUsedRequestId());
            boolean mayRepeat = retry == null && hasWrites() && executor.mayRepeatAfterAbort(current);
            if (mayRepeat) {
                current.retainCatalog();
            }
            outcome = site.committer.commit(
                    current,
                    context.getTransactionTimestamp(),
                    getRequestKey(),
                    mayRepeat ? guards.withoutReleases() : guards,
                    connection,
                    gate);
            repeatableCommit = mayRepeat ? current : null;
        } catch (WouldBlockException e) {
            throw e;
        } catch (RuntimeException e) {
            rollback();
            return CompletableFuture.failedFuture(
                    e instanceof SnapshotExpiredException expired
                            ? StatementExecutor.createSnapshotExpiredError(expired)
                            : e);
        }
        if (!skips.isEmpty() || !creationUndos.isEmpty()) {
            sequenceRollback = () -> {
                connection.skipSequenceValues(skips, outcome.handle((_, failure) -> failure != null));
                if (outcome.isCompletedExceptionally()) {
                    creationUndos.forEach(Runnable::run);
                }
            };
        }
        recording = null;
        isEnded = true;
        return outcome;
    }

    public boolean mayRepeatAfterAbort() {
        return repeatableCommit != null;
    }

    /**
     * Call it only after the commit has failed with 40001. If the schema has changed, and the statements still have the same results,
     * it returns true, and the transaction is ready for another {@link #commit}. It may block.
     */
    public boolean tryRepeatAfterAbort() {
        RecordingTransaction aborted = Objects.requireNonNull(repeatableCommit);
        repeatableCommit = null;
        long nowNanos = site.scheduler.getNanoTime();
        firstAbortNanos = Objects.requireNonNullElse(firstAbortNanos, nowNanos);
        if (nowNanos - firstAbortNanos > MAX_REPETITION_NANOS
                || !site.lease.isCurrent()
                || !executor.needsReexecution(aborted, BlockingMode.BLOCKING)) {
            return false;
        }
        try {
            recording = executor.tryReexecute(aborted);
        } catch (SqlException _) {
            return false; // The commit's own error stands.
        }
        if (recording == null) {
            return false;
        }
        snapshotSeqno = recording.getSnapshotSeqno();
        isEnded = false;
        isExecutionFinished = false;
        gate.resetWait();
        return true;
    }

    /** Does the reads that are left at COMMIT, so that the read set is complete. A second call does nothing more. */
    private void finishExecution(BlockingMode mode) {
        if (recording == null || isExecutionFinished || !needsOrder()) {
            return;
        }
        try {
            if (hasWrites() && executor.needsReexecution(recording, mode)) {
                if (mode == BlockingMode.NON_BLOCKING) {
                    throw WouldBlockException.INSTANCE;
                }
                tryReexecute();
            }
            RecordingTransaction current = Objects.requireNonNull(recording);
            executor.closeStreamingResults();
            current.closeCursors(0);
            if (hasWrites()) {
                current.setGrantSnapshot(null); // Certification covers the remaining reads.
            } else if (options.requestId() != null && !hasRunUpdate()) {
                current.disableReplay("it has not used its request id, without which replay must not write");
            }
            if (context.hasDeferredChecks()) {
                if (mode == BlockingMode.NON_BLOCKING && current.isLarge()) {
                    throw WouldBlockException.INSTANCE;
                }
                executor.runGuarded(current, mode, () -> checkDeferredConstraints(current));
                current.endStep(null, "it is the check of a deferred constraint");
            }
        } catch (SqlException e) {
            finishFailure = e;
        } catch (SnapshotExpiredException e) {
            finishFailure = StatementExecutor.createSnapshotExpiredError(e);
        }
        isExecutionFinished = true;
    }

    /** Returns null unless the transaction is one statement without side effects, whose result is still held. */
    public @Nullable StatementRetry findRetry() {
        return retry;
    }

    /** Continues the request of aborted, which has taken durationNanos so far. */
    public void continueRequest(Transaction aborted, long durationNanos) {
        gate.continueRequest(aborted.gate, durationNanos);
    }

    /** Ends the transaction without effect, unless it has ended or is committing. Call it after a failed commit too. */
    public void rollback() {
        isEnded = true;
        executor.closeStreamingResults();
        if (sequenceRollback != null) {
            sequenceRollback.run();
            sequenceRollback = null;
        }
        if (recording != null) {
            connection.skipSequenceValues(
                    recording.privateSequences.listRollbackSkips(), CompletableFuture.completedFuture(true));
            recording.privateSequences.listCreationUndos().forEach(Runnable::run);
            recording.releaseSnapshot();
            recording.releaseResources();
            recording = null;
        }
    }

    private boolean checkDeferredConstraints(RecordingTransaction current) {
        site.sqlEngine.checkDeferredConstraints(current, context, true);
        return true;
    }

    /** A lock's holder that read an older snapshot is certified or replayed, even without writes. */
    private boolean needsOrder() {
        return hasWrites()
                || getUsedRequestId() != null
                || (recording != null
                        && !options.isReadOnly()
                        && context.lockVisibility.missesPredecessor(recording)
                        && connection.getTransactionLockCount() > 0);
    }

    /** Notes that the step that is about to end has run DML. */
    private void recordModification(RecordingTransaction current) {
        hasRunUpdate = true;
        if (options.requestId() != null) {
            current.requestIdSteps.set(current.getStepCount());
        }
    }

    private @Nullable String getUsedRequestId() {
        return hasRunUpdate() ? options.requestId() : null;
    }

    private void checkRequestUnused(RecordingTransaction current, BlockingMode mode) {
        if (!options.isReadOnly()) {
            context.requestIdCheck.checkUnused(options.requestId(), current.getSnapshot(), mode);
        }
    }

    private byte @Nullable [] getRequestKey() {
        String requestId = getUsedRequestId();
        return requestId == null ? null : RequestTable.createRequestKey(connection.client.getUserName(), requestId);
    }

    /** Checks that the site may answer, and takes the snapshot if this is the first statement. */
    private RecordingTransaction enterStatement(boolean isUpdate, BlockingMode mode) {
        try {
            return refreshSnapshot(isUpdate, mode);
        } catch (SnapshotExpiredException e) {
            throw StatementExecutor.createSnapshotExpiredError(e);
        }
    }

    private RecordingTransaction refreshSnapshot(boolean isUpdate, BlockingMode mode) {
        if (isEnded) {
            throw new IllegalStateException("the transaction has ended");
        }
        long nowNanos = site.scheduler.getNanoTime();
        boolean isStale = gate.checkOpen(options, hasFinalSnapshot(), isUpdate);
        RecordingTransaction current = recording;
        if (current == null) {
            current = takeSnapshot(mode);
            snapshotNanos = nowNanos;
            isSnapshotStale = isStale;
            advance = new SnapshotAdvance(site, nowNanos);
            if (isStale) {
                current.pinSnapshot();
            }
        } else if (nowNanos - snapshotNanos > MAX_AGE_NANOS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "transaction aborted: its snapshot is older than maxAgeSeconds=%d; split the transaction"
                            .formatted(TimeUnit.NANOSECONDS.toSeconds(MAX_AGE_NANOS)));
        }
        current = catchUpWithLocks(mode);
        if (gate.hasNewIdentity() && !isStale && !isSnapshotStale) {
            long requiredSeqno = site.store.getPublishedSeqno();
            advanceSnapshot(current, mode);
            if (current.getSnapshotSeqno() < requiredSeqno) {
                gate.refuseLateClientId(current.hasReadRows());
            }
        }
        gate.recordIdentity();
        if ((isUpdate || hasWrites()) && Objects.requireNonNull(advance).isDue(nowNanos)) {
            advanceSnapshot(current, mode);
        }
        if (isUpdate || expectsUpdate || hasRunUpdate()) {
            checkRequestUnused(current, mode);
        }
        if (isStale || isSnapshotStale) {
            context.setStaleWarning(site.lease.createStaleWarning(snapshotSeqno));
        }
        return current;
    }

    private void advanceSnapshot(RecordingTransaction current, BlockingMode mode) {
        if (!executor.hasStreamingResults() && Objects.requireNonNull(advance).tryAdvance(current, mode)) {
            snapshotSeqno = current.getSnapshotSeqno();
            checkRequestUnused(current, mode);
        }
    }

    private boolean isStateConfirmed() {
        return site.lease.hasHeldLease() || options.minSeqno() == UnconfirmedSnapshot.ANY_SEQNO;
    }

    private RecordingTransaction takeSnapshot(BlockingMode mode) {
        boolean isConfirmed = isStateConfirmed();
        Snapshot snapshot = site.store.acquireSnapshot();

        snapshotSeqno = snapshot.getSeqno();
        return startRecording(snapshot, isConfirmed ? snapshot : new UnconfirmedSnapshot(snapshot), mode);
    }

    private RecordingTransaction startRecording(Snapshot snapshot, StoreReader reader, BlockingMode mode) {
        // The end of an earlier savepoint may end the read-only mode.
        recording = new RecordingTransaction(
                site, connection.client, snapshot, reader, mode, options.isReadOnly() && !hasSavepoints);
        recording.setWriteForbidden(options.isReadOnly());
        return recording;
    }

    /** Runs statement, and again on the latest state if its SKIP LOCKED has met rows that are newer than the snapshot. */
    private QueryResult runOnCurrentCandidates(
            PlannedExecution planned, @Nullable Object[] parameters, RecordingTransaction current) {
        QueryResult result = executor.runStatement(planned, parameters, current);
        if (!current.hasOutdatedCandidates()
                || !result.isBuffered()
                || !context.isRepeatable()
                || !Objects.requireNonNull(advance).isPossible(current)) {
            return result;
        }
        BlockingMode mode = current.getReadMode();
        current.undoStatement();
        context.undoStatement();
        current.beginStatement(mode);
        context.beginStatement(current, mode);
        // Planning reads the catalog's version, so the snapshot does not advance beyond a schema change.
        PlannedExecution repetition = executor.planStatement(planned.getStatement(), false, current);
        advanceSnapshot(current, mode);
        return executor.runStatement(repetition, parameters, current);
    }
}
