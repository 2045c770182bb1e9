package dev.ordo.sql.trace;

import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WrappedValue;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value of the first execution, with its derivation from stored columns. Slots and variables hold it in place of the value.
 *
 * <p>Code that only copies it needs no care. Code that inspects it must call {@link #guard}, after which partial replay requires the same
 * value, or {@link #resolve}, after which it requires one that is not null. The static methods accept plain values too.
 */
public abstract sealed class TracedValue implements WrappedValue {
    private static final int MAX_COMPARED_DEPTH = 3;

    final StatementTrace trace;
    final @Nullable Object value;
    boolean isGuarded;

    /** Its index among the encoded nodes, or -1 if it cannot change. */
    int nodeIndex = -1;

    private TracedValue(StatementTrace trace, @Nullable Object value) {
        this.trace = trace;
        this.value = value;
    }

    @Override
    public final @Nullable Object getValue() {
        return value;
    }

    void addGuard() {
        isGuarded = true;
    }

    /** Returns the plain value, and records that the statement depends on it. */
    public static @Nullable Object guard(@Nullable Object value) {
        if (value instanceof TracedValue traced) {
            traced.addGuard();
            return traced.value;
        }
        return value;
    }

    /** Returns the {@link #guard} of each of values. It never modifies that array, and returns it if all are plain. */
    public static @Nullable Object[] guardAll(@Nullable Object[] values) {
        if (findTrace(values) == null) {
            return values;
        }
        @Nullable Object[] plainValues = new Object[values.length];
        for (int i = 0; i < values.length; i++) {
            plainValues[i] = guard(values[i]);
        }
        return plainValues;
    }

    /** Returns the plain value without a guard. The caller must record in the trace what it derives from it. */
    public static @Nullable Object unwrap(@Nullable Object value) {
        return value instanceof TracedValue traced ? traced.value : value;
    }

    /** Returns a new array with the {@link #unwrap} of each of values. */
    public static @Nullable Object[] unwrapAll(@Nullable Object[] values) {
        @Nullable Object[] plainValues = new Object[values.length];
        for (int i = 0; i < values.length; i++) {
            plainValues[i] = unwrap(values[i]);
        }
        return plainValues;
    }

    /** Returns a plain value, or a traced one that is not null in any partial replay. So the result may be compared with null. */
    public static @Nullable Object resolve(@Nullable Object value) {
        return value instanceof Column column ? column.trace.resolveColumn(column) : value;
    }

    /** Applies {@link #resolve} to values in place, and returns them. */
    public static @Nullable Object[] resolveAll(@Nullable Object[] values) {
        for (int i = 0; i < values.length; i++) {
            if (values[i] instanceof Column) {
                values[i] = resolve(values[i]);
            }
        }
        return values;
    }

    /** As {@link #resolve}, but the result is no {@link Row}, and is plain unless a trace can hold type. */
    static @Nullable Object toNode(@Nullable Object value, SqlType type) {
        if (value instanceof Row row && type.fields().size() == row.fields.length) {
            return row.trace.addOperation(
                    TracedOperator.findList(type, row.fields.length), row.fields.clone(), row.value);
        }
        return value instanceof TracedValue && (value instanceof Row || !TypeCodec.isSupported(type))
                ? guard(value)
                : resolve(value);
    }

    /** Returns the trace of the first traced one of values, or null if all are plain. */
    public static @Nullable StatementTrace findTrace(@Nullable Object[] values) {
        for (Object value : values) {
            if (value instanceof TracedValue traced) {
                return traced.trace;
            }
        }
        return null;
    }

    /** Returns the result of function, which is the code of operator, on the plain values of operands. It takes over operands. */
    public static @Nullable Object apply(
            Supplier<@Nullable TracedOperator> operator,
            @Nullable Object[] operands,
            Function<@Nullable Object[], @Nullable Object> function) {
        StatementTrace trace = findTrace(resolveAll(operands));
        if (trace == null) {
            return function.apply(operands);
        }
        try {
            return trace.addOperation(operator.get(), operands, function.apply(unwrapAll(operands)));
        } catch (SqlException e) {
            var _ = guardAll(operands); // An exception handler may go on from here.
            throw e;
        }
    }

    /** Returns the result of cast, which is the code of operator. This value must not be null. */
    public final @Nullable Object applyCast(
            Cast cast, Supplier<@Nullable TracedOperator> operator, ValueContext context) {
        return cast.isIdentity()
                ? this
                : apply(
                        operator,
                        new @Nullable Object[] {this},
                        operands -> cast.apply(Objects.requireNonNull(operands[0]), context));
    }

    /** Returns the record of fields, which the caller must not modify while that is in use. */
    public static Object createRecord(@Nullable Object[] fields) {
        StatementTrace trace = findTrace(fields);
        return trace == null ? Arrays.asList(fields) : new Row(trace, fields);
    }

    /** Returns a field of record, without a dependency on the others. */
    public static @Nullable Object getField(@Nullable Object record, int fieldIndex) {
        if (record instanceof Row row) {
            return row.fields[fieldIndex];
        }
        Object plainRecord = guard(record);
        return plainRecord == null ? null : Values.asList(plainRecord).get(fieldIndex);
    }

    /** Returns a new array with the fields of record, which is not null. */
    public static @Nullable Object[] copyFields(Object record) {
        return record instanceof Row row
                ? row.fields.clone()
                : Values.asList(Objects.requireNonNull(guard(record))).toArray();
    }

    /** Returns true only if left and right are equal in every partial replay. */
    static boolean areEquivalent(@Nullable Object left, @Nullable Object right, int depth) {
        if (Objects.equals(left, right)) {
            return true;
        }
        if (depth == MAX_COMPARED_DEPTH
                || !(left instanceof Operation first)
                || !(right instanceof Operation second)
                || !first.operator.equals(second.operator)) {
            return false;
        }
        for (int i = 0; i < first.operands.length; i++) {
            if (!areEquivalent(first.operands[i], second.operands[i], depth + 1)) {
                return false;
            }
        }
        return true;
    }

    /** A column of a row, as it was before the statement. */
    static final class Column extends TracedValue {
        final TracedKey row;
        final RowCodec.Column column;
        boolean isResolved;

        Column(StatementTrace trace, @Nullable Object value, TracedKey row, RowCodec.Column column) {
            super(trace, value);
            this.row = row;
            this.column = column;
        }
    }

    /** The result of an operator. It is not null. */
    static final class Operation extends TracedValue {
        final TracedOperator operator;
        final @Nullable Object[] operands;

        Operation(StatementTrace trace, Object value, TracedOperator operator, @Nullable Object[] operands) {
            super(trace, value);
            this.operator = operator;
            this.operands = operands;
        }
    }

    /** A record with a traced field. */
    private static final class Row extends TracedValue {
        final @Nullable Object[] fields;

        Row(StatementTrace trace, @Nullable Object[] fields) {
            super(trace, Arrays.asList(unwrapAll(fields)));
            this.fields = fields;
        }

        @Override
        void addGuard() {
            if (!isGuarded) {
                isGuarded = true;
                var _ = guardAll(fields);
            }
        }
    }
}
