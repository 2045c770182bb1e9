package dev.ordo.session;

import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.MemoryReservation;
import dev.ordo.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** An update without a result that ends a block. It may conflict with any change of the catalog. */
final class RepeatableOperation {
    private static final int MAX_ATTEMPT_COUNT = 500;

    private final Transaction.Operation<Boolean> operation;
    private final long transactionTimestamp;
    private int attemptCount;
    private @Nullable MemoryReservation reservation;

    RepeatableOperation(Transaction.Operation<Boolean> operation, long transactionTimestamp) {
        this.operation = operation;
        this.transactionTimestamp = transactionTimestamp;
    }

    /** Reserves byteCount for the inputs that the operation retains, until {@link #releaseMemory}. */
    void reserveMemory(MemoryReservation inputReservation, long byteCount) {
        inputReservation.resize(byteCount);
        reservation = inputReservation;
    }

    void releaseMemory() {
        if (reservation != null) {
            reservation.resize(0);
        }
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
