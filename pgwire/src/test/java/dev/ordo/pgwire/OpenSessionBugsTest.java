package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class OpenSessionBugsTest extends ServerFixture {
    /** A staged load commits in several parts, so the size limit of a transaction does not apply to it. */
    @Test
    void largeCopyIsStagedIfSyncArrivesLate() throws IOException {
        assertThat(countCopyCommits("early_notes", true)).isGreaterThan(1);

        long commitCount = countCopyCommits("late_notes", false);
        ExpectedFailure.assertStillFails(
                "[commitCount = 1]",
                () -> assertThat(commitCount)
                        .as("commitCount = %d", commitCount)
                        .isGreaterThan(1));
    }

    /** Copies 33 MiB into a new table through the extended protocol, and returns the number of commits of that load. */
    private long countCopyCommits(String tableName, boolean sendsSyncWithExecute) throws IOException {
        client.queryRows("CREATE TABLE " + tableName + " (id int PRIMARY KEY, body text)");
        long initialCount = server.engine.getEngine().getStatistics().certifiedCount();
        client.pipeline("COPY " + tableName + " FROM STDIN");
        if (sendsSyncWithExecute) {
            client.add('S');
        }
        client.readUntil("G");
        String body = "x".repeat(1 << 20);
        for (int id = 1; id <= 33; id++) {
            client.copyData(id + "\t" + body + "\n").send();
        }
        assertThat(client.add('c').sync()).containsExactly("C:COPY 33", "Z:I");
        return server.engine.getEngine().getStatistics().certifiedCount() - initialCount;
    }
}
