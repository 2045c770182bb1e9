package dev.ordo.pgwire;

import static dev.ordo.pgwire.MessageReader.createProtocolError;

import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.ordo.session.tracking.AuditLog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's first phase: TLS negotiation, cancel requests, the start-up packet and authentication. */
final class StartupHandler extends ConnectionHandler {
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_ENCRYPTION_REQUEST = 80877104;
    private static final int MAX_MESSAGE_BYTES = 10_000;
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    private final Map<String, String> parameters = new LinkedHashMap<>();
    private final Future<?> timeout;
    private final HandshakeThrottle throttle;
    private String userName = "";
    private @Nullable ScramExchange exchange;
    private boolean hasClientFirstMessage;
    private boolean isLoginQueued;
    private boolean isLoginAdmitted;
    private boolean isAuthenticated;
    private int encryptionRequestCount;

    StartupHandler(ServerState server, Channel channel, HandshakeThrottle throttle) {
        super(server, channel, new MessageReader(server.largeMessageBudget), new MessageWriter(server.errorCount));
        this.throttle = throttle;
        this.timeout = channel.eventLoop()
                .schedule(this::close, server.config.authenticationTimeout().toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel(false);
        server.pendingLogins.remove(channel);
    }

    @Override
    void processInput() {
        if (!isClosing
                && !isLoginQueued
                && channel.eventLoop() instanceof ClientEventLoop eventLoop
                && eventLoop.isPollOverlong()) {
            // The handshakes of a reconnecting pool would otherwise keep the open sessions waiting for seconds.
            queueStep(hasClientFirstMessage);
        } else {
            handleMessages();
        }
    }

    private void handleMessages() {
        try {
            while (!isClosing && !isAuthenticated && !isLoginQueued && handleNextMessage()) {
                writer.release();
                sendOutput();
            }
        } catch (SqlException e) {
            closeWithError(e);
        }
    }

    /** Returns whether a message was handled and its response is still to be sent. */
    private boolean handleNextMessage() {
        if (exchange == null) {
            if (!reader.nextStartupPacket(MAX_MESSAGE_BYTES)) {
                return false;
            }
            handleStartupPacket(reader.readInt());
            return true;
        }
        if (!reader.nextMessage(MAX_MESSAGE_BYTES)) {
            return false;
        }
        handleSaslMessage(exchange);
        return !isAuthenticated;
    }

    private void handleStartupPacket(int code) {
        switch (code) {
            case SSL_REQUEST -> negotiateEncryption(server.tlsContext);
            case GSS_ENCRYPTION_REQUEST -> negotiateEncryption(null);
            case CANCEL_REQUEST -> {
                // A driver sends its next statement once this connection has closed.
                var _ = server.cancelStatement(reader.readInt(), reader.readInt(), channel::isOpen)
                        .thenRunAsync(this::close, channel.eventLoop());
                isClosing = true;
            }
            default -> beginAuthentication(code);
        }
    }

    private void negotiateEncryption(@Nullable SslContext tlsContext) {
        // Plaintext that followed the request would otherwise be taken for data from inside the TLS session.
        if (++encryptionRequestCount > 2 || findTlsHandler() != null || reader.getBufferedLength() > 0) {
            throw createProtocolError("repeated encryption request, or unencrypted data after it");
        }
        writer.writeEncryptionResponse(tlsContext != null);
        if (tlsContext != null) {
            writer.release();
            sendOutput();
            SslHandler tls = tlsContext.newHandler(channel.alloc(), server.workers);
            tls.setHandshakeTimeoutMillis(0); // The authentication timeout covers the handshake.
            channel.pipeline().addFirst(tls);
        }
    }

    private void beginAuthentication(int version) {
        if (version >>> 16 != PROTOCOL_3_0 >>> 16) {
            throw SqlException.unsupported("frontend protocol %d.%d".formatted(version >>> 16, version & 0xffff));
        }
        if (findTlsHandler() == null && !getClientAddress().isLoopbackAddress()) {
            server.refusedConnectionCount.increment();
            throw new SqlException(
                            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                            "a connection from a non-loopback address requires TLS")
                    .withHint("Connect with sslmode=verify-full.");
        }
        List<String> protocolOptions = new ArrayList<>();
        for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
            String value = reader.readString();
            if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
                protocolOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        reader.checkMessageEnd();
        userName = parameters.getOrDefault("user", "");
        if (userName.isEmpty()) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the startup packet has no user name");
        }
        if (!server.config.accessRules().permitsLogin(userName, getClientAddress())) {
            server.refusedConnectionCount.increment();
            String address = getClientAddress().getHostAddress();
            AuditLog.logFailedLogin(userName, address, "no access rule permits it");
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "no rule in client.access_rules permits user \"%s\" from address %s".formatted(userName, address));
        }
        if (version != PROTOCOL_3_0 || !protocolOptions.isEmpty()) {
            writer.writeNegotiateProtocolVersion(PROTOCOL_3_0, protocolOptions);
        }
        exchange = new ScramExchange(
                userName,
                server.sessionFactory.findVerifier(userName),
                server.config.mockSaltKey(),
                getChannelBindingData());
        writer.writeSaslMechanisms(exchange.getMechanisms());
    }

    private void handleSaslMessage(ScramExchange scram) {
        if (reader.getMessageType() == 'X') {
            close();
            return;
        }
        if (reader.getMessageType() != 'p') {
            throw createProtocolError("expected a SASL response, got message type " + (int) reader.getMessageType());
        }
        if (!hasClientFirstMessage) {
            hasClientFirstMessage = true;
            writer.writeSaslContinue(scram.handleClientFirst(reader.readString(), reader.readText(reader.readInt())));
            return;
        }
        if (!isLoginAdmitted) {
            reader.unreadMessage();
            queueStep(true);
            return;
        }
        String serverFinalMessage = scram.handleClientFinal(reader.readText(reader.getRemainingLength()));
        // The user may have been replaced, or given another password, since the exchange began.
        if (serverFinalMessage == null || !scram.hasVerifier(server.sessionFactory.findVerifier(userName))) {
            server.authenticationFailureCount.increment();
            AuditLog.logFailedLogin(userName, getClientAddress().getHostAddress(), "password authentication failed");
            throw new SqlException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"".formatted(userName));
        }
        // libpq moves on to its next host after 57P03 only if that precedes AuthenticationOk.
        server.checkNotDraining();
        throttle.checkSessionCount(server, parameters);
        server.sessionFactory.checkReplicationAvailable(parameters);
        writer.writeAuthenticationSuccess(serverFinalMessage);
        isAuthenticated = true;
        SessionHandler session = new SessionHandler(this, parameters);
        channel.pipeline().replace(this, null, session);
        session.start();
    }

    private void queueStep(boolean admitsLogin) {
        isLoginQueued = true;
        channel.config().setAutoRead(false);
        // Logins must not take the CPU from the catch-up.
        boolean mayRaisePriority = !server.sessionFactory.awaitsFirstCatchUp(Map.of());
        ((ClientEventLoop) channel.eventLoop()).deferLogin(() -> resumeLogin(admitsLogin), mayRaisePriority);
    }

    private void resumeLogin(boolean admitsLogin) {
        isLoginQueued = false;
        isLoginAdmitted |= admitsLogin;
        isClosing |= exchange != null && !channel.isActive(); // A cancel request outlives its connection.
        channel.config().setAutoRead(true);
        try {
            handleMessages();
        } catch (RuntimeException | Error e) {
            closeAfterFailure(e);
        }
    }

    private byte @Nullable [] getChannelBindingData() {
        SslHandler tls = findTlsHandler();
        if (tls == null) {
            return null;
        }
        try {
            return TlsServerEndpoint.getChannelBindingHash(
                    (X509Certificate) tls.engine().getSession().getLocalCertificates()[0]);
        } catch (NoSuchAlgorithmException | CertificateEncodingException e) {
            // RFC 5929 defines no binding for a certificate whose signature has no single hash function, as in Ed25519.
            return null;
        }
    }

    private @Nullable SslHandler findTlsHandler() {
        return channel.pipeline().get(SslHandler.class);
    }

    private InetAddress getClientAddress() {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }
}
