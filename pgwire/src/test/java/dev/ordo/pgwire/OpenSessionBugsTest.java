package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenSessionBugsTest extends ServerFixture {
    private static final String INSERT_SEATS = "INSERT INTO seats SELECT generate_series(2, 4), 0";

    @Test
    void lockingPortalWithSideEffectsSkipsRowsThatItsTransactionHasDeleted() throws IOException {
        client.queryRows(INSERT_SEATS);
        client.pipeline("BEGIN")
                .parse(
                        "",
                        "SELECT id FROM seats WHERE set_config('app.tenant', 'a', true) = 'a' ORDER BY id FOR UPDATE")
                .bind("p", "");
        assertThat(client.execute("p", 1).sync()).endsWith("D:1", "s", "Z:T");
        client.queryRows("DELETE FROM seats WHERE id = 3");

        List<String> response = client.execute("p", 0).sync();
        ExpectedFailure.assertStillFails(
                "\"D:2\", \"D:3\", \"D:4\"",
                () -> assertThat(response).containsExactly("D:2", "D:4", "C:SELECT 2", "Z:T"));
    }

    @Test
    void lockingCursorSkipsDeletedRowsBeforeItsLimit() throws IOException {
        client.queryRows(INSERT_SEATS);
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats ORDER BY id LIMIT 2 FOR UPDATE");
        client.queryRows("DELETE FROM seats WHERE id = 1");

        List<String> rows = client.queryRows("FETCH ALL FROM c");
        ExpectedFailure.assertStillFails(
                "but was: [\"2\"]", () -> assertThat(rows).isEqualTo(List.of("2", "3")));
    }

    /** PostgreSQL's COPY TO writes a leading U+FEFF of the first value without an escape. */
    @Test
    void copyOfAPostgresDumpKeepsALeadingByteOrderMark() throws IOException {
        client.queryRows("CREATE TABLE codes (code text)");
        client.add('Q', "COPY public.codes (code) FROM stdin").copyData("\uFEFFA\n\\.\n");
        assertThat(client.add('c').readUntilReady()).contains("C:COPY 1");

        List<String> rows = client.queryRows("SELECT ascii(code), length(code) FROM codes");
        ExpectedFailure.assertStillFails("[\"65|1\"]", () -> assertThat(rows).containsExactly("65279|2"));
    }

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
