package dev.ordo.server;

import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.BroadcastStatus;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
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

    private final SiteThreads threads;
    private final EventLoopGroup group;
    private final EventLoop eventLoop;
    private @Nullable Broadcast broadcast;
    private Runnable effectFlusher = () -> {};
    private boolean isFlushQueued;
    private @Nullable Future<?> timer;
    private long timerDeadlineNanos;
    private long reportedAppliedSeqno;
    private volatile @Nullable BroadcastStatus status;
    private volatile long statusNanos;
    private volatile long appliedSeqno;
    private volatile boolean isStopped;

    ProtocolThread(SiteThreads threads) {
        this.threads = threads;
        group = new MultiThreadIoEventLoopGroup(1, threads.createFactory("protocol"), NioIoHandler.newFactory());
        eventLoop = group.next();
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
            eventLoop.execute(() -> runGuarded(this::flushBroadcast));
        }
    }

    private void handleTimer() {
        timer = null;
        queueFlush();
    }

    private void flushBroadcast(Broadcast core) {
        isFlushQueued = false;
        if (appliedSeqno != reportedAppliedSeqno) {
            reportedAppliedSeqno = appliedSeqno;
            core.handleApplied(reportedAppliedSeqno);
        }
        long delayNanos = Math.min(core.flush(), STATUS_INTERVAL_NANOS);
        long nowNanos = System.nanoTime();
        if (timer == null || nowNanos + delayNanos - timerDeadlineNanos < -TimeUnit.MICROSECONDS.toNanos(100)) {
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
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
