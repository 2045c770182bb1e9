package dev.ordo.session;

import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.MemoryReservation;
import dev.ordo.transaction.Transaction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An update without a result that ends a transaction. It may conflict with any change of the catalog. */
final class RepeatableOperation {
    private static final int MAX_ATTEMPT_COUNT = 500;

    private final Consumer<Transaction> work;
    private final IntPredicate allowsAttempt;
    private int attemptCount;
    private @Nullable MemoryReservation reservation;

    RepeatableOperation(Transaction.Operation<Boolean> operation, long transactionTimestamp) {
        this(
                transaction -> {
                    transaction.inheritTimestamp(transactionTimestamp);
                    transaction.runOperation(operation, true, ReadMode.BLOCKING);
                },
                attemptCount -> attemptCount < MAX_ATTEMPT_COUNT);
    }

    /** allowsAttempt gets the number of attempts so far. */
    RepeatableOperation(Consumer<Transaction> work, IntPredicate allowsAttempt) {
        this.work = work;
        this.allowsAttempt = allowsAttempt;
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
        return allowsAttempt.test(attemptCount);
    }

    void runAttempt(Transaction transaction) {
        attemptCount++;
        work.accept(transaction);
    }
}
