package dev.ordo.pgwire;

import com.google.common.util.concurrent.MoreExecutors;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads for statements that may block. A task that runs long stops counting toward the pool's size, so that it
 * does not delay disk reads. One that waits has a limit of its own, so that it cannot delay the statement that it waits for.
 * The queue is bounded by the connection limit, because a connection has at most one task.
 */
final class WorkerPool implements Executor, WorkerWaits.Listener {
    /** The period of {@link #resize}, and the duration from which a task counts as long. */
    static final Duration RESIZE_INTERVAL = Duration.ofMillis(50);

    static final Duration DEFAULT_QUEUE_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_LONG_TASK_COUNT = 1024;

    /** A thread loads a row, up to 8 MiB with its block, before it can reserve memory for it. */
    private static final long HEAP_BYTES_PER_THREAD = 48 << 20;

    /** A waiting thread keeps its stack, so a site with a larger heap allows more of them. */
    private static final int MAX_WAITING_TASK_COUNT =
            Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1280, 4096);

    private final Duration queueTimeout;
    private int longTaskCount;
    private int waitingTaskCount;
    private final int threadCount;
    private final ThreadPoolExecutor pool;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

    WorkerPool(int maxThreadCount, Duration queueTimeout) {
        this.queueTimeout = queueTimeout;
        this.threadCount = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, maxThreadCount);
        this.pool = new ThreadPoolExecutor(
                threadCount,
                threadCount + MAX_LONG_TASK_COUNT + MAX_WAITING_TASK_COUNT,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("client-worker", true));
        pool.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task) {
        execute(task, null);
    }

    /** Unless it is null, timeoutHandler runs in place of task if no thread is free within the queue timeout. It must not block. */
    void execute(Runnable task, @Nullable Runnable timeoutHandler) {
        pool.execute(new QueuedTask(task, timeoutHandler));
    }

    @Override
    public synchronized void beginWait() {
        if (waitingTaskCount == MAX_WAITING_TASK_COUNT) {
            throw new SqlException(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "the statements of this site that sleep or wait for a lock have reached maxWaitingCount="
                                    + MAX_WAITING_TASK_COUNT)
                    .withHint("Retry after a pause.");
        }
        startNanosByThread.remove(Thread.currentThread());
        waitingTaskCount++;
        applySize();
    }

    @Override
    public synchronized void endWait() {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        waitingTaskCount--;
    }

    /** Allows one extra thread for each long task. A full heap makes all tasks long, so it adds no thread then. */
    synchronized void resize() {
        long thresholdNanos = System.nanoTime() - RESIZE_INTERVAL.toNanos();
        int count = (int) startNanosByThread.values().stream()
                .filter(startNanos -> startNanos - thresholdNanos < 0)
                .count();
        Runtime runtime = Runtime.getRuntime();
        boolean isHeapFull = runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 8 * 7;
        longTaskCount = Math.min(count, isHeapFull ? longTaskCount : MAX_LONG_TASK_COUNT);
        applySize();
        expireQueuedTasks();
    }

    private void applySize() {
        int size = threadCount + longTaskCount + waitingTaskCount;
        if (size != pool.getCorePoolSize()) {
            pool.setCorePoolSize(size);
        }
    }

    private void expireQueuedTasks() {
        for (Runnable queued : pool.getQueue()) {
            QueuedTask task = (QueuedTask) queued;
            if (System.nanoTime() - task.deadlineNanos < 0) {
                return;
            }
            if (task.timeoutHandler != null && pool.remove(task)) {
                task.timeoutHandler.run();
            }
        }
    }

    private final class QueuedTask implements Runnable {
        private final Runnable task;
        private final @Nullable Runnable timeoutHandler;
        private final long deadlineNanos = System.nanoTime() + queueTimeout.toNanos();

        QueuedTask(Runnable task, @Nullable Runnable timeoutHandler) {
            this.task = task;
            this.timeoutHandler = timeoutHandler;
        }

        @Override
        public void run() {
            startNanosByThread.put(Thread.currentThread(), System.nanoTime());
            try {
                WorkerWaits.runWithListener(WorkerPool.this, () -> CpuPacer.runPaced(task));
            } finally {
                startNanosByThread.remove(Thread.currentThread());
            }
        }
    }

    void stop(Duration timeout) {
        MoreExecutors.shutdownAndAwaitTermination(pool, timeout);
    }
}
