package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Cancellation, timeouts, backpressure and the drain. */
class InterruptionTest extends ServerFixture {
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final String ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000)";
    private static final String ENDLESS_RESULT = "SELECT n, repeat('x', 1000) FROM generate_series(1, 1000000000000) n";

    private void sendCancelRequest(int secretKey) throws IOException {
        try (WireClient canceller = server.openSocket()) {
            assertThat(canceller
                            .addPacket(CANCEL_REQUEST, client.processId, secretKey)
                            .readUntilReady())
                    .containsExactly(WireClient.END_OF_STREAM);
        }
    }

    private void startOnWorker(String query) throws IOException {
        long workerCount = server.server.getStatistics().workerStatementCount();
        client.add('Q', query).send();
        await().until(() -> server.server.getStatistics().workerStatementCount() > workerCount);
    }

    @Test
    void cancelRequestStopsTheRunningStatementOnly() throws IOException {
        startOnWorker(ENDLESS_QUERY);
        assertThat(otherClient.queryRows("SELECT 1")).containsExactly("1");
        sendCancelRequest(client.secretKey);
        assertThat(client.readUntilReady()).endsWith("E:57014", "Z:I");
        sendCancelRequest(client.secretKey);
        assertThat(client.queryRows("SELECT 1")).containsExactly("1");
    }

    @Test
    void cancelRequestWithAWrongKeyIsIgnored() throws IOException {
        startOnWorker("SELECT pg_sleep(1)");
        sendCancelRequest(client.secretKey + 1);
        assertThat(client.readUntilReady()).endsWith("C:SELECT 1", "Z:I");
    }

    @Test
    void disconnectStopsTheRunningStatement() throws IOException {
        startOnWorker(ENDLESS_QUERY);
        client.close();
        await().until(() -> server.server.getStatistics().openSessionCount() == 1);
    }

    @Test
    void sleepingStatementsDoNotOccupyAllWorkers() throws IOException {
        try (WireClient thirdClient = server.connect()) {
            startOnWorker("SELECT pg_sleep(600)");
            thirdClient.add('Q', "SELECT pg_sleep(600)").send();
            for (int index = 0; index < 3; index++) {
                assertThat(otherClient.queryRows("SELECT pg_sleep(0.01)")).hasSize(1);
            }
        }
    }

    @Test
    void statementTimeoutCancelsTheStatement() throws IOException {
        client.queryRows("SET statement_timeout = 50");
        assertThat(client.query(ENDLESS_QUERY)).endsWith("E:57014", "Z:I");
        assertThat(client.lastReport.get('M')).contains("statement timeout");
    }

    @Test
    void idleTransactionIsRolledBackAndDisconnected() throws IOException {
        client.queryRows("SET idle_in_transaction_session_timeout = 50");
        client.queryRows("BEGIN; DELETE FROM seats");
        assertThat(client.readUntilReady()).containsExactly("E:25P03", WireClient.END_OF_STREAM);
        assertThat(otherClient.queryRows("SELECT count(*) FROM seats")).containsExactly("1");
    }

    @Test
    void clientsThatStopReadingHoldNoThreadAndResumeLater() throws IOException {
        List<WireClient> stalledClients = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            stalledClients.add(server.connect());
            stalledClients.getLast().add('Q', ENDLESS_RESULT).readUntil("D:");
        }
        long[] workerCount = {-1};
        await().pollInterval(Duration.ofMillis(300)).until(() -> {
            long previousCount = workerCount[0];
            workerCount[0] = server.server.getStatistics().workerStatementCount();
            return workerCount[0] == previousCount;
        });
        assertThat(otherClient.queryRows("SELECT count(*) FROM generate_series(1, 100000)"))
                .containsExactly("100000");
        assertThat(stalledClients.getFirst().readUntil("D:30000|")).hasSize(29_999);
        for (WireClient stalledClient : stalledClients) {
            stalledClient.close();
        }
        await().until(() -> server.server.getStatistics().openSessionCount() == 2);
    }

    @Test
    void longPipelineIsAnsweredInOrderWhileTheClientReadsLate() throws IOException {
        int requestCount = 30_000;
        client.parse("s", "SELECT $1::int, repeat('x', 500)").sync();
        for (int index = 0; index < requestCount; index++) {
            client.bind("", "s", Integer.toString(index)).execute("", 0).add('S');
        }
        byte[] requests = client.takeOutput();
        CompletableFuture<Void> sending = CompletableFuture.runAsync(() -> {
            try {
                client.socket.getOutputStream().write(requests);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        assertThat(otherClient.queryRows("SELECT pg_sleep(0.3)")).hasSize(1);
        for (int index = 0; index < requestCount; index++) {
            assertThat(client.readUntilReady().get(1)).startsWith("D:" + index + "|");
        }
        sending.join();
    }

    @Test
    void drainEndsIdleSessionsAndLetsTransactionsFinish() throws IOException {
        client.queryRows("BEGIN; DELETE FROM seats");
        CompletableFuture<Void> drain = CompletableFuture.runAsync(() -> server.server.drain(Duration.ofMinutes(1)));
        assertThat(otherClient.readUntilReady()).containsExactly("E:57P01", WireClient.END_OF_STREAM);
        assertThat(drain).isNotDone();
        assertThat(client.query("COMMIT")).containsExactly("C:COMMIT", "Z:I");
        assertThat(client.readUntilReady()).containsExactly("E:57P01", WireClient.END_OF_STREAM);
        drain.join();
    }

    @Test
    void drainEndsASessionBetweenPipelinedRequests() throws IOException {
        client.queryRows("BEGIN; DELETE FROM seats");
        CompletableFuture<Void> drain = CompletableFuture.runAsync(() -> server.server.drain(Duration.ofMinutes(1)));
        assertThat(otherClient.readUntilReady()).containsExactly("E:57P01", WireClient.END_OF_STREAM);
        client.queryRows("SELECT pg_sleep(0.2)"); // The sessions are notified 15 ms apart.
        client.add('Q', "COMMIT").add('Q', "INSERT INTO seats VALUES (2, 0)").send();

        assertThat(client.readUntilReady()).containsExactly("C:COMMIT", "Z:I");
        assertThat(client.readUntilReady()).containsExactly("E:57P01", WireClient.END_OF_STREAM);
        drain.join();
    }

    @Test
    void drainRefusesALoginBeforeAuthenticationOk() throws IOException {
        try (WireClient lateClient = server.openSocket()) {
            // The answer proves that the connection has been accepted.
            lateClient.addPacket(SSL_REQUEST).send();
            assertThat(lateClient.input.read()).isEqualTo('N');
            server.server.drain(Duration.ofMinutes(1));

            assertThat(lateClient.logIn("ordo", TestServer.PASSWORD, Map.of()))
                    .containsExactly("E:57P03", WireClient.END_OF_STREAM);
        }
    }
}
