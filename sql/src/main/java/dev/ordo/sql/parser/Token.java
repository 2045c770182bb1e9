package dev.ordo.sql.parser;

/**
 * One lexical unit.
 *
 * @param text the value: a word folded to lower case, or a string or quoted identifier without its
 *     quotes and escapes
 * @param start the char index of the token in the source text
 * @param end the char index after the token
 */
public record Token(Kind kind, String text, int start, int end) {
    /** The kinds of token. */
    public enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        /** {@code B'01'} or {@code X'1F'}; the text is the prefix and the digits. */
        BIT_STRING,
        /** Digits only. */
        INTEGER,
        /** A number with a decimal point or an exponent. */
        DECIMAL,
        /** {@code $n}; the text is {@code n}. */
        PARAMETER,
        OPERATOR,
        /** One of {@code ( ) [ ] , ; . : :: := .. =>}. */
        PUNCTUATION,
        /** The end of the text. */
        END
    }

    /** Returns whether this is the keyword, operator or punctuation {@code expected}, given in lower case. */
    public boolean is(String expected) {
        return (kind == Kind.WORD || kind == Kind.PUNCTUATION || kind == Kind.OPERATOR) && text.equals(expected);
    }

    /** Returns whether this is a word, reserved or not, or a quoted identifier. */
    public boolean isLabel() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    /** Returns whether this can name a table or column. */
    public boolean isIdentifier() {
        return kind == Kind.QUOTED_IDENTIFIER || (kind == Kind.WORD && !Identifiers.isReserved(text));
    }
}
