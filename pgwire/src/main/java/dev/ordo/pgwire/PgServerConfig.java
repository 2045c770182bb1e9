package dev.ordo.pgwire;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a site's client listener.
 *
 * @param address where to listen; port 0 selects a free port
 * @param tlsContext the server's TLS context. Clients that connect from a non-loopback address must use TLS, so null
 *     is accepted only with a loopback {@code address}
 * @param maxConnections sessions beyond this count are refused with SQLSTATE 53300
 * @param maxMessageBytes a longer protocol message is refused with SQLSTATE 54000
 * @param ioThreadCount the event loops, which also run short statements
 * @param workerThreadCount the threads for statements that read from disk; a long statement gets an extra one
 * @param authenticationTimeout a connection that has not authenticated within this time is closed
 */
public record PgServerConfig(
        InetSocketAddress address,
        @Nullable SslContext tlsContext,
        int maxConnections,
        int maxMessageBytes,
        int ioThreadCount,
        int workerThreadCount,
        Duration authenticationTimeout) {
    public static final int DEFAULT_MAX_CONNECTIONS = 20_000;
    public static final int DEFAULT_MAX_MESSAGE_BYTES = 16 << 20;
    public static final int DEFAULT_WORKER_THREAD_COUNT = 64;
    public static final Duration DEFAULT_AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);

    public PgServerConfig {
        if (tlsContext == null && !address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "a client listener on non-loopback address=%s requires TLS".formatted(address));
        }
    }

    /** Returns the default limits, with one event loop for every two processors. */
    public static PgServerConfig withDefaults(InetSocketAddress address, @Nullable SslContext tlsContext) {
        return new PgServerConfig(
                address,
                tlsContext,
                DEFAULT_MAX_CONNECTIONS,
                DEFAULT_MAX_MESSAGE_BYTES,
                Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
                DEFAULT_WORKER_THREAD_COUNT,
                DEFAULT_AUTHENTICATION_TIMEOUT);
    }
}
