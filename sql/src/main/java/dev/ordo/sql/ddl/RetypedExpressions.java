package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of a table again after ALTER COLUMN TYPE. As in PostgreSQL, each is printed with the old types and analyzed
 * with the new ones, so a constant keeps its value.
 */
final class RetypedExpressions {
    private final DdlContext context;
    private final Table oldTable;
    private final Table newTable;
    private final List<Column> retypedColumns;
    private final Set<StoredTree> changedExpressions = new HashSet<>();

    /** newTable has the new column types, and still the expressions of oldTable. */
    RetypedExpressions(DdlContext context, Table oldTable, Table newTable) {
        this.context = context;
        this.oldTable = oldTable;
        this.newTable = newTable;
        this.retypedColumns = oldTable.columns().stream()
                .filter(column ->
                        !column.type().equals(newTable.getColumn(column.id()).type()))
                .toList();
    }

    /** Returns newTable with expressions and index keys that fit its columns. */
    Table rebindAll() {
        return newTable.withColumns(
                        newTable.columns().stream().map(this::rebindColumn).toList())
                .withChecks(newTable.checks().stream()
                        .map(check -> check.withCondition(
                                rebindIfAffected(check.condition(), ExpressionKind.CHECK, Types.BOOL)))
                        .toList())
                .withIndexes(newTable.indexes().stream().map(this::rebindIndex).toList());
    }

    /** Returns whether expression, one of the result of {@link #rebindAll}, calls other functions than before. */
    boolean mayHaveOtherResults(StoredTree expression) {
        return changedExpressions.contains(expression);
    }

    private Column rebindColumn(Column column) {
        if (column.type().equals(oldTable.getColumn(column.id()).type())) {
            return column;
        } else if (column.generation() != null) {
            return column.withGeneration(rebind(column.generation(), ExpressionKind.CHECK, column.type()));
        } else if (column.defaultValue() != null) {
            return column.withDefault(
                    rebind(column.defaultValue(), ExpressionKind.DEFAULT, column.type()), column.identity());
        }
        return column;
    }

    private Index rebindIndex(Index oldIndex) {
        Index index = oldIndex.mapExpressions(
                key -> rebindIfAffected(key, ExpressionKind.IMMUTABLE, null),
                predicate ->
                        rebindIfAffected(convertComparedConstants(predicate), ExpressionKind.IMMUTABLE, Types.BOOL));
        IndexCommands commands = new IndexCommands(context);
        return ExclusionBuilder.checkOperators(index.withDefinition(
                index.keys().stream()
                        .map(key -> commands.createKey(
                                newTable, key.columnId(), key.expression(), key.descending(), key.nullsFirst()))
                        .toList(),
                index.predicate()));
    }

    private StoredTree rebindIfAffected(StoredTree expression, ExpressionKind kind, @Nullable SqlType targetType) {
        return retypedColumns.stream().anyMatch(column -> expression.dependsOn(oldTable, column))
                ? rebind(expression, kind, targetType)
                : expression;
    }

    private StoredTree rebind(StoredTree stored, ExpressionKind kind, @Nullable SqlType targetType) {
        BoundExpression oldExpression = stored.decodeExpression(context.getCatalog(), oldTable);
        BoundExpression expression;
        try {
            expression = analyzeAgain(oldExpression, kind, targetType);
        } catch (SqlException e) {
            if (e.isTransient()) {
                throw e;
            }
            // PostgreSQL refuses such a change, for example from one enum type to another beside a default.
            expression = analyzeAgain(BoundTrees.transform(oldExpression, this::removeOldType), kind, targetType);
        }
        StoredTree result = StoredTree.of(expression);
        if (!listFunctions(expression).equals(listFunctions(oldExpression))) {
            changedExpressions.add(result);
        }
        return result;
    }

    private BoundExpression analyzeAgain(
            BoundExpression expression, ExpressionKind kind, @Nullable SqlType targetType) {
        String text = new Deparser(context.getCatalog(), List.of(), context.execution, false)
                .formatExpression(oldTable, StoredTree.of(expression));
        try {
            return context.support.analyzeQualifiedExpression(
                    context.getCatalog().withUnstoredObject(newTable),
                    newTable,
                    Parser.parseExpression(text).expression(),
                    kind,
                    targetType);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    /** A cast of the column would keep queries and ON CONFLICT from matching predicate, so exact constants get the new type instead. */
    private StoredTree convertComparedConstants(StoredTree predicate) {
        return StoredTree.of(BoundTrees.transform(predicate.decode(context.getCatalog()), node -> {
            Object comparison = node instanceof BoundExpression.ArrayComparison test ? test.comparison() : node;
            if (comparison instanceof BoundExpression.Call call
                    && call.function().isOperator()
                    && call.type().isSameAs(Types.BOOL)
                    && call.arguments().getFirst() instanceof BoundExpression.ColumnReference column
                    && call.arguments().getLast() instanceof BoundExpression.Constant) {
                SqlType newType = newTable.getColumn(column.columnId()).type().withoutModifier();
                return BoundTrees.transform(
                        node,
                        operand -> operand instanceof BoundExpression.Constant constant
                                        && constant.type().isSameAs(column.type())
                                ? convertIfExact(constant, newType)
                                : operand);
            }
            return node;
        }));
    }

    private BoundExpression convertIfExact(BoundExpression.Constant constant, SqlType newType) {
        SqlType oldType = constant.type();
        if (constant.value() == null || oldType.isSameAs(newType) || oldType.category() != newType.category()) {
            return constant;
        }
        try {
            Object value =
                    Casts.resolve(oldType, newType, CastContext.EXPLICIT).apply(constant.value(), context.execution);
            return Casts.resolve(newType, oldType, CastContext.EXPLICIT)
                            .apply(value, context.execution)
                            .equals(constant.value())
                    ? new BoundExpression.Constant(newType, value)
                    : constant;
        } catch (SqlException _) {
            return constant;
        }
    }

    /** Turns a constant that has the old type of a column into an untyped literal. */
    private Object removeOldType(Object node) {
        return node instanceof BoundExpression.Constant(SqlType type, Object value)
                        && retypedColumns.stream().anyMatch(column -> hasTypeOf(column, type.scalarType()))
                ? new BoundExpression.Constant(
                        Types.UNKNOWN, value == null ? null : TextFormat.format(type, value, context.execution))
                : node;
    }

    private static boolean hasTypeOf(Column column, SqlType type) {
        SqlType columnType = column.type().scalarType();
        return (type.isSameAs(columnType) && type.category() != 'N' && type.category() != 'B')
                || (type.category() == 'S' && columnType.category() == 'S');
    }

    /** An operator on integers has the same results at any width. */
    private static List<Object> listFunctions(BoundExpression expression) {
        List<Object> functions = new ArrayList<>();
        BoundTrees.forEachNode(expression, node -> {
            if (node instanceof BoundExpression.RoutineCall call) {
                functions.add(call.routineOid());
            } else if (node instanceof BoundExpression.Call call) {
                boolean ignoresWidth = call.function().isOperator()
                        && !Set.of("<<", ">>").contains(call.function().name())
                        && call.arguments().stream()
                                .allMatch(argument -> argument.type().kind() == TypeKind.INTEGER);
                functions.add(ignoresWidth ? call.function().name() : call.function());
            }
        });
        return functions;
    }
}
