package dev.ordo.session.command;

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
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.record.QueryResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the transactions into which a {@link SchemaChangeDriver} splits a DDL statement. */
public final class OnlineSchemaChange {

    private final SchemaChangeDriver driver;
    private final SessionContext context;
    private final TransactionBlock block;
    private final long startNanos = System.nanoTime();

    /** That of the current step. */
    private SchemaChangeRetry retry;

    /** The later steps queue only after a conflict, so that the builds of different tables run in parallel. */
    private boolean isQueued = true;

    /** The result of the step that is committing. */
    private @Nullable QueryResult stepResult;

    private OnlineSchemaChange(SchemaChangeDriver driver, SessionContext context, TransactionBlock block) {
        this.driver = driver;
        this.context = context;
        this.block = block;
        this.retry = new SchemaChangeRetry(context.engine);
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
                boolean hasLostAtCommit = stepResult != null && e.state() == SqlState.SERIALIZATION_FAILURE;
                stepResult = null;
                block.rollbackPart();
                if (hasLostAtCommit) {
                    retry.ticket.recordConflict();
                }
                if (hasLostAtCommit && retry.canRetry()) {
                    isQueued = true;
                    continue;
                }
                if (driver.isBlockedByOtherChange(e)) {
                    checkLockTimeout(e);
                    retry = new SchemaChangeRetry(context.engine);
                    return Suspension.createOverloadDelay();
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
        QueryResult result = stepResult;
        if (result == null) {
            Suspension suspension = isQueued ? block.awaitSchemaChangeTurn(retry.ticket) : block.awaitSite();
            if (suspension != null || mode == BlockingMode.NON_BLOCKING) {
                return suspension != null ? suspension : Suspension.WORKER;
            }
            context.checkInterrupted();
            Transaction transaction = block.beginStatement();
            result = transaction.execute(transaction.prepare(step, List.of(), mode), Portal.NO_PARAMETERS, mode);
            stepResult = result;
            retry.recordAttempt(transaction);
        }
        Suspension suspension = block.commitPart(false, mode);
        if (suspension == null) {
            stepResult = null;
            retry = new SchemaChangeRetry(context.engine);
            isQueued = false;
            QueryResult replayed = result.getReplayedResult();
            driver.handleCommit((replayed != null ? replayed : result).getCommandTag());
        }
        return suspension;
    }
}
