package dev.ordo.session.command;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.CommandResult;
import dev.ordo.session.portal.Portal;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the transactions into which a {@link SchemaChangeDriver} splits a DDL statement. */
public final class OnlineSchemaChange {

    private final SchemaChangeDriver driver;
    private final SessionContext context;
    private final TransactionBlock block;
    private final long startNanos = System.nanoTime();

    private RepeatableDdl currentStep;

    /** The later steps queue only after a conflict, so that the builds of different tables run in parallel. */
    private boolean isQueued = true;

    private boolean isCommitting;

    private OnlineSchemaChange(SchemaChangeDriver driver, SessionContext context, TransactionBlock block) {
        this.driver = driver;
        this.context = context;
        this.block = block;
        this.currentStep = new RepeatableDdl(context, false);
    }

    /** Returns null if {@code sql}, which is alone in its transaction, always runs as a single one. */
    public static @Nullable OnlineSchemaChange create(PreparedSql sql, SessionContext context, TransactionBlock block) {
        SchemaChangeDriver driver = createDriver(sql);
        return driver == null ? null : new OnlineSchemaChange(driver, context, block);
    }

    /** Returns null unless sql is DDL that the session repeats after a conflict. */
    public static @Nullable SchemaChangeDriver createDriver(PreparedSql sql) {
        return sql.isDdl()
                ? SchemaChangeDriver.create(new ParsedStatement(sql.getStatement(), sql.getText(), 0, 0))
                : null;
    }

    /** Runs the remaining steps, and sets the result of {@code portal}. Call it again after each suspension. */
    public @Nullable Suspension run(Portal portal, BlockingMode mode) {
        for (String step = driver.getNextStatement(); step != null; step = driver.getNextStatement()) {
            try {
                Suspension suspension = runStep(step, mode);
                if (suspension != null) {
                    return suspension;
                }
            } catch (SqlException e) {
                boolean isLockConflict = RowLockParticipant.isLockConflict(e);
                if (isCommitting && e.state() == SqlState.SERIALIZATION_FAILURE && !isLockConflict) {
                    currentStep.findTicket().recordConflict();
                }
                if (isCommitting
                        && e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                        && !SchemaChangeDriver.isFinalTag(currentStep.getCommandTag())) {
                    RequestReceipt.markStatementAborted(e);
                }
                isCommitting = false;
                block.rollbackPart();
                if (driver.isBlockedByOtherChange(e)) {
                    checkLockTimeout(e);
                    currentStep = new RepeatableDdl(context, false);
                    return Suspension.createOverloadDelay();
                }
                if (isLockConflict
                        && !driver.hasPendingChange()
                        && !RetryPolicy.AUTOCOMMIT_STATEMENT.allowsRetry(
                                currentStep.getAttemptCountOnCatalog(), System.nanoTime() - startNanos)) {
                    throw e;
                }
                driver.handleError(e);
                if (e.state() == SqlState.QUERY_CANCELED) {
                    // The steps that undo the change must not be interrupted in turn.
                    context.clearCancelRequest();
                    context.endStatement();
                } else if (e.state() == SqlState.INSUFFICIENT_RESOURCES) {
                    return Suspension.createOverloadDelay();
                }
            }
        }
        portal.result = new CommandResult(driver.getResult());
        return null;
    }

    private void checkLockTimeout(SqlException obstacle) {
        long timeoutNanos = context.getLockTimeoutNanos();
        if (timeoutNanos > 0 && System.nanoTime() - startNanos >= timeoutNanos) {
            throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout: " + obstacle.getMessage());
        }
    }

    private @Nullable Suspension runStep(String step, BlockingMode mode) {
        if (!isCommitting) {
            Suspension suspension =
                    isQueued ? block.waits.awaitSchemaChangeTurn(currentStep.findTicket()) : block.waits.awaitSite();
            if (suspension != null || mode == BlockingMode.NON_BLOCKING) {
                return suspension != null ? suspension : Suspension.WORKER;
            }
            currentStep.runAttempt(List.of(step), block.beginStatement());
            block.setRepeatableWork(currentStep, 0);
            isCommitting = true;
        }
        Suspension suspension = block.commitPart(false, mode);
        if (suspension == null) {
            isCommitting = false;
            driver.handleCommit(currentStep.getCommandTag());
            currentStep = new RepeatableDdl(context, false);
            isQueued = false;
        }
        return suspension;
    }
}
