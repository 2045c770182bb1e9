package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.MemoizedCondition;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Gives a volatile condition one result for each row of its own tables: those whose columns it reads, or else all of its clause. The
 * planner tests it after all joins, where such a row can appear several times.
 */
public final class VolatileConditions {
    /** Where the clause being compiled is, within the innermost subquery of an expression or else the statement. */
    public enum Position {
        OUTERMOST,
        FROM_ITEM,
        /** Its rows are computed anew for each row of an earlier item. */
        LATERAL_ITEM
    }

    /** The tables whose rows identify a row of a source. */
    private static final class RowIdentity {
        final List<LogicalPlan.TableRows> tables = new ArrayList<>();
        final List<LogicalPlan.TableRows> nullableTables = new ArrayList<>();
        final BitSet dependencies = new BitSet();
        boolean isComplete = true;
        boolean isNarrowed;
    }

    private final PlanningContext context;
    private Position position = Position.OUTERMOST;
    private List<MemoizedCondition> conditions = new ArrayList<>();

    /** Receives those that belong to an uncorrelated item of FROM. */
    private List<MemoizedCondition> itemConditions = conditions;

    private int subqueryDepth;

    VolatileConditions(PlanningContext context) {
        this.context = context;
    }

    /** Runs action, which compiles an item of FROM at itemPosition. */
    public <T> T compileItem(Position itemPosition, Supplier<T> action) {
        Position outerPosition = position;
        position = outerPosition == Position.LATERAL_ITEM ? outerPosition : itemPosition;
        T result = action.get();
        position = outerPosition;
        return result;
    }

    /**
     * Runs action, which compiles the subquery of an expression, and adds the conditions that each run must reset to ownConditions.
     *
     * @param isExists whether its items of FROM keep their rows between runs, as in a semi-join
     */
    public <T> T compileSubquery(boolean isExists, List<MemoizedCondition> ownConditions, Supplier<T> action) {
        Position outerPosition = position;
        List<MemoizedCondition> outerConditions = conditions;
        List<MemoizedCondition> outerItemConditions = itemConditions;
        position = Position.OUTERMOST;
        conditions = ownConditions;
        itemConditions = isExists ? outerConditions : ownConditions;
        subqueryDepth++;
        T result = action.get();
        subqueryDepth--;
        position = outerPosition;
        conditions = outerConditions;
        itemConditions = outerItemConditions;
        return result;
    }

    /** Returns the rows of source for which all conjuncts are true. */
    public LogicalPlan filter(LogicalPlan source, List<Scalar> conjuncts) {
        if (context.catalog.hasVersion5Semantics()
                || position == Position.LATERAL_ITEM
                || !context.activeWorkingTableSlots.isEmpty()
                || conjuncts.stream().noneMatch(Scalar::isVolatile)) {
            return source.filter(conjuncts);
        }
        List<Scalar> filters =
                conjuncts.stream().map(conjunct -> memoize(conjunct, source)).toList();
        // Rows without keys, such as those of a function, are sampled in one run of their source.
        return position == Position.FROM_ITEM
                        && subqueryDepth == 0
                        && filters.stream()
                                .anyMatch(filter ->
                                        !(filter instanceof MemoizedCondition) && MemoizedCondition.isSample(filter))
                        && filters.stream().noneMatch(EvaluationOrder::hasSideEffects)
                        && !context.volatileSources.hasSideEffects(source)
                ? context.volatileSources.isolate(source.filter(filters))
                : source.filter(filters);
    }

    private Scalar memoize(Scalar conjunct, LogicalPlan source) {
        if (!conjunct.isVolatile()) {
            return conjunct;
        }
        BitSet slots = LogicalPlan.intersect(conjunct.getSlots(), source.outputs);
        RowIdentity identity = new RowIdentity();
        collectTables(source, slots.isEmpty() ? source.outputs : slots, false, identity);
        // A lateral item has other values for each row of the items that it reads.
        if (!identity.isComplete
                || identity.dependencies.intersects(source.outputs)
                || identity.tables.isEmpty()
                || (position == Position.OUTERMOST && !identity.isNarrowed)) {
            return conjunct;
        }
        MemoizedCondition condition = new MemoizedCondition(
                conjunct, readKeys(identity.tables), readKeys(identity.nullableTables), context.allocateState());
        boolean isUncorrelated = source.dependencies.isEmpty() && PhysicalPlanner.readsOnly(conjunct, source.outputs);
        (position == Position.FROM_ITEM && isUncorrelated ? itemConditions : conditions).add(condition);
        return condition;
    }

    /** Adds the tables of the smallest parts of source that compute slots to identity. */
    private static void collectTables(LogicalPlan source, BitSet slots, boolean isNullable, RowIdentity identity) {
        if (!source.outputs.intersects(slots)) {
            identity.isNarrowed = true;
            // An input without columns can still repeat the rows of a clause that the condition applies to as a whole.
            identity.isComplete &= !source.outputs.isEmpty();
            return;
        }
        switch (source) {
            case LogicalPlan.TableRows rows -> (isNullable ? identity.nullableTables : identity.tables).add(rows);
            case LogicalPlan.InnerJoin join ->
                join.inputs.forEach(input -> collectTables(input, slots, isNullable, identity));
            case LogicalPlan.OuterJoin join
            when !join.isFull -> {
                BitSet joinSlots = join.right.outputs.intersects(slots) ? join.outputs : slots;
                identity.dependencies.or(join.dependencies);
                collectTables(join.left, joinSlots, isNullable, identity);
                collectTables(join.right, joinSlots, true, identity);
            }
            case LogicalPlan.Projection projection -> {
                identity.dependencies.or(projection.dependencies);
                collectTables(projection.input, projection.outputs, isNullable, identity);
            }
            default -> identity.isComplete = false;
        }
    }

    private List<Scalar> readKeys(List<LogicalPlan.TableRows> tables) {
        tables.forEach(rows -> context.referencedSlots.set(rows.getKeySlot()));
        return tables.stream()
                .<Scalar>map(rows -> new Scalar.Slot(Types.BYTEA, rows.getKeySlot(), rows.alias))
                .toList();
    }
}
