package dev.ordo.sql.executor.plan;

import com.google.common.collect.Sets;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.operator.AdaptiveLookup;
import dev.ordo.sql.executor.operator.AdaptiveOperator;
import dev.ordo.sql.executor.operator.Aggregate;
import dev.ordo.sql.executor.operator.CommonTables;
import dev.ordo.sql.executor.operator.Distinct;
import dev.ordo.sql.executor.operator.HashLookup;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.Merge;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.NestedLoop;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ProjectSet;
import dev.ordo.sql.executor.operator.Ranking;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.partition.LeafScan;
import dev.ordo.sql.executor.partition.PartitionScan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What replay has to know about a plan before it runs.
 *
 * @param planningStepCount the steps that the planner took
 * @param deniedConstruct a part of the plan that is outside the replayable subset, or null if there is none
 */
public record ReplayProfile(int planningStepCount, @Nullable String deniedConstruct) {
    /** The allow-list. Each of these charges for the rows that it produces, or evaluates an expression for each. */
    private static final Set<Class<? extends Operator>> REPLAYABLE_OPERATORS = Set.of(
            TableScan.class,
            PartitionScan.class,
            LeafScan.class,
            Operators.ValuesScan.class,
            Operators.ListScan.class,
            Operators.Filter.class,
            Operators.Gate.class,
            Operators.Project.class,
            Operators.Limit.class,
            Operators.Append.class,
            Distinct.class,
            Operators.SetFilter.class,
            ProjectSet.class,
            NestedLoop.class,
            HashLookup.class,
            Sort.class,
            Ranking.class,
            AdaptiveOperator.class,
            AdaptiveLookup.class,
            Aggregate.class,
            LockRows.class,
            CommonTables.With.class,
            CommonTables.Scan.class,
            CommonTables.Recursion.class,
            Modifications.Insert.class,
            Modifications.Update.class,
            Modifications.Delete.class,
            Merge.class,
            Modifications.StatementTriggers.class);

    /** Returns the description of an operator under root or subqueries that is not replayable, or null. */
    public static @Nullable String findDeniedOperator(Operator root, List<Subquery> subqueries) {
        Deque<Operator> pending = new ArrayDeque<>(List.of(root));
        subqueries.forEach(subquery -> pending.add(subquery.getInput()));
        Set<Operator> visited = Sets.newIdentityHashSet();
        while (!pending.isEmpty()) {
            Operator operator = pending.remove();
            if (!REPLAYABLE_OPERATORS.contains(operator.getClass())) {
                return operator instanceof Operators.VirtualScan scan
                        ? "the system relation " + scan.name()
                        : "the plan node " + operator.getClass().getSimpleName();
            }
            operator.getInputs().stream().filter(visited::add).forEach(pending::add);
        }
        return null;
    }
}
