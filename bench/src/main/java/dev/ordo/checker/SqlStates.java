package dev.ordo.checker;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each documented SQLSTATE tells a client. */
final class SqlStates {
    static final String OVERLOAD = "53000";
    static final String DUPLICATE_REQUEST = "OD001";
    static final String REQUEST_ABORTED = "OD002";

    static final String SESSION_ENDED = "57P01";
    private static final String LOCK_TIMEOUT = "55P03";

    /** Conflicts, deadlocks, overload, and used request ids. */
    private static final Set<String> NORMAL_ABORTS =
            Set.of("40001", "40P01", OVERLOAD, DUPLICATE_REQUEST, REQUEST_ABORTED);

    private static final Set<String> REFUSALS = Set.of("25006", "57P03", "53100");
    /** A lost majority, and a shutdown. */
    private static final Set<String> INTERRUPTIONS = Set.of("40003", SESSION_ENDED);

    private SqlStates() {}

    /** Returns whether a site in contact with a majority may give attempt its answer. */
    static boolean isNormal(Attempt attempt) {
        return attempt.sqlState == null
                || NORMAL_ABORTS.contains(attempt.sqlState)
                || (attempt.hasLockTimeout && attempt.sqlState.equals(LOCK_TIMEOUT));
    }

    /** Returns whether this is the answer of a site that is cut off, recovering or out of disk space. */
    static boolean isRefusal(@Nullable String sqlState) {
        return sqlState != null && REFUSALS.contains(sqlState);
    }

    static boolean isDefiniteAbort(Attempt attempt) {
        return attempt.sqlState != null && (isNormal(attempt) || isRefusal(attempt.sqlState));
    }

    static boolean isConnectionFailure(@Nullable String sqlState) {
        return sqlState != null && sqlState.startsWith("08");
    }

    /** Returns whether an open connection was lost, or closed by a shutdown. */
    static boolean isBrokenConnection(@Nullable String sqlState) {
        return "08006".equals(sqlState) || SESSION_ENDED.equals(sqlState);
    }

    /** Returns whether any fault explains the answer of attempt. */
    static boolean isExpected(Attempt attempt) {
        return attempt.sqlState == null
                || isDefiniteAbort(attempt)
                || isConnectionFailure(attempt.sqlState)
                || INTERRUPTIONS.contains(attempt.sqlState);
    }
}
