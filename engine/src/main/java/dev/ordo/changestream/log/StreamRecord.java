package dev.ordo.changestream.log;

import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One element of a transaction in the {@link StreamLog}. {@link StreamRecordCodec} has the format. */
public sealed interface StreamRecord {
    /**
     * The change of a row, in its stored form.
     *
     * @param oldKey equals key, unless an update has moved the row
     * @param oldValue empty if there was no row, or if oldKey identifies it
     * @param newValue empty for a deletion
     */
    record RowChange(
            Publication.Operation operation, int tableOid, byte[] oldKey, byte[] key, byte[] oldValue, byte[] newValue)
            implements StreamRecord {
        public RowChange(Publication.Operation operation, int tableOid, byte[] key, byte[] oldValue, byte[] newValue) {
            this(operation, tableOid, key, key, oldValue, newValue);
        }

        public boolean isMove() {
            return !Arrays.equals(oldKey, key);
        }
    }

    /** The tables have lost all their rows. */
    record Truncation(List<Integer> tableOids, boolean cascades, boolean restartsIdentity) implements StreamRecord {
        public Truncation(List<Integer> tableOids) {
            this(tableOids, false, false);
        }
    }

    /** The result of {@link StreamLog#readTable} changes with this transaction or the next. */
    record Redefinition(int tableOid) implements StreamRecord {}

    /** The encoded {@link PublishedTable} of the table's further changes in this transaction. */
    record Definition(int tableOid, byte[] table) implements StreamRecord {}

    /** What the publications are called at the further changes of this transaction. */
    record PublicationNames(Map<Integer, String> namesByOid) implements StreamRecord {}

    /** A DDL statement ran here. */
    record Ddl(SchemaEvent.StatementStart statement) implements StreamRecord {}

    /**
     * A subscriber must change its schema here, so the stream ends until the slot is resumed. It precedes all changes of its transaction.
     *
     * @param needsCopy whether the DDL lies between changes of the same tables in one transaction, where no subscriber can run it, or
     *     the stream lacks changes of them
     */
    record Stop(List<Reason> reasons, boolean needsCopy) implements StreamRecord {
        /** It concerns the consumers of publicationNames. */
        public record Reason(String description, List<String> publicationNames) {}
    }

    /** A record that only a commit of release 0.3.0 has. That release sent a migration as net changes under its final schema. */
    sealed interface NetChangeMarker extends StreamRecord {}

    /** Follows a {@link Redefinition}, and tells that the table's changes in this transaction precede it. */
    record PreviousDefinition(int tableOid) implements NetChangeMarker {}

    /**
     * Precedes a {@link Truncation}, and tells that the table's insertions in this transaction are copies of its old rows.
     *
     * @param keepsKeys whether the rows have the same primary keys as before
     * @param isTruncatable whether that truncation names all tables that refer to its tables, as a subscriber demands
     * @param replacedTableCount how many of its tables, from the first, are replaced. The others are empty ones that refer to those
     */
    record Rewrite(int tableOid, boolean keepsKeys, boolean isTruncatable, int replacedTableCount)
            implements NetChangeMarker {}

    /** The table's further insertions in this transaction are not the copies of a {@link Rewrite}. */
    record RewriteEnd(int tableOid) implements NetChangeMarker {}

    /** Precedes a {@link Truncation}, and names a row of the replaced storage by the key that it would have in the new one. */
    record OldRowDeletion(int tableOid, byte[] key) implements NetChangeMarker {
        public RowChange toRowChange() {
            return new RowChange(Publication.Operation.DELETE, tableOid, key, new byte[0], new byte[0]);
        }
    }

    default void encode(ByteWriter out) {
        StreamRecordCodec.encodeRecord(this, out);
    }

    static StreamRecord decode(ByteReader in) {
        return StreamRecordCodec.decodeRecord(in);
    }
}
