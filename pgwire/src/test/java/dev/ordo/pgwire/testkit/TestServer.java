package dev.ordo.pgwire.testkit;

import dev.ordo.pgwire.AccessRules;
import dev.ordo.pgwire.PgServer;
import dev.ordo.pgwire.PgServerConfig;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.sql.InMemorySpillSpace;
import dev.ordo.sql.SpillSpace;
import dev.ordo.testkit.LocalEngine;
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
public final class TestServer implements AutoCloseable {
    public static final String PASSWORD = "test-password";
    public static final int MAX_MESSAGE_BYTES = 4 << 20;

    public final LocalEngine engine;
    public final PgServer server;

    public TestServer() throws IOException {
        this(null, 1000, Duration.ofMinutes(1));
    }

    public TestServer(SslContext tlsContext, int maxConnections, Duration authenticationTimeout) throws IOException {
        this(createConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tlsContext,
                maxConnections,
                authenticationTimeout,
                new byte[] {1}));
    }

    private TestServer(PgServerConfig config) throws IOException {
        this(config, null);
    }

    private TestServer(PgServerConfig config, SpillSpace spillSpace) throws IOException {
        engine = LocalEngine.start(PASSWORD, spillSpace);
        server = PgServer.start(
                config, new ClientSessionFactory(engine.getEngine(), new OutcomeListener() {}), () -> false);
    }

    /** Returns a server at which a transaction spills thresholdBytes at a time, once it has written 512 KiB. */
    public static TestServer createWithSpills(long thresholdBytes) throws IOException {
        return new TestServer(
                createConfig(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        null,
                        1000,
                        Duration.ofMinutes(1),
                        new byte[] {1}),
                new InMemorySpillSpace(thresholdBytes / 2));
    }

    public static TestServer createWithUploadTimeout(Duration uploadTimeout) throws IOException {
        return new TestServer(new PgServerConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                10,
                MAX_MESSAGE_BYTES,
                1,
                1,
                2,
                Duration.ofMinutes(1),
                uploadTimeout,
                new byte[] {1},
                AccessRules.ALL));
    }

    public static PgServerConfig createConfig(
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
                1,
                2,
                authenticationTimeout,
                PgServerConfig.DEFAULT_UPLOAD_TIMEOUT,
                mockSaltKey,
                AccessRules.ALL);
    }

    /** Opens a socket and sends nothing. */
    public WireClient openSocket() throws IOException {
        return new WireClient(server.getAddress());
    }

    /** Returns a client that is ready for a query. */
    public WireClient connect() throws IOException {
        WireClient client = openSocket();
        client.logIn("ordo", PASSWORD, Map.of());
        return client;
    }

    public Connection connectJdbc(String urlParameters) throws SQLException {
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
