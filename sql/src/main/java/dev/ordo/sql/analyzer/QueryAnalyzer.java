package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Analyzes statements: VALUES and set operations here, and the other parts in the analyzers that it calls. */
final class QueryAnalyzer {
    /** Makes a recursive common table visible in the right side of its UNION. */
    @FunctionalInterface
    interface Recursion {
        /** Returns the scope of the recursive term. initialQuery, the other term, has been analyzed in scope. */
        Scope createScope(Scope scope, BoundQuery initialQuery);
    }

    /** A query without its WITH, LIMIT and OFFSET clauses, and the scope of the last two. */
    record OrderedBody(
            BoundQuery.Body body,
            List<BoundQuery.SortKey> orderBy,
            List<BoundQuery.LockingClause> locking,
            Scope scope) {}

    private final Analyzer analyzer;

    QueryAnalyzer(Analyzer analyzer) {
        this.analyzer = analyzer;
    }

    /** Analyzes a query inside another statement. */
    BoundQuery analyzeQuery(Query query, Scope outerScope) {
        return resolveUnknowns(analyzeUntyped(query, outerScope));
    }

    /** As {@link #analyzeQuery}, but a literal or parameter that is a whole result column keeps the type unknown. */
    BoundQuery analyzeUntyped(Query query, Scope outerScope) {
        return analyzeClauses(query, outerScope, false, null);
    }

    /** As {@link #analyzeQuery}, for the UNION of a recursive common table. */
    BoundQuery analyzeRecursive(Query query, Scope outerScope, Recursion recursion) {
        return analyzeClauses(query, outerScope, false, recursion);
    }

    /** @param isTopLevel whether its WITH clause may change rows */
    BoundStatement analyzeStatement(DmlStatement statement, Scope outerScope, boolean isTopLevel) {
        if (statement instanceof Query query) {
            return resolveUnknowns(analyzeClauses(query, outerScope, isTopLevel, null));
        }
        return analyzer.analyzeNested(() -> {
            CommonTableAnalyzer with = new CommonTableAnalyzer(analyzer, statement.with(), outerScope, isTopLevel);
            return switch (statement) {
                case DmlStatement.Insert insert ->
                    new InsertAnalyzer(new ModificationAnalyzer(analyzer, with, insert.table(), insert.alias()), insert)
                            .analyze();
                case DmlStatement.Update update ->
                    new ModificationAnalyzer(analyzer, with, update.table(), update.alias()).analyzeUpdate(update);
                case DmlStatement.Merge merge
                when analyzer.resolveRelation(merge.table()) instanceof View ->
                    throw SqlException.unsupported("MERGE into the view \"" + merge.table() + "\"");
                case DmlStatement.Merge merge ->
                    new MergeAnalyzer(new ModificationAnalyzer(analyzer, with, merge.table(), merge.alias()))
                            .analyzeMerge(merge);
                case DmlStatement.Delete delete ->
                    new ModificationAnalyzer(analyzer, with, delete.table(), delete.alias()).analyzeDelete(delete);
                case Query _ -> throw new AssertionError("not a modification: " + statement);
            };
        });
    }

    private BoundQuery analyzeClauses(
            Query query, Scope outerScope, boolean isTopLevel, @Nullable Recursion recursion) {
        return analyzer.analyzeNested(() -> {
            int id = analyzer.allocateId();
            CommonTableAnalyzer with = new CommonTableAnalyzer(analyzer, query.with(), outerScope, isTopLevel);
            Scope scope = with.getScope();
            OrderedBody result = switch (query.body()) {
                case Query.Select select -> new SelectAnalyzer(analyzer, id, query, select, scope).analyze();
                case Query.Values values -> analyzeOrder(id, analyzeValues(values, scope), query, scope);
                case Query.SetOperation operation ->
                    analyzeOrder(id, analyzeSetOperation(operation, scope, recursion), query, scope);
            };
            return new BoundQuery(
                    id,
                    with.getClause(),
                    result.body,
                    result.orderBy,
                    analyzeCount(id, result.scope, query.limit(), "LIMIT"),
                    analyzeCount(id, result.scope, query.offset(), "OFFSET"),
                    result.locking);
        });
    }

    private @Nullable BoundExpression analyzeCount(
            int queryId, Scope scope, @Nullable Expression count, String clauseName) {
        if (count == null) {
            return null;
        }
        BoundExpression value = new ExpressionAnalyzer(analyzer, scope, clauseName).analyze(count);
        BitSet readIds = RangeVariable.findReadIds(value);
        if (readIds.get(queryId) || RangeVariable.isAnyRead(scope.variables, readIds)) {
            throw SqlException.format(
                    SqlState.INVALID_COLUMN_REFERENCE, "argument of %s must not contain variables", clauseName);
        }
        return analyzer.coercions.toArgument(value, Types.INT8, clauseName);
    }

    /** Analyzes the ORDER BY of query, whose body is VALUES or a set operation. */
    private OrderedBody analyzeOrder(int queryId, BoundQuery.Body body, Query query, Scope outerScope) {
        if (!query.locking().isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
        }
        List<OutputColumn> columns = new ArrayList<>();
        for (SqlType.Field field : body.listResultFields()) {
            columns.add(new OutputColumn(
                    field.name(), new BoundExpression.OutputReference(queryId, columns.size(), field.type())));
        }
        ExpressionAnalyzer expressions =
                new ExpressionAnalyzer(analyzer, new Scope(outerScope, List.of(), columns), "ORDER BY");
        List<BoundQuery.SortKey> order = new ArrayList<>();
        for (SortKey key : query.orderBy()) {
            int index = SelectAnalyzer.findNamedColumn(columns, key.expression(), "ORDER BY");
            order.add(
                    index < 0
                            ? expressions.analyzeSortKey(key)
                            : ExpressionAnalyzer.createSortKey(
                                    columns.get(index).value(), key));
        }
        return new OrderedBody(body, List.copyOf(order), List.of(), expressions.scope);
    }

    private BoundQuery.Values analyzeValues(Query.Values values, Scope scope) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, scope.createChild(), "VALUES");
        List<List<BoundExpression>> rows = values.rows().stream()
                .<List<BoundExpression>>map(row -> new ArrayList<>(expressions.analyzeExpanded(row)))
                .toList();
        checkRowLengths(rows);
        for (int i = 0; i < rows.getFirst().size(); i++) {
            int columnIndex = i;
            SqlType type = TypeCoercions.findCommonType(
                    rows.stream().map(row -> row.get(columnIndex).type()).toList(), "VALUES");
            rows.forEach(row ->
                    row.set(columnIndex, analyzer.coercions.coerce(row.get(columnIndex), type, CastContext.IMPLICIT)));
        }
        return new BoundQuery.Values(rows.stream().map(List::copyOf).toList());
    }

    static void checkRowLengths(List<? extends List<?>> rows) {
        if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
    }

    private BoundQuery.SetOperation analyzeSetOperation(
            Query.SetOperation operation, Scope scope, @Nullable Recursion recursion) {
        BoundQuery left =
                recursion == null ? analyzeUntyped(operation.left(), scope) : analyzeQuery(operation.left(), scope);
        BoundQuery right =
                analyzeUntyped(operation.right(), recursion == null ? scope : recursion.createScope(scope, left));
        List<SqlType.Field> leftFields = left.listResultFields();
        List<SqlType.Field> rightFields = right.listResultFields();
        String name = operation.operator().name();
        if (leftFields.size() != rightFields.size()) {
            throw SqlException.format(
                    SqlState.SYNTAX_ERROR, "each %s query must have the same number of columns", name);
        }
        List<SqlType> types = new ArrayList<>();
        for (SqlType.Field field : leftFields) {
            types.add(TypeCoercions.findCommonType(
                    List.of(field.type(), rightFields.get(types.size()).type()), name));
            if (!operation.isAll() || operation.operator() != Query.SetOperator.UNION) {
                ExpressionAnalyzer.checkComparable(types.getLast());
            }
        }
        BiFunction<Integer, BoundExpression, BoundExpression> cast =
                (index, value) -> analyzer.coercions.coerce(value, types.get(index), CastContext.IMPLICIT);
        return new BoundQuery.SetOperation(
                operation.operator(),
                operation.isAll(),
                prepareCasts(left, cast),
                prepareCasts(right, cast),
                List.copyOf(types));
    }

    /**
     * Checks that the consumer of query can apply cast to the column at each index, and returns query with cast applied to the
     * columns of type unknown.
     */
    static BoundQuery prepareCasts(BoundQuery query, BiFunction<Integer, BoundExpression, BoundExpression> cast) {
        BoundQuery typed = mapUnknowns(query, cast);
        List<SqlType.Field> fields = typed.listResultFields();
        for (int i = 0; i < fields.size(); i++) {
            var _ = cast.apply(
                    i, new BoundExpression.Placeholder(i, fields.get(i).type()));
        }
        return typed;
    }

    /** Gives the result columns without a type the type text. */
    private BoundQuery resolveUnknowns(BoundQuery query) {
        return mapUnknowns(query, (_, value) -> analyzer.coercions.resolveUnknown(value));
    }

    private static BoundQuery mapUnknowns(
            BoundQuery query, BiFunction<Integer, BoundExpression, BoundExpression> mapper) {
        if (!(query.body() instanceof BoundQuery.Select select)) {
            return query;
        }
        List<OutputColumn> columns = new ArrayList<>(select.columns().size());
        for (OutputColumn column : select.columns()) {
            columns.add(
                    column.value().type().isUnknown()
                            ? column.withValue(mapper.apply(columns.size(), column.value()))
                            : column);
        }
        return query.withBody(select.withColumns(List.copyOf(columns)));
    }
}
