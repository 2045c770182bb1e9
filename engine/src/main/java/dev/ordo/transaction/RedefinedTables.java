package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.CapturedTables;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the definition with which the change stream sends the rows that a transaction changes before its DDL. That is the
 * final one, unless a subscriber would silently misapply such a change: by missing its old row, or by resolving a reused name.
 */
final class RedefinedTables {
    private final SiteServices site;
    private final RecordingTransaction transaction;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;

    RedefinedTables(SiteServices site, RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog) {
        this.site = site;
        this.transaction = transaction;
        this.oldCatalog = oldCatalog;
        this.newCatalog = newCatalog;
    }

    /** Returns the oids of the tables to send with their previous definitions. Throws 0A000 if neither definition is safe. */
    Set<Integer> selectPreviousDefinitions(int clusterVersion) {
        Map<Integer, Redefinition> redefinitionsByStorageId = findRedefinitions();
        if (redefinitionsByStorageId.values().stream().noneMatch(Redefinition::mayBeMisapplied)) {
            return Set.of();
        }
        examineWrites(redefinitionsByStorageId);
        Set<Integer> tableOids = new TreeSet<>();
        boolean isAnyMisapplied = false;
        for (Redefinition redefinition : redefinitionsByStorageId.values()) {
            if (clusterVersion >= ValueContext.CORRECTED_CLUSTER_VERSION && redefinition.canUsePreviousDefinition()) {
                tableOids.add(redefinition.table.oid());
                isAnyMisapplied |= redefinition.isMisapplied || redefinition.isMisappliedWithoutKey;
            } else if (redefinition.isMisapplied) {
                if (HeapLimit.requireNoSlot(transaction)) {
                    return Set.of();
                }
                throw SqlException.unsupported(
                                "this DDL after a change of published table \"%s\" in the same transaction"
                                        .formatted(redefinition.oldTable.name()))
                        .withHint(
                                "A subscriber could skip or misapply the change. Run the DDL in another transaction.");
            }
        }
        // One schema of a subscriber must suit all tables, so the others keep their previous names too.
        return isAnyMisapplied ? tableOids : Set.of();
    }

    private Map<Integer, Redefinition> findRedefinitions() {
        Map<Integer, Redefinition> redefinitionsByStorageId = new TreeMap<>();
        List<PublishedTable> oldTables = PublishedTable.listAll(oldCatalog);
        Set<List<String>> oldNames = oldTables.stream()
                .map(published -> getTableName(oldCatalog, published.table()))
                .collect(Collectors.toSet());
        for (PublishedTable published : oldTables) {
            Table oldTable = published.table();
            if (newCatalog.findObject(oldTable.oid()) instanceof Table table
                    && !hasSameFormat(oldTable, newCatalog, table)) {
                Redefinition redefinition = new Redefinition(oldTable, table, oldNames);
                if (redefinition.isSentByRow()) {
                    redefinitionsByStorageId.put(oldTable.storageId(), redefinition);
                }
            }
        }
        return redefinitionsByStorageId;
    }

    /** Passes each write of a row to its redefinition, with the catalog of its time. */
    private void examineWrites(Map<Integer, Redefinition> redefinitionsByStorageId) {
        CatalogHistory history = new CatalogHistory(site, transaction);
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            history.applyWrite(write);
            Redefinition redefinition = redefinitionsByStorageId.get(TableWatches.getStorageId(write.key()));
            if (redefinition != null && write.end() == null) {
                redefinition.examineWrite(write, history.loadCatalog());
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

        /** The catalog of the last examined write. */
        private Catalog currentCatalog = oldCatalog;

        private LaterChanges laterChanges;
        private boolean hasPreviousFormat = true;
        private boolean hasWrites;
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
            this.laterChanges = findLaterChanges(oldCatalog);
        }

        private static List<Integer> listKeyColumnIds(Table version) {
            Index identity = version.withFullIdentity(false).findIdentityIndex();
            return identity == null ? List.of() : identity.getColumnIds();
        }

        /** Returns false if no consumer gets the table, or each gets a truncation and all its rows. */
        boolean isSentByRow() {
            if (!CapturedTables.isReplaced(oldTable, table)) {
                return !publications.isEmpty();
            }
            return !sendsWholeOldRows
                    && (!newCatalog.getReferencingKeys(table.oid()).isEmpty()
                            || !UpdateOrder.canResendRows(publications));
        }

        boolean mayBeMisapplied() {
            return laterChanges.reusesName || laterChanges.mayChangeOldRow();
        }

        boolean canUsePreviousDefinition() {
            // The stream stores no old row if the final key identifies it.
            return hasWrites
                    && !excludesPreviousDefinition
                    && !CapturedTables.isReplaced(oldTable, table)
                    && (CapturedTables.isIdentityInKey(oldTable) || !CapturedTables.isIdentityInKey(table));
        }

        void examineWrite(Write write, Catalog catalog) {
            if (!catalog.getVersion().equals(currentCatalog.getVersion())) {
                currentCatalog = catalog;
                laterChanges = findLaterChanges(catalog);
                hasPreviousFormat = hasSameFormat(oldTable, catalog, catalog.getTable(table.oid()));
            }
            hasWrites = true;
            excludesPreviousDefinition |= !hasPreviousFormat;
            if (!mayBeMisapplied()) {
                return;
            }
            VersionedValue oldRow = transaction.getSnapshot().get(write.key(), ReadMode.BLOCKING);
            Publication.Operation operation = write.value() == null
                    ? Publication.Operation.DELETE
                    : oldRow == null ? Publication.Operation.INSERT : Publication.Operation.UPDATE;
            if (publications.stream()
                    .anyMatch(publication -> publication.operations().contains(operation))) {
                isMisapplied |= laterChanges.reusesName;
                if (oldRow != null && laterChanges.mayChangeOldRow()) {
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
                if (oldName != null && !finalName.equals(currentLabels.get(sortKey))) {
                    sortKeys.add(sortKey);
                    changes.reusesName |= isNameReused(oldName, currentLabels.get(sortKey), finalName, oldNames);
                }
            });
            return sortKeys;
        }

        private static <T> boolean isNameReused(T oldName, @Nullable T currentName, T finalName, Set<T> oldNames) {
            return !Objects.equals(finalName, currentName)
                    && !finalName.equals(oldName)
                    && oldNames.contains(finalName);
        }
    }
}
