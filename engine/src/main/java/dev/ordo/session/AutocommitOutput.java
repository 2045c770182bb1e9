package dev.ordo.session;

import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.settings.SettingValues;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.transaction.retry.TransactionRequired;

/** Writes the rows of a query that runs without a transaction straight to the session's output buffer. */
final class AutocommitOutput extends SettingsValueContext implements RowOutput {
    /** A transaction sends a larger result in parts, at the pace of its client. */
    private static final int MAX_RESULT_BYTES = 256 << 10;

    private final ResponseWriter writer;
    private final Formats formats;
    private final long startPosition;

    AutocommitOutput(SettingValues settings, ResponseWriter writer, Formats formats) {
        super(settings);
        this.writer = writer;
        this.formats = formats;
        this.startPosition = writer.getPosition();
    }

    void discardRows() {
        writer.truncate(startPosition);
    }

    @Override
    public boolean isBinary(int columnIndex) {
        return formats.isBinary(columnIndex);
    }

    @Override
    public ByteWriter beginRow(int columnCount) {
        return writer.beginDataRow(columnCount);
    }

    @Override
    public void endRow() {
        writer.endDataRow();
        if (writer.getPosition() - startPosition > MAX_RESULT_BYTES) {
            throw TransactionRequired.INSTANCE;
        }
    }
}
