package dev.ordo.session.command;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.QueryResult;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the transactions into which COMMIT and ROLLBACK split a CALL or DO. */
public final class ProcedureTransactions {
    private final ProcedureProgress progress = new ProcedureProgress();
    private final SessionContext context;
    private final TransactionBlock block;

    /** Whether the caller has changed settings before the call, in its transaction, so that a COMMIT or a ROLLBACK would undo them. */
    private final boolean hasLocalCallerSettings;

    private final boolean hasUncommittedCallerSettings;

    /** The execution whose transaction is ending, or null. */
    private @Nullable QueryResult endingResult;

    public ProcedureTransactions(SessionContext context, TransactionBlock block) {
        this.block = block;
        this.context = context;
        this.hasLocalCallerSettings = context.settings.hasLocalChanges();
        this.hasUncommittedCallerSettings = context.settings.hasUncommittedChanges();
    }

    public static boolean mayEndTransaction(PreparedSql sql) {
        return sql.getStatement() instanceof Statement.Call || sql.getStatement() instanceof Statement.Do;
    }

    public boolean hasEndedTransaction() {
        return endingResult != null || progress.start != null;
    }

    /**
     * Leaves the last transaction open, with its result in portal. Call it again after each suspension.
     *
     * @param executor runs the statement of portal, unless it returns a suspension
     */
    public @Nullable Suspension run(Portal portal, BlockingMode mode, Supplier<@Nullable Suspension> executor) {
        while (true) {
            if (endingResult == null) {
                context.procedureProgress = progress;
                Suspension suspension = executor.get();
                if (suspension != null || progress.end == null) {
                    progress.isComplete = suspension == null;
                    return suspension;
                }
                endingResult = (QueryResult) Objects.requireNonNull(portal.result);
                portal.result = null;
            }
            if (mode == BlockingMode.NON_BLOCKING) {
                return Suspension.WORKER;
            }
            QueryResult result = endingResult;
            Suspension suspension = endTransaction();
            if (suspension != null) {
                return suspension;
            }
            endingResult = null;
            if (progress.end == null) {
                // The repetition after a conflict has reached the end of the procedure instead.
                portal.setResult(Objects.requireNonNullElse(result.getReplayedResult(), result));
                return null;
            }
            result.close();
            block.commitReport.recordProcedureBoundary();
            progress.start = progress.end;
            if (block.output.tryReleaseFullOutput()) {
                return Suspension.OUTPUT;
            }
        }
    }

    private @Nullable Suspension endTransaction() {
        if (!progress.endsWithRollback()) {
            checkCallerSettingsRemain(hasLocalCallerSettings);
            block.commitReport.beginProcedureCommit();
            try {
                return block.commit(BlockingMode.BLOCKING);
            } catch (SqlException e) {
                // The repetition after a conflict may have reached ROLLBACK instead, and is then not submitted.
                if (e.state() != SqlState.SERIALIZATION_FAILURE || !progress.endsWithRollback()) {
                    throw e;
                }
            }
        }
        checkCallerSettingsRemain(hasUncommittedCallerSettings);
        block.rollback();
        return null;
    }

    /** Otherwise the rest of the procedure would run with another role, tenant or access mode than its caller has set. */
    private void checkCallerSettingsRemain(boolean wouldUndoSettings) {
        if (wouldUndoSettings && progress.start == null) {
            throw new SqlException(SqlState.INVALID_TRANSACTION_TERMINATION, "invalid transaction termination")
                    .withDetail("It would undo the settings that precede the call in its transaction.")
                    .withHint("Change them for the session, in a separate request.");
        }
    }
}
