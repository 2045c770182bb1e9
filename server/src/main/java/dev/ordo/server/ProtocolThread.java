package dev.ordo.server;

import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.site.BroadcastStatus;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that owns the {@link Broadcast}. It is also the event loop of the peer connections. After each group
 * of events it flushes the broadcast, and then the broadcast's effects, once.
 */
final class ProtocolThread implements AutoCloseable {
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long TIMER_TOLERANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** How long queued events run before the sockets are read again. Netty's default is a second. */
    private static final long TASK_QUANTUM_MILLIS = 2;

    private record BatchRequest(Runnable task, long previousNanos, long intervalNanos) {}

    private final SiteThreads threads;
    private final EventLoop eventLoop;
    private @Nullable Broadcast broadcast;
    private Runnable effectFlusher = () -> {};
    private boolean isFlushQueued;
    private @Nullable Future<?> timer;
    private long timerDeadlineNanos;
    private long reportedAppliedSeqno;
    private boolean hasDiskEvent;

    /** The latest moment for the batch after the last one. */
    private long batchDeadlineNanos = System.nanoTime();

    private volatile @Nullable BatchRequest batchRequest;

    /** Whether this thread will look at {@link #batchRequest} by {@link #batchDeadlineNanos} without a wake-up. */
    private volatile boolean isPollingForBatch;

    private volatile @Nullable BroadcastStatus status;
    private volatile long statusNanos;
    private volatile long appliedSeqno;
    private volatile boolean isStopped;

    ProtocolThread(SiteThreads threads) {
        this.threads = threads;
        eventLoop = new SingleThreadIoEventLoop(
                null,
                threads.createCommitPathFactory("protocol"),
                NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Takes ownership of {@code core}. It must precede every {@link #post}. */
    void start(Broadcast core, Runnable flusher) {
        status = core.getStatus();
        statusNanos = System.nanoTime();
        eventLoop.execute(() -> {
            broadcast = core;
            effectFlusher = flusher;
            queueFlush();
        });
    }

    /** Passes an event from any thread. Events from one thread keep their order; after a stop they are dropped. */
    void post(Consumer<Broadcast> event) {
        try {
            eventLoop.execute(() -> handleEvent(event));
        } catch (RejectedExecutionException exception) {
            if (!isStopped) {
                throw exception;
            }
        }
    }

    /** As {@link #post}, for an event of the log. A completed sync causes acks, which a waiting batch can join. */
    void postDiskEvent(Consumer<Broadcast> event) {
        post(core -> {
            hasDiskEvent = true;
            event.accept(core);
        });
    }

    /** Implements {@link dev.ordo.coordinator.Scheduler#scheduleBatch}. Under steady load it causes no wake-up. */
    void scheduleBatch(Runnable task, long previousNanos, long intervalNanos) {
        batchRequest = new BatchRequest(task, previousNanos, intervalNanos);
        if (!isPollingForBatch) {
            post(_ -> {});
        }
    }

    /** Handles an event at once. The caller runs on this thread, and not inside the broadcast. */
    void handleEvent(Consumer<Broadcast> event) {
        runGuarded(event);
        queueFlush();
    }

    /** Passes {@link Broadcast#handleApplied} with the next flush. It is not urgent, so it causes no wake-up. */
    void reportApplied(long seqno) {
        appliedSeqno = seqno;
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Returns a status that is a few tens of milliseconds old at most, unless this thread is stuck. */
    BroadcastStatus getStatus() {
        return Objects.requireNonNull(status);
    }

    Duration getStatusAge() {
        return Duration.ofNanos(System.nanoTime() - statusNanos);
    }

    private void runGuarded(Consumer<Broadcast> action) {
        if (isStopped) {
            return;
        }
        try {
            action.accept(Objects.requireNonNull(broadcast));
        } catch (RuntimeException | Error failure) {
            isStopped = true;
            threads.reportFailure(failure);
        }
    }

    private void queueFlush() {
        if (!isFlushQueued && !isStopped) {
            isFlushQueued = true;
            eventLoop.execute(() -> runGuarded(this::prepareFlush));
        }
    }

    private void handleTimer() {
        timer = null;
        queueFlush();
    }

    private boolean runBatchIfDue(int intervalFactor) {
        boolean sendsAcks = hasDiskEvent;
        hasDiskEvent = false;
        long nowNanos = System.nanoTime();
        boolean isOverdue = nowNanos - batchDeadlineNanos >= 0;
        if (isOverdue) {
            isPollingForBatch = false; // Before the read below, so that a request is either seen or posts a wake-up.
        }
        BatchRequest request = batchRequest;
        if (request == null) {
            return false;
        }
        long intervalNanos = request.intervalNanos() * intervalFactor;
        if (!isOverdue && !(sendsAcks && nowNanos - request.previousNanos() >= intervalNanos / 2)) {
            return false;
        }
        batchRequest = null;
        batchDeadlineNanos = nowNanos + intervalNanos * 3 / 2;
        isPollingForBatch = true;
        request.task().run();
        return true;
    }

    private void prepareFlush(Broadcast core) {
        if (runBatchIfDue(core.getIntervalFactor())) {
            // The batch has posted its payloads. They must precede the flush, to leave together with the acks.
            eventLoop.execute(() -> runGuarded(this::flushBroadcast));
        } else {
            flushBroadcast(core);
        }
    }

    private void flushBroadcast(Broadcast core) {
        isFlushQueued = false;
        if (appliedSeqno != reportedAppliedSeqno) {
            reportedAppliedSeqno = appliedSeqno;
            core.handleApplied(reportedAppliedSeqno);
        }
        long delayNanos = Math.min(core.flush(), STATUS_INTERVAL_NANOS);
        long nowNanos = System.nanoTime();
        if (isPollingForBatch) {
            delayNanos = Math.clamp(batchDeadlineNanos - nowNanos, 0, Math.max(0, delayNanos));
        }
        // A timer that is too early is replaced as well, because that is cheaper than its wake-up.
        if (timer == null || Math.abs(nowNanos + delayNanos - timerDeadlineNanos) > TIMER_TOLERANCE_NANOS) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerDeadlineNanos = nowNanos + delayNanos;
            timer = eventLoop.schedule(this::handleTimer, delayNanos, TimeUnit.NANOSECONDS);
        }
        effectFlusher.run();
        if (nowNanos - statusNanos >= STATUS_INTERVAL_NANOS) {
            status = core.getStatus();
            statusNanos = nowNanos;
        }
    }

    /** Stops driving the broadcast, and waits for a running event. The event loop keeps running. */
    void stopBroadcast() {
        isStopped = true;
        eventLoop.submit(() -> {}).awaitUninterruptibly();
    }

    @Override
    public void close() {
        isStopped = true;
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
