package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Compiles the bound expressions of one query level into scalars. */
final class ExpressionCompiler {
    private static final int MAX_EXPRESSION_SIZE = 1_000_000;

    final CompilerContext context;
    final RangeScope scope;
    private final ScalarFactory scalars;

    /** Whether a condition of WHERE, ON or a policy is being compiled. */
    boolean isInCondition;

    /** The values of the placeholders in the comparisons that are being compiled. */
    private List<Scalar> placeholderValues = List.of();

    ExpressionCompiler(CompilerContext context, RangeScope scope) {
        this.context = context;
        this.scope = scope;
        this.scalars = context.scalars;
    }

    Scalar compile(BoundExpression expression) {
        if (expression instanceof BoundExpression.ColumnReference
                || expression instanceof BoundExpression.Placeholder) {
            context.budget.chargeReference();
            return compileNode(expression);
        }
        if (expression instanceof BoundExpression.Cast || expression instanceof BoundExpression.Constant) {
            // A value of a row type depends on the columns that the relation has.
            context.isImmutable &= expression.type().findRelationOid() == 0
                    || (expression instanceof BoundExpression.Cast cast && cast.context() != CastContext.EXPLICIT);
        }
        // An implicit cast is no level of the statement's text, whose nesting the limit of the depth describes.
        int levelCount =
                expression instanceof BoundExpression.Cast cast && cast.context() != CastContext.EXPLICIT ? 0 : 1;
        Scalar value = context.budget.descend(levelCount, () -> compileNode(expression));
        if (value.getSize() > MAX_EXPRESSION_SIZE) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "expression exceeds maxNodeCount=" + MAX_EXPRESSION_SIZE);
        }
        return value;
    }

    List<Scalar> compileAll(List<? extends BoundExpression> expressions) {
        List<Scalar> values = new ArrayList<>(expressions.size());
        for (BoundExpression expression : expressions) {
            values.add(compile(expression));
        }
        return values;
    }

    @Nullable
    Scalar compileOptional(@Nullable BoundExpression expression) {
        return expression == null ? null : compile(expression);
    }

    /** Returns the conjuncts of a condition, which may be absent, for which null and false have the same effect. */
    List<Scalar> compileConjuncts(@Nullable BoundExpression condition) {
        return switch (condition) {
            case null -> List.of();
            case BoundExpression.And and ->
                EvaluationOrder.orderConjuncts(
                        and.operands().stream()
                                .flatMap(operand -> compileConjuncts(operand).stream())
                                .toList(),
                        context);
            case BoundExpression.SubqueryComparison test ->
                LogicalPlan.splitConjuncts(SubqueryCompiler.compileComparison(this, test, true));
            default -> {
                isInCondition = true;
                Scalar value = compile(condition);
                isInCondition = false;
                yield LogicalPlan.splitConjuncts(value);
            }
        };
    }

    Ordering compileSortKey(BoundQuery.SortKey key) {
        return new Ordering(compile(key.value()), key.isDescending(), key.isNullsFirst());
    }

    /** Compiles a SELECT or RETURNING list. A result that copies a column keeps its origin. */
    List<NamedValue> compileColumns(List<OutputColumn> columns) {
        List<NamedValue> values = new ArrayList<>(columns.size());
        for (OutputColumn column : columns) {
            Scalar value = compile(column.value());
            BoundExpression copied = column.value();
            while (copied instanceof BoundExpression.Cast cast && cast.context() == CastContext.IMPLICIT) {
                copied = cast.operand();
            }
            values.add(
                    copied instanceof BoundExpression.ColumnReference reference
                                    && reference.columnId() != BoundExpression.ColumnReference.ROW_KEY_COLUMN_ID
                                    && value instanceof Scalar.Slot
                            ? scope.getColumn(reference.rangeId(), reference.columnId())
                                    .withName(column.name())
                                    .withValue(value)
                            : new NamedValue(column.name(), value));
        }
        return values;
    }

    /** Runs action with values for the placeholders. */
    <T> T withPlaceholders(List<Scalar> values, Supplier<T> action) {
        List<Scalar> outerValues = placeholderValues;
        placeholderValues = values;
        T result = action.get();
        placeholderValues = outerValues;
        return result;
    }

    /** Compiles the operator of a construct that evaluates its operands itself, so it is not folded. */
    Call compileComparison(BoundExpression.Call comparison) {
        return new CallCompiler(this).compileInvocation(comparison).toCall();
    }

    private Scalar compileNode(BoundExpression expression) {
        return switch (expression) {
            case BoundExpression.Constant constant -> compileConstant(constant);
            case BoundExpression.Parameter parameter -> new Scalar.Parameter(parameter.type(), parameter.index());
            case BoundExpression.ColumnReference column
            when column.columnId() == BoundExpression.ColumnReference.TABLE_OID_COLUMN_ID ->
                context.readTableOid(getTableRows(column));
            case BoundExpression.ColumnReference column
            when column.columnId() == BoundExpression.ColumnReference.ROW_KEY_COLUMN_ID ->
                context.readColumn(new NamedValue("ctid", getTableRows(column).getRowKey()));
            case BoundExpression.ColumnReference column ->
                context.readColumn(scope.getColumn(column.rangeId(), column.columnId()));
            case BoundExpression.WholeRow row -> compileWholeRow(row);
            case BoundExpression.OutputReference output ->
                context.readColumn(scope.getColumn(output.queryId(), output.index() + 1));
            case BoundExpression.Placeholder placeholder -> placeholderValues.get(placeholder.index());
            case BoundExpression.Let let -> compileLet(let);
            case BoundExpression.Cast cast -> scalars.createCast(compile(cast.operand()), cast.type(), cast.context());
            case BoundExpression.Call _, BoundExpression.RoutineCall _ ->
                new CallCompiler(this).compileCall(expression);
            case BoundExpression.Aggregate aggregate ->
                scope.getBlock(aggregate.queryId())
                        .addAggregate(new CallCompiler(this)
                                .compileAggregate(
                                        aggregate.call(),
                                        aggregate.isDistinct(),
                                        aggregate.orderBy(),
                                        aggregate.filter()));
            case BoundExpression.Grouping _ -> createInteger(0); // Grouping sets have replaced it.
            case BoundExpression.GroupingSets _ -> throw new IllegalArgumentException("grouping sets outside GROUP BY");
            case BoundExpression.WindowCall call ->
                requireNonNull(scope.block).windows.compileCall(this, call);
            case BoundExpression.And and -> SpecialFormExpression.createAnd(compileAll(and.operands()));
            case BoundExpression.Or or -> SpecialFormExpression.createOr(compileAll(or.operands()));
            case BoundExpression.Not not -> SpecialFormExpression.createNot(compile(not.operand()));
            case BoundExpression.NullTest test ->
                SpecialFormExpression.createNullTest(compile(test.operand()), test.isNegated());
            case BoundExpression.PresenceTest test -> SpecialFormExpression.createPresenceTest(compile(test.operand()));
            case BoundExpression.BooleanTest test ->
                SpecialFormExpression.createBooleanTest(compile(test.operand()), test.expected());
            case BoundExpression.DistinctTest test ->
                SpecialFormExpression.createDistinctTest(compileComparison(test.equality()));
            case BoundExpression.RowComparison comparison -> compileRowComparison(comparison);
            case BoundExpression.ArrayComparison test -> {
                Call comparison = compileComparison(test.comparison());
                yield new Quantified(
                        comparison.getOperand(0),
                        compile(test.array()),
                        List.of(comparison),
                        false,
                        test.isAll(),
                        context.allocateState());
            }
            case BoundExpression.SubqueryComparison test -> SubqueryCompiler.compileComparison(this, test, false);
            case BoundExpression.Subquery subquery -> SubqueryCompiler.compileValue(this, subquery);
            case BoundExpression.Case choice ->
                choice.operand() == null
                        ? compileCase(choice)
                        : scalars.share(
                                compile(choice.operand()),
                                operand -> withPlaceholders(List.of(operand), () -> compileCase(choice)));
            case BoundExpression.Coalesce coalesce ->
                SpecialFormExpression.createCoalesce(coalesce.type(), compileAll(coalesce.operands()));
            case BoundExpression.Extremum extremum ->
                SpecialFormExpression.createExtremum(
                        extremum.type(), compileAll(extremum.operands()), extremum.isGreatest());
            case BoundExpression.NullIf nullIf -> compileNullIf(nullIf);
            case BoundExpression.ArrayConstructor array ->
                scalars.createArray(array.type(), compileAll(array.elements()));
            case BoundExpression.Row row -> SpecialFormExpression.createList(row.type(), compileAll(row.fields()));
            case BoundExpression.FieldSelection selection ->
                SpecialFormExpression.createFieldSelection(compile(selection.operand()), selection.getFieldIndex());
            case BoundExpression.Subscript subscript ->
                compileSubscript(compile(subscript.operand()), compile(subscript.index()));
            case BoundExpression.Slice slice ->
                SpecialFormExpression.createSlice(
                        compile(slice.operand()),
                        slice.lower() == null ? createInteger(Integer.MIN_VALUE) : compile(slice.lower()),
                        slice.upper() == null ? createInteger(Integer.MAX_VALUE) : compile(slice.upper()));
            case BoundExpression.Default _ -> throw new IllegalArgumentException("DEFAULT outside an assignment");
        };
    }

    private LogicalPlan.TableRows getTableRows(BoundExpression.ColumnReference systemColumn) {
        LogicalPlan.TableRows rows = scope.getRange(systemColumn.rangeId()).table();
        if (rows == null) {
            throw SqlException.unsupported("ON CONFLICT DO UPDATE through a view that shows a system column");
        }
        return rows;
    }

    private Scalar compileConstant(BoundExpression.Constant constant) {
        if (context.isInDefinition()) {
            context.budget.chargeValue(constant.value());
        }

        return new Scalar.Constant(constant.type(), constant.value());
    }

    private static Scalar createInteger(long value) {
        return new Scalar.Constant(Types.INT4, value);
    }

    private Scalar compileWholeRow(BoundExpression.WholeRow wholeRow) {
        context.budget.denyReplay("a whole-row reference");
        CompiledRange range = scope.getRange(wholeRow.rangeId());
        range.columns().forEach(context::readColumn);
        // With ordinality, the row of a function has no row type that would follow the columns of the function's.
        Scalar row = wholeRow.type().fields().size() == range.columns().size()
                ? SpecialFormExpression.createList(wholeRow.type(), NamedValue.getValues(range.columns()))
                : ScalarFactory.createRow(range.columns());
        // The row is null where an outer join has extended it. The marker tells that apart from a row of nulls.
        Scalar marker = range.presenceMarker();
        return marker == null
                ? row
                : SpecialFormExpression.createNullGuard(context.readColumn(new NamedValue("", marker)), row);
    }

    /** As in PostgreSQL, each comparison evaluates a volatile operand again. */
    private Scalar compileLet(BoundExpression.Let let) {
        Scalar value = compile(let.value());
        UnaryOperator<Scalar> bodyBuilder =
                operand -> withPlaceholders(List.of(operand), () -> compileNode(let.body()));
        return value.isVolatile() ? bodyBuilder.apply(value) : scalars.share(value, bodyBuilder);
    }

    private Scalar compileRowComparison(BoundExpression.RowComparison rowComparison) {
        List<Call> comparisons = rowComparison.comparisons().stream()
                .map(this::compileComparison)
                .toList();
        return SpecialFormExpression.createRowComparison(
                comparisons.getFirst().getName(),
                comparisons,
                comparisons.stream()
                        .map(pair -> scalars.createOperator("=", pair.getOperand(0), pair.getOperand(1)))
                        .toList());
    }

    private Scalar compileCase(BoundExpression.Case choice) {
        List<Scalar> branches = new ArrayList<>();
        for (BoundExpression.WhenClause clause : choice.whenClauses()) {
            branches.add(compile(clause.condition()));
            branches.add(compile(clause.result()));
        }
        branches.add(compile(choice.elseResult()));
        return SpecialFormExpression.createCase(choice.type(), branches);
    }

    private Scalar compileNullIf(BoundExpression.NullIf nullIf) {
        if (nullIf.type().isSameAs(Types.DATE)
                && nullIf.equality().arguments().getFirst().type().isSameAs(Types.TIMESTAMP)) {
            return context.widenedDates.createDate(compileNullIf(nullIf.widen()));
        }
        Scalar value = compile(nullIf.value());
        Call equality = withPlaceholders(List.of(value), () -> compileComparison(nullIf.equality()));
        return SpecialFormExpression.createNullIf(
                value,
                nullIf.equality().arguments().getFirst() instanceof BoundExpression.Cast cast
                        ? Casts.resolve(value.getType(), cast.type(), cast.context())
                        : Cast.IDENTITY,
                equality);
    }

    private Scalar compileSubscript(Scalar operand, Scalar index) {
        if (operand.getType().isSameAs(Types.NAME)) {
            // A name is an array of characters that starts at 0.
            return scalars.createCall(
                    context.functions.resolveFunction("substr", List.of(Types.TEXT, Types.INT4, Types.INT4)),
                    List.of(operand, scalars.createOperator("+", index, createInteger(1)), createInteger(1)));
        }
        if (operand.getType().kind() == TypeKind.JSONB) {
            Scalar step = scalars.createCast(index, Types.TEXT, CastContext.ASSIGNMENT);
            return scalars.createOperator("#>", operand, scalars.createArray(Types.TEXT.arrayType(), List.of(step)));
        }
        return SpecialFormExpression.createSubscript(operand, index);
    }
}
