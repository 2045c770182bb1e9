package dev.ordo.server;

import dev.ordo.session.Scheduler;
import java.time.Instant;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The system's clocks, and one timer thread. Tasks are dropped after {@link #close}. */
final class SystemScheduler implements Scheduler, AutoCloseable {
    private final SiteThreads threads;
    private final ScheduledThreadPoolExecutor executor;

    SystemScheduler(String threadName, SiteThreads threads) {
        this.threads = threads;
        executor = new ScheduledThreadPoolExecutor(
                1, threads.createFactory(threadName), new ThreadPoolExecutor.DiscardPolicy());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The guard reports the task's exception.
    public void schedule(Runnable task, long delayNanos) {
        executor.schedule(threads.guardTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        SiteThreads.stopExecutors(executor);
    }
}
