package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Analyzes what has the syntax of a call: a scalar, aggregate, window or set-returning function, a special form, or a cast. */
final class CallAnalyzer {
    static final Set<String> SPECIAL_FORM_NAMES = Set.of("coalesce", "greatest", "least", "nullif");

    private final ExpressionAnalyzer expressions;
    private final Analyzer analyzer;
    private final TypeCoercions coercions;
    private final Expression.FunctionCall call;
    private final String name;
    private final CallResolver resolver;

    CallAnalyzer(ExpressionAnalyzer expressions, Expression.FunctionCall call) {
        this.expressions = expressions;
        this.analyzer = expressions.analyzer;
        this.coercions = analyzer.coercions;
        this.call = call;
        this.name = call.name().name();
        this.resolver = new CallResolver(expressions, call);
    }

    BoundExpression analyze() {
        if (call.isWithinGroup()) {
            return analyzeOrderedSet();
        }
        if (call.window() != null) {
            SelectState select =
                    getSelect(SelectState.Position::allowsWindows, SqlState.WINDOWING_ERROR, "window functions");
            select.hasWindowCall = true;
            return select.analyzeAt(
                    SelectState.Position.WINDOW_ARGUMENT, () -> select.windows.analyzeCall(expressions, call));
        }
        if (!resolver.hasRoutines() && analyzer.context.functions().isAggregate(name)) {
            return analyzeAggregate();
        }
        if (call.isStar()
                || call.isDistinct()
                || call.filter() != null
                || !call.orderBy().isEmpty()) {
            if (resolver.resolve(false).kind() == CallResolver.Kind.AGGREGATE) {
                return analyzeAggregate();
            }
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "aggregate syntax specified, but %s is not an aggregate function",
                    name);
        }
        BoundExpression specialForm = resolver.hasRoutines() ? null : analyzeSpecialForm();
        if (specialForm != null) {
            return specialForm;
        }
        CallResolver.Resolution resolution = resolver.resolve(false);
        if (resolution.kind() == CallResolver.Kind.AGGREGATE) {
            return analyzeAggregate();
        }
        if (resolution.kind() == CallResolver.Kind.SET_RETURNING) {
            getSelect(SelectState.Position::allowsSets, SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions")
                    .setCallCount++;
        }
        // Both spellings must be equal expressions, for GROUP BY and indexes.
        return name.equals("date") && resolution.call() instanceof BoundExpression.Call builtin
                ? coercions.coerce(builtin.arguments().getFirst(), Types.DATE, CastContext.EXPLICIT)
                : resolution.call();
    }

    private SelectState getSelect(Predicate<SelectState.Position> isAllowed, SqlState state, String kindName) {
        SelectState select = expressions.scope.select;
        if (select == null || !isAllowed.test(select.position)) {
            throw SqlException.format(
                    state,
                    "%s are not allowed in %s",
                    kindName,
                    select != null && select.position.isArgument()
                            ? "the arguments of an aggregate or window function"
                            : expressions.clauseName);
        }
        return select;
    }

    /** Analyzes the constructs that only look like calls, or returns null. */
    private @Nullable BoundExpression analyzeSpecialForm() {
        List<Expression> arguments = call.arguments();
        if (!arguments.isEmpty() && name.equals("coalesce")) {
            List<BoundExpression> values =
                    expressions.analyzeConditional("COALESCE", () -> expressions.analyzeAll(arguments));
            SqlType type = TypeCoercions.findCommonType(TypeCoercions.listTypes(values), "COALESCE");
            return new BoundExpression.Coalesce(coercions.coerceAll(values, type), type);
        }
        if (!arguments.isEmpty() && (name.equals("greatest") || name.equals("least"))) {
            List<BoundExpression> values = expressions.analyzeAll(arguments);
            SqlType type = TypeCoercions.findCommonType(TypeCoercions.listTypes(values), name.toUpperCase(Locale.ROOT));
            return new BoundExpression.Extremum(name.equals("greatest"), coercions.coerceAll(values, type), type);
        }
        if (arguments.size() == 2 && name.equals("nullif")) {
            List<BoundExpression> values = expressions.analyzeAll(arguments);
            return new ComparisonAnalyzer(expressions).createNullIf(values.get(0), values.get(1));
        }
        if (!arguments.isEmpty() && name.equals("grouping")) {
            return analyzeGrouping();
        }
        if (WindowAnalyzer.isWindowFunction(name)) {
            throw SqlException.format(SqlState.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", name);
        }
        return arguments.size() == 1 ? analyzeFunctionStyleCast(arguments.getFirst()) : null;
    }

    /** Analyzes {@code type(operand)}, which selects a field if operand has one of that name, or returns null. */
    private @Nullable BoundExpression analyzeFunctionStyleCast(Expression operand) {
        boolean isDateLiteral = name.equals("date")
                && operand instanceof Expression.StringLiteral
                && !analyzer.context.dialect().parsesDateArgumentAsTimestamp();
        SqlType type = Types.findByName(name);
        // No constructor of a range takes one argument.
        if (type == null
                || !(isDateLiteral
                        || type.kind() == TypeKind.RANGE
                        || analyzer.context.functions().getOverloads(name).isEmpty())) {
            return null;
        }
        BoundExpression argument = expressions.analyze(operand);
        int fieldIndex = Iterables.indexOf(
                argument.type().fields(), field -> field.name().equals(name));
        return fieldIndex < 0
                ? coercions.coerce(argument, type, CastContext.EXPLICIT)
                : BoundExpression.FieldSelection.of(argument, fieldIndex);
    }

    private BoundExpression analyzeAggregate() {
        AggregateParts parts = analyzeArguments(this::analyzeAggregateParts);
        SelectState owner =
                findOwner(RangeVariable.findReadIds(Arrays.asList(parts.call, parts.orderBy, parts.filter)));
        owner.hasAggregate = true;
        return new BoundExpression.Aggregate(owner.queryId, parts.call, call.isDistinct(), parts.orderBy, parts.filter);
    }

    private BoundExpression analyzeOrderedSet() {
        if (call.window() != null || WindowAnalyzer.isWindowFunction(name)) {
            throw SqlException.unsupported("WITHIN GROUP in a window function or a hypothetical-set aggregate");
        }
        List<BoundExpression> arguments =
                new ArrayList<>(analyzeArguments(() -> expressions.analyzeAll(call.arguments())));
        call.orderBy().forEach(key -> arguments.add(analyzeArguments(() -> expressions.analyze(key.expression()))));
        BoundExpression filter = call.filter() == null
                ? null
                : analyzeArguments(() -> expressions.analyzeCondition(requireNonNull(call.filter()), "FILTER"));
        ResolvedFunction function = resolver.resolveOrderedSet(arguments);
        List<BoundExpression> values = new ArrayList<>(coercions.coerceArguments(function, arguments));
        // The call holds a null in place of the sorted value, so that the tree has no second copy of it.
        BoundExpression value = values.removeLast();
        values.add(new BoundExpression.Constant(value.type(), null));
        SelectState owner = findOwner(RangeVariable.findReadIds(Arrays.asList(values, value, filter)));
        owner.hasAggregate = true;
        return new BoundExpression.Aggregate(
                owner.queryId,
                coercions.createCall(function, values),
                false,
                List.of(ExpressionAnalyzer.createSortKey(value, call.orderBy().getFirst())),
                filter);
    }

    private BoundExpression analyzeGrouping() {
        if (call.arguments().size() >= Integer.SIZE) {
            throw new SqlException(SqlState.TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
        }
        List<BoundExpression> keys = analyzeArguments(
                () -> call.arguments().stream().map(expressions::analyzeTyped).toList());
        SelectState owner = findOwner(RangeVariable.findReadIds(keys));
        owner.hasAggregate = true;
        return new BoundExpression.Grouping(owner.queryId, keys);
    }

    private <T> T analyzeArguments(Supplier<T> action) {
        SelectState select = expressions.scope.select;
        return select == null ? action.get() : select.analyzeAt(SelectState.Position.AGGREGATE_ARGUMENT, action);
    }

    /** An aggregate belongs to the innermost query whose columns it reads. readIds are those of its arguments. */
    private SelectState findOwner(BitSet readIds) {
        for (Scope scope = expressions.scope; scope != null; scope = scope.parent) {
            if (scope.select != null && readIds.get(scope.select.queryId)) {
                throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
            }
            if (RangeVariable.isAnyRead(scope.variables, readIds)) {
                if (scope.select != null && scope.select.position.allowsAggregates()) {
                    return scope.select;
                }
                if (scope.select != expressions.scope.select) {
                    throw new SqlException(
                            SqlState.GROUPING_ERROR,
                            "aggregate functions are not allowed in this clause of the query whose columns they read");
                }
                break;
            }
        }
        return getSelect(SelectState.Position::allowsAggregates, SqlState.GROUPING_ERROR, "aggregate functions");
    }

    private record AggregateParts(
            BoundExpression.Call call,
            List<BoundQuery.SortKey> orderBy,
            @Nullable BoundExpression filter) {}

    private AggregateParts analyzeAggregateParts() {
        BoundExpression.Call aggregate = resolver.resolveAggregate();
        List<BoundQuery.SortKey> order =
                call.orderBy().stream().map(expressions::analyzeSortKey).toList();
        if (call.isDistinct()) {
            aggregate.arguments().forEach(argument -> ExpressionAnalyzer.checkComparable(argument.type()));
            order = order.stream().map(key -> matchArgument(key, aggregate)).toList();
            if (!call.orderBy().stream().allMatch(key -> call.arguments().contains(key.expression()))
                    && !order.stream().allMatch(key -> aggregate.arguments().contains(key.value()))) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
        }
        return new AggregateParts(
                aggregate, order, call.filter() == null ? null : expressions.analyzeCondition(call.filter(), "FILTER"));
    }

    /** Returns key on the argument of aggregate that only casts it to another string type, so that the printed call is valid too. */
    private static BoundQuery.SortKey matchArgument(BoundQuery.SortKey key, BoundExpression.Call aggregate) {
        return aggregate.arguments().stream()
                .filter(argument -> argument instanceof BoundExpression.Cast cast
                        && cast.operand().equals(key.value())
                        && cast.type().equals(Types.TEXT)
                        && (cast.context() == CastContext.IMPLICIT
                                || key.value().type().kind() == TypeKind.TEXT))
                .findFirst()
                .map(argument -> new BoundQuery.SortKey(argument, key.isDescending(), key.isNullsFirst()))
                .orElse(key);
    }
}
