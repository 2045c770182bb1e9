package dev.ordo.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.CapturedRewrites;
import dev.ordo.statemachine.CapturedTables;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.ReadMode;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares the writes of a transaction with DDL, TRUNCATE or setval for the change stream. */
final class PublishedWrites {
    /** Values of these kinds name the same row at a subscriber if they have the same text. */
    private static final Set<TypeKind> INTERCHANGEABLE_KINDS =
            Set.of(TypeKind.INTEGER, TypeKind.NUMERIC, TypeKind.TEXT, TypeKind.UUID);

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

    /** Marks the rewritten tables, and names the unaltered ones as those whose writes keep their order. Throws 0A000 if a consumer could not follow. */
    void prepareWrites() {
        transaction.orderedStorageIds = new HashSet<>();
        for (PublishedTable published : PublishedTable.listAll(newCatalog)) {
            Table table = published.table();
            if (oldCatalog.findObject(table.oid()) instanceof Table oldTable) {
                if (!CapturedTables.isReplaced(oldTable, table)) {
                    // The intermediate rows of an altered table need not satisfy its final definition.
                    if (oldTable.equals(table)) {
                        transaction.orderedStorageIds.add(table.storageId());
                    }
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
        // Updates have no old rows here, which a subscriber without a key would need in order to find the changed ones.
        boolean keepsKeys = !(hasChangedRows && table.findIdentityIndex() == null) && hasSameKeys(oldTable, table);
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
        Index oldKey = oldTable.findPrimaryKey();
        Index key = table.findPrimaryKey();
        if (oldKey == null || key == null || !oldKey.getColumnIds().equals(key.getColumnIds())) {
            return false;
        }
        for (int columnId : key.getColumnIds()) {
            TypeKind oldKind = oldTable.getColumn(columnId).type().kind();
            TypeKind kind = table.getColumn(columnId).type().kind();
            if (oldKind != kind && !INTERCHANGEABLE_KINDS.containsAll(List.of(oldKind, kind))) {
                return false;
            }
        }
        try (KeyValueCursor oldRows = scanCommittedRows(oldTable);
                KeyValueCursor newRows = scanRows(transaction, table)) {
            return hashKeys(oldTable, key.getColumnIds(), oldRows) == hashKeys(table, key.getColumnIds(), newRows);
        }
    }

    /** Returns a hash of the columns with columnIds in rows, which does not depend on the order of the rows. */
    private static long hashKeys(Table table, List<Integer> columnIds, KeyValueCursor rows) {
        TableLayout layout = new TableLayout(table);
        long sum = 0;
        while (rows.next()) {
            @Nullable Object[] row = layout.decodeRow(rows.getKey(), rows.getValue());
            Hasher hasher = Hashing.murmur3_128().newHasher();
            for (int columnId : columnIds) {
                Object value = row[table.getColumnIndex(columnId)];
                String text = switch (value) {
                    case BigDecimal number -> number.stripTrailingZeros().toPlainString();
                    case byte[] bytes -> HexFormat.of().formatHex(bytes);
                    case null, default -> String.valueOf(value);
                };
                hasher.putUnencodedChars(text).putInt(text.length());
            }
            sum += hasher.hash().asLong();
        }
        return sum;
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
