package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.AggregateCall;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.Window;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logical producer of rows, for which {@link PhysicalPlanner} chooses operators. Sources compare by identity. */
public abstract sealed class LogicalPlan {

    /** The slots that each row sets. */
    public final BitSet outputs;

    /** The slots of other sources that it reads: those of an outer query or, if it is lateral, of an earlier item. */
    public final BitSet dependencies = new BitSet();

    /** Whether its own operation depends on the order of its input; see {@link OrderDependence}. */
    boolean isOrderSensitive;

    /** Whether it or a source below it is order-sensitive, so that two of its plans can return different rows. */
    boolean isPlanDependent;

    LogicalPlan(BitSet outputs, List<LogicalPlan> inputs, Collection<Scalar> expressions) {
        this.outputs = outputs;
        this.isPlanDependent = inputs.stream().anyMatch(input -> input.isPlanDependent);
        expressions.forEach(expression -> expression.collectSlots(dependencies));
        inputs.forEach(input -> dependencies.or(input.dependencies));
        inputs.forEach(input -> dependencies.andNot(input.outputs));
        dependencies.andNot(outputs);
    }

    /** Marks this source as order-sensitive if condition is true, and returns it. */
    public final LogicalPlan markOrderSensitiveIf(boolean condition) {
        isOrderSensitive |= condition;
        isPlanDependent |= condition;
        return this;
    }

    public static BitSet collectSlots(Collection<? extends Scalar> expressions) {
        BitSet slots = new BitSet();
        expressions.forEach(expression -> expression.collectSlots(slots));
        return slots;
    }

    public static int[] getIndexes(List<Scalar.Slot> slots) {
        return slots.stream().mapToInt(Scalar.Slot::getIndex).toArray();
    }

    public static BitSet unite(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.or(right);
        return result;
    }

    public static BitSet intersect(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.and(right);
        return result;
    }

    public static BitSet subtract(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.andNot(right);
        return result;
    }

    public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        List<T> result = new ArrayList<>(first);
        result.addAll(second);
        return result;
    }

    /** Returns the operands of condition if it is a conjunction, else condition itself. */
    public static List<Scalar> splitConjuncts(Scalar condition) {
        if (!SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.AND)) {
            return List.of(condition);
        }
        return condition.getOperands().stream()
                .flatMap(operand -> splitConjuncts(operand).stream())
                .toList();
    }

    /** Returns the rows for which all conditions are true. */
    public LogicalPlan filter(List<Scalar> conditions) {
        return conditions.isEmpty() ? this : InnerJoin.create(List.of(this), conditions);
    }

    /** The rows of a table. Its columns are in consecutive slots, followed by the row's key. */
    public static final class TableRows extends LogicalPlan {
        public final Table table;
        public final String alias;
        public final int firstSlot;
        public final List<NamedValue> columns;

        /** Whether the rows are candidates of SKIP LOCKED, which stay out of the read set. */
        public boolean isSkipLocked;

        /** The conditions of row security, which precede every filter that could reveal a row. */
        public List<Scalar> policyConditions = List.of();

        /** The same rows without policyConditions, once they have been planned. */
        @Nullable
        TableRows unrestrictedRows;

        /** For the rows of one layout of a partitioned table, the slot of the partition to read. Otherwise -1. */
        final int leafSlot;

        @Nullable
        TableStatistics statistics;

        /** For a partitioned table that has been planned, the rows of each of its layouts. */
        @Nullable
        List<TableRows> layoutRows;

        public TableRows(Table table, String alias, PlanningContext context) {
            this(table, alias, context.budget.allocateSlots(table.columns().size() + 1), -1);
            this.statistics = context.statisticsSource == null ? null : context.statisticsSource.apply(table);
            if (statistics != null) {
                context.selectivities.addTable(this, statistics);
            }
        }

        TableRows(Table table, String alias, int firstSlot, int leafSlot) {
            super(new BitSet(), List.of(), List.of());
            this.leafSlot = leafSlot;
            this.table = table;
            this.alias = alias;
            this.firstSlot = firstSlot;
            this.columns = NamedValue.createColumns(table, alias, firstSlot);
            outputs.set(firstSlot, getKeySlot() + 1);
        }

        /** Returns the system column ctid. */
        public Scalar getRowKey() {
            return new Scalar.Slot(Types.TID, getKeySlot(), alias + ".ctid");
        }

        /** Returns the cost of reading all rows. A small table may have grown since it was sampled. */
        double getScanCost() {
            return Math.max(PhysicalPlan.TABLE_ROW_COUNT, statistics == null ? 0 : (double) statistics.rowCount());
        }

        public int getKeySlot() {
            return firstSlot + table.columns().size();
        }
    }

    /** The combinations of the rows of inputs for which all conditions are true. */
    public static final class InnerJoin extends LogicalPlan {
        public final List<LogicalPlan> inputs;
        public final List<Scalar> conditions;

        private InnerJoin(List<LogicalPlan> inputs, List<Scalar> conditions) {
            super(
                    inputs.stream().map(input -> input.outputs).reduce(new BitSet(), LogicalPlan::unite),
                    inputs,
                    conditions);
            this.inputs = inputs;
            this.conditions = conditions;
        }

        public static InnerJoin create(List<LogicalPlan> inputs, List<Scalar> conditions) {
            List<LogicalPlan> allInputs = new ArrayList<>();
            List<Scalar> allConditions = new ArrayList<>();
            for (LogicalPlan input : inputs) {
                if (input instanceof InnerJoin join) {
                    allInputs.addAll(join.inputs);
                    allConditions.addAll(join.conditions);
                } else {
                    allInputs.add(input);
                }
            }
            allConditions.addAll(conditions);
            return new InnerJoin(allInputs, allConditions);
        }
    }

    /** A left join, or a full join if isFull. */
    public static final class OuterJoin extends LogicalPlan {
        public final LogicalPlan left;
        public final LogicalPlan right;
        public final List<Scalar> conditions;
        final boolean isFull;

        public OuterJoin(LogicalPlan left, LogicalPlan right, List<Scalar> conditions, boolean isFull) {
            super(unite(left.outputs, right.outputs), List.of(left, right), conditions);
            this.left = left;
            this.right = right;
            this.conditions = conditions;
            this.isFull = isFull;
        }
    }

    /** The rows of input, with expressions computed into slots. */
    public static final class Projection extends LogicalPlan {
        public final LogicalPlan input;
        public final List<Scalar.Slot> slots;
        public final List<Scalar> expressions;

        public Projection(LogicalPlan input, List<Scalar.Slot> slots, List<Scalar> expressions) {
            super(unite(input.outputs, collectSlots(slots)), List.of(input), expressions);
            this.input = input;
            this.slots = slots;
            this.expressions = expressions;
        }
    }

    /** The rows of left and right, which both compute slots; without duplicates unless isAll. */
    public static final class Union extends LogicalPlan {
        final LogicalPlan left;
        final LogicalPlan right;
        final List<Scalar.Slot> slots;
        final boolean isAll;

        public Union(LogicalPlan left, LogicalPlan right, List<Scalar.Slot> slots, boolean isAll) {
            super(collectSlots(slots), List.of(left, right), List.of());
            this.left = left;
            this.right = right;
            this.slots = slots;
            this.isAll = isAll;
            markOrderSensitiveIf(!isAll && OrderDependence.hasInexactKey(slots));
        }
    }

    /** The groups of input. groupSlots are the slots of input that a group keeps from its first row. */
    public static final class Grouping extends LogicalPlan {
        final LogicalPlan input;
        final List<Scalar> keys;
        final BitSet groupSlots;
        final List<AggregateCall> calls;

        public Grouping(LogicalPlan input, List<Scalar> keys, BitSet groupSlots, List<AggregateCall> calls) {
            super(
                    (BitSet) groupSlots.clone(),
                    List.of(input),
                    concatenate(
                            keys,
                            calls.stream()
                                    .flatMap(call -> call.getExpressions().stream())
                                    .toList()));
            this.input = input;
            this.keys = keys;
            this.groupSlots = groupSlots;
            markOrderSensitiveIf(
                    OrderDependence.hasInexactKey(keys) || calls.stream().anyMatch(OrderDependence::isOrderSensitive));
            this.calls = calls;
            calls.forEach(call -> outputs.set(call.slot()));
        }
    }

    /** The rows of input in the order of keys. The consumer reads only keptSlots, and at most limit plus offset rows. */
    public static final class Sorted extends LogicalPlan {
        final LogicalPlan input;
        final List<Ordering> keys;
        final Scalar limit;
        final Scalar offset;

        /** Whether the consumer probably stops early. */
        final boolean isLimited;

        public Sorted(
                LogicalPlan input,
                List<Ordering> keys,
                BitSet keptSlots,
                Scalar limit,
                Scalar offset,
                boolean isLimited) {
            super(
                    intersect(keptSlots, input.outputs),
                    List.of(input),
                    keys.stream().map(Ordering::expression).toList());
            this.input = input;
            this.keys = keys;
            this.limit = limit;
            this.offset = offset;
            this.isLimited = isLimited;
        }
    }

    /** The rows of input with the results of calls, which share a window and evaluate expressions. Only keptSlots of input remain. */
    public static final class Windowed extends LogicalPlan {
        final LogicalPlan input;
        final List<Ordering> partition;
        final List<Ordering> order;
        final List<Window.WindowCall> calls;

        public Windowed(
                LogicalPlan input,
                BitSet keptSlots,
                List<Ordering> partition,
                List<Ordering> order,
                List<Window.WindowCall> calls,
                List<Scalar> expressions) {
            super(intersect(keptSlots, input.outputs), List.of(input), expressions);
            this.input = input;
            this.partition = partition;
            this.order = order;
            markOrderSensitiveIf(OrderDependence.isOrderSensitive(input, concatenate(partition, order), calls));
            this.calls = calls;
            calls.forEach(call -> outputs.set(call.slot()));
        }
    }

    /** A source whose operators are already chosen, so that only its pushdown can pass a condition into it. */
    public static final class Planned extends LogicalPlan {
        public static final LogicalPlan SINGLE_ROW = new Planned(
                new PhysicalPlan(Operators.ValuesScan.SINGLE_ROW, 1, 0, true, true), new BitSet(), new BitSet());

        final PhysicalPlan plan;

        /** Set if rows that a condition rejects must not reach the side effects in plan. */
        public @Nullable FilterPushdown pushdown;

        /** The slots that the projection under pushdown computes only as results, until an item of FROM takes them over. */
        public final BitSet resultSlots = new BitSet();

        public Planned(PhysicalPlan plan, BitSet outputs, BitSet dependencies) {
            super(outputs, List.of(), List.of());
            this.plan = plan;
            this.dependencies.or(subtract(dependencies, outputs));
        }

        /** Creates the source of plan, which consumes input, evaluates expressions and also sets addedSlots. */
        public Planned(PhysicalPlan plan, LogicalPlan input, Collection<Scalar> expressions, BitSet addedSlots) {
            super(unite(input.outputs, addedSlots), List.of(input), expressions);
            this.plan = plan;
        }
    }
}
