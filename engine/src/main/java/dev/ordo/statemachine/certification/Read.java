package dev.ordo.statemachine.certification;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One element of a read set.
 *
 * @param key the key, or the inclusive start of a range
 * @param end the exclusive end of a range; null for the other kinds
 * @param rowCount the number of rows that the snapshot holds in a range
 * @param validatedSeqno for a watched range, the seqno through which the origin has accounted for its changes
 * @param candidateKeys for a filtered scan, the keys that may satisfy its condition: those that did, and those that have
 *     changed through validatedSeqno. Otherwise null
 * @param ignoresDeletions whether a range is unchanged although it has lost rows. It is encoded in the sign of rowCount
 */
public record Read(
        Kind kind,
        byte[] key,
        byte @Nullable [] end,
        long rowCount,
        long validatedSeqno,
        @Nullable List<byte[]> candidateKeys,
        boolean ignoresDeletions) {
    /** The rowCount of a watched range in which the origin has found a change. */
    public static final long CHANGED = -1;

    /** What the transaction observed. The declaration order is part of the message format. */
    public enum Kind {
        /** The value of a row. */
        VALUE,
        /** That there is no row. */
        ABSENT,
        /** That there is a row, but not its value. */
        PRESENT,
        /** Its own earlier write. Only replay depends on this. */
        OWN_WRITE,
        /** That its own earlier write left a row, but not the value. Only replay depends on this. */
        OWN_PRESENT,
        /** All rows of a range. */
        RANGE,
        /** Nothing: the transaction claimed the row with SKIP LOCKED, which other sites take into account. */
        CLAIM,
        /** All rows of a range that is certified by the change log of {@link TableWatches}. */
        WATCHED_RANGE
    }

    private static final Kind[] KINDS = Kind.values();

    public Read(Kind kind, byte[] key, byte @Nullable [] end, long rowCount) {
        this(kind, key, end, rowCount, 0, null);
    }

    public Read(
            Kind kind,
            byte[] key,
            byte @Nullable [] end,
            long rowCount,
            long validatedSeqno,
            @Nullable List<byte[]> candidateKeys) {
        this(kind, key, end, rowCount, validatedSeqno, candidateKeys, false);
    }

    /** Creates a read of any kind but {@link Kind#RANGE}. */
    public static Read ofKey(Kind kind, byte[] key) {
        return new Read(kind, key, null, 0);
    }

    /** Creates a read of all keys of a table or index, without a row count. */
    public static Read ofStorage(int storageId) {
        byte[] prefix = TableLayout.encodePrefix(storageId);
        return new Read(Kind.RANGE, prefix, KeyCodec.getPrefixEnd(prefix), 0);
    }

    /** Returns whether state has the catalog that the snapshot at snapshotSeqno had. */
    public static boolean isCatalogUnchanged(StoreReader state, long snapshotSeqno, BlockingMode mode) {
        return ofKey(Kind.VALUE, CatalogKeys.getVersionKey()).isUnchanged(state, snapshotSeqno, mode);
    }

    /**
     * Returns an equivalent read whose keys have a bounded length. No stored key is as long as a truncated one, so each
     * compares with it as it does with the original.
     */
    public Read truncateKeys() {
        return getByteCount() <= KeyCodec.MAX_KEY_BYTES
                ? this
                : new Read(kind, truncateKey(key), end == null ? null : truncateKey(end), rowCount);
    }

    private static byte[] truncateKey(byte[] key) {
        return Arrays.copyOf(key, Math.min(key.length, KeyCodec.MAX_KEY_BYTES + 1));
    }

    /** Returns the size of the key and of the end of a range. */
    public int getByteCount() {
        return key.length + (end == null ? 0 : end.length);
    }

    public boolean coversKey(byte[] other) {
        return end == null
                ? Arrays.equals(key, other)
                : Arrays.compareUnsigned(key, other) <= 0 && Arrays.compareUnsigned(other, end) < 0;
    }

    /** Returns whether this read depends on the stored row at {@link #key()}. */
    public boolean isPointRead() {
        return kind == Kind.VALUE || kind == Kind.ABSENT || kind == Kind.PRESENT;
    }

    /**
     * Returns whether state gives this read the result that the snapshot at snapshotSeqno gave. A range is unchanged
     * exactly if it holds the same number of rows and none of them is newer than the snapshot.
     */
    public boolean isUnchanged(StoreReader state, long snapshotSeqno, BlockingMode mode) {
        return switch (kind) {
            case VALUE -> {
                VersionedValue row = state.get(key, mode);
                yield row != null && row.seqno() <= snapshotSeqno;
            }
            case ABSENT -> state.get(key, mode) == null;
            case PRESENT -> state.get(key, mode) != null;
            case OWN_WRITE, OWN_PRESENT, CLAIM -> true;
            case RANGE -> isRangeUnchanged(state, snapshotSeqno, mode);
            case WATCHED_RANGE -> new ChangedKeys(state, mode).isUnchanged(this);
        };
    }

    /** Returns whether this range has as many rows in state as in the snapshot. */
    public boolean hasSameRowCount(StoreReader state) {
        long currentRowCount = 0;
        try (Cursor rows = state.scan(key, end, false, BlockingMode.BLOCKING)) {
            while (currentRowCount <= rowCount && rows.next()) {
                currentRowCount++;
            }
        }
        return currentRowCount == rowCount;
    }

    private boolean isRangeUnchanged(StoreReader state, long snapshotSeqno, BlockingMode mode) {
        long currentRowCount = 0;
        try (Cursor cursor = state.scan(key, end, false, mode)) {
            while (cursor.next()) {
                if (cursor.getSeqno() > snapshotSeqno) {
                    return false;
                }
                currentRowCount++;
            }
        }
        return ignoresDeletions || currentRowCount == rowCount;
    }

    @SuppressWarnings("EnumOrdinal")
    public // The order of the constants is fixed.
    void encode(ByteWriter out) {
        out.writeVarLong((long) key.length << 3 | kind.ordinal()).writeBytes(key);
        if (kind == Kind.RANGE) {
            out.writeSizedBytes(Objects.requireNonNull(end)).writeVarLong(ignoresDeletions ? ~rowCount : rowCount);
        } else if (kind == Kind.WATCHED_RANGE) {
            out.writeSizedBytes(Objects.requireNonNull(end)).writeSignedVarLong(rowCount);
            out.writeVarLong(validatedSeqno).writeBoolean(candidateKeys != null);
            if (candidateKeys != null) {
                out.writeVarInt(candidateKeys.size());
                candidateKeys.forEach(out::writeSizedBytes);
            }
        }
    }

    public static Read decode(ByteReader in) {
        int header = in.readVarInt();
        Kind kind = KINDS[header & 7];
        byte[] key = in.readBytes(header >>> 3);
        if (kind == Kind.WATCHED_RANGE) {
            return new Read(
                    kind,
                    key,
                    in.readSizedBytes(),
                    in.readSignedVarLong(),
                    in.readVarLong(),
                    in.readBoolean()
                            ? Stream.generate(in::readSizedBytes)
                                    .limit(in.readVarInt())
                                    .toList()
                            : null);
        }
        if (kind != Kind.RANGE) {
            return ofKey(kind, key);
        }

        byte[] end = in.readSizedBytes();
        long encodedCount = in.readVarLong();
        return new Read(kind, key, end, Math.max(encodedCount, ~encodedCount), 0, null, encodedCount < 0);
    }
}
