package dev.ordo.bulk;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the parts of a build's pass on several threads, and tracks its progress. */
public final class BuildWorkers {
    public static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8);

    /** The heap that one thread may fill before it writes a file. All threads together take a thirty-second. */
    public static final int BUFFER_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 32 / THREAD_COUNT, 2 << 20, 32 << 20);

    private static final long POLL_INTERVAL_MILLIS = 100;

    /** What one thread does with the parts that it gets. */
    public interface Worker<T> {
        void processPart(T part);

        /** Called after its last part. */
        default void finish() {}
    }

    private final Runnable checkpoint;
    private final ThreadFactory threads;
    private final AtomicInteger finishedPartCount = new AtomicInteger();
    private volatile String activity = "waiting";
    private volatile int partCount = 1;
    private volatile @Nullable Throwable failure;

    /** checkpoint is called often, by any of the threads. It may pause, or throw to cancel the build. */
    public BuildWorkers(Runnable checkpoint, ThreadFactory threads) {
        this.checkpoint = checkpoint;
        this.threads = threads;
    }

    public String getActivity() {
        return activity;
    }

    /** Returns how much of {@link #getActivity} is done, from 0 to 1. */
    public double getProgress() {
        return (double) finishedPartCount.get() / partCount;
    }

    public void beginActivity(String name, int newPartCount) {
        activity = name;
        partCount = Math.max(1, newPartCount);
        finishedPartCount.set(0);
        failure = null;
    }

    /** Call it every few hundred rows. */
    public void passCheckpoint() {
        if (failure != null) {
            throw new CancellationException("another thread of the build has failed");
        }
        checkpoint.run();
    }

    /** Processes all parts, or throws the first exception. The calling thread runs idleTask now and then. */
    public <T> void processParts(String name, List<T> parts, Supplier<Worker<T>> workers, Runnable idleTask) {
        beginActivity(name, parts.size());
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable task = () -> runCatching(() -> {
            Worker<T> worker = workers.get();
            for (int index; (index = nextIndex.getAndIncrement()) < parts.size(); finishedPartCount.incrementAndGet()) {
                passCheckpoint();
                worker.processPart(parts.get(index));
            }
            worker.finish();
        });
        List<Thread> startedThreads = Stream.generate(() -> threads.newThread(task))
                .limit(Math.min(THREAD_COUNT, parts.size()))
                .toList();
        startedThreads.forEach(Thread::start);
        for (Thread thread : startedThreads) {
            while (thread.isAlive()) {
                Uninterruptibles.joinUninterruptibly(thread, Duration.ofMillis(POLL_INTERVAL_MILLIS));
                runCatching(idleTask);
            }
        }
        Throwable firstFailure = failure;
        if (firstFailure != null) {
            Throwables.throwIfUnchecked(firstFailure);
        }
    }

    private void runCatching(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            synchronized (this) {
                failure = failure != null ? failure : e;
            }
        }
    }
}
