package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.testkit.LocalEngine;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A whole pool that reconnects to a site at once. */
class LoginPacingTest {
    private final LocalEngine engine = LocalEngine.start(TestServer.PASSWORD);
    private final List<WireClient> clients = new ArrayList<>();

    /** The event loop takes this for a moment when it accepts a connection. */
    private final Semaphore acceptPermit = new Semaphore(1);

    private volatile boolean isCatchingUp;
    private PgServer server;

    @BeforeEach
    void startServer() throws IOException {
        var config = TestServer.createConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                1000,
                Duration.ofMinutes(1),
                new byte[] {1});
        server = PgServer.start(config, new ClientSessionFactory(engine.getEngine(), new OutcomeListener() {}), () -> {
            acceptPermit.acquireUninterruptibly();
            acceptPermit.release();
            return isCatchingUp;
        });
    }

    @AfterEach
    void stopServer() throws IOException {
        for (WireClient client : clients) {
            client.close();
        }
        server.close();
        engine.close();
    }

    @Test
    void limitsSessionsUntilSiteHasCaughtUp() throws IOException {
        engine.setCaughtUp(false);
        // Without a working majority, an administrator or a reader of stale rows must get in.
        for (int count = 0; count <= HandshakeThrottle.MAX_SESSIONS_BEFORE_READY; count++) {
            assertThat(logIn(Map.of())).endsWith("Z:I");
        }
        isCatchingUp = true;
        assertThat(logIn(Map.of())).startsWith("E:57P03");
        assertThat(logIn(Map.of("options", "-c ordo.read_mode=stale"))).endsWith("Z:I");
        engine.setCaughtUp(true);
        assertThat(logIn(Map.of())).endsWith("Z:I");
    }

    @Test
    void answersOpenSessionBetweenLogins() throws IOException {
        int loginCount = 30;
        logIn(Map.of());
        for (int count = 0; count < loginCount; count++) {
            WireClient client = openSocket();
            client.addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", Map.of()).send();
            client.readMessage();
            client.addClientProof(TestServer.PASSWORD);
        }
        acceptPermit.acquireUninterruptibly();
        try {
            openSocket();
            await().until(acceptPermit::hasQueuedThreads);
            for (WireClient client : clients.subList(1, 1 + loginCount)) {
                client.send();
            }
            // The event loop fixes now(). A worker, whose start depends on the scheduler, may evaluate the query.
            clients.getFirst().add('Q', "SELECT now()").send();
        } finally {
            acceptPermit.release();
        }
        String queryTime = clients.getFirst().readUntilReady().get(1).substring("D:".length());
        for (WireClient client : clients.subList(1, 1 + loginCount)) {
            assertThat(client.readUntilReady()).endsWith("Z:I");
        }
        String earlierCount = clients.getFirst()
                .queryRows("SELECT count(*) FROM pg_stat_activity WHERE backend_start < '%s'".formatted(queryTime))
                .getFirst();
        assertThat(Integer.parseInt(earlierCount)).isLessThan(loginCount / 2);
    }

    private List<String> logIn(Map<String, String> parameters) throws IOException {
        return openSocket().logIn("ordo", TestServer.PASSWORD, parameters);
    }

    private WireClient openSocket() throws IOException {
        clients.add(new WireClient(server.getAddress()));
        return clients.getLast();
    }
}
