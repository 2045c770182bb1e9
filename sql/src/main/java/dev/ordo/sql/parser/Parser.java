package dev.ordo.sql.parser;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Parses SQL text. Malformed text gets 42601, recognized but unsupported syntax gets 0A000, and
 * nesting beyond {@link TokenStream#MAX_DEPTH} gets 54001.
 *
 * <p>The static methods parse a whole text. An instance parses constructs from a token stream that
 * its caller also reads, as PL/pgSQL does.
 */
public final class Parser {
    final TokenStream tokens;
    final ExpressionParser expressions;
    final QueryParser queries;
    final TypeNameParser types;

    public Parser(TokenStream tokens) {
        this.tokens = tokens;
        this.types = new TypeNameParser(tokens);
        this.expressions = new ExpressionParser(this, tokens);
        this.queries = new QueryParser(this, tokens);
    }

    /** Parses statements separated by semicolons, and omits the empty ones. */
    public static List<ParsedStatement> parseScript(String text) {
        Parser parser = new Parser(new TokenStream(text));
        List<ParsedStatement> statements = new ArrayList<>(1);
        while (parser.tokens.peek().kind() != Token.Kind.END) {
            if (!parser.tokens.accept(";")) {
                statements.add(parser.parseWithText(parser::parseStatement));
                if (!parser.tokens.isAtStatementEnd()) {
                    throw parser.tokens.createSyntaxError();
                }
            }
        }
        return statements;
    }

    /** Parses a text that has exactly one statement. */
    public static ParsedStatement parseStatement(String text) {
        List<ParsedStatement> statements = parseScript(text);
        if (statements.size() != 1) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    statements.isEmpty()
                            ? "syntax error at end of input"
                            : "cannot insert multiple commands into a prepared statement");
        }
        return statements.getFirst();
    }

    /** Parses one statement, up to but excluding its semicolon. */
    public Statement parseStatement() {
        if (queries.isAtDmlStatement()) {
            return queries.parseDmlStatement();
        }
        return new CommandParser(this).parseCommand();
    }

    /** Parses a text that is one query. */
    public static Query parseQuery(String text) {
        return parseWhole(text, parser -> parser.queries.parseQuery());
    }

    /** Parses a text that is one expression. */
    public static SourceExpression parseExpression(String text) {
        return new SourceExpression(parseWhole(text, parser -> parser.parseExpression()), text);
    }

    /** Parses one expression. */
    public Expression parseExpression() {
        return expressions.parseExpression();
    }

    /** Parses a text that is one type name. */
    public static TypeName parseTypeName(String text) {
        return parseWhole(text, parser -> parser.parseTypeName());
    }

    /** Parses one type name. */
    public TypeName parseTypeName() {
        return types.parseTypeName();
    }

    /** Parses a text that is one optionally qualified name, in which reserved words need no quotes. */
    public static QualifiedName parseQualifiedName(String text) {
        return parseWhole(
                text,
                parser -> parser.tokens.peek(1).is(".")
                        ? parser.tokens.expectQualifiedName()
                        : QualifiedName.of(parser.tokens.expectLabel()));
    }

    /** Parses a text of the form {@code name[(types)]}. */
    public static ObjectName parseRoutineName(String text) {
        return parseWhole(text, parser -> new ObjectCommandParser(parser).parseObjectName(ObjectName.Kind.FUNCTION));
    }

    private static <T> T parseWhole(String text, Function<Parser, T> rule) {
        Parser parser = new Parser(new TokenStream(text));
        T result = rule.apply(parser);
        if (parser.tokens.peek().kind() != Token.Kind.END) {
            throw parser.tokens.createSyntaxError();
        }
        return result;
    }

    ParsedStatement parseWithText(Supplier<? extends Statement> rule) {
        Token first = tokens.peek();
        expressions.resetParameterCount();
        Statement statement = rule.get();
        return new ParsedStatement(
                statement, tokens.getTextFrom(first), first.start(), expressions.resetParameterCount());
    }

    SourceExpression parseSourceExpression(Supplier<Expression> rule) {
        Token first = tokens.peek();
        Expression expression = rule.get();
        return new SourceExpression(expression, tokens.getTextFrom(first));
    }

    SourceExpression parseSourceExpression() {
        return parseSourceExpression(expressions::parseExpression);
    }
}
