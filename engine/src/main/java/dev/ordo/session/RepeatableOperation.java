package dev.ordo.session;

import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.Transaction;

/** An update without a result that ends a block. It changes the catalog, so it conflicts with every other such change. */
final class RepeatableOperation {
    private static final int MAX_ATTEMPT_COUNT = 500;

    private final Transaction.Operation<Boolean> operation;
    private final long transactionTimestamp;
    private int attemptCount;

    RepeatableOperation(Transaction.Operation<Boolean> operation, long transactionTimestamp) {
        this.operation = operation;
        this.transactionTimestamp = transactionTimestamp;
    }

    boolean canRetry() {
        return attemptCount < MAX_ATTEMPT_COUNT;
    }

    void runAttempt(Transaction transaction) {
        attemptCount++;
        transaction.inheritTimestamp(transactionTimestamp);
        transaction.runOperation(operation, true, ReadMode.BLOCKING);
    }
}
