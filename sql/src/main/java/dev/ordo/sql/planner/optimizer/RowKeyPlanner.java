package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.operator.RowKeyLookup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans {@code ctid = value}, {@code ctid = ANY (array)} and {@code ctid IN (query)} as lookups. */
record RowKeyPlanner(PlanningContext context, LogicalPlan.TableRows source) {
    private static final double LIST_SIZE = 10;

    /** Returns null if required has no such filter. */
    @Nullable
    PhysicalPlan tryPlan(RequiredProperties required) {
        if (source.isSkipLocked || source.leafSlot >= 0) {
            return null; // Only a TableScan can pass over locked rows, or stand for several partitions.
        }
        for (Scalar filter : required.filters()) {
            Scalar keys = filter.isVolatile() || !filter.getSlots().get(source.getKeySlot()) ? null : findKeys(filter);
            if (keys != null && !PhysicalPlanner.reads(keys, source.outputs)) {
                List<Scalar> remaining = new ArrayList<>(required.filters());
                remaining.remove(filter);
                boolean isSingleRow = filter instanceof Call;
                double rowCount = isSingleRow ? 1 : LIST_SIZE;
                return new PhysicalPlan(
                                new RowKeyLookup(context.getLayout(source.table), keys, source.firstSlot),
                                rowCount,
                                rowCount,
                                false,
                                isSingleRow)
                        .filter(remaining);
            }
        }
        return null;
    }

    private @Nullable Scalar findKeys(Scalar filter) {
        Scalar test = context.semiJoins.containsKey(filter)
                ? context.semiJoins.get(filter).membership().get()
                : filter;
        if (test instanceof Quantified membership && membership.isMembershipTest() && !membership.isRow()) {
            return test.getOperand(0).equals(source.getRowKey()) ? test.getOperand(1) : null;
        }
        int index = test instanceof Call call && call.getName().equals("=")
                ? test.getOperands().indexOf(source.getRowKey())
                : -1;
        return index < 0 ? null : test.getOperand(1 - index);
    }
}
