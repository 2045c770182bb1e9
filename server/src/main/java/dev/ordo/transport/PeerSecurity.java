package dev.ordo.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/** Mutual TLS 1.3 between the sites of one cluster. A site's identity is its certificate's subject, not its host. */
public final class PeerSecurity {
    /** How long before its issue a certificate is valid, for clocks that lag. */
    public static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

    private static final List<String> CIPHERS = List.of("TLS_AES_128_GCM_SHA256");

    private final UUID clusterId;
    private final Collection<? extends Certificate> authorities;
    private final SslContext dialerContext;
    private final SslContext acceptorContext;

    /** Loads the PEM files. */
    public PeerSecurity(UUID clusterId, Path authorityCertificate, Path siteCertificate, Path siteKey)
            throws IOException {
        this.clusterId = clusterId;
        try (InputStream input = Files.newInputStream(authorityCertificate)) {
            authorities = CertificateFactory.getInstance("X.509").generateCertificates(input);
        } catch (CertificateException exception) {
            throw new IOException(
                    "%s holds no valid certificate: %s".formatted(authorityCertificate, exception.getMessage()),
                    exception);
        }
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

    /** Returns whether an authority that is still trusted has signed {@code certificate}. */
    boolean isTrusted(Certificate certificate) {
        return authorities.stream().anyMatch(authority -> isSignedBy(certificate, authority));
    }

    private static boolean isSignedBy(Certificate certificate, Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Throws unless a site with these files would accept them from the site {@code siteId}. It runs a handshake in memory. */
    public void checkOwnIdentity(int siteId) throws SSLException {
        SslHandler dialerTls = dialerContext.newHandler(ByteBufAllocator.DEFAULT);
        SslHandler acceptorTls = acceptorContext.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel dialer = new EmbeddedChannel(dialerTls);
        EmbeddedChannel acceptor = new EmbeddedChannel(acceptorTls);
        try {
            while (!dialer.outboundMessages().isEmpty()
                    || !acceptor.outboundMessages().isEmpty()) {
                forwardMessages(dialer, acceptor);
                forwardMessages(acceptor, dialer);
            }
            checkIdentity(acceptorTls, siteId);
        } catch (DecoderException exception) {
            throw new SSLException(
                    "the key, the certificate and the authority do not match: " + exception.getMessage(), exception);
        } finally {
            dialer.finishAndReleaseAll();
            acceptor.finishAndReleaseAll();
        }
    }

    private static void forwardMessages(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object message; (message = source.readOutbound()) != null; ) {
            target.writeInbound(message);
        }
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
