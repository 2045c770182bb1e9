package dev.ordo.sql;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement's writes to escrow columns that its transaction has read. The first execution records them, and replay
 * takes them back in the same order.
 */
public interface EscrowWrites {
    /** A column of a table. */
    record ColumnId(int tableOid, int columnId) {}

    /**
     * A write of the first execution. A deletion has a null newValue.
     *
     * @param isRelative whether the client has read the column in this row. If not, both values are null
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(
            byte[] rowKey,
            int columnId,
            boolean isRelative,
            @Nullable BigDecimal oldValue,
            @Nullable BigDecimal newValue) {}

    /** Returns the escrow columns of which the client has received a value, in any row. */
    List<ColumnId> getReadColumns();

    /** The first execution's side. */
    interface Recorder extends EscrowWrites {
        void recordChange(ColumnId column, byte[] rowKey, @Nullable BigDecimal oldValue, @Nullable BigDecimal newValue);
    }

    /** Replay's side. */
    interface Source extends EscrowWrites {
        /** Returns the next change. It ends the replay unless that is one of columnId in the row at rowKey. */
        Change takeChange(byte[] rowKey, int columnId);

        /** Returns the exception that ends the replay with a conflict. */
        RuntimeException createAbort(String reason);
    }
}
