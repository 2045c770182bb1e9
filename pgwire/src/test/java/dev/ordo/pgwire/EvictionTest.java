package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class EvictionTest extends ServerFixture {
    @Test
    void endsSessionsBetweenTransactionsUnlessTheyAcceptStaleReads() throws IOException {
        try (WireClient staleClient = server.connect()) {
            staleClient.queryRows("SET ordo.read_mode = stale");
            otherClient.queryRows("BEGIN; UPDATE seats SET sold = 1");
            server.server.beginEviction("site 1 is far behind");
            assertEvicted(client);
            otherClient.queryRows("COMMIT");
            assertEvicted(otherClient);
            assertThat(staleClient.queryRows("SELECT sold FROM seats")).containsExactly("1");
        }
    }

    @Test
    void endsNewSessionOnlyAfterRefusal() throws IOException {
        server.server.beginEviction("site 1 has a nearly full disk");
        try (WireClient operator = server.connect()) {
            operator.queryRows("DELETE FROM seats");
            operator.query("BEGIN READ ONLY; INSERT INTO seats VALUES (2, 0)");
            assertThat(operator.lastReport).containsEntry('C', "25006");
            assertEvicted(operator);
        }
    }

    @Test
    void keepsSessionWhoseTransactionOutlastsTheFault() throws IOException {
        otherClient.queryRows("BEGIN");
        server.server.beginEviction("site 1 is far behind");
        assertEvicted(client);
        server.server.endEviction();
        otherClient.queryRows("COMMIT");
        assertThat(otherClient.queryRows("SELECT sold FROM seats")).containsExactly("0");
    }

    @Test
    void probesIdleClient() throws IOException {
        await().until(this::readKeepaliveSeconds, seconds -> seconds > 1 && seconds <= 15);
        client.queryRows("SET tcp_keepalives_idle = '10min'");
        await().until(this::readKeepaliveSeconds, seconds -> seconds > 500 && seconds <= 600);
        client.queryRows("RESET ALL");
        await().until(this::readKeepaliveSeconds, seconds -> seconds > 1 && seconds <= 15);
    }

    /** Returns the remaining time of the timer of the site's socket for {@link #client}. */
    private long readKeepaliveSeconds() throws IOException {
        Pattern row = Pattern.compile(":%04X \\w+:%04X \\w+ \\S+ \\w+:(\\w+)"
                .formatted(client.socket.getPort(), client.socket.getLocalPort()));
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            Matcher timer = row.matcher(Files.readString(table));
            if (timer.find()) {
                return Long.parseLong(timer.group(1), 16) / 100;
            }
        }
        return -1;
    }

    private static void assertEvicted(WireClient session) throws IOException {
        session.readUntil(WireClient.END_OF_STREAM);
        assertThat(session.lastReport).containsEntry('C', "57P01");
    }
}
