package dev.ordo.transaction;

import dev.ordo.changestream.capture.NetChangeCapture.Marker;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restores the writes that a transaction's net writes omit because it drops their published table. They are applied before the
 * catalog changes, so the stream captures them with the previous definitions. The net writes then delete their storage.
 */
final class DroppedTables {
    private static final class DroppedTable {
        final PublishedTable previous;

        /** Whether the stream omits a write since the last truncation. Later writes may depend on it, so they are omitted too. */
        boolean hasOmittedWrite;

        /** Whether one of them is a published deletion or truncation under the previous name. */
        boolean hasOmittedDeletion;

        boolean hasSentWrite;

        /** The keys of the rows that the stream inserts and does not delete. Only a table with a namesake collects them. */
        @Nullable
        Set<byte[]> insertedKeys;

        final Set<byte[]> deletedKeys = new TreeSet<>(Arrays::compareUnsigned);

        /** Whether its last write in the stream is a truncation. */
        boolean endsWithTruncation;

        DroppedTable(PublishedTable previous) {
            this.previous = previous;
        }
    }

    private final RecordingTransaction transaction;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;
    private final boolean canSendChanges;
    private final Map<Integer, PublishedTable> oldTablesByOid;
    private final Map<Integer, PublishedTable> newTablesByOid;
    private final Map<Integer, DroppedTable> tablesByStorageId = new TreeMap<>();
    private final List<Write> writes = new ArrayList<>();

    /** The catalog of the last examined write, and its published tables. */
    private Catalog currentCatalog;

    private Map<Integer, PublishedTable> currentTablesByOid;

    /** By table oid, whether the previous definition decodes the rows that are written under currentCatalog. */
    private final Map<Integer, Boolean> formatMatchesByOid = new HashMap<>();

    DroppedTables(RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog, int clusterVersion) {
        this.transaction = transaction;
        this.oldCatalog = oldCatalog;
        this.newCatalog = newCatalog;
        this.canSendChanges = clusterVersion >= ClusterVersion.CORRECTIONS;
        this.oldTablesByOid = mapPublishedTables(oldCatalog);
        this.newTablesByOid = mapPublishedTables(newCatalog);
        this.currentCatalog = oldCatalog;
        this.currentTablesByOid = oldTablesByOid;
        oldTablesByOid.forEach((oid, published) -> {
            if (newCatalog.findObject(oid) == null) {
                tablesByStorageId.put(published.table().storageId(), new DroppedTable(published));
            }
        });
    }

    /** Returns the writes to apply first. Throws 0A000 if a subscriber could get wrong rows in another table of the same name. */
    List<Write> listWrites() {
        if (tablesByStorageId.isEmpty()) {
            return List.of();
        }
        tablesByStorageId.values().stream()
                .filter(this::hasNamesake)
                .forEach(table -> table.insertedKeys = new TreeSet<>(Arrays::compareUnsigned));
        examineWrites();
        DroppedTable refusedTable = tablesByStorageId.values().stream()
                .filter(table -> (table.hasOmittedDeletion && hasNamesake(table))
                        || (table.hasSentWrite && hasRenamedNamesake(table))
                        || (table.insertedKeys != null && !table.insertedKeys.isEmpty()))
                .findFirst()
                .orElse(null);
        if (refusedTable != null) {
            if (HeapLimit.requireNoSlot(transaction)) {
                return List.of();
            }
            throw SqlException.unsupported(
                            "replacing published table \"%s\" after this change of its rows in the same transaction"
                                    .formatted(refusedTable.previous.table().name()))
                    .withHint("A subscriber could skip or misapply the change. Make it in an earlier transaction.");
        }
        // A subscriber that still has such a table can truncate those that it refers to only together with it.
        tablesByStorageId.values().stream()
                .distinct()
                .filter(table -> table.endsWithTruncation && !hasNamesake(table))
                .forEach(table -> writes.add(new Write(
                        Marker.EMPTIED.createKey(table.previous.table().oid()), null, null)));
        return writes.isEmpty()
                        || (transaction.database.stateMachine.getCapturedTables() == null
                                && HeapLimit.requireNoSlot(transaction))
                ? List.of()
                : writes;
    }

    private boolean hasNamesake(DroppedTable table) {
        return newTablesByOid.values().stream().anyMatch(published -> hasSameName(published, table.previous));
    }

    private boolean hasRenamedNamesake(DroppedTable table) {
        return newTablesByOid.values().stream()
                .anyMatch(published -> hasSameName(published, table.previous)
                        && oldCatalog.findObject(published.table().oid()) != null);
    }

    private void examineWrites() {
        CatalogHistory history = new CatalogHistory(transaction);
        RewriteMarker rewrite = null;
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            history.applyWrite(write);
            int storageId = TableWatches.getStorageId(write.key());
            DroppedTable table = tablesByStorageId.get(storageId);
            if (rewrite != null) {
                // The copies of a rewrite are no changes of rows.
                if (write.end() != null && storageId == rewrite.oldStorageId()) {
                    rewrite = null;
                }
            } else if (storageId < 0) {
                rewrite = RewriteMarker.decodeKey(write.key());
                DroppedTable rewrittenTable = rewrite == null ? null : tablesByStorageId.get(rewrite.oldStorageId());
                if (rewrite != null && rewrittenTable != null) {
                    rewrittenTable.hasOmittedWrite = true;
                    tablesByStorageId.put(rewrite.newStorageId(), rewrittenTable);
                }
            } else if (table != null) {
                advanceCatalog(history.loadCatalog());
                if (write.end() == null) {
                    examineRowWrite(table, write);
                } else if (currentCatalog.findObject(table.previous.table().oid()) instanceof Table current
                        && current.storageId() != storageId) {
                    // TRUNCATE has allocated new storage before this deletion, unlike DROP TABLE.
                    tablesByStorageId.put(current.storageId(), table);
                    examineTruncation(table);
                }
            }
        }
    }

    private void advanceCatalog(Catalog catalog) {
        if (!catalog.getVersion().equals(currentCatalog.getVersion())) {
            currentCatalog = catalog;
            currentTablesByOid = mapPublishedTables(catalog);
            formatMatchesByOid.clear();
        }
    }

    private void examineRowWrite(DroppedTable table, Write write) {
        Table oldTable = table.previous.table();
        if (!table.hasOmittedWrite
                && formatMatchesByOid.computeIfAbsent(oldTable.oid(), _ -> hasPreviousFormat(table.previous))) {
            writes.add(new Write(RewriteDifference.moveToStorage(write.key(), oldTable), write.value(), null));
            table.hasSentWrite = true;
            table.endsWithTruncation = false;
            recordInsertion(table, write);
        } else {
            omitWrite(table, write.value() == null ? Publication.Operation.DELETE : null);
        }
    }

    /** A subscriber that has already replaced the table would keep an inserted row in the new one. */
    private void recordInsertion(DroppedTable table, Write write) {
        if (table.insertedKeys == null) {
            return;
        }
        if (write.value() == null) {
            table.insertedKeys.remove(write.key());
            table.deletedKeys.add(write.key());
        } else if (table.deletedKeys.contains(write.key())
                || transaction.getSnapshot().get(write.key(), BlockingMode.BLOCKING) == null) {
            table.insertedKeys.add(write.key());
        }
    }

    private void examineTruncation(DroppedTable table) {
        if (!hasPreviousConsumers(table.previous)) {
            omitWrite(table, Publication.Operation.TRUNCATE);
            return;
        }
        table.hasOmittedWrite = false;
        table.hasOmittedDeletion = false;
        table.hasSentWrite = true;
        table.endsWithTruncation = true;
        if (table.insertedKeys != null) {
            table.insertedKeys.clear();
        }

        // The statement has named the referencing tables too, which a subscriber must truncate at once.
        Table oldTable = table.previous.table();
        List<Integer> oids = new ArrayList<>(List.of(oldTable.oid()));
        ByteWriter referencingOids = new ByteWriter();
        for (int index = 0; index < oids.size(); index++) {
            currentCatalog.getReferencingKeys(oids.get(index)).forEach(key -> {
                PublishedTable referencing = oldTablesByOid.get(key.tableOid());
                if (referencing != null && !oids.contains(key.tableOid()) && hasPreviousConsumers(referencing)) {
                    oids.add(key.tableOid());
                    referencingOids.writeInt(key.tableOid());
                }
            });
        }
        byte[] prefix = TableLayout.encodePrefix(oldTable.storageId());
        writes.add(new Write(
                Marker.TRUNCATED_BEFORE_DROP.createKey(oldTable.oid(), referencingOids.toByteArray()), null, null));
        writes.add(new Write(prefix, null, KeyCodec.getPrefixEnd(prefix)));
    }

    /** deletionKind is null for an insertion or an update. */
    private void omitWrite(DroppedTable table, Publication.@Nullable Operation deletionKind) {
        PublishedTable current = currentTablesByOid.get(table.previous.table().oid());
        table.hasOmittedWrite = true;
        table.hasOmittedDeletion |= deletionKind != null
                && current != null
                && hasSameName(current, table.previous)
                && current.memberships().stream().anyMatch(membership -> membership.operation() == deletionKind);
    }

    /** Returns whether previous routes a change under currentCatalog to the right consumers and the right table of theirs. */
    private boolean hasPreviousConsumers(PublishedTable previous) {
        int oid = previous.table().oid();
        PublishedTable current = currentTablesByOid.get(oid);
        // The sender resolves the names of the publications as the transaction leaves them.
        return canSendChanges
                && current != null
                && hasSameName(current, previous)
                && current.memberships().equals(previous.memberships())
                && Publication.listByTable(oldCatalog, oid).stream()
                        .allMatch(old -> !(newCatalog.findObject(old.oid()) instanceof Publication publication)
                                || publication.name().equals(old.name()));
    }

    private boolean hasPreviousFormat(PublishedTable previous) {
        if (!hasPreviousConsumers(previous)) {
            return false;
        }
        PublishedTable current =
                Objects.requireNonNull(currentTablesByOid.get(previous.table().oid()));
        return current.enums().equals(previous.enums())
                && current.table().columns().equals(previous.table().columns())
                && getPrimaryKeyOid(current.table()) == getPrimaryKeyOid(previous.table());
    }

    /** Returns 0 if table has no primary key. */
    private static int getPrimaryKeyOid(Table table) {
        Index key = table.findPrimaryKey();
        return key == null ? 0 : key.oid();
    }

    private static boolean hasSameName(PublishedTable first, PublishedTable second) {
        return first.schemaName().equals(second.schemaName())
                && first.table().name().equals(second.table().name());
    }

    private static Map<Integer, PublishedTable> mapPublishedTables(Catalog catalog) {
        return PublishedTable.listAll(catalog).stream()
                .collect(Collectors.toMap(published -> published.table().oid(), published -> published));
    }
}
