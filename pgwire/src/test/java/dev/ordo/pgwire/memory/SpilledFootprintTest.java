package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.transaction.record.RecordingTransaction;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Spilled rows no longer count toward the heap. */
class SpilledFootprintTest extends ServerFixture {
    private static final String INSERT = "INSERT INTO notes VALUES (%d, repeat('x', %d))";

    @Override
    protected TestServer createServer() throws IOException {
        return TestServer.createWithSpills(1 << 20);
    }

    /** With its array header, a row of the largest size has 2 MiB of padding on any heap. */
    @Test
    void paddingOfSpilledRowsIsReleased() throws IOException {
        client.queryRows("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        int textLength = RecordingTransaction.MAX_ROW_BYTES;
        while (client.query(INSERT.formatted(1000, textLength)).contains("E:54000")) {
            textLength -= 8;
        }
        server.engine.limitMemory(64 << 20);

        client.queryRows("BEGIN");
        for (int id = 1001; id <= 1040; id++) {
            assertThat(client.query(INSERT.formatted(id, textLength))).contains("C:INSERT 0 1");
        }
    }
}
