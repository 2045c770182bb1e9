package dev.ordo.recovery.verification;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.storage.Cursor;
import java.util.function.LongConsumer;

/**
 * A checksum of every key, value and writer's seqno in a store, in key order.
 *
 * @param rowCount all keys: table rows, index entries and system records
 * @param byteCount the uncompressed size of the keys and values
 */
public record StateChecksum(long rowCount, long byteCount, String sha256) {
    private static final int PROGRESS_INTERVAL_ROWS = 4096;

    /** Makes a budget bound the CPU time for small rows too. All sites must end a range at the same row, so it never changes. */
    private static final int ROW_OVERHEAD_BYTES = 32;

    /** Consumes {@code cursor}. It reports the row count regularly to {@code progress}, which may throw to cancel. */
    public static StateChecksum compute(Cursor cursor, LongConsumer progress) {
        return compute(cursor, Long.MAX_VALUE, progress);
    }

    /** The same, but stops on the row at which {@link #exhaustsBudget} holds. */
    static StateChecksum compute(Cursor cursor, long maxBytes, LongConsumer progress) {
        Hasher hasher = Hashing.sha256().newHasher();
        long rowCount = 0;
        long byteCount = 0;
        while (!exhaustsBudget(rowCount, byteCount, maxBytes) && cursor.next()) {
            byte[] key = cursor.getKey();
            byte[] value = cursor.getValue();
            hasher.putLong((long) key.length << Integer.SIZE | value.length)
                    .putLong(cursor.getSeqno())
                    .putBytes(key)
                    .putBytes(value);
            byteCount += key.length + value.length;
            if (++rowCount % PROGRESS_INTERVAL_ROWS == 0) {
                progress.accept(rowCount);
            }
        }
        return new StateChecksum(rowCount, byteCount, hasher.hash().toString());
    }

    boolean exhaustsBudget(long maxBytes) {
        return exhaustsBudget(rowCount, byteCount, maxBytes);
    }

    private static boolean exhaustsBudget(long rowCount, long byteCount, long maxBytes) {
        return byteCount + rowCount * ROW_OVERHEAD_BYTES >= maxBytes;
    }
}
