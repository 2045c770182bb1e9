package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Runs a DDL statement outside a transaction block: it repeats one that conflicts, and turns an index
 * build or a validation into a series of small transactions. It does no I/O: the session runs each {@link #getNextStatement} as a transaction of
 * its own and reports the outcome, until there is none left.
 */
public final class SchemaChangeDriver {
    /** The statement that removes the changes whose session has died. Any role may run it. */
    public static final String CANCEL_EXPIRED_STATEMENT = "SCHEMA CHANGE CANCEL EXPIRED";

    static final String COMPLETE_TAG = "SCHEMA CHANGE COMPLETE";

    private static final String PENDING_TAG_PREFIX = "SCHEMA CHANGE PENDING ";
    private static final String START_PREFIX = "SCHEMA CHANGE START ";
    private static final int INITIAL_ROW_COUNT = 1000;
    private static final int MAX_ROW_COUNT = 10_000;
    private static final int MAX_CONSECUTIVE_FAILURES = 100;
    /** Enough for a schema change at each site at once. Each attempt may rewrite a table. */
    private static final int MAX_SINGLE_TRANSACTION_ATTEMPTS = 16;

    private enum Phase {
        SINGLE_TRANSACTION,
        START,
        START_ONLINE,
        STEP,
        FINISH,
        CANCEL,
        DONE
    }

    private final String statementText;
    private final String commandTag;
    private Phase phase;
    private int changeOid;
    private boolean hasRestarted;
    private int rowCount = INITIAL_ROW_COUNT;
    private int consecutiveFailureCount;
    private @Nullable SqlException error;

    private SchemaChangeDriver(String statementText, DdlStatement statement) {
        this.phase = SchemaChangeCommands.findOnlineTarget(statement) != null ? Phase.START : Phase.SINGLE_TRANSACTION;
        this.statementText = statementText;
        this.commandTag = DdlExecutor.getCommandTag(statement);
    }

    /** Returns a driver for {@code parsed}, or null if the session runs it as it runs any statement. */
    public static @Nullable SchemaChangeDriver create(ParsedStatement parsed) {
        return switch (parsed.statement()) {
            case DdlStatement.Maintenance _,
                    DdlStatement.CreateTableAs _,
                    DdlStatement.Refresh _,
                    DdlStatement.StartSchemaChange _,
                    DdlStatement.AdvanceSchemaChange _ -> null;
            case DdlStatement statement -> new SchemaChangeDriver(parsed.text(), statement);
            default -> null;
        };
    }

    /** Returns the client's statement in text, which is that of a SCHEMA CHANGE START. */
    static String removeStartPrefix(String text) {
        return text.replaceFirst("^" + START_PREFIX + "(ONLINE )?", "");
    }

    static String formatPendingTag(int changeOid) {
        return PENDING_TAG_PREFIX + changeOid;
    }

    /** Returns the statement to run and commit next, or null when the change has succeeded or failed. */
    public @Nullable String getNextStatement() {
        return switch (phase) {
            case SINGLE_TRANSACTION -> statementText;
            case START -> START_PREFIX + statementText;
            case START_ONLINE -> START_PREFIX + "ONLINE " + statementText;
            case STEP -> "SCHEMA CHANGE STEP " + changeOid + " ROWS " + rowCount;
            case FINISH -> "SCHEMA CHANGE FINISH " + changeOid;
            case CANCEL -> "SCHEMA CHANGE CANCEL " + changeOid;
            case DONE -> null;
        };
    }

    /** Returns whether the change is complete once a statement with tag has committed. */
    public static boolean isFinalTag(String tag) {
        return !tag.startsWith(PENDING_TAG_PREFIX) && !tag.equals(COMPLETE_TAG);
    }

    /** Reports that the statement has committed with {@code tag}. */
    public void handleCommit(String tag) {
        consecutiveFailureCount = 0;
        if (tag.startsWith(PENDING_TAG_PREFIX)) {
            changeOid = Integer.parseInt(tag.substring(PENDING_TAG_PREFIX.length()));
            rowCount = phase == Phase.STEP ? Math.min(MAX_ROW_COUNT, rowCount + rowCount / 2 + 1) : rowCount;
            phase = Phase.STEP;
        } else {
            phase = tag.equals(COMPLETE_TAG) ? Phase.FINISH : Phase.DONE;
        }
    }

    /** Returns whether a step has committed, which a failure must undo. */
    public boolean hasPendingChange() {
        return changeOid != 0;
    }

    /** Returns whether failure only means that another online change of the table must end first. Repeat the statement then. */
    public boolean isBlockedByOtherChange(SqlException failure) {
        return (phase == Phase.START || phase == Phase.START_ONLINE)
                && failure.state() == SqlState.OBJECT_IN_USE
                && failure.getMessage().startsWith(SchemaChangeCommands.IN_PROGRESS_PREFIX);
    }

    /** Reports that the statement or its commit has failed. */
    public void handleError(SqlException failure) {
        if (isRetryable(failure)
                && ++consecutiveFailureCount
                        < (phase == Phase.SINGLE_TRANSACTION
                                ? MAX_SINGLE_TRANSACTION_ATTEMPTS
                                : MAX_CONSECUTIVE_FAILURES)) {
            phase = phase == Phase.START ? Phase.START_ONLINE : phase;
            rowCount = Math.max(1, rowCount / 4);
        } else if (phase == Phase.FINISH
                && failure.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                && !hasRestarted) {
            hasRestarted = true; // The finalization of an upgrade has reset the progress.
            phase = Phase.STEP;
        } else if (phase == Phase.CANCEL) {
            phase = Phase.DONE; // The change expires.
        } else {
            error = phase == Phase.SINGLE_TRANSACTION ? failure : failure.withPosition(0);
            consecutiveFailureCount = 0;
            phase = changeOid == 0 ? Phase.DONE : Phase.CANCEL;
        }
    }

    private boolean isRetryable(SqlException failure) {
        return failure.state() == SqlState.SERIALIZATION_FAILURE
                || failure.state() == SqlState.INSUFFICIENT_RESOURCES
                || (failure.state() == SqlState.OUT_OF_MEMORY && phase == Phase.START)
                || (failure.state() == SqlState.PROGRAM_LIMIT_EXCEEDED
                        && (phase == Phase.START || (phase == Phase.STEP && rowCount > 1)));
    }

    /** Returns the tag for the client's statement, or throws its error. Call it when no statement is left. */
    public String getResult() {
        if (error != null) {
            throw error;
        }
        return commandTag;
    }
}
