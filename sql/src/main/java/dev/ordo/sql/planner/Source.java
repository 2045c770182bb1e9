package dev.ordo.sql.planner;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.AggregateCall;
import dev.ordo.sql.executor.Construct;
import dev.ordo.sql.executor.Operators;
import dev.ordo.sql.executor.Ordering;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logical producer of rows, for which {@link SourcePlanner} chooses operators. Sources compare by identity. */
abstract sealed class Source {

    /** The slots that each row sets. */
    final BitSet outputs;

    /** The slots of other sources that it reads: those of an outer query or, if it is lateral, of an earlier item. */
    final BitSet dependencies = new BitSet();

    Source(BitSet outputs, List<Source> inputs, Collection<Scalar> expressions) {
        this.outputs = outputs;
        expressions.forEach(expression -> expression.collectSlots(dependencies));
        inputs.forEach(input -> dependencies.or(input.dependencies));
        inputs.forEach(input -> dependencies.andNot(input.outputs));
        dependencies.andNot(outputs);
    }

    static BitSet collectSlots(Collection<? extends Scalar> expressions) {
        BitSet slots = new BitSet();
        expressions.forEach(expression -> expression.collectSlots(slots));
        return slots;
    }

    static int[] getIndexes(List<Scalar.Slot> slots) {
        return slots.stream().mapToInt(Scalar.Slot::getIndex).toArray();
    }

    static BitSet unite(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.or(right);
        return result;
    }

    static BitSet intersect(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.and(right);
        return result;
    }

    static BitSet subtract(BitSet left, BitSet right) {
        BitSet result = (BitSet) left.clone();
        result.andNot(right);
        return result;
    }

    static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        List<T> result = new ArrayList<>(first);
        result.addAll(second);
        return result;
    }

    /** Returns the operands of condition if it is a conjunction, else condition itself. */
    static List<Scalar> splitConjuncts(Scalar condition) {
        if (!Construct.hasKind(condition, Construct.Kind.AND)) {
            return List.of(condition);
        }
        return condition.getOperands().stream()
                .flatMap(operand -> splitConjuncts(operand).stream())
                .toList();
    }

    /** Returns the rows for which all conditions are true. */
    Source filter(List<Scalar> conditions) {
        return conditions.isEmpty() ? this : InnerJoin.create(List.of(this), conditions);
    }

    /** The rows of a table. Its columns are in consecutive slots, followed by the row's key. */
    static final class TableRows extends Source {
        final Table table;
        final String alias;
        final int firstSlot;
        final List<NamedValue> columns;

        /** Whether the rows are candidates of SKIP LOCKED, which stay out of the read set. */
        boolean isSkipLocked;

        TableRows(Table table, String alias, Binder binder) {
            super(new BitSet(), List.of(), List.of());
            this.table = table;
            this.alias = alias;
            this.firstSlot = binder.allocateSlots(table.columns().size() + 1);
            this.columns = NamedValue.createColumns(table, alias, firstSlot);
            outputs.set(firstSlot, getKeySlot() + 1);
        }

        int getKeySlot() {
            return firstSlot + table.columns().size();
        }
    }

    /** The combinations of the rows of inputs for which all conditions are true. */
    static final class InnerJoin extends Source {
        final List<Source> inputs;
        final List<Scalar> conditions;

        private InnerJoin(List<Source> inputs, List<Scalar> conditions) {
            super(inputs.stream().map(input -> input.outputs).reduce(new BitSet(), Source::unite), inputs, conditions);
            this.inputs = inputs;
            this.conditions = conditions;
        }

        static InnerJoin create(List<Source> inputs, List<Scalar> conditions) {
            List<Source> allInputs = new ArrayList<>();
            List<Scalar> allConditions = new ArrayList<>();
            for (Source input : inputs) {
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
    static final class OuterJoin extends Source {
        final Source left;
        final Source right;
        final List<Scalar> conditions;
        final boolean isFull;

        OuterJoin(Source left, Source right, List<Scalar> conditions, boolean isFull) {
            super(unite(left.outputs, right.outputs), List.of(left, right), conditions);
            this.left = left;
            this.right = right;
            this.conditions = conditions;
            this.isFull = isFull;
        }
    }

    /** The rows of input, with expressions computed into slots. */
    static final class Projection extends Source {
        final Source input;
        final List<Scalar.Slot> slots;
        final List<Scalar> expressions;

        Projection(Source input, List<Scalar.Slot> slots, List<Scalar> expressions) {
            super(unite(input.outputs, collectSlots(slots)), List.of(input), expressions);
            this.input = input;
            this.slots = slots;
            this.expressions = expressions;
        }
    }

    /** The rows of left and right, which both compute slots; without duplicates unless isAll. */
    static final class Union extends Source {
        final Source left;
        final Source right;
        final List<Scalar.Slot> slots;
        final boolean isAll;

        Union(Source left, Source right, List<Scalar.Slot> slots, boolean isAll) {
            super(collectSlots(slots), List.of(left, right), List.of());
            this.left = left;
            this.right = right;
            this.slots = slots;
            this.isAll = isAll;
        }
    }

    /** The groups of input. groupSlots are the slots of input that a group keeps from its first row. */
    static final class Grouping extends Source {
        final Source input;
        final List<Scalar> keys;
        final BitSet groupSlots;
        final List<AggregateCall> calls;

        Grouping(Source input, List<Scalar> keys, BitSet groupSlots, List<AggregateCall> calls) {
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
            this.calls = calls;
            calls.forEach(call -> outputs.set(call.slot()));
        }
    }

    /** The rows of input in the order of keys. The consumer reads only keptSlots, and at most limit plus offset rows. */
    static final class Sorted extends Source {
        final Source input;
        final List<Ordering> keys;
        final Scalar limit;
        final Scalar offset;

        /** Whether the consumer probably stops early. */
        final boolean isLimited;

        Sorted(Source input, List<Ordering> keys, BitSet keptSlots, Scalar limit, Scalar offset, boolean isLimited) {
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
    static final class Windowed extends Source {
        final Source input;
        final List<Ordering> partition;
        final List<Ordering> order;
        final List<Window.WindowCall> calls;

        Windowed(
                Source input,
                BitSet keptSlots,
                List<Ordering> partition,
                List<Ordering> order,
                List<Window.WindowCall> calls,
                List<Scalar> expressions) {
            super(intersect(keptSlots, input.outputs), List.of(input), expressions);
            this.input = input;
            this.partition = partition;
            this.order = order;
            this.calls = calls;
            calls.forEach(call -> outputs.set(call.slot()));
        }
    }

    /** A source whose operators are already chosen, so that only its pushdown can pass a condition into it. */
    static final class Planned extends Source {
        static final Source SINGLE_ROW =
                new Planned(new Plan(Operators.ValuesScan.SINGLE_ROW, 1, 0, true, true), new BitSet(), new BitSet());

        final Plan plan;

        /** Set if rows that a condition rejects must not reach the side effects in plan. */
        @Nullable
        FilterPushdown pushdown;

        /** The slots that the projection under pushdown computes only as results, until an item of FROM takes them over. */
        final BitSet resultSlots = new BitSet();

        Planned(Plan plan, BitSet outputs, BitSet dependencies) {
            super(outputs, List.of(), List.of());
            this.plan = plan;
            this.dependencies.or(subtract(dependencies, outputs));
        }

        /** Creates the source of plan, which consumes input, evaluates expressions and also sets addedSlots. */
        Planned(Plan plan, Source input, Collection<Scalar> expressions, BitSet addedSlots) {
            super(unite(input.outputs, addedSlots), List.of(input), expressions);
            this.plan = plan;
        }
    }
}
