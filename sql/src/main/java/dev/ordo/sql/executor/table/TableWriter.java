package dev.ordo.sql.executor.table;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Changes the rows of one table, maintains its indexes and enforces its constraints. Immutable. */
public final class TableWriter {
    /** A CHECK constraint, whose slots are the table's column indexes. */
    public record Check(String name, Scalar condition) {}

    /**
     * A stored generated column, whose slots are the table's column indexes.
     *
     * @param isRestored whether the rows come from a dump that has the column's stored values
     */
    public record Generation(int columnIndex, Scalar expression, boolean isRestored) {}

    private final Catalog catalog;
    private final TableLayout layout;
    private final Table table;
    private final List<IndexLayout> indexes;
    private final IndexLayout[] secondaryIndexes;
    private final @Nullable IndexLayout clusteredIndex;
    private final int[] notNullColumns;
    private final Check[] checks;
    private final Generation[] generations;
    private final ForeignKeyLink[] outgoingKeys;
    private final ForeignKeyLink[] incomingKeys;
    private final @Nullable TableTriggers triggers;
    private final boolean defersKeyChecks;
    private final @Nullable PartitionConstraint partitionConstraint;

    public TableWriter(
            Catalog catalog,
            TableLayout layout,
            List<IndexLayout> indexes,
            List<Check> checks,
            List<Generation> generations,
            List<ForeignKeyLink> outgoingKeys,
            List<ForeignKeyLink> incomingKeys,
            @Nullable TableTriggers triggers,
            @Nullable PartitionConstraint partitionConstraint,
            boolean defersKeyChecks) {
        this.partitionConstraint = partitionConstraint;
        this.defersKeyChecks = defersKeyChecks;
        this.triggers = triggers;
        this.catalog = catalog;
        this.layout = layout;
        this.table = layout.getTable();
        this.indexes = indexes;
        this.secondaryIndexes =
                indexes.stream().filter(index -> !index.isClustered()).toArray(IndexLayout[]::new);
        this.clusteredIndex =
                indexes.stream().filter(IndexLayout::isClustered).findFirst().orElse(null);

        this.notNullColumns = IntStream.range(0, table.columns().size())
                .filter(i -> table.columns().get(i).notNull())
                .toArray();
        this.checks = checks.toArray(new Check[0]);
        this.generations = generations.toArray(new Generation[0]);
        this.outgoingKeys = outgoingKeys.toArray(new ForeignKeyLink[0]);
        this.incomingKeys = incomingKeys.toArray(new ForeignKeyLink[0]);
    }

    public List<Check> getChecks() {
        return List.of(checks);
    }

    public List<Generation> getGenerations() {
        return List.of(generations);
    }

    public TableLayout getLayout() {
        return layout;
    }

    /** Returns null if the table has no enabled trigger. The caller fires them. */
    public @Nullable TableTriggers getTriggers() {
        return triggers;
    }

    /** See {@link TableTriggers#select}. */
    public TableTriggers.@Nullable Selection selectTriggers(TriggerEvent event, Set<Integer> columnIndexes) {
        return triggers == null ? null : triggers.select(event, addDependentColumns(columnIndexes));
    }

    /** Returns the generated columns whose {@link Column#hasConvertedValues converted values} an UPDATE of columnIndexes keeps. */
    public Set<Integer> findKeptColumns(Set<Integer> columnIndexes) {
        Set<Integer> changedIndexes = addDependentColumns(columnIndexes);
        return Arrays.stream(generations)
                .map(Generation::columnIndex)
                .filter(index -> table.columns().get(index).hasConvertedValues() && !changedIndexes.contains(index))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the assigned columnIndexes, and the generated columns whose inputs may then change. */
    private Set<Integer> addDependentColumns(Set<Integer> columnIndexes) {
        Set<Integer> changedIndexes = new HashSet<>(columnIndexes);
        for (Generation generation : generations) {
            if ((triggers != null && triggers.mayAssignAnyColumn())
                    || generation.expression.getSlots().stream().anyMatch(columnIndexes::contains)) {
                changedIndexes.add(generation.columnIndex);
            }
        }
        return changedIndexes;
    }

    /** Returns the layout of each of {@link Table#indexes}. */
    public List<IndexLayout> getIndexes() {
        return indexes;
    }

    public List<EntryConstraint> listEntryConstraints() {
        return indexes.stream()
                .filter(index -> index.getIndex().isDeferrable() || index.getExclusion() != null)
                .map(index -> index.getExclusion() != null ? index.getExclusion() : new DeferrableKey(layout, index))
                .toList();
    }

    /** Returns the foreign key of this table that has oid, or null. */
    public @Nullable ForeignKeyLink findForeignKey(int oid) {
        for (int i = 0; i < outgoingKeys.length; i++) {
            if (table.foreignKeys().get(i).oid() == oid) {
                return outgoingKeys[i];
            }
        }
        return null;
    }

    /** Raises 55006 if a function that the running statement called has altered the table. */
    @SuppressWarnings("ReferenceEquality")
    public void checkDefinitionIsCurrent(Execution execution) {
        Catalog current = execution.getCatalog();
        if (current != catalog
                && !((table.partition() != null || table.equals(current.findObject(table.oid())))
                        && Partitions.isHierarchyUnchanged(table, catalog, current)
                        && catalog.getReferencingKeys(table.oid()).equals(current.getReferencingKeys(table.oid())))) {
            throw new SqlException(
                    SqlState.OBJECT_IN_USE,
                    "cannot alter \"" + table.name() + "\" because it is being used by active queries in this session");
        }
    }

    /** Computes the generated columns of row, checks NOT NULL and CHECK, and returns the frame of row. */
    public Frame completeRow(@Nullable Object[] row, Execution execution) {
        return completeRow(TracedValue.resolveAll(row), Set.of(), execution);
    }

    private Frame completeRow(@Nullable Object[] row, Set<Integer> keptColumns, Execution execution) {
        Frame frame = Frame.forRow(execution, row);
        boolean isRestored = false;
        for (Generation generation : generations) {
            if (generation.isRestored) {
                // A routine's EXECUTE shares its plans with sessions that have the same role and search path.
                Column column = table.columns().get(generation.columnIndex);
                if (execution.hasOverriddenSession()
                        || !(column.mayHaveOtherValues()
                                || execution.isVersion5Replay()
                                || execution.isRestoringDump())) {
                    throw column.createGeneratedAlwaysError();
                }
                isRestored = true;
            } else if (!keptColumns.contains(generation.columnIndex)
                    || TracedValue.guard(row[generation.columnIndex]) == null) {
                row[generation.columnIndex] = TracedValue.resolve(generation.expression.evaluateTraced(frame));
            }
        }
        return isRestored ? checkRestoredRow(frame) : checkRow(frame);
    }

    /** Computes the generated columns after all if a constraint, such as one that is NOT VALID, refuses their dumped values. */
    private Frame checkRestoredRow(Frame frame) {
        try {
            return checkRow(frame);
        } catch (SqlException e) {
            if (e.state() != SqlState.CHECK_VIOLATION && e.state() != SqlState.NOT_NULL_VIOLATION) {
                throw e;
            }
            for (Generation generation : generations) {
                frame.slots[generation.columnIndex] = generation.expression.evaluate(frame);
            }
            return checkRow(frame);
        }
    }

    /** Checks NOT NULL and CHECK on the row in frame, and returns frame. */
    public Frame checkRow(Frame frame) {
        @Nullable Object[] row = frame.slots;
        Execution execution = frame.execution;
        for (int columnIndex : notNullColumns) {
            // An unresolved value is one that an update keeps, and every writer of the stored row has checked it.
            if (TracedValue.unwrap(row[columnIndex]) == null) {
                String name = table.columns().get(columnIndex).name();
                throw createRowViolation(
                                SqlState.NOT_NULL_VIOLATION,
                                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                                        .formatted(name, table.name()),
                                frame)
                        .withColumn(name);
            }
        }
        Frame checked = defersKeyChecks && execution.statementSnapshot != null && checks.length > 0
                ? new Frame(execution, execution.statementSnapshot, new Object[0], row)
                : frame;
        for (Check check : checks) {
            Object result = check.condition.isVolatile()
                    ? execution.<@Nullable Object>runAs(null, null, false, () -> check.condition.evaluate(checked))
                    : check.condition.evaluate(checked);
            if (result instanceof Boolean isSatisfied && !isSatisfied) {
                throw createRowViolation(
                                SqlState.CHECK_VIOLATION,
                                "new row for relation \"%s\" violates check constraint \"%s\""
                                        .formatted(table.name(), check.name),
                                frame)
                        .withConstraint(check.name);
            }
        }
        if (!isWithinBounds(frame)) {
            throw createRowViolation(
                    SqlState.CHECK_VIOLATION,
                    "new row for relation \"%s\" violates partition constraint".formatted(table.name()),
                    frame);
        }

        return frame;
    }

    /** Returns false if the table is a partition in which row does not belong. */
    public boolean isWithinBounds(Frame row) {
        return partitionConstraint == null || partitionConstraint.acceptsRow(row);
    }

    /** Inserts the row that {@link #completeRow} returned, and returns its key. */
    public byte[] insertRow(Frame row) {
        Execution execution = row.execution;
        byte[] key = layout.encodeNewKey(row.slots, execution);
        checkKeyIsFree(key, row);
        layout.putRow(key, null, row.slots, execution);
        for (IndexLayout index : secondaryIndexes) {
            putEntry(index, index.createEntry(row, key), row);
        }
        for (ForeignKeyLink link : outgoingKeys) {
            link.recordChildWrite(key, null, row.slots, execution);
        }
        return key;
    }

    /** Replaces oldRow, which is stored under oldKey, and returns the key of newRow. */
    @SuppressWarnings("ReferenceEquality")
    public byte[] updateRow(
            byte[] oldKey,
            @Nullable Object[] oldRow,
            @Nullable Object[] newRow,
            Set<Integer> keptColumns,
            Execution execution) {
        for (int i = 0; i < newRow.length; i++) {
            if (newRow[i] != oldRow[i]) {
                newRow[i] = TracedValue.resolve(newRow[i]);
            }
        }
        Frame row = completeRow(newRow, keptColumns, execution);

        KeyValueTransaction transaction = execution.getTransaction();
        byte[] key = layout.hasKeyChanged(oldRow, newRow)
                ? layout.encodeNewKey(TracedValue.guardAll(newRow), execution)
                : oldKey;
        boolean hasMoved = !Arrays.equals(key, oldKey);
        if (hasMoved) {
            checkKeyIsFree(key, row);
            transaction.delete(oldKey);
        }
        layout.putRow(key, hasMoved ? null : oldRow, newRow, execution);
        if (hasMoved) {
            transaction.markRowMove();
        }
        for (IndexLayout index : secondaryIndexes) {
            if (hasMoved || index.isAffected(oldRow, newRow)) {
                IndexLayout.Entry oldEntry = index.createEntry(Frame.forRow(execution, oldRow), oldKey);
                IndexLayout.Entry newEntry = index.createEntry(row, key);
                if (hasMoved
                        || oldEntry == null
                        || newEntry == null
                        || !Arrays.equals(oldEntry.key(), newEntry.key())) {
                    deleteEntry(index, oldEntry, transaction);
                    putEntry(index, newEntry, row);
                } else if (execution.trace != null) {
                    execution.trace.guardKey(oldEntry.key());
                    execution.trace.guardKey(newEntry.key());
                }
            }
        }
        for (ForeignKeyLink link : incomingKeys) {
            link.recordParentChange(oldRow, newRow, execution);
        }
        for (ForeignKeyLink link : outgoingKeys) {
            // A row that moves could escape a running validation, so it is checked like a new one.
            link.recordChildWrite(key, hasMoved && !link.isValidated() ? null : oldRow, newRow, execution);
        }
        return key;
    }

    public void deleteRow(byte[] key, @Nullable Object[] row, Execution execution) {
        deleteEntries(key, row, execution);
        for (ForeignKeyLink link : incomingKeys) {
            link.recordParentChange(row, null, execution);
        }
    }

    /** Deletes row and its index entries, without an effect on the rows that refer to it. */
    public void deleteEntries(byte[] key, @Nullable Object[] row, Execution execution) {
        execution.getTransaction().delete(key);
        for (IndexLayout index : secondaryIndexes) {
            deleteEntry(index, index.createEntry(Frame.forRow(execution, row), key), execution.getTransaction());
        }
    }

    /** Follows {@link #deleteEntries} of oldRow, which has become newRow in the partition destination, unless newRow is null. */
    public void recordMove(
            @Nullable Object[] oldRow, @Nullable Object @Nullable [] newRow, Table destination, Execution execution) {
        for (ForeignKeyLink link : incomingKeys) {
            link.recordParentChange(oldRow, link.followsMoveTo(destination) ? newRow : null, execution);
        }
    }

    /** Adds the entry of a stored row to index, unless a writer has already done so. */
    public void backfillEntry(IndexLayout index, byte[] rowKey, byte[] rowValue, Execution execution) {
        Frame row = Frame.forRow(execution, layout.decodeRow(rowKey, rowValue, execution));
        IndexLayout.Entry entry = index.createEntry(row, rowKey);
        if (entry == null) {
            return;
        }
        if (index.getExclusion() != null) {
            index.getExclusion().checkExistingRow(entry.key(), execution);
        }
        byte[] existing = entry.isUnique() ? execution.getTransaction().get(entry.key()) : null;
        if (existing == null && !(entry.isDeferrable() && DeferrableKey.hasDuplicate(entry, execution))) {
            execution.getTransaction().put(entry.key(), entry.value());
        } else if (!Arrays.equals(existing, entry.value())) {
            throw index.createUniqueViolation(row, "could not create unique index", "is duplicated.");
        }
    }

    private void checkKeyIsFree(byte[] key, Frame row) {
        if (clusteredIndex != null) {
            IndexLayout.checkKeyLength(key.length, clusteredIndex.getIndex().name());
            checkIsAbsent(clusteredIndex, key, row);
        }
    }

    private static void checkIsAbsent(IndexLayout index, byte[] key, Frame row) {
        if (row.execution.getTransaction().exists(key)) {
            throw index.createDuplicateError(row);
        }
    }

    private void putEntry(IndexLayout index, IndexLayout.@Nullable Entry entry, Frame row) {
        if (entry != null) {
            if (entry.isUnique()) {
                index.completeEntries(entry.key(), entry.value(), row.execution);
                checkIsAbsent(index, entry.key(), row);
            } else if (index.getExclusion() != null) {
                index.completeConflictingEntries(entry.key(), row.execution);
                index.getExclusion().checkNewEntry(entry.key(), defersKeyChecks, row.execution);
            } else if (entry.isDeferrable() && DeferrableKey.hasDuplicate(entry, row.execution)) {
                if (!defersKeyChecks) {
                    throw index.createDuplicateError(row);
                }
                new DeferrableKey(layout, index).queueCheck(entry, row.execution);
            }
            row.execution.getTransaction().put(entry.key(), entry.value());
        }
    }

    private static void deleteEntry(
            IndexLayout index, IndexLayout.@Nullable Entry entry, KeyValueTransaction transaction) {
        // While a unique index is being built, the entry may belong to a duplicate of this row.
        if (entry != null
                && (!entry.isUnique()
                        || index.getIndex().isReadable()
                        || Arrays.equals(transaction.get(entry.key()), entry.value()))) {
            transaction.delete(entry.key());
        }
    }

    private SqlException createRowViolation(SqlState state, String message, Frame row) {
        List<SqlType> types = table.columns().stream().map(Column::type).toList();
        String detail = "Failing row contains "
                + TableLayout.describeValues(types, TracedValue.guardAll(row.slots), row.execution) + ".";
        return createViolation(state, message, table, detail, row.execution);
    }

    /** Creates a constraint error. It has detail only if each role that it can reach may read the values in it. */
    static SqlException createViolation(
            SqlState state, String message, Table table, String detail, Execution execution) {
        return new SqlException(state, message)
                .withDetail(execution.mayShowRows(table) ? detail : null)
                .withSchema(execution.getCatalog().getSchema(table.schemaOid()).name())
                .withTable(table.name());
    }
}
