package dev.ordo.session.block;

import dev.ordo.memory.MemoryAccount;
import dev.ordo.session.output.Suspension;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An update without a result that ends a transaction. It may conflict with any change of the catalog. */
public final class RepeatableOperation {
    private static final int MAX_ATTEMPT_COUNT = 500;

    private final Consumer<Transaction> work;
    private final IntPredicate allowsAttempt;
    private final Supplier<@Nullable Suspension> turnWait;
    private int attemptCount;
    private @Nullable MemoryAccount reservation;

    public RepeatableOperation(Transaction.Operation<Boolean> operation, long transactionTimestamp) {
        this(
                transaction -> {
                    transaction.inheritTimestamp(transactionTimestamp);
                    transaction.runOperation(operation, true, BlockingMode.BLOCKING);
                },
                attemptCount -> attemptCount < MAX_ATTEMPT_COUNT,
                () -> null);
    }

    /** allowsAttempt gets the number of attempts so far. turnWait implements {@link #awaitTurn}. */
    public RepeatableOperation(
            Consumer<Transaction> work, IntPredicate allowsAttempt, Supplier<@Nullable Suspension> turnWait) {
        this.turnWait = turnWait;
        this.work = work;
        this.allowsAttempt = allowsAttempt;
    }

    /** Reserves byteCount for the inputs that the operation retains, until {@link #releaseMemory}. */
    public void reserveMemory(MemoryAccount inputReservation, long byteCount) {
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

    /** Returns null if the attempt after a conflict may begin now. */
    @Nullable
    Suspension awaitTurn() {
        return turnWait.get();
    }

    void runAttempt(Transaction transaction) {
        attemptCount++;
        work.accept(transaction);
    }
}
