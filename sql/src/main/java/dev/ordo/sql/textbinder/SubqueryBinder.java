package dev.ordo.sql.textbinder;

import com.google.common.base.Suppliers;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Binds and plans a query inside an expression. */
final class SubqueryBinder {
    private final Binder binder;
    private final Query syntax;
    private final SubqueryIdentities.NameContext nameContext;
    private final BoundQuery query;
    private final boolean isVolatile;

    SubqueryBinder(ExpressionBinder expressions, Query syntax) {
        this.binder = expressions.binder;
        this.syntax = syntax;
        this.nameContext = new SubqueryIdentities.NameContext(expressions.scope, binder.searchPath, binder.variables);
        int volatileCount = binder.volatileCount;
        this.query = binder.queries.bindQuery(syntax, expressions.scope).resolveUnknowns(binder);
        this.isVolatile = binder.volatileCount != volatileCount;
    }

    List<Scalar> getValues() {
        return query.getValues();
    }

    boolean isVolatile() {
        return isVolatile;
    }

    /** Removes a LIMIT that cannot change whether query has a row. */
    static Query dropLimit(Query query) {
        return query.limit() instanceof Expression.IntegerLiteral(long limit) && limit > 0 && query.offset() == null
                ? new Query(query.with(), query.body(), query.orderBy(), null, null, query.locking())
                : query;
    }

    /** Removes a DISTINCT that cannot change whether query has a row, but would cause the side effects of its select list. */
    static Query dropVolatileDistinct(Query query, Binder binder) {
        if (!(query.body() instanceof Query.Select select)
                || !select.isDistinct()
                || query.offset() != null
                || !EvaluationOrder.mayDependOnOrder(select.items(), binder)
                || binder.usesOldBehavior("EXISTS of distinct rows with side effects")) {
            return query;
        }
        Query.Select allRows = new Query.Select(
                false,
                List.of(),
                select.items(),
                select.from(),
                select.where(),
                select.groupBy(),
                select.having(),
                select.windows());
        return new Query(query.with(), allRows, query.orderBy(), query.limit(), null, query.locking());
    }

    Scalar createExists() {
        Scalar exists = create(Subquery.Kind.EXISTS, Types.BOOL, Sort.UNBOUNDED);
        if (query.source() instanceof LogicalPlan.InnerJoin join && !isVolatile) {
            BitSet invariantSlots = LogicalPlan.unite(join.outputs, binder.commonTableSlots);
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
                equalities.add(binder.coercions.createOperator("=", comparison.subject(), comparison.value()));
            }
            registerSemiJoin(exists, LogicalPlan.InnerJoin.create(join.inputs, local), equalities);
        }
        return exists;
    }

    /** Creates the filter that some row satisfies equalities, whose right operands are expressions on the columns. */
    Scalar createSemiJoin(List<Call> equalities) {
        Scalar exists = create(
                query.source().filter(List.copyOf(equalities)),
                Subquery.Kind.EXISTS,
                List.of(syntax, equalities),
                Types.BOOL,
                Sort.UNBOUNDED);
        registerSemiJoin(exists, query.source(), equalities);
        return exists;
    }

    private void registerSemiJoin(Scalar exists, LogicalPlan source, List<Call> equalities) {
        if (!equalities.isEmpty()) {
            binder.semiJoins.put(
                    exists,
                    new SemiJoin(
                            Suppliers.memoize(() -> createQuantified(source, equalities, false)),
                            () -> binder.planner.plan(source)));
        }
    }

    /** Creates ANY or ALL of comparisons, one for each field, whose right operands are expressions on the columns. */
    Scalar createQuantified(List<Call> comparisons, boolean isAll) {
        return createQuantified(query.source(), comparisons, isAll);
    }

    private Scalar createQuantified(LogicalPlan source, List<Call> comparisons, boolean isAll) {
        Scalar element = collectOperands(comparisons, 1);
        Scalar list = create(source, Subquery.Kind.LIST, syntax, Types.ANYARRAY, element);
        return new Quantified(
                collectOperands(comparisons, 0),
                list,
                comparisons,
                comparisons.size() > 1,
                isAll,
                binder.allocateState());
    }

    private static Scalar collectOperands(List<Call> comparisons, int side) {
        return comparisons.size() == 1
                ? comparisons.getFirst().getOperand(side)
                : ExpressionBinder.createRow(comparisons.stream()
                        .map(comparison -> new NamedValue("", comparison.getOperand(side)))
                        .toList());
    }

    Scalar createScalar() {
        return create(Subquery.Kind.SCALAR, getOnlyValue().getType(), getOnlyValue());
    }

    /** Returns the only row as a record. */
    Scalar createRow() {
        Scalar row = ExpressionBinder.createRow(query.columns());
        return create(Subquery.Kind.SCALAR, row.getType(), row);
    }

    Scalar createArray() {
        if (getOnlyValue().getType().isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return create(Subquery.Kind.LIST, getOnlyValue().getType().arrayType(), getOnlyValue());
    }

    private Scalar getOnlyValue() {
        if (query.columns().size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        return query.columns().getFirst().value();
    }

    private Scalar create(Subquery.Kind kind, SqlType type, Scalar value) {
        return create(query.source(), kind, syntax, type, value);
    }

    private Scalar create(LogicalPlan source, Subquery.Kind kind, Object identity, SqlType type, Scalar value) {
        BitSet outerSlots =
                LogicalPlan.unite(source.dependencies, LogicalPlan.subtract(value.getSlots(), source.outputs));
        boolean isCorrelated =
                !LogicalPlan.subtract(outerSlots, binder.commonTableSlots).isEmpty();
        Subquery subquery = new Subquery(
                kind,
                type,
                binder.subqueryIdentities.getIdentity(identity, syntax, outerSlots, nameContext),
                binder.planner.plan(source).operator(),
                value,
                outerSlots,
                isVolatile && isCorrelated,
                binder.allocateState());
        binder.subqueries.add(subquery);
        return subquery;
    }
}
