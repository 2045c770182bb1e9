package dev.ordo.transaction;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the definition with which the change stream sends the rows that a transaction changes before its DDL. That is the
 * final one, unless a subscriber would silently miss the old row of such a change. No definition is safe before a name is reused:
 * a subscriber resolves the name to the wrong object either before or after its own DDL.
 */
final class RedefinedTables {
    private final RecordingTransaction transaction;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;

    RedefinedTables(RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog) {
        this.transaction = transaction;
        this.oldCatalog = oldCatalog;
        this.newCatalog = newCatalog;
    }

    /** Returns the oids of the tables to send with their previous definitions. Throws 0A000 if neither definition is safe. */
    Set<Integer> selectPreviousDefinitions(int clusterVersion) {
        // The changes of a dropped table always have the previous schema.
        boolean sendsDroppedTable = !transaction.droppedTableWrites.isEmpty();
        List<Redefinition> redefinitions = findRedefinitions();
        if (redefinitions.stream()
                .noneMatch(redefinition ->
                        sendsDroppedTable || redefinition.mayBeMisapplied() || redefinition.isAnyOldLabelReused())) {
            return Set.of();
        }
        examineWrites(redefinitions);
        Set<Integer> truncatableOids = findTruncatableOids();
        Set<Integer> tableOids = new TreeSet<>();
        List<Redefinition> finalRedefinitions = new ArrayList<>();
        for (Redefinition redefinition : redefinitions) {
            if (!redefinition.hasWrites) {
                if (!truncatableOids.contains(redefinition.table.oid())) {
                    continue;
                }
                redefinition.isMisapplied = redefinition.netChanges.reusesName;
            }
            if (clusterVersion >= ClusterVersion.CORRECTIONS && redefinition.canUsePreviousDefinition()) {
                tableOids.add(redefinition.table.oid());
            } else {
                finalRedefinitions.add(redefinition);
            }
        }
        boolean isAnyMisapplied = redefinitions.stream().anyMatch(redefinition -> redefinition.isMisapplied);
        for (Redefinition redefinition : finalRedefinitions) {
            // A subscriber that keeps the previous schema for another table would misapply these changes too.
            if (redefinition.isMisapplied
                    || ((isAnyMisapplied || sendsDroppedTable) && redefinition.netChanges.reusesName)
                    || (isAnyMisapplied && redefinition.isAnyOldNameReused())
                    || (isAnyMisapplied && redefinition.isSentByRow && redefinition.netChanges.mayChangeOldRow())) {
                return refuseIfSlotExists(redefinition.oldTable);
            }
        }
        Table conflictingTable = isAnyMisapplied ? findLabelConflict(tableOids) : null;
        if (conflictingTable != null) {
            return refuseIfSlotExists(conflictingTable);
        }
        // One schema of a subscriber must suit all tables, so the others keep their previous names too.
        boolean prefersPreviousSchema = sendsDroppedTable
                || redefinitions.stream().anyMatch(redefinition -> redefinition.isMisappliedWithoutKey);
        return isAnyMisapplied || (prefersPreviousSchema && finalRedefinitions.isEmpty()) ? tableOids : Set.of();
    }

    /** Throws 0A000, or selects no previous definition if no slot exists. */
    private Set<Integer> refuseIfSlotExists(Table table) {
        if (HeapLimit.requireNoSlot(transaction)) {
            return Set.of();
        }
        throw SqlException.unsupported("this DDL and a change of published table \"%s\" in the same transaction"
                        .formatted(table.name()))
                .withHint("A subscriber could skip or misapply the change. Run the DDL in another transaction.");
    }

    /** Returns a written table that would send the final labels of an enum whose former ones the tables of previousOids send. */
    private @Nullable Table findLabelConflict(Set<Integer> previousOids) {
        Set<Integer> enumOids = previousOids.stream()
                .flatMap(oid -> oldCatalog.getTable(oid).columns().stream())
                .filter(column -> !mapLabels(newCatalog, column)
                        .entrySet()
                        .containsAll(mapLabels(oldCatalog, column).entrySet()))
                .map(column -> column.type().scalarType().oid())
                .collect(Collectors.toSet());
        Map<Integer, Table> tablesByStorageId = new HashMap<>();
        for (PublishedTable published : PublishedTable.listAll(newCatalog)) {
            Table table = published.table();
            if (!previousOids.contains(table.oid())
                    && table.columns().stream()
                            .anyMatch(column ->
                                    enumOids.contains(column.type().scalarType().oid()))) {
                tablesByStorageId.put(table.storageId(), table);
            }
        }
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            Table table = tablesByStorageId.get(TableWatches.getStorageId(write.key()));
            if (table != null) {
                return table;
            }
        }
        return null;
    }

    private List<Redefinition> findRedefinitions() {
        List<Redefinition> redefinitions = new ArrayList<>();
        List<PublishedTable> oldTables = PublishedTable.listAll(oldCatalog);
        Set<List<String>> oldNames = oldTables.stream()
                .map(published -> getTableName(oldCatalog, published.table()))
                .collect(Collectors.toSet());
        for (PublishedTable published : oldTables) {
            Table oldTable = published.table();
            if (newCatalog.findObject(oldTable.oid()) instanceof Table table
                    && !hasSameFormat(oldTable, newCatalog, table)
                    && !Publication.listByTable(newCatalog, table.oid()).isEmpty()) {
                redefinitions.add(new Redefinition(oldTable, table, oldNames));
            }
        }
        return redefinitions;
    }

    /** Returns the tables that the stream may truncate without a write: the replaced ones, and those that refer to them. */
    private Set<Integer> findTruncatableOids() {
        ArrayDeque<Integer> pendingOids = new ArrayDeque<>();
        for (PublishedTable published : PublishedTable.listAll(newCatalog)) {
            if (oldCatalog.findObject(published.table().oid()) instanceof Table oldTable
                    && CapturedTables.isReplaced(oldTable, published.table())) {
                pendingOids.add(oldTable.oid());
            }
        }
        Set<Integer> oids = new HashSet<>();
        while (!pendingOids.isEmpty()) {
            int oid = pendingOids.remove();
            if (oids.add(oid)) {
                newCatalog.getReferencingKeys(oid).forEach(key -> pendingOids.add(key.tableOid()));
            }
        }
        return oids;
    }

    /** Passes each write of a row, truncation and rewrite to its redefinition, with the catalog of its time. */
    private void examineWrites(List<Redefinition> redefinitions) {
        Map<Integer, Redefinition> redefinitionsByStorageId = new HashMap<>();
        for (Redefinition redefinition : redefinitions) {
            redefinitionsByStorageId.put(redefinition.oldTable.storageId(), redefinition);
            redefinitionsByStorageId.put(redefinition.table.storageId(), redefinition);
        }
        CatalogHistory history = new CatalogHistory(transaction);
        RewriteMarker rewrite = null;
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            history.applyWrite(write);
            int storageId = TableWatches.getStorageId(write.key());
            Redefinition redefinition = redefinitionsByStorageId.get(storageId);
            if (rewrite != null) {
                // The copies of a rewrite are no changes of rows.
                if (write.end() != null && storageId == rewrite.oldStorageId()) {
                    rewrite = null;
                }
            } else if (storageId < 0) {
                rewrite = RewriteMarker.decodeKey(write.key());
                Redefinition rewritten = rewrite == null ? null : redefinitionsByStorageId.get(rewrite.oldStorageId());
                if (rewrite != null && rewritten != null) {
                    redefinitionsByStorageId.put(rewrite.newStorageId(), rewritten);
                    rewritten.examineRewrite(history.loadCatalog());
                }
            } else if (redefinition != null) {
                Catalog catalog = history.loadCatalog();
                if (write.end() == null) {
                    redefinition.examineWrite(write, catalog);
                } else {
                    // TRUNCATE has allocated new storage before this deletion.
                    redefinitionsByStorageId.put(
                            catalog.getTable(redefinition.table.oid()).storageId(), redefinition);
                    redefinition.examineTruncation(catalog);
                }
            }
        }
    }

    /** Returns whether table of catalog has the names and the column types of oldTable. */
    private boolean hasSameFormat(Table oldTable, Catalog catalog, Table table) {
        return getTableName(oldCatalog, oldTable).equals(getTableName(catalog, table))
                && listColumnFormats(oldTable).equals(listColumnFormats(table));
    }

    private static List<List<Object>> listColumnFormats(Table table) {
        return table.columns().stream()
                .map(column -> List.<Object>of(column.id(), column.name(), column.type(), column.generation() == null))
                .toList();
    }

    private static List<String> getTableName(Catalog catalog, Table table) {
        return List.of(catalog.getSchema(table.schemaOid()).name(), table.name());
    }

    private static Map<Integer, Column> mapColumnsById(Table table) {
        return table.columns().stream().collect(Collectors.toMap(Column::id, column -> column));
    }

    /** Returns the labels of the enum of column in catalog by their stored values, or none for another type. */
    private static Map<Long, String> mapLabels(Catalog catalog, Column column) {
        return catalog.findObject(column.type().scalarType().oid()) instanceof EnumDefinition definition
                ? definition.labels().stream().collect(Collectors.toMap(EnumLabel::sortKey, EnumLabel::name))
                : Map.of();
    }

    /** Returns whether value, an enum or an array of one, has one of sortKeys. */
    private static boolean containsLabel(@Nullable Object value, Set<Long> sortKeys) {
        return value instanceof List<?> elements
                ? elements.stream().anyMatch(element -> containsLabel(element, sortKeys))
                : value instanceof Long sortKey && sortKeys.contains(sortKey);
    }

    /** What the DDL after some point of the transaction does to the changes of one table before that point. */
    private static final class LaterChanges {
        /** Whether a table, column or label gets a name that a subscriber knows as that of another one. */
        boolean reusesName;

        /** The others concern the replica identity. Columns are named by their indexes in the previous definition. */
        boolean addsValue;

        final List<Integer> droppedColumnIndexes = new ArrayList<>();
        final Map<Integer, Set<Long>> renamedLabelsByColumnIndex = new HashMap<>();

        boolean mayChangeOldRow() {
            return addsValue || !droppedColumnIndexes.isEmpty() || !renamedLabelsByColumnIndex.isEmpty();
        }
    }

    /** A published table whose names or column types the transaction changes. */
    private final class Redefinition {
        final Table oldTable;
        final Table table;
        private final Set<List<String>> oldTableNames;
        private final List<Publication> publications;
        private final TableLayout oldLayout;

        /** The columns of the primary key that identifies the rows throughout the transaction, or none. */
        private final List<Integer> keyColumnIds;

        private final boolean sendsWholeOldRows;

        /** It is false if each consumer gets a truncation and all rows, so that no old row must be found. */
        final boolean isSentByRow;

        /** What the DDL of the whole transaction does. */
        final LaterChanges netChanges;

        /** The catalog of the last examined write. */
        private Catalog currentCatalog = oldCatalog;

        private LaterChanges laterChanges;
        private boolean hasPreviousFormat = true;
        boolean hasWrites;
        private boolean excludesPreviousDefinition;

        /** Whether the final definition lets any subscriber misapply a write, or only one that lacks the primary key. */
        boolean isMisapplied;

        boolean isMisappliedWithoutKey;

        Redefinition(Table oldTable, Table table, Set<List<String>> oldTableNames) {
            this.oldTable = oldTable;
            this.table = table;
            this.oldTableNames = oldTableNames;
            this.publications = Publication.listByTable(newCatalog, table.oid());
            this.oldLayout = new TableLayout(oldTable);
            List<Integer> primaryKeyIds = listKeyColumnIds(table);
            this.keyColumnIds = primaryKeyIds.equals(listKeyColumnIds(oldTable)) ? primaryKeyIds : List.of();
            this.sendsWholeOldRows = keyColumnIds.isEmpty() || table.hasFullIdentity();
            this.isSentByRow = !CapturedTables.isReplaced(oldTable, table)
                    || (!sendsWholeOldRows
                            && (!newCatalog.getReferencingKeys(table.oid()).isEmpty()
                                    || !UpdateOrder.canResendRows(publications)));
            this.netChanges = findLaterChanges(oldCatalog);
            this.laterChanges = netChanges;
        }

        private static List<Integer> listKeyColumnIds(Table version) {
            Index identity = version.withFullIdentity(false).findIdentityIndex();
            return identity == null ? List.of() : identity.getColumnIds();
        }

        boolean mayBeMisapplied() {
            return laterChanges.reusesName || (isSentByRow && laterChanges.mayChangeOldRow());
        }

        boolean canUsePreviousDefinition() {
            // The stream stores no old row if the final key identifies it.
            return !excludesPreviousDefinition
                    && !netChanges.reusesName
                    && !isAnyOldNameReused()
                    && (!CapturedTables.isReplaced(oldTable, table)
                            || (hasWrites && listClusteredColumnIds(oldTable).equals(listClusteredColumnIds(table))))
                    && (CapturedTables.isIdentityInKey(oldTable) || !CapturedTables.isIdentityInKey(table));
        }

        /** A subscriber with the final schema would resolve a name of the previous definition to another object. */
        boolean isAnyOldNameReused() {
            return isOldNameReused() || isOldColumnNameReused() || isAnyOldLabelReused();
        }

        boolean isAnyOldLabelReused() {
            return oldTable.columns().stream().anyMatch(this::isOldLabelReused);
        }

        private boolean isOldLabelReused(Column column) {
            Map<Long, String> oldLabels = mapLabels(oldCatalog, column);
            Set<String> oldNames = Set.copyOf(oldLabels.values());
            return mapLabels(newCatalog, column).entrySet().stream()
                    .anyMatch(label -> oldNames.contains(label.getValue())
                            && !label.getValue().equals(oldLabels.get(label.getKey())));
        }

        private boolean isOldNameReused() {
            List<String> oldName = getTableName(oldCatalog, oldTable);
            return !oldName.equals(getTableName(newCatalog, table))
                    && newCatalog.getObjects(Table.class).stream()
                            .anyMatch(other -> getTableName(newCatalog, other).equals(oldName));
        }

        private boolean isOldColumnNameReused() {
            return oldTable.columns().stream()
                    .anyMatch(oldColumn -> table.columns().stream()
                            .anyMatch(
                                    column -> column.name().equals(oldColumn.name()) && column.id() != oldColumn.id()));
        }

        private static List<Integer> listClusteredColumnIds(Table version) {
            Index index = version.findClusteredIndex();
            return index == null ? List.of() : index.getColumnIds();
        }

        void examineTruncation(Catalog catalog) {
            // The stream omits the earlier writes.
            excludesPreviousDefinition = false;
            isMisappliedWithoutKey = false;
            recordWrite(catalog);
            isMisapplied = laterChanges.reusesName;
        }

        void examineRewrite(Catalog catalog) {
            recordWrite(catalog);
            excludesPreviousDefinition = true;
            isMisapplied |= laterChanges.reusesName;
        }

        private void recordWrite(Catalog catalog) {
            if (!catalog.getVersion().equals(currentCatalog.getVersion())) {
                currentCatalog = catalog;
                laterChanges = findLaterChanges(catalog);
                hasPreviousFormat = hasSameFormat(oldTable, catalog, catalog.getTable(table.oid()));
            }
            hasWrites = true;
            excludesPreviousDefinition |= !hasPreviousFormat;
        }

        void examineWrite(Write write, Catalog catalog) {
            recordWrite(catalog);
            if (!mayBeMisapplied()) {
                return;
            }
            VersionedValue oldRow = transaction.getSnapshot().get(write.key(), BlockingMode.BLOCKING);
            Publication.Operation operation = write.value() == null
                    ? Publication.Operation.DELETE
                    : oldRow == null ? Publication.Operation.INSERT : Publication.Operation.UPDATE;
            if (publications.stream()
                    .anyMatch(publication -> publication.operations().contains(operation))) {
                isMisapplied |= laterChanges.reusesName;
                if (oldRow != null && isSentByRow && laterChanges.mayChangeOldRow()) {
                    examineOldRow(oldLayout.decodeRow(write.key(), oldRow.value()));
                }
            }
        }

        private void examineOldRow(@Nullable Object[] row) {
            // Either definition misses the row at some subscriber, depending on its default for the new column.
            excludesPreviousDefinition |= laterChanges.addsValue;
            isMisapplied |= laterChanges.addsValue;
            List<Integer> changedIndexes = new ArrayList<>(laterChanges.droppedColumnIndexes);
            changedIndexes.removeIf(index -> row[index] == null);
            laterChanges.renamedLabelsByColumnIndex.forEach((index, sortKeys) -> {
                if (containsLabel(row[index], sortKeys)) {
                    changedIndexes.add(index);
                }
            });
            for (int index : changedIndexes) {
                isMisappliedWithoutKey = true;
                isMisapplied |= keyColumnIds.isEmpty()
                        || keyColumnIds.contains(oldTable.columns().get(index).id());
            }
        }

        private LaterChanges findLaterChanges(Catalog catalog) {
            LaterChanges changes = new LaterChanges();
            Table currentTable = catalog.getTable(table.oid());
            changes.reusesName = isNameReused(
                    getTableName(oldCatalog, oldTable),
                    getTableName(catalog, currentTable),
                    getTableName(newCatalog, table),
                    oldTableNames);
            Map<Integer, Column> currentColumns = mapColumnsById(currentTable);
            Map<Integer, Column> finalColumns = mapColumnsById(table);
            changes.addsValue = keyColumnIds.isEmpty()
                    && table.columns().stream()
                            .anyMatch(column ->
                                    column.id() > currentTable.lastColumnId() && column.missingValue() != null);
            Set<String> oldColumnNames =
                    oldTable.columns().stream().map(Column::name).collect(Collectors.toSet());
            for (int index = 0; index < oldTable.columns().size(); index++) {
                Column oldColumn = oldTable.columns().get(index);
                Column currentColumn = currentColumns.get(oldColumn.id());
                if (currentColumn == null) {
                    continue;
                }
                boolean isIdentity =
                        keyColumnIds.contains(oldColumn.id()) || (sendsWholeOldRows && oldColumn.generation() == null);
                Column finalColumn = finalColumns.get(oldColumn.id());
                if (finalColumn == null) {
                    if (isIdentity) {
                        changes.droppedColumnIndexes.add(index);
                    }
                    continue;
                }
                changes.reusesName |=
                        isNameReused(oldColumn.name(), currentColumn.name(), finalColumn.name(), oldColumnNames);
                Set<Long> renamedLabels = findRenamedLabels(oldColumn, catalog, changes);
                if (isIdentity && !renamedLabels.isEmpty()) {
                    changes.renamedLabelsByColumnIndex.put(index, renamedLabels);
                }
            }
            return changes;
        }

        /** Returns the stored values of the labels of column that are renamed after catalog, and adds a reused name to changes. */
        private Set<Long> findRenamedLabels(Column column, Catalog catalog, LaterChanges changes) {
            Map<Long, String> oldLabels = mapLabels(oldCatalog, column);
            Map<Long, String> currentLabels = mapLabels(catalog, column);
            Set<String> oldNames = Set.copyOf(oldLabels.values());
            Set<Long> sortKeys = new HashSet<>();
            mapLabels(newCatalog, column).forEach((sortKey, finalName) -> {
                String oldName = oldLabels.get(sortKey);
                if (currentLabels.containsKey(sortKey) && !finalName.equals(currentLabels.get(sortKey))) {
                    // No old row has a label that the transaction added.
                    if (oldName != null) {
                        sortKeys.add(sortKey);
                    }
                    changes.reusesName |= isNameReused(oldName, currentLabels.get(sortKey), finalName, oldNames);
                }
            });
            return sortKeys;
        }

        private static <T> boolean isNameReused(
                @Nullable T oldName, @Nullable T currentName, T finalName, Set<T> oldNames) {
            return !Objects.equals(finalName, currentName)
                    && !finalName.equals(oldName)
                    && oldNames.contains(finalName);
        }
    }
}
