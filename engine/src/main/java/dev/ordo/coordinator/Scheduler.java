package dev.ordo.coordinator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The clocks and the timer of an {@link Engine}. All methods are thread-safe. */
public interface Scheduler {
    /** Returns the monotonic time, as {@link System#nanoTime()} does. */
    long getNanoTime();

    /** Returns the wall-clock time in microseconds since 1970-01-01 UTC. */
    long getWallClockMicros();

    /** Runs task after delayNanos, which may be 0. Tasks are short, never block, and run one at a time. */
    void schedule(Runnable task, long delayNanos);

    /** Returns whether the calling thread is inside one of the tasks. The default suits an engine that has only one thread. */
    default boolean isInTask() {
        return true;
    }

    /**
     * As {@link #schedule} without a delay, but it may save a wake-up by running task on the calling thread, if no other
     * task is running. One thread calls it, and its tasks keep their order.
     *
     * @param isCallerIdle whether the caller has time for that
     */
    default void dispatch(Runnable task, boolean isCallerIdle) {
        schedule(task, 0);
    }

    /**
     * Runs task, which submits payloads, about intervalNanos after its previous run at previousNanos. An implementation
     * may run it beside the other tasks, half an interval early, or later, so that the payloads share packets
     * with other messages. The caller schedules it again only once it has started.
     */
    default void scheduleBatch(Runnable task, long previousNanos, long intervalNanos) {
        schedule(task, Math.max(0, previousNanos + intervalNanos - getNanoTime()));
    }

    /** Blocks a worker until future is complete. A scheduler in virtual time runs its tasks meanwhile. */
    default void awaitCompletion(CompletableFuture<?> future) {
        future.join();
    }

    /** Runs task, which may take long, on executor. A scheduler in virtual time runs it as one of its own tasks. */
    default void runInBackground(Runnable task, Executor executor) {
        executor.execute(task);
    }
}
