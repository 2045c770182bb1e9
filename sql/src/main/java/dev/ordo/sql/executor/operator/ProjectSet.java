package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.CallCost;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.ResolvedFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Expands each row of input by set-returning functions that run in step; one that ends early yields nulls.
 *
 * @param ordinalitySlot receives the number of the row within its expansion, from 1
 */
public record ProjectSet(Operator input, List<SetCall> calls, int ordinalitySlot) implements Operator.Unary {
    /** A call of a set-returning function, whose values go to slot. */
    public record SetCall(ResolvedFunction function, List<Scalar> arguments, int slot, CallCost callCost) {
        public SetCall(ResolvedFunction function, List<Scalar> arguments, int slot) {
            this(function, arguments, slot, CallCost.of(function));
        }

        Iterator<@Nullable Object> iterate(Frame frame) {
            @Nullable Object[] values = frame.evaluateAll(arguments.toArray(new Scalar[0]));
            if (function.definition().isStrict() && Call.hasNull(values)) {
                return Collections.emptyIterator();
            }
            callCost.chargeCall(values, frame.execution);
            FunctionBody.SetReturning body = (FunctionBody.SetReturning) function.body();
            return RoutineBody.readsSnapshot(function)
                    ? frame.execution.runOnSnapshot(frame.reader, () -> body.iterate(frame.execution, values))
                    : body.iterate(frame.execution, values);
        }
    }

    @Override
    public Cursor open(Frame frame) {
        return new Cursor.Forwarding(input.open(frame)) {
            private final List<Iterator<@Nullable Object>> iterators = new ArrayList<>();
            private long ordinality;

            @Override
            public boolean next() {
                while (!advanceIterators()) {
                    if (!source.next()) {
                        return false;
                    }
                    iterators.clear();
                    calls.forEach(call -> iterators.add(call.iterate(frame)));
                    ordinality = 0;
                }
                frame.execution.chargeRows(1);
                frame.slots[ordinalitySlot] = ++ordinality;
                return true;
            }

            private boolean advanceIterators() {
                boolean hasValue = false;
                for (int i = 0; i < iterators.size(); i++) {
                    boolean hasNext = iterators.get(i).hasNext();
                    frame.slots[calls.get(i).slot] = hasNext ? iterators.get(i).next() : null;
                    hasValue |= hasNext;
                }
                return hasValue;
            }
        };
    }

    @Override
    public String describe() {
        return "Function Scan on "
                + Operators.joinAll(
                        calls.stream()
                                .map(call -> call.function.definition().name())
                                .toArray(),
                        ", ");
    }
}
