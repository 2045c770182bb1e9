package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.tracking.OutcomeListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Negotiation, authentication and the limits of a connection. */
class StartupTest {
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_ENCRYPTION_REQUEST = 80877104;
    private static final int MAX_CONNECTIONS = 2;

    /** An address of the documentation range. No socket uses it. */
    private static final InetSocketAddress REMOTE_ADDRESS =
            new InetSocketAddress(InetAddress.ofLiteral("192.0.2.1"), 1);

    private final SslContext tlsContext = SslContextBuilder.forServer(new CertificateBuilder()
                    .subject("CN=localhost")
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned()
                    .toKeyManagerFactory())
            .build();

    @AutoClose
    private final TestServer server = new TestServer(tlsContext, MAX_CONNECTIONS, Duration.ofMinutes(1));

    @AutoClose
    private final WireClient client = server.openSocket();

    StartupTest() throws Exception {}

    @Test
    void reportsTheSettingsThatDriversNeed() throws IOException {
        assertThat(client.logIn("ordo", TestServer.PASSWORD, Map.of("application_name", "test")))
                .startsWith("R:0:")
                .contains("K", "S:client_encoding=UTF8", "S:integer_datetimes=on", "S:application_name=test")
                .endsWith("Z:I");
    }

    @Test
    void wrongPasswordAndUnknownUserGetTheSameAnswer() throws IOException {
        assertThat(client.logIn("ordo", "wrong", Map.of())).containsExactly("E:28P01", "EOF");
        try (WireClient unknown = server.openSocket()) {
            assertThat(unknown.logIn("nobody", TestServer.PASSWORD, Map.of())).containsExactly("E:28P01", "EOF");
        }
        assertThat(server.server.getStatistics().authenticationFailureCount()).isEqualTo(2);
    }

    @Test
    void roleWithoutLoginIsRefused() throws IOException {
        try (WireClient administrator = server.connect()) {
            administrator.queryRows("CREATE ROLE readers PASSWORD 'secret'");
        }
        assertThat(client.logIn("readers", "secret", Map.of())).containsExactly("E:28P01", "EOF");
    }

    @Test
    void queryBeforeAuthenticationIsRefused() throws IOException {
        client.addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", Map.of());
        assertThat(client.query("SELECT 1")).endsWith("E:08P01", "EOF");
    }

    @Test
    void unknownDatabaseIsRefused() throws IOException {
        assertThat(client.logIn("ordo", TestServer.PASSWORD, Map.of("database", "other")))
                .endsWith("E:3D000", "EOF");
        assertThat(server.server.getStatistics().openSessionCount()).isZero();
    }

    @Test
    void newerMinorVersionIsNegotiatedDown() throws IOException {
        client.addPacket(GSS_ENCRYPTION_REQUEST).send();
        assertThat(client.input.read()).isEqualTo('N');
        client.addStartupPacket(WireClient.PROTOCOL_3_0 + 2, "ordo", Map.of("_pq_.feature", "on"));
        assertThat(client.readUntil("R:")).startsWith("v:30000,1");
    }

    @Test
    void tlsSessionIsBoundToTheAuthentication() throws Exception {
        try (Connection connection = server.connectJdbc("sslmode=require&channelBinding=require")) {
            assertThat(connection.isValid(60)).isTrue();
        }
    }

    @Test
    void plaintextAfterTheTlsRequestIsRefused() throws IOException {
        client.addPacket(SSL_REQUEST).addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", Map.of());
        assertThat(client.readUntilReady()).containsExactly("E:08P01", "EOF");
    }

    private void addStartupHandler(EmbeddedChannel channel) {
        ServerState state = new ServerState(
                TestServer.createConfig(REMOTE_ADDRESS, tlsContext, 1, Duration.ofMinutes(1), new byte[] {1}),
                new ClientSessionFactory(server.engine.getEngine(), new OutcomeListener() {}),
                new WorkerPool(1, WorkerPool.DEFAULT_QUEUE_TIMEOUT),
                server.server.queryLoops,
                server.server.updateLoops);
        channel.pipeline().addLast(new StartupHandler(state, channel, new HandshakeThrottle(() -> false)));
    }

    @Test
    void tlsHandshakeHasNoTimeoutBesidesThatOfTheLogin() {
        EmbeddedChannel channel = new EmbeddedChannel();
        addStartupHandler(channel);
        channel.writeInbound(
                Unpooled.wrappedBuffer(client.addPacket(SSL_REQUEST).takeOutput()));
        assertThat(channel.pipeline().get(SslHandler.class).getHandshakeTimeoutMillis())
                .isZero();
    }

    @Test
    void remoteClientNeedsTls() {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return REMOTE_ADDRESS;
            }
        };
        addStartupHandler(channel);
        channel.writeInbound(Unpooled.wrappedBuffer(client.addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", Map.of())
                .takeOutput()));
        assertThat(channel.<ByteBuf>readOutbound().toString(StandardCharsets.UTF_8))
                .contains("28000", "requires TLS");
        assertThat(channel.isOpen()).isFalse();
        assertThatThrownBy(
                        () -> TestServer.createConfig(REMOTE_ADDRESS, null, 1, Duration.ofMinutes(1), new byte[] {1}))
                .hasMessageContaining("TLS");
    }

    @Test
    void connectionLimitRefusesUntilASessionEnds() throws IOException {
        try (WireClient first = server.connect();
                WireClient second = server.connect()) {
            assertThat(client.logIn("ordo", TestServer.PASSWORD, Map.of())).endsWith("E:53300", "EOF");
            first.add('X').send();
            await().until(() -> server.server.getStatistics().openSessionCount() == 1);
            try (WireClient third = server.connect()) {
                assertThat(third.queryRows("SELECT 1")).isEqualTo(second.queryRows("SELECT 1"));
            }
        }
    }

    @Test
    void oversizedMessageIsRefusedFromItsHeader() throws IOException {
        client.logIn("ordo", TestServer.PASSWORD, Map.of());
        client.socket.getOutputStream().write(new byte[] {'Q', 0x7f, 0, 0, 0});
        assertThat(client.readUntilReady()).containsExactly("E:54000", "EOF");
    }

    @Test
    void silentClientIsDisconnected() throws IOException {
        try (TestServer strictServer = new TestServer(null, MAX_CONNECTIONS, Duration.ofMillis(50));
                WireClient silent = strictServer.openSocket()) {
            assertThat(silent.readMessage()).isEqualTo("EOF");
        }
    }

    @Test
    void saltOfUnknownUserDependsOnlyOnNameAndSharedKey() {
        String salt = getMockSalt("nobody", 1);
        assertThat(salt)
                .isEqualTo("s="
                        + Base64.getEncoder()
                                .encodeToString(Arrays.copyOf(
                                        Hashing.hmacSha256(new byte[] {1})
                                                .hashString("nobody", StandardCharsets.UTF_8)
                                                .asBytes(),
                                        16)));
        assertThat(List.of(getMockSalt("nobody", 2), getMockSalt("somebody", 1)))
                .doesNotContain(salt);
    }

    @Test
    void serverNonceHasOnlyTheCharactersThatPostgresUses() {
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(new ScramExchange("nobody", null, new byte[] {1}, null)
                            .handleClientFirst("SCRAM-SHA-256", "n,,n=,r=nonce"))
                    .matches("r=nonce[A-Za-z0-9+/]{24},s=.*");
        }
    }

    private static String getMockSalt(String userName, int key) {
        return new ScramExchange(userName, null, new byte[] {(byte) key}, null)
                .handleClientFirst("SCRAM-SHA-256", "n,,n=,r=nonce")
                .split(",", -1)[1];
    }
}
