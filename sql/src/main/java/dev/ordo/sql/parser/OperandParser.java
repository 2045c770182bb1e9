package dev.ordo.sql.parser;

import com.google.common.primitives.Longs;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the operands of expressions: literals, column references, constructors and subqueries. */
final class OperandParser {
    private final Parser parser;
    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final FunctionCallParser calls;

    OperandParser(Parser parser, TokenStream tokens, ExpressionParser expressions) {
        this.parser = parser;
        this.tokens = tokens;
        this.expressions = expressions;
        this.calls = new FunctionCallParser(parser, tokens, expressions);
    }

    static Expression createNumber(String text) {
        Long value = Longs.tryParse(text);
        return value == null ? new Expression.NumericLiteral(text) : new Expression.IntegerLiteral(value);
    }

    Expression parseOperand() {
        return switch (tokens.peek().kind()) {
            case INTEGER, DECIMAL -> createNumber(tokens.next().text());
            case BIT_STRING -> new Expression.BitStringLiteral(tokens.next().text());
            case STRING -> {
                SourcePosition position = tokens.getPosition();
                yield new Expression.StringLiteral(tokens.next().text(), position);
            }
            case PARAMETER -> parseIndirection(tokens.getPosition(), expressions.parseParameter());
            case WORD -> {
                Expression special = parseKeywordOperand();
                yield special != null ? special : parseNamedOperand();
            }
            case QUOTED_IDENTIFIER -> parseNamedOperand();
            default -> parseIndirection(tokens.getPosition(), parseParenthesized());
        };
    }

    private Expression parseParenthesized() {
        if (parser.queries.isAtParenthesizedQuery()) {
            return new Expression.ScalarSubquery(parser.queries.parseParenthesizedQuery());
        }
        List<Expression> fields = tokens.parseParenthesizedList(expressions::parseExpression);
        return fields.size() == 1 ? fields.getFirst() : new Expression.Row(fields);
    }

    private Expression parseIndirection(SourcePosition position, Expression operand) {
        Expression result = operand;
        boolean followsSlice = false;
        while (tokens.isAt("[") || tokens.isAt(".")) {
            tokens.addParentNode();
            if (tokens.accept(".")) {
                SourcePosition fieldPosition = tokens.getPosition();
                result = new Expression.FieldSelection(
                        result, tokens.accept("*") ? null : tokens.expectLabel(), position, fieldPosition);
                continue;
            }
            tokens.expect("[");
            Expression lower = tokens.isAt(":") ? null : expressions.parseExpression();
            if (lower != null && tokens.accept("]")) {
                result = new Expression.Subscript(result, lower, followsSlice);
            } else {
                tokens.expect(":");
                result = new Expression.Slice(
                        result, lower, tokens.isAt("]") ? null : expressions.parseExpression(), followsSlice);
                followsSlice = true;
                tokens.expect("]");
            }
        }
        return result;
    }

    /** Parses an operand that starts with a keyword, or returns null without consuming anything. */
    private @Nullable Expression parseKeywordOperand() {
        int mark = tokens.getMark();
        SourcePosition position = tokens.getPosition();
        String keyword = tokens.next().text();
        Expression operand = switch (keyword) {
            case "null" -> new Expression.NullLiteral();
            case "true", "false" -> new Expression.BooleanLiteral(keyword.equals("true"));
            case "default" -> new Expression.Default();
            case "case" -> parseCase();
            case "cast" -> parseCast();
            case "array" ->
                tokens.isAt("(")
                        ? new Expression.ArraySubquery(parser.queries.parseParenthesizedQuery())
                        : parseArrayConstructor();
            case "exists" -> tokens.isAt("(") ? new Expression.Exists(parser.queries.parseParenthesizedQuery()) : null;
            case "row" ->
                tokens.isAt("(") ? new Expression.Row(tokens.parseArgumentList(expressions::parseExpression)) : null;
            default -> calls.parseSpecialCall(keyword, position);
        };
        if (operand == null) {
            tokens.rewind(mark);
        }
        return operand;
    }

    private Expression parseCase() {
        Expression operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<Expression.WhenClause> whenClauses = new ArrayList<>();
        do {
            tokens.expect("when");
            Expression condition = expressions.parseExpression();
            tokens.expect("then");
            whenClauses.add(new Expression.WhenClause(condition, expressions.parseExpression()));
        } while (tokens.isAt("when"));
        Expression elseResult = tokens.accept("else") ? expressions.parseExpression() : null;
        tokens.expect("end");
        return new Expression.Case(operand, List.copyOf(whenClauses), elseResult);
    }

    private Expression parseCast() {
        tokens.expect("(");
        Expression operand = expressions.parseExpression();
        tokens.expect("as");
        TypeName type = parser.types.parseTypeName();
        tokens.expect(")");
        return new Expression.Cast(operand, type);
    }

    private Expression parseArrayConstructor() {
        tokens.expect("[");
        if (tokens.isAt("[")) {
            throw tokens.createUnsupportedError("a multidimensional array");
        }
        List<Expression> elements = tokens.isAt("]") ? List.of() : expressions.parseExpressionList();
        tokens.expect("]");
        return new Expression.ArrayConstructor(elements);
    }

    private Expression parseNamedOperand() {
        if (parser.types.isAtTypedLiteral()) {
            return parseTypedLiteral();
        }
        SourcePosition position = tokens.getPosition();
        if (Identifiers.isFunctionKeyword(tokens.peek().text())
                && tokens.peek(1).is("(")) {
            return calls.parseCall(new QualifiedName(null, tokens.next().text(), position));
        }
        List<String> parts = new ArrayList<>(2);
        parts.add(tokens.expectIdentifier());
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                QualifiedName table = TokenStream.toQualifiedName(parts, position);
                return new Expression.Star(table.schema(), table.name(), position);
            }
            parts.add(tokens.expectLabel());
        }
        if (tokens.isAt("(")) {
            return calls.parseCall(TokenStream.toQualifiedName(parts, position));
        }
        String column = parts.removeLast();
        if (parts.isEmpty()) {
            return parseIndirection(position, new Expression.ColumnReference(null, null, column, position));
        }
        QualifiedName table = TokenStream.toQualifiedName(parts, position);
        return parseIndirection(
                position, new Expression.ColumnReference(table.schema(), table.name(), column, position));
    }

    private Expression parseTypedLiteral() {
        TypeName type = parser.types.parseElementType();
        SourcePosition position = tokens.getPosition();
        String value = tokens.expectString();
        if (type.name().name().equals("interval") && parser.types.isAtIntervalField()) {
            if (tokens.peek(1).is("to") || !value.strip().matches("[+-]?[0-9]+")) {
                throw tokens.createUnsupportedError(
                        "an interval field restriction other than INTERVAL 'integer' field");
            }
            value += " " + tokens.next().text();
        }
        return new Expression.Cast(new Expression.StringLiteral(value, position), type);
    }
}
