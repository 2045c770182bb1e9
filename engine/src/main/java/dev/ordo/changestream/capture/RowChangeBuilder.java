package dev.ordo.changestream.capture;

import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.statemachine.certification.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the writes of a transaction, in execution order, into changes of rows. The two writes of a moved row are one update. */
public final class RowChangeBuilder {
    /** The deletion of a row that the next write stores under another key. */
    private StreamRecord.@Nullable RowChange movedRow;

    /**
     * Returns the change that write completes, or null.
     *
     * @param oldValue the result of {@link CapturedTables.Entry#selectOldValue} for the row that write replaces
     */
    public StreamRecord.@Nullable RowChange addWrite(
            CapturedTables.Entry table, Write write, byte @Nullable [] oldValue) {
        StreamRecord.RowChange source = movedRow;
        movedRow = null;
        byte[] newValue = write.value();
        if (newValue == null) {
            StreamRecord.RowChange deletion = oldValue == null
                    ? null
                    : new StreamRecord.RowChange(
                            Publication.Operation.DELETE,
                            table.getOid(),
                            write.key(),
                            oldValue,
                            CapturedTables.NO_VALUE);
            if (write.isMove()) {
                movedRow = deletion;
                return null;
            }
            return deletion;
        }
        if (source != null) {
            return new StreamRecord.RowChange(
                    Publication.Operation.UPDATE,
                    table.getOid(),
                    source.key(),
                    write.key(),
                    source.oldValue(),
                    newValue);
        }
        return new StreamRecord.RowChange(
                oldValue == null ? Publication.Operation.INSERT : Publication.Operation.UPDATE,
                table.getOid(),
                write.key(),
                Objects.requireNonNullElse(oldValue, CapturedTables.NO_VALUE),
                newValue);
    }
}
