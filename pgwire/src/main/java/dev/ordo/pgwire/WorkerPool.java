package dev.ordo.pgwire;

import com.google.common.util.concurrent.MoreExecutors;
import dev.ordo.coordinator.admission.CpuPacer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for statements that may block. A task that runs long, or sleeps, stops counting toward the pool's size,
 * so that it does not delay disk reads, or the statement that would release the lock it waits for. The queue is bounded
 * by the connection limit, because a connection has at most one task.
 */
final class WorkerPool implements Executor {
    /** The period of {@link #resize}, and the duration from which a task counts as long. */
    static final Duration RESIZE_INTERVAL = Duration.ofMillis(50);

    private static final int MAX_LONG_TASK_COUNT = 1024;

    /** A thread loads a row, up to 8 MiB with its block, before it can reserve memory for it. */
    private static final long HEAP_BYTES_PER_THREAD = 48 << 20;

    private final int threadCount;
    private final ThreadPoolExecutor pool;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

    WorkerPool(int maxThreadCount) {
        this.threadCount = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, maxThreadCount);
        this.pool = new ThreadPoolExecutor(
                threadCount,
                threadCount + MAX_LONG_TASK_COUNT,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("client-worker", true));
        pool.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(() -> {
            startNanosByThread.put(Thread.currentThread(), System.nanoTime());
            try {
                CpuPacer.runPaced(task);
            } finally {
                startNanosByThread.remove(Thread.currentThread());
            }
        });
    }

    /** Allows one extra thread for each long task. A full heap makes all tasks long, so it adds no thread then. */
    void resize() {
        long thresholdNanos = System.nanoTime() - RESIZE_INTERVAL.toNanos();
        long longTaskCount = startNanosByThread.values().stream()
                .filter(startNanos -> startNanos - thresholdNanos < 0)
                .count();
        int size = threadCount + (int) Math.min(longTaskCount, MAX_LONG_TASK_COUNT);
        Runtime runtime = Runtime.getRuntime();
        boolean isHeapFull = runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 8 * 7;
        if (size < pool.getCorePoolSize() || (size > pool.getCorePoolSize() && !isHeapFull)) {
            pool.setCorePoolSize(size);
        }
    }

    void stop(Duration timeout) {
        MoreExecutors.shutdownAndAwaitTermination(pool, timeout);
    }
}
