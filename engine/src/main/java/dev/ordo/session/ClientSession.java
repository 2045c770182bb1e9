package dev.ordo.session;

import dev.ordo.changestream.pgoutput.ChangeSender;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.command.CopyCommands;
import dev.ordo.session.command.ProcedureTransactions;
import dev.ordo.session.command.SessionCommands;
import dev.ordo.session.command.StatementPreparer;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.retry.StatementSuspension;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's session, with a method for each frontend message. Responses and errors go to the {@link
 * ResponseWriter}. No method blocks, except {@code resume(true)}: an operation that has to wait leaves a {@link
 * #getSuspension suspension}, and must be resumed to completion before the next one. One thread at a time uses a
 * session.
 */
public final class ClientSession implements AutoCloseable {
    /** An operation. It is called again after each suspension, and after {@link WouldBlockException}. */
    @FunctionalInterface
    private interface Operation {
        @Nullable
        Suspension run(BlockingMode mode);
    }

    /** Throws {@code error} once {@code condition} has completed, or else the error with which that failed. */
    private record DelayedError(SqlException error, CompletableFuture<?> condition) implements Operation {
        @Override
        public Suspension run(BlockingMode mode) {
            if (!condition.isDone()) {
                return new Suspension.Completion(condition);
            }
            throw condition.isCompletedExceptionally() && condition.exceptionNow() instanceof SqlException failure
                    ? failure
                    : error;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientSession.class);

    private static final Set<SqlState> SITE_REFUSALS = Set.of(
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.READ_ONLY_SQL_TRANSACTION,
            SqlState.DISK_FULL,
            SqlState.STATEMENT_COMPLETION_UNKNOWN);

    private final SessionContext context;
    private final ResponseWriter writer;
    private final SessionObjects objects;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final CopyCommands copyCommands;
    private final PortalRunner runner;
    private final PreparationMessages preparation;

    /** Null unless this is a replication connection. */
    private final @Nullable ReplicationCommands replication;

    private final Operation syncOperation = this::endRequest;

    /** Null until the client first sends a request behind an update. */
    private @Nullable CommitPipeline pipeline;

    /** Whether another request had begun to arrive behind the current one. */
    private boolean hasNextRequest;

    private @Nullable Operation suspendedOperation;
    private @Nullable Suspension suspension;

    /** Whether the current operation ends with ReadyForQuery, even after an error. */
    private boolean endsRequest;

    /** Null except during {@link #refuseMessage}. */
    private @Nullable SqlException refusal;

    private boolean isSkippingUntilSync;
    private boolean isBetweenRequests;
    /** Whether the last request got an error that another site would not have given. */
    private boolean wasRefused;

    ClientSession(SessionContext context, LongAdder statementCount, boolean isReplication) {
        this.context = context;
        this.writer = context.writer;
        this.objects = context.objects;
        this.block = new TransactionBlock(context, objects);
        this.preparer = new StatementPreparer(context, objects, block);
        this.copyCommands = new CopyCommands(context, block, preparer);
        SessionCommands commands = new SessionCommands(context, objects, block, preparer, copyCommands);
        this.runner = new PortalRunner(context, block, commands, statementCount);
        this.preparation = new PreparationMessages(context, block, preparer, runner.boundQueries);
        context.isReplication = isReplication;
        this.replication = isReplication ? new ReplicationCommands(context, block) : null;
    }

    /** Handles Query. */
    public void query(String text) {
        objects.removeStatement("");
        objects.closePortal("");
        ReplicationCommands commands = replication;
        if (commands != null && commands.beginQuery(text)) {
            startWithText(text, true, mode -> {
                Suspension pending = commands.run(text, mode);
                return pending != null ? pending : endRequest(mode);
            });
            return;
        }
        SimpleQuery query = new SimpleQuery(text, context, block, preparer, runner);
        startWithText(text, true, mode -> {
            Suspension pending = query.run(mode);
            return pending != null ? pending : endRequest(mode);
        });
    }

    /** Handles Parse. An OID of 0 leaves the parameter's type to be inferred. */
    public void parse(String statementName, String text, int[] parameterOids) {
        if (statementName.isEmpty()) {
            objects.removeStatement("");
        }
        startWithText(text, false, mode -> preparation.parse(statementName, text, parameterOids, mode));
    }

    /** Handles Bind. isFollowedByExecute ignores Describe, and may be false if that message has not arrived. */
    public void bind(BindMessage message, boolean isFollowedByExecute) {
        start(false, mode -> preparation.bind(message, isFollowedByExecute, mode));
    }

    /** Handles Describe of a prepared statement. */
    public void describeStatement(String statementName) {
        start(false, _ -> {
            preparation.describeStatement(statementName);
            return null;
        });
    }

    /** Handles Describe of a portal. */
    public void describePortal(String portalName) {
        start(false, _ -> {
            preparation.describePortal(portalName);
            return null;
        });
    }

    /** Handles Execute. {@code isFollowedBySync} ignores Close, and may be false if the next message has not arrived. */
    public void execute(String portalName, long maxRowCount, boolean isFollowedBySync, PipelineEnd pipelineEnd) {
        runner.pipelineEnd = pipelineEnd;
        try {
            Portal portal = objects.getPortal(portalName);
            portal.isLastOfRequest = isFollowedBySync;
            start(false, mode -> runner.run(portal, maxRowCount, mode));
        } catch (SqlException e) {
            rejectMessage(e, false);
        }
    }

    /** As {@link PipelineEnd#ofStatement}, for a prepared statement. */
    public @Nullable PipelineEnd findPipelineEnd(String statementName) {
        return PipelineEnd.ofCommand(objects.getStatement(statementName).command());
    }

    /** Returns whether the portal is executed differently if Sync follows, and its client need not await a response first. */
    public boolean dependsOnNextMessage(String portalName) {
        PreparedStatement statement = objects.getPortal(portalName).statement;
        return block.canCommitInParts()
                && (statement.command() instanceof SessionStatement.DeclareCursor
                        || (statement.sql() != null
                                && (statement.sql().isDdl()
                                        || ProcedureTransactions.mayEndTransaction(statement.sql()))));
    }

    /** Handles Close of a prepared statement. */
    public void closeStatement(String statementName) {
        start(false, _ -> {
            objects.removeStatement(statementName);
            block.heldResults.writeCloseComplete();
            return null;
        });
    }

    /** Handles Close of a portal. */
    public void closePortal(String portalName) {
        start(false, _ -> {
            objects.closePortal(portalName);
            block.heldResults.writeCloseComplete();
            return null;
        });
    }

    /** Handles Flush. The results so far become received. */
    public void flush() {
        block.output.releaseOutput();
    }

    /** Handles Sync. It also completes the start-up, as it reports the settings and writes ReadyForQuery. */
    public void sync() {
        isSkippingUntilSync = false;
        start(true, syncOperation);
    }

    /** Notes that more input has arrived behind the Query or Sync that is handled next. */
    public void expectNextRequest() {
        hasNextRequest = true;
    }

    /** Returns null unless the client has sent a request behind an update. */
    public @Nullable CommitPipeline findPipeline() {
        return pipeline;
    }

    /** Returns whether the next request in the input has been submitted by the pipeline, and needs {@link #answerSubmittedRequest}. */
    public boolean hasSubmittedRequest() {
        return pipeline != null && pipeline.hasSubmittedRequest();
    }

    /** Handles that request in place of its messages. If it has not committed, they remain to be handled. */
    public void answerSubmittedRequest() {
        CommitPipeline submitted = Objects.requireNonNull(pipeline);
        start(true, _ -> submitted.answerRequest(this::writeReadyForQuery));
    }

    /** Handles CopyData while {@link #isCopyingIn}. It copies the bytes. */
    public void copyData(byte[] data, int offset, int length) {
        context.setWorking(false); // It restarts the idle time.

        context.checkInterrupted();
        if (copyCommands.getLoad().append(data, offset, length)) {
            resume(false);
        }
    }

    /** Handles CopyDone while {@link #isCopyingIn}. */
    public void copyDone() {
        copyCommands.getLoad().completeInput();
        resume(false);
    }

    /** Handles CopyFail while {@link #isCopyingIn}. */
    public void copyFail(String reason) {
        fail(new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason));
    }

    /** Reports that a message is invalid; {@code expectsReadyForQuery} if no Sync follows it. */
    public void rejectMessage(SqlException error, boolean expectsReadyForQuery) {
        if (!isCopyingIn()) {
            endsRequest = expectsReadyForQuery;
        }
        fail(error);
    }

    /** Returns why the last operation is incomplete, or null. */
    public @Nullable Suspension getSuspension() {
        return suspension;
    }

    /** Continues the suspended operation, if there is one. */
    public void resume(boolean mayBlock) {
        Operation operation = suspendedOperation;
        suspendedOperation = null;
        suspension = null;
        if (operation != null) {
            run(operation, mayBlock ? BlockingMode.BLOCKING : BlockingMode.NON_BLOCKING);
        }
    }

    /** Returns whether the suspended operation may fail for lack of a worker: it has no effect yet, and releases nothing. */
    public boolean isRefusable() {
        return replication == null
                && !copyCommands.isLoading()
                && !runner.hasStartedWork()
                && !block.isCommittingOrHoldingLocks();
    }

    /** Fails the suspended operation, which {@link #isRefusable}. */
    public void refuseOperation(SqlException error) {
        fail(error);
    }

    /** Returns whether the next statement would begin the work of a transaction, so that nothing is lost if it waits or fails. */
    public boolean isBeforeFirstStatement() {
        return replication == null && !isSkippingUntilSync && !isCopyingIn() && block.waits.isBeforeFirstStatement();
    }

    /** Runs dispatch, which passes a Query or a Bind to this session. That fails with error, before its statement has run. */
    public void refuseMessage(Runnable dispatch, SqlException error) {
        refusal = error;
        try {
            dispatch.run();
        } finally {
            refusal = null;
        }
    }

    /** Counts a wait of waitNanos for a thread towards the bound on the next answer. The session must not have begun to commit. */
    public void countQueueWait(long waitNanos) {
        block.waits.countQueueWait(waitNanos);
    }

    /** Returns the running change stream, or null. It takes the client's messages while the session is suspended. */
    public @Nullable ChangeSender getChangeSender() {
        return replication == null ? null : replication.getSender();
    }

    /** Returns whether the session expects the data of COPY FROM STDIN. */
    public boolean isCopyingIn() {
        return suspension instanceof Suspension.Input;
    }

    /** Returns whether an error has occurred in the extended protocol, so that messages up to Sync are dropped. */
    public boolean isSkippingUntilSync() {
        return isSkippingUntilSync;
    }

    /** Returns whether the open transaction has written, or is loading rows. */
    public boolean isUpdating() {
        return block.findWritingTransaction() != null || isCopyingIn();
    }

    /** Returns whether most of the recent transactions were updates, whatever their outcome. */
    public boolean runsMostlyUpdates() {
        return context.tracker.transactionMix.isMostlyUpdates();
    }

    /** Returns whether the prepared statement {@code statementName} reads rows and cannot write. */
    public boolean isQuery(String statementName) {
        PreparedSql sql = objects.getStatement(statementName).sql();
        return sql != null && sql.isReadOnly();
    }

    /** Returns whether the prepared statement {@code statementName} reads or writes rows, and changes neither the schema nor the session. */
    public boolean isDataStatement(String statementName) {
        PreparedStatement statement = objects.getStatement(statementName);
        return statement.command() == null
                && statement.sql() != null
                && !statement.sql().isDdl();
    }

    /** Returns whether the last request is answered and no transaction is open. */
    public boolean isIdle() {
        return isBetweenRequests && !block.isOpen() && !hasSubmittedRequest();
    }

    /** Returns whether a site that cannot serve should end the session now. A session that isOlderThanFault needs no refusal first. */
    public boolean isEvictable(boolean isOlderThanFault) {
        return ((isBetweenRequests && wasRefused) || (isOlderThanFault && isIdle()))
                && context.settings.getValues().getReadConsistency() != ReadConsistency.STALE;
    }

    /** Returns how long the session may now wait for its client to send or to read, or 0 for no limit. */
    public long getIdleTimeoutNanos() {
        return getChangeSender() != null
                ? ChangeSender.CONSUMER_TIMEOUT_NANOS
                : context.settings.getValues().getIdleTimeoutNanos(block.isOpen());
    }

    /** Returns the fatal error for the expiry of {@link #getIdleTimeoutNanos}. */
    public SqlException createIdleTimeoutError() {
        return block.isOpen()
                ? new SqlException(
                        SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                        "terminating connection due to idle-in-transaction timeout")
                : new SqlException(SqlState.IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout");
    }

    /** Returns the error with which to end the connection because of cause. It is 40003 if a commit is not acknowledged yet. */
    public SqlException convertFatalError(SqlException cause) {
        if (pipeline != null && !block.commitReport.isUnacknowledged()) {
            pipeline.reportSubmission();
        }
        return block.commitReport.convertError(cause, true);
    }

    /** Returns whether the session has submitted a commit, and has yet to finish the response that reports it. */
    public boolean isReportingCommit() {
        return block.commitReport.isUnacknowledged();
    }

    /** Notes that all received messages are handled. */
    public void recordEndOfInput() {
        block.waits.expireBarrier();
    }

    /** Cancels the running statement. A commit that was submitted is not affected. Thread-safe. */
    public void cancel() {
        cancel(new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    }

    /** As {@link #cancel()}, with error for the statement. */
    public void cancel(SqlException error) {
        context.requestCancel(error);
    }

    /** Rolls back the open transaction and releases the session's resources. */
    @Override
    public void close() {
        if (replication != null) {
            replication.close();
        }
        if (pipeline != null) {
            pipeline.discardRequests();
        }
        copyCommands.endLoad();
        block.close();
        context.memory.releaseText();
        context.memory.releaseValues();
        context.engine.getSessions().unregister(context.activity);
    }

    /** Reports what the session holds, with bufferBytes of its connection. The site may then terminate a session. */
    public void reportMemory(long bufferBytes) {
        Portal running = runner.getRunningPortal();
        long simpleQueryBytes = running == null || objects.containsPortal(running) ? 0 : running.estimateBytes();
        context.memory.reportBytes(bufferBytes
                + simpleQueryBytes
                + (pipeline == null ? 0 : pipeline.getByteCount())
                + objects.estimateBytes()
                + block.estimateBytes()
                + context.settings.getByteCount());
    }

    private void startWithText(String text, boolean operationEndsRequest, Operation operation) {
        try {
            context.memory.reserveText(text);
        } catch (SqlException e) {
            rejectMessage(e, operationEndsRequest);
            return;
        }
        start(operationEndsRequest, operation);
    }

    private void start(boolean operationEndsRequest, Operation operation) {
        if (isBetweenRequests) {
            isBetweenRequests = false;
            wasRefused = false;
            context.activity.isActive = true;
            context.clearCancelRequest();
        }
        endsRequest = operationEndsRequest;
        if (refusal != null) {
            fail(refusal);
            return;
        }
        run(operation, BlockingMode.NON_BLOCKING);
    }

    private void run(Operation operation, BlockingMode mode) {
        context.setWorking(true);
        context.reportWait(null);
        try {
            suspension = operation.run(mode);
        } catch (WouldBlockException e) {
            suspension = Suspension.WORKER;
        } catch (StatementSuspension e) {
            suspension = new Suspension.Completion(e.future);
        } catch (SqlException e) {
            CompletableFuture<?> visibility = operation instanceof DelayedError ? null : block.confirmDuplicate(e);
            if (visibility != null) {
                run(new DelayedError(e, visibility), mode);
                return;
            }
            fail(e);
        } catch (StackOverflowError e) {
            fail(new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded"));
        } catch (RuntimeException e) {
            LOGGER.error("internal error in the session of user {}", context.getUserName(), e);
            fail(new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + e, e));
        }
        if (suspension != null) {
            suspendedOperation = operation;
        } else {
            context.memory.releaseText();
            if (block.output.tryReleaseFullOutput()) {
                suspension = Suspension.OUTPUT;
            }
        }
        context.setWorking(suspension instanceof Suspension.Completion || suspension instanceof Suspension.Worker);
        if (suspension != null) {
            context.reportWait(
                    switch (suspension) {
                        case Suspension.Completion _ ->
                            Objects.requireNonNullElse(context.activity.waitEvent, SessionActivity.WaitEvent.ORDER);
                        case Suspension.Input _ -> SessionActivity.WaitEvent.CLIENT_READ;
                        case Suspension.Output _ -> SessionActivity.WaitEvent.CLIENT_WRITE;
                        case Suspension.Worker _ -> null;
                    });
        }
    }

    private @Nullable Suspension endRequest(BlockingMode mode) {
        ChainLink link = hasNextRequest ? block.tryBeginChain() : null;
        hasNextRequest = false;
        if (link != null) {
            pipeline = pipeline != null ? pipeline : new CommitPipeline(context, block, runner.statementCount);
            pipeline.beginChain(link);
        }
        Suspension pending = block.getState() == TransactionBlock.State.IMPLICIT ? block.commit(mode) : null;
        if (pending == null) {
            pending = block.waits.awaitCleanup();
        }
        if (pending == null) {
            writeReadyForQuery();
        }
        return pending;
    }

    private void fail(SqlException cause) {
        SqlException error = block.commitReport.convertError(context.explainCancellation(cause), false);
        block.commitReport.recordError(error);
        wasRefused = SITE_REFUSALS.contains(error.state());
        suspension = null;
        suspendedOperation = null;
        Portal failed = runner.getRunningPortal();
        runner.endPortal(true);
        if (failed != null && PreparedStatement.isResultTypeChange(error)) {
            failed.retractBindComplete(writer);
        }
        context.tracker.countError(error);
        context.memory.releaseText();
        copyCommands.abort(error);
        if (replication != null) {
            replication.handleError();
        }
        context.clearCancelRequest();
        if (failed != null && failed.statement.command() instanceof SessionStatement.Commit) {
            block.rollback(); // A COMMIT ends its block, whatever its outcome.
        }
        block.fail(error);
        writer.writeError(error);
        if (endsRequest) {
            writeReadyForQuery();
        } else {
            isSkippingUntilSync = true;
            block.output.releaseOutput();
        }
    }

    private void writeReadyForQuery() {
        context.reportChangedSettings();
        writer.writeReadyForQuery(block.getState().indicator);
        block.output.releaseOutput();
        block.commitReport.endRequest();
        isBetweenRequests = true;
        hasNextRequest = false;
        if (pipeline != null) {
            pipeline.endRequest();
        }
        preparation.endRequest();
        context.tracker.endRequest(block.getState().indicator);
    }
}
