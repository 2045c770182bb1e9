package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.stream.IntStream;

/** Resolves the names of columns, whole rows and variables in scope. */
record NameResolver(Analyzer analyzer, Scope scope) {
    BoundExpression resolveColumn(Expression.ColumnReference reference) {
        Variables variables = analyzer.variables;
        BoundExpression variable = variables == null || reference.schema() != null
                ? null
                : variables.findVariable(reference.table(), reference.name());
        Variables.Precedence precedence = variables == null ? Variables.Precedence.COLUMN : variables.getPrecedence();
        if (variable != null && precedence == Variables.Precedence.VARIABLE) {
            return variable;
        }
        OutputColumn column = scope.findColumn(reference);
        if (column != null) {
            if (variable != null && precedence == Variables.Precedence.ERROR) {
                throw Scope.createAmbiguity(reference)
                        .withDetail("It could refer to either a PL/pgSQL variable or a table column.");
            }
            if (!(column.value() instanceof BoundExpression.ColumnReference)) {
                analyzer.chargeCopies(column.value(), 1);
            }
            return column.value();
        }
        if (variable != null) {
            return variable;
        }
        String tableName = reference.table();
        RangeVariable range = scope.findVariable(reference.schema(), tableName == null ? reference.name() : tableName);
        if (tableName == null && range != null) {
            return range.rowFactory().get();
        }
        if (tableName != null && range == null) {
            throw createMissingRange(tableName, reference.position());
        }
        if (range != null && isFunctionColumn(range, reference.name())) {
            return range.columns().getFirst().value();
        }
        boolean isRowKey = reference.name().equals("ctid");
        if (isRowKey || reference.name().equals("tableoid")) {
            List<RangeVariable> tables = (range != null ? List.of(range) : scope.variables)
                    .stream()
                            .filter(other -> other.table() != null
                                    && other.rangeId() != BoundExpression.ColumnReference.TABLE_RANGE_ID
                                    && !other.name().equals("excluded"))
                            .toList();
            if (tables.size() > 1) {
                throw Scope.createAmbiguity(reference);
            }
            if (tables.size() == 1) {
                return isRowKey
                        ? new BoundExpression.ColumnReference(
                                tables.getFirst().rangeId(),
                                0,
                                BoundExpression.ColumnReference.ROW_KEY_COLUMN_ID,
                                Types.TID)
                        : new BoundExpression.ColumnReference(
                                tables.getFirst().rangeId(),
                                0,
                                BoundExpression.ColumnReference.TABLE_OID_COLUMN_ID,
                                Types.OID);
            }
        }
        if (Column.SYSTEM_NAMES.contains(reference.name()) && !scope.variables.isEmpty()) {
            throw SqlException.unsupported("the system column " + reference.name());
        }
        String name = tableName == null ? '"' + reference.name() + '"' : tableName + "." + reference.name();
        throw SqlException.format(SqlState.UNDEFINED_COLUMN, "column %s does not exist", name)
                .withPosition(reference.position().toErrorPosition());
    }

    /** Returns whether the dialect lets the name of range denote the column of a function with one OUT parameter. */
    private boolean isFunctionColumn(RangeVariable range, String name) {
        boolean hasOrdinality = range.table() == null
                && range.columns().size() == 2
                && range.columns().getLast().name().equals("ordinality");
        return analyzer.context.dialect().isLenient()
                && name.equals(range.name())
                && (hasOrdinality || range.rowFactory().get() instanceof BoundExpression.ColumnReference);
    }

    private static SqlException createMissingRange(String name, SourcePosition position) {
        return SqlException.format(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", name)
                .withPosition(position.toErrorPosition());
    }

    /** Resolves {@code name.*} where it is one value, as an operand or an argument. */
    BoundExpression resolveStarValue(Expression.Star star) {
        String name = star.table();
        if (name == null) {
            List<OutputColumn> columns = expandStar(star);
            analyzer.chargeCopies(OutputColumn.listValues(columns), 1);
            return createRow(columns);
        }
        RangeVariable range = scope.findVariable(star.schema(), name);
        return range != null ? range.rowFactory().get() : getRecordVariable(name, star);
    }

    List<OutputColumn> expandStar(Expression.Star star) {
        String name = star.table();
        if (name != null) {
            RangeVariable range = scope.findVariable(star.schema(), name);
            return range != null ? range.columns() : expandRecord(getRecordVariable(name, star));
        }
        if (scope.variables.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        return scope.columns;
    }

    private BoundExpression getRecordVariable(String name, Expression.Star star) {
        BoundExpression variable = analyzer.variables == null ? null : analyzer.variables.findVariable(null, name);
        if (variable == null) {
            throw createMissingRange(name, star.position());
        }
        return variable;
    }

    static BoundExpression createRow(List<OutputColumn> fields) {
        return new BoundExpression.Row(
                OutputColumn.listValues(fields), SqlType.createRecord(OutputColumn.listFields(fields)));
    }

    static List<OutputColumn> expandRecord(BoundExpression record) {
        List<SqlType.Field> fields = getKnownFields(record.type());
        return IntStream.range(0, fields.size())
                .mapToObj(i -> new OutputColumn(fields.get(i).name(), BoundExpression.FieldSelection.of(record, i)))
                .toList();
    }

    /** Returns the fields of type, or raises 42809 if it has none. */
    static List<SqlType.Field> getKnownFields(SqlType type) {
        if (type.fields().isEmpty()) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "type %s is not composite, or its fields are unknown",
                    type.displayName());
        }
        return type.fields();
    }
}
