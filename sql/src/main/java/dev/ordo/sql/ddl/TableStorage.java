package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
     * Stores {@code newDefinition}, and copies the rows of {@code table} through {@code rowMapper}
     * into new storage for it. The copy enforces every constraint but foreign keys.
     */
    void rewrite(Table table, Table newDefinition, UnaryOperator<@Nullable Object[]> rowMapper) {
        Catalog oldCatalog = context.getCatalog();
        Table newTable = allocateStorage(newDefinition);
        context.editor.put(newTable);

        context.execution.reportSchemaEvent(new SchemaEvent.Rewrite(table.storageId(), newTable.storageId()));
        // Older rows are exempt from a check that is NOT VALID.
        Table enforced = newTable.withChecks(
                newTable.checks().stream().filter(check -> check.isValidated()).toList());
        Consumer<@Nullable Object[]> writer = context.support.openRowWriter(context.getCatalog(), enforced);
        context.support.scanRows(oldCatalog, table, row -> writer.accept(rowMapper.apply(row)));
        deleteStorage(table);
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
                context.support.backfillIndex(
                        context.support.loadCatalog(), newTable, rebuilt, null, Integer.MAX_VALUE);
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
        context.support.deleteStorage(table.storageId());
        for (Index index : table.indexes()) {
            if (!table.isClustered(index)) {
                context.support.deleteStorage(index.storageId());
            }
        }
    }
}
