package dev.ordo.statemachine.message;

/** Ends a replay with a conflict. It is no {@code SqlException}, so that no SQL exception handler catches it. */
public final class ReplayAbortException extends RuntimeException {
    public ReplayAbortException(String reason) {
        super(reason, null, false, false);
    }
}
