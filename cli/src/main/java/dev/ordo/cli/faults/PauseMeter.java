package dev.ordo.cli.faults;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Measures how late this process's threads wake up, which tells an overloaded machine from a stalled cluster. */
final class PauseMeter implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final AtomicLong longestPauseNanos = new AtomicLong();
    private volatile boolean isClosed;

    PauseMeter() {
        Thread.ofPlatform().daemon().start(this::measurePauses);
    }

    /** Returns the longest pause since the last call. */
    long takeLongestPauseMillis() {
        return TimeUnit.NANOSECONDS.toMillis(longestPauseNanos.getAndSet(0));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void measurePauses() {
        while (!isClosed) {
            long startNanos = System.nanoTime();
            LockSupport.parkNanos(INTERVAL_NANOS);
            longestPauseNanos.accumulateAndGet(System.nanoTime() - startNanos - INTERVAL_NANOS, Math::max);
        }
    }
}
