package dev.ordo.session;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.command.OnlineSchemaChange;
import dev.ordo.session.command.ProcedureTransactions;
import dev.ordo.session.command.SessionCommands;
import dev.ordo.session.command.StatementPreparer;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.FetchResult;
import dev.ordo.session.portal.LockingCursors;
import dev.ordo.session.portal.Portal;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.record.QueryResult;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Executes portals and writes their results. It runs one Execute message, or one simple statement, at a time. */
final class PortalRunner {
    private static final int INTERRUPT_CHECK_INTERVAL_ROWS = 256;

    /** A row on its way out exists as values, and in a buffer that is copied when it grows. */
    private static final int OUTPUT_COPY_COUNT = 4;

    /** COPY TO also holds it as a field, and as a message in which escapes can double it. */
    private static final int ENCODED_OUTPUT_COPY_COUNT = 8;

    final BoundQueries boundQueries;
    private final SessionContext context;
    private final ResponseWriter writer;
    private final TransactionBlock block;
    private final SessionCommands commands;
    final LongAdder statementCount;

    /** The position from which the running portal's response is still held. */
    private long responseStart;

    /** That of the next portal. */
    PipelineEnd pipelineEnd = PipelineEnd.OPEN;

    private @Nullable Portal runningPortal;
    private @Nullable OnlineSchemaChange schemaChange;
    private @Nullable ProcedureTransactions procedure;

    PortalRunner(SessionContext context, TransactionBlock block, SessionCommands commands, LongAdder statementCount) {
        this.boundQueries = new BoundQueries(context.objects, block);
        this.context = context;
        this.writer = context.writer;
        this.block = block;
        this.commands = commands;
        this.statementCount = statementCount;
    }

    /** Writes up to {@code maxRowCount} rows of {@code portal}. Call it again after each suspension. */
    @Nullable
    Suspension run(Portal portal, long maxRowCount, BlockingMode mode) {
        if (portal.statement.isEmpty()) {
            writer.writeEmptyQueryResponse();
            return null;
        }
        if (runningPortal == null) {
            block.checkNotFailed(portal.statement.command());
            portal.checkNotFailed();
            context.hasSentTransactionEnd = false;
            Suspension opening = boundQueries.openOtherQueries(portal, mode);
            if (opening != null) {
                return opening;
            }
            boolean resumesRows = !portal.isComplete
                    && (portal.result instanceof QueryResult || portal.result instanceof FetchResult);
            Suspension siteWait = resumesRows ? block.waits.awaitFetch(portal) : null;
            if (siteWait != null) {
                return siteWait;
            }
            begin(portal);
        }
        if (portal.result == null && mode == BlockingMode.NON_BLOCKING && tryAutocommitQuery(portal, maxRowCount)) {
            endPortal(false);
            return null;
        }
        Suspension suspension = portal.result == null ? start(portal, maxRowCount, mode) : null;
        if (suspension == null) {
            suspension = writeRows(portal, maxRowCount, mode);
        }
        if (suspension == null) {
            endPortal(false);
        }
        return suspension;
    }

    @Nullable
    Portal getRunningPortal() {
        return runningPortal;
    }

    /** Returns whether the running portal has a result, or is a schema change of several transactions. */
    boolean hasStartedWork() {
        return schemaChange != null
                || (procedure != null && procedure.hasEndedTransaction())
                || (runningPortal != null && runningPortal.result != null);
    }

    /** Ends the execution of the running portal, if there is one. */
    void endPortal(boolean hasFailed) {
        Portal portal = runningPortal;
        if (portal != null) {
            long rowCount = portal.columns == null && portal.result instanceof QueryResult result
                    ? result.getRowCount()
                    : portal.rowCount;
            context.tracker.endStatement(portal.statement, rowCount, hasFailed);
            if (hasFailed) {
                portal.markFailed();
            }
        }
        runningPortal = null;
        context.fetchDemand = null;
        context.isStatementAlone = false;
        schemaChange = null;
        procedure = null;
        context.endStatement();
    }

    private void begin(Portal portal) {
        if (portal.isComplete && portal.columns == null) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already been run");
        }
        if (portal.result != null) {
            block.output.markResultsReceived();
        }
        portal.isAloneInTransaction = portal.isLastOfRequest && block.canCommitInParts();
        context.isStatementAlone = portal.isAloneInTransaction;
        context.hasSentTransactionEnd = hasSentTransactionEnd(portal);
        runningPortal = portal;
        context.procedureProgress = null;
        block.commitReport.reset();
        context.tracker.beginStatement(portal.statement);
        statementCount.increment();
        portal.earlierRowCount += portal.rowCount;
        portal.rowCount = 0;
        responseStart = writer.getPosition();
        context.beginStatement();
    }

    /** Only a sole statement can run again after its commit has met a row lock, so in a longer transaction those that must wait reserve their rows. */
    private boolean hasSentTransactionEnd(Portal portal) {
        if (context.getRowLockPolicy() == RowLockPolicy.WAIT) {
            return portal.isLastOfRequest && !block.isOpen();
        }
        return pipelineEnd == PipelineEnd.COMMIT
                || (pipelineEnd == PipelineEnd.SYNC && block.getState() == TransactionBlock.State.IMPLICIT)
                || portal.statement.command() instanceof SessionStatement.Commit;
    }

    /** Returns whether portal has completed without a transaction. If not, it has written nothing. */
    private boolean tryAutocommitQuery(Portal portal, long maxRowCount) {
        if (!portal.isLastOfRequest || !portal.statement.isPlainQuery() || portal.copyEncoder != null) {
            return false;
        }
        AutocommitOutput output = new AutocommitOutput(context.settings.getValues(), writer, portal.formats);
        try {
            long rowCount = block.tryAutocommitQuery(requireNonNull(portal.statement.sql()), portal.parameters, output);
            if (rowCount >= 0 && rowCount <= maxRowCount) {
                if (rowCount == maxRowCount) {
                    writer.writePortalSuspended();
                } else {
                    writer.writeSelectComplete(rowCount);
                }
                portal.rowCount = rowCount;
                portal.isComplete = true;
            }
        } finally {
            if (!portal.isComplete) {
                output.discardRows();
            }
        }
        return portal.isComplete;
    }

    private @Nullable Suspension start(Portal portal, long maxRowCount, BlockingMode mode) {
        SessionStatement command = portal.statement.command();
        if (command != null) {
            Suspension suspension = commands.execute(command, portal, mode);
            // A commit moves the output as it replaces results, and COPY releases it.
            responseStart = writer.getPosition();
            if (suspension != null || portal.result != null) {
                return suspension;
            }
        }
        PreparedSql sql = requireNonNull(portal.statement.sql());
        if (schemaChange == null && portal.isAloneInTransaction) {
            schemaChange = OnlineSchemaChange.create(sql, context, block);
        }
        if (schemaChange != null) {
            return schemaChange.run(portal, mode);
        }
        if (portal.isAloneInTransaction && ProcedureTransactions.mayEndTransaction(sql)) {
            procedure = procedure != null ? procedure : new ProcedureTransactions(context, block);
            return procedure.run(portal, mode, () -> executeWhenReady(sql, portal, maxRowCount, mode));
        }
        return executeWhenReady(sql, portal, maxRowCount, mode);
    }

    private @Nullable Suspension executeWhenReady(PreparedSql sql, Portal portal, long maxRowCount, BlockingMode mode) {
        Suspension suspension = portal.schemaChangeTicket == null
                ? block.waits.awaitSite()
                : block.waits.awaitSchemaChangeTurn(portal.schemaChangeTicket);
        if (suspension == null) {
            context.checkInterrupted();
            executeSql(sql, portal, maxRowCount, mode);
        }
        return suspension;
    }

    private void executeSql(PreparedSql sql, Portal portal, long maxRowCount, BlockingMode mode) {
        boolean isFirstStatement = !block.getTransaction().hasSnapshot();
        boolean isDescribed = portal.descriptionStart >= 0;
        portal.allowsNewColumns &=
                !isDescribed || (portal.descriptionEnd == responseStart && writer.isHeld(portal.descriptionStart));
        try {
            startResult(sql, portal, maxRowCount, mode);
        } catch (SqlException e) {
            throw StatementPreparer.shiftPosition(e, portal.statement.positionOffset());
        }

        if (isFirstStatement && sql.getStatement() instanceof DdlStatement.Truncate truncation) {
            block.recordInitialTruncation(truncation);
        }

        List<ResultColumn> columns = portal.columns;
        if (isDescribed && portal.allowsNewColumns && columns != null && !columns.equals(sql.getColumns())) {
            writer.replace(portal.descriptionStart, responseStart, () -> {
                writer.writeRowDescription(columns, portal.formats);
                responseStart = writer.getPosition();
            });
        }
    }

    private void startResult(PreparedSql sql, Portal portal, long maxRowCount, BlockingMode mode) {
        Transaction transaction = block.beginStatement();
        boolean endsTransaction = portal.isLastOfRequest && block.getState() == TransactionBlock.State.IMPLICIT;
        if (endsTransaction || !LockingCursors.mayExceedRowCount(sql, maxRowCount)) {
            portal.setResult(transaction.executeOrSuspend(sql, portal.parameters, portal.allowsNewColumns, mode));
            return;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        // Only a query that will be suspended needs row versions, whose plan cannot be replayed.
        QueryResult result = LockingCursors.reservesForEachFetch(sql, transaction)
                ? null
                : transaction.tryExecuteWithoutEffects(sql, portal.parameters, portal.allowsNewColumns, mode);
        if (result != null && result.isBuffered() && result.getRowCount() <= maxRowCount) {
            portal.setResult(result);
            return;
        }
        if (result != null) {
            result.close();
            portal.replayableCursor = result.isBuffered() ? transaction.createReplayableCursor(result) : null;
        }
        LockingCursors.openCursor(portal, transaction, mode);
        block.output.markResultsReceived(); // Replay cannot replace the rows of a cursor.
        if (!portal.allowsNewColumns) {
            sql.checkColumns(requireNonNull(portal.columns));
        }
    }

    private @Nullable Suspension writeRows(Portal portal, long maxRowCount, BlockingMode mode) {
        if (portal.isStreaming && mode == BlockingMode.NON_BLOCKING) {
            return Suspension.WORKER;
        }
        Suspension earlierReservation = block.output.reserveHeldRows(responseStart, mode);
        if (earlierReservation != null) {
            return earlierReservation;
        }
        context.fetchDemand = LockingCursors.beginFetch(portal, maxRowCount);
        StatementResult result = requireNonNull(portal.result);
        while (portal.columns == null || portal.rowCount < maxRowCount) {
            @Nullable Object[] row = portal.isComplete ? null : portal.nextRow(context.settings);
            if (row == null) {
                complete(portal, result, maxRowCount);
                return null;
            }
            if (portal.isStreaming) {
                int copyCount = portal.copyEncoder != null ? ENCODED_OUTPUT_COPY_COUNT : OUTPUT_COPY_COUNT;
                context.memory.reserveValue(copyCount * HeapEstimates.estimateRowBytes(row));
            }
            if (portal.copyEncoder != null) {
                portal.copyEncoder.writeRow(row, block.valueContext);
            } else if (portal.columns != null) {
                writer.writeDataRow(portal.columns, portal.formats, row, block.valueContext);
            }
            if (++portal.rowCount % INTERRUPT_CHECK_INTERVAL_ROWS == 0) {
                context.checkInterrupted();
            }
            Suspension reservation = block.output.reserveHeldRows(responseStart, mode);
            if (reservation != null) {
                return reservation;
            }
            if (block.output.tryReleaseFullOutput()) {
                responseStart = writer.getPosition();
                return Suspension.OUTPUT;
            }
        }
        block.endStatement();
        writer.writePortalSuspended();
        if (portal.earlierRowCount == 0 && result instanceof QueryResult rows && rows.isExhausted()) {
            block.heldResults.add(
                    portal, maxRowCount, responseStart); // It counts as received once the portal is resumed.
        } else {
            block.output.markResultsReceived();
        }
        return null;
    }

    private void complete(Portal portal, StatementResult result, long maxRowCount) {
        String tag = result.getCommandTag();
        portal.close();
        portal.isComplete = true;
        block.endStatement();
        if (portal.copyEncoder != null) {
            portal.copyEncoder.writeTrailer();
            writer.writeCopyDone();
            responseStart = writer.getPosition();
            tag = "COPY " + portal.rowCount;
        } else if (portal.earlierRowCount > 0 && tag.startsWith("SELECT ")) {
            tag = "SELECT " + portal.rowCount;
        }
        writer.writeCommandComplete(tag);
        block.heldResults.add(portal, maxRowCount, responseStart);
        // The result of a procedure stays held until its last transaction has committed, which may take a repetition.
        boolean awaitsCommit = procedure != null && block.findWritingTransaction() != null;
        if (!awaitsCommit && block.commitReport.recordCompletion()) {
            block.output.releaseOutput(); // A fatal error discards held output.
        }
    }
}
