package dev.ordo.statemachine;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.ColumnIndexes;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Replaces, in a transaction's new indexes, the entries of the rows that have changed since its snapshot. */
public final class IndexCatchUp {
    /** The limit on the index entries that one transaction computes on the apply thread. */
    public static final int MAX_ENTRY_COUNT = 10_000;

    private static final String LIMIT_REASON =
            "the concurrent changes of a table that it indexes exceed maxEntryCount=" + MAX_ENTRY_COUNT + " or 4 MiB";

    private static final int MAX_BYTE_COUNT = 4 << 20;

    private record ChangedRows(ColumnIndexes indexes, Set<byte[]> keys) {}

    private final Map<Integer, ChangedRows> changedRowsByStorageId = new HashMap<>();
    private final List<Write> currentEntries = new ArrayList<>();
    private long entryCount;
    private long byteCount;

    /** Computes the entries on state. Returns null, or the outcome of commit if that is impossible. */
    @Nullable
    Outcome computeEntries(Message.Commit commit, StoreReader state, CatalogStore catalogStore) {
        byte[] versionKey = CatalogKeys.getVersionKey();
        if (!Read.ofKey(Read.Kind.VALUE, versionKey).isUnchanged(state, commit.snapshotSeqno(), ReadMode.BLOCKING)) {
            return new Outcome.Conflict(versionKey, Outcome.Conflict.NOT_REPLAYABLE);
        }
        Catalog catalog = catalogStore.load(new BufferedTransaction(state, ReadMode.BLOCKING));
        ChangedKeys log = new ChangedKeys(state, ReadMode.BLOCKING);
        for (IndexBuild build : commit.indexBuilds()) {
            ColumnIndexes indexes = new ColumnIndexes((Table) CatalogCodec.decode(build.table(), catalog));
            byte[] prefix = indexes.getTablePrefix();
            Set<byte[]> loggedKeys = log.findKeys(
                    new Read(Read.Kind.RANGE, prefix, KeyCodec.getPrefixEnd(prefix), 0), build.validatedSeqno());
            if (loggedKeys == null) {
                return new Outcome.Conflict(prefix, LIMIT_REASON);
            }
            Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            keys.addAll(loggedKeys);
            keys.addAll(build.changedKeys());
            try {
                if (!tryAddEntries(new ChangedRows(indexes, keys), state)) {
                    return new Outcome.Conflict(prefix, LIMIT_REASON);
                }
            } catch (SqlException e) {
                return new Outcome.Failed(e);
            }
        }
        return null;
    }

    private boolean tryAddEntries(ChangedRows changed, StoreReader state) {
        List<Integer> storageIds = changed.indexes().getStorageIds();
        storageIds.forEach(storageId -> changedRowsByStorageId.put(storageId, changed));
        entryCount += (long) changed.keys().size() * storageIds.size();
        for (byte[] key : changed.keys()) {
            VersionedValue row = state.get(key, ReadMode.BLOCKING);
            byteCount += row == null ? 0 : row.value().length;
            if (entryCount > MAX_ENTRY_COUNT || byteCount > MAX_BYTE_COUNT) {
                return false;
            }
            if (row != null) {
                changed.indexes().encodeEntries(key, row.value(), (entryKey, value) -> {
                    byteCount += entryKey.length;
                    currentEntries.add(new Write(entryKey, value, null));
                });
            }
        }
        return true;
    }

    /** Returns whether write, of the transaction, is the index entry of a row that has changed. */
    boolean isOutdated(Write write) {
        ChangedRows changed = changedRowsByStorageId.get(TableWatches.getStorageId(write.key()));
        return changed != null
                && write.value() != null
                && changed.keys().contains(changed.indexes().decodeRowKey(write.key(), write.value()));
    }

    List<Write> getCurrentEntries() {
        return currentEntries;
    }
}
