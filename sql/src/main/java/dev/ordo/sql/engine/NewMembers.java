package dev.ordo.sql.engine;

import com.google.common.collect.Streams;
import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.planner.TableCompiler;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks and indexes single rows for the constraints and indexes that a transaction adds to one table. */
public final class NewMembers {
    private final Execution execution;
    private final TableWriter writer;
    private final List<IndexLayout> indexes;
    private final List<ForeignKeyLink> foreignKeys;

    /** Takes a result of {@link #selectMembers}. The index entries are written to transaction, which has the old catalog. */
    public NewMembers(SqlEngine engine, Table table, KeyValueTransaction transaction, ExecutionContext context) {
        this.execution = engine.createExecution(transaction, context);
        this.writer = TableCompiler.compileWriter(engine.getPlans().getEnvironment(execution), table, false);
        this.indexes = writer.getIndexes().stream()
                .filter(index -> !table.isClustered(index.getIndex()))
                .toList();
        Catalog catalog = execution.getCatalog();
        this.foreignKeys = table.foreignKeys().stream()
                .map(key -> new ForeignKeyLink(catalog, key, table, catalog.getTable(key.referencedTableOid())))
                .toList();
    }

    /**
     * Returns the table with tableOid as transaction sees it, reduced to its clustered index, its new indexes, and the constraints that a
     * row of oldCatalog could violate. Returns null if those cannot be evaluated with oldCatalog.
     */
    public static @Nullable Table selectMembers(
            SqlEngine engine,
            int tableOid,
            Catalog oldCatalog,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        Execution execution = engine.createExecution(transaction, context);
        Catalog newCatalog = execution.getCatalog();
        if (!(oldCatalog.findObject(tableOid) instanceof Table before
                && newCatalog.findObject(tableOid) instanceof Table after
                && hasSameStorage(before, after))) {
            return null;
        }
        Table selected = reduceTable(before, after);
        DdlServices services = new DdlServices(engine, execution);
        boolean isSupported = selected.columns().stream()
                        .map(column -> column.type().scalarType())
                        .allMatch(type ->
                                Objects.equals(oldCatalog.findObject(type.oid()), newCatalog.findObject(type.oid())))
                && selected.indexes().stream().noneMatch(index -> index.isDeferrable() || index.exclusion() != null)
                && selected.foreignKeys().stream()
                        .allMatch(key -> oldCatalog.findObject(key.referencedTableOid()) instanceof Table parent
                                && parent.findMember(key.referencedIndexOid()) != null
                                && hasSameStorage(
                                        Partitions.listTree(oldCatalog, parent),
                                        Partitions.listTree(newCatalog, newCatalog.getTable(parent.oid()))))
                && Stream.concat(
                                selected.checks().stream().map(CheckConstraint::condition),
                                selected.indexes().stream().flatMap(index -> index.getExpressions().stream()))
                        .allMatch(expression -> {
                            // The old catalog evaluates it.
                            return expression.getDependencies().stream()
                                            .allMatch(dependency -> dependency.oid() == tableOid
                                                    || (newCatalog.findObject(dependency.oid())
                                                                    instanceof SchemaObject object
                                                            && !(object instanceof Routine)
                                                            && object.equals(oldCatalog.findObject(object.oid()))))
                                    && ignoresSettings(services.compileExpression(
                                            newCatalog, selected, expression.decodeExpression(newCatalog, selected)));
                        });
        return isSupported ? selected : null;
    }

    /** The changed rows are checked with other settings than those of the statement that added expression. */
    private static boolean ignoresSettings(DdlSupport.RowExpression expression) {
        return expression.isImmutable() && !expression.parsesInterval();
    }

    /** Returns whether two versions of a table with its partitions store each row under the same keys. */
    private static boolean hasSameStorage(List<Table> oldTree, List<Table> newTree) {
        return oldTree.size() == newTree.size()
                && Streams.zip(
                                oldTree.stream(),
                                newTree.stream(),
                                (before, after) -> hasSameStorage(before, after)
                                        && Objects.equals(before.partition(), after.partition()))
                        .allMatch(isSame -> isSame);
    }

    private static boolean hasSameStorage(Table before, Table after) {
        return before.storageId() == after.storageId()
                && (before.findClusteredIndex() == null) == (after.findClusteredIndex() == null)
                && after.indexes().stream()
                        .allMatch(index -> !(before.findMember(index.oid()) instanceof Index old)
                                || (old.storageId() == index.storageId() && old.state() == index.state()));
    }

    private static Table reduceTable(Table before, Table after) {
        Predicate<TableMember> isNew = member -> {
            TableMember old = before.findMember(member.oid());
            return member.isComplete() && (old == null || !old.isComplete());
        };
        Predicate<Integer> isNullInOldRows =
                id -> id > before.lastColumnId() && after.getColumn(id).missingValue() == null;
        // The old catalog may lack the new schema, owner and parent. New bounds have a scan or a build of their own.
        return after.withHeader(before.header().withName(after.name()))
                .withPartition(null)
                .withColumns(after.columns().stream()
                        .map(column -> Column.of(column.id(), column.name(), column.type())
                                .withMissingValue(column.missingValue())
                                .withNotNull(column.notNull()
                                        && (column.id() > before.lastColumnId()
                                                ? isNullInOldRows.test(column.id())
                                                : !before.getColumn(column.id()).notNull())))
                        .toList())
                .withIndexes(after.indexes().stream()
                        .filter(index -> after.isClustered(index) || isNew.test(index))
                        .toList())
                .withChecks(after.checks().stream().filter(isNew).toList())
                .withForeignKeys(after.foreignKeys().stream()
                        .filter(key ->
                                isNew.test(key) && !key.columnIds().stream().allMatch(isNullInOldRows))
                        .toList());
    }

    /** Returns whether selected, a result of {@link #selectMembers}, requires nothing of a row. */
    public static boolean isEmpty(Table selected) {
        return selected.indexes().stream().allMatch(selected::isClustered)
                && selected.checks().isEmpty()
                && selected.foreignKeys().isEmpty()
                && selected.columns().stream().noneMatch(Column::notNull);
    }

    /** Returns the bytes that the keys of the rows begin with. */
    public byte[] getTablePrefix() {
        return writer.getLayout().getPrefix();
    }

    public List<Index> getIndexes() {
        return indexes.stream().map(IndexLayout::getIndex).toList();
    }

    public byte[] decodeRowKey(byte[] entryKey, byte[] entryValue) {
        return IndexLayout.decodeRowKey(getTablePrefix(), entryKey, entryValue);
    }

    /** Writes the index entries of a stored row. Throws if it violates a constraint, or if a key is too long. */
    public void addRow(byte[] rowKey, byte[] rowValue) {
        @Nullable Object[] row = writer.getLayout().decodeRow(rowKey, rowValue, execution);
        writer.completeRow(row, execution);
        foreignKeys.forEach(key -> key.validateRow(row, execution));
        indexes.forEach(index -> writer.backfillEntry(index, rowKey, rowValue, execution));
    }
}
