package dev.ordo.session.block;

import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.RepeatableWork;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.retry.RetryPolicy;
import java.util.function.Supplier;

/** The end of a COPY in a transaction block: an update without a result, which may conflict with any change of the catalog. */
public record RepeatableOperation(Transaction.Operation<Boolean> operation, long transactionTimestamp)
        implements RepeatableWork {
    void runIn(Transaction transaction) {
        transaction.inheritTimestamp(transactionTimestamp);
        transaction.runOperation(operation, true, BlockingMode.BLOCKING);
    }

    @Override
    public boolean allowsRetry(Transaction aborted, int attemptCount) {
        return RetryPolicy.COPY_IN_BLOCK.allowsRetry(attemptCount);
    }

    @Override
    public boolean runAgain(Transaction aborted, Supplier<Transaction> successor) {
        runIn(successor.get());
        return true;
    }
}
