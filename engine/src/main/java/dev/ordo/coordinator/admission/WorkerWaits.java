package dev.ordo.coordinator.admission;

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

    private WorkerWaits() {}

    /** Returns the result of task, and runs action before each of its waits. */
    public static <T> T callWithWaitAction(Runnable action, Supplier<T> task) {
        return ScopedValue.where(WAIT_ACTION, action).call(task::get);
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
