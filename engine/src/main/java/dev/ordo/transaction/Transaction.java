package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.sequence.SequenceParticipant;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import dev.ordo.transaction.snapshot.UnconfirmedSnapshot;
import dev.ordo.transaction.statement.ContinuedStatement;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.Reexecution;
import dev.ordo.transaction.statement.ReplayableCursor;
import dev.ordo.transaction.statement.SessionState;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** The only statement of a transaction: an update without side effects, whose result is still held. */
    record SoleStatement(StatementCall call, QueryResult result, boolean isSchemaChange) {}

    final TransactionState state;
    private final StatementLoop statements;
    private @Nullable SoleStatement soleStatement;
    private @Nullable CommitPreparation preparation;
    private boolean isDetached;

    Transaction(TransactionServices services, SessionState session, TransactionOptions options) {
        this.state = new TransactionState(services, session, options);
        this.statements = new StatementLoop(state);
    }

    /** Notes, before the first statement, that the client's attempt began at seqno. A later fence of its request id refuses it. */
    public void beginAttemptAt(long seqno) {
        state.beginSeqno = Math.min(state.beginSeqno, seqno);
    }

    public TransactionOptions getOptions() {
        return state.options;
    }

    /** Replaces the options. After the first statement, only a change to read-only, or of an unused request id, is allowed. */
    public void setOptions(TransactionOptions newOptions) {
        if (state.recording != null && !newOptions.equals(state.options)) {
            state.options.checkChange(newOptions, hasRunUpdate());
            state.recording.setWriteForbidden(newOptions.isReadOnly());
        }
        state.options = newOptions;
    }

    /** Restores the options of a savepoint. It throws if they demand a newer snapshot than the transaction has taken since. */
    public void restoreOptions(TransactionOptions restored) {
        boolean isSnapshotSufficient = restored.minSeqno() <= Math.max(state.options.minSeqno(), getSnapshotSeqno())
                && (restored.consistency() == state.options.consistency()
                        || (restored.consistency() != ReadConsistency.STRICT && !state.isSnapshotStale));
        if (isSnapshotSufficient) {
            state.options = restored;
        }
        restoreReadOnlyMode(restored.isReadOnly());
        setOptions(restored);
    }

    /** Restores the mode that the transaction had at a savepoint. */
    public void restoreReadOnlyMode(boolean isReadOnly) {
        TransactionOptions options = state.options;
        state.options =
                new TransactionOptions(options.consistency(), options.minSeqno(), options.requestId(), isReadOnly);
        if (state.recording != null) {
            state.recording.setWriteForbidden(isReadOnly);
        }
    }

    /** Returns whether a statement has run, so that the snapshot is fixed. */
    public boolean hasSnapshot() {
        return state.recording != null;
    }

    /** Returns the seqno of the snapshot, or 0 before the first statement. */
    public long getSnapshotSeqno() {
        return state.getSnapshotSeqno();
    }

    /** Throws if it is too late for {@link #importSnapshot}. */
    public void checkNoSnapshot() {
        if (hasSnapshot()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "a snapshot must be set before the transaction's first query");
        }
    }

    /** Makes the transaction a holder of snapshot, and run on it. */
    public void importSnapshot(SharedSnapshot snapshot) {
        checkNoSnapshot();
        snapshot.addHolder();
        state.startRecording(snapshot, snapshot, state.services.getNanoTime()).pinSnapshot();
    }

    public boolean hasWrites() {
        return state.hasWrites();
    }

    /** Returns whether it has read more than the catalog. */
    public boolean hasReadRows() {
        return state.recording != null && state.recording.hasReadRows();
    }

    /** As {@link #hasReadRows}, but empty ranges and absent keys do not count, such as those of a new table's index build. */
    public boolean hasFoundRows() {
        return state.recording != null && state.recording.hasFoundRows();
    }

    /** Returns an estimate of the heap that it holds outside the site's pool for transactions. */
    public long getUnreservedBytes() {
        return state.executor.steps.getHeldByteCount()
                + (state.recording == null ? 0 : state.recording.footprint.getUnreservedBytes());
    }

    /** Returns the number of keys written so far. */
    public int getWriteCount() {
        return state.recording == null ? 0 : state.recording.getWriteCount();
    }

    /** Returns the total size of the keys and values written so far. */
    public long getWriteBytes() {
        return state.recording == null ? 0 : state.recording.getWriteByteCount();
    }

    /** Returns whether it has written, or run DML. Only such a transaction uses its request id. */
    public boolean hasRunUpdate() {
        return state.hasRunUpdate();
    }

    /** Makes reads refuse a request id that has an outcome too, before they show a retry its own earlier effects. */
    public void expectUpdate() {
        state.expectsUpdate = true;
    }

    /** Returns whether a statement has begun that may write. */
    public boolean hasAdmittedUpdate() {
        return state.hasAdmittedUpdate;
    }

    /** Returns whether a statement has begun that may write, or that locks rows. */
    public boolean hasAttemptedUpdate() {
        return state.hasAdmittedUpdate || state.findRowLocks() != null;
    }

    /** Takes the request id that the running statement has set. No exception handler of that statement can catch a refusal. */
    public void setRequestIdInStatement(@Nullable String requestId) {
        TransactionOptions options = state.options;
        try {
            setOptions(
                    new TransactionOptions(options.consistency(), options.minSeqno(), requestId, options.isReadOnly()));
            state.checkNewRequestId();
        } catch (SqlException e) {
            throw new StatementAbort(e);
        }
    }

    /** Returns the value of {@code now()}. */
    public long getTimestamp() {
        return state.context.getTransactionTimestamp();
    }

    /** Sets the value of {@code now()}, for a transaction that continues a block. */
    public void inheritTimestamp(long transactionTimestamp) {
        state.context.setTransactionTimestamp(transactionTimestamp);
    }

    /**
     * Waits until the site may answer this client: for the lease, the client's attachment, a strict read's barrier and
     * {@code ordo.min_seqno}. Call it before each statement. The future is normally complete already, completes within
     * 3 s, and never fails: if the wait was in vain, the statement fails with 25006 or 57P03.
     */
    public CompletableFuture<Void> awaitReady() {
        return state.gate.awaitOpen(state.options, state.hasFinalSnapshot());
    }

    /** Counts a wait of waitNanos for a thread towards the bound on the next answer. */
    public void countQueueWait(long waitNanos) {
        state.gate.countQueueWait(waitNanos);
    }

    /** Throws unless the site may send more rows of an earlier result. It marks them if they are stale. */
    public void checkFetchAllowed() {
        RowLockParticipant rowLocks = state.findRowLocks();
        if (rowLocks != null) {
            rowLocks.checkHeld();
        }
        if (state.gate.checkOpen(state.options, true, false) || state.isSnapshotStale) {
            sendStaleWarning(getSnapshotSeqno());
        }
    }

    /** Returns whether the site's latest state has all commits that a first statement would have to see. */
    public boolean isLatestStateCurrent() {
        return state.gate.isOpen(state.options, state.hasFinalSnapshot());
    }

    /** Throws unless the site may report on its latest state. It marks the answer if it is stale. */
    public void checkLatestStateReadable() {
        if (state.gate.checkOpen(state.options, state.hasFinalSnapshot(), false)) {
            sendStaleWarning(state.services.getDatabase().store.getPublishedSeqno());
        }
    }

    private void sendStaleWarning(long seqno) {
        state.context.client.sendStaleWarning(state.services.lease().createStaleWarning(seqno));
    }

    /** Makes a strict transaction wait for a new barrier, unless its snapshot is taken. */
    public void expireBarrier() {
        if (state.recording == null && state.submitted == null && !state.isEnded) {
            state.gate.expireBarrier();
        }
    }

    /** Records that the client has received, or may have received, the results of all statements so far. */
    public void markResultsReceived() {
        state.gate.resetWait();
        expireBarrier();
        soleStatement = null;
        if (state.recording != null) {
            state.recording.markResultsReceived();
        }
    }

    /** Makes the commit depend on the result of lookup in catalog, which is the one that the next statement would see. */
    public void recordLookup(NameLookups.Lookup lookup, Catalog catalog) {

        if (state.recording == null || !state.recording.hasStructuralWrites()) {
            NameLookups.of(state.context.participants).recordLookup(lookup, catalog);
        } else {
            NameLookups.trackLookup(lookup, catalog, state.recording);
        }
    }

    /** Moves the snapshot as the next statement would after the grant of a lock, which may change {@link #findCatalog}. */
    public void refreshCatalog(BlockingMode mode) {
        if (hasSnapshot()) {
            state.catchUpWithLocks(mode);
        }
    }

    /** Returns the catalog that the transaction's statements have seen and changed, or null before the first. */
    public @Nullable Catalog findCatalog() {
        RecordingTransaction current = state.recording;
        if (current == null) {
            return null;
        }
        current.setReadMode(BlockingMode.BLOCKING); // The last statement has loaded this version.
        try {
            return current.loadCurrentCatalog();
        } catch (SnapshotExpiredException e) {
            throw LocalDatabase.createSnapshotExpiredError(e);
        }
    }

    /** Prepares a statement against the catalog that this transaction sees. Only an error after a savepoint fixes the snapshot. */
    public PreparedSql prepare(String text, List<? extends @Nullable SqlType> declaredTypes, BlockingMode mode) {
        LocalDatabase database = state.services.getDatabase();
        OriginContext context = state.context;
        RecordingTransaction current = hasSnapshot() ? state.catchUpWithLocks(mode) : null;
        boolean isConfirmed = state.isStateConfirmed();
        try {
            return current != null
                    ? state.executor.runAttempt(
                            current,
                            mode,
                            () -> database.sqlEngine.prepareForClient(text, declaredTypes, current, context))
                    : database.readLatest(
                            mode,
                            latest -> context.runDetached(
                                    latest,
                                    mode,
                                    _ -> database.sqlEngine.prepareForClient(text, declaredTypes, latest, context)));
        } catch (SqlException e) {
            if (current == null && state.hasSavepoints) {
                // The transaction can outlive the error, so its read of the catalog must be certified.
                state.enterStatement(false, mode);
                return prepare(text, declaredTypes, mode);
            }
            // Any other error may stem from an outdated catalog.
            if (!e.code().equals(SqlState.SYNTAX_ERROR.code())) {
                if (current == null) {
                    state.gate.checkOpen(state.options, false, false);
                }
                if (!isConfirmed) {
                    throw UnconfirmedSnapshot.createRefusal();
                }
            }
            throw e;
        }
    }

    /**
     * Executes a statement. Its result counts as held, and may be replaced by replay, until {@link
     * #markResultsReceived}. The caller must not modify parameters afterwards. On an event loop, a statement that
     * waits for a lock throws {@link StatementSuspension}.
     */
    public QueryResult execute(PreparedSql statement, @Nullable Object[] parameters, BlockingMode mode) {
        return execute(new StatementCall(statement, parameters, false, false, false), mode);
    }

    /**
     * As {@link #execute}, but it throws {@link StatementSuspension} on a worker too. With allowsNewColumns, {@link
     * QueryResult#getColumns} may differ in any way from the columns of statement.
     */
    public QueryResult executeOrSuspend(
            PreparedSql statement, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        return execute(new StatementCall(statement, parameters, allowsNewColumns, false, true), mode);
    }

    /** As {@link #execute}, but returns null and leaves no trace if query may write, or would act outside the transaction. */
    public @Nullable QueryResult tryExecuteWithoutEffects(
            PreparedSql query, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        try {
            return query.isReadOnly()
                    ? execute(new StatementCall(query, parameters, allowsNewColumns, true, false), mode)
                    : null;
        } catch (WouldBlockException e) {
            if (mode == BlockingMode.NON_BLOCKING) {
                throw e;
            }
            statements.endStatement();
            return null;
        }
    }

    QueryResult execute(StatementCall call, BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING
                && (call.statement().isDdl() || state.services.longStatements().contains(call.statement()))) {
            throw WouldBlockException.INSTANCE;
        }
        soleStatement = null;
        QueryResult result = statements.execute(call, mode);
        RecordingTransaction current = requireNonNull(state.recording);
        PreparedSql statement = result.getStatement();
        if (!statement.isReadOnly()
                && current.getStepCount() == 1
                && result.isBuffered()
                && state.executor.isRepeatable()) {
            // The session repeats DDL by itself, and a statement that has read rows may have lost to their writers.
            boolean isSchemaChange = current.hasStructuralWrites()
                    && !current.hasReadRows()
                    && !statement.isDdl()
                    && !hasClaimedSequenceRange();
            soleStatement = new SoleStatement(call, result, isSchemaChange);
        }
        return result;
    }

    private boolean hasClaimedSequenceRange() {
        SequenceParticipant sequences = state.context.participants.find(SequenceParticipant.class);
        return sequences != null && sequences.hasClaimedRange();
    }

    /** Ends a statement that was to be called again, because its caller has failed meanwhile. */
    public void cancelStatement() {
        statements.endStatement();
    }

    public RowReservations getRowReservations() {
        return new RowReservations(this);
    }

    /** Returns what lets plainResult, that of the last statement, replace a cursor on the same query in replay. */
    public ReplayableCursor createReplayableCursor(QueryResult plainResult) {
        return new ReplayableCursor(requireNonNull(state.recording), plainResult);
    }

    /** Opens a query on the transaction's present state. Unlike {@link #execute}, it computes no row yet. */
    public QueryResult declareVolatileCursor(
            PreparedSql query, @Nullable Object[] parameters, boolean allowsNewColumns, BlockingMode mode) {
        return declareVolatileCursor(query, parameters, allowsNewColumns, null, mode);
    }

    /** With replayable, the cursor does not prevent the replay of the transaction. */
    public QueryResult declareVolatileCursor(
            PreparedSql query,
            @Nullable Object[] parameters,
            boolean allowsNewColumns,
            @Nullable ReplayableCursor replayable,
            BlockingMode mode) {
        soleStatement = null;
        QueryResult result = state.executor.declareVolatileCursor(
                query,
                parameters,
                allowsNewColumns,
                replayable,
                statements.admitStatement(!query.isReadOnly(), mode),
                mode);
        state.mayGrow |= !result.getStatement().isReadOnly();
        return result;
    }

    /**
     * Runs an operation such as COPY, a step of an index build or SET CONSTRAINTS. It is certified, and neither replayed nor restarted.
     * An object that it returns, such as a {@code RowInserter}, may be used only inside later operations.
     */
    public <T extends @Nullable Object> T runOperation(Operation<T> operation, boolean isUpdate, BlockingMode mode) {
        RecordingTransaction current = state.enterStatement(isUpdate, mode);
        soleStatement = null;
        T result = state.executor.runAttempt(current, mode, () -> {
            T value = operation.run(current, state.context);
            if (isUpdate && state.context.client.getRowLockPolicy() == RowLockPolicy.WAIT) {
                state.context.getRowLocks().lockWritesOf(state.context.getAttempt());
            }
            return value;
        });
        if (isUpdate) {
            state.recordModification(current);
            state.mayGrow = true;
        }
        current.endStep(null, "it is a COPY or another utility command");
        statements.endStatement();
        return result;
    }

    /** As {@link #runOperation}, for an update that continues statement under the catalog of an earlier operation. */
    public <T extends @Nullable Object> T continueOperation(ContinuedStatement statement, Operation<T> operation) {
        RecordingTransaction current = requireNonNull(state.recording);
        current.setCatalogPinned(true);
        try {
            return runOperation(
                    (keyspace, context) ->
                            state.context.continueStatement(statement, () -> operation.run(keyspace, context)),
                    true,
                    BlockingMode.BLOCKING);
        } finally {
            current.setCatalogPinned(false);
        }
    }

    /** Returns a savepoint, which needs no release. */
    public TransactionSavepoint createSavepoint() {
        state.hasSavepoints = true;
        state.enlistSessionLocks();
        return new TransactionSavepoint(state.context, state.recording);
    }

    /** Undoes the writes made since savepoint, and rolls back the participants. What was read stays in the read set. */
    public void rollbackToSavepoint(TransactionSavepoint savepoint) {
        statements.endStatement();
        if (state.recording != null) {
            state.recording.rollbackToStep(savepoint.stepCount);
        }
        state.enlistSessionLocks();
        savepoint.restoreState(state.context, state.recording, RollbackCause.SAVEPOINT);
    }

    /** Lets the transaction, which has only read, outlive later ones of its connection. Those release the locks that it takes. */
    public void detach() {
        isDetached = true;
        state.context.forbidRowLocks();
        state.context.getSequences().freezeCurrentValues();
    }

    /** Ends the transaction and returns its result, unless its commit has to go through the order. */
    public @Nullable CommitResult tryCommitLocally() {
        if (preparation != null || state.needsOrder()) {
            return null;
        }
        CommitResult result = new CommitResult.ReadOnly(getSnapshotSeqno());
        complete(result);
        return result;
    }

    /** Call it before {@link #commit}, until the future is complete at once. The future never fails. */
    public CompletableFuture<Void> prepareCommit(BlockingMode mode) {
        return state.needsOrder() ? getPreparation().requestWatches(mode) : Futures.DONE;
    }

    /**
     * Commits without the retries of a {@link CommitLoop}, and ends the transaction unless it throws {@link WouldBlockException}. The
     * future yields {@link CommitResult.Success#seqno}, or fails with a {@link SqlException}. The transaction ends on the thread that
     * completes the future.
     */
    public CompletableFuture<Long> commit(BlockingMode mode) {
        if (tryCommitLocally() != null) {
            return CompletableFuture.completedFuture(getSnapshotSeqno());
        }
        CompletableFuture<Long> seqno = new CompletableFuture<>();
        Futures.whenDone(
                submit(false, mode),
                result -> {
                    complete(result);
                    if (result instanceof CommitResult.Success success) {
                        seqno.complete(success.seqno());
                    } else {
                        seqno.completeExceptionally(((CommitResult.Failure) result).error());
                    }
                },
                seqno::completeExceptionally);
        return seqno;
    }

    /** Ends the transaction without effect, unless it has ended or its commit is submitted. */
    public void rollback() {
        if (state.submitted == null) {
            complete(CommitResult.Discarded.ROLLED_BACK);
        }
    }

    private CommitPreparation getPreparation() {
        preparation = preparation != null ? preparation : new CommitPreparation(state);
        return preparation;
    }

    /** Submits the commit. Pass the result to {@link #complete}. With mayReexecute, {@link #tryReexecute} may follow an abort. */
    CompletableFuture<CommitResult> submit(boolean mayReexecute, BlockingMode mode) {
        return getPreparation().submit(mayReexecute, mode);
    }

    /** Ends the transaction with result, unless it has ended. */
    void complete(CommitResult result) {
        if (state.isEnded) {
            return;
        }
        state.isEnded = true;
        try {
            statements.endStatement();
            state.endExecution(result);
        } finally {
            if (!isDetached) {
                state.enlistSessionLocks();
                state.context.participants.releaseResources();
                state.context.participants.complete(result);
            }
        }
    }

    @Nullable
    SoleStatement findSoleStatement() {
        return soleStatement;
    }

    boolean isReexecutable() {
        return state.submitted != null && getPreparation().isReexecutable();
    }

    /** After a conflict, returns whether the schema has changed and the statements still have the same results. It can then be submitted again. */
    boolean tryReexecute() {
        if (!Reexecution.isNeededToCommit(requireNonNull(state.submitted), state.context, BlockingMode.BLOCKING)
                || !state.tryReexecute()) {
            return false;
        }
        preparation = null;
        state.gate.resetWait();
        return true;
    }

    /** Ends this aborted transaction, and returns the next attempt of its request, which has waited for waitedNanos so far. */
    Transaction beginSuccessor(long waitedNanos) {
        complete(CommitResult.Discarded.SUPERSEDED);
        Transaction successor = new Transaction(state.services, state.context.session, state.options);
        successor.state.gate.continueRequest(state.gate, waitedNanos);
        NameLookups lookups = state.context.participants.find(NameLookups.class);
        if (lookups != null) {
            successor.state.context.participants.add(lookups); // It reuses the parameters.
        }
        successor.beginAttemptAt(state.beginSeqno);
        return successor;
    }

    /** Returns null unless its commit has been built. */
    @Nullable
    RequestReceipt findReceipt() {
        return preparation == null ? null : preparation.receipt;
    }
}
