package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that pause inside large messages, and so hold the site's whole budget for them. */
@Timeout(120)
class StalledUploadTest extends ServerFixture {
    private static final int TEXT_LENGTH = TestServer.MAX_MESSAGE_BYTES - 100;

    @Test
    void stalledClientIsEndedInsteadOfAnother() throws IOException {
        String query = "SELECT length('%s')".formatted("x".repeat(TEXT_LENGTH));
        byte[] message = client.add('Q', query).takeOutput();
        long uploadCount = Math.max(1, Runtime.getRuntime().maxMemory() / 32 / (message.length - 1));
        List<WireClient> uploaders = new ArrayList<>();
        try {
            while (uploaders.size() < uploadCount) {
                uploaders.add(server.connect());
                uploaders.getLast().socket.getOutputStream().write(message, 0, 100);
            }
            otherClient.queryRows("UPDATE seats SET sold = 1"); // The only event loop reads the last header meanwhile.

            assertThat(client.queryRows(query)).containsExactly(String.valueOf(TEXT_LENGTH));
        } finally {
            for (WireClient uploader : uploaders) {
                uploader.close();
            }
        }
    }
}
