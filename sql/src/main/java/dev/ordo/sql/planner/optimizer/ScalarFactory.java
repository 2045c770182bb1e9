package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the scalars of casts, calls, arrays and rows, and folds those whose operands are constants. */
public final class ScalarFactory {
    /** Larger results of constant expressions are computed at run time, which keeps cached plans small. */
    private static final int MAX_FOLDED_BYTES = 4096;

    /** The charge for a planning step covers a folded cast that grows its constant by up to this size. */
    private static final int MAX_UNCHARGED_GROWTH_BYTES = 128;

    /** Folding stops once it has discarded results of this total size, which bounds the time of planning. */
    private static final int MAX_DISCARDED_BYTES = 1 << 20;

    /** An expression of up to this many nodes is evaluated again instead of being stored. */
    private static final int MAX_REPEATED_SIZE = 12;

    private final PlanningContext context;
    private long discardedBytes;

    ScalarFactory(PlanningContext context) {
        this.context = context;
    }

    /** Converts value to target, by a cast that the analyzer has found to exist. */
    public Scalar createCast(Scalar value, SqlType target, CastContext castContext) {
        SqlType source = value.getType();
        if (Casts.isUnnecessary(source, target)) {
            return value;
        }
        if (Casts.isFieldwise(source, target)) {
            return SpecialFormExpression.hasKind(value, SpecialFormExpression.Kind.ROW)
                    ? castFields(value, target, castContext)
                    : share(value, record -> castFields(record, target, castContext));
        }
        Cast cast = Casts.resolve(source, target, castContext);
        if (value instanceof Scalar.Constant constant) {
            Scalar folded = foldCast(constant, target, cast);
            if (folded != null) {
                return folded;
            }
        } else if (cast.isIdentity() && value instanceof Scalar.Slot slot) {
            return new Scalar.Slot(target, slot.getIndex(), slot.toString());
        } else if (cast.isIdentity() && value instanceof Scalar.Parameter parameter) {
            return new Scalar.Parameter(target, parameter.getIndex());
        }
        context.isImmutable &= Casts.isImmutable(source, target);
        context.parsesInterval |= Casts.parsesInterval(source, target);
        return evaluateOnce(SpecialFormExpression.createCast(value, target, cast, castContext));
    }

    private Scalar castFields(Scalar record, SqlType target, CastContext castContext) {
        boolean isConstructor = SpecialFormExpression.hasKind(record, SpecialFormExpression.Kind.ROW);
        List<Scalar> fields = new ArrayList<>();
        for (int i = 0; i < target.fields().size(); i++) {
            Scalar field = isConstructor ? record.getOperand(i) : SpecialFormExpression.createFieldSelection(record, i);
            fields.add(createCast(field, target.fields().get(i).type(), castContext));
        }
        Scalar row = SpecialFormExpression.createList(target, fields);
        return isConstructor ? row : SpecialFormExpression.createNullGuard(record, row);
    }

    /** Returns the cast of constant, or null if it depends on the session or fails only if it is evaluated. */
    private @Nullable Scalar foldCast(Scalar.Constant constant, SqlType target, Cast cast) {
        Object value = constant.getValue();
        if (value == null) {
            return new Scalar.Constant(target, null);
        }
        if (!Casts.isImmutable(constant.getType(), target)
                || (!context.isInDefinition() && dependsOnStyles(value, target))) {
            return null;
        }
        ConstantContext constants = context.budget.createFoldingContext(0);
        Object result;
        try {
            if (!cast.isIdentity()) {
                constants.chargeBudget(WorkBudget.estimateWork(value));
            }
            ValueCosts.chargeCast(value, constant.getType(), target, constants);
            result = cast.apply(
                    value, context.catalog.hasVersion5Semantics() ? constants : constants.withPaddingLimit());
        } catch (SqlException _) {
            return null;
        }
        if (!context.catalog.hasVersion5Semantics()
                && Values.estimateSize(result) > Values.estimateSize(value) + MAX_UNCHARGED_GROWTH_BYTES) {
            context.budget.chargeValue(result);
        }
        return new Scalar.Constant(target, result);
    }

    private static boolean dependsOnStyles(@Nullable Object value, SqlType target) {
        return value instanceof List<?> elements
                ? elements.stream().anyMatch(element -> dependsOnStyles(element, target))
                : value instanceof String text && Casts.mayDependOnStyles(target, text);
    }

    /** Returns the value of call if it is known now, else call. An error is left to the evaluation. */
    public Scalar fold(Call call) {
        ResolvedFunction function = call.getFunction();
        List<Scalar> operands = call.getOperands();
        if (function.definition().isStrict()
                && operands.stream()
                        .anyMatch(operand ->
                                operand instanceof Scalar.Constant constant && constant.getValue() == null)) {
            return new Scalar.Constant(call.getType(), null);
        }
        if (function.definition().volatility() != Volatility.IMMUTABLE
                || discardedBytes > MAX_DISCARDED_BYTES
                || function.body() instanceof RoutineBody
                || !operands.stream().allMatch(Scalar.Constant.class::isInstance)) {
            return call;
        }
        try {
            ConstantContext constants = context.budget.createFoldingContext(0);
            @Nullable Object[] arguments = getConstants(operands);
            constants.chargeBudget(WorkBudget.estimateWork(Arrays.asList(arguments)));
            constants.chargeCost(ValueCosts.estimateCost(Arrays.asList(arguments)));
            Object value = call.apply(constants, arguments);
            long byteCount = Values.estimateSize(value);
            discardedBytes += byteCount > MAX_FOLDED_BYTES ? byteCount : 0;
            return byteCount > MAX_FOLDED_BYTES ? call : new Scalar.Constant(call.getType(), value);
        } catch (SqlException _) {
            return call;
        }
    }

    private static @Nullable Object[] getConstants(List<Scalar> constants) {
        @Nullable Object[] values = new Object[constants.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = ((Scalar.Constant) constants.get(i)).getValue();
        }
        return values;
    }

    /** Creates a list of elements that have the element type of arrayType. */
    public Scalar createArray(SqlType arrayType, List<Scalar> elements) {
        return elements.stream().allMatch(Scalar.Constant.class::isInstance)
                ? new Scalar.Constant(arrayType, Arrays.asList(getConstants(elements)))
                : evaluateOnce(SpecialFormExpression.createList(arrayType, elements));
    }

    /** Caches the value of expression within an execution if it is the same for all rows and worth caching. */
    private Scalar evaluateOnce(Scalar expression) {
        boolean isWorthCaching = expression.getType().isArray() || expression.getOperand(0) instanceof Scalar.Constant;
        return isWorthCaching && isFixed(expression)
                ? SpecialFormExpression.createOnce(expression, context.allocateState())
                : expression;
    }

    private static boolean isFixed(Scalar expression) {
        if (expression.getOperands().isEmpty()) {
            return expression instanceof Scalar.Constant || expression instanceof Scalar.Parameter;
        }
        return !expression.isVolatile() && expression.getOperands().stream().allMatch(ScalarFactory::isFixed);
    }

    /** Records that the statement calls function. */
    public void recordCall(ResolvedFunction function) {
        Volatility volatility = function.definition().volatility();
        context.isImmutable &= volatility == Volatility.IMMUTABLE || isImmutableConcatenation(function);
        context.volatileCount += volatility == Volatility.VOLATILE ? 1 : 0;
    }

    /** The concatenation of text with another type is only as volatile as the output of that type. */
    private static boolean isImmutableConcatenation(ResolvedFunction function) {
        return function.definition().name().equals("||")
                && function.argumentTypes().stream().allMatch(type -> switch (type.kind()) {
                    case TEXT, PADDED_TEXT, INTEGER, NUMERIC, FLOAT, BOOLEAN, UUID, JSON, JSONB -> true;
                    default -> false;
                });
    }

    /** Creates a binary operator that the statement only implies, such as the equality of a derived join. It is not folded. */
    public Call createOperator(String symbol, Scalar left, Scalar right) {
        return createCall(
                context.functions.resolveOperator(symbol, left.getType(), right.getType()), List.of(left, right));
    }

    /** Creates a call of function, with arguments cast to its parameter types. */
    public Call createCall(ResolvedFunction function, List<Scalar> arguments) {
        recordCall(function);
        List<Scalar> operands = new ArrayList<>();
        for (Scalar argument : arguments) {
            SqlType type = function.argumentTypes().get(operands.size());
            operands.add(
                    argument.getType().isSameAs(type) ? argument : createCast(argument, type, CastContext.IMPLICIT));
        }
        return new Call(function, operands);
    }

    /** Lets bodyBuilder use value several times, and still evaluates it once where that matters. */
    public Scalar share(Scalar value, UnaryOperator<Scalar> bodyBuilder) {
        return !value.isVolatile() && value.getSize() <= MAX_REPEATED_SIZE
                ? bodyBuilder.apply(value)
                : SpecialFormExpression.createLet(value, context.allocateState(), bodyBuilder);
    }

    /** Returns whether expression has a constant that a shared plan would have as a parameter. */
    public static boolean hasLiteral(Scalar expression) {
        return (expression instanceof Scalar.Constant && !expression.getType().isSameAs(Types.BOOL))
                || expression.getOperands().stream().anyMatch(ScalarFactory::hasLiteral);
    }

    public static Scalar createRow(List<NamedValue> fields) {
        return SpecialFormExpression.createList(
                SqlType.createRecord(fields.stream()
                        .map(field ->
                                new SqlType.Field(field.name(), field.value().getType()))
                        .toList()),
                NamedValue.getValues(fields));
    }

    public static List<NamedValue> expandRecord(Scalar record) {
        List<SqlType.Field> fields = record.getType().fields();
        return IntStream.range(0, fields.size())
                .mapToObj(i ->
                        new NamedValue(fields.get(i).name(), SpecialFormExpression.createFieldSelection(record, i)))
                .toList();
    }
}
