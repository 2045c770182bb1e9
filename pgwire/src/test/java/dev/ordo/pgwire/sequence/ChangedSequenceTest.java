package dev.ordo.pgwire.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** nextval returns no value twice in a transaction that creates or changes its sequence. */
class ChangedSequenceTest extends ServerFixture {
    private static final String NEXT = "SELECT nextval('tickets')";

    @BeforeEach
    void createSequence() throws IOException {
        client.queryRows("CREATE SEQUENCE tickets");
    }

    /** Begins a transaction whose snapshot cannot move. */
    private void beginOutdatedTransaction() throws IOException {
        client.queryRows("CREATE TABLE trips AS SELECT generate_series(1, 3000)");
        client.queryRows("BEGIN; SELECT count(*) FROM trips");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT setval('tickets', 100)", "DROP SEQUENCE tickets; CREATE SEQUENCE tickets START 101"})
    void rollbacksTakeNoValueBack(String change) throws IOException {
        client.queryRows("BEGIN; " + change);

        assertThat(client.queryRows("SAVEPOINT s; " + NEXT + "; ROLLBACK TO s; ROLLBACK TO s; " + NEXT))
                .containsExactly("101", "102");
        client.queryRows(
                "DO $$ BEGIN PERFORM nextval('tickets') / 0; EXCEPTION WHEN division_by_zero THEN NULL; END $$");
        assertThat(client.queryRows("COMMIT; " + NEXT)).containsExactly("104");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK"})
    void alteredSequenceContinuesBesideOtherSessions(String ending) throws IOException {
        beginOutdatedTransaction();
        List<String> values = new ArrayList<>(otherClient.queryRows(NEXT));
        values.addAll(client.queryRows("ALTER SEQUENCE tickets MAXVALUE 1000000; " + NEXT));
        values.addAll(otherClient.queryRows(NEXT));
        values.addAll(client.queryRows(ending + "; " + NEXT));

        assertThat(values).hasSize(4).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"1000000, 30, 2", "10, 1000, 50"})
    void drawsUnderANewLimitLeaveNoGap(int oldLimit, int newLimit, int drawCount) throws IOException {
        client.queryRows("ALTER SEQUENCE tickets MAXVALUE " + oldLimit);
        client.queryRows("BEGIN; ALTER SEQUENCE tickets MAXVALUE %d; %s FROM generate_series(1, %d); COMMIT"
                .formatted(newLimit, NEXT, drawCount));

        assertThat(client.queryRows(NEXT)).containsExactly(Integer.toString(drawCount + 1));
    }

    @Test
    void undoneAlterationThatKeepsTheCounterTakesNoValueBack() throws IOException {
        client.queryRows("BEGIN; SELECT setval('tickets', 100); SAVEPOINT s; ALTER SEQUENCE tickets CACHE 5");

        assertThat(client.queryRows(NEXT + "; ROLLBACK TO s; " + NEXT)).containsExactly("101", "102");
    }

    @Test
    void valuesIncreaseAcrossAlterations() throws IOException {
        List<String> values = new ArrayList<>();
        for (String statement : List.of(
                "BEGIN; ALTER SEQUENCE tickets CACHE 2",
                "SAVEPOINT s; ALTER SEQUENCE tickets CACHE 3",
                "ROLLBACK TO s",
                "ALTER SEQUENCE tickets MAXVALUE 30",
                "ROLLBACK")) {
            values.addAll(client.queryRows(statement + "; " + NEXT));
        }

        assertThat(values).containsExactly("1", "2", "3", "4", "5");
    }

    @Test
    void newIncrementDoesNotContinueAnOutdatedCounter() throws IOException {
        beginOutdatedTransaction();
        otherClient.queryRows(NEXT);

        assertThat(client.query("ALTER SEQUENCE tickets INCREMENT 2; " + NEXT)).contains("E:40001");
    }

    @Test
    void reservationPastANewLimitExhaustsTheSequence() throws IOException {
        client.queryRows("BEGIN; ALTER SEQUENCE tickets MAXVALUE 5");
        otherClient.queryRows(NEXT);
        client.queryRows("COMMIT");

        assertThat(client.query(NEXT)).contains("E:2200H");
    }

    @Test
    void replayKeepsTheDrawsOfAStatementThatCallsCurrval() throws IOException {
        client.queryRows("CREATE SEQUENCE invoices START 5000");
        client.queryRows("BEGIN; " + NEXT
                + "; SELECT currval('tickets'), nextval('invoices'); UPDATE seats SET sold = sold + 1");
        otherClient.queryRows("UPDATE seats SET sold = sold + 1");

        assertThat(client.queryRows("COMMIT; SELECT lastval()")).containsExactly("5000");
    }
}
