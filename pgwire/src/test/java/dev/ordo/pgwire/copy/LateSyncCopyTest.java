package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LateSyncCopyTest extends ServerFixture {
    /** A staged load commits in several parts, so the size limit of a transaction does not apply to it. */
    @Test
    void largeCopyIsStagedIfSyncArrivesLate() throws IOException {
        assertThat(countCopyCommits("early_notes", true)).isGreaterThan(1);

        assertThat(countCopyCommits("late_notes", false)).isGreaterThan(1);
        assertThat(otherClient.queryRows("SELECT count(*) FROM late_notes")).containsExactly("33");
    }

    @Test
    void laterErrorBeforeSyncUndoesTheStagedCopy() throws IOException {
        client.queryRows("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        client.pipeline("SET application_name = 'loader'").pipeline("COPY notes FROM STDIN");
        sendRows();

        assertThat(client.pipeline("SELECT count(*) FROM notes")
                        .pipeline("SELECT 1 / sold FROM seats")
                        .sync())
                .containsSubsequence("C:COPY 33", "D:33", "E:22012", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM notes; SHOW application_name"))
                .containsExactly("0", "");
    }

    /** Copies 33 MiB into a new table through the extended protocol, and returns the number of commits of that load. */
    private long countCopyCommits(String tableName, boolean sendsSyncWithExecute) throws IOException {
        client.queryRows("CREATE TABLE " + tableName + " (id int PRIMARY KEY, body text)");
        long initialCount = server.engine.getEngine().getStatistics().certifiedCount();
        client.pipeline("COPY " + tableName + " FROM STDIN");
        if (sendsSyncWithExecute) {
            client.add('S');
        }
        sendRows();
        assertThat(client.sync()).containsExactly("C:COPY 33", "Z:I");
        return server.engine.getEngine().getStatistics().certifiedCount() - initialCount;
    }

    private void sendRows() throws IOException {
        client.readUntil("G");
        String body = "x".repeat(1 << 20);
        for (int id = 1; id <= 33; id++) {
            client.copyData(id + "\t" + body + "\n").send();
        }
        client.add('c');
    }
}
