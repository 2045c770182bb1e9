package dev.ordo.sql.executor.expression;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.replay.FunctionCost;
import dev.ordo.sql.trace.TracedOperator;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call of a scalar function or of an operator. */
public final class Call extends Scalar {
    /** The built-in functions whose time does not depend on the size of their first argument, unless it is json. */
    private static final Set<String> ACCESSOR_NAMES =
            Set.of("->", "->>", "#>", "#>>", "array_length", "array_lower", "array_upper", "cardinality");

    private final ResolvedFunction function;
    private final FunctionBody.Scalar body;
    private final FunctionBody.@Nullable Binary binaryBody;
    private final boolean isStrict;
    private final boolean readsSnapshot;
    private final boolean mayBeLarge;
    private final boolean hasStringArgument;
    private final boolean isAccessor;
    private final CallCost callCost;
    private final Supplier<@Nullable TracedOperator> operator;

    public Call(ResolvedFunction function, List<Scalar> arguments) {
        super(
                function.returnType(),
                List.of(function.definition().name(), function.definition().parameterTypes(), getSchemaOid(function)),
                function.definition().volatility() == Volatility.VOLATILE,
                arguments);
        this.function = function;
        this.hasStringArgument =
                arguments.stream().anyMatch(argument -> argument.getType().length() < 0);
        this.mayBeLarge =
                function.returnType().length() < 0 && function.returnType().kind() != TypeKind.NUMERIC;
        this.body = (FunctionBody.Scalar) function.body();
        this.readsSnapshot = RoutineBody.readsSnapshot(function);
        this.isStrict = function.definition().isStrict();
        this.isAccessor = ACCESSOR_NAMES.contains(getName())
                && !(body instanceof RoutineBody)
                && arguments.getFirst().getType().kind() != TypeKind.JSON;
        this.callCost = CallCost.of(function);
        this.operator = TracedOperator.memoize(() -> TracedOperator.findFunction(function));
        this.binaryBody =
                body instanceof FunctionBody.Binary binary && isStrict && callCost.cost() == FunctionCost.OPERANDS
                        ? binary
                        : null;
    }

    private static int getSchemaOid(ResolvedFunction function) {
        return function.body() instanceof RoutineBody routineBody
                ? routineBody.routine().schemaOid()
                : 0;
    }

    public ResolvedFunction getFunction() {
        return function;
    }

    public String getName() {
        return function.definition().name();
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        Object result = binaryBody != null
                ? invokeBinary(binaryBody, evaluateOperand(0, frame), evaluateOperand(1, frame), frame)
                : invoke(evaluateOperands(frame), frame);
        if (mayBeLarge && result != null) {
            frame.execution.chargeTransientValue(result);
        }
        return result;
    }

    /** The operands are evaluated outside the larger methods, whose stack frames would otherwise repeat in a nested expression. */
    private @Nullable Object[] evaluateOperands(Frame frame) {
        @Nullable Object[] arguments = new Object[operands.length];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = evaluateOperand(i, frame);
        }
        return arguments;
    }

    private @Nullable Object invokeBinary(
            FunctionBody.Binary binary, @Nullable Object left, @Nullable Object right, Frame frame) {
        if (left == null || right == null) {
            return null;
        }
        if (hasStringArgument) {
            frame.execution.chargeWork(estimateWork(left) + estimateWork(right));
        }
        return left instanceof TracedValue || right instanceof TracedValue
                ? applyTraced(frame.execution, new @Nullable Object[] {left, right})
                : binary.applyBinary(frame.execution, left, right);
    }

    private @Nullable Object invoke(@Nullable Object[] arguments, Frame frame) {
        if (body instanceof FunctionBody.Binary && isStrict && hasNull(arguments)) {
            return null;
        }
        for (int i = 0; hasStringArgument && i < arguments.length; i++) {
            frame.execution.chargeWork(estimateWork(arguments[i]));
        }
        return readsSnapshot
                ? frame.execution.<@Nullable Object>runOnSnapshot(frame.reader, () -> apply(frame.execution, arguments))
                : body instanceof RoutineBody
                        ? apply(frame.execution, arguments)
                        : applyTraced(frame.execution, arguments);
    }

    private @Nullable Object evaluateOperand(int index, Frame frame) {
        return TracedValue.resolve(
                isAccessor && index == 0 ? operands[0].compute(frame) : operands[index].evaluateTraced(frame));
    }

    /** Returns the part of the work on value that counts as rows, so that a first execution notices it too. */
    private static long estimateWork(@Nullable Object value) {
        return switch (TracedValue.unwrap(value)) {
            case String text -> text.length();
            case byte[] bytes -> bytes.length;
            case BigDecimal number -> (long) number.precision() * number.precision() / 64;
            case null, default -> 0;
        };
    }

    /** As {@link #apply}, for a built-in function on resolved traced values. A routine takes those as they are. */
    @Nullable
    Object applyTraced(FunctionContext context, @Nullable Object[] arguments) {
        return TracedValue.findTrace(arguments) == null
                ? apply(context, arguments)
                : TracedValue.apply(operator, arguments, plainArguments -> apply(context, plainArguments));
    }

    /** Calls the function on arguments. */
    public @Nullable Object apply(FunctionContext context, @Nullable Object[] arguments) {
        if (isStrict && hasNull(arguments)) {
            return null;
        }
        callCost.chargeCall(arguments, context);
        return body.apply(context, arguments);
    }

    public static boolean hasNull(@Nullable Object[] values) {
        for (Object value : values) {
            if (value == null) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        return formatNode(
                getName(), operands.length == 2 && !Character.isLetter(getName().charAt(0)));
    }

    @Override
    public Scalar withOperands(List<Scalar> newOperands) {
        return new Call(function, newOperands);
    }
}
