package dev.ordo.sql.ddl;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far a schema change has come. It has its own key, so a step does not change the catalog.
 *
 * @param updatedAtMicros the transaction timestamp of the last step
 * @param nextKey the row key at which the next step starts; null before the first step
 * @param lastKey the greatest row key when the first step ran; writers have covered later rows
 */
public record SchemaChangeProgress(
        long updatedAtMicros, boolean isComplete, byte @Nullable [] nextKey, byte @Nullable [] lastKey) {
    /** A change without a step for this long is abandoned, and anyone may cancel it. */
    private static final long EXPIRY_MICROS = TimeUnit.SECONDS.toMicros(20);

    /** A load proceeds at its client's pace, and an abandoned one blocks nothing. */
    private static final long LOAD_EXPIRY_MICROS = TimeUnit.MINUTES.toMicros(10);

    static SchemaChangeProgress createInitial(long timestampMicros) {
        return new SchemaChangeProgress(timestampMicros, false, null, null);
    }

    /** Makes the next step of change start at the first row. */
    public static void restart(KeyValueTransaction transaction, SchemaChange change) {
        createInitial(read(transaction, change).updatedAtMicros).write(transaction, change);
    }

    static SchemaChangeProgress read(KeyValueTransaction transaction, SchemaChange change) {
        ByteBuffer buffer =
                ByteBuffer.wrap(Objects.requireNonNull(transaction.get(CatalogKeys.encodeProgressKey(change.oid()))));
        return new SchemaChangeProgress(buffer.getLong(), buffer.get() != 0, readKey(buffer), readKey(buffer));
    }

    private static byte @Nullable [] readKey(ByteBuffer buffer) {
        byte[] key = new byte[buffer.getInt()];
        buffer.get(key);
        return key.length == 0 ? null : key;
    }

    void write(KeyValueTransaction transaction, SchemaChange change) {
        byte[] next = nextKey == null ? new byte[0] : nextKey;
        byte[] last = lastKey == null ? new byte[0] : lastKey;
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + 1 + 2 * Integer.BYTES + next.length + last.length)
                .putLong(updatedAtMicros)
                .put((byte) (isComplete ? 1 : 0))
                .putInt(next.length)
                .put(next)
                .putInt(last.length)
                .put(last);
        transaction.put(CatalogKeys.encodeProgressKey(change.oid()), buffer.array());
    }

    boolean isExpired(SchemaChange change, long nowMicros) {
        return nowMicros - updatedAtMicros > (change.isLoad() ? LOAD_EXPIRY_MICROS : EXPIRY_MICROS);
    }
}
