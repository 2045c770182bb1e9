package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.testkit.LocalEngine;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which an event loop serves its sessions, and their moves between loops. */
class EventLoopSchedulingTest {
    private static final String SERIES_QUERY = "SELECT repeat('x', 200) FROM generate_series(1, 500)";

    private final LocalEngine engine = LocalEngine.start(TestServer.PASSWORD);
    private final AtomicReference<Thread> committingThread = new AtomicReference<>();

    /** An event loop takes this for a moment when it accepts a connection. */
    private final Semaphore acceptPermit = new Semaphore(1);

    private PgServer server;

    @AfterEach
    void stopServer() {
        server.close();
        engine.close();
    }

    @Test
    void updateOvertakesQueriesThatArrivedEarlier() throws Exception {
        startServer(1);
        try (WireClient reader = connect();
                WireClient updater = connect()) {
            runInNewSession("CREATE TABLE events (occurred_at timestamptz)");
            acceptPermit.acquire();
            try (var _ = new WireClient(server.getAddress())) {
                await().until(acceptPermit::hasQueuedThreads);
                for (int index = 0; index < 100; index++) {
                    reader.add('Q', "SELECT %d, max(clock_timestamp()) FROM generate_series(1, 300)".formatted(index));
                }
                reader.send();
                updater.add('Q', "INSERT INTO events VALUES (clock_timestamp())")
                        .send();
            } finally {
                acceptPermit.release();
            }
            assertThat(updater.readUntilReady()).containsExactly("C:INSERT 0 1", "Z:I");
            String row = "";
            for (int index = 0; index < 100; index++) {
                row = reader.readUntilReady().get(1);
                assertThat(row).startsWith("D:" + index + "|");
            }
            String lastQueryTime = row.substring(row.indexOf('|') + 1);
            assertThat(updater.queryRows("SELECT occurred_at < '%s' FROM events".formatted(lastQueryTime)))
                    .containsExactly("t");
        }
    }

    @Test
    void updateOvertakesABatchOfUpdates() throws Exception {
        startServer(1);
        try (WireClient loader = connect();
                WireClient updater = connect()) {
            runInNewSession("CREATE TABLE events (source text, occurred_at timestamptz)");
            loader.parse("s", "INSERT INTO events SELECT 'batch', max(clock_timestamp()) FROM generate_series(1, 300)")
                    .sync();
            acceptPermit.acquire();
            try (var _ = new WireClient(server.getAddress())) {
                await().until(acceptPermit::hasQueuedThreads);
                for (int index = 0; index < 200; index++) {
                    loader.bind("", "s").execute("", 0);
                }
                loader.add('S').send();
                updater.add('Q', "INSERT INTO events VALUES ('single', clock_timestamp())")
                        .send();
            } finally {
                acceptPermit.release();
            }
            assertThat(updater.readUntilReady()).containsExactly("C:INSERT 0 1", "Z:I");
            assertThat(loader.readUntilReady()).hasSize(401).endsWith("C:INSERT 0 1", "Z:I");
            assertThat(updater.queryRows("SELECT source FROM events ORDER BY occurred_at DESC LIMIT 1"))
                    .containsExactly("batch");
        }
    }

    @Test
    void updatingSessionIsServedWhileTheQueryLoopIsBlocked() throws Exception {
        startServer(1);
        try (WireClient client = connect()) {
            client.queryRows("CREATE TABLE numbers (number integer)");
            for (int index = 0; index < 4; index++) {
                client.queryRows("INSERT INTO numbers VALUES (1)");
            }
            acceptPermit.acquire();
            try (var _ = new WireClient(server.getAddress())) {
                await().until(acceptPermit::hasQueuedThreads);
                assertThat(client.query("INSERT INTO numbers VALUES (2)")).containsExactly("C:INSERT 0 1", "Z:I");
            } finally {
                acceptPermit.release();
            }
            for (int index = 0; index < 8; index++) {
                assertThat(client.queryRows("SELECT count(*) FROM numbers")).containsExactly("5");
            }
            client.queryRows("INSERT INTO numbers VALUES (3)");
            assertThat(committingThread.get().getName()).startsWith("client-io");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO numbers VALUES (1)",
                "UPDATE numbers SET number = 2 WHERE false",
                "INSERT INTO numbers VALUES (NULL)",
                "BEGIN; SELECT * FROM numbers FOR UPDATE SKIP LOCKED; SELECT * FROM numbers; ROLLBACK"
            })
    void firstUpdateMovesASessionOffTheQueryLoopWhateverItsOutcome(String sql) throws Exception {
        startServer(1);
        runInNewSession("CREATE TABLE numbers (number integer NOT NULL)");
        try (WireClient client = connect()) {
            client.query("SET application_name = 'pool'");
            client.query(sql);
            client.queryRows("INSERT INTO numbers VALUES (3)");
            assertThat(committingThread.get().getName()).startsWith("client-update");
        }
    }

    @Test
    void volatileFunctionThatOnlyReadsStaysOnTheQueryLoop() throws Exception {
        startServer(1);
        runInNewSession("CREATE TABLE numbers (number integer)");
        runInNewSession("CREATE FUNCTION count_numbers() RETURNS bigint LANGUAGE plpgsql AS"
                + " 'BEGIN RETURN (SELECT count(*) FROM numbers); END'");
        try (WireClient client = connect()) {
            client.queryRows("SELECT count_numbers()");
            client.queryRows("INSERT INTO numbers VALUES (3)");
            assertThat(committingThread.get().getName()).startsWith("client-io");
        }
    }

    @Test
    void tlsSessionMovesWithItsOpenTransaction() throws Exception {
        startServer(2);
        String url = "jdbc:postgresql://127.0.0.1:%d/ordo?sslmode=require"
                .formatted(server.getAddress().getPort());
        try (var connection = DriverManager.getConnection(url, "ordo", TestServer.PASSWORD);
                var statement = connection.createStatement()) {
            statement.execute("CREATE TABLE numbers (number integer)");
            connection.setAutoCommit(false);
            Thread previousThread = null;
            // On a busy machine a loop's own report can raise the count again, so not every round has a move.
            for (int index = 0, moveCount = 0; moveCount < 20; index++) {
                assertThat(index).isLessThan(100);
                statement.execute("INSERT INTO numbers VALUES (1)");
                setLoopCount(1 + index % 2);
                assertThat(statement.executeUpdate("UPDATE numbers SET number = 2"))
                        .isEqualTo(index + 1);
                connection.commit();
                moveCount += committingThread.get().equals(previousThread) ? 0 : 1;
                previousThread = committingThread.get();
            }
        }
    }

    @Test
    void movingSessionsLoseNoOutputTimeoutOrClose() throws Exception {
        startServer(2);
        var stopRequest = new CompletableFuture<Void>();
        Thread mover = Thread.ofPlatform().start(() -> {
            for (int index = 0; !stopRequest.isDone(); index++) {
                setLoopCount(1 + index % 2);
                LockSupport.parkNanos(20_000);
            }
        });
        try (WireClient administrator = connect()) {
            for (int index = 0; index < 30; index++) {
                try (WireClient client = connect()) {
                    for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
                        client.add('Q', SERIES_QUERY).send();
                    }
                    for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
                        assertThat(client.readUntilReady()).hasSize(503).endsWith("C:SELECT 500", "Z:I");
                    }
                    switch (index % 3) {
                        case 0 -> client.add('Q', "BEGIN; SELECT 1").send();
                        case 1 -> {
                            client.query("SET idle_session_timeout = 5");
                            assertThat(client.readUntilReady()).containsExactly("E:57P05", "EOF");
                        }
                        default -> {
                            List<String> processId = client.queryRows("SELECT pg_backend_pid()");
                            administrator.queryRows("SELECT pg_terminate_backend(%s)".formatted(processId.getFirst()));
                            assertThat(client.readUntilReady()).containsExactly("E:57P01", "EOF");
                        }
                    }
                }
            }
        } finally {
            stopRequest.complete(null);
            mover.join();
        }
        await().until(() -> server.getStatistics().openSessionCount() == 0);
    }

    /** Its reports are dated in the future, so that those of the loops end no averaging interval. */
    private void setLoopCount(int loopCount) {
        long futureNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
        for (ClientLoopGroup group : List.of(server.queryLoops, server.updateLoops)) {
            group.controller.reportLoad(1, 1, futureNanos);
            if (loopCount == 1) {
                group.controller.reportLoad(0, 1, futureNanos + TimeUnit.HOURS.toNanos(1));
            }
        }
    }

    /** An update would move a session of the test to another loop. */
    private void runInNewSession(String sql) throws IOException {
        try (WireClient client = connect()) {
            client.queryRows(sql);
        }
    }

    private WireClient connect() throws IOException {
        WireClient client = new WireClient(server.getAddress());
        client.logIn("ordo", TestServer.PASSWORD, Map.of());
        return client;
    }

    private void startServer(int loopCount) throws Exception {
        var certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        var config = new PgServerConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                SslContextBuilder.forServer(certificate.getKeyPair().getPrivate(), certificate.getCertificate())
                        .build(),
                100,
                TestServer.MAX_MESSAGE_BYTES,
                loopCount,
                loopCount,
                2,
                Duration.ofMinutes(1),
                PgServerConfig.DEFAULT_UPLOAD_TIMEOUT,
                new byte[] {1},
                AccessRules.ALL);
        var listener = new OutcomeListener() {
            @Override
            public void countCommit(boolean isReplayed) {
                committingThread.set(Thread.currentThread());
            }
        };
        server = PgServer.start(config, new ClientSessionFactory(engine.getEngine(), listener), () -> {
            acceptPermit.acquireUninterruptibly();
            acceptPermit.release();
            return false;
        });
    }
}
