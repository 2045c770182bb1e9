package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another client commits between a transaction's first execution and its commit, which forces a replay. */
class HeldResultTest extends ServerFixture {
    private static final String SELL = "UPDATE seats SET sold = sold + 1 WHERE id = 1 RETURNING sold";

    /** Sends the buffered messages, and adds 100 to {@code sold} once their statements have run. */
    private void commitConflictAfter(int statementCount) throws IOException {
        long expectedCount = server.server.getStatistics().statementCount() + statementCount;
        client.send();
        await().until(() -> server.server.getStatistics().statementCount() == expectedCount);
        otherClient.queryRows("UPDATE seats SET sold = sold + 100");
    }

    @Test
    void autocommitStatementReturnsTheReplayedRow() throws IOException {
        client.pipeline(SELL);
        commitConflictAfter(1);
        assertThat(client.input.available()).isZero();
        assertThat(client.sync()).containsExactly("1", "2", "D:101", "C:UPDATE 1", "Z:I");
    }

    @Test
    void pipelineThatEndsInCommitReturnsAllReplayedResultsBeforeItContinues() throws IOException {
        client.pipeline("BEGIN")
                .pipeline(SELL)
                .pipeline("SELECT id FROM seats WHERE sold > 50")
                .pipeline(SELL);
        commitConflictAfter(4);
        assertThat(client.pipeline("COMMIT").pipeline("SELECT sold FROM seats").sync())
                .filteredOn(message -> message.length() > 1)
                .containsExactly(
                        "C:BEGIN",
                        "D:101",
                        "C:UPDATE 1",
                        "D:1",
                        "C:SELECT 1",
                        "D:102",
                        "C:UPDATE 1",
                        "C:COMMIT",
                        "D:102",
                        "C:SELECT 1",
                        "Z:I");
    }

    @Test
    void simpleQueryThatEndsInCommitReturnsTheReplayedRow() throws IOException {
        client.queryRows("BEGIN; SELECT id FROM seats WHERE id = 1");
        commitConflictAfter(0);
        assertThat(client.query(SELL + "; COMMIT")).containsExactly("T:sold", "D:101", "C:UPDATE 1", "C:COMMIT", "Z:I");
    }

    @Test
    void noticeOfARetryPrecedesItsResult() throws IOException {
        client.queryRows("""
    CREATE FUNCTION sell() RETURNS text LANGUAGE plpgsql AS $$
    DECLARE total int;
    BEGIN
        UPDATE seats SET sold = sold + 1 RETURNING sold INTO total;
        IF total > 100 THEN RAISE NOTICE 'nearly full'; END IF;
        RETURN initcap(to_char(total, 'FM999'));
    END $$
    """);
        client.pipeline("SELECT sell()");
        commitConflictAfter(1);
        assertThat(client.sync()).containsExactly("1", "2", "N:00000", "D:101", "C:SELECT 1", "Z:I");
    }

    @Test
    void originRetriesAnAutocommitStatementThatCannotBeReplayed() throws IOException {
        String sale = "UPDATE seats SET sold = sold + 1 RETURNING initcap(to_char(sold, 'FM999')), 1 / (202 - sold)";
        client.pipeline(sale);
        commitConflictAfter(1);
        assertThat(client.sync()).containsExactly("1", "2", "D:101|0", "C:UPDATE 1", "Z:I");

        client.pipeline(sale);
        commitConflictAfter(1);
        assertThat(client.sync()).containsExactly("1", "2", "E:22012", "Z:I");

        client.pipeline(sale.replace("202", "0")).add('H').readUntil("C:");
        commitConflictAfter(0);
        assertThat(client.sync()).containsExactly("E:40001", "Z:I");
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly("301");
    }

    @Test
    void flushMakesTheResultReceived() throws IOException {
        assertThat(client.pipeline(SELL).add('H').readUntil("C:")).contains("D:1");
        commitConflictAfter(0);
        assertThat(client.sync()).containsExactly("E:40001", "Z:I");
    }

    @Test
    void syncInsideABlockMakesTheResultReceived() throws IOException {
        assertThat(client.pipeline("BEGIN").pipeline(SELL).sync()).contains("D:1", "Z:T");
        commitConflictAfter(0);
        assertThat(client.query("COMMIT")).containsExactly("E:40001", "Z:I");
    }

    @Test
    void receivedRowCountSurvivesReplay() throws IOException {
        client.queryRows("BEGIN; UPDATE seats SET sold = sold + 1 WHERE id = 1");
        commitConflictAfter(0);
        assertThat(client.query("COMMIT")).containsExactly("C:COMMIT", "Z:I");
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly("101");
    }

    @Test
    void fullBufferMakesTheResultReceived() throws IOException {
        List<String> messages = client.pipeline(SELL + ", repeat('x', 200000)").readUntil("D:");
        assertThat(messages.getLast()).startsWith("D:1|xxx");
        commitConflictAfter(0);
        assertThat(client.sync()).containsExactly("E:40001", "Z:I");
    }

    @Test
    void replayedErrorTakesThePlaceOfTheResult() throws IOException {
        client.queryRows("ALTER TABLE seats ADD CHECK (sold <= 100)");
        client.pipeline(SELL);
        commitConflictAfter(1);
        assertThat(client.sync()).containsExactly("1", "2", "E:23514", "Z:I");
    }

    /** r2dbc-postgresql closes the portal before Sync, and its callers may stop reading at the first row. */
    @ParameterizedTest
    @CsvSource({"100, '1, 2, E:23514, Z:I'", "101, '1, 2, D:101, C:UPDATE 1, 3, 3, Z:I'"})
    void closeBeforeSyncLeavesTheResultReplaceable(int maxSold, String expectedMessages) throws IOException {
        client.queryRows("ALTER TABLE seats ADD CHECK (sold <= %d)".formatted(maxSold));
        client.pipeline(SELL).add('C', 'P', "").add('C', 'S', "");
        commitConflictAfter(1);
        assertThat(String.join(", ", client.sync())).isEqualTo(expectedMessages);
    }

    /** The transaction may yet commit through replay, with other results. */
    @ParameterizedTest
    @CsvSource({"'BEGIN; %s; COMMIT', 'C:BEGIN, T:sold, E:40003, Z:I'", "'%s; SELECT 1', 'T:sold, E:40003, Z:I'"})
    void unknownOutcomeRetractsAllHeldResults(String format, String expectedMessages) throws IOException {
        server.engine.cutOff();
        assertThat(client.query(format.formatted(SELL)))
                .filteredOn(message -> !message.startsWith("S"))
                .containsExactly(expectedMessages.split(", ", -1));
    }

    @Test
    void unknownOutcomeUndoesTheParsesThatItRetracts() throws IOException {
        server.engine.cutOff();
        client.parse("sale", SELL).bind("", "sale").execute("", 0);
        client.parse("later", "SHOW ordo.read_mode").bind("", "later").execute("", 0);
        assertThat(client.sync()).startsWith("1", "2", "E:40003");

        assertThat(client.parse("later", "SHOW ordo.read_mode").sync()).contains("1");
        assertThat(client.parse("sale", "SHOW ordo.read_mode").sync()).contains("E:42P05");
    }

    /** psycopg counts a statement as prepared once it has sent the Parse. */
    @Test
    void unknownOutcomeKeepsARetractedStatementUnlessItsNameHadAnotherText() throws IOException {
        client.parse("reused", "SHOW TimeZone").sync();
        server.engine.cutOff();
        client.pipeline(SELL).parse("later", "SHOW ordo.read_mode");
        client.add('C', 'S', "reused").parse("reused", "SHOW ordo.read_mode").parse("", "SHOW ordo.read_mode");
        assertThat(client.sync()).startsWith("1", "2", "E:40003");

        assertThat(client.bind("", "later").execute("", 0).sync()).contains("C:SHOW");
        assertThat(client.bind("", "reused").sync()).contains("E:26000");
        assertThat(client.bind("", "").sync()).contains("E:26000");
        assertThat(client.parse("later", "SHOW TimeZone").sync()).contains("1");
        assertThat(client.parse("later", "SHOW TimeZone").sync()).contains("E:42P05");
    }

    @ParameterizedTest
    @CsvSource({"DEALLOCATE reused", "DEALLOCATE ALL"})
    void unknownOutcomeDropsAStatementThatWasDeallocatedAndPreparedAgain(String deallocation) throws IOException {
        client.parse("reused", "SELECT 1").sync();
        server.engine.cutOff();
        client.pipeline(SELL).pipeline(deallocation).pipeline("PREPARE reused AS SELECT 2");
        assertThat(client.sync()).startsWith("1", "2", "E:40003");

        assertThat(client.bind("", "reused").sync()).contains("E:26000");
    }

    @Test
    void replayedResultIsFormattedWithTheSettingsOfItsStatement() throws IOException {
        client.pipeline("SET TimeZone = 'Asia/Tokyo'")
                .pipeline("SET IntervalStyle = iso_8601")
                .pipeline(SELL + ", timestamptz '2020-01-01 23:30+00', interval '1 day', 0.125::float8")
                .pipeline("RESET TimeZone")
                .pipeline("RESET IntervalStyle")
                .pipeline("SET extra_float_digits = -14");
        commitConflictAfter(6);
        assertThat(client.sync()).contains("D:101|2020-01-02 08:30:00+09|P1D|0.125");
        assertThat(client.queryRows("SELECT interval '1 day', 0.125::float8")).containsExactly("1 day|0.1");
    }

    @Test
    void resultThatJustReachesTheRowLimitStaysHeld() throws IOException {
        client.parse("", SELL).bind("", "").execute("", 1);
        commitConflictAfter(1);
        assertThat(client.sync()).containsExactly("1", "2", "D:101", "s", "Z:I");
    }

    @Test
    void replayedResultObeysTheRowLimit() throws IOException {
        client.pipeline(SELL)
                .parse("", "SELECT n FROM seats, generate_series(1, sold) n")
                .bind("", "")
                .execute("", 2);
        commitConflictAfter(2);
        assertThat(client.sync()).endsWith("1", "2", "D:1", "D:2", "s", "Z:I");
    }
}
