package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates that arrive at a saturated event loop. */
class UpdateBacklogTest {
    private final LocalEngine engine = LocalEngine.start(TestServer.PASSWORD);
    private final List<WireClient> clients = new ArrayList<>();
    private PgServer server;
    private WireClient observer;

    @BeforeEach
    void startServer() throws IOException {
        var config = TestServer.createConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                100,
                Duration.ofMinutes(1),
                new byte[] {1});
        server = PgServer.start(
                config, new ClientSessionFactory(engine.getEngine(), new OutcomeListener() {}), () -> false);
        observer = connect();
        observer.queryRows("CREATE TABLE events (id int PRIMARY KEY)");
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
    void refusesOnlyFirstStatementsAfterTimeout() throws IOException {
        WireClient simple = connect();
        WireClient extended = connect();
        WireClient beginning = connect();
        WireClient running = connect();
        WireClient holder = connect();
        running.queryRows("BEGIN; INSERT INTO events VALUES (4)");
        holder.queryRows("SELECT pg_advisory_lock(1)");
        simple.add('Q', "INSERT INTO events VALUES (1)");
        extended.pipeline("INSERT INTO events VALUES (2)").add('S');
        beginning.add('Q', "BEGIN").add('Q', "INSERT INTO events VALUES (3)").add('Q', "COMMIT");
        running.add('Q', "INSERT INTO events VALUES (5)").add('Q', "COMMIT");
        holder.add('Q', "INSERT INTO events VALUES (6)");

        sendBehindBacklog(Duration.ofNanos(UpdateBacklog.TIMEOUT_NANOS));

        assertThat(simple.readUntilReady()).containsExactly("E:53000", "Z:I");
        assertThat(extended.readUntilReady()).containsExactly("1", "E:53000", "Z:I");
        assertThat(beginning.readUntilReady()).containsExactly("C:BEGIN", "Z:T");
        assertThat(beginning.readUntilReady()).containsExactly("E:53000", "Z:E");
        assertThat(beginning.readUntilReady()).containsExactly("C:ROLLBACK", "Z:I");
        assertThat(running.readUntilReady()).containsExactly("C:INSERT 0 1", "Z:T");
        assertThat(running.readUntilReady()).containsExactly("C:COMMIT", "Z:I");
        assertThat(holder.readUntilReady()).containsExactly("C:INSERT 0 1", "Z:I");
        simple.queryRows("INSERT INTO events VALUES (7)");
        assertThat(observer.queryRows("SELECT id FROM events ORDER BY id")).containsExactly("4", "5", "6", "7");
    }

    @Test
    void commitsEachPipelinedUpdateOnceAfterShortWait() throws IOException {
        WireClient client = connect();
        for (int id = 0; id < 50; id++) {
            client.pipeline("INSERT INTO events VALUES ($1)", Integer.toString(id))
                    .add('S');
        }

        sendBehindBacklog(Duration.ZERO);

        for (int id = 0; id < 50; id++) {
            assertThat(client.readUntilReady()).endsWith("C:INSERT 0 1", "Z:I");
        }
        assertThat(observer.queryRows("SELECT count(*) FROM events")).containsExactly("50");
    }

    @Test
    void runsUpdatesInOrderForASliceAfterAllRefusals() {
        AtomicLong nowNanos = new AtomicLong();
        UpdateBacklog backlog = new UpdateBacklog(nowNanos::get);
        List<String> turns = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            int id = index;
            nowNanos.set(index < 3 ? 0 : UpdateBacklog.TIMEOUT_NANOS);
            backlog.addUpdate(turn -> {
                turns.add(id + (turn.isExpired() ? " refused" : " ran"));
                nowNanos.addAndGet(UpdateBacklog.SLICE_NANOS / 2);
            });
        }

        backlog.runUpdates(0);

        assertThat(turns).containsExactly("0 refused", "1 refused", "2 refused", "3 ran", "4 ran");
    }

    /** Sends the clients' messages so that each loop reads them while its backlog holds an update that takes duration. */
    private void sendBehindBacklog(Duration duration) throws IOException {
        List<ClientEventLoop> loops = new ArrayList<>();
        server.queryLoops.forEach(loop -> loops.add((ClientEventLoop) loop));
        server.updateLoops.forEach(loop -> loops.add((ClientEventLoop) loop));
        CountDownLatch blockedLoops = new CountDownLatch(loops.size());
        CountDownLatch sent = new CountDownLatch(1);
        for (ClientEventLoop loop : loops) {
            loop.execute(() -> loop.deferUpdate(_ -> {
                blockedLoops.countDown();
                Uninterruptibles.awaitUninterruptibly(sent);
                loop.deferUpdate(_ -> Uninterruptibles.sleepUninterruptibly(duration));
            }));
        }
        try {
            Uninterruptibles.awaitUninterruptibly(blockedLoops);
            for (WireClient client : clients) {
                client.send();
            }
        } finally {
            sent.countDown();
        }
    }

    private WireClient connect() throws IOException {
        WireClient client = new WireClient(server.getAddress());
        clients.add(client);
        client.logIn("ordo", TestServer.PASSWORD, Map.of());
        return client;
    }
}
