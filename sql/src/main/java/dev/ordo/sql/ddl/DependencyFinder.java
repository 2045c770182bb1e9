package dev.ordo.sql.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what would break if an object or a column were dropped. */
final class DependencyFinder {
    /** Something that CASCADE removes. */
    sealed interface Dependent {}

    record DependentObject(SchemaObject object) implements Dependent {}

    record DependentMember(Table table, TableMember member) implements Dependent {}

    record DependentTrigger(Table table, Trigger trigger) implements Dependent {}

    record DependentColumn(Table table, Column column) implements Dependent {}

    record DependentDefault(Table table, Column column) implements Dependent {}

    private final DdlContext context;
    private final Catalog catalog;

    DependencyFinder(DdlContext context) {
        this.context = context;
        this.catalog = context.getCatalog();
    }

    static boolean usesType(SqlType type, SchemaObject object) {
        return object instanceof EnumDefinition definition
                && (type.oid() == definition.oid() || type.oid() == definition.arrayOid());
    }

    /** Returns the direct dependents of {@code object}, other than its own parts. */
    List<Dependent> findDependents(SchemaObject object) {
        List<Dependent> dependents = new ArrayList<>();
        for (SchemaObject other : Iterables.concat(catalog.getObjects(View.class), catalog.getObjects(Routine.class))) {
            if (other.oid() != object.oid() && dependsOn(other, object)) {
                dependents.add(new DependentObject(other));
            }
        }
        for (ForeignKey key : catalog.getReferencingKeys(object.oid())) {
            if (key.tableOid() != object.oid()) {
                dependents.add(new DependentMember(catalog.getTable(key.tableOid()), key));
            }
        }
        if (!(object instanceof Table || object instanceof View)) {
            catalog.getObjects(Table.class).forEach(table -> addTableParts(table, object, dependents));
        }
        return dependents;
    }

    private boolean dependsOn(SchemaObject dependent, SchemaObject object) {
        return switch (dependent) {
            case View view ->
                view.dependencies().stream().anyMatch(dependency -> dependency.oid() == object.oid())
                        || view.columns().stream().anyMatch(column -> usesType(column.type(), object));
            case Routine routine ->
                routine.usesRowType(object.oid())
                        || usesType(routine.returnType(), object)
                        || routine.parameters().stream()
                                .anyMatch(parameter -> usesType(parameter.type(), object)
                                        || refersTo(null, parameter.defaultValue(), object));
            default -> false;
        };
    }

    private void addTableParts(Table table, SchemaObject object, List<Dependent> dependents) {
        for (Column column : table.columns()) {
            if (usesType(column.type(), object) || refersTo(table, column.generation(), object)) {
                dependents.add(new DependentColumn(table, column));
            } else if (refersTo(table, column.defaultValue(), object)) {
                dependents.add(new DependentDefault(table, column));
            }
        }
        for (Trigger trigger : table.triggers()) {
            if (trigger.routineOid() == object.oid()
                    || refersTo(table, trigger.condition(), ExpressionKind.TRIGGER_CONDITION, object)) {
                dependents.add(new DependentTrigger(table, trigger));
            }
        }
        for (CheckConstraint check : table.checks()) {
            if (refersTo(table, check.condition(), object)) {
                dependents.add(new DependentMember(table, check));
            }
        }
        for (Index index : table.indexes()) {
            if (index.getExpressions().stream().anyMatch(expression -> refersTo(table, expression, object))) {
                dependents.add(new DependentMember(table, index));
            }
        }
    }

    private boolean refersTo(@Nullable Table table, @Nullable SourceExpression expression, SchemaObject object) {
        return refersTo(table, expression, ExpressionKind.CHECK, object);
    }

    private boolean refersTo(
            @Nullable Table table, @Nullable SourceExpression expression, ExpressionKind kind, SchemaObject object) {
        // Most expressions do not contain the name, and need no parsing. Quotes in a name would be escaped.
        boolean hasPlainName = object.name().indexOf('"') < 0 && object.name().indexOf('\'') < 0;
        if (expression == null
                || (hasPlainName && !Ascii.toLowerCase(expression.text()).contains(Ascii.toLowerCase(object.name())))) {
            return false;
        }
        if (object instanceof Routine) {
            // Only the binder knows which overload a call means.
            return context.bind(table, expression, kind, null).getDependencies().stream()
                    .anyMatch(dependency -> dependency.oid() == object.oid());
        }
        return NameRewriter.findReferences(catalog, expression).stream()
                .anyMatch(referenced -> referenced.oid() == object.oid());
    }

    /** Returns the views, triggers, generated columns and foreign keys that read {@code column}. */
    List<Dependent> findDependents(Table table, Column column) {
        List<Dependent> dependents = new ArrayList<>();
        for (View view : catalog.getObjects(View.class)) {
            if (view.dependencies().contains(new View.Dependency(table.oid(), column.id()))) {
                dependents.add(new DependentObject(view));
            }
        }
        table.triggers().stream()
                .filter(trigger -> trigger.usesColumn(column))
                .forEach(trigger -> dependents.add(new DependentTrigger(table, trigger)));
        for (Column other : table.columns()) {
            if (other.generation() != null
                    && DdlContext.getColumnNames(other.generation()).contains(column.name())) {
                dependents.add(new DependentColumn(table, other));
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

    /** Returns the foreign keys that rely on {@code member}, and the views that group by it. */
    List<Dependent> findDependents(Table table, TableMember member) {
        return Stream.<Dependent>concat(
                        catalog.getReferencingKeys(table.oid()).stream()
                                .filter(key -> key.referencedIndexOid() == member.oid())
                                .map(key -> new DependentMember(catalog.getTable(key.tableOid()), key)),
                        catalog.getObjects(View.class).stream()
                                .filter(view -> view.dependencies().contains(new View.Dependency(member.oid(), 0)))
                                .map(DependentObject::new))
                .toList();
    }

    /** Returns the indexes and constraints of {@code table} that use {@code column}, and so are dropped with it. */
    static List<TableMember> findMembersOn(Table table, Column column) {
        List<TableMember> members = new ArrayList<>();
        table.foreignKeys().stream()
                .filter(key -> key.columnIds().contains(column.id()))
                .forEach(members::add);
        table.checks().stream()
                .filter(check -> DdlContext.getColumnNames(check.condition()).contains(column.name()))
                .forEach(members::add);
        table.indexes().stream()
                .filter(index -> index.getColumnIds().contains(column.id())
                        || index.getExpressions().stream()
                                .anyMatch(expression ->
                                        DdlContext.getColumnNames(expression).contains(column.name())))
                .forEach(members::add);
        return members;
    }
}
