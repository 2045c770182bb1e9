package dev.ordo.sql.parser;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the tokens of a text. Keywords are given in lower case. An {@code accept} method
 * consumes its tokens if they are next; an {@code expect} method throws a syntax error if not.
 */
public final class TokenStream {
    /** The deepest nesting of expressions and queries. Recursion over such a tree fits any thread's stack. */
    public static final int MAX_DEPTH = 200;

    static final String DATABASE_NAME = "ordo";

    private final String source;
    private final List<Token> tokens;
    private int index;
    private int depth;
    private int peakDepth;

    public TokenStream(String source) {
        this.source = source;
        this.tokens = Lexer.tokenize(source);
    }

    /** Returns the next token without consuming it. */
    public Token peek() {
        return tokens.get(index);
    }

    /** Returns the token that is {@code distance} tokens after the next one, or END. */
    public Token peek(int distance) {
        return tokens.get(Math.min(index + distance, tokens.size() - 1));
    }

    /** Consumes and returns the next token. END is never consumed. */
    public Token next() {
        Token token = peek();
        if (token.kind() != Kind.END) {
            index++;
        }
        return token;
    }

    public boolean isAt(String word) {
        return peek().is(word);
    }

    /** Returns whether {@code words} are next, in this order. */
    public boolean isAt(String... words) {
        for (int distance = 0; distance < words.length; distance++) {
            if (!peek(distance).is(words[distance])) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether one of {@code words} is next. */
    public boolean isAtAny(String... words) {
        for (String word : words) {
            if (isAt(word)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a semicolon or the end of the text is next. */
    public boolean isAtStatementEnd() {
        return peek().kind() == Kind.END || isAt(";");
    }

    public boolean accept(String word) {
        boolean isPresent = isAt(word);
        if (isPresent) {
            index++;
        }
        return isPresent;
    }

    public boolean accept(String... words) {
        boolean isPresent = isAt(words);
        if (isPresent) {
            index += words.length;
        }
        return isPresent;
    }

    /** Consumes the next token if it is one of {@code words}. */
    public boolean acceptAny(String... words) {
        boolean isPresent = isAtAny(words);
        if (isPresent) {
            index++;
        }
        return isPresent;
    }

    public void expect(String... words) {
        for (String word : words) {
            if (!accept(word)) {
                throw createSyntaxError();
            }
        }
    }

    /** Consumes one of {@code words} and returns it. */
    public String expectAny(String... words) {
        return expectIf(isAtAny(words));
    }

    /** Consumes a name that is not a reserved word. */
    public String expectIdentifier() {
        return expectIf(peek().isIdentifier());
    }

    /** Consumes a name, which may be a reserved word. */
    public String expectLabel() {
        return expectIf(peek().isLabel());
    }

    public String expectString() {
        return expectIf(peek().kind() == Kind.STRING);
    }

    String expectLabelOrString() {
        return expectIf(peek().isLabel() || peek().kind() == Kind.STRING);
    }

    /** Consumes the value of a setting or option: a word, a string or a signed number. */
    String expectOptionValue() {
        if (!isAtAny("-", "+") && !isAtNumber()) {
            return expectLabelOrString();
        }
        String sign = !accept("+") && accept("-") ? "-" : "";
        return sign + expectIf(isAtNumber());
    }

    private boolean isAtNumber() {
        return peek().kind() == Kind.INTEGER || peek().kind() == Kind.DECIMAL;
    }

    private String expectIf(boolean isExpected) {
        if (!isExpected) {
            throw createSyntaxError();
        }
        return next().text();
    }

    /** Consumes an optionally signed integer. */
    public long expectLong() {
        Token first = peek();
        String sign = isAtAny("-", "+") ? next().text() : "";
        String text = sign + expectIf(peek().kind() == Kind.INTEGER);
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new SqlException(
                            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                            "value \"%s\" is out of range for type bigint".formatted(text),
                            e)
                    .withPosition(first.start() + 1);
        }
    }

    /** Consumes {@code [[database.]schema.]name}. */
    public QualifiedName expectQualifiedName() {
        SourcePosition position = getPosition();
        List<String> parts = new ArrayList<>(3);
        parts.add(expectIdentifier());
        while (accept(".")) {
            parts.add(expectLabel());
        }
        return toQualifiedName(parts, position);
    }

    static QualifiedName toQualifiedName(List<String> parts, SourcePosition position) {
        if (parts.size() > 3) {
            throw new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "improper qualified name (too many dotted names): " + String.join(".", parts))
                    .withPosition(position.toErrorPosition());
        }
        if (parts.size() == 3 && !parts.getFirst().equals(DATABASE_NAME)) {
            throw SqlException.unsupported("the cross-database reference " + String.join(".", parts))
                    .withPosition(position.toErrorPosition());
        }
        return new QualifiedName(parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast(), position);
    }

    /** Parses one or more items separated by commas. */
    public <T> List<T> parseList(Supplier<T> itemParser) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemParser.get());
        } while (accept(","));
        return List.copyOf(items);
    }

    /** Parses {@code (item, ...)}. */
    public <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
        expect("(");
        List<T> items = parseList(itemParser);
        expect(")");
        return items;
    }

    /** Parses {@code ([item, ...])}. */
    public <T> List<T> parseArgumentList(Supplier<T> itemParser) {
        return accept("(", ")") ? List.of() : parseParenthesizedList(itemParser);
    }

    /** Parses {@code [(identifier, ...)]}. */
    public List<String> parseOptionalIdentifierList() {
        return isAt("(") ? parseParenthesizedList(this::expectIdentifier) : List.of();
    }

    /** Returns the position of the next token. */
    public SourcePosition getPosition() {
        return new SourcePosition(peek().start());
    }

    /** Returns the source text from the start of {@code first} to the end of the last consumed token. */
    public String getTextFrom(Token first) {
        return source.substring(first.start(), tokens.get(index - 1).end());
    }

    /** Returns a mark of the current position for {@link #rewind} and {@link #getTokensFrom}. */
    public int getMark() {
        return index;
    }

    public void rewind(int mark) {
        index = mark;
    }

    /** Returns the tokens consumed since {@code mark}. */
    public List<Token> getTokensFrom(int mark) {
        return tokens.subList(mark, index);
    }

    /** Starts a nested construct, and returns the argument for {@link #leaveNesting}. */
    public int enterNesting() {
        int outerPeakDepth = peakDepth;
        peakDepth = ++depth;
        checkDepth();
        return outerPeakDepth;
    }

    public void leaveNesting(int outerPeakDepth) {
        depth--;
        peakDepth = Math.max(peakDepth, outerPeakDepth);
    }

    /** Records that all that the current construct has parsed becomes the child of a new node, as in {@code a + b + c}. */
    void addParentNode() {
        peakDepth++;
        checkDepth();
    }

    /** Runs {@code parser} one nesting level deeper. */
    <T> T parseNested(Supplier<T> parser) {
        int outerPeakDepth = enterNesting();
        T result = parser.get();
        leaveNesting(outerPeakDepth);
        return result;
    }

    private void checkDepth() {
        if (peakDepth > MAX_DEPTH) {
            throw new SqlException(
                            SqlState.STATEMENT_TOO_COMPLEX, "statement is nested deeper than maxDepth=" + MAX_DEPTH)
                    .withPosition(peek().start() + 1);
        }
    }

    /** Throws 0A000 if one of {@code words} is next; the message names it, after {@code prefix}. */
    public void rejectAny(String prefix, String... words) {
        if (isAtAny(words)) {
            throw createUnsupportedError(prefix + peek().text().toUpperCase(Locale.ROOT));
        }
    }

    /** Throws 0A000 naming {@code words} if they are next, in this order. */
    void reject(String... words) {
        if (isAt(words)) {
            throw createUnsupportedError(String.join(" ", words).toUpperCase(Locale.ROOT));
        }
    }

    /** Creates the error for an unexpected next token. */
    public SqlException createSyntaxError() {
        Token token = peek();
        return createSyntaxError(
                token.kind() == Kind.END
                        ? "syntax error at end of input"
                        : "syntax error at or near \"" + source.substring(token.start(), token.end()) + "\"");
    }

    /** Creates a 42601 error at the next token. */
    public SqlException createSyntaxError(String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, message).withPosition(peek().start() + 1);
    }

    /** Creates a 0A000 error at the next token. */
    public SqlException createUnsupportedError(String feature) {
        return SqlException.unsupported(feature).withPosition(peek().start() + 1);
    }

    /** Consumes a name if one is next. */
    @Nullable
    String acceptIdentifier() {
        return peek().isIdentifier() ? next().text() : null;
    }
}
