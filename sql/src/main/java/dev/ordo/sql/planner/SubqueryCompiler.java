package dev.ordo.sql.planner;

import com.google.common.base.Suppliers;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.MemoizedCondition;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.planner.optimizer.Comparison;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.planner.optimizer.SemiJoin;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Compiles and plans a query inside an expression. */
final class SubqueryCompiler {
    private final ExpressionCompiler expressions;
    private final CompilerContext context;

    /** With the scope that gives its ids their meaning, it identifies the value. */
    private final BoundExpression expression;

    private final List<MemoizedCondition> memoizedConditions = new ArrayList<>();
    private final CompiledQuery query;
    private final boolean isVolatile;

    private SubqueryCompiler(ExpressionCompiler expressions, BoundExpression expression, BoundQuery bound) {
        this.expressions = expressions;
        this.context = expressions.context;
        this.expression = expression;
        int volatileCount = context.volatileCount;
        this.query = context.volatileConditions.compileSubquery(
                expression instanceof BoundExpression.Subquery subquery
                        && subquery.kind() == BoundExpression.SubqueryKind.EXISTS,
                memoizedConditions,
                () -> context.queries.compile(bound, expressions.scope, QueryPosition.REPEATED));
        this.isVolatile = context.volatileCount != volatileCount;
        context.planDependentCount += context.isPlanDependent(query.source()) ? 1 : 0;
    }

    static Scalar compileValue(ExpressionCompiler expressions, BoundExpression.Subquery subquery) {
        boolean isExists = subquery.kind() == BoundExpression.SubqueryKind.EXISTS;
        SubqueryCompiler compiler = new SubqueryCompiler(
                expressions,
                subquery,
                isExists ? simplifyForExists(subquery.query(), expressions.context) : subquery.query());
        return switch (subquery.kind()) {
            case EXISTS -> compiler.createExists();
            case SCALAR -> compiler.createScalar(compiler.query.getValues().getFirst());
            case ROW -> compiler.createRow();
            case ARRAY ->
                compiler.create(
                        compiler.query.source(),
                        Subquery.Kind.LIST,
                        subquery.type(),
                        compiler.query.getValues().getFirst());
        };
    }

    /** @param isFilter whether null and false have the same effect */
    static Scalar compileComparison(
            ExpressionCompiler expressions, BoundExpression.SubqueryComparison test, boolean isFilter) {
        SubqueryCompiler compiler = new SubqueryCompiler(expressions, test, test.query());
        return test.quantifier() == BoundExpression.Quantifier.SINGLE_ROW
                ? compiler.compareWithRow(test)
                : compiler.compareWithRows(test, isFilter);
    }

    /** Removes a LIMIT, and a DISTINCT that would cause side effects, where they cannot change whether query has a row. */
    private static BoundQuery simplifyForExists(BoundQuery query, CompilerContext context) {
        if (query.offset() != null) {
            return query;
        }
        BoundExpression limit = query.limit() instanceof BoundExpression.Cast cast ? cast.operand() : query.limit();
        boolean isPositive = limit instanceof BoundExpression.Constant constant
                && constant.value() instanceof Long rowCount
                && rowCount > 0;
        BoundQuery.Body body = query.body() instanceof BoundQuery.Select select
                        && select.isDistinct()
                        && EvaluationOrder.mayDependOnOrder(select.columns(), context)
                ? select.withoutDistinct()
                : query.body();
        return new BoundQuery(
                query.id(),
                query.with(),
                body,
                query.orderBy(),
                isPositive ? null : query.limit(),
                null,
                query.locking());
    }

    private Scalar createExists() {
        Scalar exists = create(query.source(), Subquery.Kind.EXISTS, Types.BOOL, Sort.UNBOUNDED);
        if (query.source() instanceof LogicalPlan.InnerJoin join && !isVolatile) {
            BitSet invariantSlots = LogicalPlan.unite(join.outputs, context.commonTableSlots);
            List<Scalar> correlated = new ArrayList<>(join.conditions);
            List<Scalar> local = PhysicalPlanner.extract(
                    correlated, condition -> PhysicalPlanner.readsOnly(condition, invariantSlots));
            List<Call> equalities = new ArrayList<>();
            for (Scalar condition : correlated) {
                Comparison comparison =
                        Comparison.find(condition, operand -> !PhysicalPlanner.reads(operand, join.outputs));
                if (comparison == null
                        || !comparison.operator().equals("=")
                        || !PhysicalPlanner.readsOnly(comparison.value(), invariantSlots)) {
                    return exists;
                }
                equalities.add(context.scalars.createOperator("=", comparison.subject(), comparison.value()));
            }
            LogicalPlan source = LogicalPlan.InnerJoin.create(join.inputs, local);
            if (context.isPlanDependent(source) && !equalities.isEmpty()) {
                return createSinglePlanTest(source, equalities);
            }
            registerSemiJoin(exists, source, equalities);
        }
        return exists;
    }

    private Scalar compareWithRow(BoundExpression.SubqueryComparison test) {
        return context.scalars.share(
                createRow(),
                row -> expressions.withPlaceholders(
                        NamedValue.getValues(ScalarFactory.expandRecord(row)),
                        () -> expressions.compile(BoundExpression.RowComparison.create(test.comparisons()))));
    }

    private Scalar compareWithRows(BoundExpression.SubqueryComparison test, boolean isFilter) {
        List<Call> comparisons = expressions.withPlaceholders(
                query.getValues(),
                () -> test.comparisons().stream()
                        .map(expressions::compileComparison)
                        .toList());
        boolean isAll = test.quantifier() == BoundExpression.Quantifier.ALL;
        boolean isSemiJoin = isFilter
                && !isAll
                && !isVolatile
                && comparisons.stream()
                        .allMatch(comparison -> comparison.getName().equals("=") && !comparison.isVolatile());
        if (!isSemiJoin) {
            return createQuantified(query.source(), comparisons, isAll);
        }
        if (context.isPlanDependent(query.source())) {
            return createSinglePlanTest(query.source(), comparisons);
        }
        Scalar exists = create(
                query.source().filter(List.copyOf(comparisons)), Subquery.Kind.EXISTS, Types.BOOL, Sort.UNBOUNDED);
        registerSemiJoin(exists, query.source(), comparisons);
        return exists;
    }

    /**
     * Tests whether a row of source satisfies equalities, with one evaluation of source. A short result becomes a list, by which an
     * index can find the outer rows. Any other becomes a hash table, which can spill.
     */
    private Scalar createSinglePlanTest(LogicalPlan source, List<Call> equalities) {
        PhysicalPlan plan = context.planner.planUnordered(source);
        if (!plan.isCheaperThanScan()) {
            LogicalPlan rows = new LogicalPlan.Planned(plan, source, List.of(), new BitSet());
            return create(rows.filter(List.copyOf(equalities)), Subquery.Kind.EXISTS, Types.BOOL, Sort.UNBOUNDED);
        }
        Scalar membership = createQuantified(source, equalities, false);
        Scalar test = SpecialFormExpression.createBooleanTest(membership, true);
        context.semiJoins.put(test, new SemiJoin(() -> membership, () -> plan));
        return test;
    }

    private void registerSemiJoin(Scalar exists, LogicalPlan source, List<Call> equalities) {
        if (!equalities.isEmpty()) {
            context.semiJoins.put(
                    exists,
                    new SemiJoin(
                            Suppliers.memoize(() -> createQuantified(source, equalities, false)),
                            () -> context.planner.planUnordered(source)));
        }
    }

    /** Creates ANY or ALL of comparisons, one for each field, whose right operands are expressions on the rows of source. */
    private Scalar createQuantified(LogicalPlan source, List<Call> comparisons, boolean isAll) {
        Scalar list = create(source, Subquery.Kind.LIST, Types.ANYARRAY, collectOperands(comparisons, 1));
        return new Quantified(
                collectOperands(comparisons, 0),
                list,
                comparisons,
                comparisons.size() > 1,
                isAll,
                context.allocateState());
    }

    private static Scalar collectOperands(List<Call> comparisons, int side) {
        return comparisons.size() == 1
                ? comparisons.getFirst().getOperand(side)
                : ScalarFactory.createRow(comparisons.stream()
                        .map(comparison -> new NamedValue("", comparison.getOperand(side)))
                        .toList());
    }

    /** Returns the only row as a record. */
    private Scalar createRow() {
        return createScalar(ScalarFactory.createRow(query.columns()));
    }

    private Scalar createScalar(Scalar value) {
        return create(query.source(), Subquery.Kind.SCALAR, value.getType(), value);
    }

    private Scalar create(LogicalPlan source, Subquery.Kind kind, SqlType type, Scalar value) {
        BitSet outerSlots =
                LogicalPlan.unite(source.dependencies, LogicalPlan.subtract(value.getSlots(), source.outputs));
        boolean isCorrelated =
                !LogicalPlan.subtract(outerSlots, context.commonTableSlots).isEmpty();
        boolean isArray = expression instanceof BoundExpression.Subquery bound
                && bound.kind() == BoundExpression.SubqueryKind.ARRAY;
        context.planDependentCount += isArray && !context.catalog.hasVersion5Semantics() ? 1 : 0;
        Subquery subquery = new Subquery(
                kind,
                type,
                context.getSubqueryId(expressions.scope, expression),
                (isArray ? context.planner.plan(source) : context.planner.planUnordered(source)).operator(),
                value,
                outerSlots,
                isVolatile && isCorrelated,
                memoizedConditions,
                context.allocateState());
        context.subqueries.add(subquery);
        return subquery;
    }
}
