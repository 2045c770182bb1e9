package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Splits SQL or PL/pgSQL text into tokens, with standard_conforming_strings on. */
public final class Lexer {
    /** Bounds the memory of one text's tokens and syntax trees. */
    private static final int MAX_TOKEN_COUNT = 2_000_000;

    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    private final String source;
    private int offset;

    private Lexer(String source) {
        this.source = source;
        this.offset = peek(0) == BYTE_ORDER_MARK ? 1 : 0;
    }

    /** Returns the tokens of {@code source}, the last of which has the kind END. */
    public static List<Token> tokenize(String source) {
        Lexer lexer = new Lexer(source);
        List<Token> tokens = new ArrayList<>();
        Token token;
        do {
            if (tokens.size() > MAX_TOKEN_COUNT) {
                throw new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED, "SQL text exceeds maxTokenCount=" + MAX_TOKEN_COUNT)
                        .withHint("Split it, or load rows with COPY.");
            }
            token = lexer.readToken();
            tokens.add(token);
        } while (token.kind() != Kind.END);
        return tokens;
    }

    private Token readToken() {
        skipWhitespaceAndComments();
        int start = offset;
        if (start >= source.length()) {
            return new Token(Kind.END, "", start, start);
        }
        char c = source.charAt(start);
        if (isIdentifierStart(c)) {
            return readWordOrPrefixedString(start);
        }
        if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
            return readNumber(start);
        }
        return switch (c) {
            case '\'' -> readString(start, false);
            case '"' -> readQuotedIdentifier(start);
            case '$' -> isDigit(peek(1)) ? readParameter(start) : readDollarQuotedString(start);
            case '(' -> createSymbol(Kind.PUNCTUATION, "(");
            case ')' -> createSymbol(Kind.PUNCTUATION, ")");
            case '[' -> createSymbol(Kind.PUNCTUATION, "[");
            case ']' -> createSymbol(Kind.PUNCTUATION, "]");
            case ',' -> createSymbol(Kind.PUNCTUATION, ",");
            case ';' -> createSymbol(Kind.PUNCTUATION, ";");
            case '.' -> createSymbol(Kind.PUNCTUATION, peek(1) == '.' ? ".." : ".");
            case ':' -> createSymbol(Kind.PUNCTUATION, peek(1) == ':' ? "::" : peek(1) == '=' ? ":=" : ":");
            default -> readOperator(start);
        };
    }

    private Token createSymbol(Kind kind, String text) {
        offset += text.length();
        return new Token(kind, text, offset - text.length(), offset);
    }

    private void skipWhitespaceAndComments() {
        while (true) {
            char c = peek(0);
            if (isWhitespace(c)) {
                offset++;
            } else if (c == '-' && peek(1) == '-') {
                skipLineComment();
            } else if (c == '/' && peek(1) == '*') {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipLineComment() {
        while (offset < source.length() && peek(0) != '\n' && peek(0) != '\r') {
            offset++;
        }
    }

    private void skipBlockComment() {
        int start = offset;
        int depth = 0;
        do {
            if (offset >= source.length()) {
                throw createError("unterminated /* comment", start);
            }
            if (source.startsWith("/*", offset)) {
                depth++;
                offset += 2;
            } else if (source.startsWith("*/", offset)) {
                depth--;
                offset += 2;
            } else {
                offset++;
            }
        } while (depth > 0);
    }

    private Token readWordOrPrefixedString(int start) {
        char prefix = Ascii.toLowerCase(peek(0));
        if (peek(1) == '\'') {
            if (prefix == 'e' || prefix == 'n') {
                offset++;
                return readString(start, prefix == 'e');
            }
            if (prefix == 'b' || prefix == 'x') {
                offset++;
                Token digits = readString(start, false);
                return new Token(Kind.BIT_STRING, prefix + digits.text(), start, digits.end());
            }
        }
        if (prefix == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
            throw SqlException.unsupported("the U& Unicode escape syntax").withPosition(start + 1);
        }
        while (isIdentifierStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
            offset++;
        }
        String word = Ascii.toLowerCase(source.substring(start, offset));
        return new Token(Kind.WORD, Identifiers.truncate(word, Identifiers.MAX_LENGTH_BYTES), start, offset);
    }

    private Token readNumber(int start) {
        Kind kind = Kind.INTEGER;
        skipDigits();
        if (peek(0) == '.' && peek(1) != '.') {
            kind = Kind.DECIMAL;
            offset++;
            skipDigits();
        }
        if (peek(0) == 'e' || peek(0) == 'E') {
            int digitDistance = peek(1) == '+' || peek(1) == '-' ? 2 : 1;
            if (isDigit(peek(digitDistance))) {
                kind = Kind.DECIMAL;
                offset += digitDistance;
                skipDigits();
            }
        }
        if (isIdentifierStart(peek(0))) {
            throw createError("trailing junk after numeric literal", start);
        }
        return new Token(kind, source.substring(start, offset), start, offset);
    }

    private Token readParameter(int start) {
        offset++;
        skipDigits();
        if (isIdentifierStart(peek(0))) {
            throw createError("trailing junk after parameter", start);
        }
        return new Token(Kind.PARAMETER, source.substring(start + 1, offset), start, offset);
    }

    private void skipDigits() {
        while (isDigit(peek(0))) {
            offset++;
        }
    }

    private Token readString(int start, boolean hasEscapes) {
        StringBuilder value = new StringBuilder();
        do {
            readQuotedText(start, '\'', hasEscapes, value);
        } while (skipToStringContinuation());
        String text = hasEscapes ? StringEscapes.decode(value.toString(), start) : value.toString();
        return new Token(Kind.STRING, text, start, offset);
    }

    /** Advances to the next quote if only whitespace that includes a line break precedes it. */
    private boolean skipToStringContinuation() {
        int end = offset;
        boolean hasLineBreak = false;
        while (isWhitespace(peek(0)) || (peek(0) == '-' && peek(1) == '-')) {
            if (peek(0) == '-') {
                skipLineComment();
            } else {
                hasLineBreak |= peek(0) == '\n' || peek(0) == '\r';
                offset++;
            }
        }
        if (hasLineBreak && peek(0) == '\'') {
            return true;
        }
        offset = end;
        return false;
    }

    /** Appends the text between the quote at the current offset and its closing quote. Backslash escapes are kept. */
    private void readQuotedText(int start, char quote, boolean hasEscapes, StringBuilder value) {
        offset++;
        while (offset < source.length()) {
            char c = source.charAt(offset++);
            if (c == quote) {
                if (peek(0) != quote) {
                    return;
                }
                offset++;
            } else if (hasEscapes && c == '\\' && offset < source.length()) {
                value.append(c);
                c = source.charAt(offset++);
            }
            value.append(c);
        }
        throw createError(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
    }

    private Token readQuotedIdentifier(int start) {
        StringBuilder value = new StringBuilder();
        readQuotedText(start, '"', false, value);
        if (value.isEmpty()) {
            throw createError("zero-length delimited identifier", start);
        }
        String identifier = Identifiers.truncate(value.toString(), Identifiers.MAX_LENGTH_BYTES);
        return new Token(Kind.QUOTED_IDENTIFIER, identifier, start, offset);
    }

    private Token readDollarQuotedString(int start) {
        offset++;
        while (isIdentifierStart(peek(0)) || isDigit(peek(0))) {
            offset++;
        }
        if (peek(0) != '$') {
            throw createError("syntax error at or near \"$\"", start);
        }
        int bodyStart = offset + 1;
        String delimiter = source.substring(start, bodyStart);
        int bodyEnd = source.indexOf(delimiter, bodyStart);
        if (bodyEnd < 0) {
            throw createError("unterminated dollar-quoted string", start);
        }
        offset = bodyEnd + delimiter.length();
        return new Token(Kind.STRING, source.substring(bodyStart, bodyEnd), start, offset);
    }

    private Token readOperator(int start) {
        int end = start;
        boolean isNonstandard = false;
        while (end < source.length()
                && OPERATOR_CHARACTERS.indexOf(source.charAt(end)) >= 0
                && !source.startsWith("--", end)
                && !source.startsWith("/*", end)) {
            isNonstandard |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(source.charAt(end)) >= 0;
            if (++end - start > Identifiers.MAX_LENGTH_BYTES) {
                throw createError("operator too long", start);
            }
        }
        if (end == start) {
            throw createError("syntax error at or near \"%c\"".formatted(source.charAt(start)), start);
        }
        // A trailing sign starts the next operand, as in "a<-1", unless the operator is not standard SQL.
        while (!isNonstandard && end - start > 1 && (source.charAt(end - 1) == '+' || source.charAt(end - 1) == '-')) {
            end--;
        }
        String text = source.substring(start, end);
        return createSymbol(text.equals("=>") ? Kind.PUNCTUATION : Kind.OPERATOR, text.equals("!=") ? "<>" : text);
    }

    private char peek(int distance) {
        return offset + distance < source.length() ? source.charAt(offset + distance) : '\0';
    }

    private static boolean isWhitespace(char c) {
        return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f';
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isIdentifierStart(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
    }

    private static SqlException createError(String message, int start) {
        return new SqlException(SqlState.SYNTAX_ERROR, message).withPosition(start + 1);
    }
}
