package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes binary operators and the constructs that are made of comparisons, on scalars and on rows. */
final class ComparisonAnalyzer {
    private static final Set<String> COMPARISON_OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");

    private final ExpressionAnalyzer expressions;
    private final Analyzer analyzer;
    private final TypeCoercions coercions;

    ComparisonAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.analyzer = expressions.analyzer;
        this.coercions = analyzer.coercions;
    }

    BoundExpression analyzeBinary(Expression.Binary binary) {
        BoundExpression left = expressions.analyze(binary.left());
        if (left instanceof BoundExpression.Row row
                && binary.right() instanceof Expression.ScalarSubquery subquery
                && COMPARISON_OPERATORS.contains(binary.operator())) {
            BoundQuery query = expressions.analyzeSubquery(subquery.query());
            return new BoundExpression.SubqueryComparison(
                    BoundExpression.Quantifier.SINGLE_ROW,
                    compareFields(binary.operator(), row.fields(), createPlaceholders(query)),
                    query);
        }
        BoundExpression right = expressions.analyze(binary.right());
        try {
            return createBinary(binary.operator(), left, right);
        } catch (SqlException e) {
            throw e.withPosition(binary.position().toErrorPosition());
        }
    }

    BoundExpression createBinary(String operator, BoundExpression left, BoundExpression right) {
        if (!(left instanceof BoundExpression.Row leftRow
                && right instanceof BoundExpression.Row rightRow
                && COMPARISON_OPERATORS.contains(operator))) {
            return coercions.createOperator(operator, left, right);
        }
        return BoundExpression.RowComparison.create(compareFields(operator, leftRow.fields(), rightRow.fields()));
    }

    private List<BoundExpression.Call> compareFields(
            String operator, List<BoundExpression> left, List<BoundExpression> right) {
        if (left.size() != right.size() || left.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        return IntStream.range(0, left.size())
                .mapToObj(i -> coercions.createOperator(operator, left.get(i), right.get(i)))
                .toList();
    }

    private static BoundExpression createOr(List<BoundExpression> conditions) {
        return conditions.size() == 1 ? conditions.getFirst() : new BoundExpression.Or(List.copyOf(conditions));
    }

    BoundExpression analyzeDistinctTest(Expression.IsDistinct test) {
        BoundExpression left = expressions.analyze(test.left());
        BoundExpression right = expressions.analyze(test.right());
        if (test.left() instanceof Expression.NullLiteral || test.right() instanceof Expression.NullLiteral) {
            BoundExpression operand = test.left() instanceof Expression.NullLiteral ? right : left;
            return operand.type().kind() == TypeKind.RECORD
                    ? new BoundExpression.PresenceTest(operand)
                    : new BoundExpression.NullTest(operand, true);
        }
        List<BoundExpression.Call> equalities =
                left instanceof BoundExpression.Row leftRow && right instanceof BoundExpression.Row rightRow
                        ? compareFields("=", leftRow.fields(), rightRow.fields())
                        : List.of(coercions.createOperator("=", left, right));
        return createOr(equalities.stream()
                .<BoundExpression>map(BoundExpression.DistinctTest::new)
                .toList());
    }

    /** The result has the type of value if PostgreSQL has an operator that compares value without a cast. */
    BoundExpression createNullIf(BoundExpression value, BoundExpression other) {
        BoundExpression.Call equality = coercions.createOperator("=", value, other);
        SqlType type = value.type();
        SqlType comparedType = equality.arguments().getFirst().type();
        boolean hasCrossTypeOperator = switch (type.kind()) {
            case INTEGER, FLOAT -> type.kind() == comparedType.kind();
            case DATE, TIMESTAMP -> true;
            default -> type.isSameAs(Types.NAME) && comparedType.isSameAs(Types.TEXT);
        };
        BoundExpression result = hasCrossTypeOperator
                        && (type.kind() == TypeKind.INTEGER
                                || !analyzer.context.dialect().widensNullIf())
                ? value
                : equality.arguments().getFirst();
        return new BoundExpression.NullIf(
                result,
                coercions.createOperator(
                        "=",
                        new BoundExpression.Placeholder(0, result.type()),
                        equality.arguments().getLast()));
    }

    BoundExpression analyzeBetween(Expression.Between between) {
        BoundExpression operand = expressions.analyze(between.operand());
        BoundExpression low = expressions.analyze(between.low());
        BoundExpression high = expressions.analyze(between.high());
        requireSeparateLiterals(between.operand(), List.of(low, high));
        if (between.symmetric()) {
            analyzer.chargeCopies(List.of(low, high), 1);
        }
        return coercions.allowParameterCasts(() -> repeatOperand(
                operand,
                between.symmetric() ? 4 : 2,
                value -> between.symmetric()
                        ? new BoundExpression.Or(List.of(createRange(value, low, high), createRange(value, high, low)))
                        : createRange(value, low, high)));
    }

    private BoundExpression createRange(BoundExpression value, BoundExpression lowerBound, BoundExpression upperBound) {
        return new BoundExpression.And(
                List.of(createBinary(">=", value, lowerBound), createBinary("<=", value, upperBound)));
    }

    /** Returns the result of bodyBuilder, which uses operand at most useCount times. */
    private BoundExpression repeatOperand(
            BoundExpression operand, int useCount, UnaryOperator<BoundExpression> bodyBuilder) {
        return switch (operand) {
            case BoundExpression.Constant _, BoundExpression.Parameter _, BoundExpression.ColumnReference _ ->
                bodyBuilder.apply(operand);
            case BoundExpression.Row _ -> {
                analyzer.chargeCopies(operand, useCount - 1);
                yield bodyBuilder.apply(operand);
            }
            default ->
                new BoundExpression.Let(operand, bodyBuilder.apply(new BoundExpression.Placeholder(0, operand.type())));
        };
    }

    /** A literal in operand is parsed for each of comparedValues, so no parameter can stand for it if their types differ. */
    private void requireSeparateLiterals(Expression operand, List<BoundExpression> comparedValues) {
        analyzer.dependsOnLiterals |= hasLiteralOfSeveralTypes(operand, TypeCoercions.listTypes(comparedValues));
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
                yield known.stream().anyMatch(type -> !TypeCoercions.haveSameInput(known.getFirst(), type));
            }
            default -> false;
        };
    }

    /** As in PostgreSQL, the values that read no column form an array, and each other value has a comparison of its own. */
    BoundExpression analyzeInList(Expression.InList list) {
        BoundExpression operand = expressions.analyze(list.operand());
        List<BoundExpression> values = expressions.analyzeAll(list.values());
        List<BoundExpression> elements = new ArrayList<>();
        List<BoundExpression> columnValues = new ArrayList<>();
        values.forEach(value -> (expressions.scope.isReadBy(value) ? columnValues : elements).add(value));
        SqlType elementType = findElementType(operand, elements);
        if (elementType != null && columnValues.isEmpty()) {
            return compareWithElements(operand, elements, elementType);
        }
        if (values.size() == 1) {
            return createBinary("=", operand, values.getFirst());
        }
        requireSeparateLiterals(list.operand(), values);
        return repeatOperand(operand, values.size(), left -> {
            List<BoundExpression> comparisons = new ArrayList<>();
            if (elementType != null) {
                comparisons.add(compareWithElements(left, elements, elementType));
            }
            (elementType != null ? columnValues : values)
                    .forEach(value -> comparisons.add(createBinary("=", left, value)));
            return createOr(comparisons);
        });
    }

    private BoundExpression compareWithElements(BoundExpression operand, List<BoundExpression> elements, SqlType type) {
        return compareWithArray(
                "=",
                operand,
                new BoundExpression.ArrayConstructor(coercions.coerceAll(elements, type), type.arrayType()),
                false);
    }

    /** Returns the element type if values can form an array, or null if each needs its own comparison with operand. */
    private static @Nullable SqlType findElementType(BoundExpression operand, List<BoundExpression> values) {
        if (values.size() <= 1 || operand.type().kind() == TypeKind.RECORD) {
            return null;
        }
        try {
            SqlType type = TypeCoercions.findCommonType(
                            Stream.concat(Stream.of(operand), values.stream())
                                    .map(BoundExpression::type)
                                    .toList(),
                            "IN")
                    .withoutModifier();
            boolean isCoercible = values.stream().allMatch(value -> Casts.isImplicit(value.type(), type));
            return isCoercible && type.arrayOid() != 0 ? type : null;
        } catch (SqlException _) {
            return null;
        }
    }

    BoundExpression analyzeQuantifiedArray(Expression.QuantifiedArray test) {
        return compareWithArray(
                test.operator(), expressions.analyze(test.left()), expressions.analyze(test.array()), test.isAll());
    }

    private BoundExpression compareWithArray(
            String operator, BoundExpression left, BoundExpression array, boolean isAll) {
        if (!array.type().isArray() && !array.type().isUnknown()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        SqlType elementType = array.type().scalarType();
        BoundExpression.Call comparison =
                coercions.createOperator(operator, left, new BoundExpression.Constant(elementType, null));
        checkBoolean(comparison);
        SqlType comparedType = comparison.arguments().getLast().type();
        return new BoundExpression.ArrayComparison(
                new BoundExpression.Call(
                        comparison.function(),
                        List.of(comparison.arguments().getFirst(), new BoundExpression.Constant(comparedType, null)),
                        Types.BOOL),
                comparedType.isSameAs(elementType)
                        ? array
                        : coercions.coerce(array, comparedType.arrayType(), CastContext.IMPLICIT),
                isAll);
    }

    private static void checkBoolean(BoundExpression.Call comparison) {
        if (!comparison.type().isSameAs(Types.BOOL)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL requires operator to yield boolean");
        }
    }

    BoundExpression analyzeQuantifiedSubquery(Expression.QuantifiedSubquery test) {
        BoundExpression left = expressions.analyze(test.left());
        BoundQuery query = expressions.analyzeSubquery(test.query());
        List<BoundExpression> columns = createPlaceholders(query);
        boolean isRow = test.left() instanceof Expression.Row;
        List<BoundExpression> fields = isRow ? ((BoundExpression.Row) left).fields() : List.of(left);
        if (fields.size() != columns.size()) {
            throw SqlException.format(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too %s columns",
                    fields.size() < columns.size() ? "many" : "few");
        }
        boolean isNegated = isRow && test.operator().equals("<>");
        if (isRow && !isNegated && !test.operator().equals("=")) {
            throw SqlException.unsupported(
                    "the operator " + test.operator() + " between a row and ANY or ALL of a subquery");
        }
        List<BoundExpression.Call> comparisons = compareFields(isRow ? "=" : test.operator(), fields, columns);
        checkBoolean(comparisons.getFirst());
        BoundExpression quantified = new BoundExpression.SubqueryComparison(
                test.isAll() != isNegated ? BoundExpression.Quantifier.ALL : BoundExpression.Quantifier.ANY,
                comparisons,
                query);
        return isNegated ? new BoundExpression.Not(quantified) : quantified;
    }

    private static List<BoundExpression> createPlaceholders(BoundQuery query) {
        List<BoundExpression> columns = new ArrayList<>();
        query.listResultFields()
                .forEach(field -> columns.add(new BoundExpression.Placeholder(columns.size(), field.type())));
        return columns;
    }
}
