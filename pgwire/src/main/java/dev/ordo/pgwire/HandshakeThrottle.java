package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Delays the handshakes of a reconnection storm while the site catches up. Such a site refuses statements, and a pool
 * answers each refusal with a new connection, whose TLS and SCRAM handshakes take the CPU from the catch-up. See
 * journal/decisions/cold-start.md. Thread-safe.
 */
final class HandshakeThrottle {
    static final Duration MAX_DELAY = Duration.ofSeconds(2);
    /** This many connections a second are not delayed, so that a client with several hosts moves on at once. */
    static final int UNDELAYED_PER_SECOND = 20;

    /** The statements of all sessions resume together at the first lease, on code that is not compiled yet. */
    static final int MAX_SESSIONS_BEFORE_READY = 32;

    private static final long POLL_INTERVAL_MILLIS = 50;

    private final BooleanSupplier isCatchingUp;
    private long windowEndNanos = System.nanoTime();
    private int undelayedCount;

    HandshakeThrottle(BooleanSupplier isCatchingUp) {
        this.isCatchingUp = isCatchingUp;
    }

    /** Suspends reading from the new {@code channel}, if necessary, until the catch-up ends or for {@link #MAX_DELAY}. */
    void admitConnection(Channel channel) {
        if (isCatchingUp.getAsBoolean() && !tryAcquirePermit()) {
            channel.config().setAutoRead(false);
            resumeReading(channel, System.nanoTime() + MAX_DELAY.toNanos());
        }
    }

    /** Raises 57P03 if the site catches up after its start, and already has as many sessions as it can then answer in time. */
    void checkSessionCount(ServerState server, Map<String, String> startupParameters) {
        if (server.sessionFactory.awaitsFirstCatchUp(startupParameters)
                && server.getSessionCount() >= MAX_SESSIONS_BEFORE_READY
                && isCatchingUp.getAsBoolean()) {
            server.refusedConnectionCount.increment();
            throw new SqlException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the site is starting, and has maxSessionCount=%d sessions until it is ready"
                                    .formatted(MAX_SESSIONS_BEFORE_READY))
                    .withHint("Use another site.");
        }
    }

    private synchronized boolean tryAcquirePermit() {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowEndNanos >= 0) {
            windowEndNanos = nowNanos + TimeUnit.SECONDS.toNanos(1);
            undelayedCount = 0;
        }
        return ++undelayedCount <= UNDELAYED_PER_SECOND;
    }

    private void resumeReading(Channel channel, long deadlineNanos) {
        if (System.nanoTime() - deadlineNanos < 0 && isCatchingUp.getAsBoolean()) {
            var _ = channel.eventLoop()
                    .schedule(() -> resumeReading(channel, deadlineNanos), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            channel.config().setAutoRead(true);
        }
    }
}
