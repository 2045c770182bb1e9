package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Adaptive;
import dev.ordo.sql.executor.Call;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Operators;
import dev.ordo.sql.executor.Scalar;
import java.util.List;

/**
 * An operator with estimates for one opening of it. They come from fixed assumptions, not from statistics.
 *
 * @param isOrdered whether the rows have the order that was requested
 * @param isSingleRow whether it provably has at most one row
 */
record Plan(Operator operator, double rowCount, double cost, boolean isOrdered, boolean isSingleRow) {
    /** The assumed size of every table. */
    static final double TABLE_ROW_COUNT = 10_000;

    Plan {
        rowCount = isSingleRow ? 1 : Math.clamp(rowCount, 2, 1e15);
        isOrdered |= isSingleRow;
    }

    /** Creates the plan of an operator that computes about rowCount rows in no order. */
    static Plan create(Operator operator, double rowCount) {
        return new Plan(operator, rowCount, rowCount, false, false);
    }

    Plan withOperator(Operator newOperator) {
        return new Plan(newOperator, rowCount, cost, isOrdered, isSingleRow);
    }

    /** Returns a plan that can change to one of alternatives. Its consumer reads only slots. */
    Plan withAlternatives(List<Adaptive.Alternative> alternatives, int[] slots) {
        return alternatives.isEmpty() ? this : withOperator(new Adaptive(operator, alternatives, slots));
    }

    Plan withOrder(boolean newIsOrdered) {
        return new Plan(operator, rowCount, cost, newIsOrdered, isSingleRow);
    }

    Plan filter(List<Scalar> conditions) {
        return new Plan(
                Operators.Filter.create(operator, conditions),
                rowCount * estimateSelectivity(conditions),
                cost,
                isOrdered,
                isSingleRow);
    }

    static double estimateSelectivity(List<Scalar> conditions) {
        double selectivity = 1;
        for (Scalar condition : conditions) {
            selectivity *= condition instanceof Call call && call.getName().equals("=") ? 0.01 : 0.4;
        }
        return selectivity;
    }
}
