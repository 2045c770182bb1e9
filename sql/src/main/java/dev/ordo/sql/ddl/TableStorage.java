package dev.ordo.sql.ddl;

import com.google.common.collect.Maps;
import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.MemberScans;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.catalog.TableMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces or deletes all stored rows and index entries of a table. */
final class TableStorage {
    private final DdlContext context;

    TableStorage(DdlContext context) {
        this.context = context;
    }

    /** Truncates the tables of statement, including those that it cascades to. */
    void truncate(List<Table> tables, DdlStatement.Truncate statement) {
        // An empty table needs no schema change, which would conflict with the other jobs of a parallel restore.
        List<Table> replacedTables = tables.stream()
                .filter(table -> context.support.withUnrecordedReads().hasMoreRowsThan(table, 0)
                        || isTruncatedBySubscribers(table)
                        || !context.isEmpty(table))
                .toList();
        if (!replacedTables.isEmpty()) {
            context.execution.reportSchemaEvent(new SchemaEvent.Truncation(
                    tables.stream().map(Table::oid).toList(), statement.cascade(), statement.restartIdentity()));
        }
        for (Table table : replacedTables) {
            context.editor.put(allocateStorage(context.getTable(table.oid())));
            deleteStorage(table);
        }
    }

    /** A subscriber may have rows although table has none. */
    private boolean isTruncatedBySubscribers(Table table) {
        return Publication.listByTable(context.getCatalog(), table.oid()).stream()
                        .anyMatch(publication -> publication.operations().contains(Publication.Operation.TRUNCATE))
                && context.execution.mayHaveReplicationSlot();
    }

    /**
     * Stores newDefinition, and copies the rows of table into new storage for it. The copy enforces every constraint but foreign keys.
     *
     * @param conversions as in {@link TableBuild}
     * @param check null, or what compares the old and the new rows
     */
    void rewrite(
            Table table, Table newDefinition, Map<Integer, StoredTree> conversions, @Nullable ConversionCheck check) {
        Table newTable = allocateStorage(newDefinition);
        if (context.canBuildFrom(table, check == null ? 0 : DdlContext.MAX_TRANSACTIONAL_ROW_COUNT)
                && tryRewriteAtSites(table, newTable, conversions, check)) {
            return;
        }
        Map<Integer, RowExpression> expressions =
                new TreeMap<>(Maps.transformValues(conversions, tree -> context.compile(table, tree)));
        Catalog oldCatalog = context.getCatalog();
        context.editor.put(newTable);
        context.execution.reportSchemaEvent(new SchemaEvent.Rewrite(table.storageId(), newTable.storageId()));
        Consumer<@Nullable Object[]> writer =
                context.support.openRowWriter(context.getCatalog(), newTable.withChecks(listEnforcedChecks(newTable)));
        context.support.scanRows(oldCatalog, table, row -> {
            @Nullable Object[] newRow = row.clone();
            expressions.forEach((columnIndex, expression) -> newRow[columnIndex] = expression.evaluate(row));
            if (check != null) {
                check.compareRows(row, newRow);
            }
            writer.accept(newRow);
        });
        deleteStorage(table);
    }

    private boolean tryRewriteAtSites(
            Table table, Table allocated, Map<Integer, StoredTree> conversions, @Nullable ConversionCheck check) {
        MemberScans scans =
                Objects.requireNonNull(context.execution.findTableBuilds()).getMemberScans();
        List<Integer> scannedOids = scans.listReplaceableMembers(table);
        Table newTable = keepIndexes(table, allocated, conversions, scannedOids);
        List<TableMember> members = new ArrayList<>(conversions.isEmpty() ? List.of() : listEnforcedChecks(newTable));
        newTable.indexes().stream()
                .filter(index -> !table.hasStorage(index.storageId()))
                .forEach(members::add);
        if (!context.tryRunBuild(TableBuild.ofCopy(table, newTable, members, conversions, null))) {
            return false;
        }
        if (!scannedOids.isEmpty() && tryCheckAtSites(table, scannedOids)) {
            scans.dropScans(table);
        }
        context.editor.put(newTable);
        if (check != null) {
            check.compareTypes();
        }
        listStorageIds(table)
                .filter(storageId -> !newTable.hasStorage(storageId))
                .forEach(context.support::deleteStorage);
        return true;
    }

    /** Has the sites check the rows of table against the members with memberOids, which are those of {@link MemberScans}. */
    private boolean tryCheckAtSites(Table table, List<Integer> memberOids) {
        List<TableMember> members = new ArrayList<>();
        List<Column> notNullColumns = new ArrayList<>();
        for (int oid : memberOids) {
            if (oid < 0) {
                notNullColumns.add(table.getColumn(-oid));
            } else {
                TableMember member = Objects.requireNonNull(table.findMember(oid));
                members.add(
                        member instanceof Index index
                                ? index.withNewEntries(context.editor.allocateStorageId())
                                : member);
            }
        }
        TableBuild build = TableBuild.ofMembers(table, members, notNullColumns);
        boolean isBuilt = context.tryRunBuild(build, 0);
        if (isBuilt) {
            build.listOutputStorageIds().forEach(context.support::deleteStorage);
        }
        return isBuilt;
    }

    /** Older rows are exempt from a check that is NOT VALID. */
    private static List<CheckConstraint> listEnforcedChecks(Table table) {
        return table.checks().stream().filter(CheckConstraint::isValidated).toList();
    }

    /** Returns newTable with those indexes of table whose entries conversions leave as they are, except those with rebuiltOids. */
    private static Table keepIndexes(
            Table table, Table newTable, Map<Integer, StoredTree> conversions, List<Integer> rebuiltOids) {
        Predicate<Index> isUnaffected = index -> index.getExpressions().isEmpty()
                && index.getColumnIds().stream().map(table::getColumnIndex).noneMatch(conversions::containsKey);
        Index clustered = table.findClusteredIndex();
        // USING without a new type is the way to rebuild the indexes.
        boolean isRepair = conversions.entrySet().stream().allMatch(conversion -> {
            Column column = table.columns().get(conversion.getKey());
            return column.type()
                            .equals(newTable.columns().get(conversion.getKey()).type())
                    && !conversion.getValue().equals(column.defaultValue())
                    && !conversion.getValue().equals(column.generation());
        });
        if (isRepair || (clustered != null && !isUnaffected.test(clustered))) {
            return newTable;
        }
        Table result = newTable;
        for (Index index : table.indexes()) {
            result = !table.isClustered(index) && isUnaffected.test(index) && !rebuiltOids.contains(index.oid())
                    ? result.withMember(index)
                    : result;
        }
        return result;
    }

    /** Builds each index of {@code table} again that has an expression for which {@code isOutdated} is true. */
    void rebuildIndexes(Table table, Predicate<StoredTree> isOutdated) {
        Predicate<Index> needsRebuild = index -> index.getExpressions().stream().anyMatch(isOutdated);
        if (table.indexes().stream().noneMatch(needsRebuild)) {
            return;
        }
        for (Index index :
                new SchemaChangeCommands(context).requireNoChange(table).indexes()) {
            if (needsRebuild.test(index)) {
                Index rebuilt = index.withNewEntries(context.editor.allocateStorageId());
                Table newTable =
                        context.support.loadCatalog().getTable(table.oid()).withMember(rebuilt);
                context.editor.put(newTable);
                context.fillIndex(newTable, rebuilt);
                context.support.deleteStorage(index.storageId());
            }
        }
    }

    Table allocateStorage(Table table) {
        int storageId = context.editor.allocateStorageId();
        List<Index> indexes = table.indexes().stream()
                .map(index ->
                        index.withNewEntries(table.isClustered(index) ? storageId : context.editor.allocateStorageId()))
                .map(index -> index.isOutdated() ? index.withState(Index.State.READABLE) : index)
                .toList();
        return table.withStorage(storageId, indexes)
                .withColumns(table.columns().stream()
                        .map(column -> column.withMissingValue(null))
                        .toList());
    }

    void deleteStorage(Table table) {
        listStorageIds(table).forEach(context.support::deleteStorage);
    }

    private static Stream<Integer> listStorageIds(Table table) {
        return Stream.concat(
                        Stream.of(table.storageId()), table.indexes().stream().map(Index::storageId))
                .distinct();
    }
}
