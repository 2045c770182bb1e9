package dev.ordo.sql.ddl;

import com.google.common.collect.Iterables;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds what would break if an object or a column were dropped. */
final class DependencyFinder {
    /** Something that CASCADE removes. */
    sealed interface Dependent {}

    record DependentObject(SchemaObject object) implements Dependent {}

    record DependentMember(Table table, TableMember member) implements Dependent {}

    record DependentTrigger(Table table, Trigger trigger) implements Dependent {}

    record DependentPolicy(Table table, Policy policy) implements Dependent {}

    record DependentColumn(Table table, Column column) implements Dependent {}

    record DependentDefault(Table table, Column column) implements Dependent {}

    private final Catalog catalog;

    DependencyFinder(DdlContext context) {

        this.catalog = context.getCatalog();
    }

    static boolean usesType(SqlType type, SchemaObject object) {
        return object instanceof EnumDefinition definition
                && (type.oid() == definition.oid() || type.oid() == definition.arrayOid());
    }

    /** Returns the direct dependents of {@code object}, other than its own parts. */
    List<Dependent> findDependents(SchemaObject object) {
        Predicate<StoredTree> isDependent = tree -> tree.dependsOn(object.oid())
                || (object instanceof Table table
                        && table.indexes().stream().anyMatch(index -> tree.dependsOn(index.oid())));
        List<Dependent> dependents = new ArrayList<>();
        for (SchemaObject other :
                Iterables.concat(catalog.getPossibleUsers(View.class), catalog.getPossibleUsers(Routine.class))) {
            if (other.oid() != object.oid()
                    && (hasInSignature(other, object)
                            || other.listTrees().stream().anyMatch(isDependent))) {
                dependents.add(new DependentObject(other));
            }
        }
        for (ForeignKey key : object instanceof Table table
                ? Partitions.listPathToRoot(catalog, table).stream()
                        .flatMap(ancestor -> catalog.getReferencingKeys(ancestor.oid()).stream())
                        .toList()
                : List.<ForeignKey>of()) {
            if (key.tableOid() != object.oid()) {
                dependents.add(new DependentMember(catalog.getTable(key.tableOid()), key));
            }
        }
        for (Table table : catalog.getPossibleUsers(Table.class)) {
            if (table.oid() != object.oid()) {
                addTableParts(table, object.oid(), isDependent, dependents);
            }
        }
        return dependents;
    }

    private static boolean hasInSignature(SchemaObject dependent, SchemaObject object) {
        return switch (dependent) {
            case View view -> view.columns().stream().anyMatch(column -> usesType(column.type(), object));
            case Routine routine ->
                routine.usesRowType(object.oid())
                        || usesType(routine.returnType(), object)
                        || routine.parameters().stream().anyMatch(parameter -> usesType(parameter.type(), object));
            default -> false;
        };
    }

    /** Adds the parts of table that have a dependent tree, or the type or trigger function with referencedOid. */
    private static void addTableParts(
            Table table, int referencedOid, Predicate<StoredTree> isDependent, List<Dependent> dependents) {
        if (table.materialization() != null
                && (isDependent.test(table.materialization().query())
                        || table.columns().stream()
                                .anyMatch(column -> column.type().scalarType().oid() == referencedOid))) {
            dependents.add(new DependentObject(table));
            return;
        }
        if (table.oid() != referencedOid
                && table.partitionKey() != null
                && (table.partitionKey().listExpressions().stream().anyMatch(isDependent)
                        || table.columns().stream()
                                .anyMatch(column -> column.type().scalarType().oid() == referencedOid
                                        && table.partitionKey().usesColumn(table, column)))) {
            dependents.add(new DependentObject(table));
        }
        for (Column column : table.columns()) {
            if (column.type().scalarType().oid() == referencedOid
                    || (column.generation() != null && isDependent.test(column.generation()))) {
                dependents.add(new DependentColumn(table, column));
            } else if (column.defaultValue() != null && isDependent.test(column.defaultValue())) {
                dependents.add(new DependentDefault(table, column));
            }
        }
        for (Trigger trigger : table.triggers()) {
            if (trigger.routineOid() == referencedOid
                    || (trigger.condition() != null && isDependent.test(trigger.condition()))) {
                dependents.add(new DependentTrigger(table, trigger));
            }
        }
        for (Policy policy : RowSecurity.of(table).policies()) {
            if (policy.listTrees().stream().anyMatch(isDependent)) {
                dependents.add(new DependentPolicy(table, policy));
            }
        }
        for (CheckConstraint check : table.checks()) {
            if (isDependent.test(check.condition())) {
                dependents.add(new DependentMember(table, check));
            }
        }
        for (Index index : table.indexes()) {
            if (index.getExpressions().stream().anyMatch(isDependent)) {
                dependents.add(new DependentMember(table, index));
            }
        }
    }

    /** Returns everything whose tree has dependency. */
    private List<Dependent> findTreeDependents(Dependency dependency) {
        Predicate<StoredTree> isDependent = tree -> tree.getDependencies().contains(dependency);
        List<Dependent> dependents = new ArrayList<>();
        for (SchemaObject object : catalog.getPossibleUsers(SchemaObject.class)) {
            if (object instanceof Table table) {
                addTableParts(table, dependency.oid(), isDependent, dependents);
            } else if (object.listTrees().stream().anyMatch(isDependent)) {
                dependents.add(new DependentObject(object));
            }
        }
        return dependents;
    }

    /** Returns what uses {@code column}, other than the members that are dropped with it. */
    List<Dependent> findDependents(Table table, Column column) {
        List<Dependent> dependents = findTreeDependents(new Dependency(table.oid(), column.id()));
        dependents.removeIf(dependent ->
                dependent instanceof DependentMember member && member.table().oid() == table.oid());
        for (Trigger trigger : table.triggers()) {
            if (trigger.usesColumn(table, column) && !dependents.contains(new DependentTrigger(table, trigger))) {
                dependents.add(new DependentTrigger(table, trigger));
            }
        }
        for (ForeignKey key : catalog.getReferencingKeys(table.oid())) {
            boolean isDroppedWithColumn =
                    key.tableOid() == table.oid() && key.columnIds().contains(column.id());
            if (key.referencedColumnIds().contains(column.id()) && !isDroppedWithColumn) {
                dependents.add(new DependentMember(catalog.getTable(key.tableOid()), key));
            }
        }
        return dependents;
    }

    /** Returns the foreign keys that rely on {@code member}, and the definitions that name it or group by it. */
    List<Dependent> findDependents(Table table, TableMember member) {
        return Stream.concat(
                        catalog.getReferencingKeys(table.oid()).stream()
                                .filter(key -> key.referencedIndexOid() == member.oid())
                                .map(key -> new DependentMember(catalog.getTable(key.tableOid()), key)),
                        findTreeDependents(new Dependency(member.oid(), 0)).stream())
                .toList();
    }

    /** Returns the indexes and constraints of {@code table} that use {@code column}, and so are dropped with it. */
    static List<TableMember> findMembersOn(Table table, Column column) {
        List<TableMember> members = new ArrayList<>();
        table.foreignKeys().stream()
                .filter(key -> key.columnIds().contains(column.id()))
                .forEach(members::add);
        table.checks().stream()
                .filter(check -> check.condition().dependsOn(table, column))
                .forEach(members::add);
        table.indexes().stream()
                .filter(index -> index.getColumnIds().contains(column.id())
                        || index.getExpressions().stream().anyMatch(expression -> expression.dependsOn(table, column)))
                .forEach(members::add);
        return members;
    }
}
