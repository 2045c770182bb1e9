package dev.ordo.sql.error;

/**
 * Ends a replay that leaves the replayable subset of SQL or exceeds its cost. It is no {@link SqlException}, so that no
 * SQL exception handler catches it.
 */
public final class ReplayDeniedException extends RuntimeException {
    private ReplayDeniedException(String reason) {
        super(reason, null, false, false);
    }

    public static ReplayDeniedException forConstruct(String construct) {
        return new ReplayDeniedException("replay does not support " + construct);
    }

    public static ReplayDeniedException forLimit(String limitName, long limit) {
        return new ReplayDeniedException("replay exceeds " + limitName + "=" + limit);
    }
}
