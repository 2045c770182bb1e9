package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table. Its rows are stored under {@code storageId}, keyed by the clustered index, or by a
 * hidden row id if there is none. A primary key that was added to a large table is not clustered.
 *
 * @param lastColumnId the highest column id ever assigned
 * @param indexes all indexes, the clustered one included, in order of creation
 * @param hasFullIdentity whether it has REPLICA IDENTITY FULL
 * @param triggers in order of their names, in which they fire
 */
public record Table(
        ObjectHeader header,
        int storageId,
        int lastColumnId,
        List<Column> columns,
        List<Index> indexes,
        List<CheckConstraint> checks,
        List<ForeignKey> foreignKeys,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasFullIdentity,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Trigger> triggers,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartitionKey partitionKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Partition partition,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowSecurity rowSecurity,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Materialization materialization)
        implements Relation {
    public Table withMaterialization(Materialization newMaterialization) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                newMaterialization);
    }

    public Table withRowSecurity(RowSecurity security) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                security.equals(RowSecurity.NONE) ? null : security,
                materialization);
    }

    /** Returns whether its rows are stored in partitions. */
    public boolean isPartitioned() {
        return partitionKey != null;
    }

    public Table withPartitionKey(PartitionKey newKey) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                newKey,
                partition,
                rowSecurity,
                materialization);
    }

    public Table withPartition(@Nullable Partition newPartition) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                newPartition,
                rowSecurity,
                materialization);
    }

    /** Returns the index whose key is the key of the rows, or null if that is a hidden row id. */
    public @Nullable Index findClusteredIndex() {
        for (Index index : indexes) {
            if (isClustered(index)) {
                return index;
            }
        }
        return null;
    }

    /** Returns whether {@code index} is the rows themselves, and so has no entries of its own. */
    public boolean isClustered(Index index) {
        return index.storageId() == storageId;
    }

    /** Returns whether the rows or an index are stored under id. */
    public boolean hasStorage(int id) {
        for (Index index : indexes) {
            if (index.storageId() == id) {
                return true;
            }
        }
        return id == storageId;
    }

    /** Returns the primary key, or null. */
    public @Nullable Index findPrimaryKey() {
        for (Index index : indexes) {
            if (index.kind() == Index.Kind.PRIMARY_KEY && index.isReadable()) {
                return index;
            }
        }
        return null;
    }

    /** Returns the index by which the change stream identifies a row, or null if it uses all columns. */
    public @Nullable Index findIdentityIndex() {
        Index primaryKey = findPrimaryKey();
        return hasFullIdentity || primaryKey == null || primaryKey.isDeferrable() ? null : primaryKey;
    }

    public Table withFullIdentity(boolean isFull) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                isFull,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    /** Returns the constraints: primary key and unique indexes, checks, then foreign keys. */
    public List<TableMember> getConstraints() {
        List<TableMember> constraints =
                new ArrayList<>(indexes.stream().filter(Index::isConstraint).toList());
        constraints.addAll(checks);
        constraints.addAll(foreignKeys);
        return constraints;
    }

    /** Returns the constraint called {@code constraintName}, or null. */
    public @Nullable TableMember findConstraint(String constraintName) {
        return getConstraints().stream()
                .filter(member -> member.name().equals(constraintName))
                .findFirst()
                .orElse(null);
    }

    /** Returns the index or constraint with {@code memberOid}, or null. */
    public @Nullable TableMember findMember(int memberOid) {
        return Stream.<List<? extends TableMember>>of(indexes, checks, foreignKeys)
                .flatMap(List::stream)
                .filter(member -> member.oid() == memberOid)
                .findFirst()
                .orElse(null);
    }

    /** Returns a copy that has {@code member}, in place of the one with the same oid if there is any. */
    public Table withMember(TableMember member) {
        return switch (member) {
            case Index index -> withIndexes(replaceOrAppend(indexes, index, Index::oid));
            case CheckConstraint check -> withChecks(replaceOrAppend(checks, check, CheckConstraint::oid));
            case ForeignKey key -> withForeignKeys(replaceOrAppend(foreignKeys, key, ForeignKey::oid));
        };
    }

    public Table withoutMember(int memberOid) {
        return withIndexes(indexes.stream()
                        .filter(index -> index.oid() != memberOid)
                        .toList())
                .withChecks(checks.stream()
                        .filter(check -> check.oid() != memberOid)
                        .toList())
                .withForeignKeys(foreignKeys.stream()
                        .filter(key -> key.oid() != memberOid)
                        .toList());
    }

    /** Returns a copy that has {@code column}, in place of the one with the same id if there is any. */
    public Table withColumn(Column column) {
        return withColumns(replaceOrAppend(columns, column, Column::id));
    }

    @Override
    public List<StoredTree> listTrees() {
        return Stream.<Stream<@Nullable StoredTree>>of(
                        columns.stream().map(Column::defaultValue),
                        columns.stream().map(Column::generation),
                        checks.stream().map(CheckConstraint::condition),
                        indexes.stream().flatMap(index -> index.getExpressions().stream()),
                        triggers.stream().map(Trigger::condition),
                        Stream.ofNullable(materialization).map(Materialization::query),
                        RowSecurity.of(this).policies().stream().flatMap(policy -> policy.listTrees().stream()),
                        Stream.ofNullable(partitionKey).flatMap(key -> key.listExpressions().stream()))
                .flatMap(trees -> trees)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns a copy in which {@code mapper} has replaced every stored expression but the conditions of triggers. */
    public Table mapExpressions(UnaryOperator<StoredTree> mapper) {
        return withColumns(columns.stream()
                        .map(column -> column.withDefault(mapNullable(column.defaultValue(), mapper), column.identity())
                                .withGeneration(mapNullable(column.generation(), mapper)))
                        .toList())
                .withChecks(checks.stream()
                        .map(check -> check.withCondition(mapper.apply(check.condition())))
                        .toList())
                .withIndexes(indexes.stream()
                        .map(index -> index.mapExpressions(mapper, mapper))
                        .toList());
    }

    private static @Nullable StoredTree mapNullable(@Nullable StoredTree expression, UnaryOperator<StoredTree> mapper) {
        return expression == null ? null : mapper.apply(expression);
    }

    private static <T> List<T> replaceOrAppend(List<T> items, T item, ToIntFunction<T> idGetter) {
        List<T> result = new ArrayList<>(items);
        int position = Iterables.indexOf(items, other -> idGetter.applyAsInt(other) == idGetter.applyAsInt(item));
        if (position < 0) {
            result.add(item);
        } else {
            result.set(position, item);
        }
        return List.copyOf(result);
    }

    /** Returns the index with {@code indexOid}. */
    public Index getIndex(int indexOid) {
        for (Index index : indexes) {
            if (index.oid() == indexOid) {
                return index;
            }
        }
        throw new IllegalArgumentException("table=%s has no indexOid=%d".formatted(name(), indexOid));
    }

    @Override
    public Table withHeader(ObjectHeader newHeader) {
        return new Table(
                newHeader,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    public Table withStorage(int newStorageId, List<Index> newIndexes) {
        return new Table(
                header,
                newStorageId,
                lastColumnId,
                columns,
                newIndexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    public Table withColumns(List<Column> newColumns) {
        int newLastColumnId = newColumns.isEmpty()
                ? lastColumnId
                : Math.max(lastColumnId, newColumns.getLast().id());
        return new Table(
                header,
                storageId,
                newLastColumnId,
                newColumns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    public Table withIndexes(List<Index> newIndexes) {
        return withStorage(storageId, newIndexes);
    }

    public Table withChecks(List<CheckConstraint> newChecks) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                newChecks,
                foreignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    public Table withForeignKeys(List<ForeignKey> newForeignKeys) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                newForeignKeys,
                hasFullIdentity,
                triggers,
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }

    /** Returns the trigger called {@code triggerName}, or null. */
    public @Nullable Trigger findTrigger(String triggerName) {
        return triggers.stream()
                .filter(trigger -> trigger.name().equals(triggerName))
                .findFirst()
                .orElse(null);
    }

    /** Returns a copy that has {@code trigger}, in place of the one with the same oid if there is any. */
    public Table withTrigger(Trigger trigger) {
        return withTriggers(
                replaceOrAppend(triggers, trigger, Trigger::oid).stream().sorted(Comparator.comparing(Trigger::name)));
    }

    public Table withoutTrigger(int triggerOid) {
        return withTriggers(triggers.stream().filter(trigger -> trigger.oid() != triggerOid));
    }

    /** Returns a copy in which {@code mapper} has replaced the condition of every trigger. */
    public Table mapTriggerConditions(UnaryOperator<StoredTree> mapper) {
        return withTriggers(triggers.stream().map(trigger -> trigger.mapCondition(mapper)));
    }

    private Table withTriggers(Stream<Trigger> newTriggers) {
        return new Table(
                header,
                storageId,
                lastColumnId,
                columns,
                indexes,
                checks,
                foreignKeys,
                hasFullIdentity,
                newTriggers.toList(),
                partitionKey,
                partition,
                rowSecurity,
                materialization);
    }
}
