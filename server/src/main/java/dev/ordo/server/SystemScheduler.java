package dev.ordo.server;

import dev.ordo.coordinator.Scheduler;
import java.time.Instant;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/** The system's clocks, and one timer thread. Tasks are dropped after {@link #close}. */
final class SystemScheduler implements Scheduler, AutoCloseable {
    private final SiteThreads threads;
    private final ScheduledThreadPoolExecutor executor;

    /** Held while a task runs, on whichever thread. */
    private final ReentrantLock taskLock = new ReentrantLock();

    /** The tasks of {@link #dispatch} that wait for the timer thread. A later one must not overtake them. */
    private final AtomicInteger queuedDispatchCount = new AtomicInteger();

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
        executor.schedule(
                () -> {
                    taskLock.lock();
                    runAndUnlock(task);
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean isInTask() {
        return taskLock.isHeldByCurrentThread();
    }

    @Override
    public void dispatch(Runnable task, boolean isCallerIdle) {
        if (isCallerIdle && queuedDispatchCount.get() == 0 && taskLock.tryLock()) {
            runAndUnlock(task);
            return;
        }
        queuedDispatchCount.incrementAndGet();
        schedule(
                () -> {
                    queuedDispatchCount.decrementAndGet();
                    task.run();
                },
                0);
    }

    private void runAndUnlock(Runnable task) {
        try {
            threads.guardTask(task).run();
        } finally {
            taskLock.unlock();
        }
    }

    @Override
    public void close() {
        SiteThreads.stopExecutors(executor);
    }
}
