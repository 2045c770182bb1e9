package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProtocolTest extends ServerFixture {
    @Test
    void simpleQueryRunsItsStatementsInOneTransaction() throws IOException {
        assertThat(client.query(
                        "INSERT INTO seats VALUES (2, 0); SELECT id FROM seats ORDER BY id; SELECT 1/0; SELECT 2"))
                .containsExactly("C:INSERT 0 1", "T:id", "D:1", "D:2", "C:SELECT 2", "T:?column?", "E:22012", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM seats")).containsExactly("1");
        assertThat(client.query(" ; ")).containsExactly("I", "Z:I");
    }

    @Test
    void errorPositionRefersToTheWholeQuery() throws IOException {
        assertThat(client.query("SELECT 1; SELECT missing FROM seats")).contains("E:42703");
        assertThat(client.lastReport).containsEntry('P', "18");
    }

    @Test
    void describesAndExecutesAPreparedStatement() throws IOException {
        client.parse("s", "SELECT sold, $2::text AS note FROM seats WHERE id = $1")
                .add('D', 'S', "s");
        assertThat(client.sync()).containsExactly("1", "t:23|25", "T:sold|note", "Z:I");
        client.bind("", "s", "1", "é").add('D', 'P', "").execute("", 0).add('C', 'S', "s");
        assertThat(client.sync()).containsExactly("2", "T:sold|note", "D:0|é", "C:SELECT 1", "3", "Z:I");
        assertThat(client.bind("", "s", "1", "a").sync()).containsExactly("E:26000", "Z:I");
    }

    @Test
    void errorSkipsMessagesUntilSyncAndRollsThePipelineBack() throws IOException {
        client.pipeline("INSERT INTO seats VALUES (2, 0)").pipeline("INSERT INTO seats VALUES (1, 0)");
        client.pipeline("INSERT INTO seats VALUES (3, 0)").add('S').pipeline("SELECT count(*) FROM seats");
        assertThat(client.sync()).containsExactly("1", "2", "C:INSERT 0 1", "1", "2", "E:23505", "Z:I");
        assertThat(client.readUntilReady()).containsExactly("1", "2", "D:1", "C:SELECT 1", "Z:I");
    }

    @Test
    void invalidRequestsGetErrorsAndKeepTheSession() throws IOException {
        assertThat(client.parse("", "SELECT 1; SELECT 2").sync()).containsExactly("E:42601", "Z:I");
        assertThat(client.parse("s", "SELECT 1").parse("s", "SELECT 2").sync()).containsExactly("1", "E:42P05", "Z:I");
        assertThat(client.bind("", "s", "1").sync()).containsExactly("E:08P01", "Z:I");
        assertThat(client.pipeline("SELECT $1::int", "x").sync()).containsExactly("1", "E:22P02", "Z:I");
        assertThat(client.execute("missing", 0).sync()).containsExactly("E:34000", "Z:I");
        assertThat(client.add('B', "").sync()).containsExactly("E:08P01", "Z:I");
        assertThat(client.add('Q', (Object) new byte[] {(byte) 0xff, 0}).readUntilReady())
                .containsExactly("E:22021", "Z:I");
        assertThat(client.query("SELECT $1::int")).containsExactly("E:42P02", "Z:I");
    }

    @Test
    void portalReturnsRowsInBatchesUntilItsTransactionEnds() throws IOException {
        client.query("BEGIN");
        client.parse("", "SELECT * FROM generate_series(1, 3)").bind("p", "").execute("p", 2);
        assertThat(client.sync()).containsExactly("1", "2", "D:1", "D:2", "s", "Z:T");
        assertThat(client.execute("p", 2).sync()).containsExactly("D:3", "C:SELECT 1", "Z:T");
        client.query("COMMIT");
        assertThat(client.execute("p", 2).sync()).containsExactly("E:34000", "Z:I");
    }

    @Test
    void failedBlockRefusesStatementsAndCommitsNothing() throws IOException {
        assertThat(client.query("BEGIN; UPDATE seats SET sold = 5; SELECT 1/0")).endsWith("E:22012", "Z:E");
        assertThat(client.query("SELECT 1")).containsExactly("E:25P02", "Z:E");
        assertThat(client.query("COMMIT")).containsExactly("C:ROLLBACK", "Z:I");
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly("0");
        assertThat(client.query("COMMIT")).containsExactly("N:25P01", "C:COMMIT", "Z:I");
    }

    @Test
    void savepointUndoesWritesAndSettingsAndEndsTheFailure() throws IOException {
        client.query("BEGIN; UPDATE seats SET sold = 1; SAVEPOINT a; SET app.tag = 'x'; UPDATE seats SET sold = 2");
        assertThat(client.query("INSERT INTO seats VALUES (1, 0)")).containsExactly("E:23505", "Z:E");
        assertThat(client.query("ROLLBACK TO a; RELEASE a; COMMIT"))
                .containsExactly("C:ROLLBACK", "C:RELEASE", "C:COMMIT", "Z:I");
        assertThat(client.queryRows("SELECT sold, current_setting('app.tag', true) FROM seats"))
                .containsExactly("1|");
        assertThat(client.query("SAVEPOINT a")).containsExactly("E:25P01", "Z:I");
    }

    @Test
    void readOnlyModeLastsForItsTransactionAndItsChain() throws IOException {
        assertThat(client.query("BEGIN READ ONLY; COMMIT AND CHAIN; DELETE FROM seats"))
                .endsWith("E:25006", "Z:E");
        assertThat(client.query("ROLLBACK; DELETE FROM seats")).endsWith("C:DELETE 1", "Z:I");
    }

    @Test
    void sqlLevelPreparedStatementsAndCursors() throws IOException {
        client.queryRows("PREPARE sell (int) AS UPDATE seats SET sold = sold + $1 RETURNING sold");
        assertThat(client.query("EXECUTE sell(2 + 3)")).containsExactly("T:sold", "D:5", "C:UPDATE 1", "Z:I");
        assertThat(client.query("DEALLOCATE sell; EXECUTE sell(1)")).containsExactly("C:DEALLOCATE", "E:26000", "Z:I");
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 5000) n");
        assertThat(client.query("MOVE 4997 c; FETCH 2 c; FETCH ALL c; FETCH c; CLOSE c"))
                .filteredOn(message -> !message.equals("T:n"))
                .containsExactly(
                        "C:MOVE 4997",
                        "D:4998",
                        "D:4999",
                        "C:FETCH 2",
                        "D:5000",
                        "C:FETCH 1",
                        "C:FETCH 0",
                        "C:CLOSE CURSOR",
                        "Z:T");
    }

    @Test
    void cursorWithHoldKeepsItsSnapshotAcrossTransactions() throws IOException {
        client.queryRows("INSERT INTO seats SELECT n, 0 FROM generate_series(2, 3000) n");
        client.queryRows("DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT * FROM seats ORDER BY id");
        client.queryRows("UPDATE seats SET sold = 1; MOVE 2998 c");
        assertThat(client.queryRows("FETCH ALL c")).containsExactly("2999|0", "3000|0");
        assertThat(client.query("DISCARD ALL; FETCH c")).contains("E:34000");
        assertThat(client.query("BEGIN; DECLARE c CURSOR WITH HOLD FOR TABLE seats"))
                .contains("E:0A000");
    }

    @Test
    void messagesMayArriveOneByteAtATime() throws IOException {
        for (byte next : client.pipeline("SELECT $1::int + 1", "41").add('S').takeOutput()) {
            client.socket.getOutputStream().write(next);
        }
        assertThat(client.readUntilReady()).containsExactly("1", "2", "D:42", "C:SELECT 1", "Z:I");
    }

    @Test
    void refusesParameterThatIsFarLargerThanItsText() throws IOException {
        assertThat(client.pipeline("SELECT $1::numeric > 0", "1e308").sync()).contains("D:t");
        assertThat(client.pipeline("SELECT $1::numeric", "1e131071").sync()).contains("E:54000");
        assertThat(client.pipeline("SELECT $1::numeric[]", "{1e131071}").sync()).contains("E:54000");
        assertThat(client.pipeline("SELECT $1::jsonb", "[1e131071]").sync()).contains("E:54000");
    }
}
