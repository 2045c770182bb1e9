package dev.ordo.session;

import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.List;

/** Discards a session's output without allocating, and fails on an error. */
final class DiscardingWriter implements ResponseWriter {
    private final ByteWriter row = new ByteWriter();

    @Override
    public long getPosition() {
        return 0;
    }

    @Override
    public boolean isHeld(long position) {
        return false;
    }

    @Override
    public void release() {}

    @Override
    public boolean isFull() {
        return false;
    }

    @Override
    public void truncate(long position) {}

    @Override
    public void replace(long start, long end, Runnable writeReplacement) {}

    @Override
    public void writeParseComplete() {}

    @Override
    public void writeBindComplete() {}

    @Override
    public void writeCloseComplete() {}

    @Override
    public void writeNoData() {}

    @Override
    public void writeEmptyQueryResponse() {}

    @Override
    public void writePortalSuspended() {}

    @Override
    public void writeParameterDescription(List<SqlType> types) {}

    @Override
    public void writeRowDescription(List<ResultColumn> columns, Formats formats) {}

    @Override
    public void writeDataRow(List<ResultColumn> columns, Formats formats, Object[] row, ValueContext context) {}

    @Override
    public ByteWriter beginDataRow(int columnCount) {
        return row;
    }

    @Override
    public void endDataRow() {
        row.truncate(0);
    }

    @Override
    public void writeSelectComplete(long rowCount) {}

    @Override
    public void writeCommandComplete(String tag) {}

    @Override
    public void writeCopyInResponse(boolean isBinary, int columnCount) {}

    @Override
    public void writeCopyOutResponse(boolean isBinary, int columnCount) {}

    @Override
    public void writeCopyBothResponse() {}

    @Override
    public void writeCopyData(ByteWriter data) {}

    @Override
    public void writeCopyDone() {}

    @Override
    public void writeError(SqlException error) {
        throw new AssertionError("unexpected error", error);
    }

    @Override
    public void writeNotice(String severity, SqlException notice) {}

    @Override
    public void writeParameterStatus(String name, String value) {}

    @Override
    public void writeReadyForQuery(char status) {}
}
