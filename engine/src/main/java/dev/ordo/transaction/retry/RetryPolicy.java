package dev.ordo.transaction.retry;

import java.util.concurrent.TimeUnit;

/** How often, and for how long, the origin runs each kind of work again. */
public enum RetryPolicy {
    /** A statement inside its transaction, after a {@link StatementRestart}. */
    STATEMENT_RESTART(101, Long.MAX_VALUE),
    /** A statement in autocommit mode. The attempts are few, so that they cannot multiply the load on a contended row. */
    AUTOCOMMIT_STATEMENT(5, TimeUnit.SECONDS.toNanos(2)),
    /** Such a statement that writes the catalog, as setval does. A parallel restore runs many, of which one commits in each round. */
    AUTOCOMMIT_SCHEMA_CHANGE(500, TimeUnit.MINUTES.toNanos(1)),
    /** A transaction that any schema change aborts, with the results that its client has received. */
    REEXECUTION(Integer.MAX_VALUE, TimeUnit.SECONDS.toNanos(10)),
    /** DDL, counted while the catalog stays the same. Such conflicts have another cause than schema changes. */
    DDL_ON_ONE_CATALOG(16, Long.MAX_VALUE),
    /** A part of a COPY. It conflicts with every change of the catalog, such as the start and the end of a staged load. */
    COPY_PART(16, Long.MAX_VALUE),
    /** A COPY in a transaction block, or a part of one, which competes with the DDL of a parallel restore. */
    COPY_IN_BLOCK(500, Long.MAX_VALUE),
    /** A part of a COPY that an overloaded site refuses. The delays add up to at least a minute. */
    REFUSED_COPY_PART(600, Long.MAX_VALUE);

    private final int maxAttemptCount;
    private final long timeoutNanos;

    RetryPolicy(int maxAttemptCount, long timeoutNanos) {
        this.maxAttemptCount = maxAttemptCount;
        this.timeoutNanos = timeoutNanos;
    }

    /** Returns whether another attempt may follow attemptCount: one as long as their average must end within the timeout. */
    public boolean allowsRetry(int attemptCount, long elapsedNanos) {
        return allowsRetry(attemptCount) && elapsedNanos + elapsedNanos / attemptCount <= timeoutNanos;
    }

    /** The same for a policy without a timeout. */
    public boolean allowsRetry(int attemptCount) {
        return attemptCount < maxAttemptCount;
    }
}
