package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.CapturedRewrites;
import dev.ordo.statemachine.CapturedTables;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.ReadMode;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Prepares the writes of a transaction with DDL, TRUNCATE or setval for the change stream. */
final class PublishedWrites {
    private final RecordingTransaction transaction;
    private final int clusterVersion;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;

    PublishedWrites(SiteServices site, RecordingTransaction transaction) {
        this.transaction = transaction;
        this.clusterVersion = site.stateMachine.getClusterVersion();
        this.oldCatalog = transaction.loadCommittedCatalog();
        this.newCatalog = site.catalogStore.load(transaction);
    }

    /** Marks the rewritten tables, and names the others as those whose writes keep their order. Throws 0A000 if a consumer could not follow. */
    void prepareWrites() {
        transaction.orderedStorageIds = new HashSet<>();
        for (PublishedTable published : PublishedTable.listAll(newCatalog)) {
            Table table = published.table();
            if (oldCatalog.findObject(table.oid()) instanceof Table oldTable) {
                if (!CapturedTables.isReplaced(oldTable, table)) {
                    transaction.orderedStorageIds.add(table.storageId());
                } else if (oldTable.storageId() != table.storageId()) {
                    markRewrite(oldTable, table);
                } else if (!wasEmpty(oldTable)) {
                    checkTruncationPublished(table); // Its rows were deleted, and it has got a primary key.
                }
            }
        }
    }

    /** Returns the net writes of transaction, but last and in their original order those to its ordered storage. */
    static List<Write> listWrites(RecordingTransaction transaction) {
        if (transaction.orderedStorageIds.isEmpty()) {
            return transaction.getNetWrites();
        }
        Predicate<Write> isOrdered =
                write -> transaction.orderedStorageIds.contains(TableWatches.getStorageId(write.key()));
        return Stream.concat(
                        transaction.getNetWrites().stream().filter(isOrdered.negate()),
                        transaction.getWrites(0, transaction.getWriteCount()).stream()
                                .filter(isOrdered))
                .toList();
    }

    private void markRewrite(Table oldTable, Table table) {
        int storageId = oldTable.storageId();
        RewriteMarker rewrite = null;
        boolean hasChangedRows = false;
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            RewriteMarker marker = RewriteMarker.decodeKey(write.key());
            if (marker != null && marker.oldStorageId() == storageId) {
                rewrite = marker;
            } else if (TableWatches.getStorageId(write.key()) == storageId) {
                if (write.end() == null) {
                    hasChangedRows = true;
                } else if (rewrite == null) {
                    return; // After a TRUNCATE, all rows are new.
                } else {
                    storageId = rewrite.newStorageId();
                    rewrite = null;
                }
            }
        }
        if (wasEmpty(oldTable)) {
            return;
        }
        boolean keepsKeys = hasSameKeys(oldTable, table);
        if (clusterVersion >= ValueContext.CORRECTED_CLUSTER_VERSION && (keepsKeys || !hasChangedRows)) {
            transaction.delete(CapturedRewrites.createMarkerKey(table.oid(), keepsKeys));
        } else {
            checkTruncationPublished(table);
        }
    }

    private boolean wasEmpty(Table oldTable) {
        try (KeyValueCursor rows = scanCommittedRows(oldTable)) {
            return !rows.next();
        }
    }

    /** Returns whether both versions of a table have the same primary key, and rows with the same values of it. */
    private boolean hasSameKeys(Table oldTable, Table table) {
        if (table.findClusteredIndex() == null || !describeKey(oldTable).equals(describeKey(table))) {
            return false;
        }
        try (KeyValueCursor oldRows = scanCommittedRows(oldTable);
                KeyValueCursor newRows = scanRows(transaction, table)) {
            while (oldRows.next()) {
                if (!newRows.next() || !removePrefix(oldRows.getKey()).equals(removePrefix(newRows.getKey()))) {
                    return false;
                }
            }
            return !newRows.next();
        }
    }

    private static List<String> describeKey(Table table) {
        Index index = table.findClusteredIndex();
        return index == null
                ? List.of()
                : index.keys().stream()
                        .map(key -> key.columnId() + " " + key.type().kind())
                        .toList();
    }

    private static ByteBuffer removePrefix(byte[] key) {
        ByteReader in = new ByteReader(key);
        TableLayout.readStorageId(in);
        return ByteBuffer.wrap(in.readBytes(in.remaining()));
    }

    private KeyValueCursor scanCommittedRows(Table table) {
        return scanRows(new BufferedTransaction(transaction.getSnapshot(), ReadMode.BLOCKING), table);
    }

    /** The rewrite's own scan has put the old rows into the read set. */
    private static KeyValueCursor scanRows(KeyValueTransaction state, Table table) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        return state.scanUnrecorded(prefix, KeyCodec.getPrefixEnd(prefix), false);
    }

    /** An unmarked rewrite is sent as a TRUNCATE and insertions, which alone would duplicate the rows. */
    private void checkTruncationPublished(Table table) {
        for (Publication publication : Publication.listByTable(newCatalog, table.oid())) {
            if (!publication.operations().contains(Publication.Operation.TRUNCATE)
                    && !HeapLimit.requireNoSlot(transaction)) {
                throw SqlException.unsupported("this rewrite of table \"%s\", whose publication \"%s\" omits truncate,"
                                .formatted(table.name(), publication.name()))
                        .withHint(
                                clusterVersion >= ValueContext.CORRECTED_CLUSTER_VERSION
                                        ? "Change its rows in another transaction."
                                        : "Upgrade all sites, and call ordo_finalize_upgrade().");
            }
        }
    }
}
