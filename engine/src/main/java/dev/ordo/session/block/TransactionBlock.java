package dev.ordo.session.block;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.session.ClientSession;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.session.settings.Setting;
import dev.ordo.session.settings.SettingValues;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.StatementRetry;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    private record Savepoint(
            String name,
            long sequence,
            long cumulativeBytes,
            int engineSavepoint,
            int lockCount,
            SessionSettings.Checkpoint settings,
            DeferredConstraints.Modes constraintModes) {}

    private static final int MAX_SAVEPOINT_COUNT = 100_000;
    private static final int SAVEPOINT_BYTES = 200;

    public final HeldResults heldResults;
    public final CommitReport commitReport = new CommitReport();
    public final SessionValueContext valueContext;

    private final SessionContext context;
    private final SessionObjects objects;
    private final Connection connection;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private State state = State.IMPLICIT;
    private long savepointSequence;
    private @Nullable Transaction transaction;

    /** The values from which the options of {@link #transaction} were derived. */
    private SettingValues appliedValues = SettingValues.DEFAULTS;

    /** The values with which the last statement started. */
    private SettingValues statementValues = SettingValues.DEFAULTS;

    /** Whether the transaction has updated or failed, which uses up the request id. */
    private boolean consumesRequestId;

    /** The access mode that AND CHAIN has passed to the block, or null. */
    private @Nullable Boolean chainedReadOnly;

    /** The table of a TRUNCATE that has changed nothing, and is the only statement of the block so far. */
    private @Nullable QualifiedName truncatedTable;

    /** The only work of the engine's transaction, if it can run again after a conflict at COMMIT. */
    private @Nullable RepeatableOperation repeatableOperation;

    /** Null unless the engine's transaction began with a schema change that the session can repeat. */
    private SchemaChangeQueue.@Nullable Ticket schemaChangeTicket;

    /** Whether the engine's transaction is ending in the middle of the client's. */
    private boolean isEndingPart;

    private @Nullable CompletableFuture<Long> outcome;
    private @Nullable StatementRetry retry;

    public TransactionBlock(SessionContext context, SessionObjects objects) {
        this.context = context;
        this.objects = objects;
        this.connection = context.engine.openConnection(context);
        this.heldResults = new HeldResults(context.writer, objects, context.settings);
        this.valueContext = new SessionValueContext(context, this);
    }

    public State getState() {
        return state;
    }

    /** Returns whether a block has begun or a statement has run. Parse alone opens nothing. */
    public boolean isOpen() {
        return state != State.IMPLICIT || outcome != null || (transaction != null && transaction.hasSnapshot());
    }

    public @Nullable Transaction findWritingTransaction() {
        return transaction != null && outcome == null && transaction.hasWrites() ? transaction : null;
    }

    /** Returns whether the transaction has a snapshot, and its commit has not begun. */
    boolean isReadingSnapshot() {
        return transaction != null && outcome == null && transaction.hasSnapshot();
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
            truncatedTable = truncation.tables().getFirst();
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
        operation.runAttempt(beginStatement());
        setRepeatableOperation(operation);
    }

    /** Unless it is null, operation has the effect of all work of the engine's transaction. */
    public void setRepeatableOperation(@Nullable RepeatableOperation operation) {
        if (repeatableOperation != null) {
            repeatableOperation.releaseMemory();
        }
        repeatableOperation = operation;
    }

    /** Returns the heap that the transaction holds outside the site's budget for transactions. */
    public long estimateBytes() {
        return getSavepointBytes() + (transaction == null ? 0 : transaction.getUnreservedBytes());
    }

    private long getSavepointBytes() {
        return savepoints.isEmpty() ? 0 : savepoints.getLast().cumulativeBytes();
    }

    public boolean isCommittingOrHoldingLocks() {
        return outcome != null || connection.holdsLocks();
    }

    public long getSavepointSequence() {
        return savepointSequence;
    }

    /** Returns the engine's transaction, with the options that the settings give now. */
    public Transaction getTransaction() {
        Transaction current = transaction;
        if (current == null) {
            current = connection.beginTransaction(createOptions());
            transaction = current;
        } else if (!context.settings.getValues().equals(appliedValues)) {
            current.setOptions(createOptions());
        }
        appliedValues = context.settings.getValues();
        return current;
    }

    /** As {@link #getTransaction}, to run a statement. */
    public Transaction beginStatement() {
        statementValues = context.settings.getValues();
        truncatedTable = null;
        setRepeatableOperation(null);
        Transaction current = getTransaction();
        if (state != State.IMPLICIT) {
            current.expectUpdate();
        }
        return current;
    }

    /** Hands the engine's transaction, which has only read, to the caller. Later statements get a new one. */
    public Transaction detachTransaction() {
        Transaction detached = getTransaction();
        transaction = null;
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

    /** Returns null if the next statement can run, or fail, now. */
    public @Nullable Suspension awaitSite() {
        return awaitSite(getTransaction());
    }

    /** Returns null if the schema change with ticket may begin an attempt now, and the site is ready. The transaction's end takes it out of the queue. */
    public @Nullable Suspension awaitSchemaChangeTurn(SchemaChangeQueue.Ticket ticket) {
        schemaChangeTicket = ticket;
        CompletableFuture<Void> turn = ticket.awaitTurn();
        if (turn.isDone()) {
            return awaitSite(); // The client's attachment may have expired in the queue.
        }
        context.checkInterrupted();
        return new Suspension.Completion(turn);
    }

    /** Returns null if more rows of cursor, which has started, may be sent now. */
    public @Nullable Suspension awaitFetch(Portal cursor) {
        Transaction owner = cursor.ownTransaction != null ? cursor.ownTransaction : getTransaction();
        Suspension suspension = awaitSite(owner);
        if (suspension == null) {
            if (cursor.ownTransaction != null) {
                owner.markResultsReceived(); // Each FETCH has its own bound on waits.
            }
            owner.checkFetchAllowed();
        }
        return suspension;
    }

    /** Notes that the session waits for its client, whose next message may follow any number of other commits. */
    public void expireBarrier() {
        if (transaction != null) {
            transaction.expireBarrier();
        }
    }

    /** Returns null once other sessions can take the advisory locks that this one has released. */
    public @Nullable Suspension awaitLockRelease() {
        CompletableFuture<?> release = connection.awaitLockRelease();
        return release.isDone() ? null : new Suspension.Completion(release);
    }

    /** Returns null once {@link Connection#awaitSequenceSkips} is complete. */
    public @Nullable Suspension awaitSequenceSkips() {
        CompletableFuture<?> skips = connection.awaitSequenceSkips();
        return skips.isDone() ? null : new Suspension.Completion(skips);
    }

    private @Nullable Suspension awaitSite(Transaction waiter) {
        CompletableFuture<Void> ready = waiter.awaitReady();
        return ready.isDone() ? null : new Suspension.Completion(ready);
    }

    /** Makes the results so far final: replay must reproduce them. */
    public void markResultsReceived() {
        heldResults.clear();
        if (transaction != null) {
            transaction.markResultsReceived();
        }
    }

    /** Allows the output so far to be sent. */
    public void releaseOutput() {
        markResultsReceived();
        context.writer.release();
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

    /** Commits. Call it again after each suspension. If it throws {@link SqlException}, the transaction has ended. */
    public @Nullable Suspension commit(BlockingMode mode) {
        return commit(mode, true);
    }

    private @Nullable Suspension commit(BlockingMode mode, boolean allowsRetry) {
        if (outcome == null) {
            objects.closeTransactionPortals();
            if (transaction == null) {
                endTransaction(true);
                return null;
            }
            consumesRequestId |= transaction.hasRunUpdate();
            if (transaction.hasWrites()) {
                context.tracker.beginCommit();
            }
            CompletableFuture<Void> turn = awaitOtherSites(transaction);
            CompletableFuture<Void> preparation = turn.isDone() ? transaction.prepareCommit(mode) : turn;
            if (!preparation.isDone()) {
                return new Suspension.Completion(preparation);
            }
            boolean isUpdate = transaction.hasRunUpdate() || transaction.hasWrites();
            outcome = transaction.commit(mode);
            if (isUpdate) {
                commitReport.recordSubmission();
            }
        }
        if (!outcome.isDone()) {
            return new Suspension.Completion(outcome);
        }
        if (outcome.isCompletedExceptionally()) {
            commitReport.reset();
        }
        RepeatableOperation operation = repeatableOperation;
        if (operation != null
                && operation.canRetry()
                && isConflict(outcome)
                && context.settings.getValues().equals(statementValues)) {
            if (mode == BlockingMode.NON_BLOCKING) {
                return Suspension.WORKER;
            }
            Suspension turn = repeatOperation(operation);
            return turn != null ? turn : commit(mode);
        }
        if (allowsRetry && canRetry(outcome)) {
            if (mode == BlockingMode.NON_BLOCKING) {
                return Suspension.WORKER;
            }
            Suspension turn = awaitRetryTurn();
            if (turn != null) {
                return turn;
            }
            if (!isConflict(outcome) || startRetry()) {
                return commit(mode);
            }
        }
        if (allowsRetry && isConflict(outcome) && transaction != null && transaction.mayRepeatAfterAbort()) {
            if (mode == BlockingMode.NON_BLOCKING) {
                return Suspension.WORKER;
            }
            if (transaction.tryRepeatAfterAbort()) {
                outcome = null;
                return Suspension.WORKER;
            }
        }
        context.tracker.endCommit(
                !outcome.isCompletedExceptionally(),
                !outcome.isCompletedExceptionally() && connection.wasReplayed(outcome.resultNow()));
        if (outcome.isCompletedExceptionally()) {
            Throwable failure = outcome.exceptionNow();

            if (state == State.IMPLICIT) {
                heldResults.retractLastResponse();
                consumesRequestId &= !(failure instanceof SqlException error && isRetriedByDriver(error));
            }
            if (!(failure instanceof SqlException error) || error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                heldResults.retractAllResults(); // It may commit through replay, with other results.
            }
            discardTransaction();
            throw failure instanceof SqlException error ? error : new IllegalStateException(failure);
        }
        consumesRequestId &= !connection.hasLeftRequestId(outcome.resultNow());
        try {
            if (retry != null) {
                retry.replaceHeldResult();
            }
            heldResults.replaceReplayed(valueContext, context);
        } finally {
            endTransaction(true);
        }
        return null;
    }

    /** Returns null once the aborted transaction has a successor, or a new outcome. */
    private @Nullable Suspension repeatOperation(RepeatableOperation operation) {
        try {
            Suspension turn = operation.awaitTurn();
            if (turn != null) {
                return turn;
            }
            Transaction aborted = Objects.requireNonNull(transaction);
            Transaction attempt = connection.beginTransaction(aborted.getOptions());
            attempt.continueRequest(aborted, 0);
            transaction = attempt;
            outcome = null;
            operation.runAttempt(attempt);
        } catch (SqlException e) {
            outcome = CompletableFuture.failedFuture(e);
            setRepeatableOperation(null);
        }
        return null;
    }

    private static boolean isConflict(CompletableFuture<Long> completed) {
        return completed.isCompletedExceptionally()
                && completed.exceptionNow() instanceof SqlException error
                && error.state() == SqlState.SERIALIZATION_FAILURE;
    }

    private boolean canRetry(CompletableFuture<Long> completed) {
        return state == State.IMPLICIT
                && isConflict(completed)
                && transaction != null
                && transaction.findRetry() != null
                && context.settings.getValues().equals(statementValues);
    }

    /** That a statement such as setval changes the schema is known only after its first attempt has run. */
    private CompletableFuture<Void> awaitOtherSites(Transaction attempt) {
        StatementRetry first = state == State.IMPLICIT && retry == null ? attempt.findRetry() : null;
        SchemaChangeQueue.Ticket ticket = first == null ? null : first.findTicket();
        return ticket == null ? Futures.DONE : ticket.awaitOtherSites();
    }

    /** Returns null if the aborted transaction's retry may begin now, or an interruption has replaced its outcome. */
    private @Nullable Suspension awaitRetryTurn() {
        retry = retry != null
                ? retry
                : Objects.requireNonNull(Objects.requireNonNull(transaction).findRetry());
        SchemaChangeQueue.Ticket ticket = retry.findTicket();
        if (ticket == null) {
            return null;
        }
        ticket.recordConflict();
        try {
            return awaitSchemaChangeTurn(ticket);
        } catch (SqlException e) {
            outcome = CompletableFuture.failedFuture(e);
            return null;
        }
    }

    /** Returns whether the aborted transaction has a successor, or a new outcome. */
    private boolean startRetry() {
        Transaction aborted = Objects.requireNonNull(transaction);
        try {
            Transaction attempt = Objects.requireNonNull(retry).startAttempt(aborted);
            if (attempt == null) {
                return false;
            }
            consumesRequestId = false; // The commit of attempt decides that anew.
            transaction = attempt;
            outcome = null;
        } catch (SqlException e) {
            outcome = CompletableFuture.failedFuture(e);
        }
        return true;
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
        if (transaction != null) {
            transaction.rollback();
        }
        endTransaction(false);
    }

    /**
     * If {@code error} says at the first statement that the request has committed, returns a future that completes when
     * all sites of the client show that commit. Returns null otherwise: a refusal at the commit has waited already.
     */
    public @Nullable CompletableFuture<?> confirmDuplicate(SqlException error) {
        return transaction != null && error.state() == SqlState.DUPLICATE_REQUEST ? connection.awaitVisibility() : null;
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
        }
        state = State.FAILED;
    }

    /** pgjdbc prepares the statement again and retries by itself after these errors, and so needs the request id. */
    private static boolean isRetriedByDriver(SqlException error) {
        return ClientSession.isResultTypeChange(error) || error.state() == SqlState.INVALID_SQL_STATEMENT_NAME;
    }

    private void endTransaction(boolean isCommit) {
        truncatedTable = null;
        setRepeatableOperation(null);
        if (schemaChangeTicket != null) {
            schemaChangeTicket.leaveQueue(isCommit);
            schemaChangeTicket = null;
        }
        if (isEndingPart) {
            transaction = null;
            outcome = null;
            return;
        }
        // A request id that set_config() supplied after a read-only transaction had begun is for the next one.
        String requestId = transaction != null
                ? transaction.getOptions().requestId()
                : context.settings.getValues().get(Setting.REQUEST_ID);
        context.settings.endTransaction(isCommit);
        context.tracker.endTransaction();
        connection.releaseTransactionLocks(0);
        if (consumesRequestId && requestId != null) {
            context.settings.consumeRequestId(requestId);
        }
        state = State.IMPLICIT;
        transaction = null;
        outcome = null;
        retry = null;
        chainedReadOnly = null;
        consumesRequestId = false;
        savepoints.clear();
        heldResults.clear();
    }

    public void createSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        if (savepoints.size() >= MAX_SAVEPOINT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the transaction exceeds maxSavepointCount=" + MAX_SAVEPOINT_COUNT);
        }
        SessionSettings.Checkpoint settings = context.settings.createCheckpoint();
        boolean sharesSettings =
                !savepoints.isEmpty() && savepoints.getLast().settings().equals(settings);
        long cumulativeBytes = getSavepointBytes()
                + SAVEPOINT_BYTES
                + (sharesSettings
                        ? 0
                        : settings.current().getByteCount() + settings.session().getByteCount());
        context.memory.checkLimit("savepoints", cumulativeBytes);
        savepoints.add(new Savepoint(
                name,
                ++savepointSequence,
                cumulativeBytes,
                getTransaction().createSavepoint(),
                connection.getTransactionLockCount(),
                settings,
                getTransaction().getConstraintModes()));
    }

    public void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        List<Savepoint> released = savepoints.subList(findSavepointIndex(name), savepoints.size());
        context.settings.restoreAccessMode(released.getFirst().settings());
        released.clear();
        if (transaction != null) {
            transaction.restoreReadOnlyMode(context.settings.isTransactionReadOnly());
        }
    }

    public void rollbackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        savepoints.subList(findSavepointIndex(name) + 1, savepoints.size()).clear();
        Savepoint savepoint = savepoints.getLast();
        objects.closePortalsSince(savepoint.sequence());
        context.settings.restoreValues(savepoint.settings());
        if (transaction != null) {
            transaction.restoreOptions(createOptions());
        }
        getTransaction().rollbackToSavepoint(savepoint.engineSavepoint());
        connection.releaseTransactionLocks(savepoint.lockCount());
        getTransaction().restoreConstraintModes(savepoint.constraintModes());
        state = State.IN_BLOCK;
    }

    private int findSavepointIndex(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new SqlException(
                SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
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
