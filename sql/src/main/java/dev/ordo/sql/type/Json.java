package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;

@SuppressWarnings("DoNotCallSuggester")
final class Json {
    private Json() {}

    static int compare(Jsonb left, Jsonb right) {
        throw SqlException.unsupported(left + " " + right);
    }

    static Object toHashKey(Object node) {
        return node;
    }
}
