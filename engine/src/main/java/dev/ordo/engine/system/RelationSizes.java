package dev.ordo.engine.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.snapshot.LocalDatabase;
import org.jspecify.annotations.Nullable;

/** Estimates the space that committed tables and indexes take at this site. */
public record RelationSizes(LocalDatabase database) {
    /** The store's estimate counts whole blocks and omits recent writes, so smaller ranges are scanned. */
    private static final int MAX_SCANNED_BYTES = 32 << 20;

    /** Returns null if there is no relation with oid. */
    @Nullable
    Long estimateRelation(int oid, boolean includesRelation, boolean includesIndexes) {
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        if (catalog.findIndex(oid) instanceof TableIndex(Table table, Index index)) {
            return includesRelation ? estimateIndex(table, index) : 0;
        }
        if (!(catalog.findObject(oid) instanceof Table table)) {
            return catalog.findObject(oid) == null ? null : 0L;
        }
        return (includesRelation ? estimateStorage(table.storageId()) : 0)
                + (includesIndexes
                        ? table.indexes().stream()
                                .mapToLong(index -> estimateIndex(table, index))
                                .sum()
                        : 0);
    }

    long estimateDatabase(String name) {
        if (!name.equals(Catalog.DATABASE_NAME)) {
            throw new SqlException(SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(name));
        }
        return estimateRange(new byte[] {0}, new byte[] {-1, -1});
    }

    private long estimateIndex(Table table, Index index) {
        return table.isClustered(index) ? 0 : estimateStorage(index.storageId());
    }

    private long estimateStorage(int storageId) {
        return estimateRange(TableLayout.encodePrefix(storageId), TableLayout.encodePrefix(storageId + 1));
    }

    private long estimateRange(byte[] from, byte[] to) {
        long byteCount = 0;
        try (Snapshot snapshot = database.store.acquireSnapshot();
                Cursor rows = snapshot.scan(from, to, false, BlockingMode.BLOCKING)) {
            while (byteCount < MAX_SCANNED_BYTES && rows.next()) {
                byteCount += (long) rows.getKey().length + rows.getValue().length;
            }
        }
        return byteCount < MAX_SCANNED_BYTES
                ? byteCount
                : Math.max(byteCount, database.store.estimateStoredBytes(from, to));
    }
}
