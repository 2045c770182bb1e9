package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.trace.TracedOperator;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Modifiers;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An expression with its own syntax or its own rules for nulls and for the order of evaluation. */
public final class SpecialFormExpression extends Scalar {
    /** The kinds that the planner inspects, and OTHER. */
    public enum Kind {
        AND,
        OR,
        NOT,
        IS_NULL,
        IS_NOT_NULL,
        ROW,
        /** A lexicographic comparison, named by its operator. The operands are its pairs of fields, as calls. */
        ROW_COMPARISON,
        OTHER
    }

    @FunctionalInterface
    private interface Evaluator {
        @Nullable
        Object evaluate(Scalar[] operands, Frame frame);
    }

    private final Kind kind;
    private final String name;
    private final Evaluator evaluator;

    private SpecialFormExpression(Kind kind, String name, SqlType type, List<Scalar> operands, Evaluator evaluator) {
        super(type, name, false, operands);
        this.kind = kind;
        this.name = name;
        this.evaluator = evaluator;
    }

    /** Returns whether expression is a construct of kind. */
    public static boolean hasKind(Scalar expression, Kind kind) {
        return expression instanceof SpecialFormExpression construct && construct.kind == kind;
    }

    @Override
    public Scalar withOperands(List<Scalar> newOperands) {
        return new SpecialFormExpression(kind, name, getType(), newOperands, evaluator);
    }

    public String getName() {
        return name;
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        return evaluator.evaluate(operands, frame);
    }

    @Override
    public String toString() {
        if (name.startsWith("::") || name.startsWith(".") || (name.startsWith("IS ") && operands.length == 1)) {
            return "(" + operands[0] + (name.startsWith("IS ") ? " " : "") + name + ")";
        }
        return name.isEmpty() ? operands[0].toString() : formatNode(name, kind == Kind.AND || kind == Kind.OR);
    }

    public static Scalar createAnd(List<Scalar> conditions) {
        return createConnective(Kind.AND, conditions, false);
    }

    public static Scalar createOr(List<Scalar> conditions) {
        return createConnective(Kind.OR, conditions, true);
    }

    private static Scalar createConnective(Kind kind, List<Scalar> allConditions, boolean decidingValue) {
        Scalar deciding = new Constant(Types.BOOL, decidingValue);
        Scalar neutral = new Constant(Types.BOOL, !decidingValue);
        List<Scalar> conditions = allConditions.stream()
                .filter(condition -> !condition.equals(neutral))
                .toList();
        if (conditions.contains(deciding)) {
            return deciding;
        }
        if (conditions.size() <= 1) {
            return conditions.isEmpty() ? neutral : conditions.getFirst();
        }
        return new SpecialFormExpression(kind, kind.name(), Types.BOOL, conditions, (operands, frame) -> {
            Boolean result = !decidingValue;
            for (Scalar operand : operands) {
                Object value = operand.evaluate(frame);
                if (value == null) {
                    result = null;
                } else if ((Boolean) value == decidingValue) {
                    return value;
                }
            }
            return result;
        });
    }

    public static Scalar createNot(Scalar condition) {
        if (condition instanceof Constant constant) {
            return constant.getValue() instanceof Boolean value ? new Constant(Types.BOOL, !value) : constant;
        }
        return new SpecialFormExpression(
                Kind.NOT,
                "NOT",
                Types.BOOL,
                List.of(condition),
                (operands, frame) -> operands[0].evaluate(frame) instanceof Boolean value ? (Object) !value : null);
    }

    /** Creates IS [NOT] NULL, which on a record tests every field. */
    public static Scalar createNullTest(Scalar operand, boolean isNegated) {
        String name = isNegated ? "IS NOT NULL" : "IS NULL";
        if (operand instanceof Constant constant && operand.getType().kind() != TypeKind.RECORD) {
            return new Constant(Types.BOOL, (constant.getValue() == null) != isNegated);
        }
        if (operand.getType().kind() == TypeKind.RECORD) {
            return create(name, Types.BOOL, List.of(operand), (operands, frame) -> {
                Object record = operands[0].evaluate(frame);
                return record == null
                        ? !isNegated
                        : Values.asList(record).stream().allMatch(field -> (field == null) != isNegated);
            });
        }
        return new SpecialFormExpression(
                isNegated ? Kind.IS_NOT_NULL : Kind.IS_NULL,
                name,
                Types.BOOL,
                List.of(operand),
                (operands, frame) -> (TracedValue.resolve(operands[0].evaluateTraced(frame)) == null) != isNegated);
    }

    /** Creates IS DISTINCT FROM NULL, which is true for a record of nulls. */
    public static Scalar createPresenceTest(Scalar record) {
        return create(
                "IS DISTINCT FROM NULL",
                Types.BOOL,
                List.of(record),
                (operands, frame) -> operands[0].evaluate(frame) != null);
    }

    /** Creates IS TRUE or IS FALSE. */
    public static Scalar createBooleanTest(Scalar condition, boolean expected) {
        return create(
                expected ? "IS TRUE" : "IS FALSE",
                Types.BOOL,
                List.of(condition),
                (operands, frame) -> operands[0].evaluate(frame) instanceof Boolean value && value == expected);
    }

    /** Creates IS DISTINCT FROM on the operands of equality. */
    public static Scalar createDistinctTest(Call equality) {
        return create("IS DISTINCT", Types.BOOL, equality.getOperands(), (operands, frame) -> {
            @Nullable Object[] values = TracedValue.resolveAll(frame.evaluateAllTraced(operands));
            return Call.hasNull(values)
                    ? (values[0] == null) != (values[1] == null)
                    : Boolean.FALSE.equals(TracedValue.guard(equality.applyTraced(frame.execution, values)));
        });
    }

    /** Creates NULLIF on the operands of equality. */
    public static Scalar createNullIf(SqlType type, Call equality) {
        return create("NULLIF", type, equality.getOperands(), (operands, frame) -> {
            @Nullable Object[] values = frame.evaluateAll(operands);
            return Boolean.TRUE.equals(equality.apply(frame.execution, values)) ? null : values[0];
        });
    }

    /** Creates NULLIF with the type of first, which cast converts to the type of the first operand of equality. */
    public static Scalar createNullIf(Scalar first, Cast cast, Call equality) {
        return create("NULLIF", first.getType(), List.of(first, equality.getOperand(1)), (operands, frame) -> {
            @Nullable Object[] values = frame.evaluateAll(operands);
            Object value = values[0];
            values[0] = value == null ? null : cast.apply(value, frame.execution);
            return Boolean.TRUE.equals(equality.apply(frame.execution, values)) ? null : value;
        });
    }

    /** Creates {@code (a, b) < (c, d)} or the like from the comparisons {@code a < c} and {@code b < d}. */
    public static Scalar createRowComparison(String operator, List<Call> comparisons, List<Call> equalities) {
        return new SpecialFormExpression(
                Kind.ROW_COMPARISON, operator, Types.BOOL, List.copyOf(comparisons), (operands, frame) -> {
                    for (int i = 0; ; i++) {
                        @Nullable Object[] values = frame.evaluateAll(operands[i].operands);
                        if (i == operands.length - 1
                                || !Boolean.TRUE.equals(equalities.get(i).apply(frame.execution, values))) {
                            return comparisons.get(i).apply(frame.execution, values);
                        }
                    }
                });
    }

    /** Creates CASE from alternating conditions and results, followed by the result of ELSE. */
    public static Scalar createCase(SqlType type, List<Scalar> branches) {
        return create("CASE", type, branches, (operands, frame) -> {
            for (int i = 0; i + 1 < operands.length; i += 2) {
                if (operands[i].isTrue(frame)) {
                    return operands[i + 1].evaluateTraced(frame);
                }
            }
            return operands[operands.length - 1].evaluateTraced(frame);
        });
    }

    public static Scalar createCoalesce(SqlType type, List<Scalar> values) {
        return create("COALESCE", type, values, (operands, frame) -> {
            for (Scalar operand : operands) {
                Object value = TracedValue.resolve(operand.evaluateTraced(frame));
                if (value != null) {
                    return value;
                }
            }
            return null;
        });
    }

    /** Creates GREATEST or LEAST. */
    public static Scalar createExtremum(SqlType type, List<Scalar> values, boolean isGreatest) {
        Comparator<Object> order = isGreatest
                ? Values.getComparator(type)
                : Values.getComparator(type).reversed();
        Supplier<@Nullable TracedOperator> operator =
                TracedOperator.memoize(() -> TracedOperator.findExtremum(type, values.size(), isGreatest));
        return create(
                isGreatest ? "GREATEST" : "LEAST",
                type,
                values,
                (operands, frame) -> TracedValue.apply(
                        operator,
                        frame.evaluateAllTraced(operands),
                        plainValues -> Values.findGreatest(plainValues, order)));
    }

    public static Scalar createCast(Scalar operand, SqlType target, Cast cast, CastContext castContext) {
        SqlType source = operand.getType();
        boolean parsesInterval = Casts.parsesInterval(source, target);
        boolean hasWidePadding = Modifiers.hasWidePadding(target);
        Supplier<@Nullable TracedOperator> operator =
                TracedOperator.memoize(() -> TracedOperator.findCast(source, target, castContext));
        return create("::" + target, target, List.of(operand), (operands, frame) -> {
            // A partial replay would repeat the cast with the session's style.
            Object tracedValue = parsesInterval && frame.execution.usesDefaultIntervalStyle()
                    ? operands[0].evaluate(frame)
                    : operands[0].evaluateTraced(frame);
            Object value = TracedValue.unwrap(tracedValue);
            if (value == null) {
                return TracedValue.guard(tracedValue);
            }
            ValueCosts.chargeCast(value, source, target, frame.execution);
            Object result = tracedValue instanceof TracedValue traced
                    ? traced.applyCast(cast, operator, frame.execution)
                    : cast.apply(value, frame.execution);
            if (hasWidePadding
                    && result != null
                    && !frame.execution.getCatalog().hasVersion5Semantics()) {
                frame.execution.chargeTransientValue(requireNonNull(TracedValue.unwrap(result)));
            }
            return result;
        });
    }

    /** Creates an array or, if type is a record type, a row. */
    public static Scalar createList(SqlType type, List<Scalar> members) {
        boolean isRow = type.kind() == TypeKind.RECORD;
        boolean hasWideMember = members.stream().anyMatch(member -> Modifiers.hasWidePadding(member.getType()));
        Supplier<@Nullable TracedOperator> operator =
                TracedOperator.memoize(() -> TracedOperator.findList(type, members.size()));
        return new SpecialFormExpression(
                isRow ? Kind.ROW : Kind.OTHER, isRow ? "ROW" : "ARRAY", type, members, (operands, frame) -> {
                    @Nullable
                    Object[] values =
                            hasWideMember && !frame.execution.getCatalog().hasVersion5Semantics()
                                    ? evaluatePaddedMembers(operands, frame)
                                    : frame.evaluateAllTraced(operands);
                    MemoryAccount.checkValueSize(values);
                    return isRow
                            ? TracedValue.createRecord(values)
                            : TracedValue.apply(operator, values, elements -> Arrays.asList(elements));
                });
    }

    /** A member that calls a routine resets the row's charge, so the constructor reserves its own total. */
    private static @Nullable Object[] evaluatePaddedMembers(Scalar[] members, Frame frame) {
        @Nullable Object[] values = new Object[members.length];
        long byteCount = 0;
        for (int index = 0; index < members.length; index++) {
            values[index] = members[index].evaluateTraced(frame);
            byteCount += Values.estimateSize(TracedValue.unwrap(values[index]));
            frame.execution.raiseTransientBytes(byteCount);
        }
        return values;
    }

    public static Scalar createFieldSelection(Scalar record, int fieldIndex) {
        SqlType.Field field = record.getType().fields().get(fieldIndex);
        return create(
                "." + field.name() + "#" + fieldIndex,
                field.type(),
                List.of(record),
                (operands, frame) -> TracedValue.getField(operands[0].compute(frame), fieldIndex));
    }

    public static Scalar createSubscript(Scalar array, Scalar subscript) {
        int lowerBound = array.getType().lowerBound();
        return create("SUBSCRIPT", array.getType().elementType(), List.of(array, subscript), (operands, frame) -> {
            Object value = TracedValue.guard(operands[0].compute(frame));
            if (value == null || !(operands[1].evaluate(frame) instanceof Long index)) {
                return null;
            }
            List<@Nullable Object> elements = Values.asList(value);
            return index < lowerBound || index - lowerBound >= elements.size()
                    ? null
                    : elements.get((int) (index - lowerBound));
        });
    }

    public static Scalar createSlice(Scalar array, Scalar lower, Scalar upper) {
        int lowerBound = array.getType().lowerBound();
        SqlType type = array.getType().elementType().arrayType();
        return create("SLICE", type, List.of(array, lower, upper), (operands, frame) -> {
            @Nullable Object[] values = frame.evaluateAll(operands);
            if (values[0] == null || !(values[1] instanceof Long first) || !(values[2] instanceof Long last)) {
                return null;
            }
            List<@Nullable Object> elements = Values.asList(values[0]);
            int start = Math.clamp(first - lowerBound, 0, elements.size());
            return new ArrayList<>(elements.subList(start, Math.clamp(last - lowerBound + 1, start, elements.size())));
        });
    }

    /** Creates an expression with the value of operand, whose structure the planner does not inspect. */
    public static Scalar createOpaque(Scalar operand) {
        return create("", operand.getType(), List.of(operand), (operands, frame) -> operands[0].compute(frame));
    }

    /** Creates an expression that is null if guard is, and otherwise value. */
    public static Scalar createNullGuard(Scalar guard, Scalar value) {
        return create(
                "GUARD",
                value.getType(),
                List.of(guard, value),
                (operands, frame) -> TracedValue.resolve(operands[0].evaluateTraced(frame)) == null
                        ? null
                        : operands[1].evaluateTraced(frame));
    }

    /** Creates the least text that can match a LIKE pattern or, if isUpper, a text above all that can. */
    public static Scalar createPatternBound(Scalar pattern, boolean isUpper) {
        return create(isUpper ? "PATTERN_END" : "PATTERN_START", Types.TEXT, List.of(pattern), (operands, frame) -> {
            if (!(operands[0].evaluate(frame) instanceof String text)) {
                return null;
            }
            int length = 0;
            while (length < text.length()
                    && "%_\\".indexOf(text.charAt(length)) < 0
                    && text.charAt(length) < Character.MIN_SURROGATE - 1) {
                length++;
            }
            if (!isUpper) {
                return text.substring(0, length);
            }
            // The last case is longer than an index key can be, so that it is above all of them.
            return length > 0
                    ? text.substring(0, length - 1) + (char) (text.charAt(length - 1) + 1)
                    : Character.toString(Character.MAX_CODE_POINT).repeat(KeyCodec.MAX_KEY_BYTES / 4);
        });
    }

    /**
     * Creates an inclusive bound for the dates or timestamps of keyType that, cast to the type of timestamp, are on one side of it.
     * Near a change of the time zone's offset it is wider by that change.
     */
    public static Scalar createTimeBound(Scalar timestamp, SqlType keyType, boolean isUpper) {
        return create((isUpper ? "LAST_" : "FIRST_") + keyType, keyType, List.of(timestamp), (operands, frame) -> {
            Long micros = (Long) operands[0].evaluate(frame);
            if (micros == null || !DateTimes.isFinite(micros)) {
                return micros;
            }
            SqlTimeZone zone = timestamp.getType().kind() == TypeKind.TIMESTAMPTZ
                    ? frame.execution.getTimeZone()
                    : SqlTimeZone.UTC;
            IntSummaryStatistics offsets = IntStream.rangeClosed(-2, 2)
                    .map(dayCount -> zone.getOffsetSeconds(micros + dayCount * DateTimes.MICROS_PER_DAY))
                    .summaryStatistics();
            long localMicros = micros + (isUpper ? offsets.getMax() : offsets.getMin()) * DateTimes.MICROS_PER_SECOND;
            return keyType.kind() == TypeKind.DATE
                    ? DateTimes.getDate(isUpper ? localMicros : localMicros + DateTimes.MICROS_PER_DAY - 1)
                    : localMicros;
        });
    }

    /** Evaluates operand, which reads no slot, at most once in each execution. */
    public static Scalar createOnce(Scalar operand, int stateIndex) {
        return create("", operand.getType(), List.of(operand), (operands, frame) -> {
            Object value = frame.getState(stateIndex);
            if (value == null) {
                value = operands[0].evaluate(frame);
                frame.setState(stateIndex, value);
            }
            return value;
        });
    }

    /** Evaluates value once, and then the expression that bodyBuilder makes from a reference to the result. */
    public static Scalar createLet(Scalar value, int stateIndex, UnaryOperator<Scalar> bodyBuilder) {
        Scalar body = bodyBuilder.apply(
                create("VALUE", value.getType(), List.of(), (operands, frame) -> frame.getState(stateIndex)));
        return create("LET", body.getType(), List.of(value, body), (operands, frame) -> {
            frame.setState(stateIndex, operands[0].evaluateTraced(frame));
            return operands[1].evaluateTraced(frame);
        });
    }

    /** Returns an expression that evaluates value and stores the result for {@link #createLoad}. */
    public static Scalar createStore(Scalar value, int stateIndex) {
        return create("STORE", value.getType(), List.of(value), (operands, frame) -> {
            Object result = operands[0].evaluate(frame);
            frame.setState(stateIndex, result);
            return result;
        });
    }

    /** Returns the result of value that {@link #createStore} has stored last. */
    public static Scalar createLoad(Scalar value, int stateIndex) {
        return create("LOAD", value.getType(), List.of(value), (operands, frame) -> frame.getState(stateIndex));
    }

    private static Scalar create(String name, SqlType type, List<Scalar> operands, Evaluator evaluator) {
        return new SpecialFormExpression(Kind.OTHER, name, type, operands, evaluator);
    }
}
