package dev.ordo.coordinator.admission;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Tells a pool of threads that one of its tasks waits for another session or for a timer, and so uses no CPU or disk. */
public final class WorkerWaits {
    /** The pool of the current thread. */
    public interface Listener {
        /** Throws 53000 if too many tasks wait already. */
        void beginWait();

        void endWait();
    }

    private static final ScopedValue<Listener> CURRENT = ScopedValue.newInstance();

    private static final ScopedValue<Runnable> WAIT_ACTION = ScopedValue.newInstance();

    private static final ScopedValue<AtomicLong> SLEEP_NANOS = ScopedValue.newInstance();

    private WorkerWaits() {}

    /** Returns the result of task, runs action before each of its waits, and adds the duration of its sleeps to sleepNanos. */
    public static <T> T callWithWaitAction(Runnable action, AtomicLong sleepNanos, Supplier<T> task) {
        return ScopedValue.where(WAIT_ACTION, action)
                .where(SLEEP_NANOS, sleepNanos)
                .call(task::get);
    }

    /** As {@link #runWait}, for a sleep of durationSeconds that the statement has requested. */
    public static void runSleep(double durationSeconds, Runnable sleep) {
        runWait(sleep);
        if (SLEEP_NANOS.isBound()) {
            SLEEP_NANOS.get().addAndGet(Math.max(0, (long) (durationSeconds * 1e9)));
        }
    }

    public static void runWithListener(Listener listener, Runnable task) {
        ScopedValue.where(CURRENT, listener).run(task);
    }

    /** Runs wait, whose duration a client controls. */
    public static void runWait(Runnable wait) {
        if (WAIT_ACTION.isBound()) {
            WAIT_ACTION.get().run();
        }
        if (!CURRENT.isBound()) {
            wait.run();
            return;
        }
        CURRENT.get().beginWait();
        try {
            wait.run();
        } finally {
            CURRENT.get().endWait();
        }
    }
}
