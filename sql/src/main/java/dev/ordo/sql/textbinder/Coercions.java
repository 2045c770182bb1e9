package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.replay.PlanningLedger;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.system.ObjectNames;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.DateTimeParser;
import dev.ordo.sql.type.IntervalParser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inserts casts, gives literals and parameters their types, and folds constants. */
public final class Coercions {
    /** Larger results of constant expressions are computed at run time, which keeps cached plans small. */
    private static final int MAX_FOLDED_BYTES = 4096;

    /** Folding stops once it has discarded results of this total size, which bounds the time of planning. */
    private static final int MAX_DISCARDED_BYTES = 1 << 20;

    private static final long MAX_FOLDING_WORK = 4 << 20;

    /** A literal whose value is larger than this, such as 1e100000, counts toward the planning steps. */
    private static final long VALUE_BYTES_PER_LITERAL_CHARACTER = 128;

    /** The offsets of the literals that are the argument of date(). A new definition stores only their date. */
    final Set<Integer> dateArgumentOffsets = new TreeSet<>();

    private final Binder binder;
    private final WorkBudget foldingBudget = new WorkBudget(MAX_FOLDING_WORK);
    private final IdentityHashMap<Scalar, SourcePosition> literalPositions = new IdentityHashMap<>();

    /** The types of each date or time literal in the statement's text, by its source offset. */
    final Map<Integer, List<SqlType>> dateTimeLiterals = new TreeMap<>();

    /** Whether a text is cast to an interval at run time, which depends on IntervalStyle. Stored definitions may do so. */
    boolean parsesInterval;

    private long discardedBytes;
    private boolean allowsParameterCasts;

    Coercions(Binder binder) {
        this.binder = binder;
    }

    Scalar createLiteral(Expression.StringLiteral literal) {
        Scalar constant = new Scalar.Constant(Types.UNKNOWN, literal.value());
        if (binder.isInStatementText() && literal.position().offset() >= 0) {
            literalPositions.put(constant, literal.position());
        }
        return constant;
    }

    /** Casts value to target, or raises 42846. */
    Scalar coerce(Scalar value, SqlType target, CastContext context) {
        if (value instanceof Scalar.Parameter parameter && value.getType().isUnknown()) {
            return coerceParameter(parameter, target, context);
        }
        SqlType source = value.getType();
        if (source.equals(target)
                || target.kind() == TypeKind.PSEUDO
                || target.isUnknown()
                || (target.equals(Types.RECORD) && source.isSameAs(target))) {
            return value;
        }
        if (source.kind() == TypeKind.RECORD
                && target.kind() == TypeKind.RECORD
                && source.fields().size() == target.fields().size()) {
            return coerceFields(value, target, context);
        }
        Cast cast = Casts.resolve(source, target, context);
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordCast(source, target));
        if (value instanceof Scalar.Constant constant) {
            SourcePosition position = literalPositions.get(constant);
            if (position != null
                    && (isDateTime(target)
                            || mayDependOnStyles(target, (String) requireNonNull(constant.getValue())))) {
                dateTimeLiterals
                        .computeIfAbsent(position.offset(), _ -> new ArrayList<>())
                        .add(
                                target.isSameAs(Types.TIMESTAMPTZ) && dateArgumentOffsets.contains(position.offset())
                                        ? Types.DATE
                                        : target.withoutModifier());
            }
            if (position != null) {
                binder.findNameRecorder().ifPresent(recorder -> recorder.recordLiteralType(position, target));
            }
            Scalar folded = foldCast(constant, target, cast);
            if (position != null && folded instanceof Scalar.Constant literal) {
                binder.findNameRecorder()
                        .ifPresent(recorder ->
                                recorder.recordLiteral(position, target, requireNonNull(literal.getValue())));
            }
            if (folded != null) {
                return folded;
            }
        } else if (cast.isIdentity() && value instanceof Scalar.Slot slot) {
            return new Scalar.Slot(target, slot.getIndex(), slot.toString());
        } else if (cast.isIdentity() && value instanceof Scalar.Parameter parameter) {
            return new Scalar.Parameter(target, parameter.getIndex());
        } else if (cast.isIdentity()
                && source.isSameAs(target)
                && context != CastContext.EXPLICIT
                && target.modifier() < 0
                && value instanceof Call) {
            return value;
        }
        binder.isImmutable &= Casts.isImmutable(source, target);
        parsesInterval |=
                source.scalarType().category() == 'S' && target.scalarType().kind() == TypeKind.INTERVAL;
        return evaluateOnce(SpecialFormExpression.createCast(value, target, cast));
    }

    /** Returns whether the value of the literal text can depend on DateStyle or IntervalStyle. */
    private static boolean mayDependOnStyles(SqlType type, String text) {
        return type.scalarType().kind() == TypeKind.INTERVAL
                ? IntervalParser.mayDependOnStyle(text)
                : isDateTime(type) && DateTimeParser.mayDependOnDateOrder(text);
    }

    private static boolean isDateTime(SqlType type) {
        return type.scalarType().category() == 'D';
    }

    /** Casts value to rowType, the row type of a relation, or raises 42846. */
    Scalar coerceRow(Scalar value, SqlType rowType, CastContext context) {
        if (value instanceof Scalar.Constant constant
                && constant.getValue() == null
                && (value.getType().isUnknown() || value.getType().equals(Types.RECORD))) {
            return new Scalar.Constant(rowType, null);
        }
        SqlType source = value.getType();
        if (source.kind() == TypeKind.RECORD
                && source.fields().size() != rowType.fields().size()) {
            throw Binder.createError(
                    SqlState.CANNOT_COERCE,
                    "cannot cast a record of %d known fields to a row of %d columns",
                    source.fields().size(),
                    rowType.fields().size());
        }
        return source.kind() == TypeKind.RECORD && !source.equals(rowType)
                ? share(value, shared -> coerce(shared, rowType, context))
                : coerce(value, rowType, context);
    }

    private Scalar coerceFields(Scalar record, SqlType target, CastContext context) {
        List<Scalar> fields = new ArrayList<>();
        for (int i = 0; i < target.fields().size(); i++) {
            Scalar field = SpecialFormExpression.hasKind(record, SpecialFormExpression.Kind.ROW)
                    ? record.getOperand(i)
                    : SpecialFormExpression.createFieldSelection(record, i);
            fields.add(coerce(field, target.fields().get(i).type(), context));
        }
        Scalar row = SpecialFormExpression.createList(target, fields);
        return SpecialFormExpression.hasKind(record, SpecialFormExpression.Kind.ROW)
                ? row
                : SpecialFormExpression.createNullGuard(record, row);
    }

    private Scalar coerceParameter(Scalar.Parameter parameter, SqlType target, CastContext context) {
        int index = parameter.getIndex();
        if (binder.parameterTypes.get(index).isUnknown()) {
            if (target.isUnknown() || target.kind() == TypeKind.PSEUDO) {
                return parameter;
            }
            binder.parameterTypes.set(index, target.withoutModifier());
        } else if (!allowsParameterCasts && !target.isUnknown() && target.kind() != TypeKind.PSEUDO) {
            checkParameterType(index, target);
        }
        return coerce(new Scalar.Parameter(binder.parameterTypes.get(index), index), target, context);
    }

    /** Raises 42P08 if the parameter at index, whose type one use has determined, needs another type for a second use. */
    void checkParameterType(int index, SqlType type) {
        SqlType firstType = binder.parameterTypes.get(index);
        if (!haveSameInput(firstType, type) && !binder.usesOldBehavior("a parameter of two types")) {
            throw Binder.createError(
                            SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $%d", index + 1)
                    .withDetail(firstType.displayName() + " versus " + type.displayName());
        }
    }

    /** Returns whether a text that is valid for both types has the same value in both. */
    static boolean haveSameInput(SqlType left, SqlType right) {
        return left.isSameAs(right)
                || (left.category() == 'S' && right.category() == 'S')
                || (left.kind() == TypeKind.INTEGER && right.kind() == TypeKind.INTEGER)
                || (left.isArray() && right.isArray() && haveSameInput(left.elementType(), right.elementType()));
    }

    /** Runs action, in which a parameter keeps the type of its first use, as in PostgreSQL's BETWEEN. */
    Scalar allowParameterCasts(Supplier<Scalar> action) {
        allowsParameterCasts = true;
        Scalar result = action.get();
        allowsParameterCasts = false;
        return result;
    }

    /** Returns the cast of constant, or null if it depends on the session or fails only if it is evaluated. */
    private @Nullable Scalar foldCast(Scalar.Constant constant, SqlType target, Cast cast) {
        Object value = constant.getValue();
        if (value == null) {
            return new Scalar.Constant(target, null);
        }
        boolean isLiteral = constant.getType().isUnknown();
        if (isLiteral
                && target.kind() == TypeKind.OBJECT_ID
                && target.name().startsWith("reg")
                && !((String) value).chars().allMatch(Character::isDigit)) {
            long oid = new ObjectNames(binder.catalog, binder.searchPath)
                    .resolveListedOid(target, (String) value, binder::usesOldBehavior);
            binder.checkSchemaUsage((int) oid);
            binder.addDependency((int) oid, 0);
            // Certification covers the definition of the named object. That of an index is part of its table's.
            TableIndex index = binder.catalog.findIndex((int) oid);
            binder.addRowType(index != null ? index.table().oid() : (int) oid);
            return new Scalar.Constant(target, oid);
        }
        if (isLiteral && binder.isInStatementText() && mayDependOnStyles(target, (String) value)) {
            return null;
        }
        if (!isLiteral && !Casts.isImmutable(constant.getType(), target)) {
            return null;
        }
        if (!isLiteral
                && binder.isInStatementText()
                && (value instanceof List<?> elements ? elements.stream() : Stream.of(value))
                        .anyMatch(element -> element instanceof String text && mayDependOnStyles(target, text))
                && !binder.usesOldBehavior("a constant text that is cast to an interval")) {
            return null;
        }
        long allowedBytes = isLiteral ? ((String) value).length() * VALUE_BYTES_PER_LITERAL_CHARACTER : 0;
        ConstantContext context = createFoldingContext(allowedBytes);
        try {
            if (!isLiteral && !cast.isIdentity()) {
                context.chargeBudget(WorkBudget.estimateWork(value));
            }
            ValueCosts.chargeCast(value, constant.getType(), target, context);
            Object result = cast.apply(value, context);
            if (isLiteral) {
                chargeLiteral((String) value, result);
            }
            boolean isConstant = Casts.isImmutable(constant.getType(), target)
                    || Objects.deepEquals(result, cast.apply(value, context.withOtherTimeZone()));
            return isConstant ? new Scalar.Constant(target, result) : null;
        } catch (SqlException e) {
            if (isLiteral && e.state() != SqlState.FEATURE_NOT_SUPPORTED) {
                throw e;
            }
            return null;
        }
    }

    /** Returns the value of call if it is known now, else call. An error is left to the evaluation. */
    Scalar fold(Call call) {
        ResolvedFunction function = call.getFunction();
        if (function.definition().isStrict()
                && call.getOperands().stream()
                        .anyMatch(operand ->
                                operand instanceof Scalar.Constant constant && constant.getValue() == null)) {
            return new Scalar.Constant(call.getType(), null);
        }
        if (function.definition().volatility() != Volatility.IMMUTABLE
                || discardedBytes > MAX_DISCARDED_BYTES
                || function.body() instanceof RoutineBody
                || !call.getOperands().stream().allMatch(Scalar.Constant.class::isInstance)) {
            return call;
        }
        try {
            ConstantContext context = createFoldingContext(0);
            @Nullable Object[] arguments = getConstants(call.getOperands());
            context.chargeBudget(WorkBudget.estimateWork(Arrays.asList(arguments)));
            context.chargeCost(ValueCosts.estimateCost(Arrays.asList(arguments)));
            Object value = call.apply(context, arguments);
            long byteCount = Values.estimateSize(value);
            discardedBytes += byteCount > MAX_FOLDED_BYTES ? byteCount : 0;
            return byteCount > MAX_FOLDED_BYTES ? call : new Scalar.Constant(call.getType(), value);
        } catch (SqlException _) {
            return call;
        }
    }

    private ConstantContext createFoldingContext(long allowedResultBytes) {
        return ConstantContext.createForFolding(
                foldingBudget,
                allowedResultBytes,
                binder.environment.isReplay()
                        ? cost -> binder.chargeSteps((int) (cost / PlanningLedger.STEP_COST))
                        : null,
                binder::usesOldBehavior,
                binder.environment.getClusterVersion());
    }

    /** Accounts for value, which has been parsed from the literal text. */
    void chargeLiteral(String text, Object value) {
        long excessBytes = Values.estimateSize(value) - text.length() * VALUE_BYTES_PER_LITERAL_CHARACTER;
        if (excessBytes > 0) {
            binder.chargeSteps(Ints.saturatedCast(excessBytes / 4));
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
    Scalar createArray(SqlType arrayType, List<Scalar> elements) {
        return elements.stream().allMatch(Scalar.Constant.class::isInstance)
                ? new Scalar.Constant(arrayType, Arrays.asList(getConstants(elements)))
                : evaluateOnce(SpecialFormExpression.createList(arrayType, elements));
    }

    /** Caches the value of expression within an execution if it is the same for all rows and worth caching. */
    private Scalar evaluateOnce(Scalar expression) {
        boolean isWorthCaching = expression.getType().isArray() || expression.getOperand(0) instanceof Scalar.Constant;
        return isWorthCaching && isFixed(expression)
                ? SpecialFormExpression.createOnce(expression, binder.allocateState())
                : expression;
    }

    private static boolean isFixed(Scalar expression) {
        if (expression.getOperands().isEmpty()) {
            return expression instanceof Scalar.Constant || expression instanceof Scalar.Parameter;
        }
        return !expression.isVolatile() && expression.getOperands().stream().allMatch(Coercions::isFixed);
    }

    Scalar resolveUnknown(Scalar value) {
        if (!value.getType().isUnknown()) {
            return value;
        }
        if (value instanceof Scalar.Parameter parameter
                && !binder.parameterTypes.get(parameter.getIndex()).isUnknown()) {
            return new Scalar.Parameter(binder.parameterTypes.get(parameter.getIndex()), parameter.getIndex());
        }
        return coerce(value, Types.TEXT, CastContext.IMPLICIT);
    }

    /** Requires value, the argument of constructName, to be a boolean. */
    Scalar toCondition(Scalar value, String constructName) {
        return toArgument(value, Types.BOOL, constructName);
    }

    /** Casts value, the argument of constructName, to target as an assignment does, or raises 42804. */
    Scalar toArgument(Scalar value, SqlType target, String constructName) {
        if (!isAssignable(value, target)) {
            throw Binder.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of %s must be type %s, not type %s",
                    constructName,
                    target.displayName(),
                    value.getType().displayName());
        }
        return coerce(value, target, CastContext.ASSIGNMENT);
    }

    Scalar assign(Scalar value, Column column) {
        return assign(value, column.type(), "column \"" + column.name() + "\"");
    }

    /** Casts value for storage in targetName, or raises 42804. */
    Scalar assign(Scalar value, SqlType target, String targetName) {
        if (!isAssignable(value, target)) {
            throw Binder.createError(
                            SqlState.DATATYPE_MISMATCH,
                            "%s is of type %s but expression is of type %s",
                            targetName,
                            target.displayName(),
                            value.getType().displayName())
                    .withHint("You will need to rewrite or cast the expression.");
        }
        return coerce(value, target, CastContext.ASSIGNMENT);
    }

    private static boolean isAssignable(Scalar value, SqlType target) {
        return value.getType().isSameAs(target) || Casts.find(value.getType(), target, CastContext.ASSIGNMENT) != null;
    }

    /** Returns the type of a construct, such as CASE, whose result is one of values. */
    static SqlType findCommonType(List<Scalar> values, String constructName) {
        SqlType first = values.getFirst().getType();
        if (!first.isUnknown()
                && values.stream().allMatch(value -> value.getType().equals(first))) {
            return first;
        }
        return Casts.resolveCommonType(values.stream().map(Scalar::getType).toList(), constructName)
                .withoutModifier();
    }

    List<Scalar> coerceAll(List<Scalar> values, SqlType target) {
        return values.stream()
                .map(value -> coerce(value, target, CastContext.IMPLICIT))
                .toList();
    }

    /** Casts arguments to the parameter types of function, and records that the statement calls it. */
    List<Scalar> coerceArguments(ResolvedFunction function, List<Scalar> arguments) {
        Volatility volatility = function.definition().volatility();
        binder.isImmutable &= volatility == Volatility.IMMUTABLE || isImmutableConcatenation(function);
        binder.volatileCount += volatility == Volatility.VOLATILE ? 1 : 0;
        List<Scalar> coerced = new ArrayList<>();
        for (Scalar argument : arguments) {
            SqlType type = function.argumentTypes().get(coerced.size());
            coerced.add(
                    argument.getType().isSameAs(type) && !type.isUnknown()
                            ? argument
                            : coerce(argument, type, CastContext.IMPLICIT));
        }
        return coerced;
    }

    /** The concatenation of text with another type is only as volatile as the output of that type. */
    private static boolean isImmutableConcatenation(ResolvedFunction function) {
        return function.definition().name().equals("||")
                && function.argumentTypes().stream().allMatch(type -> switch (type.kind()) {
                    case TEXT, PADDED_TEXT, INTEGER, NUMERIC, FLOAT, BOOLEAN, UUID, JSON, JSONB -> true;
                    default -> false;
                });
    }

    /** Resolves a binary operator, without folding it. */
    public Call createOperator(String symbol, Scalar left, Scalar right) {
        ResolvedFunction function =
                binder.environment.getFunctions().resolveOperator(symbol, left.getType(), right.getType());
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordOperator(symbol, function));
        return new Call(function, coerceArguments(function, List.of(left, right)));
    }

    /** Lets bodyBuilder use value several times, and still evaluates it once where that matters. */
    Scalar share(Scalar value, UnaryOperator<Scalar> bodyBuilder) {
        boolean isCheap = !value.isVolatile() && value.getSize() <= 12;
        return isCheap || SpecialFormExpression.hasKind(value, SpecialFormExpression.Kind.ROW)
                ? bodyBuilder.apply(value)
                : SpecialFormExpression.createLet(value, binder.allocateState(), bodyBuilder);
    }
}
