package dev.ordo.changestream.log;

import com.google.common.base.Preconditions;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored change stream. It consists of replicated rows, so its positions are equal at all sites and replicas, and
 * survive a restart and a state transfer. A position counts bytes, and each transaction covers {@code (start, end]}.
 */
public final class StreamLog {
    /** The positions of a part that are not those of records. They also account for its key and header. */
    static final int PART_OVERHEAD = 24;

    /** The end of the validity of a table's current definition. */
    static final long CURRENT = Long.MAX_VALUE;

    static final int PART_BYTES = 32 << 10;

    private static final int FORMAT_VERSION = 1;

    /** Consecutive {@link StreamRecord}s of one transaction. timestamp is that of the transaction's commit. */
    public record Part(long transactionStart, long endPosition, boolean isLast, long timestamp, ByteReader records) {
        /** Returns the part at the cursor of {@link #scanParts}. */
        public static Part read(Cursor cursor) {
            long endPosition = decodePosition(cursor.getKey());
            ByteReader in = new ByteReader(cursor.getValue());
            FormatVersions.checkVersion("stream part", in.readByte(), FORMAT_VERSION);
            return new Part(endPosition - in.readVarLong(), endPosition, in.readBoolean(), in.readLong(), in);
        }

        /** Returns the position of the next record, which is below {@code endPosition - 1}. */
        public long getRecordPosition() {
            return endPosition - 1 - records.remaining();
        }
    }

    private StreamLog() {}

    public static boolean isPartFull(ByteWriter partRecords) {
        return partRecords.size() >= PART_BYTES;
    }

    /** Returns the record whose {@link Part#getRecordPosition} is position. */
    public static StreamRecord readRecord(StoreReader state, long position) {
        try (Cursor parts = scanParts(state, position)) {
            Preconditions.checkState(parts.next(), "the stream has no record at position=%s", position);
            Part part = Part.read(parts);
            part.records.skip(Math.toIntExact(position - part.getRecordPosition()));
            return StreamRecord.decode(part.records);
        }
    }

    /** Opens a cursor over the parts that end after position. */
    public static Cursor scanParts(StoreReader state, long position) {
        return state.scan(createPartKey(position + 1), createPartKey(Long.MAX_VALUE), false, BlockingMode.BLOCKING);
    }

    /** Returns the position after the last transaction of state. */
    public static long readEndPosition(StoreReader state) {
        long position = SlotTable.read(state).endPosition;
        try (Cursor parts =
                state.scan(createPartKey(position), createPartKey(Long.MAX_VALUE), true, BlockingMode.BLOCKING)) {
            return parts.next() ? decodePosition(parts.getKey()) : position;
        }
    }

    /** Returns the start of the first transaction that ends after position, or position if there is none. */
    public static long findTransactionStart(StoreReader state, long position) {
        try (Cursor parts = scanParts(state, position)) {
            return parts.next() ? Part.read(parts).transactionStart : position;
        }
    }

    /** Returns whether a forced view has skipped position. Such a gap is stored as a part without records. */
    public static boolean isInGap(StoreReader state, long position) {
        try (Cursor parts = scanParts(state, position)) {
            Part part = parts.next() ? Part.read(parts) : null;
            return part != null && !part.records.hasRemaining() && position > part.transactionStart;
        }
    }

    /** Returns the end of the transaction of part. */
    public static long findTransactionEnd(StoreReader state, Part part) {
        Part last = part;
        if (!last.isLast) {
            try (Cursor parts = scanParts(state, part.endPosition)) {
                while (!last.isLast && parts.next()) {
                    last = Part.read(parts);
                }
            }
        }
        return last.endPosition;
    }

    /**
     * Returns the table as the transaction at transactionStart has found it. For net changes, it is the table as they have left it,
     * unless they drop it or have a {@link StreamRecord.PreviousDefinition} of it.
     */
    public static PublishedTable readTable(StoreReader state, int tableOid, long transactionStart) {
        try (Cursor rows = state.scan(
                createTableKey(tableOid, transactionStart + 1),
                createTableKey(tableOid + 1, 0),
                false,
                BlockingMode.BLOCKING)) {
            Preconditions.checkState(rows.next(), "the stream has no definition of tableOid=%s", tableOid);
            return PublishedTable.decode(rows.getValue());
        }
    }

    /**
     * Returns whether the transaction at transactionStart, which has redefined table, may have added its primary key
     * without a rewrite. The rows that it has changed before that need not be unique in the key.
     */
    public static boolean mayHaveAddedKey(StoreReader state, Table table, long transactionStart) {
        Index key = table.findIdentityIndex();
        if (key == null || table.isClustered(key)) {
            return false;
        }
        VersionedValue previous = state.get(createTableKey(table.oid(), transactionStart), BlockingMode.BLOCKING);
        Index previousKey = previous == null
                ? null
                : PublishedTable.decode(previous.value()).table().findPrimaryKey();
        return previousKey == null || previousKey.oid() != key.oid();
    }

    static void putPart(
            StoreWriter writer,
            long transactionStart,
            long endPosition,
            boolean isLast,
            long timestamp,
            ByteWriter records) {
        ByteWriter out = new ByteWriter(PART_OVERHEAD + records.size()).writeByte(FORMAT_VERSION);
        out.writeVarLong(endPosition - transactionStart).writeBoolean(isLast).writeLong(timestamp);
        writer.put(
                createPartKey(endPosition),
                out.writeBytes(records.array(), 0, records.size()).toByteArray());
    }

    /** Deletes the transactions through position, which ends one, and the definitions that only they use. */
    static void deleteThrough(StoreWriter writer, long position) {
        writer.deleteRange(createPartKey(0), createPartKey(position + 1));
        List<byte[]> outdatedKeys = new ArrayList<>();
        try (Cursor rows = writer.scan(
                createTableKey(0, 0), SystemKeys.getEnd(SystemKeys.STREAM_TABLE), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                if (decodePosition(rows.getKey()) <= position) {
                    outdatedKeys.add(rows.getKey());
                }
            }
        }
        outdatedKeys.forEach(writer::delete);
    }

    static void deleteAll(StoreWriter writer) {
        writer.deleteRange(createPartKey(0), SystemKeys.getEnd(SystemKeys.STREAM_PART));
        writer.deleteRange(createTableKey(0, 0), SystemKeys.getEnd(SystemKeys.STREAM_TABLE));
        writer.deleteRange(
                SystemKeys.begin(SystemKeys.STREAM_RECORDING).toByteArray(),
                SystemKeys.getEnd(SystemKeys.STREAM_RECORDING));
    }

    /** Returns the key of the definition that applies to the transactions that start before validityEnd. */
    static byte[] createTableKey(int tableOid, long validityEnd) {
        return SystemKeys.begin(SystemKeys.STREAM_TABLE)
                .writeInt(tableOid)
                .writeLong(validityEnd)
                .toByteArray();
    }

    private static byte[] createPartKey(long endPosition) {
        return SystemKeys.begin(SystemKeys.STREAM_PART).writeLong(endPosition).toByteArray();
    }

    private static long decodePosition(byte[] key) {
        return new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong();
    }
}
