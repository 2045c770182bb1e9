package dev.ordo.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The code of a function: a {@link Scalar}, {@link Aggregate} or {@link SetReturning}, or a caller's own subtype for
 * user-defined functions. Bodies are stateless and never retain the argument array.
 */
public interface FunctionBody {
    /** Computes one value. If the function is strict, the caller yields null instead of passing a null argument. */
    @FunctionalInterface
    interface Scalar extends FunctionBody {
        @Nullable
        Object apply(FunctionContext context, @Nullable Object[] arguments);
    }

    /** A strict scalar function of one argument, which a caller can apply without an array. */
    @FunctionalInterface
    interface Unary extends Scalar {
        @Nullable
        Object applyUnary(FunctionContext context, Object argument);

        @Override
        default @Nullable Object apply(FunctionContext context, @Nullable Object[] arguments) {
            return applyUnary(context, requireNonNull(arguments[0]));
        }
    }

    /** A strict scalar function of two arguments, which a caller can apply without an array. */
    @FunctionalInterface
    interface Binary extends Scalar {
        @Nullable
        Object applyBinary(FunctionContext context, Object left, Object right);

        @Override
        default @Nullable Object apply(FunctionContext context, @Nullable Object[] arguments) {
            return applyBinary(context, requireNonNull(arguments[0]), requireNonNull(arguments[1]));
        }
    }

    /** An aggregate. {@code count(*)} is {@code count} with no arguments. */
    @FunctionalInterface
    interface Aggregate extends FunctionBody {
        Accumulator createAccumulator();
    }

    /** An aggregate with WITHIN GROUP. Its last parameter is the sorted value, and the others are its direct arguments. */
    @FunctionalInterface
    interface OrderedSet extends FunctionBody {
        /** Computes the result from values, which are the valueCount values that are not null, in order. */
        @Nullable
        Object compute(@Nullable Object[] directArguments, Iterator<Object> values, long valueCount);
    }

    /** The state of an aggregate for one group. */
    interface Accumulator {
        /** Adds one row. The accumulator handles null arguments itself. */
        void add(FunctionContext context, @Nullable Object[] arguments);

        /** Returns the result so far; more rows may be added afterwards. */
        @Nullable
        Object getResult(FunctionContext context);

        /** Returns the approximate size in bytes of its sums of type numeric, which have no fixed size. */
        default long estimateNumericBytes() {
            return 0;
        }
    }

    /** Produces rows lazily. If the function is strict, the caller yields no rows instead of passing a null argument. */
    @FunctionalInterface
    interface SetReturning extends FunctionBody {
        /** Returns values of the return type: for a record type, lists with one element per output column. */
        Iterator<@Nullable Object> iterate(FunctionContext context, @Nullable Object[] arguments);
    }
}
