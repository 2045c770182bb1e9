package dev.ordo.changestream.log;

import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** One element of a transaction in the {@link StreamLog}. */
public sealed interface StreamRecord {
    int INSERT = 0;
    int UPDATE = 1;
    int DELETE = 2;
    int TRUNCATION = 3;
    int REDEFINITION = 4;
    int REWRITE = 5;
    int REWRITE_END = 6;
    int OLD_ROW_DELETION = 7;
    int PREVIOUS_DEFINITION = 8;

    /**
     * The change of a row, in its stored form.
     *
     * @param oldValue empty if there was no row, or if key identifies it
     * @param newValue empty for a deletion
     */
    record RowChange(Publication.Operation operation, int tableOid, byte[] key, byte[] oldValue, byte[] newValue)
            implements StreamRecord {
        public RowChange toUpdate() {
            return new RowChange(Publication.Operation.UPDATE, tableOid, key, oldValue, newValue);
        }
    }

    /** The tables have lost all their rows. */
    record Truncation(List<Integer> tableOids) implements StreamRecord {}

    /** The result of {@link StreamLog#readTable} differs from this transaction on. */
    record Redefinition(int tableOid) implements StreamRecord {}

    /** Follows a {@link Redefinition}, and tells that the table's changes in this transaction precede it. */
    record PreviousDefinition(int tableOid) implements StreamRecord {}

    /**
     * Precedes a {@link Truncation}, and tells that the table's insertions in this transaction are copies of its old rows.
     *
     * @param keepsKeys whether the rows have the same primary keys as before
     * @param isTruncatable whether that truncation names all tables that refer to its tables, as a subscriber demands
     * @param replacedTableCount how many of its tables, from the first, are replaced. The others are empty ones that refer to those
     */
    record Rewrite(int tableOid, boolean keepsKeys, boolean isTruncatable, int replacedTableCount)
            implements StreamRecord {}

    /** The table's further insertions in this transaction are not the copies of a {@link Rewrite}. */
    record RewriteEnd(int tableOid) implements StreamRecord {}

    /** Precedes a {@link Truncation}, and names a row of the replaced storage by the key that it would have in the new one. */
    record OldRowDeletion(int tableOid, byte[] key) implements StreamRecord {
        public RowChange toRowChange() {
            return new RowChange(Publication.Operation.DELETE, tableOid, key, new byte[0], new byte[0]);
        }
    }

    default void encode(ByteWriter out) {
        switch (this) {
            case RowChange change -> {
                out.writeByte(
                        switch (change.operation) {
                            case INSERT -> INSERT;
                            case UPDATE -> UPDATE;
                            default -> DELETE;
                        });
                out.writeVarInt(change.tableOid).writeSizedBytes(change.key);
                out.writeSizedBytes(change.oldValue).writeSizedBytes(change.newValue);
            }
            case Truncation truncation -> {
                out.writeByte(TRUNCATION).writeVarInt(truncation.tableOids.size());
                truncation.tableOids.forEach(out::writeVarInt);
            }
            case Rewrite rewrite ->
                out.writeByte(REWRITE)
                        .writeVarInt(rewrite.tableOid)
                        .writeBoolean(rewrite.keepsKeys)
                        .writeBoolean(rewrite.isTruncatable)
                        .writeVarInt(rewrite.replacedTableCount);
            case OldRowDeletion deletion ->
                out.writeByte(OLD_ROW_DELETION).writeVarInt(deletion.tableOid).writeSizedBytes(deletion.key);
            case PreviousDefinition previous ->
                out.writeByte(PREVIOUS_DEFINITION).writeVarInt(previous.tableOid);
            case RewriteEnd end -> out.writeByte(REWRITE_END).writeVarInt(end.tableOid);
            case Redefinition redefinition -> out.writeByte(REDEFINITION).writeVarInt(redefinition.tableOid);
        }
    }

    static StreamRecord decode(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case INSERT -> decodeRowChange(Publication.Operation.INSERT, in);
            case UPDATE -> decodeRowChange(Publication.Operation.UPDATE, in);
            case DELETE -> decodeRowChange(Publication.Operation.DELETE, in);
            case TRUNCATION ->
                new Truncation(
                        Stream.generate(in::readVarInt).limit(in.readVarInt()).toList());
            case REWRITE -> new Rewrite(in.readVarInt(), in.readBoolean(), in.readBoolean(), in.readVarInt());
            case OLD_ROW_DELETION -> new OldRowDeletion(in.readVarInt(), in.readSizedBytes());
            case PREVIOUS_DEFINITION -> new PreviousDefinition(in.readVarInt());
            case REWRITE_END -> new RewriteEnd(in.readVarInt());
            case REDEFINITION -> new Redefinition(in.readVarInt());
            default -> throw new IllegalStateException("unknown stream record: kind=" + kind);
        };
    }

    private static RowChange decodeRowChange(Publication.Operation operation, ByteReader in) {
        return new RowChange(operation, in.readVarInt(), in.readSizedBytes(), in.readSizedBytes(), in.readSizedBytes());
    }
}
