package dev.ordo.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.nio.file.Path;
import java.security.Principal;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/** Mutual TLS 1.3 between the sites of one cluster. A site's identity is its certificate's subject, not its host. */
public final class PeerSecurity {
    private static final List<String> CIPHERS = List.of("TLS_AES_128_GCM_SHA256");

    private final UUID clusterId;
    private final SslContext dialerContext;
    private final SslContext acceptorContext;

    /** Loads the PEM files. */
    public PeerSecurity(UUID clusterId, Path authorityCertificate, Path siteCertificate, Path siteKey)
            throws SSLException {
        this.clusterId = clusterId;
        File authority = authorityCertificate.toFile();
        dialerContext = SslContextBuilder.forClient()
                .keyManager(siteCertificate.toFile(), siteKey.toFile())
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .ciphers(CIPHERS)
                .build();
        acceptorContext = SslContextBuilder.forServer(siteCertificate.toFile(), siteKey.toFile())
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .ciphers(CIPHERS)
                .build();
    }

    /** Returns the subject of the certificate of the site {@code siteId}. */
    public static X500Principal createSubject(UUID clusterId, int siteId) {
        return new X500Principal("CN=site-%d, O=%s".formatted(siteId, clusterId));
    }

    /** Returns a handler whose handshake computations run on {@code handshakeExecutor}, off the event loop. */
    SslHandler createHandler(ByteBufAllocator allocator, boolean isDialer, Executor handshakeExecutor) {
        return (isDialer ? dialerContext : acceptorContext).newHandler(allocator, handshakeExecutor);
    }

    void checkIdentity(SslHandler handler, int peerId) throws SSLPeerUnverifiedException {
        Principal subject = handler.engine().getSession().getPeerPrincipal();
        X500Principal expectedSubject = createSubject(clusterId, peerId);
        if (!subject.equals(expectedSubject)) {
            throw new SSLPeerUnverifiedException(
                    "expected the certificate of '%s', received that of '%s'".formatted(expectedSubject, subject));
        }
    }
}
