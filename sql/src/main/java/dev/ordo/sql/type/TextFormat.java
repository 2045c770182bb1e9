package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;

/** PostgreSQL's text representation of non-null values. */
@SuppressWarnings("DoNotCallSuggester")
public final class TextFormat {
    private TextFormat() {}
    /** Parses {@code text} and applies the modifier of {@code type} as an assignment does. */
    public static Object parse(SqlType type, String text, ValueContext context) {
        throw SqlException.unsupported("parse");
    }
    /** Formats {@code value}. */
    public static String format(SqlType type, Object value, ValueContext context) {
        throw SqlException.unsupported("format");
    }
}
