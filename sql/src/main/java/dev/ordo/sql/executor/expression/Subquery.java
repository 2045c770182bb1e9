package dev.ordo.sql.executor.expression;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query used as a value. Its result is reused while the outer slots that it reads keep their values. */
public final class Subquery extends Scalar {
    /** How the rows become a value. */
    public enum Kind {
        EXISTS,
        /** The value of the only row, or null. */
        SCALAR,
        /** The list of the values of all rows. */
        LIST
    }

    private record CachedResult(
            @Nullable Object[] outerValues, @Nullable Object value, MemoryAccount memory) {}

    private final Kind kind;
    private final Operator input;
    private final Scalar value;
    private final int[] outerSlots;
    private final List<MemoizedCondition> memoizedConditions;
    private final int stateIndex;

    /**
     * @param identity equal for subqueries that compute the same value
     * @param isVolatile whether every evaluation has to run the query
     * @param memoizedConditions those of input, which have new results in each run
     */
    public Subquery(
            Kind kind,
            SqlType type,
            Object identity,
            Operator input,
            Scalar value,
            BitSet outerSlots,
            boolean isVolatile,
            List<MemoizedCondition> memoizedConditions,
            int stateIndex) {
        super(type, List.of(kind, identity, outerSlots), isVolatile, List.of());
        this.kind = kind;
        this.input = input;
        this.value = value;
        this.outerSlots = outerSlots.stream().toArray();
        this.memoizedConditions = List.copyOf(memoizedConditions);
        this.stateIndex = stateIndex;
    }

    /** Returns whether the planner may have replaced this subquery by an equivalent one. */
    public boolean isAlternative() {
        return kind == Kind.EXISTS || getType().equals(Types.ANYARRAY);
    }

    public Operator getInput() {
        return input;
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        if (frame.getState(stateIndex) instanceof CachedResult cached) {
            if (!isVolatile() && frame.hasSlotValues(outerSlots, cached.outerValues)) {
                return cached.value;
            }
            cached.memory.release();
        }
        for (MemoizedCondition condition : memoizedConditions) {
            condition.reset(frame);
        }
        MemoryAccount memory = new MemoryAccount(frame.execution);
        Object result;
        try (Cursor rows = input.open(frame)) {
            result = switch (kind) {
                case EXISTS -> rows.next();
                case SCALAR -> readOnlyValue(rows, frame);
                case LIST -> readList(rows, frame, memory);
            };
        }
        if (kind == Kind.SCALAR) {
            memory.addValue(result);
        }
        frame.setState(stateIndex, new CachedResult(frame.saveSlots(outerSlots), result, memory));
        return result;
    }

    private @Nullable Object readOnlyValue(Cursor rows, Frame frame) {
        if (!rows.next()) {
            return null;
        }
        Object result = value.evaluateTraced(frame);
        if (rows.next()) {
            throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
        }
        return result;
    }

    private List<@Nullable Object> readList(Cursor rows, Frame frame, MemoryAccount memory) {
        List<@Nullable Object> values = new ArrayList<>();
        while (rows.next()) {
            values.add(value.evaluate(frame));
            memory.addValue(values.getLast());
        }
        return values;
    }

    @Override
    public void collectSlots(BitSet slots) {
        for (int slot : outerSlots) {
            slots.set(slot);
        }
    }

    @Override
    public String toString() {
        return (kind == Kind.EXISTS ? "EXISTS" : "") + "(SubPlan " + stateIndex + ")";
    }
}
