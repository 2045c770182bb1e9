package dev.ordo.sql.parser;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses operators by precedence climbing, with PostgreSQL's precedence table. */
final class ExpressionParser {
    private static final int NOT_AN_OPERATOR = 0;
    private static final int OR = 1;
    private static final int AND = 2;
    private static final int NOT = 3;
    private static final int IS = 4;
    private static final int COMPARISON = 5;
    private static final int PATTERN = 6;
    private static final int OTHER_OPERATOR = 7;
    private static final int ADDITION = 8;
    private static final int MULTIPLICATION = 9;
    private static final int EXPONENTIATION = 10;
    private static final int AT_TIME_ZONE = 11;
    private static final int COLLATE = 12;
    private static final int SIGN = 13;
    private static final int CAST = 14;
    private static final int OVERLAPS = 15;

    private static final int MAX_PARAMETER_NUMBER = 65_535;
    private static final Set<String> BYTE_ORDER_COLLATIONS = Set.of("C", "POSIX", "default", "ucs_basic");

    private final Parser parser;
    private final TokenStream tokens;
    private final OperandParser operands;
    private int parameterCount;

    ExpressionParser(Parser parser, TokenStream tokens) {
        this.parser = parser;
        this.tokens = tokens;
        this.operands = new OperandParser(parser, tokens, this);
    }

    /** Returns the highest parameter number since the previous call. */
    int resetParameterCount() {
        int count = parameterCount;
        parameterCount = 0;
        return count;
    }

    Expression parseParameter() {
        Token token = tokens.next();
        int number = token.text().length() > 9 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MAX_PARAMETER_NUMBER) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + token.text())
                    .withPosition(token.start() + 1);
        }
        parameterCount = Math.max(parameterCount, number);
        return new Expression.Parameter(number);
    }

    Expression parseExpression() {
        return parseOperators(OR);
    }

    /** Parses an expression that stops before comparisons and keyword operators, such as IN and NOT. */
    Expression parseArithmetic() {
        return parseOperators(OTHER_OPERATOR);
    }

    /** Parses the expression after DEFAULT, which stops before column constraints. */
    Expression parseDefaultValue() {
        return parseOperators(COMPARISON);
    }

    /** Parses an expression without an operator outside parentheses. */
    Expression parseOperand() {
        return tokens.parseNested(operands::parseOperand);
    }

    /** Parses a function argument, which may be named. */
    Expression parseArgument() {
        if (tokens.accept("variadic")) {
            Expression array = parseExpression();
            if (!tokens.isAt(")")) {
                throw tokens.createSyntaxError();
            }
            return new Expression.VariadicArgument(array);
        }
        if (tokens.peek().isLabel()
                && (tokens.peek(1).is("=>") || tokens.peek(1).is(":="))) {
            String name = tokens.next().text();
            tokens.next();
            return new Expression.NamedArgument(name, parseExpression());
        }
        return parseExpression();
    }

    List<Expression> parseExpressionList() {
        return tokens.parseList(this::parseExpression);
    }

    private Expression parseOperators(int minPrecedence) {
        int outerPeakDepth = tokens.enterNesting();
        Expression left = parsePrefixed();
        int previousPrecedence = NOT_AN_OPERATOR;
        for (int precedence = getPrecedence(); precedence >= minPrecedence; precedence = getPrecedence()) {
            if (precedence == COMPARISON && previousPrecedence == COMPARISON && left instanceof Expression.Binary) {
                throw tokens.createSyntaxError();
            }
            tokens.addParentNode();
            left = parseInfix(left, precedence);
            previousPrecedence = precedence;
        }
        tokens.leaveNesting(outerPeakDepth);
        return left;
    }

    private Expression parsePrefixed() {
        if (tokens.accept("not")) {
            return new Expression.Not(parseOperators(NOT));
        }
        if (tokens.peek().kind() != Token.Kind.OPERATOR && !tokens.isAt("operator", "(")) {
            return operands.parseOperand();
        }
        boolean isSign = tokens.isAtAny("-", "+");
        if (!isSign && getPrecedence() != OTHER_OPERATOR) {
            throw tokens.createSyntaxError();
        }
        SourcePosition position = tokens.getPosition();
        String operator = parseOperatorSymbol();
        Expression operand = parseOperators(isSign ? SIGN : OTHER_OPERATOR + 1);
        if (operator.equals("-")) {
            if (operand instanceof Expression.IntegerLiteral(long value) && value != Long.MIN_VALUE) {
                return new Expression.IntegerLiteral(-value);
            }
            if (operand instanceof Expression.NumericLiteral(String text) && !text.startsWith("-")) {
                return OperandParser.createNumber("-" + text);
            }
        }
        return new Expression.Unary(operator, operand, position);
    }

    private int getPrecedence() {
        Token token = tokens.peek();
        return switch (token.kind()) {
            case OPERATOR ->
                switch (token.text()) {
                    case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
                    case "+", "-" -> ADDITION;
                    case "*", "/", "%" -> MULTIPLICATION;
                    case "^" -> EXPONENTIATION;
                    default -> OTHER_OPERATOR;
                };
            case PUNCTUATION -> token.is("::") ? CAST : NOT_AN_OPERATOR;
            case WORD ->
                switch (token.text()) {
                    case "or" -> OR;
                    case "and" -> AND;
                    case "is", "isnull", "notnull" -> IS;
                    case "not" -> isPatternKeyword(tokens.peek(1)) ? PATTERN : NOT_AN_OPERATOR;
                    case "operator" -> tokens.peek(1).is("(") ? OTHER_OPERATOR : NOT_AN_OPERATOR;
                    case "at" -> tokens.peek(1).is("time") ? AT_TIME_ZONE : NOT_AN_OPERATOR;
                    case "collate" -> COLLATE;
                    case "similar" -> tokens.peek(1).is("to") ? PATTERN : NOT_AN_OPERATOR;
                    case "overlaps" -> OVERLAPS;
                    default -> isPatternKeyword(token) ? PATTERN : NOT_AN_OPERATOR;
                };
            default -> NOT_AN_OPERATOR;
        };
    }

    private static boolean isPatternKeyword(Token token) {
        return token.is("in") || token.is("between") || token.is("like") || token.is("ilike") || token.is("similar");
    }

    private Expression parseInfix(Expression left, int precedence) {
        SourcePosition position = tokens.getPosition();
        return switch (precedence) {
            case OR -> new Expression.Or(parseOperandChain(left, "or", AND));
            case AND -> new Expression.And(parseOperandChain(left, "and", NOT));
            case IS -> parseIs(left);
            case PATTERN -> parsePattern(left, position);
            case AT_TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield createCall("timezone", position, List.of(parseOperators(COLLATE), left));
            }
            case COLLATE -> {
                skipCollation();
                yield left;
            }
            case OVERLAPS -> parseOverlaps(left, position);
            case CAST -> {
                tokens.expect("::");
                yield new Expression.Cast(left, parser.types.parseTypeName());
            }
            default -> {
                String operator = parseOperatorSymbol();
                yield isAtQuantifier()
                        ? parseQuantified(operator, left, position)
                        : new Expression.Binary(operator, left, parseOperators(precedence + 1), position);
            }
        };
    }

    private Expression parseOverlaps(Expression left, SourcePosition position) {
        tokens.expect("overlaps");
        List<Expression> bounds = new ArrayList<>();
        for (Expression period : List.of(left, parseOperand())) {
            if (!(period instanceof Expression.Row(List<Expression> fields)) || fields.size() != 2) {
                throw tokens.createSyntaxError("each side of OVERLAPS must be a row of two values");
            }
            bounds.addAll(fields);
        }
        return createCall("overlaps", position, List.copyOf(bounds));
    }

    private List<Expression> parseOperandChain(Expression first, String keyword, int operandPrecedence) {
        List<Expression> chain = new ArrayList<>();
        chain.add(first);
        while (tokens.accept(keyword)) {
            chain.add(parseOperators(operandPrecedence));
        }
        return List.copyOf(chain);
    }

    /** Consumes a COLLATE clause, if one is next. Only byte order is available. */
    void skipCollation() {
        if (tokens.accept("collate")) {
            QualifiedName collation = tokens.expectQualifiedName();
            if (!BYTE_ORDER_COLLATIONS.contains(collation.name())) {
                throw SqlException.unsupported("the collation \"" + collation.name() + "\"")
                        .withPosition(collation.position().toErrorPosition());
            }
        }
    }

    private String parseOperatorSymbol() {
        if (!tokens.accept("operator", "(")) {
            return tokens.next().text();
        }
        tokens.accept("pg_catalog", ".");
        if (tokens.peek().kind() != Token.Kind.OPERATOR) {
            throw tokens.createSyntaxError();
        }
        String symbol = tokens.next().text();
        tokens.expect(")");
        return symbol;
    }

    private Expression parseIs(Expression operand) {
        if (!tokens.accept("is")) {
            return new Expression.IsNull(operand, tokens.next().is("notnull"));
        }
        boolean negated = tokens.accept("not");
        if (tokens.acceptAny("null", "unknown")) {
            return new Expression.IsNull(operand, negated);
        }
        if (tokens.isAtAny("true", "false")) {
            return new Expression.IsBoolean(operand, tokens.next().is("true"), negated);
        }
        tokens.rejectAny("IS ", "json", "document", "normalized", "of");
        tokens.expect("distinct", "from");
        return new Expression.IsDistinct(operand, parseOperators(COMPARISON), negated);
    }

    private Expression parsePattern(Expression left, SourcePosition position) {
        boolean negated = tokens.accept("not");
        String keyword = tokens.next().text();
        if (keyword.equals("in")) {
            return parseIn(left, negated, position);
        }
        if (keyword.equals("between")) {
            boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
            Expression low = parseArithmetic();
            tokens.expect("and");
            return new Expression.Between(left, low, parseArithmetic(), negated, symmetric);
        }
        boolean isSimilar = keyword.equals("similar");
        String operator = (negated ? "!" : "") + (isSimilar ? "~" : keyword.equals("like") ? "~~" : "~~*");
        if (isSimilar) {
            tokens.expect("to");
        } else if (isAtQuantifier()) {
            return parseQuantified(operator, left, position);
        }
        Expression pattern = parseArithmetic();
        if (tokens.accept("escape")) {
            pattern = createCall(
                    isSimilar ? "similar_to_escape" : "like_escape", position, List.of(pattern, parseArithmetic()));
        } else if (isSimilar) {
            pattern = createCall("similar_to_escape", position, List.of(pattern));
        }
        return new Expression.Binary(operator, left, pattern, position);
    }

    private Expression parseIn(Expression left, boolean negated, SourcePosition position) {
        if (!parser.queries.isAtParenthesizedQuery()) {
            return new Expression.InList(left, tokens.parseParenthesizedList(this::parseExpression), negated);
        }
        Query query = parser.queries.parseParenthesizedQuery();
        Expression in = new Expression.QuantifiedSubquery("=", left, query, false, position);
        return negated ? new Expression.Not(in) : in;
    }

    private boolean isAtQuantifier() {
        return tokens.isAt("any") || tokens.isAt("all") || tokens.isAt("some");
    }

    private Expression parseQuantified(String operator, Expression left, SourcePosition position) {
        boolean isAll = tokens.next().is("all");
        if (parser.queries.isAtParenthesizedQuery()) {
            return new Expression.QuantifiedSubquery(
                    operator, left, parser.queries.parseParenthesizedQuery(), isAll, position);
        }
        return new Expression.QuantifiedArray(operator, left, parseParenthesized(), isAll, position);
    }

    /** Parses {@code (expression)}. */
    Expression parseParenthesized() {
        tokens.expect("(");
        Expression expression = parseExpression();
        tokens.expect(")");
        return expression;
    }

    static Expression.FunctionCall createCall(String name, SourcePosition position, List<Expression> arguments) {
        return new Expression.FunctionCall(new QualifiedName(null, name, position), arguments);
    }
}
