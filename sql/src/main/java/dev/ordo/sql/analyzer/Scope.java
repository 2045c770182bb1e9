package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ranges and common tables that one query level can name. */
final class Scope {
    static final Scope EMPTY = new Scope(null, List.of(), List.of());

    final @Nullable Scope parent;
    final List<RangeVariable> variables;

    /** The columns that an unqualified name or a star refers to. */
    final List<OutputColumn> columns;

    /** Each supplier is called once for each reference, and throws if that is not allowed. */
    final Map<String, Supplier<CommonTableAnalyzer.Signature>> commonTables = new HashMap<>();

    /** The SELECT to which the aggregates of this level belong. */
    @Nullable
    SelectState select;

    Scope(@Nullable Scope parent, List<RangeVariable> variables, List<OutputColumn> columns) {
        this.parent = parent;
        this.variables = variables;
        this.columns = columns;
    }

    /** Creates a scope in which only variable is visible. */
    static Scope of(RangeVariable variable) {
        return new Scope(null, List.of(variable), variable.columns());
    }

    /** Creates a level below this one that has no names of its own. */
    Scope createChild() {
        return new Scope(this, List.of(), List.of());
    }

    /** Returns the range called name at the innermost level that has one, or null. */
    @Nullable
    RangeVariable findVariable(@Nullable String schemaName, String name) {
        return findVariable(variable ->
                variable.name().equals(name) && (schemaName == null || schemaName.equals(variable.schemaName())));
    }

    @Nullable
    RangeVariable findVariable(Predicate<RangeVariable> predicate) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            for (RangeVariable variable : scope.variables) {
                if (predicate.test(variable)) {
                    return variable;
                }
            }
        }
        return null;
    }

    /** Returns whether value reads a column or an aggregate of this level or of an outer one. */
    boolean isReadBy(BoundExpression value) {
        BitSet readIds = RangeVariable.findReadIds(value);
        for (Scope scope = this; scope != null && !readIds.isEmpty(); scope = scope.parent) {
            if (RangeVariable.isAnyRead(scope.variables, readIds)
                    || (scope.select != null && readIds.get(scope.select.queryId))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the column that reference names, or null. */
    @Nullable
    OutputColumn findColumn(Expression.ColumnReference reference) {
        if (reference.table() != null) {
            RangeVariable variable = findVariable(reference.schema(), reference.table());
            return variable == null ? null : findColumn(variable.columns(), reference);
        }
        for (Scope scope = this; scope != null; scope = scope.parent) {
            OutputColumn column = findColumn(scope.columns, reference);
            if (column != null) {
                return column;
            }
        }
        return null;
    }

    static @Nullable OutputColumn findColumn(List<OutputColumn> columns, Expression.ColumnReference reference) {
        OutputColumn match = null;
        for (OutputColumn column : columns) {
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
        return SqlException.format(SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", reference.name())
                .withPosition(reference.position().toErrorPosition());
    }

    /** Resolves one reference to the common table called name, or returns null if there is none. */
    CommonTableAnalyzer.@Nullable Signature resolveCommonTable(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Supplier<CommonTableAnalyzer.Signature> table = scope.commonTables.get(name);
            if (table != null) {
                return table.get();
            }
        }
        return null;
    }
}
