package dev.ordo.session;

/** The clocks and the timer of an {@link Engine}. All methods are thread-safe. */
public interface Scheduler {
    /** Returns the monotonic time, as {@link System#nanoTime()} does. */
    long getNanoTime();

    /** Returns the wall-clock time in microseconds since 1970-01-01 UTC. */
    long getWallClockMicros();

    /** Runs task after delayNanos, which may be 0. Tasks are short, never block, and run one at a time. */
    void schedule(Runnable task, long delayNanos);
}
