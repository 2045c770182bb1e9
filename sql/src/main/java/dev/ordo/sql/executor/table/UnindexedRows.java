package dev.ordo.sql.executor.table;

import com.google.common.hash.Hashing;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a unique index exact while it is {@link dev.ordo.sql.catalog.Index.State#OUTDATED outdated}, by searching the table for a key
 * that has no entry. The search needs no read set: each later writer of that key also writes its entry.
 */
record UnindexedRows(TableLayout table, IndexLayout index) {

    /** In a larger table, a statement repeats the search for each of its keys. */
    private static final int MAX_HASHED_ROW_COUNT = 4 << 20;

    /** Adds the missing entry of a row that has uniqueKey, unless the value of that entry is ownEntryValue. */
    void addMissingEntry(byte[] uniqueKey, byte @Nullable [] ownEntryValue, Execution execution) {
        KeyValueTransaction transaction = execution.getTransaction();
        long[] knownHashes =
                execution.getKeyHashesByIndexOid().get(index.getIndex().oid());
        if (transaction.exists(uniqueKey)
                || (knownHashes != null && Arrays.binarySearch(knownHashes, hashKey(uniqueKey)) < 0)) {
            return;
        }
        LongStream.Builder hashes = LongStream.builder();
        long rowCount = 0;
        try (KeyValueCursor rows =
                transaction.scanUnrecorded(table.getPrefix(), KeyCodec.getPrefixEnd(table.getPrefix()), false)) {
            while (rows.next()) {
                execution.chargeRows(1);
                IndexLayout.Entry entry = index.createEntry(
                        Frame.forRow(execution, table.decodeRow(rows.getKey(), rows.getValue(), execution)),
                        rows.getKey());
                if (entry == null) {
                    continue;
                }
                if (Arrays.equals(entry.key(), uniqueKey) && !Arrays.equals(entry.value(), ownEntryValue)) {
                    var _ = transaction.get(rows.getKey()); // The entry depends on this row.
                    transaction.put(entry.key(), entry.value());
                    return;
                }
                if (++rowCount <= MAX_HASHED_ROW_COUNT) {
                    execution.reserveWorkingMemory(rowCount * 2 * Long.BYTES);
                    hashes.add(hashKey(entry.key()));
                }
            }
        }
        if (rowCount <= MAX_HASHED_ROW_COUNT) {
            execution
                    .getKeyHashesByIndexOid()
                    .put(index.getIndex().oid(), hashes.build().sorted().toArray());
        }
    }

    private static long hashKey(byte[] key) {
        return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
    }
}
