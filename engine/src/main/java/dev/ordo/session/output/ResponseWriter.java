package dev.ordo.session.output;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's output buffer, with a method for each backend message. A message is held, and can still be replaced,
 * until {@link #release} is called.
 */
public interface ResponseWriter {
    /** Returns the offset of the next message from the start of the session's output. */
    long getPosition();

    /** Returns whether the output from {@code position} on is still held. */
    boolean isHeld(long position);

    /** Allows the messages written so far to be sent. */
    void release();

    /** Returns whether the buffer must be released and sent before more is written. */
    boolean isFull();

    /** Discards the held messages from {@code position} on. */
    void truncate(long position);

    /** Replaces the held messages in {@code [start, end)} by those that {@code writeReplacement} writes. */
    void replace(long start, long end, Runnable writeReplacement);

    void writeParseComplete();

    void writeBindComplete();

    void writeCloseComplete();

    void writeNoData();

    void writeEmptyQueryResponse();

    void writePortalSuspended();

    void writeParameterDescription(List<SqlType> types);

    void writeRowDescription(List<ResultColumn> columns, Formats formats);

    void writeDataRow(List<ResultColumn> columns, Formats formats, @Nullable Object[] row, ValueContext context);

    /** Returns the buffer to which the caller appends the fields of a DataRow. It then calls {@link #endDataRow} or {@link #truncate}. */
    ByteWriter beginDataRow(int columnCount);

    void endDataRow();

    void writeCommandComplete(String tag);

    /** Writes the CommandComplete of a query. */
    void writeSelectComplete(long rowCount);

    void writeCopyInResponse(boolean isBinary, int columnCount);

    void writeCopyOutResponse(boolean isBinary, int columnCount);

    void writeCopyBothResponse();

    void writeCopyData(ByteWriter data);

    void writeCopyDone();

    void writeError(SqlException error);

    /** Writes a NoticeResponse; {@code severity} is a name such as {@code WARNING}. */
    void writeNotice(String severity, SqlException notice);

    void writeParameterStatus(String name, String value);

    /** Writes ReadyForQuery; {@code status} is {@code I} (idle), {@code T} (in a block) or {@code E} (failed block). */
    void writeReadyForQuery(char status);
}
