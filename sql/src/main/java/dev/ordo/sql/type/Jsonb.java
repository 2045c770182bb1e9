package dev.ordo.sql.type;

import java.util.Comparator;

/**
 * A jsonb value.
 *
 * @param root a tree of {@link Null}, Boolean, BigDecimal, String, List, and Map sorted by {@link #KEY_ORDER}
 */
public record Jsonb(Object root) {
    /** PostgreSQL's order of object keys: by UTF-8 length, then by bytes. */
    public static final Comparator<String> KEY_ORDER =
            Comparator.comparingInt(Utf8::countBytes).thenComparing(Values::compareText);

    /** The JSON null. */
    public enum Null {
        INSTANCE
    }
}
