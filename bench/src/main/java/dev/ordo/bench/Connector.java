package dev.ordo.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/** Opens the connections to one endpoint. Handshakes run outside the event loops, because SCRAM takes milliseconds. */
final class Connector {
    private static final int MAX_CONCURRENT_HANDSHAKE_COUNT = 64;
    private static final int MAX_BACKOFF_MILLIS = 200;
    private static final Map<String, String> DRIVER_PROPERTIES =
            Map.of("socketFactory", EventLoopSocketFactory.class.getName());

    record OpenConnection(Connection driver, EventLoopSocket socket) {}

    final Endpoint endpoint;
    private final String applicationName;
    /** A failed handshake keeps its permit during its backoff, which limits the attempts on a site that is down. */
    private final Semaphore handshakePermits = new Semaphore(MAX_CONCURRENT_HANDSHAKE_COUNT, true);

    Connector(Endpoint endpoint, String applicationName) {
        this.endpoint = endpoint;
        this.applicationName = applicationName;
    }

    /** Call it on a virtual thread of {@code loop}. Only such threads may use the connection. */
    OpenConnection connect(EventLoop loop) throws SQLException {
        try {
            handshakePermits.acquire();
            try {
                return runHandshake(loop);
            } catch (ExecutionException | IOException exception) {
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_BACKOFF_MILLIS));
                throw exception.getCause() instanceof SQLException cause ? cause : new SQLException(exception);
            } finally {
                handshakePermits.release();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new SQLException("the run ended before the connection was open", "08001", exception);
        }
    }

    private OpenConnection runHandshake(EventLoop loop) throws ExecutionException, IOException, InterruptedException {
        // A driver that tries several hosts keeps the last socket.
        var lastSocket = new AtomicReference<EventLoopSocket>();
        var handshake =
                new FutureTask<>(() -> ScopedValue.where(EventLoopSocketFactory.SOCKET_LISTENER, lastSocket::set)
                        .call(() -> endpoint.connect(applicationName, DRIVER_PROPERTIES)));
        // A virtual thread would inherit the loop as its scheduler.
        Thread.ofPlatform().daemon().start(handshake);
        try {
            Connection connection = handshake.get();
            EventLoopSocket socket =
                    Objects.requireNonNull(lastSocket.get(), "the JDBC URL must not set socketFactory or loginTimeout");
            socket.attach(loop);
            return new OpenConnection(connection, socket);
        } finally {
            handshake.cancel(true);
        }
    }
}
