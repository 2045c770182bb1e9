package dev.ordo.sql.deparse;

import com.google.common.collect.Iterables;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints expressions. As in PostgreSQL, an operand shows its implicit cast, so no later overload changes what it selects. */
final class ExpressionPrinter {
    /** Each nested BETWEEN doubles the text. */
    private static final int MAX_TEXT_LENGTH = 16 << 20;

    private static final Set<String> COMPARISON_OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");

    /** In ascending order of binding strength. */
    private enum Precedence {
        QUANTIFIED,
        OR,
        AND,
        NOT,
        OPERATOR,
        ADDITION,
        MULTIPLICATION,
        ATOM
    }

    /** The text of an expression without outer parentheses. */
    private record Printed(String text, Precedence precedence) {}

    private final PrintContext context;

    /** What a {@link BoundExpression.Placeholder} of the innermost {@link BoundExpression.Let} stands for. */
    private @Nullable Printed placeholder;

    ExpressionPrinter(PrintContext context) {
        this.context = context;
    }

    /** Prints expression where the syntax delimits it. */
    String format(BoundExpression expression) {
        return formatOperand(expression, Precedence.QUANTIFIED);
    }

    /** Prints expression where its context implies the cast to its type. */
    String formatAssigned(BoundExpression expression) {
        return format(
                expression instanceof BoundExpression.Constant constant && constant.value() == null
                        ? new BoundExpression.Constant(constant.type().withoutModifier(), null)
                        : removeImplicitCast(expression));
    }

    /** Prints expression so that no operator beside it can take a part of it. */
    String formatAtom(BoundExpression expression) {
        return formatOperand(expression, Precedence.ATOM);
    }

    String formatAll(List<BoundExpression> expressions) {
        return PrintContext.joinItems(expressions, this::format);
    }

    /** Prints an item of a list in which {@code name.*} would stand for several values. */
    String formatListItem(BoundExpression expression) {
        String text = format(expression);
        BoundExpression value = removeImplicitCast(expression);
        if (!text.endsWith(".*")
                || !(value instanceof BoundExpression.WholeRow || value instanceof BoundExpression.Parameter)) {
            return text;
        }
        return text + "::" + context.constants.formatType(value.type());
    }

    static BoundExpression removeImplicitCast(BoundExpression expression) {
        return expression instanceof BoundExpression.Cast cast
                        && cast.context() != CastContext.EXPLICIT
                        && !cast.operand().type().isUnknown()
                ? removeImplicitCast(cast.operand())
                : expression;
    }

    private String formatOperand(BoundExpression expression, Precedence minPrecedence) {
        Printed printed = print(expression);
        if (printed.text.length() > MAX_TEXT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the text of a definition exceeds maxLength=" + MAX_TEXT_LENGTH);
        }
        return printed.precedence.compareTo(context.isPretty ? minPrecedence : Precedence.ATOM) < 0
                ? "(" + printed.text + ")"
                : printed.text;
    }

    private Printed print(BoundExpression expression) {
        return switch (expression) {
            case BoundExpression.Constant constant -> createAtom(context.constants.formatConstant(constant));
            case BoundExpression.Parameter parameter ->
                createAtom(formatParameter(parameter) + (isTriggerRow(parameter) ? ".*" : ""));
            case BoundExpression.ColumnReference column -> createAtom(context.ranges.formatColumn(column));
            case BoundExpression.WholeRow row ->
                createAtom(
                        Identifiers.quote(context.ranges.getRange(row.rangeId()).name()) + ".*");
            case BoundExpression.OutputReference output ->
                createAtom(Identifiers.quote(
                        context.ranges.getRange(output.queryId()).getColumnName(output.index() + 1)));
            case BoundExpression.Placeholder _ -> Objects.requireNonNull(placeholder);
            case BoundExpression.Let let -> printLet(let);
            case BoundExpression.Cast cast -> printCast(cast);
            case BoundExpression.Call call ->
                call.function().isOperator() ? printOperator(call) : createAtom(context.calls.formatBuiltin(call));
            case BoundExpression.RoutineCall call -> createAtom(context.calls.formatRoutineCall(call));
            case BoundExpression.Aggregate aggregate -> createAtom(context.calls.formatAggregate(aggregate));
            case BoundExpression.Grouping grouping ->
                createAtom(context.calls.formatSpecialForm("GROUPING", grouping.keys()));
            case BoundExpression.GroupingSets _ -> throw new IllegalArgumentException("grouping sets outside GROUP BY");
            case BoundExpression.WindowCall call -> createAtom(context.calls.formatWindowCall(call));
            case BoundExpression.And and -> printConnective(and.operands(), Precedence.AND);
            case BoundExpression.Or or -> printConnective(or.operands(), Precedence.OR);
            case BoundExpression.Not not -> printNegation(not.operand());
            case BoundExpression.NullTest test -> printTest(test.operand(), test.isNegated() ? "NOT NULL" : "NULL");
            case BoundExpression.PresenceTest test -> printTest(test.operand(), "DISTINCT FROM NULL");
            case BoundExpression.BooleanTest test -> printTest(test.operand(), test.expected() ? "TRUE" : "FALSE");
            case BoundExpression.DistinctTest test ->
                printTest(
                        getOperand(test.equality(), 0), "DISTINCT FROM " + formatAtom(getOperand(test.equality(), 1)));
            case BoundExpression.RowComparison(List<BoundExpression.Call> comparisons) ->
                createAtom("(ROW(%s) %s ROW(%s))"
                        .formatted(
                                formatSide(comparisons, 0),
                                comparisons.getFirst().function().name(),
                                formatSide(comparisons, 1)));
            case BoundExpression.ArrayComparison test ->
                printArrayComparison(test, test.comparison().function().name(), test.isAll());
            case BoundExpression.SubqueryComparison test -> createAtom(formatSubqueryComparison(test));
            case BoundExpression.Subquery subquery -> createAtom(formatSubquery(subquery));
            case BoundExpression.Case choice -> createAtom(formatCase(choice));
            case BoundExpression.Coalesce coalesce ->
                createAtom(context.calls.formatSpecialForm("COALESCE", coalesce.operands()));
            case BoundExpression.Extremum extremum ->
                createAtom(context.calls.formatSpecialForm(
                        extremum.isGreatest() ? "GREATEST" : "LEAST", extremum.operands()));
            case BoundExpression.NullIf nullIf ->
                createAtom(context.calls.formatSpecialForm(
                        "NULLIF", List.of(nullIf.value(), getOperand(nullIf.equality(), 1))));
            case BoundExpression.ArrayConstructor array -> printArray(array);
            case BoundExpression.Row row -> createAtom(formatRow(row));
            case BoundExpression.FieldSelection field -> createAtom(formatField(field));
            case BoundExpression.Subscript subscript ->
                createAtom(formatContainer(subscript.operand()) + "[" + formatAssigned(subscript.index()) + "]");
            case BoundExpression.Slice slice ->
                createAtom("%s[%s:%s]"
                        .formatted(
                                formatContainer(slice.operand()),
                                slice.lower() == null ? "" : formatAssigned(slice.lower()),
                                slice.upper() == null ? "" : formatAssigned(slice.upper())));
            case BoundExpression.Default _ -> createAtom("DEFAULT");
        };
    }

    private static Printed createAtom(String text) {
        return new Printed(text, Precedence.ATOM);
    }

    private boolean isTriggerRow(BoundExpression expression) {
        return context.routine == null
                && expression instanceof BoundExpression.Parameter
                && expression.type().kind() == TypeKind.RECORD;
    }

    private String formatParameter(BoundExpression.Parameter parameter) {
        Routine routine = context.routine;
        String name = routine == null
                ? null
                : routine.getInputParameters().get(parameter.index()).name();
        if (isTriggerRow(parameter)) {
            return parameter.index() == 0 ? "old" : "new";
        } else if (routine != null && name != null) {
            return (context.ranges.isEmpty() ? "" : Identifiers.quote(routine.name()) + ".") + Identifiers.quote(name);
        }
        return "$" + (parameter.index() + 1);
    }

    private Printed printLet(BoundExpression.Let let) {
        Printed outerPlaceholder = placeholder;
        placeholder = print(let.value());
        Printed body = print(let.body());
        placeholder = outerPlaceholder;
        return body;
    }

    private Printed printCast(BoundExpression.Cast cast) {
        SqlType type = cast.type();
        BoundExpression operand = cast.operand();
        // Only an explicit cast truncates to a modifier, and an anonymous record type has no name.
        if (cast.context() != CastContext.EXPLICIT
                && (type.modifier() >= 0 || type.scalarType().category() == 'P')) {
            return print(operand);
        }
        // A literal that each execution parses would otherwise get its value when the text is analyzed.
        if (operand instanceof BoundExpression.Constant literal
                && literal.type().isUnknown()
                && type.scalarType().kind() != TypeKind.RECORD) {
            return printCast(new BoundExpression.Cast(
                    new BoundExpression.Constant(Types.TEXT, literal.value()), type, CastContext.EXPLICIT));
        }
        String text = operand instanceof BoundExpression.Constant constant
                        && (constant.type().isUnknown() || constant.type().equals(type.withoutModifier()))
                ? context.constants.formatLiteral(constant)
                : context.isPretty ? formatAtom(operand) : "(" + format(operand) + ")";
        return createAtom(text + "::" + context.constants.formatType(type));
    }

    private Printed printOperator(BoundExpression.Call call) {
        String symbol = call.function().name();
        if (call.arguments().size() == 1) {
            return new Printed(symbol + " " + formatAtom(call.arguments().getFirst()), Precedence.OPERATOR);
        }
        Precedence precedence = switch (symbol) {
            case "+", "-" -> Precedence.ADDITION;
            case "*", "/", "%" -> Precedence.MULTIPLICATION;
            default -> Precedence.OPERATOR;
        };
        return new Printed(
                formatOperand(getOperand(call, 0), precedence == Precedence.OPERATOR ? Precedence.ATOM : precedence)
                        + " " + symbol + " "
                        + formatOperand(
                                getOperand(call, 1),
                                precedence == Precedence.ADDITION ? Precedence.MULTIPLICATION : Precedence.ATOM),
                precedence);
    }

    /** Returns an operand of operator, without a cast that PostgreSQL avoids by an operator on two types. */
    private static BoundExpression getOperand(BoundExpression.Call operator, int index) {
        BoundExpression operand = operator.arguments().get(index);
        if (operand instanceof BoundExpression.Row) {
            return new BoundExpression.Cast(
                    operand, operand.type(), CastContext.EXPLICIT); // It is not compared field by field.
        }
        if (!(operand instanceof BoundExpression.Cast cast) || cast.context() == CastContext.EXPLICIT) {
            return operand;
        }
        SqlType source = cast.operand().type();
        SqlType target = cast.type();
        boolean hasCrossTypeOperator = (source.kind() == TypeKind.INTEGER || source.kind() == TypeKind.FLOAT)
                ? source.kind() == target.kind()
                : (COMPARISON_OPERATORS.contains(operator.function().name())
                        && source.category() == target.category()
                        && (source.category() == 'D' || source.isSameAs(Types.NAME)));
        return hasCrossTypeOperator ? cast.operand() : operand;
    }

    private Printed printConnective(List<BoundExpression> operands, Precedence connective) {
        return new Printed(
                operands.stream()
                        .map(operand -> formatOperand(operand, connective))
                        .collect(Collectors.joining(" " + connective + " ")),
                connective);
    }

    private Printed printNegation(BoundExpression operand) {
        return operand instanceof BoundExpression.ArrayComparison test
                        && !test.isAll()
                        && test.comparison().function().name().equals("=")
                        && removeImplicitCast(test.array()) instanceof BoundExpression.ArrayConstructor
                ? printArrayComparison(test, "<>", true) // NOT IN
                : new Printed("NOT " + formatOperand(operand, Precedence.OPERATOR), Precedence.NOT);
    }

    private Printed printTest(BoundExpression operand, String predicate) {
        return new Printed(formatAtom(operand) + " IS " + predicate, Precedence.OPERATOR);
    }

    private Printed printArrayComparison(BoundExpression.ArrayComparison test, String symbol, boolean isAll) {
        return new Printed(
                "%s %s %s (%s)"
                        .formatted(
                                formatAtom(getOperand(test.comparison(), 0)),
                                symbol,
                                isAll ? "ALL" : "ANY",
                                // Without the cast, the rows of the subquery would be compared.
                                format(test.array())
                                        + (test.array() instanceof BoundExpression.Subquery subquery
                                                        && subquery.kind() == BoundExpression.SubqueryKind.SCALAR
                                                ? "::" + context.constants.formatType(subquery.type())
                                                : "")),
                Precedence.QUANTIFIED);
    }

    private String formatSide(List<BoundExpression.Call> comparisons, int operandIndex) {
        return PrintContext.joinItems(comparisons, comparison -> formatListItem(getOperand(comparison, operandIndex)));
    }

    private String formatSubqueryComparison(BoundExpression.SubqueryComparison test) {
        BoundExpression first = getOperand(test.comparisons().getFirst(), 0);
        String symbol = test.comparisons().getFirst().function().name();
        String left = test.comparisons().size() > 1
                ? "(" + formatSide(test.comparisons(), 0) + ")"
                : test.quantifier() == BoundExpression.Quantifier.SINGLE_ROW
                        ? "ROW(" + formatListItem(first) + ")"
                        : formatAtom(first);
        String operator = switch (test.quantifier()) {
            case ANY -> symbol.equals("=") ? "IN" : symbol + " ANY";
            case ALL -> symbol + " ALL";
            case SINGLE_ROW -> symbol;
        };
        return "(%s %s (%s))".formatted(left, operator, context.queries.formatStatement(test.query()));
    }

    private String formatSubquery(BoundExpression.Subquery subquery) {
        String text = "(" + context.queries.formatStatement(subquery.query()) + ")";
        return switch (subquery.kind()) {
            case EXISTS -> "(EXISTS " + text + ")";
            case ARRAY -> "ARRAY" + text;
            case SCALAR, ROW -> text;
        };
    }

    private String formatCase(BoundExpression.Case choice) {
        Layout layout = context.layout;
        String branches = layout.indentBy(Layout.ITEM_INDENT, () -> {
            StringBuilder text = new StringBuilder(choice.operand() == null ? "" : " " + format(choice.operand()));
            for (BoundExpression.WhenClause clause : choice.whenClauses()) {
                BoundExpression condition = choice.operand() == null
                        ? clause.condition()
                        : ((BoundExpression.Call) clause.condition())
                                .arguments()
                                .getLast();
                text.append(layout.breakLine(0))
                        .append("WHEN ")
                        .append(formatAssigned(condition))
                        .append(" THEN ")
                        .append(format(clause.result()));
            }
            return text + layout.breakLine(0) + "ELSE " + format(choice.elseResult());
        });
        return layout.breakLine(0) + "CASE" + branches + layout.breakLine(0) + "END";
    }

    private Printed printArray(BoundExpression.ArrayConstructor array) {
        List<BoundExpression> elements = array.elements();
        // This is what IN on a varchar becomes in a restore. It gets its former text, so that a second dump equals the
        // first.
        if (!elements.isEmpty()
                && elements.stream()
                        .allMatch(element -> element instanceof BoundExpression.Cast cast
                                && cast.type().equals(Types.TEXT)
                                && cast.operand().type().equals(Types.VARCHAR))) {
            List<BoundExpression> operands = elements.stream()
                    .map(element -> ((BoundExpression.Cast) element).operand())
                    .toList();
            return printCast(new BoundExpression.Cast(
                    new BoundExpression.ArrayConstructor(operands, Types.VARCHAR.arrayType()),
                    array.type(),
                    CastContext.EXPLICIT));
        }
        return createAtom("ARRAY[" + formatAll(elements) + "]"
                + (elements.isEmpty() ? "::" + context.constants.formatType(array.type()) : ""));
    }

    /** Only a subquery can name the fields, as the alias of USING does. */
    private String formatRow(BoundExpression.Row row) {
        List<String> names =
                row.type().fields().stream().map(SqlType.Field::name).toList();
        String fields = PrintContext.joinItems(row.fields(), this::formatListItem);
        boolean needsNames = row.type().findRelationOid() == 0
                && names.stream().anyMatch(name -> !name.matches("f\\d+"))
                && BoundTrees.findAll(row, BoundExpression.Call.class).isEmpty();
        return needsNames
                ? "(SELECT named.*::record FROM (SELECT %s) named(%s))"
                        .formatted(fields, PrintContext.joinItems(names, Identifiers::quote))
                : "ROW(" + fields + ")";
    }

    private String formatField(BoundExpression.FieldSelection field) {
        List<SqlType.Field> fields = field.operand().type().fields();
        int index = field.relationOid() == 0
                ? field.columnId() - 1
                : Iterables.indexOf(fields, other -> other.columnId() == field.columnId());
        String operand = isTriggerRow(field.operand())
                ? formatParameter((BoundExpression.Parameter) field.operand())
                : "(" + format(field.operand()) + ")";
        return operand + "." + Identifiers.quote(fields.get(index).name());
    }

    private String formatContainer(BoundExpression operand) {
        return operand instanceof BoundExpression.ColumnReference || operand instanceof BoundExpression.FieldSelection
                ? format(operand)
                : "(" + format(operand) + ")";
    }
}
