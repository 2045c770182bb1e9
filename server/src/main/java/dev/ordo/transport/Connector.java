package dev.ordo.transport;

import com.google.common.base.Throwables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Establishes authenticated connections. The methods block, and run on virtual threads: the preamble is exchanged on
 * the plain socket, because it decides which event loop gets the connection.
 */
final class Connector {
    /** Short, so that a new attempt starts soon after a silent partition ends. */
    private static final int PREAMBLE_TIMEOUT_MILLIS = 1_000;

    private static final int ACCEPTED_PREAMBLE_TIMEOUT_MILLIS = 5_000;
    static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    /** A connected socket, and the preamble of its other end. */
    record PeerSocket(SocketChannel socket, Preamble preamble) {}

    /** The certificate of a connection's other end, and the trust under which it was last accepted. */
    private static final class PeerCertificate {
        final int peerId;
        final X509Certificate certificate;
        volatile PeerSecurity verifiedSecurity;

        PeerCertificate(int peerId, X509Certificate certificate, PeerSecurity verifiedSecurity) {
            this.peerId = peerId;
            this.certificate = certificate;
            this.verifiedSecurity = verifiedSecurity;
        }
    }

    private final int runId = new SecureRandom().nextInt();
    private final int localId;
    private volatile PeerSecurity security;
    private final Map<Channel, PeerCertificate> peerCertificates = new ConcurrentHashMap<>();
    private final Executor handshakeExecutor;

    Connector(int localId, PeerSecurity security, Executor handshakeExecutor) {
        this.localId = localId;
        this.security = security;
        this.handshakeExecutor = handshakeExecutor;
    }

    void replaceSecurity(PeerSecurity newSecurity) {
        security = newSecurity;
    }

    /** Closes at most one connection whose peer has a certificate of an authority that is no longer trusted. */
    void closeUntrustedConnection() {
        PeerSecurity current = security;
        for (Map.Entry<Channel, PeerCertificate> entry : peerCertificates.entrySet()) {
            PeerCertificate peer = entry.getValue();
            if (peer.verifiedSecurity.equals(current)) {
                continue;
            }
            if (!current.isTrusted(peer.certificate)) {
                Channels.closeChannel(entry.getKey());
                return;
            }
            peer.verifiedSecurity = current;
        }
    }

    Optional<Instant> findOldestIssueTime(int peerId) {
        return peerCertificates.values().stream()
                .filter(peer -> peer.peerId == peerId)
                .map(peer -> peer.certificate.getNotBefore().toInstant().plus(PeerSecurity.CLOCK_TOLERANCE))
                .min(Comparator.naturalOrder());
    }

    /** Connects to {@code address}, and exchanges preambles with the site {@code peerId}. */
    PeerSocket dialPeer(InetSocketAddress address, int peerId, int channel) throws IOException {
        SocketChannel socket = SocketChannel.open();
        try {
            socket.socket().connect(address, PREAMBLE_TIMEOUT_MILLIS);
            socket.socket().setSoTimeout(PREAMBLE_TIMEOUT_MILLIS);
            new Preamble(Preamble.VERSION, localId, peerId, channel, runId).writeTo(socket.socket());
            Preamble reply = Preamble.readFrom(socket.socket());
            reply.checkCompatibility(localId);
            if (reply.sourceId() != peerId) {
                throw new ProtocolException("%s belongs to site %d".formatted(address, reply.sourceId()));
            }
            return new PeerSocket(socket, reply);
        } catch (IOException exception) {
            socket.close();
            throw exception;
        }
    }

    /** Reads the dialer's preamble. It is answered even if it is refused, so that the dialer can name the cause. */
    Preamble answerPreamble(SocketChannel socket) throws IOException {
        socket.socket().setSoTimeout(ACCEPTED_PREAMBLE_TIMEOUT_MILLIS);
        Preamble preamble = Preamble.readFrom(socket.socket());
        new Preamble(Preamble.VERSION, localId, preamble.sourceId(), preamble.channel(), runId)
                .writeTo(socket.socket());
        preamble.checkCompatibility(localId);
        return preamble;
    }

    /**
     * Registers {@code socket} with {@code eventLoop} and waits for the TLS handshake. Once the peer has proven to be
     * the site {@code peerId}, {@code initializer} adds its handlers, on the event loop and before any data arrives.
     */
    Channel secureConnection(
            SocketChannel socket,
            int peerId,
            boolean isDialer,
            EventLoop eventLoop,
            Duration timeout,
            Consumer<ChannelPipeline> initializer)
            throws IOException {
        Channel channel = new NioSocketChannel(socket);
        PeerSecurity handshakeSecurity = security;
        SslHandler tls = handshakeSecurity.createHandler(channel.alloc(), isDialer, handshakeExecutor);
        tls.setCloseNotifyFlushTimeoutMillis(PREAMBLE_TIMEOUT_MILLIS);
        Authenticator authenticator = new Authenticator(handshakeSecurity, tls, peerId, initializer);
        channel.pipeline().addLast(tls, authenticator);
        eventLoop.register(channel).addListener(registration -> {
            if (!registration.isSuccess()) {
                authenticator.result.completeExceptionally(registration.cause());
            }
        });
        try {
            authenticator.result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return channel;
        } catch (ExecutionException exception) {
            Throwable cause = Throwables.getRootCause(exception);
            throw new IOException("the TLS handshake failed: " + cause, exception.getCause());
        } catch (TimeoutException exception) {
            Channels.closeChannel(channel);
            throw new IOException("the TLS handshake took longer than " + timeout, exception);
        } catch (InterruptedException exception) {
            Channels.closeChannel(channel);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted during the TLS handshake");
        }
    }

    private final class Authenticator extends ChannelInboundHandlerAdapter {
        private final CompletableFuture<Boolean> result = new CompletableFuture<>();
        private final PeerSecurity handshakeSecurity;
        private final SslHandler tls;
        private final int peerId;
        private final Consumer<ChannelPipeline> initializer;

        Authenticator(
                PeerSecurity handshakeSecurity, SslHandler tls, int peerId, Consumer<ChannelPipeline> initializer) {
            this.handshakeSecurity = handshakeSecurity;
            this.tls = tls;
            this.peerId = peerId;
            this.initializer = initializer;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
            if (!(event instanceof SslHandshakeCompletionEvent completion)) {
                return;
            }
            if (!completion.isSuccess()) {
                exceptionCaught(context, completion.cause());
                return;
            }
            handshakeSecurity.checkIdentity(tls, peerId);
            Channel channel = context.channel();
            peerCertificates.put(
                    channel,
                    new PeerCertificate(
                            peerId,
                            (X509Certificate) tls.engine().getSession().getPeerCertificates()[0],
                            handshakeSecurity));
            channel.closeFuture().addListener(_ -> peerCertificates.remove(channel));
            initializer.accept(context.pipeline());
            context.pipeline().remove(this);
            result.complete(true);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            result.completeExceptionally(cause);
            Channels.closeChannel(context.channel());
        }
    }
}
