package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds casts and common types. */
@SuppressWarnings("DoNotCallSuggester")
public final class Casts {
    private Casts() {}
    /** Returns the cast, which also applies the modifier of {@code target}, or null if {@code context} allows none. */
    public static @Nullable Cast find(SqlType source, SqlType target, CastContext context) {
        throw SqlException.unsupported("find");
    }
    /** As {@link #find}, but raises 42846 if there is no cast. */
    public static Cast resolve(SqlType source, SqlType target, CastContext context) {
        throw SqlException.unsupported("resolve");
    }
    /** Returns whether the result never depends on the {@link ValueContext}, so that a plan may hold it as a constant. */
    public static boolean isImmutable(SqlType source, SqlType target) {
        throw SqlException.unsupported("isImmutable");
    }
    /** Returns the result type of a {@code construct} such as UNION, CASE or VALUES, or raises 42804. */
    public static SqlType resolveCommonType(List<SqlType> types, String construct) {
        throw SqlException.unsupported("resolveCommonType");
    }
}
