package dev.ordo.sql.plpgsql;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the variables of a row type the current columns of their relation, and those of an enum its current labels, after DDL during the call. */
final class RowVariables {
    /** A variable, and the version of the relation whose columns it has. */
    record RowVariable(Variable variable, Relation relation) {}

    private record RowValue(Relation relation, @Nullable Object value) {
        /** Returns the field for column of current, or null. */
        @Nullable
        TypedValue findField(Relation current, Column column) {
            int index = Iterables.indexOf(
                    relation.columns(),
                    old -> relation.oid() == current.oid()
                            ? old.id() == column.id()
                            : old.name().equals(column.name()));
            return index < 0 ? null : new TypedValue(RowTypes.getRowType(relation), value).getField(index);
        }
    }

    private final Activation activation;
    private final Catalog declarationCatalog;

    /** By the variable's index. Replaced, not modified. */
    private Map<Integer, RowVariable> variables;

    private boolean hasChangedType;

    /** By the variable's index: its state before it was first converted, for DDL that an exception undoes. */
    private Map<Integer, RowValue> originalValues = Map.of();

    RowVariables(Activation activation, Compilation compilation) {
        this.activation = activation;
        this.declarationCatalog = compilation.catalog;
        this.variables = compilation.rowVariables;
    }

    /** Returns what gives the variables of another activation their present row types. */
    Consumer<RowVariables> saveTypes() {
        Map<Integer, RowVariable> savedVariables = variables;
        return copy -> {
            copy.variables = savedVariables;
            copy.hasChangedType = true;
        };
    }

    /** Converts the variables to the current columns. One whose value does not fit them keeps its type until it is assigned. */
    void refreshTypes() {
        if (!hasCatalogChanged()) {
            return;
        }
        refreshLabels();
        for (RowVariable row : variables.values()) {
            Relation current = findChangedRelation(row);
            if (current != null) {
                try {
                    setRow(row, current, convertValue(row, current));
                } catch (SqlException e) {
                    if (!e.code().startsWith("22")) {
                        throw e;
                    }
                }
            }
        }
    }

    /** The value of an enum stays valid, but its type holds the labels. */
    private void refreshLabels() {
        List<SqlType> types = activation.types;
        for (int index = 0; index < types.size(); index++) {
            SqlType current = applyCurrentLabels(types.get(index));
            if (!variables.containsKey(index) && !current.equals(types.get(index))) {
                types = new ArrayList<>(types);
                types.set(index, current);
            }
        }
        activation.types = types;
    }

    private SqlType applyCurrentLabels(SqlType type) {
        if (type.scalarType().kind() == TypeKind.ENUM) {
            return Objects.requireNonNullElse(activation.execution.getCatalog().findType(type.oid()), type);
        }
        if (type.kind() != TypeKind.RECORD) {
            return type;
        }
        List<SqlType.Field> fields = type.fields().stream()
                .map(field -> new SqlType.Field(
                        field.name(), applyCurrentLabels(field.type()), field.relationOid(), field.columnId()))
                .toList();
        return fields.equals(type.fields()) ? type : SqlType.createRecord(fields);
    }

    /** Gives variable, whose value is about to be replaced, the current columns. */
    void prepareAssignment(Variable variable) {
        if (!originalValues.isEmpty()) {
            originalValues.remove(variable.index());
        }
        RowVariable row = hasCatalogChanged() ? variables.get(variable.index()) : null;
        Relation current = row == null ? null : findChangedRelation(row);
        if (row != null && current != null) {
            setRow(row, current, null);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasCatalogChanged() {
        return hasChangedType || activation.execution.getCatalog() != declarationCatalog;
    }

    private @Nullable Relation findChangedRelation(RowVariable row) {
        Catalog catalog = activation.execution.getCatalog();
        // A table that was dropped and created again is found by its name.
        Relation current = catalog.findObject(row.relation.oid()) instanceof Relation relation
                ? relation
                : catalog.findObject(row.relation.schemaOid()) instanceof Schema schema
                        ? catalog.findRelation(new QualifiedName(schema.name(), row.relation.name()), List.of())
                        : null;
        return current != null && !RowTypes.getRowType(current).equals(RowTypes.getRowType(row.relation))
                ? current
                : null;
    }

    private @Nullable Object convertValue(RowVariable row, Relation current) {
        RowValue old = new RowValue(row.relation, TracedValue.guard(activation.values[row.variable.index()]));
        if (old.value == null) {
            return null;
        }
        originalValues = new HashMap<>(originalValues);
        RowValue original = originalValues.computeIfAbsent(row.variable.index(), _ -> old);
        List<@Nullable Object> fields = new ArrayList<>();
        for (Column column : current.columns()) {
            TypedValue field = old.findField(current, column);
            field = field != null ? field : original.findField(current, column);
            fields.add(field == null ? null : field.convert(column.type(), activation.execution));
        }
        return fields;
    }

    private void setRow(RowVariable row, Relation current, @Nullable Object value) {
        hasChangedType = true;
        variables = new TreeMap<>(variables);
        variables.put(row.variable.index(), new RowVariable(row.variable, current));
        activation.setType(row.variable, RowTypes.getRowType(current));
        activation.setValue(row.variable, value);
    }
}
