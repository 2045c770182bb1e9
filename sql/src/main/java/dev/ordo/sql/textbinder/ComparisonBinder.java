package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds binary operators and the constructs that are made of comparisons, on scalars and on rows. */
final class ComparisonBinder {
    private static final Set<String> COMPARISON_OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");
    private static final String VOLATILE_OPERAND = "a volatile operand of BETWEEN or IN";

    private final ExpressionBinder expressions;
    private final Binder binder;
    private final Coercions coercions;

    ComparisonBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
        this.binder = expressions.binder;
        this.coercions = binder.coercions;
    }

    Scalar bindBinary(Expression.Binary binary) {
        Scalar left = expressions.bind(binary.left());
        if (isRow(left) && binary.right() instanceof Expression.ScalarSubquery subquery) {
            return coercions.share(
                    new SubqueryBinder(expressions, subquery.query()).createRow(),
                    row -> createBinary(
                            binary.operator(), left, ExpressionBinder.createRow(ExpressionBinder.expandRecord(row))));
        }
        Scalar right = expressions.bind(binary.right());
        try {
            return createBinary(binary.operator(), left, right);
        } catch (SqlException e) {
            throw binder.isInStatementText() ? e.withPosition(binary.position().toErrorPosition()) : e;
        }
    }

    Scalar createBinary(String operator, Scalar left, Scalar right) {
        if (!isRow(left) || !isRow(right) || !COMPARISON_OPERATORS.contains(operator)) {
            return coercions.fold(coercions.createOperator(operator, left, right));
        }
        List<Call> comparisons = compareFields(operator, left.getOperands(), right.getOperands());
        return switch (operator) {
            case "=" -> SpecialFormExpression.createAnd(List.copyOf(comparisons));
            case "<>" -> SpecialFormExpression.createOr(List.copyOf(comparisons));
            default ->
                SpecialFormExpression.createRowComparison(
                        operator, comparisons, compareFields("=", left.getOperands(), right.getOperands()));
        };
    }

    private static boolean isRow(Scalar value) {
        return SpecialFormExpression.hasKind(value, SpecialFormExpression.Kind.ROW);
    }

    private List<Call> compareFields(String operator, List<Scalar> left, List<Scalar> right) {
        if (left.size() != right.size() || left.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        return IntStream.range(0, left.size())
                .mapToObj(i -> coercions.createOperator(operator, left.get(i), right.get(i)))
                .toList();
    }

    Scalar bindDistinctTest(Expression.IsDistinct test) {
        Scalar left = expressions.bind(test.left());
        Scalar right = expressions.bind(test.right());
        if (test.left() instanceof Expression.NullLiteral || test.right() instanceof Expression.NullLiteral) {
            Scalar operand = test.left() instanceof Expression.NullLiteral ? right : left;
            return operand.getType().kind() == TypeKind.RECORD
                    ? SpecialFormExpression.createPresenceTest(operand)
                    : SpecialFormExpression.createNot(SpecialFormExpression.createNullTest(operand, false));
        }
        List<Call> equalities = isRow(left) && isRow(right)
                ? compareFields("=", left.getOperands(), right.getOperands())
                : List.of(coercions.createOperator("=", left, right));
        return SpecialFormExpression.createOr(equalities.stream()
                .map(SpecialFormExpression::createDistinctTest)
                .toList());
    }

    Scalar bindBetween(Expression.Between between) {
        Scalar operand = expressions.bind(between.operand());
        Scalar low = expressions.bind(between.low());
        Scalar high = expressions.bind(between.high());
        requireSeparateLiterals(between.operand(), List.of(low, high));
        return coercions.allowParameterCasts(() -> repeatOperand(
                operand,
                value -> between.symmetric()
                        ? SpecialFormExpression.createOr(
                                List.of(createRange(value, low, high), createRange(value, high, low)))
                        : createRange(value, low, high)));
    }

    /** A literal in operand is parsed for each of comparedValues, so no parameter can stand for it if their types differ. */
    private void requireSeparateLiterals(Expression operand, List<Scalar> comparedValues) {
        List<SqlType> types = comparedValues.stream().map(Scalar::getType).toList();
        if (hasLiteralOfSeveralTypes(operand, types)
                && !binder.usesOldBehavior("a literal that is compared with several types")) {
            binder.dependsOnLiterals = true;
        }
    }

    private static boolean hasLiteralOfSeveralTypes(Expression operand, List<SqlType> types) {
        return switch (operand) {
            case Expression.Row row ->
                IntStream.range(0, row.fields().size())
                        .anyMatch(i -> hasLiteralOfSeveralTypes(
                                row.fields().get(i),
                                types.stream()
                                        .filter(type -> i < type.fields().size())
                                        .map(type -> type.fields().get(i).type())
                                        .toList()));
            case Expression.StringLiteral _, Expression.Parameter _ -> {
                List<SqlType> known =
                        types.stream().filter(type -> !type.isUnknown()).toList();
                yield known.stream().anyMatch(type -> !Coercions.haveSameInput(known.getFirst(), type));
            }
            default -> false;
        };
    }

    private Scalar createRange(Scalar value, Scalar low, Scalar high) {
        return SpecialFormExpression.createAnd(
                List.of(createBinary(">=", value, low), createBinary("<=", value, high)));
    }

    Scalar bindInList(Expression.InList list) {
        Scalar operand = expressions.bind(list.operand());
        List<Scalar> values = expressions.bindAll(list.values());
        SqlType type = findListType(operand, values);
        if (type == null) {
            requireSeparateLiterals(list.operand(), values);
            return repeatOperand(operand, value -> compareWithEach(value, values));
        }
        return compareWithArray(operand, values, type);
    }

    /** As {@link Coercions#share}, but each comparison evaluates a volatile operand again, as in PostgreSQL. */
    private Scalar repeatOperand(Scalar operand, UnaryOperator<Scalar> bodyBuilder) {
        return operand.isVolatile() && !binder.usesOldBehavior(VOLATILE_OPERAND)
                ? bodyBuilder.apply(operand)
                : coercions.share(operand, bodyBuilder);
    }

    /** Where it can be observed, the values that read no column are evaluated first and together, as in PostgreSQL. */
    private Scalar compareWithEach(Scalar operand, List<Scalar> values) {
        List<Scalar> otherValues = new ArrayList<>(values);
        List<Scalar> arrayValues =
                PhysicalPlanner.extract(otherValues, value -> value.getSlots().isEmpty());
        SqlType type = arrayValues.size() > 1
                        && (operand.isVolatile() || values.stream().anyMatch(Scalar::isVolatile))
                ? findListType(operand, arrayValues)
                : null;
        List<Scalar> comparisons = new ArrayList<>();
        if (type != null && !binder.usesOldBehavior(VOLATILE_OPERAND)) {
            comparisons.add(compareWithArray(operand, arrayValues, type));
        }
        (comparisons.isEmpty() ? values : otherValues)
                .forEach(value -> comparisons.add(createBinary("=", operand, value)));
        return SpecialFormExpression.createOr(comparisons);
    }

    private Scalar compareWithArray(Scalar operand, List<Scalar> values, SqlType type) {
        return createQuantified(
                "=", operand, coercions.createArray(type.arrayType(), coercions.coerceAll(values, type)), false);
    }

    /** Returns the element type if values can form an array, or null if each needs its own comparison. */
    private static @Nullable SqlType findListType(Scalar operand, List<Scalar> values) {
        if (values.size() == 1
                || operand.getType().kind() == TypeKind.RECORD
                || values.stream().anyMatch(value -> !value.getSlots().isEmpty())) {
            return null;
        }
        try {
            SqlType type = Coercions.findCommonType(LogicalPlan.concatenate(List.of(operand), values), "IN")
                    .withoutModifier();
            boolean isCoercible =
                    values.stream().allMatch(value -> Casts.find(value.getType(), type, CastContext.IMPLICIT) != null);
            return isCoercible && type.arrayOid() != 0 ? type : null;
        } catch (SqlException _) {
            return null;
        }
    }

    Scalar bindQuantifiedArray(Expression.QuantifiedArray test) {
        return createQuantified(
                test.operator(), expressions.bind(test.left()), expressions.bind(test.array()), test.isAll());
    }

    private Scalar createQuantified(String operator, Scalar left, Scalar array, boolean isAll) {
        SqlType arrayType = array.getType();
        if (!arrayType.isArray() && !arrayType.isUnknown()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        SqlType elementType = arrayType.scalarType();
        Call comparison =
                requireBoolean(coercions.createOperator(operator, left, new Scalar.Constant(elementType, null)));
        SqlType comparedType = comparison.getOperand(1).getType();
        Scalar list = comparedType.isSameAs(elementType)
                ? array
                : coercions.coerce(array, comparedType.arrayType(), CastContext.IMPLICIT);
        return new Quantified(
                comparison.getOperand(0), list, List.of(comparison), false, isAll, binder.allocateState());
    }

    private static Call requireBoolean(Call comparison) {
        if (!comparison.getType().isSameAs(Types.BOOL)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL requires operator to yield boolean");
        }
        return comparison;
    }

    /** @param isFilter whether null and false have the same effect */
    Scalar bindQuantifiedSubquery(Expression.QuantifiedSubquery test, boolean isFilter) {
        Scalar left = expressions.bind(test.left());
        SubqueryBinder subquery = new SubqueryBinder(expressions, test.query());
        List<Scalar> columns = subquery.getValues();
        boolean isRow = test.left() instanceof Expression.Row;
        List<Scalar> fields = isRow ? left.getOperands() : List.of(left);
        if (fields.size() != columns.size()) {
            throw Binder.createError(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too %s columns",
                    fields.size() < columns.size() ? "many" : "few");
        }
        if (isFilter && test.operator().equals("=") && !test.isAll() && !left.isVolatile() && !subquery.isVolatile()) {
            return subquery.createSemiJoin(compareFields("=", fields, columns));
        }
        boolean isNegated = isRow && test.operator().equals("<>");
        if (isRow && !isNegated && !test.operator().equals("=")) {
            throw SqlException.unsupported(
                    "the operator " + test.operator() + " between a row and ANY or ALL of a subquery");
        }
        List<Call> comparisons = compareFields(isRow ? "=" : test.operator(), fields, columns);
        requireBoolean(comparisons.getFirst());
        Scalar quantified = subquery.createQuantified(comparisons, test.isAll() != isNegated);
        return isNegated ? SpecialFormExpression.createNot(quantified) : quantified;
    }
}
