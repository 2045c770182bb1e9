package dev.ordo.sql.function;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects built-in definitions. The lambdas declare the Java classes of their arguments. */
final class Definitions {
    private final List<FunctionDefinition> definitions = new ArrayList<>();

    /** A strict, immutable function of one argument. */
    @FunctionalInterface
    interface Pure1<A> extends FunctionBody.Unary {
        @Nullable
        Object compute(A argument);

        @Override
        @SuppressWarnings("unchecked")
        default @Nullable Object applyUnary(FunctionContext context, Object argument) {
            return compute((A) argument);
        }
    }

    /** A strict, immutable function of two arguments. */
    @FunctionalInterface
    interface Pure2<A, B> extends FunctionBody.Binary {
        @Nullable
        Object compute(A first, B second);

        @Override
        @SuppressWarnings("unchecked")
        default @Nullable Object applyBinary(FunctionContext context, Object left, Object right) {
            return compute((A) left, (B) right);
        }
    }

    /** A function of any arity. */
    @FunctionalInterface
    interface General {
        @Nullable
        Object compute(Call call);
    }

    /** The arguments of one call of a {@link General} function, with their resolved types. */
    record Call(
            FunctionContext context,
            List<SqlType> types,
            @Nullable Object[] values) {
        int count() {
            return types.size();
        }

        boolean isNull(int index) {
            return values[index] == null;
        }

        Object get(int index) {
            return requireNonNull(values[index]);
        }

        String getText(int index) {
            return (String) get(index);
        }

        /** Returns {@code defaultValue} if the argument is omitted or null. */
        String getText(int index, String defaultValue) {
            return index < count() && !isNull(index) ? getText(index) : defaultValue;
        }

        long getLong(int index) {
            return (Long) get(index);
        }

        /** Returns {@code defaultValue} if the argument is omitted. */
        long getLong(int index, long defaultValue) {
            return index < count() ? getLong(index) : defaultValue;
        }

        /** Returns the elements of an array argument; a null array has none. */
        List<@Nullable Object> getList(int index) {
            return isNull(index) ? List.of() : Values.asList(get(index));
        }

        /** Returns the text output of an argument. */
        String format(int index) {
            return TextFormat.format(types.get(index), get(index), context);
        }
    }

    /** Declares the options of a function; one of the body methods completes the definition. */
    final class Builder {
        private final String name;
        private final SqlType returnType;
        private final List<SqlType> parameterTypes;
        private int requiredCount;
        private boolean isVariadic;
        private boolean isStrict = true;
        private Volatility volatility = Volatility.IMMUTABLE;

        private Builder(String name, SqlType returnType, List<SqlType> parameterTypes) {
            this.name = name;
            this.returnType = returnType;
            this.parameterTypes = parameterTypes;
            this.requiredCount = parameterTypes.size();
        }

        Builder optional(int parameterCount) {
            requiredCount -= parameterCount;
            return this;
        }

        Builder variadic() {
            isVariadic = true;
            return this;
        }

        Builder nullable() {
            isStrict = false;
            return this;
        }

        Builder stable() {
            return volatility(Volatility.STABLE);
        }

        Builder volatility(Volatility newVolatility) {
            volatility = newVolatility;
            return this;
        }

        void bind(Function<List<SqlType>, FunctionBody> binder) {
            definitions.add(new FunctionDefinition(
                    name, parameterTypes, returnType, requiredCount, isVariadic, isStrict, volatility, binder));
        }

        <A> void unary(Pure1<A> body) {
            bind(_ -> body);
        }

        <A, B> void binary(Pure2<A, B> body) {
            bind(_ -> body);
        }

        void scalar(General body) {
            bind(types -> (FunctionBody.Scalar) (context, values) -> body.compute(new Call(context, types, values)));
        }

        @SuppressWarnings("unchecked")
        void rows(Function<Call, Iterable<?>> body) {
            bind(types -> (FunctionBody.SetReturning) (context, values) -> (Iterator<@Nullable Object>)
                    body.apply(new Call(context, types, values)).iterator());
        }

        void aggregate(Function<List<SqlType>, FunctionBody.Accumulator> factory) {
            nullable().bind(types -> (FunctionBody.Aggregate) () -> factory.apply(types));
        }
    }

    /** Starts a definition that is strict and immutable unless declared otherwise. */
    Builder define(String name, SqlType returnType, SqlType... parameterTypes) {
        return new Builder(name, returnType, List.of(parameterTypes));
    }

    /** Gives every overload of {@code name} so far the further name {@code alias}. */
    void addAlias(String alias, String name) {
        for (FunctionDefinition original : List.copyOf(definitions)) {
            if (original.name().equals(name)) {
                definitions.add(new FunctionDefinition(
                        alias,
                        original.parameterTypes(),
                        original.returnType(),
                        original.requiredCount(),
                        original.isVariadic(),
                        original.isStrict(),
                        original.volatility(),
                        original.binder()));
            }
        }
    }

    List<FunctionDefinition> toList() {
        return List.copyOf(definitions);
    }

    static SqlException createDivisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
}
