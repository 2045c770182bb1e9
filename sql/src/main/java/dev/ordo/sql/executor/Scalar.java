package dev.ordo.sql.executor;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A typed, immutable expression. Two expressions are equal if they have the same structure. */
public abstract class Scalar {
    public final Scalar[] operands;
    private final SqlType type;
    private final Object identity;
    private final boolean isVolatile;
    private final int size;
    private final int hash;

    /** @param identity what distinguishes this node from others of its class that have the same operands */
    public Scalar(SqlType type, Object identity, boolean isVolatile, List<Scalar> operands) {
        this.type = type;
        this.identity = identity;
        this.operands = operands.toArray(new Scalar[0]);
        boolean hasVolatileNode = isVolatile;
        long nodeCount = 1;
        for (Scalar operand : operands) {
            hasVolatileNode |= operand.isVolatile;
            nodeCount += operand.size;
        }
        this.isVolatile = hasVolatileNode;
        this.size = (int) Math.min(nodeCount, Integer.MAX_VALUE);
        this.hash = identity.hashCode() * 31 + operands.hashCode();
    }

    /**
     * Returns the value for the current rows of frame, and charges the work of processing it once. That bounds every
     * consumer whose time is linear in its input: casts, comparisons, hashing, aggregates and most functions.
     */
    public final @Nullable Object evaluate(Frame frame) {
        return TracedValue.guard(evaluateTraced(frame));
    }

    /** As {@link #evaluate}, for a consumer that handles a {@link TracedValue}. */
    public final @Nullable Object evaluateTraced(Frame frame) {
        Object value = compute(frame);
        frame.execution.chargeValue(value);
        return value;
    }

    /** As {@link #evaluateTraced}, without the charge for this node. For a consumer that takes constant time. */
    public abstract @Nullable Object compute(Frame frame);

    public final boolean isTrue(Frame frame) {
        return evaluate(frame) instanceof Boolean result && result;
    }

    public final SqlType getType() {
        return type;
    }

    public final List<Scalar> getOperands() {
        return List.of(operands);
    }

    public final Scalar getOperand(int index) {
        return operands[index];
    }

    public final boolean isVolatile() {
        return isVolatile;
    }

    /** Returns the number of nodes. */
    public final int getSize() {
        return size;
    }

    /** Returns a new set of the slots that the expression reads. */
    public final BitSet getSlots() {
        BitSet slots = new BitSet();
        collectSlots(slots);
        return slots;
    }

    /** Returns the expression with each slot replaced by its entry in values, or null if a subquery reads one of them. */
    public final @Nullable Scalar substitute(Map<Integer, Scalar> values) {
        if (getSlots().stream().noneMatch(values::containsKey)) {
            return this;
        }
        if (this instanceof Slot slot) {
            Scalar value = requireNonNull(values.get(slot.index));
            return value.type.kind() == type.kind() ? value : null;
        }
        List<Scalar> replaced = new ArrayList<>();
        for (Scalar operand : operands) {
            Scalar substitute = operand.substitute(values);
            if (substitute == null) {
                return null;
            }
            replaced.add(substitute);
        }
        return withOperands(replaced);
    }

    /** Returns the expression with replacement for each occurrence of part whose parent nodes can be copied. */
    public final Scalar replace(Scalar part, Scalar replacement) {
        if (equals(part)) {
            return replacement;
        }
        List<Scalar> replaced = Arrays.stream(operands)
                .map(operand -> operand.replace(part, replacement))
                .toList();
        return replaced.equals(getOperands()) ? this : Objects.requireNonNullElse(withOperands(replaced), this);
    }

    /** Returns a copy of this node with newOperands, or null if it reads slots other than through operands. */
    public @Nullable Scalar withOperands(List<Scalar> newOperands) {
        return null;
    }

    /** Adds the slots that the expression reads to slots. */
    public void collectSlots(BitSet slots) {
        for (Scalar operand : operands) {
            operand.collectSlots(slots);
        }
    }

    @Override
    @SuppressWarnings("EqualsGetClass")
    public final boolean equals(@Nullable Object other) {
        return other == this
                || (other instanceof Scalar scalar
                        && hash == scalar.hash
                        && getClass() == scalar.getClass()
                        && identity.equals(scalar.identity)
                        && Arrays.equals(operands, scalar.operands));
    }

    @Override
    public final int hashCode() {
        return hash;
    }

    /** Formats a node for EXPLAIN, in infix or in function notation. */
    public final String formatNode(String name, boolean isInfix) {
        Stream<String> texts = Arrays.stream(operands).map(Scalar::toString);
        return isInfix
                ? texts.collect(Collectors.joining(" " + name + " ", "(", ")"))
                : texts.collect(Collectors.joining(", ", name + "(", ")"));
    }

    /** A value known when the plan is made. */
    public static final class Constant extends Scalar {
        private final @Nullable Object value;

        public Constant(SqlType type, @Nullable Object value) {
            super(type, Arrays.asList(type.kind(), value), false, List.of());
            this.value = value;
        }

        public @Nullable Object getValue() {
            return value;
        }

        @Override
        public @Nullable Object compute(Frame frame) {
            frame.execution.recordConstant(value);
            return value;
        }

        @Override
        public String toString() {
            if (value == null) {
                return "NULL";
            }
            String text = TextFormat.format(getType(), value, ConstantContext.INSTANCE);
            return getType().category() == 'N' ? text : "'" + text.replace("'", "''") + "'";
        }
    }

    /** A parameter of the statement, or a variable of the routine that contains it. */
    public static final class Parameter extends Scalar {
        private final int index;

        public Parameter(SqlType type, int index) {
            super(type, index, false, List.of());
            this.index = index;
        }

        public int getIndex() {
            return index;
        }

        @Override
        public @Nullable Object compute(Frame frame) {
            return frame.parameters[index];
        }

        @Override
        public String toString() {
            return "$" + (index + 1);
        }
    }

    /** A column of the current row of some operator. */
    public static final class Slot extends Scalar {
        private final int index;
        private final String name;

        public Slot(SqlType type, int index, String name) {
            super(type, List.of(index, type.kind()), false, List.of());
            this.index = index;
            this.name = name;
        }

        public int getIndex() {
            return index;
        }

        @Override
        public @Nullable Object compute(Frame frame) {
            return frame.slots[index];
        }

        @Override
        public void collectSlots(BitSet slots) {
            slots.set(index);
        }

        @Override
        public String toString() {
            return name;
        }
    }
}
