package dev.ordo.coordinator.commit;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Helpers for the futures of this package, which report every expected failure as a value. */
public final class Futures {
    public static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

    private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private Futures() {}

    @SuppressWarnings("NullAway") // Null is the only value of Void.
    public static void complete(CompletableFuture<Void> future) {
        future.complete(null);
    }

    /** Returns a future that completes at deadlineNanos, unless the caller completes it earlier. */
    public static CompletableFuture<Void> createTimed(Scheduler scheduler, long deadlineNanos) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        scheduler.schedule(() -> complete(future), Math.max(0, deadlineNanos - scheduler.getNanoTime()));
        return future;
    }

    /** Returns a future that completes with future, or when its waiter should check for an interruption. It never fails. */
    public static CompletableFuture<?> awaitOrPoll(CompletableFuture<?> future, Scheduler scheduler) {
        return CompletableFuture.anyOf(future, createTimed(scheduler, scheduler.getNanoTime() + POLL_INTERVAL_NANOS))
                .handle((_, _) -> true);
    }

    /** Runs action when future completes, and logs an exception that would otherwise be lost. */
    public static <T extends @Nullable Object> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
        whenDone(future, action, _ -> {});
    }

    /** For an action that answers a client without a timeout: if it throws, failureHandler answers instead. */
    @SuppressWarnings("FutureReturnValueIgnored") // The returned future cannot fail.
    public static <T extends @Nullable Object> void whenDone(
            CompletableFuture<T> future, Consumer<T> action, Consumer<Throwable> failureHandler) {
        future.handle((value, failure) -> {
            try {
                if (failure != null) {
                    throw new IllegalStateException("a future failed unexpectedly", failure);
                }
                action.accept(value);
            } catch (RuntimeException | Error e) {
                LOGGER.error("a completion callback failed", e);
                failureHandler.accept(e);
            }
            return true;
        });
    }

    public static SqlException createUnreachableError() {
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW, "this site could not reach a majority in time; use another site");
    }

    /** Waits for future, and returns its value or throws its {@link SqlException}. */
    public static <T> T getResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof SqlException error ? error : e;
        }
    }

    /** Returns the outcome of a message that is safe to send again, or throws if it failed or was not applied. */
    public static Outcome getOutcome(Submitter.Delivery delivery) {
        if (!(delivery instanceof Submitter.Applied applied)) {
            throw createUnreachableError();
        }
        if (applied.outcome() instanceof Outcome.Failed failed) {
            throw failed.error();
        }
        return applied.outcome();
    }
}
