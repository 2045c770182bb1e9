package dev.ordo.sql.parser;

import static dev.ordo.sql.parser.ExpressionParser.createCall;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.ast.WindowSpecification;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses function calls, including the standard's forms with keywords between the arguments. */
final class FunctionCallParser {
    private final Parser parser;
    private final TokenStream tokens;
    private final ExpressionParser expressions;

    FunctionCallParser(Parser parser, TokenStream tokens, ExpressionParser expressions) {
        this.parser = parser;
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** Parses the argument list and the clauses that follow {@code name}. */
    Expression parseCall(QualifiedName name) {
        tokens.expect("(");
        boolean isStar = tokens.accept("*");
        boolean isDistinct = false;
        List<Expression> arguments = List.of();
        List<SortKey> orderBy = List.of();
        if (!isStar && !tokens.isAt(")")) {
            isDistinct = !tokens.accept("all") && tokens.accept("distinct");
            arguments = tokens.parseList(expressions::parseArgument);
            orderBy = parser.queries.parseOrderBy();
        }
        tokens.expect(")");
        boolean isWithinGroup = tokens.accept("within", "group");
        if (isWithinGroup) {
            tokens.expect("(");
            if (isDistinct || !orderBy.isEmpty() || !tokens.isAt("order")) {
                throw tokens.createSyntaxError("WITHIN GROUP needs one ORDER BY clause, and allows no DISTINCT");
            }
            orderBy = parser.queries.parseOrderBy();
            tokens.expect(")");
        }
        Expression filter = null;
        if (tokens.accept("filter", "(", "where")) {
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        WindowSpecification window = tokens.accept("over") ? new WindowParser(parser).parseOver() : null;
        return new Expression.FunctionCall(name, arguments, isStar, isDistinct, orderBy, isWithinGroup, filter, window);
    }

    /** Parses what follows the consumed {@code keyword} if that starts a special form; otherwise returns null. */
    @Nullable
    Expression parseSpecialCall(String keyword, SourcePosition position) {
        return switch (keyword) {
            case "current_date", "current_user", "current_role", "session_user", "user", "current_catalog" ->
                createCall(keyword, position, List.of());
            case "current_schema" -> tokens.isAt("(") ? null : createCall(keyword, position, List.of());
            case "collation" -> {
                tokens.rejectAny("COLLATION ", "for");
                yield null;
            }
            case "xmlelement", "xmlexists", "xmlforest", "xmlparse", "xmlpi", "xmlroot", "xmlserialize", "xmltable" -> {
                if (tokens.isAt("(")) {
                    throw tokens.createUnsupportedError("the function " + keyword);
                }
                yield null;
            }
            case "current_timestamp" -> parseCurrentTime(keyword, "timestamptz", position);
            case "current_time" -> parseCurrentTime(keyword, "timetz", position);
            case "localtimestamp" -> parseCurrentTime(keyword, "timestamp", position);
            case "localtime" -> parseCurrentTime(keyword, "time", position);
            case "extract", "position", "substring", "overlay", "trim" -> {
                if (!tokens.accept("(")) {
                    yield null;
                }
                Expression call = parseKeywordArguments(keyword, position);
                tokens.expect(")");
                yield call;
            }
            default -> null;
        };
    }

    private Expression parseCurrentTime(String keyword, String typeName, SourcePosition position) {
        Expression call = createCall(keyword, position, List.of());
        List<Integer> precision = parser.types.parseModifiers();
        return precision.isEmpty()
                ? call
                : new Expression.Cast(call, new TypeName(QualifiedName.of(typeName), precision, false));
    }

    private Expression parseKeywordArguments(String keyword, SourcePosition position) {
        return switch (keyword) {
            case "extract" -> {
                String field =
                        tokens.peek().isLabel() ? tokens.next().text() : Ascii.toLowerCase(tokens.expectString());
                tokens.expect("from");
                yield createCall(
                        keyword, position, List.of(new Expression.StringLiteral(field), expressions.parseExpression()));
            }
            case "position" -> {
                Expression substring = expressions.parseArithmetic();
                tokens.expect("in");
                yield createCall(keyword, position, List.of(expressions.parseArithmetic(), substring));
            }
            case "trim" -> parseTrim(position);
            default -> createCall(keyword, position, parseSubstringArguments(keyword.equals("overlay")));
        };
    }

    private List<Expression> parseSubstringArguments(boolean isOverlay) {
        List<Expression> arguments = new ArrayList<>(expressions.parseExpressionList());
        if (arguments.size() > 1) {
            return List.copyOf(arguments);
        }
        if (isOverlay) {
            tokens.expect("placing");
            arguments.add(expressions.parseExpression());
        }
        if (!isOverlay && tokens.accept("similar")) {
            arguments.add(expressions.parseExpression());
            tokens.expect("escape");
            arguments.add(expressions.parseExpression());
            return List.copyOf(arguments);
        }
        Expression start = tokens.accept("from") ? expressions.parseExpression() : null;
        Expression length = tokens.accept("for") ? expressions.parseExpression() : null;
        if (start == null && length != null) {
            start = tokens.accept("from") ? expressions.parseExpression() : new Expression.IntegerLiteral(1);
        }
        if (start != null) {
            arguments.add(start);
        }
        if (length != null) {
            arguments.add(length);
        }
        return List.copyOf(arguments);
    }

    private Expression parseTrim(SourcePosition position) {
        String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
        tokens.acceptAny("leading", "trailing", "both");
        List<Expression> arguments =
                new ArrayList<>(tokens.isAt("from") ? List.of() : expressions.parseExpressionList());
        if (tokens.accept("from")) {
            arguments.addAll(0, expressions.parseExpressionList());
        }
        return createCall(name, position, List.copyOf(arguments));
    }
}
