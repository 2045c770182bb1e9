package dev.ordo.session.portal;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.session.copy.CopyRowEncoder;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.ReplayableCursor;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and the state of its execution. A cursor is a named portal. */
public final class Portal {
    public static final @Nullable Object[] NO_PARAMETERS = {};

    /** An open scan holds its last row again, as a block, as bytes and as values. */
    private static final int OPEN_SCAN_FACTOR = 4;

    /** Null if the statement has no result set. */
    public @Nullable List<ResultColumn> columns;

    public final Formats formats;

    /** The number of savepoints that the session had created before this portal. */
    final long savepointSequence;

    /** EXECUTE replaces the statement and the parameters by those that it names. */
    public PreparedStatement statement;

    public @Nullable Object[] parameters;

    /** Null until the statement has started. */
    public @Nullable StatementResult result;

    /** Whether pulling a row from {@link #result} may block. */
    public boolean isStreaming;

    /** Set if the rows are sent as COPY data. */
    public @Nullable CopyRowEncoder copyEncoder;

    /** The rows sent by earlier Execute messages. */
    public long earlierRowCount;

    /** The rows sent by the current Execute message. */
    public long rowCount;

    public boolean isComplete;

    /** Set if each row of {@link #result} ends with the versions of the rows that it locks in this transaction. */
    @Nullable
    Predicate<Object> rowVersionCheck;

    /** Set if {@link #result} is a locking cursor whose query has also run as a plain statement. */
    public @Nullable ReplayableCursor replayableCursor;

    /** The size of the plan, if no prepared statement accounts for it. */
    long statementBytes;

    private final long parameterBytes;

    /** The read-only transaction of a cursor WITH HOLD, which lasts until the cursor is closed. */
    public @Nullable Transaction ownTransaction;

    /** The settings with which a cursor WITH HOLD was declared. */
    public SessionSettings.@Nullable Checkpoint declaredSettings;

    /** The cursor from which this FETCH or MOVE takes rows. */
    public @Nullable Portal fetchedCursor;

    /** Why the portal can return no more rows, or null. */
    public @Nullable SqlException failure;

    /** Whether the client learns the statement's columns only from a description of this portal. */
    public boolean allowsNewColumns;

    /** The position of the portal's RowDescription in the output, or -1. */
    public long descriptionStart = -1;

    public long descriptionEnd;

    /** The position of the portal's BindComplete in the output. */
    private long bindResponseStart;

    /** The end of that message and of the descriptions that directly follow it, or -1. */
    private long bindResponseEnd = -1;

    /** Whether the request ends after this statement, so that no later one shares its implicit transaction. */
    public boolean isLastOfRequest;

    /** The rows that the running fetch has asked for. */
    long fetchDemand;

    /** Whether its scan is yet to learn of {@link #fetchDemand}. */
    boolean isFetchDemandDue;

    /** Whether the statement was, when it began, the only one of its transaction. */
    public boolean isAloneInTransaction;

    /** Null unless the statement is DDL, and the first of several that may make up its transaction. */
    public SchemaChangeQueue.@Nullable Ticket schemaChangeTicket;

    public Portal(
            PreparedStatement statement,
            @Nullable Object[] parameters,
            @Nullable List<ResultColumn> columns,
            Formats formats,
            long savepointSequence) {
        this.statement = statement;
        this.parameters = parameters;
        this.parameterBytes = HeapEstimates.estimateRowBytes(parameters);
        this.columns = columns;
        this.formats = formats;
        this.savepointSequence = savepointSequence;
    }

    public void writeBindComplete(ResponseWriter writer) {
        bindResponseStart = writer.getPosition();
        writer.writeBindComplete();
        bindResponseEnd = writer.getPosition();
    }

    /** Makes the next error that of Bind, unless another response has followed. A driver may prepare a statement again only after such an error. */
    public void retractBindComplete(ResponseWriter writer) {
        if (bindResponseEnd == writer.getPosition() && writer.isHeld(bindResponseStart)) {
            writer.truncate(bindResponseStart);
        }
    }

    /** Writes the RowDescription of a portal that has columns. */
    public void writeDescription(ResponseWriter writer) {
        allowsNewColumns &= descriptionStart < 0;
        descriptionStart = writer.getPosition();
        writer.writeRowDescription(requireNonNull(columns), formats);
        descriptionEnd = writer.getPosition();
        bindResponseEnd = bindResponseEnd == descriptionStart ? descriptionEnd : -1;
    }

    public long estimateBytes() {
        return statementBytes
                + parameterBytes
                + (result instanceof QueryResult rows
                        ? (isStreaming ? OPEN_SCAN_FACTOR : 1) * rows.getBufferedBytes()
                        : 0);
    }

    public void setResult(QueryResult queryResult) {
        result = queryResult;
        columns = columns == null ? null : queryResult.getColumns();
        isStreaming = !queryResult.isBuffered();
    }

    /** Returns the next row of {@link #result}, computed with {@link #declaredSettings} if there are any. */
    public @Nullable Object @Nullable [] nextRow(SessionSettings settings) {
        StatementResult rows = requireNonNull(result);
        if (rowVersionCheck != null) {
            return compareWithPlainResult(LockingCursors.nextUnchangedRow(rows, rowVersionCheck));
        }
        if (declaredSettings == null) {
            return compareWithPlainResult(rows.nextRow());
        }
        SessionSettings.Checkpoint currentSettings = settings.createCheckpoint();
        settings.restore(declaredSettings);
        try {
            return rows.nextRow();
        } finally {
            settings.restore(currentSettings);
        }
    }

    private @Nullable Object @Nullable [] compareWithPlainResult(@Nullable Object @Nullable [] row) {
        if (replayableCursor != null) {
            replayableCursor.compareRow(row);
        }
        return row;
    }

    /** The client discards the rows of a statement that fails, so the cursor must not continue after them. */
    public void markFailed() {
        failure = new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the cursor cannot continue after an error");
        if (fetchedCursor != null) {
            fetchedCursor.markFailed();
        }
    }

    public void checkNotFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    public void close() {
        if (result != null && !isComplete) {
            result.close();
        }
        if (ownTransaction != null) {
            ownTransaction.rollback();
        }
    }
}
