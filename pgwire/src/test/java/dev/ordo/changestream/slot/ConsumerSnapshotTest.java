package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transactions in which Debezium copies tables without an exported snapshot. */
class ConsumerSnapshotTest extends ServerFixture {
    private static final String READ_POSITION = "SELECT pg_current_wal_lsn()";

    @BeforeEach
    void createSlot() throws IOException {
        client.queryRows("CREATE PUBLICATION sales FOR ALL TABLES");
        client.queryRows("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SELECT FROM pg_class",
                "BEGIN; SELECT FROM seats",
                "BEGIN READ ONLY; SELECT FROM pg_class"
            })
    void transactionSeesEveryCommitBeforeItsPosition(String statements) throws IOException {
        client.queryRows(statements);
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0)");

        boolean isAfterInsert = client.queryRows(READ_POSITION).equals(otherClient.queryRows(READ_POSITION));

        assertThat(client.queryRows("SELECT count(*) FROM seats")).containsExactly(isAfterInsert ? "2" : "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY", "BEGIN; SELECT FROM seats"})
    void positionAdvancesForAMonitorThatNeverCommits(String statements) throws IOException {
        client.queryRows(statements);
        client.queryRows("SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0)");

        assertThat(client.queryRows(READ_POSITION + " FROM pg_replication_slots"))
                .isEqualTo(otherClient.queryRows(READ_POSITION));
    }

    @Test
    void watermarkCommitsAfterAChunkHasChanged() throws IOException {
        client.queryRows("CREATE TABLE signals (id int PRIMARY KEY)");
        client.queryRows("BEGIN; SELECT * FROM seats ORDER BY id LIMIT 1024");
        otherClient.queryRows("UPDATE seats SET sold = 1");

        List<String> answer = client.query("INSERT INTO signals VALUES (1); COMMIT");

        ExpectedFailure.assertStillFails("40001", () -> assertThat(answer).contains("C:COMMIT"));
    }

    /** The chunk precedes the update, which precedes the reader, which precedes the watermark. A commit would close that cycle. */
    @Test
    void watermarkDoesNotCommitAfterAReaderHasSeenTheChangeWithoutIt() throws IOException {
        client.queryRows("CREATE TABLE signals (id int PRIMARY KEY)");
        assertThat(client.queryRows("BEGIN; SELECT sold FROM seats ORDER BY id LIMIT 1024"))
                .containsExactly("0");
        otherClient.queryRows("UPDATE seats SET sold = 1");
        assertThat(otherClient.queryRows("SELECT sold FROM seats WHERE NOT EXISTS (SELECT FROM signals)"))
                .containsExactly("1");

        assertThat(client.query("INSERT INTO signals VALUES (1); COMMIT")).contains("E:40001");
    }
}
