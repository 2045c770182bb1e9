package dev.ordo.pgwire;

import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.OutcomeListener;
import dev.ordo.transaction.LocalEngine;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** A listener with one event loop and two workers, in front of a single in-memory site. */
final class TestServer implements AutoCloseable {
    static final String PASSWORD = "test-password";
    static final int MAX_MESSAGE_BYTES = 4 << 20;

    final LocalEngine engine = LocalEngine.start(PASSWORD);
    final PgServer server;

    TestServer() throws IOException {
        this(null, 1000, Duration.ofMinutes(1));
    }

    TestServer(SslContext tlsContext, int maxConnections, Duration authenticationTimeout) throws IOException {
        this(createConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tlsContext,
                maxConnections,
                authenticationTimeout,
                new byte[] {1}));
    }

    private TestServer(PgServerConfig config) throws IOException {
        server = PgServer.start(
                config, new ClientSessionFactory(engine.getEngine(), new OutcomeListener() {}), () -> false);
    }

    static TestServer createWithUploadTimeout(Duration uploadTimeout) throws IOException {
        return new TestServer(new PgServerConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                10,
                MAX_MESSAGE_BYTES,
                1,
                2,
                Duration.ofMinutes(1),
                uploadTimeout,
                new byte[] {1}));
    }

    static PgServerConfig createConfig(
            InetSocketAddress address,
            SslContext tlsContext,
            int maxConnections,
            Duration authenticationTimeout,
            byte[] mockSaltKey) {
        return new PgServerConfig(
                address,
                tlsContext,
                maxConnections,
                MAX_MESSAGE_BYTES,
                1,
                2,
                authenticationTimeout,
                PgServerConfig.DEFAULT_UPLOAD_TIMEOUT,
                mockSaltKey);
    }

    /** Opens a socket and sends nothing. */
    WireClient openSocket() throws IOException {
        return new WireClient(server.getAddress());
    }

    /** Returns a client that is ready for a query. */
    WireClient connect() throws IOException {
        WireClient client = openSocket();
        client.logIn("ordo", PASSWORD, Map.of());
        return client;
    }

    Connection connectJdbc(String urlParameters) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/ordo?%s"
                        .formatted(server.getAddress().getPort(), urlParameters),
                "ordo",
                PASSWORD);
    }

    @Override
    public void close() {
        server.close();
        engine.close();
    }
}
