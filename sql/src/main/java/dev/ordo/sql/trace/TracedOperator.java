package dev.ordo.sql.trace;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.replay.FunctionCost;
import dev.ordo.sql.replay.ReplayableFunctions;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WorkBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic function of values, which a site can rebuild from its encoding without a catalog or a plan. Immutable. The factories
 * return null for what a trace cannot hold.
 */
public final class TracedOperator {
    // The kinds, which are part of the message format.
    private static final int FUNCTION = 0;
    private static final int ASSIGNMENT_CAST = 1;
    private static final int EXPLICIT_CAST = 2;
    private static final int LIST = 3;
    private static final int GREATEST = 4;
    private static final int LEAST = 5;
    private static final int AGGREGATE = 6;

    private static final int MAX_ENCODING_BYTES = 4096;
    private static final LoadingCache<ByteBuffer, TracedOperator> OPERATORS_BY_ENCODING = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(64 << 10)
            .<ByteBuffer, TracedOperator>weigher((encoding, _) -> encoding.remaining())
            .build(encoding -> new TracedOperator(encoding.array()));

    final byte[] encoding;
    final SqlType resultType;
    final List<SqlType> operandTypes;
    private final FunctionBody.Scalar body;

    private TracedOperator(byte[] encoding) {
        ByteReader in = new ByteReader(encoding);
        this.encoding = encoding;
        int kind = in.readByte();
        this.resultType = TypeCodec.decodeType(in);
        this.operandTypes = TypeCodec.decodeTypes(in);
        this.body = switch (kind) {
            case FUNCTION -> decodeFunction(in, operandTypes);
            case AGGREGATE -> decodeFunction(in, operandTypes.subList(0, 1));
            case ASSIGNMENT_CAST -> createCast(operandTypes.getFirst(), resultType, CastContext.ASSIGNMENT);
            case EXPLICIT_CAST -> createCast(operandTypes.getFirst(), resultType, CastContext.EXPLICIT);
            case LIST -> (_, operands) -> Arrays.asList(operands);
            case GREATEST -> createExtremum(Values.getComparator(resultType));
            case LEAST -> createExtremum(Values.getComparator(resultType).reversed());
            default -> throw new IllegalArgumentException("unknown operator kind=" + kind);
        };
    }

    /** Returns a supplier that calls factory once, when a plan first meets a traced value. */
    public static Supplier<@Nullable TracedOperator> memoize(Supplier<@Nullable TracedOperator> factory) {
        return Suppliers.<@Nullable TracedOperator>memoize(factory::get);
    }

    static TracedOperator decode(byte[] encoding) {
        return OPERATORS_BY_ENCODING.get(ByteBuffer.wrap(encoding));
    }

    private static FunctionBody.Scalar decodeFunction(ByteReader in, List<SqlType> operandTypes) {
        String name = in.readString();
        List<Integer> parameterTypeOids = new ArrayList<>();
        while (in.hasRemaining()) {
            parameterTypeOids.add(in.readVarInt());
        }
        ResolvedFunction function =
                FunctionRegistry.getBuiltin().resolveOverload(name, parameterTypeOids, operandTypes);
        FunctionCost cost = requireNonNull(ReplayableFunctions.findCost(function.definition()));
        if (function.body() instanceof FunctionBody.Aggregate aggregate) {
            return createAggregate(aggregate, cost);
        }
        FunctionBody.Scalar body = (FunctionBody.Scalar) function.body();
        boolean isStrict = function.definition().isStrict();
        return (context, operands) -> {
            if (isStrict && Arrays.asList(operands).contains(null)) {
                return null;
            }
            cost.chargeCall(operands, 1, context);
            return body.apply(context, operands);
        };
    }

    private static FunctionBody.Scalar createAggregate(FunctionBody.Aggregate aggregate, FunctionCost cost) {
        return (context, operands) -> {
            FunctionBody.Accumulator accumulator = aggregate.createAccumulator();
            for (Object operand : operands) {
                @Nullable Object[] arguments = {operand};
                cost.chargeCall(arguments, 1, context);
                accumulator.add(context, arguments);
            }
            return accumulator.getResult(context);
        };
    }

    private static FunctionBody.Unary createCast(SqlType source, SqlType target, CastContext castContext) {
        Cast cast = Casts.resolve(source, target, castContext);
        return (context, operand) -> {
            ValueCosts.chargeCast(operand, source, target, context);
            return cast.apply(operand, context);
        };
    }

    private static FunctionBody.Scalar createExtremum(Comparator<Object> order) {
        return (_, operands) -> Values.findGreatest(operands, order);
    }

    public static @Nullable TracedOperator findFunction(ResolvedFunction function) {
        return findBuiltin(FUNCTION, function, function.argumentTypes());
    }

    /** Returns function, an aggregate of one argument, with an operand for each of rowCount rows. */
    public static @Nullable TracedOperator findAggregate(ResolvedFunction function, int rowCount) {
        return findBuiltin(
                AGGREGATE,
                function,
                Collections.nCopies(rowCount, function.argumentTypes().getFirst()));
    }

    private static @Nullable TracedOperator findBuiltin(
            int kind, ResolvedFunction function, List<SqlType> operandTypes) {
        FunctionDefinition definition = function.definition();
        if (definition.volatility() == Volatility.VOLATILE
                || !FunctionRegistry.getBuiltin()
                        .getOverloads(definition.name())
                        .contains(definition)
                || ReplayableFunctions.findCost(definition) == null) {
            return null;
        }
        ByteWriter identity = new ByteWriter().writeString(definition.name());
        definition.parameterTypes().forEach(type -> identity.writeVarInt(type.oid()));
        return findOperator(kind, function.returnType(), operandTypes, identity.toByteArray());
    }

    public static @Nullable TracedOperator findCast(SqlType source, SqlType target, CastContext context) {
        return findOperator(
                context == CastContext.EXPLICIT ? EXPLICIT_CAST : ASSIGNMENT_CAST,
                target,
                List.of(source),
                new byte[0]);
    }

    /** Returns the constructor of an array or a record. */
    public static @Nullable TracedOperator findList(SqlType type, int memberCount) {
        List<SqlType> memberTypes = IntStream.range(0, memberCount)
                .mapToObj(index -> Values.getMemberType(type, index))
                .toList();
        return findOperator(LIST, type, memberTypes, new byte[0]);
    }

    /** Returns GREATEST or LEAST. */
    public static @Nullable TracedOperator findExtremum(SqlType type, int operandCount, boolean isGreatest) {
        return findOperator(isGreatest ? GREATEST : LEAST, type, Collections.nCopies(operandCount, type), new byte[0]);
    }

    private static @Nullable TracedOperator findOperator(
            int kind, SqlType resultType, List<SqlType> operandTypes, byte[] identity) {
        if (!TypeCodec.isSupported(resultType) || !operandTypes.stream().allMatch(TypeCodec::isSupported)) {
            return null;
        }
        ByteWriter out = new ByteWriter().writeByte(kind);
        TypeCodec.encodeType(out, resultType);
        TypeCodec.encodeTypes(out, operandTypes);
        return out.writeBytes(identity).size() > MAX_ENCODING_BYTES ? null : decode(out.toByteArray());
    }

    /** Evaluates it in a replay, whose budget it charges as the executor would. It may retain operands. */
    @Nullable
    Object apply(FunctionContext context, @Nullable Object[] operands) {
        for (Object operand : operands) {
            chargeValue(operand, context);
        }
        Object result = body.apply(context, operands);
        chargeValue(result, context);
        return result;
    }

    static void chargeValue(@Nullable Object value, FunctionContext context) {
        context.chargeBudget(WorkBudget.estimateWork(value));
        context.chargeCost(ValueCosts.estimateCost(value));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TracedOperator operator && Arrays.equals(encoding, operator.encoding);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoding);
    }
}
