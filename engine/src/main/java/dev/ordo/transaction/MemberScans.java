package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.ColumnIndexes;
import dev.ordo.sql.executor.ForwardingTransaction;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.statemachine.IndexBuild;
import dev.ordo.statemachine.IndexCatchUp;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A transaction's scans that only build an index or validate a foreign key. Where no concurrent row can violate the new
 * definition, they leave the read set, so that a migration commits on a table that is being written.
 */
final class MemberScans {
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private record Scan(int memberOid, Read range) {}

    private final SiteServices site;
    private final RecordingTransaction transaction;
    private final Map<Integer, List<Scan>> scansByTableOid = new TreeMap<>();

    MemberScans(SiteServices site, RecordingTransaction transaction) {
        this.site = site;
        this.transaction = transaction;
    }

    boolean isEmpty() {
        return scansByTableOid.isEmpty();
    }

    void addLastRead(int tableOid, int memberOid) {
        if (transaction.isRecording()
                && site.stateMachine.getClusterVersion() >= Message.WatchTable.MIN_CLUSTER_VERSION) {
            Read scan = transaction.getReads().getLast();
            // An empty table is not in use, and its watch would cost a commit latency.
            if (scan.rowCount() > 0) {
                scansByTableOid
                        .computeIfAbsent(tableOid, _ -> new ArrayList<>())
                        .add(new Scan(memberOid, scan));
            }
        }
    }

    /** Has all scans so far certified. After a rollback to a savepoint, their oids may denote other members. */
    void clear() {
        scansByTableOid.clear();
    }

    /** Returns the ids of the tables whose change logs {@link #createIndexBuilds} relies on. */
    List<Integer> listStorageIds() {
        return listIndexedTables().stream().map(Table::storageId).toList();
    }

    /** Removes the scans that need no certification from reads. */
    @SuppressWarnings("ReferenceEquality") // Another scan of the same range stays.
    void removeExemptScans(List<Read> reads) {
        for (Table table : listExemptTables()) {
            Objects.requireNonNull(scansByTableOid.get(table.oid()))
                    .forEach(scan -> reads.removeIf(read -> read == scan.range()));
        }
    }

    /** Compares each indexed table with its latest state. Throws 40001 if too many rows differ. */
    List<IndexBuild> createIndexBuilds() {
        List<IndexBuild> builds = new ArrayList<>();
        long byteCount = 0;
        for (Table table : listIndexedTables()) {
            try (Snapshot latest = site.store.acquireSnapshot()) {
                IndexBuild build =
                        new IndexBuild(CatalogCodec.encode(table), latest.getSeqno(), listChangedKeys(table, latest));
                byteCount += build.table().length
                        + build.changedKeys().stream()
                                .mapToLong(key -> key.length)
                                .sum();
                if (build.changedKeys().size() > IndexCatchUp.MAX_ENTRY_COUNT || byteCount > MAX_MESSAGE_BYTES) {
                    throw new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "could not serialize access: the concurrent changes of %s exceed maxRowCount=%d or maxKeyBytes=%d"
                                            .formatted(table.name(), IndexCatchUp.MAX_ENTRY_COUNT, MAX_MESSAGE_BYTES))
                            .withHint("Create the index outside a transaction block.");
                }
                builds.add(build);
            }
        }
        return builds;
    }

    private List<Table> listIndexedTables() {
        return listExemptTables().stream()
                .filter(table -> !table.indexes().stream().allMatch(table::isClustered))
                .toList();
    }

    private List<Table> listExemptTables() {
        if (isEmpty()) {
            return List.of();
        }
        Catalog before = transaction.loadCommittedCatalog();
        transaction.setReadMode(ReadMode.BLOCKING);
        Catalog after = site.catalogStore.load(ForwardingTransaction.withUnrecordedReads(transaction));
        Set<Integer> writtenStorageIds = transaction.getWrites(0, transaction.getWriteCount()).stream()
                .map(write -> TableWatches.getStorageId(write.key()))
                .collect(Collectors.toSet());
        // A read through a new index sees only the snapshot's rows, and only the table's scan certifies that.
        Set<Integer> readStorageIds = transaction.getReads().stream()
                .map(read -> TableWatches.getStorageId(read.key()))
                .collect(Collectors.toSet());
        List<Table> tables = new ArrayList<>();
        for (int oid : scansByTableOid.keySet()) {
            Table table =
                    before.findObject(oid) instanceof Table oldTable && after.findObject(oid) instanceof Table newTable
                            ? ColumnIndexes.selectNewIndexes(oldTable, newTable)
                            : null;
            // The other sites decode the table with the types that they have before the commit.
            if (table != null
                    && Objects.requireNonNull(scansByTableOid.get(oid)).stream()
                            .allMatch(scan -> after.getTable(oid).findMember(scan.memberOid()) != null)
                    && !writtenStorageIds.contains(table.storageId())
                    && table.indexes().stream()
                            .allMatch(index -> table.isClustered(index) || !readStorageIds.contains(index.storageId()))
                    && table.columns().stream()
                            .map(column ->
                                    column.type().isArray() ? column.type().elementType() : column.type())
                            .allMatch(type ->
                                    Objects.equals(before.findObject(type.oid()), after.findObject(type.oid())))) {
                tables.add(table);
            }
        }
        return tables;
    }

    private List<byte[]> listChangedKeys(Table table, Snapshot latest) {
        byte[] start = TableLayout.encodePrefix(table.storageId());
        byte[] end = KeyCodec.getPrefixEnd(start);
        List<byte[]> keys = new ArrayList<>();
        try (Cursor oldRows = transaction.getSnapshot().scan(start, end, false, ReadMode.BLOCKING);
                Cursor newRows = latest.scan(start, end, false, ReadMode.BLOCKING)) {
            boolean hasOld = oldRows.next();
            boolean hasNew = newRows.next();
            while ((hasOld || hasNew) && keys.size() <= IndexCatchUp.MAX_ENTRY_COUNT) {
                int order = !hasNew ? -1 : !hasOld ? 1 : Arrays.compareUnsigned(oldRows.getKey(), newRows.getKey());
                if (order != 0 || oldRows.getSeqno() != newRows.getSeqno()) {
                    keys.add(order < 0 ? oldRows.getKey() : newRows.getKey());
                }
                hasOld = order <= 0 ? oldRows.next() : hasOld;
                hasNew = order >= 0 ? newRows.next() : hasNew;
            }
        }
        return keys;
    }
}
