package dev.ordo.sql.executor.table;

import com.google.common.hash.Hashing;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.keyspace.KeyValueCursor;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a unique index or an exclusion constraint exact while it is {@link dev.ordo.sql.catalog.Index.State#OUTDATED outdated}, by searching the table for a key
 * that has no entry. The search needs no read set: each later writer of that key also writes its entry.
 */
record UnindexedRows(TableLayout table, IndexLayout index) {

    /** In a larger table, a statement repeats the search for each of its keys. */
    private static final int MAX_HASHED_ROW_COUNT = 4 << 20;

    /** Adds the missing entry of a row that has uniqueKey, unless the value of that entry is ownEntryValue. */
    void addMissingEntry(byte[] uniqueKey, byte @Nullable [] ownEntryValue, Execution execution) {
        if (execution.getTransaction().exists(uniqueKey)) {
            return;
        }
        visitEntries(uniqueKey, IndexLayout.Entry::key, execution, (rowKey, entry) -> {
            if (Arrays.equals(entry.value(), ownEntryValue)) {
                return true;
            }
            putEntry(rowKey, entry, execution);
            return false;
        });
    }

    /** Adds the missing entries of all rows that conflict with entryKey under exclusion. */
    void addConflictingEntries(ExclusionConstraint exclusion, byte[] entryKey, Execution execution) {
        boolean hasVersion5Semantics = execution.getCatalog().hasVersion5Semantics();
        ExclusionConstraint.Search search = exclusion.createSearch(entryKey, hasVersion5Semantics);
        if (search == null) {
            return;
        }
        Function<IndexLayout.Entry, byte[]> getEqualityKey = entry -> {
            ExclusionConstraint.Search other = exclusion.createSearch(entry.key(), hasVersion5Semantics);
            return other == null ? entry.key() : other.start;
        };
        visitEntries(search.start, getEqualityKey, execution, (rowKey, entry) -> {
            Object[] values = search.decodeOther(entry.key());
            if (values != null
                    && search.isConflict(values)
                    && !execution.getTransaction().exists(entry.key())) {
                // A search of the index would miss an entry that overlaps another.
                exclusion.checkExistingRow(entry.key(), execution);
                putEntry(rowKey, entry, execution);
            }
            return true;
        });
    }

    private static void putEntry(byte[] rowKey, IndexLayout.Entry entry, Execution execution) {
        var _ = execution.getTransaction().get(rowKey); // The entry depends on this row.
        execution.getTransaction().put(entry.key(), entry.value());
    }

    /** Passes the key and the computed entry of each row for which getKey returns searchKey to visitor, until that returns false. */
    private void visitEntries(
            byte[] searchKey,
            Function<IndexLayout.Entry, byte[]> getKey,
            Execution execution,
            BiPredicate<byte[], IndexLayout.Entry> visitor) {
        long[] knownHashes =
                execution.getKeyHashesByIndexOid().get(index.getIndex().oid());
        if (knownHashes != null && Arrays.binarySearch(knownHashes, hashKey(searchKey)) < 0) {
            return;
        }
        LongStream.Builder hashes = LongStream.builder();
        long rowCount = 0;
        try (KeyValueCursor rows = execution
                .getTransaction()
                .scanUnrecorded(table.getPrefix(), KeyCodec.getPrefixEnd(table.getPrefix()), false)) {
            while (rows.next()) {
                execution.chargeRows(1);
                IndexLayout.Entry entry = index.createEntry(
                        Frame.forRow(execution, table.decodeRow(rows.getKey(), rows.getValue(), execution)),
                        rows.getKey());
                if (entry == null) {
                    continue;
                }
                byte[] key = getKey.apply(entry);
                if (Arrays.equals(key, searchKey) && !visitor.test(rows.getKey(), entry)) {
                    return;
                }
                if (++rowCount <= MAX_HASHED_ROW_COUNT) {
                    execution.reserveWorkingMemory(rowCount * 2 * Long.BYTES);
                    hashes.add(hashKey(key));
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
