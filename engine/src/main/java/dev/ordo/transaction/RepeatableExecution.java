package dev.ordo.transaction;

import dev.ordo.sql.error.SqlException;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction that a schema change has aborted. It commits after all if a re-execution has the same results. */
final class RepeatableExecution implements RepeatableWork {
    private @Nullable Long firstAbortNanos;

    @Override
    public boolean allowsRetry(Transaction aborted, int attemptCount) {
        TransactionServices services = aborted.state.services;
        long nowNanos = services.getNanoTime();
        firstAbortNanos = Objects.requireNonNullElse(firstAbortNanos, nowNanos);
        return aborted.isReexecutable()
                && RetryPolicy.REEXECUTION.allowsRetry(attemptCount, nowNanos - firstAbortNanos)
                && services.lease().isCurrent();
    }

    @Override
    public boolean runAgain(Transaction aborted, Supplier<Transaction> successor) {
        try {
            return aborted.tryReexecute();
        } catch (SqlException _) {
            return false; // The commit's own error stands.
        }
    }
}
