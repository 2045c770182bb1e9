package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relations and common tables that one query level can name. */
final class Scope {
    static final Scope EMPTY = new Scope(null, List.of(), List.of());

    /**
     * An item of FROM.
     *
     * @param table its source, if it is a table
     * @param isNullable whether it is on the nullable side of an outer join
     * @param presenceMarker if isNullable: a slot that is null only where the join has extended the row
     * @param isScalar whether it is a function whose one column is also the value of its name
     * @param rowFields the columns of a whole-row reference. Column aliases do not rename the fields of a row type
     */
    record RangeVariable(
            String name,
            @Nullable String schemaName,
            List<NamedValue> columns,
            LogicalPlan.@Nullable TableRows table,
            boolean isNullable,
            @Nullable Scalar presenceMarker,
            boolean isScalar,
            List<NamedValue> rowFields) {
        RangeVariable(String name, List<NamedValue> columns) {
            this(name, null, columns, null, false);
        }

        RangeVariable(
                String name,
                @Nullable String schemaName,
                List<NamedValue> columns,
                LogicalPlan.@Nullable TableRows table,
                boolean isScalar) {
            this(name, schemaName, columns, table, false, null, isScalar, table != null ? table.columns : columns);
        }

        RangeVariable withRowFields(List<NamedValue> fields) {
            return new RangeVariable(name, schemaName, columns, table, isNullable, presenceMarker, isScalar, fields);
        }

        /** @param sideMarker the marker of the side of the join, for an item that has no row key */
        RangeVariable makeNullable(@Nullable Scalar sideMarker) {
            if (isNullable) {
                return this;
            }
            Scalar marker = table != null ? new Scalar.Slot(Types.BYTEA, table.getKeySlot(), name) : sideMarker;
            return new RangeVariable(name, schemaName, columns, table, true, marker, isScalar, rowFields);
        }
    }

    final @Nullable Scope parent;
    final List<RangeVariable> variables;

    /** The columns that an unqualified name or a star refers to. */
    final List<NamedValue> columns;

    final Map<String, CommonTableBinder.CommonTable> commonTables = new HashMap<>();

    /** The SELECT that collects the aggregates of this level. */
    @Nullable
    SelectBlock block;

    Scope(@Nullable Scope parent, List<RangeVariable> variables, List<NamedValue> columns) {
        this.parent = parent;
        this.variables = variables;
        this.columns = columns;
    }

    /** Returns the relation called name at the innermost level that has one, or null. */
    @Nullable
    RangeVariable findVariable(@Nullable String schemaName, String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            for (RangeVariable variable : scope.variables) {
                if (variable.name.equals(name) && (schemaName == null || schemaName.equals(variable.schemaName))) {
                    return variable;
                }
            }
        }
        return null;
    }

    /** Returns the relation that column belongs to, or null. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    RangeVariable findVariableOf(NamedValue column) {
        for (RangeVariable variable : variables) {
            if (variable.columns.stream().anyMatch(other -> other == column)) {
                return variable;
            }
        }
        return parent == null ? null : parent.findVariableOf(column);
    }

    /** Returns the column that reference names, or null. */
    @Nullable
    NamedValue findColumn(Expression.ColumnReference reference) {
        if (reference.table() != null) {
            RangeVariable variable = findVariable(reference.schema(), reference.table());
            return variable == null ? null : findColumn(variable.columns, reference);
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            NamedValue column = findColumn(scope.columns, reference);
            if (column != null) {
                return column;
            }
        }
        return null;
    }

    static @Nullable NamedValue findColumn(List<NamedValue> columns, Expression.ColumnReference reference) {
        NamedValue match = null;
        for (NamedValue column : columns) {
            if (column.name().equals(reference.name())) {
                if (match != null) {
                    throw createAmbiguity(reference);
                }
                match = column;
            }
        }
        return match;
    }

    static SqlException createAmbiguity(Expression.ColumnReference reference) {
        return Binder.createError(SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", reference.name())
                .withPosition(reference.position().toErrorPosition());
    }

    CommonTableBinder.@Nullable CommonTable findCommonTable(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.commonTables.containsKey(name)) {
                return scope.commonTables.get(name);
            }
        }
        return null;
    }
}
