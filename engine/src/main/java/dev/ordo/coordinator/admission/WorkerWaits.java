package dev.ordo.coordinator.admission;

/** Tells a pool of threads that one of its tasks waits for another session or for a timer, and so uses no CPU or disk. */
public final class WorkerWaits {
    /** The pool of the current thread. */
    public interface Listener {
        /** Throws 53000 if too many tasks wait already. */
        void beginWait();

        void endWait();
    }

    private static final ScopedValue<Listener> CURRENT = ScopedValue.newInstance();

    private WorkerWaits() {}

    public static void runWithListener(Listener listener, Runnable task) {
        ScopedValue.where(CURRENT, listener).run(task);
    }

    /** Runs wait, whose duration a client controls. */
    public static void runWait(Runnable wait) {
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
