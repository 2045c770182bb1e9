package dev.ordo.server;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.storage.platform.ThreadPriority;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Creates a site's threads. Any exception that escapes from one is a failure of the site. */
final class SiteThreads {
    private final Consumer<Throwable> failureHandler;

    SiteThreads(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    void reportFailure(Throwable failure) {
        failureHandler.accept(failure);
    }

    ThreadFactory createFactory(String name) {
        return createFactory(name, 0);
    }

    /** A stackBytes of 0 selects the default. */
    private ThreadFactory createFactory(String name, long stackBytes) {
        return new ThreadFactoryBuilder()
                .setThreadFactory(Thread.ofPlatform().stackSize(stackBytes).factory())
                .setNameFormat("ordo-" + name)
                .setDaemon(true)
                .setUncaughtExceptionHandler((_, failure) -> reportFailure(failure))
                .build();
    }

    /** For a thread that all commits pass through. On a busy machine, its wait for a core limits the site's throughput. */
    ThreadFactory createCommitPathFactory(String name) {
        return raisePriority(createFactory(name));
    }

    private static ThreadFactory raisePriority(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            ThreadPriority.raisePriority();
            task.run();
        });
    }

    ExecutorService createCommitPathThread(String name) {
        return Executors.newSingleThreadExecutor(createCommitPathFactory(name));
    }

    /** For a thread that may apply entries. */
    ThreadFactory createApplyingFactory(String name) {
        return createFactory(name, Replayer.STACK_BYTES);
    }

    ExecutorService createApplyThread() {
        return Executors.newSingleThreadExecutor(raisePriority(createApplyingFactory("apply")));
    }

    ExecutorService createThread(String name) {
        return Executors.newSingleThreadExecutor(createFactory(name));
    }

    /** Wraps a task for an executor that would swallow its exception. */
    Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                reportFailure(failure);
            }
        };
    }

    /** Stops each executor in turn, after its queued tasks. No thread is interrupted, which would close its files. */
    static void stopExecutors(ExecutorService... executors) {
        for (ExecutorService executor : executors) {
            executor.shutdown();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
    }
}
