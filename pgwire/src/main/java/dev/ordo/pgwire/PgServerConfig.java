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
 * @param ioThreadCount the event loops for queries, and those for updates. They also run short statements
 * @param maxQueryThreadCount the event loops for queries while they are saturated and cores are spare; at least {@code ioThreadCount}
 * @param workerThreadCount the threads for statements that read from disk; a long statement gets an extra one
 * @param authenticationTimeout a connection that has not authenticated within this time is closed
 * @param uploadTimeout a connection that stalls for this long inside a large message is closed
 * @param mockSaltKey a lasting secret that all sites share. It derives the SCRAM salt of an unknown user, which like a
 *     real salt must not differ between sites or restarts
 * @param accessRules a login that they do not permit is refused with SQLSTATE 28000
 */
public record PgServerConfig(
        InetSocketAddress address,
        @Nullable SslContext tlsContext,
        int maxConnections,
        int maxMessageBytes,
        int ioThreadCount,
        int maxQueryThreadCount,
        int workerThreadCount,
        Duration authenticationTimeout,
        Duration uploadTimeout,
        byte[] mockSaltKey,
        AccessRules accessRules) {

    public static final int DEFAULT_MAX_MESSAGE_BYTES = 16 << 20;
    public static final int DEFAULT_WORKER_THREAD_COUNT = 64;
    public static final Duration DEFAULT_AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);
    public static final Duration DEFAULT_UPLOAD_TIMEOUT = Duration.ofSeconds(20);

    public PgServerConfig {
        if (tlsContext == null && !address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "a client listener on non-loopback address=%s requires TLS".formatted(address));
        }
    }
}
