package dev.ordo.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.IndexLayout;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which rows hold the entries of a unique index, where a predicate or an expression keeps their columns from telling. */
final class UniqueEntries {
    private final Map<byte[], Long> hashesByRowKey = new TreeMap<>(Arrays::compareUnsigned);
    private final byte[] tablePrefix;
    private final byte[] indexPrefix;

    /** Reads the entries of index in state: those with entryKeys, or all if that is null. */
    UniqueEntries(KeyValueTransaction state, Table table, Index index, @Nullable List<byte[]> entryKeys) {
        tablePrefix = TableLayout.encodePrefix(table.storageId());
        indexPrefix = TableLayout.encodePrefix(index.storageId());
        if (entryKeys != null) {
            entryKeys.forEach(key -> addEntry(index, key, state.getUnrecorded(key)));
            return;
        }
        try (KeyValueCursor entries = state.scanUnrecorded(indexPrefix, KeyCodec.getPrefixEnd(indexPrefix), false)) {
            while (entries.next()) {
                addEntry(index, entries.getKey(), entries.getValue());
            }
        }
    }

    private void addEntry(Index index, byte[] key, byte @Nullable [] value) {
        if (value != null) {
            Hasher hasher = Hashing.murmur3_128().newHasher().putUnencodedChars(index.name());
            hashesByRowKey.put(
                    IndexLayout.decodeRowKey(tablePrefix, key, value),
                    hasher.putBytes(key, indexPrefix.length, key.length - indexPrefix.length)
                            .hash()
                            .asLong());
        }
    }

    /** Returns 0 if the row at rowKey has none of the entries that were read. */
    long getHash(byte[] rowKey) {
        return hashesByRowKey.getOrDefault(rowKey, 0L);
    }
}
