package dev.ordo.statemachine.certification;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.StoreWriter;
import org.jspecify.annotations.Nullable;

/**
 * One element of a write set: a put, a delete, or the deletion of {@code [key, end)}.
 *
 * @param value the new value; null for both kinds of deletion
 * @param end the exclusive end of a deleted range; null for a single key
 * @param isMove whether it deletes a row that the next write stores under another key. Only the change stream tells the difference
 */
public record Write(byte[] key, byte @Nullable [] value, byte @Nullable [] end, boolean isMove) {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_RANGE = 2;

    /** From cluster version 5. */
    private static final int MOVE = 3;

    public Write(byte[] key, byte @Nullable [] value, byte @Nullable [] end) {
        this(key, value, end, false);
    }

    public Write withoutMove() {
        return isMove ? new Write(key, null, null) : this;
    }

    /** Returns the storage id of its table or index, or -1 for any other key. */
    public int getStorageId() {
        return TableWatches.getStorageId(key);
    }

    public void applyTo(StoreWriter writer) {
        if (value != null) {
            writer.put(key, value);
        } else if (end != null) {
            writer.deleteRange(key, end);
        } else {
            writer.delete(key);
        }
    }

    /** Returns whether this write changes the catalog or deletes a range. Such a write is never replayed. */
    public boolean isStructural() {
        return end != null || CatalogKeys.isVersionKey(key);
    }

    /** Returns the size of the key and the value. */
    public int getByteCount() {
        return key.length + (value == null ? 0 : value.length);
    }

    public void encode(ByteWriter out) {
        byte[] operand = value != null ? value : end;
        int kind = value != null ? PUT : end != null ? DELETE_RANGE : isMove ? MOVE : DELETE;
        out.writeVarLong((long) key.length << 2 | kind).writeBytes(key);
        if (operand != null) {
            out.writeSizedBytes(operand);
        }
    }

    public static Write decode(ByteReader in) {
        int header = in.readVarInt();
        byte[] key = in.readBytes(header >>> 2);
        return switch (header & 3) {
            case PUT -> new Write(key, in.readSizedBytes(), null);
            case DELETE -> new Write(key, null, null);
            case DELETE_RANGE -> new Write(key, null, in.readSizedBytes());
            default -> new Write(key, null, null, true);
        };
    }
}
