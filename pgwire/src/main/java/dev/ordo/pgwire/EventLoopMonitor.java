package dev.ordo.pgwire;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Detects a blocked event loop by a periodic task on each one. Thread-safe. */
final class EventLoopMonitor {
    private static final long HEARTBEAT_INTERVAL_MILLIS = 250;

    private final List<AtomicLong> heartbeatNanosByLoop = new ArrayList<>();

    EventLoopMonitor(Iterable<EventExecutor> eventLoops) {
        for (EventExecutor eventLoop : eventLoops) {
            AtomicLong heartbeatNanos = new AtomicLong(System.nanoTime());
            heartbeatNanosByLoop.add(heartbeatNanos);
            var _ = eventLoop.scheduleWithFixedDelay(
                    () -> heartbeatNanos.set(System.nanoTime()), 0, HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns the age of the oldest heartbeat. */
    Duration getHeartbeatAge() {
        long nowNanos = System.nanoTime();
        return Duration.ofNanos(heartbeatNanosByLoop.stream()
                .mapToLong(nanos -> nowNanos - nanos.get())
                .max()
                .orElseThrow());
    }
}
