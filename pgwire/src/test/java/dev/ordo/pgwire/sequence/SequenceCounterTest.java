package dev.ordo.pgwire.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The counter of a sequence after a rollback of setval, and under a limit that is below its reserved values. */
class SequenceCounterTest extends ServerFixture {
    private static final String NEXT = "SELECT nextval('tickets')";
    private static final String SETVAL = "SELECT setval('tickets', 100)";

    @BeforeEach
    void createSequence() throws IOException {
        client.queryRows("CREATE SEQUENCE tickets");
        assertThat(client.queryRows(NEXT)).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; %s; ROLLBACK",
                "%s; SELECT 1 / 0",
                "BEGIN; SAVEPOINT s; %s; ROLLBACK TO s",
                "BEGIN; SAVEPOINT s; %s; ROLLBACK TO s; COMMIT",
                "BEGIN; %s; SELECT setval('tickets', 50); SELECT nextval('tickets'); ROLLBACK",
                "BEGIN; SELECT setval('tickets', 50); SAVEPOINT s; %s; ROLLBACK TO s",
                "BEGIN; SELECT setval('tickets', 50); SAVEPOINT s; %s; ROLLBACK TO s; ROLLBACK",
                "BEGIN; ALTER SEQUENCE tickets CACHE 2; SAVEPOINT s; %s; ROLLBACK TO s; COMMIT",
                "BEGIN; ALTER SEQUENCE tickets RESTART; SAVEPOINT s; %s; ROLLBACK TO s; COMMIT",
                "DO $$ BEGIN PERFORM setval('tickets', 100); PERFORM nextval('tickets') / 0; EXCEPTION WHEN others THEN NULL; END $$"
            })
    void valuesThatFollowSetvalSurviveARollback(String script) throws IOException {
        client.query(script.replace("%s", SETVAL + "; " + NEXT));

        assertThat(client.queryRows(NEXT)).containsExactly("102");
    }

    @Test
    void valuesThatFollowSetvalSurviveAFailedCommit() throws IOException {
        client.queryRows("BEGIN; SELECT * FROM seats; " + SETVAL + "; " + NEXT);
        otherClient.queryRows("UPDATE seats SET sold = 1");
        assertThat(client.query("COMMIT")).contains("E:40001");

        assertThat(otherClient.queryRows(NEXT)).containsExactly("102");
    }

    @Test
    void olderTransactionDrawsAfterACommittedSetval() throws IOException {
        client.queryRows("BEGIN; TABLE seats");
        otherClient.queryRows("SELECT setval('tickets', 1)");

        assertThat(client.queryRows(NEXT + "; COMMIT; " + NEXT)).containsExactly("2", "3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER SEQUENCE tickets CYCLE; COMMIT; BEGIN; ALTER SEQUENCE tickets OWNED BY seats.id; %s; ROLLBACK",
                "BEGIN; ALTER SEQUENCE tickets RESTART; SAVEPOINT x; %s; DROP SEQUENCE tickets; SAVEPOINT y; DELETE FROM seats; ROLLBACK TO y; ROLLBACK TO x"
            })
    void undoneChangeThatKeepsTheCounterRepeatsNoValue(String script) throws IOException {
        assertThat(client.queryRows(script.replace("%s", NEXT) + "; " + NEXT))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO s"})
    void currvalForgetsASequenceWhoseCreationIsUndone(String rollback) throws IOException {
        client.queryRows("BEGIN; SAVEPOINT s; CREATE SEQUENCE discarded; SELECT nextval('discarded'); " + rollback);

        assertThat(client.query("CREATE SEQUENCE other; SELECT currval('other')"))
                .contains("E:55000");
    }

    @Test
    void rangeReservationAtTheOnlySiteLeavesNoGap() throws IOException {
        assertThat(client.queryRows("SELECT setval('tickets', nextval('tickets') + 9); " + NEXT))
                .containsExactly("11", "12");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"+ 9 | 12", "+ 99 | 102", "+ 0 | 3", "- 1 | 2", "+ 9, false | 11"})
    void rangeReservationExcludesDrawsBeforeItsCommit(String arguments, long nextValue) throws IOException {
        client.queryRows("BEGIN; SELECT setval('tickets', nextval('tickets') " + arguments + ")");
        assertThat(otherClient.queryRows(NEXT)).containsExactly(Long.toString(nextValue));

        assertThat(Long.parseLong(client.queryRows("COMMIT; " + NEXT).getFirst()))
                .isGreaterThan(nextValue);
    }

    @Test
    void transactionSeesTheEndOfItsRanges() throws IOException {
        assertThat(client.queryRows(
                        "BEGIN; SELECT setval('tickets', nextval('tickets') + 19) FROM generate_series(1, 3); SELECT last_value FROM tickets; COMMIT; "
                                + NEXT))
                .containsExactly("21", "41", "61", "61", "62");
    }

    @Test
    void blockCommitsAfterARangeAReadOfTheCounterAndADraw() throws IOException {
        assertThat(client.queryRows(
                        "BEGIN; SELECT setval('tickets', nextval('tickets') + 9); SELECT last_value FROM tickets; "
                                + NEXT + "; COMMIT"))
                .containsExactly("11", "11", "12");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 1000})
    void constantSetvalAfterAnOvertakenDrawSetsTheCounter(int target) throws IOException {
        otherClient.queryRows("SELECT pg_advisory_lock(1)");
        client.add('Q', "SELECT nextval('tickets'), pg_advisory_xact_lock(1), setval('tickets', " + target + ")")
                .send();
        await().until(() -> !otherClient
                .queryRows("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
                .isEmpty());
        otherClient.queryRows(NEXT + "; SELECT pg_advisory_unlock(1)");

        assertThat(client.readUntilReady()).contains("D:2||" + target);
        assertThat(client.queryRows(NEXT)).containsExactly(Integer.toString(target + 1));
    }

    @Test
    void overtakenRangeIsReservedAgain() throws IOException {
        otherClient.queryRows("SELECT pg_advisory_lock(1)");
        client.add('Q', "SELECT setval('tickets', nextval('tickets') + 9 + length(pg_advisory_xact_lock(1)::text))")
                .send();
        await().until(() -> !otherClient
                .queryRows("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
                .isEmpty());
        assertThat(otherClient.queryRows(NEXT + "; SELECT pg_advisory_unlock(1)"))
                .containsExactly("3", "t");

        assertThat(client.readUntilReady()).contains("C:SELECT 1");
        long rangeStart =
                Long.parseLong(client.queryRows("SELECT currval('tickets') - 9").getFirst());
        assertThat(rangeStart).isGreaterThan(3);
    }

    @Test
    void rollbackOfRestartUndoesLaterValues() throws IOException {
        client.queryRows("BEGIN; SAVEPOINT s; " + SETVAL + "; ROLLBACK TO s; ALTER SEQUENCE tickets RESTART 500; "
                + NEXT + "; ROLLBACK");

        assertThat(client.queryRows(NEXT)).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MAXVALUE 10", "MAXVALUE 10 START 3", "MAXVALUE 10; ALTER SEQUENCE tickets MAXVALUE 5"})
    void maxValueMayBeBelowUnusedReservedValues(String options) throws IOException {
        client.queryRows("ALTER SEQUENCE tickets " + options);

        assertThat(client.queryRows(NEXT)).containsExactly("2");
    }

    @Test
    void maxValueMustNotBeBelowAUsedValue() throws IOException {
        client.queryRows(NEXT + " FROM generate_series(2, 11)");

        assertThat(client.query("ALTER SEQUENCE tickets MAXVALUE 10")).contains("E:22023");
        assertThat(client.queryRows(NEXT)).containsExactly("12");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        CYCLE        | SELECT 1                           | + 99        | 1
        NO CYCLE     | SELECT last_value FROM tickets     | + 99        | 1
        NO CYCLE     | SELECT * FROM pg_sequences         | + 99        | 1
        NO CYCLE     | ALTER SEQUENCE tickets CACHE 2     | + 99        | 1
        INCREMENT 10 | SELECT 1                           | + 99        | 10
        INCREMENT 10 | SELECT 1                           | + 99, false | 0
        """)
    void everyKindOfRangeExcludesDrawsBeforeItsCommit(
            String option, String firstStatement, String arguments, long expectedDistance) throws IOException {
        client.queryRows("ALTER SEQUENCE tickets " + option);
        client.queryRows("BEGIN; " + firstStatement);
        long rangeEnd =
                Long.parseLong(client.queryRows("SELECT setval('tickets', nextval('tickets') " + arguments + ")")
                        .getFirst());
        assertThat(otherClient.queryRows(NEXT)).containsExactly(Long.toString(rangeEnd + expectedDistance));

        assertThat(Long.parseLong(client.queryRows("COMMIT; " + NEXT).getFirst()))
                .isGreaterThan(rangeEnd + expectedDistance);
    }
}
