package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.BitStrings;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Analyzes the expressions of one clause. */
final class ExpressionAnalyzer {
    private static final BoundExpression UNTYPED_NULL = new BoundExpression.Constant(Types.UNKNOWN, null);

    final Analyzer analyzer;
    final Scope scope;
    final String clauseName;
    private final TypeCoercions coercions;
    private final NameResolver names;
    private final ComparisonAnalyzer comparisons;

    ExpressionAnalyzer(Analyzer analyzer, Scope scope, String clauseName) {
        this.analyzer = analyzer;
        this.scope = scope;
        this.clauseName = clauseName;
        this.coercions = analyzer.coercions;
        this.names = new NameResolver(analyzer, scope);
        this.comparisons = new ComparisonAnalyzer(this);
    }

    BoundExpression analyze(Expression expression) {
        return analyzer.budget.descend(1, () -> analyzeNode(expression));
    }

    List<BoundExpression> analyzeAll(List<Expression> expressions) {
        List<BoundExpression> values = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            values.add(analyze(expression));
        }
        return List.copyOf(values);
    }

    /** Analyzes a value that has to have a type. */
    BoundExpression analyzeTyped(Expression expression) {
        return coercions.resolveUnknown(analyze(expression));
    }

    BoundExpression analyzeCondition(Expression condition, String constructName) {
        return coercions.toArgument(analyze(condition), Types.BOOL, constructName);
    }

    /** Analyzes the condition of the clause, which may be absent. */
    @Nullable
    BoundExpression analyzeClause(@Nullable Expression condition) {
        return condition == null ? null : analyzeCondition(condition, clauseName);
    }

    BoundQuery.SortKey analyzeSortKey(SortKey key) {
        return createSortKey(analyzeTyped(key.expression()), key);
    }

    /** Returns the order by value in the direction of key. */
    static BoundQuery.SortKey createSortKey(BoundExpression value, SortKey key) {
        checkComparable(value.type());
        return new BoundQuery.SortKey(value, key.descending(), key.nullsFirst());
    }

    /** Raises 42883 if type has no order. */
    static void checkComparable(SqlType type) {
        if (!Values.isComparable(type)) {
            throw SqlException.format(
                    SqlState.UNDEFINED_FUNCTION,
                    "could not identify an equality operator for type %s",
                    type.displayName());
        }
    }

    private BoundExpression analyzeNode(Expression expression) {
        return switch (expression) {
            case Expression.NullLiteral _ -> UNTYPED_NULL;
            case Expression.BooleanLiteral literal -> new BoundExpression.Constant(Types.BOOL, literal.value());
            case Expression.IntegerLiteral(long value) ->
                new BoundExpression.Constant(value == (int) value ? Types.INT4 : Types.INT8, value);
            case Expression.NumericLiteral literal -> new Literals(analyzer).parseNumber(literal.text());
            case Expression.BitStringLiteral literal ->
                new BoundExpression.Constant(Types.BIT, BitStrings.parse(literal.text()));
            case Expression.StringLiteral literal -> new BoundExpression.Constant(Types.UNKNOWN, literal.value());
            case Expression.Parameter parameter -> analyzeParameter(parameter.number());
            case Expression.ColumnReference reference -> names.resolveColumn(reference);
            case Expression.Star star -> names.resolveStarValue(star);
            case Expression.Unary unary -> analyzeUnary(unary);
            case Expression.Binary binary -> comparisons.analyzeBinary(binary);
            case Expression.And and -> new BoundExpression.And(analyzeConditions(and.operands(), "AND"));
            case Expression.Or or -> new BoundExpression.Or(analyzeConditions(or.operands(), "OR"));
            case Expression.Not not -> new BoundExpression.Not(analyzeCondition(not.operand(), "NOT"));
            case Expression.IsNull test -> new BoundExpression.NullTest(analyze(test.operand()), test.negated());
            case Expression.IsBoolean test ->
                negateIf(
                        test.negated(),
                        new BoundExpression.BooleanTest(analyzeCondition(test.operand(), "IS"), test.value()));
            case Expression.IsDistinct test -> negateIf(test.negated(), comparisons.analyzeDistinctTest(test));
            case Expression.Between between -> negateIf(between.negated(), comparisons.analyzeBetween(between));
            case Expression.InList list -> negateIf(list.negated(), comparisons.analyzeInList(list));
            case Expression.QuantifiedArray test -> comparisons.analyzeQuantifiedArray(test);
            case Expression.QuantifiedSubquery test -> comparisons.analyzeQuantifiedSubquery(test);
            case Expression.Exists exists ->
                new BoundExpression.Subquery(
                        BoundExpression.SubqueryKind.EXISTS, analyzeSubquery(exists.query()), Types.BOOL);
            case Expression.ScalarSubquery subquery -> analyzeColumnSubquery(subquery.query(), false);
            case Expression.ArraySubquery subquery -> analyzeColumnSubquery(subquery.query(), true);
            case Expression.ArrayConstructor array -> new ArrayAnalyzer(this).analyzeConstructor(array, null);
            case Expression.Row row -> analyzeRow(row);
            case Expression.Subscript subscript -> new ArrayAnalyzer(this).analyzeSubscript(subscript);
            case Expression.Slice slice -> new ArrayAnalyzer(this).analyzeSlice(slice);
            case Expression.FieldSelection selection ->
                selection.field() == null ? analyze(selection.operand()) : selectField(selection, selection.field());
            case Expression.Cast cast -> analyzeCast(cast);
            case Expression.Case choice -> analyzeCase(choice);
            case Expression.FunctionCall call -> new CallAnalyzer(this, call).analyze();
            case Expression.GroupingSets _ -> throw new IllegalArgumentException("grouping sets outside GROUP BY");
            case Expression.Default _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
            case Expression.VariadicArgument _ ->
                throw SqlException.unsupported("a VARIADIC argument of a built-in function");
            case Expression.NamedArgument _ ->
                throw SqlException.unsupported("a named argument of a built-in function");
        };
    }

    private List<BoundExpression> analyzeConditions(List<Expression> conditions, String constructName) {
        List<BoundExpression> values = new ArrayList<>(conditions.size());
        for (Expression condition : conditions) {
            values.add(analyzeCondition(condition, constructName));
        }
        return List.copyOf(values);
    }

    private static BoundExpression negateIf(boolean isNegated, BoundExpression condition) {
        return isNegated ? new BoundExpression.Not(condition) : condition;
    }

    private BoundExpression analyzeParameter(int number) {
        if (number < 1 || number > analyzer.parameterTypes.size()) {
            throw SqlException.format(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", number);
        }
        return new BoundExpression.Parameter(number - 1, analyzer.parameterTypes.get(number - 1));
    }

    BoundQuery analyzeSubquery(Query query) {
        return analyzer.queries.analyzeQuery(query, scope);
    }

    private BoundExpression analyzeColumnSubquery(Query syntax, boolean isArray) {
        BoundQuery query = analyzeSubquery(syntax);
        List<SqlType.Field> fields = query.listResultFields();
        if (fields.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        SqlType type = fields.getFirst().type();
        if (isArray && type.isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return isArray
                ? new BoundExpression.Subquery(BoundExpression.SubqueryKind.ARRAY, query, type.arrayType())
                : new BoundExpression.Subquery(BoundExpression.SubqueryKind.SCALAR, query, type);
    }

    private BoundExpression analyzeRow(Expression.Row row) {
        List<OutputColumn> fields = new ArrayList<>();
        for (BoundExpression value : analyzeExpanded(row.fields())) {
            fields.add(new OutputColumn("f" + (fields.size() + 1), value));
        }
        return NameResolver.createRow(fields);
    }

    /** Returns whether expression stands for several values in a list: {@code name.*} or {@code (record).*}. */
    static boolean isExpanded(Expression expression) {
        return expression instanceof Expression.Star
                || (expression instanceof Expression.FieldSelection selection && selection.field() == null);
    }

    /** Analyzes a list of values, in which a star stands for its columns. */
    List<BoundExpression> analyzeExpanded(List<Expression> values) {
        return OutputColumn.listValues(analyzeItems(
                values.stream().map(value -> new SelectItem(value, "")).toList()));
    }

    /** Analyzes a SELECT or RETURNING list. */
    List<OutputColumn> analyzeItems(List<SelectItem> items) {
        List<OutputColumn> columns = new ArrayList<>();
        for (SelectItem item : items) {
            Expression expression = item.expression();
            if (isExpanded(expression)) {
                List<OutputColumn> expanded = expression instanceof Expression.Star star
                        ? names.expandStar(star)
                        : listFields((Expression.FieldSelection) expression);
                analyzer.chargeCopies(OutputColumn.listValues(expanded), 1);
                columns.addAll(expanded);
            } else {
                BoundExpression value = analyze(expression);
                columns.add(new OutputColumn(
                        item.alias() != null ? item.alias() : ColumnNames.deriveName(expression), value));
            }
        }
        return columns;
    }

    /** Returns the fields among which selection chooses. {@code (range).name} means {@code range.name} if that exists. */
    private List<OutputColumn> listFields(Expression.FieldSelection selection) {
        BoundExpression record = analyze(selection.operand());
        boolean isName = selection.operand() instanceof Expression.ColumnReference
                || selection.operand() instanceof Expression.Star;
        RangeVariable range = isName && record instanceof BoundExpression.WholeRow row
                ? scope.findVariable(variable -> variable.rangeId() == row.rangeId())
                : null;
        boolean selectsColumn = range != null
                && (range.table() == null || !analyzer.context.dialect().isLenient())
                && (selection.field() == null || range.listColumnNames().contains(selection.field()));
        return selectsColumn ? requireNonNull(range).columns() : NameResolver.expandRecord(record);
    }

    private BoundExpression selectField(Expression.FieldSelection selection, String fieldName) {
        OutputColumn field = Scope.findColumn(listFields(selection), Expression.ColumnReference.of(fieldName));
        if (field == null) {
            throw SqlException.format(
                    SqlState.UNDEFINED_COLUMN, "could not identify column \"%s\" in record data type", fieldName);
        }
        return field.value();
    }

    private BoundExpression analyzeUnary(Expression.Unary unary) {
        BoundExpression operand = analyze(unary.operand());
        return coercions.createCall(
                analyzer.context.functions().resolvePrefixOperator(unary.operator(), operand.type()), List.of(operand));
    }

    private BoundExpression analyzeCast(Expression.Cast cast) {
        Relation relation = analyzer.catalog.findRowType(cast.type(), analyzer.context.searchPath());
        SqlType type = relation != null ? RowTypes.getRowType(relation) : analyzer.resolveType(cast.type());
        if (cast.operand() instanceof Expression.ArrayConstructor array && type.isArray()) {
            return new ArrayAnalyzer(this).analyzeConstructor(array, type);
        }
        BoundExpression value = relation != null
                ? coercions.coerceRow(analyze(cast.operand()), type, CastContext.EXPLICIT)
                : coercions.coerce(analyze(cast.operand()), type, CastContext.EXPLICIT);
        // Unlike a row constructor, its cast is not compared field by field.
        return value instanceof BoundExpression.Row
                ? new BoundExpression.Cast(value, value.type(), CastContext.EXPLICIT)
                : value;
    }

    /** Returns the result of action, and refuses a set-returning call in it, because constructName evaluates it conditionally. */
    <T> T analyzeConditional(String constructName, Supplier<T> action) {
        SelectState select = scope.select;
        int setCallCount = select == null ? 0 : select.setCallCount;
        T result = action.get();
        if (select != null && select.setCallCount != setCallCount) {
            throw SqlException.format(
                    SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in %s", constructName);
        }
        return result;
    }

    private BoundExpression analyzeCase(Expression.Case choice) {
        return analyzeConditional("CASE", () -> {
            BoundExpression operand = choice.operand() == null ? null : analyzeTyped(choice.operand());
            if (operand instanceof BoundExpression.Row) {
                // Each comparison gives the literals among the fields their types.
                analyzer.chargeCopies(operand, choice.whenClauses().size() - 1);
                return analyzeBranches(choice, null, operand);
            }
            return analyzeBranches(
                    choice, operand, operand == null ? null : new BoundExpression.Placeholder(0, operand.type()));
        });
    }

    /** @param comparedValue null if the WHEN clauses have conditions instead of values */
    private BoundExpression analyzeBranches(
            Expression.Case choice, @Nullable BoundExpression operand, @Nullable BoundExpression comparedValue) {
        List<BoundExpression> conditions = new ArrayList<>();
        List<BoundExpression> results = new ArrayList<>();
        for (Expression.WhenClause clause : choice.whenClauses()) {
            conditions.add(
                    comparedValue == null
                            ? analyzeCondition(clause.condition(), "CASE/WHEN")
                            : comparisons.createBinary("=", comparedValue, analyze(clause.condition())));
            results.add(analyze(clause.result()));
        }
        // ELSE comes first in the choice of the type, as in PostgreSQL.
        results.addFirst(choice.elseResult() == null ? UNTYPED_NULL : analyze(choice.elseResult()));
        SqlType type = TypeCoercions.findCommonType(TypeCoercions.listTypes(results), "CASE");
        List<BoundExpression> coerced = coercions.coerceAll(results, type);
        return new BoundExpression.Case(
                operand,
                IntStream.range(0, conditions.size())
                        .mapToObj(i -> new BoundExpression.WhenClause(conditions.get(i), coerced.get(i + 1)))
                        .toList(),
                coerced.getFirst(),
                type);
    }
}
