package dev.ordo.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InaccessibleObjectException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One platform thread that polls sockets and timers, and is the only carrier of its virtual threads. Blocking JDBC
 * code thus runs without a wake-up between threads, and the state of one loop needs no locks. See
 * journal/decisions/load-generator.md.
 */
final class EventLoop implements AutoCloseable {
    private static final long MAX_SELECT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Is called in each iteration of the loop. */
    interface Timer {
        /** Does the work that is due, and returns the nanoseconds until more is. */
        long runDueWork();
    }

    /**
     * While a timer is due within the selector's resolution of 1 ms, the loop polls at this interval. It can delay a
     * request and each reply by this much, which counts as latency.
     */
    private final long pollIntervalNanos;

    private final Selector selector;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final List<Timer> timers = new CopyOnWriteArrayList<>();
    private final Thread.Builder virtualThreads = createVirtualThreadBuilder(this::submitTask);
    private final Thread thread;
    private volatile boolean isSelecting;
    private volatile boolean isClosed;

    EventLoop(String name, long pollIntervalNanos) throws IOException {
        this.pollIntervalNanos = pollIntervalNanos;
        selector = Selector.open();
        thread = Thread.ofPlatform().name(name).daemon().start(this::runLoop);
    }

    /** Starts a virtual thread that runs only on this loop. */
    Thread startThread(Runnable task) {
        return virtualThreads.start(task);
    }

    void addTimer(Timer timer) {
        timers.add(timer);
    }

    /** Runs {@code onReady} whenever the channel is ready for the key's interest set. Call it on this loop. */
    SelectionKey register(SocketChannel channel, Runnable onReady) throws ClosedChannelException {
        return channel.register(selector, 0, onReady);
    }

    /** Stops the loop. Its virtual threads must have ended. */
    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    /** Runs {@code task} on the platform thread. */
    void submitTask(Runnable task) {
        tasks.add(task);
        if (isSelecting) {
            selector.wakeup();
        }
    }

    private void runLoop() {
        try (selector) {
            while (!isClosed) {
                long startNanos = System.nanoTime();
                selector.selectNow(EventLoop::handleReadyKey);
                // Replies come first, because they free connections for the timers' arrivals.
                runTasks();
                long nextTimerNanos = System.nanoTime() + runTimers();
                runTasks();
                waitForWork(startNanos, nextTimerNanos);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private long runTimers() {
        long delayNanos = MAX_SELECT_NANOS;
        for (Timer timer : timers) {
            delayNanos = Math.min(delayNanos, timer.runDueWork());
        }
        return delayNanos;
    }

    private void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    private void waitForWork(long iterationStartNanos, long nextTimerNanos) throws IOException {
        long nowNanos = System.nanoTime();
        long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(nextTimerNanos - nowNanos);
        if (timeoutMillis <= 0) {
            LockSupport.parkNanos(iterationStartNanos + pollIntervalNanos - nowNanos);
            return;
        }
        isSelecting = true;
        if (tasks.isEmpty()) {
            // The next iteration's poll handles the ready keys.
            selector.select(_ -> {}, timeoutMillis);
        }
        isSelecting = false;
    }

    private static void handleReadyKey(SelectionKey key) {
        ((Runnable) key.attachment()).run();
    }

    /** JDK 25 has no public API that sets the scheduler of a virtual thread. */
    private static Thread.Builder createVirtualThreadBuilder(Executor scheduler) {
        try {
            var constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor.newInstance(scheduler);
        } catch (ReflectiveOperationException | InaccessibleObjectException exception) {
            throw new IllegalStateException(
                    "the load generator needs JDK 25 with --add-opens java.base/java.lang=ALL-UNNAMED", exception);
        }
    }
}
