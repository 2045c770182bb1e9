package dev.ordo.session.tracking;

/** Hears what the clients of a site are told. It is called on their threads, and must not block. */
public interface OutcomeListener {
    /** An update has its outcome, durationNanos after the first statement of the request that carried its commit began. */
    default void recordLatency(long durationNanos) {}

    default void countCommit(boolean isReplayed) {}

    /** A statement or a commit has failed with 40001. */
    default void countAbort() {}
}
