package dev.ordo.session.block;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.session.settings.Setting;
import dev.ordo.session.settings.SettingValues;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.transaction.ChainedCommit;
import dev.ordo.transaction.CommitLoop;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.RepeatableWork;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.retry.TransactionRequired;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction state. A session is always in a transaction: an implicit one, which ends with the simple
 * query or at Sync, or a block. The engine's transaction begins when a statement needs it.
 *
 * <pre>
 * IMPLICIT -- BEGIN --> IN_BLOCK -- error --> FAILED -- ROLLBACK TO --> IN_BLOCK
 * IN_BLOCK, FAILED -- COMMIT, ROLLBACK --> IMPLICIT
 * </pre>
 */
public final class TransactionBlock {
    /** The states, with their indicators in ReadyForQuery. */
    public enum State {
        IMPLICIT('I'),
        IN_BLOCK('T'),
        FAILED('E');

        public final char indicator;

        State(char indicator) {
            this.indicator = indicator;
        }
    }

    public final HeldResults heldResults;
    public final OutputGate output;
    public final SiteWaits waits;
    public final CommitReport commitReport = new CommitReport();
    public final SessionValueContext valueContext;

    private final SessionContext context;
    private final SessionObjects objects;
    private final Connection connection;
    private final Savepoints savepoints;

    /** The inputs that {@link #repeatableWork} retains. */
    private final MemoryAccount repeatableInputs;

    private State state = State.IMPLICIT;

    private @Nullable Transaction transaction;

    /** The values from which the options of {@link #transaction} were derived. */
    private @Nullable SettingValues appliedValues;

    /** The values with which the last statement started. */
    private SettingValues statementValues = SettingValues.DEFAULTS;

    /** Whether the transaction has updated or failed, which uses up a request id that was set for the session, below cluster version 5. */
    private boolean consumesRequestId;

    /** The error with which the last commit itself has failed, or null. */
    private @Nullable SqlException commitError;

    /** The access mode that AND CHAIN has passed to the block, or null. */
    private @Nullable Boolean chainedReadOnly;

    /** The table of a TRUNCATE that has changed nothing, and is the only statement of the block so far. */
    private @Nullable QualifiedName truncatedTable;

    /** The only work of the engine's transaction, if it can run again after a conflict at COMMIT. */
    private @Nullable RepeatableWork repeatableWork;

    /** Whether the engine's transaction is ending in the middle of the client's. */
    private boolean isEndingPart;

    /** Null unless an update is committing. */
    private @Nullable CommitLoop commitLoop;

    public TransactionBlock(SessionContext context, SessionObjects objects) {
        this.context = context;
        this.objects = objects;
        this.savepoints = new Savepoints(context);
        this.repeatableInputs = context.engine.openMemoryAccount();
        this.connection = context.engine.openConnection(context);
        this.heldResults = new HeldResults(context.writer, objects, context.settings);
        this.output = new OutputGate(context, this);
        this.waits = new SiteWaits(context, this, connection);
        this.valueContext = new SessionValueContext(context, this);
        context.requestIdListener = this::handleRequestIdChange;
    }

    private void handleRequestIdChange() {
        if (transaction != null && commitLoop == null) {
            appliedValues = null; // An exception handler or a move to a worker may undo the setting.
            transaction.setRequestIdInStatement(createOptions().requestId());
        }
    }

    public State getState() {
        return state;
    }

    /** Returns whether a block has begun or a statement has run. Parse alone opens nothing. */
    public boolean isOpen() {
        return state != State.IMPLICIT || commitLoop != null || (transaction != null && transaction.hasSnapshot());
    }

    @Nullable
    Transaction findTransaction() {
        return transaction;
    }

    public @Nullable Transaction findWritingTransaction() {
        return transaction != null && !hasSubmittedCommit() && transaction.hasWrites() ? transaction : null;
    }

    /** Returns whether the transaction has a snapshot, and its commit has not begun. */
    boolean isReadingSnapshot() {
        return transaction != null && !hasSubmittedCommit() && transaction.hasSnapshot();
    }

    /** Returns the catalog that the next statement sees: the transaction's, or the latest before its first statement. */
    public Catalog getCatalog() {
        Catalog catalog = transaction == null ? null : transaction.findCatalog();
        return catalog != null ? catalog : context.engine.getCatalog();
    }

    /** As {@link #getCatalog}, after {@link Transaction#refreshCatalog}. */
    public Catalog refreshCatalog(BlockingMode mode) {
        if (transaction != null) {
            transaction.refreshCatalog(mode);
        }
        return getCatalog();
    }

    public void recordParameterLabels(List<SqlType> types, @Nullable Object[] parameters, Catalog catalog) {
        connection.recordParameterLabels(types, parameters, catalog);
    }

    /** Returns whether a statement that starts now, and is the last of its request, is a transaction of its own. */
    public boolean canCommitInParts() {
        return state == State.IMPLICIT
                && (transaction == null || !transaction.hasSnapshot())
                && context.settings.getValues().get(Setting.REQUEST_ID).isEmpty();
    }

    public void recordInitialTruncation(DdlStatement.Truncate truncation) {
        if (truncation.tables().size() == 1
                && !truncation.cascade()
                && !truncation.restartIdentity()
                && !getTransaction().hasWrites()) {
            QualifiedName name = truncation.tables().getFirst();
            truncatedTable = new QualifiedName(name.schema(), name.name()); // The name in COPY has no ONLY.
        }
    }

    /** Returns whether the block has only truncated table, which was empty. A staged load checks that again at its end. */
    public boolean canStageLoadInBlock(QualifiedName table) {
        return state == State.IN_BLOCK
                && table.equals(truncatedTable)
                && savepoints.isEmpty()
                && context.settings.getValues().equals(statementValues)
                && statementValues.get(Setting.REQUEST_ID).isEmpty();
    }

    /** Runs operation as the first work of the engine's transaction. Call it on a worker. */
    public void runRepeatableOperation(RepeatableOperation operation) {
        operation.runIn(beginStatement());
        setRepeatableWork(operation, 0);
    }

    /** Unless it is null, work has the effect of all statements of the engine's transaction, and retains inputBytes. It may throw 53200. */
    public void setRepeatableWork(@Nullable RepeatableWork work, long inputBytes) {
        if (work != null || repeatableWork != null) {
            repeatableInputs.resize(inputBytes);
        }
        repeatableWork = work;
    }

    /** Returns the heap that the transaction holds outside the site's budget for transactions. */
    public long estimateBytes() {
        return savepoints.estimateBytes() + (transaction == null ? 0 : transaction.getUnreservedBytes());
    }

    public boolean isCommittingOrHoldingLocks() {
        return hasSubmittedCommit() || connection.holdsLocks();
    }

    private boolean hasSubmittedCommit() {
        return commitLoop != null && commitLoop.hasSubmitted();
    }

    public long getSavepointSequence() {
        return savepoints.getLastSequence();
    }

    /** Returns the engine's transaction, with the options that the settings give now. */
    public Transaction getTransaction() {
        Transaction current = transaction;
        if (current == null) {
            context.refreshIdentity();
            current = connection.beginTransaction(createOptions());
            context.requestIdScope.enlistTransaction(current);
            transaction = current;
        } else if (!context.settings.getValues().equals(appliedValues)) {
            current.setOptions(createOptions());
        }
        appliedValues = context.settings.getValues();
        return current;
    }

    /** As {@link #getTransaction}, to run a statement. */
    public Transaction beginStatement() {
        context.requestIdScope.beginStatement();
        statementValues = context.settings.getValues();
        truncatedTable = null;
        setRepeatableWork(null, 0);
        Transaction current = getTransaction();
        if (state != State.IMPLICIT) {
            current.expectUpdate();
        }
        return current;
    }

    /**
     * Runs query, which is read-only and ends its request, without a transaction if that is possible. Returns the number of rows that it
     * has written to output, or else -1. Unless it returns a count, the caller discards those rows.
     */
    public long tryAutocommitQuery(PreparedSql query, @Nullable Object[] parameters, RowOutput output) {
        TransactionOptions options = context.settings.getValues().getReadOptions();
        if (isOpen()
                || options.requestId() != null
                || context.hasProvisionalDefaults()
                || context.findExportClient() != null) {
            return -1;
        }
        if (transaction == null) {
            context.refreshIdentity();
        }
        if (!connection.mayRunAutocommitQuery(query, options)) {
            return -1;
        }
        context.checkInterrupted();
        try {
            return connection.runAutocommitQuery(
                    query, parameters, transaction == null ? 0 : transaction.getTimestamp(), output);
        } catch (TransactionRequired | SqlException | SnapshotExpiredException _) {
            return -1; // The transaction reports an error that recurs in it.
        }
    }

    /** Hands the engine's transaction, which has only read, to the caller. Later statements get a new one. */
    public Transaction detachTransaction() {
        Transaction detached = getTransaction();
        detached.detach();
        transaction = null;
        getTransaction(); // It releases the locks of detached.
        return detached;
    }

    /** Refuses a change of the settings that comes too late for the transaction that it is meant for. */
    public void endStatement() {
        if (transaction != null && (state == State.IN_BLOCK || transaction.hasWrites())) {
            getTransaction();
        }
    }

    private TransactionOptions createOptions() {
        SettingValues values = context.settings.getValues();
        String requestId = values.get(Setting.REQUEST_ID);
        return new TransactionOptions(
                values.getReadConsistency(),
                values.getMinSeqno(),
                requestId.isEmpty() ? null : requestId,
                context.settings.isTransactionReadOnly());
    }

    /** As {@link SessionContext#refreshDefaults}, unless the transaction has used the present ones. */
    public void refreshDefaults() {
        if (context.hasProvisionalDefaults() && !isReadingSnapshot() && savepoints.isEmpty()) {
            context.refreshDefaults();
        }
    }

    /** Throws if the block has failed, unless {@code statement} can end that state. */
    public void checkNotFailed(@Nullable SessionStatement statement) {
        if (state == State.FAILED
                && !(statement instanceof SessionStatement.Commit
                        || statement instanceof SessionStatement.Rollback
                        || statement instanceof SessionStatement.RollbackToSavepoint)) {
            throw new SqlException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    public void checkInBlock(String commandName) {
        if (state == State.IMPLICIT) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, commandName + " can only be used in transaction blocks");
        }
    }

    public void beginBlock() {
        state = State.IN_BLOCK;
        getTransaction(); // It fixes the value of now().
    }

    /** Begins the block of AND CHAIN, whose access mode is not one of the settings that an error undoes. */
    public void beginChainedBlock(boolean isReadOnly) {
        context.settings.setTransactionReadOnly(isReadOnly);
        chainedReadOnly = isReadOnly;
        beginBlock();
    }

    /** Lets later commits be submitted behind that of the implicit transaction, which is about to begin. Returns null if none may. */
    public @Nullable ChainLink tryBeginChain() {
        return state == State.IMPLICIT
                        && transaction != null
                        && commitLoop == null
                        && repeatableWork == null
                        && (context.procedureProgress == null || context.procedureProgress.start == null)
                        && !context.settings.hasUncommittedChanges()
                        && !context.hasProvisionalDefaults()
                ? ChainedCommit.tryBeginChain(transaction)
                : null;
    }

    /** Returns a transaction for a later request, which the caller ends. */
    public Transaction beginSeparateTransaction() {
        return connection.beginTransaction(createOptions());
    }

    /** Commits. Call it again after each suspension. If it throws {@link SqlException}, the transaction has ended. */
    public @Nullable Suspension commit(BlockingMode mode) {
        return commit(mode, true);
    }

    private @Nullable Suspension commit(BlockingMode mode, boolean repeatsStatements) {
        if (commitLoop == null) {
            checkRequestIdScope();
            objects.closeTransactionPortals();
            if (transaction == null || (!transaction.hasRunUpdate() && transaction.tryCommitLocally() != null)) {
                endTransaction(true);
                return null;
            }
            if (transaction.hasWrites()) {
                context.tracker.beginCommit();
            }
            commitLoop = createCommitLoop(transaction, repeatsStatements);
        }
        CommitLoop loop = commitLoop;
        try {
            CompletableFuture<?> wait = loop.run(mode);
            if (wait != null) {
                return new Suspension.Completion(wait);
            }
        } finally {
            RequestReceipt receipt = loop.findPossibleCommit();
            if (receipt != null) {
                commitReport.recordSubmission(receipt);
            } else if (loop.isUpdate()) {
                commitReport.reset();
            }
        }
        consumesRequestId |= loop.isUpdate();
        commitError = loop.hasResultOfCommit() && loop.getResult() instanceof CommitResult.Failure failure
                ? failure.error()
                : null;
        reportResult(loop.getResult());
        return null;
    }

    private void checkRequestIdScope() {
        try {
            context.requestIdScope.checkCommit(state != State.IMPLICIT, transaction);
        } catch (SqlException e) {
            if (state == State.IMPLICIT) {
                heldResults.retractLastResponse();
            }
            discardTransaction();
            throw e;
        }
    }

    private CommitLoop createCommitLoop(Transaction committing, boolean repeatsStatements) {
        boolean hasSameSettings = context.settings.getValues().equals(statementValues);
        if (repeatableWork != null && hasSameSettings) {
            return new CommitLoop(committing, repeatableWork);
        }
        return repeatsStatements
                ? CommitLoop.forStatements(committing, state == State.IMPLICIT && hasSameSettings)
                : new CommitLoop(committing, null);
    }

    /** Ends the transaction, and makes the held output agree with result. It throws the error of a failure. */
    private void reportResult(CommitResult result) {
        context.tracker.endCommit(result instanceof CommitResult.Success, result instanceof CommitResult.Replayed);
        if (result instanceof CommitResult.Failure failure) {
            if (state == State.IMPLICIT) {
                heldResults.retractLastResponse();
                consumesRequestId &= !isRetriedByDriver(failure.error());
            }
            if (failure instanceof CommitResult.Unknown) {
                heldResults.retractAllResults(); // It may commit through replay, with other results.
            }
            discardTransaction();
            throw failure.error();
        }
        consumesRequestId &= !(result instanceof CommitResult.Replayed replayed
                && replayed.outcome().leavesRequestId());
        try {
            heldResults.replaceReplayed(valueContext, context);
        } finally {
            endTransaction(true);
        }
    }

    /** As {@link #commit}, in the middle of a statement: the settings stay in effect, and a block continues. */
    public @Nullable Suspension commitPart(boolean isBlock, BlockingMode mode) {
        SessionSettings.Checkpoint settings = context.settings.createCheckpoint();
        isEndingPart = isBlock;
        try {
            Suspension suspension = commit(mode, false); // Its caller retries, with smaller parts.
            if (suspension == null) {
                commitReport.recordPartCommit();
            }
            return suspension;

        } finally {
            context.settings.restore(settings);
            isEndingPart = false;
        }
    }

    /** As {@link #rollback}, in the middle of a statement. */
    public void rollbackPart() {
        SessionSettings.Checkpoint settings = context.settings.createCheckpoint();
        rollback();
        context.settings.restore(settings);
    }

    public void rollback() {
        consumesRequestId |= transaction != null && transaction.hasRunUpdate();
        discardTransaction();
    }

    private void discardTransaction() {
        objects.closeTransactionPortals();
        if (commitLoop != null) {
            commitLoop.abandon();
        } else if (transaction != null) {
            transaction.rollback();
        }
        endTransaction(false);
    }

    /**
     * If {@code error} says that the request has committed, returns a future that completes when
     * all sites of the client show that commit. Returns null otherwise: a refusal at the commit has waited already.
     */
    public @Nullable CompletableFuture<?> confirmDuplicate(SqlException error) {
        return error.state() == SqlState.DUPLICATE_REQUEST && !error.equals(commitError)
                ? connection.awaitVisibility()
                : null;
    }

    /** Handles an error: an implicit transaction ends, and a block fails. */
    public void fail(SqlException error) {
        consumesRequestId = state != State.IMPLICIT || !isRetriedByDriver(error);
        if (state == State.IMPLICIT) {
            discardTransaction();
            return;
        }
        if (savepoints.isEmpty()) {
            Boolean isReadOnly = chainedReadOnly;
            rollback();
            if (isReadOnly != null) {
                context.settings.setTransactionReadOnly(isReadOnly);
                chainedReadOnly = isReadOnly;
            }
        } else if (transaction != null) {
            transaction.cancelStatement();
        }
        state = State.FAILED;
    }

    /** pgjdbc prepares the statement again and retries by itself after these errors, and so needs the request id. */
    private static boolean isRetriedByDriver(SqlException error) {
        return PreparedStatement.isResultTypeChange(error) || error.state() == SqlState.INVALID_SQL_STATEMENT_NAME;
    }

    private void endTransaction(boolean isCommit) {
        context.procedureProgress = null;
        truncatedTable = null;
        setRepeatableWork(null, 0);
        waits.endTransaction(isCommit);
        if (isEndingPart) {
            transaction = null;
            commitLoop = null;
            return;
        }
        // A request id that set_config() supplied after a read-only transaction had begun is for the next one.
        String requestId = transaction != null
                ? transaction.getOptions().requestId()
                : context.settings.getValues().get(Setting.REQUEST_ID);
        context.settings.endTransaction(isCommit);
        context.requestIdScope.endTransaction();
        // An update that is refused as overload, or a locking query that is rolled back, has written nothing.
        context.tracker.endTransaction(
                transaction != null && (transaction.hasRunUpdate() || (!isCommit && transaction.hasAttemptedUpdate())));

        if (consumesRequestId && requestId != null) {
            context.settings.consumeRequestId(requestId);
        }
        state = State.IMPLICIT;
        transaction = null;
        commitLoop = null;

        chainedReadOnly = null;
        consumesRequestId = false;
        savepoints.clear();
        heldResults.clear();
    }

    public void createSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        savepoints.addSavepoint(name, getTransaction());
    }

    public void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        context.settings.restoreAccessMode(savepoints.removeSavepoint(name).settings());
        if (transaction != null) {
            transaction.restoreReadOnlyMode(context.settings.isTransactionReadOnly());
        }
    }

    public void rollbackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        Savepoints.Entry savepoint = savepoints.truncateTo(name);
        objects.closePortalsSince(savepoint.sequence());
        context.settings.restoreValues(savepoint.settings());
        if (transaction != null) {
            transaction.restoreOptions(createOptions());
        }
        getTransaction().rollbackToSavepoint(savepoint.position());
        state = State.IN_BLOCK;
    }

    public void discardSequenceValues() {
        connection.discardSequenceValues();
    }

    /** Forgets {@code currval} and releases the session's advisory locks. */
    public void resetConnection() {
        connection.resetState();
    }

    public void close() {
        rollback();
        objects.closeAllPortals();
        objects.removeNamedStatements();
        connection.close();
    }
}
