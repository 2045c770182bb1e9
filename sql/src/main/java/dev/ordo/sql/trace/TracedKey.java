package dev.ordo.sql.trace;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.RowCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a statement has done with one key of a table or index. */
final class TracedKey {
    /**
     * A value that the statement has written. At most one of row and splices says how it depends on traced values.
     *
     * @param previous the value that it has written before, even if that was rolled back
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(
            byte[] value,
            @Nullable WrittenRow row,
            List<Splice> splices,
            @Nullable Version previous) {
        void addGuards() {
            Splice.addGuards(splices);
            if (row != null) {
                var _ = TracedValue.guardAll(row.values);
            }
        }
    }

    /** An encoded row: its stored columns in the order of their ids, and their values, of which one is traced. */
    @SuppressWarnings("ArrayRecordComponent")
    record WrittenRow(
            List<RowCodec.Column> columns, @Nullable Object[] values) {}

    final byte[] key;

    /** The traced parts of key. */
    final List<Splice> splices;

    /** Its value before the statement, if a traced read has returned that. */
    byte @Nullable [] initialValue;

    /** The columns of initialValue that have been decoded. */
    List<TracedValue.Column> columns = List.of();

    @Nullable
    Version lastVersion;

    /** Whether it existed before the statement, or null unless that has asked. */
    @Nullable
    Boolean didExist;

    boolean isWritten;

    /** Whether code that knows nothing of traces has seen one of its values. */
    boolean hasUntracedRead;

    /** Its index among the encoded rows, or -1 if a change of it needs a full replay. */
    int rowIndex = -1;

    /** Its index among the encoded keys, or -1 if no key of its table or index can change. */
    int keyIndex = -1;

    TracedKey(byte[] key, List<Splice> splices) {
        this.key = key;
        this.splices = splices;
    }

    static int getStorageId(byte[] key) {
        return new ByteReader(key, 1, key.length - 1).readVarInt();
    }

    /** Returns the version with the very array value, or null if that is not a write of the statement. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    Version findVersion(byte @Nullable [] value) {
        Version version = lastVersion;
        while (version != null && version.value != value) {
            version = version.previous;
        }
        return version;
    }

    TracedValue.Column getColumn(StatementTrace trace, RowCodec.Column column, @Nullable Object value) {
        int index = columns.size();
        while (index > 0 && columns.get(index - 1).column.id() >= column.id()) {
            index--;
        }
        if (index == columns.size() || columns.get(index).column.id() != column.id()) {
            columns = columns.isEmpty() ? new ArrayList<>() : columns;
            columns.add(index, new TracedValue.Column(trace, value, this, column));
        }
        return columns.get(index);
    }
}
