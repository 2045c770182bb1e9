package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.Operators;
import java.util.List;

/**
 * An operator with estimates for one opening of it.
 *
 * @param isOrdered whether the rows have the order that was requested
 * @param isSingleRow whether it provably has at most one row
 * @param hasStatistics whether the estimates stem from statistics, and not only from fixed assumptions
 */
public record PhysicalPlan(
        Operator operator,
        double rowCount,
        double cost,
        boolean isOrdered,
        boolean isSingleRow,
        boolean hasStatistics) {
    /** The assumed size of every table. */
    static final double TABLE_ROW_COUNT = 10_000;

    public PhysicalPlan {
        rowCount = hasStatistics
                ? Math.clamp(rowCount, 1e-4, isSingleRow ? 1 : 1e15)
                : isSingleRow ? 1 : Math.clamp(rowCount, 2, 1e15);
        isOrdered |= isSingleRow;
    }

    public PhysicalPlan(Operator operator, double rowCount, double cost, boolean isOrdered, boolean isSingleRow) {
        this(operator, rowCount, cost, isOrdered, isSingleRow, false);
    }

    /** Creates the plan of an operator that computes about rowCount rows in no order. */
    public static PhysicalPlan create(Operator operator, double rowCount) {
        return new PhysicalPlan(operator, rowCount, rowCount, false, false);
    }

    /** Returns whether the plan has a LIMIT, or is expected to cost less than a scan of a table. */
    public boolean isCheaperThanScan() {
        Operator rows = operator;
        while (rows instanceof Operators.Project || rows instanceof Operators.Filter) {
            rows = rows.getInputs().getFirst();
        }
        return rows instanceof Operators.Limit || cost < TABLE_ROW_COUNT;
    }

    public PhysicalPlan withOperator(Operator newOperator) {
        return new PhysicalPlan(newOperator, rowCount, cost, isOrdered, isSingleRow, hasStatistics);
    }

    /** Returns a plan that can change to one of alternatives. Its consumer reads only slots. */
    PhysicalPlan withAlternatives(List<AdaptiveOperator.Alternative> alternatives, int[] slots) {
        return alternatives.isEmpty() ? this : withOperator(new AdaptiveOperator(operator, alternatives, slots));
    }

    PhysicalPlan withOrder(boolean newIsOrdered) {
        return new PhysicalPlan(operator, rowCount, cost, newIsOrdered, isSingleRow, hasStatistics);
    }

    PhysicalPlan filter(List<Scalar> conditions) {
        return new PhysicalPlan(
                Operators.Filter.create(operator, conditions),
                rowCount * estimateSelectivity(conditions),
                cost,
                isOrdered,
                isSingleRow,
                hasStatistics);
    }

    static double estimateSelectivity(List<Scalar> conditions) {
        double selectivity = 1;
        for (Scalar condition : conditions) {
            selectivity *= condition instanceof Call call && call.getName().equals("=") ? 0.01 : 0.4;
        }
        return selectivity;
    }
}
