package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;

/** Removes a left join on a unique key of a table whose columns only the join's own conditions read. */
public final class UnusedJoins {
    private UnusedJoins() {}

    /** Call it when the conditions of join have been compiled. Until join is planned, they do not count as references. */
    public static void registerJoin(LogicalPlan.OuterJoin join, PlanningContext context) {
        if (isRemovable(join)) {
            context.referencedSlots.andNot(join.right.outputs);
        }
    }

    /** Returns whether the left side can stand for join. */
    static boolean tryRemoveJoin(LogicalPlan.OuterJoin join, PlanningContext context) {
        if (!isRemovable(join)) {
            return false;
        }
        if (!context.referencedSlots.intersects(join.right.outputs)) {
            return true;
        }
        context.referencedSlots.or(LogicalPlan.collectSlots(join.conditions));
        return false;
    }

    private static boolean isRemovable(LogicalPlan.OuterJoin join) {
        return !join.isFull
                && join.right instanceof LogicalPlan.TableRows rows
                && rows.statistics != null
                && join.conditions.stream()
                        .noneMatch(condition -> condition.isVolatile() || JoinPlanner.hasSubquery(condition))
                && rows.table.indexes().stream()
                        .anyMatch(index -> index.isUnique()
                                && index.isReadable()
                                && index.getExpressions().isEmpty()
                                && index.getColumnIds().stream()
                                        .allMatch(id -> isEquated(
                                                rows.columns
                                                        .get(rows.table.getColumnIndex(id))
                                                        .value(),
                                                join)));
    }

    private static boolean isEquated(Scalar column, LogicalPlan.OuterJoin join) {
        return join.conditions.stream()
                .map(condition -> Comparison.find(condition, column::equals))
                .anyMatch(comparison -> comparison != null
                        && comparison.operator().equals("=")
                        && !PhysicalPlanner.reads(comparison.value(), join.right.outputs));
    }
}
