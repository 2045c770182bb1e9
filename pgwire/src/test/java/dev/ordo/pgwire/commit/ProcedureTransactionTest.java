package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** COMMIT and ROLLBACK inside procedures and DO blocks. */
class ProcedureTransactionTest extends ServerFixture {
    private static final String LIST_NOTES = "SELECT id FROM notes ORDER BY id";

    @BeforeEach
    void createProcedure() throws IOException {
        client.queryRows("""
                CREATE TABLE notes (id int PRIMARY KEY);
                CREATE PROCEDURE add_notes(first_id int, INOUT total int) LANGUAGE plpgsql AS $$ BEGIN
                    FOR id IN first_id .. first_id + 2 LOOP
                        INSERT INTO notes VALUES (id);
                        total := total + 1;
                        IF id % 2 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
                    END LOOP;
                END $$""");
    }

    @Test
    void nestedAndPipelinedCallsContinueWithTheirVariables() throws IOException {
        client.queryRows("""
                DO $$ DECLARE total int := 100; first_id int; BEGIN
                    FOR first_id IN SELECT generate_series(1, 11, 10) LOOP CALL add_notes(first_id, total); END LOOP;
                    INSERT INTO notes VALUES (total);
                END $$""");
        client.pipeline("CALL add_notes($1, 0)", "21").add('S').pipeline("CALL add_notes($1, 5)", "32");
        assertThat(client.sync()).endsWith("D:3", "C:CALL", "Z:I");
        assertThat(client.readUntilReady()).endsWith("D:8", "C:CALL", "Z:I");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("1", "3", "11", "13", "21", "23", "33", "106");
    }

    @Test
    void callThatIsNotATransactionOfItsOwnCannotCommit() throws IOException {
        assertThat(client.query("SELECT FROM notes; CALL add_notes(1, 0)")).contains("E:2D000");
        assertThat(client.query("SET LOCAL ordo.request_id = 'a'; CALL add_notes(1, 0)"))
                .contains("E:2D000");
        assertThat(client.query("DO $$ BEGIN COMMIT; EXCEPTION WHEN no_data_found THEN END $$"))
                .contains("E:2D000");
        assertThat(client.query("BEGIN; CALL add_notes(1, 0)")).contains("E:2D000");

        assertThat(otherClient.queryRows(LIST_NOTES)).isEmpty();
    }

    @Test
    void handlerRaisesItsErrorAgainAfterItsCommit() throws IOException {
        assertThat(
                        runBlock(
                                "PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN ROLLBACK; INSERT INTO notes VALUES (1); COMMIT; RAISE;"))
                .isEqualTo("22012");
        assertThat(runBlock("EXECUTE 'CALL add_notes(3, 0)';")).isEqualTo("2D000");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("1");
    }

    @Test
    void conflictIsRetryableOnlyBeforeTheFirstCommittedUpdate() throws IOException {
        otherClient.queryRows("BEGIN; SELECT FROM seats FOR UPDATE");
        String sale = "UPDATE seats SET sold = 1;";

        assertThat(runBlock("INSERT INTO notes VALUES (1); COMMIT;" + sale)).isEqualTo("OD004");
        assertThat(runBlock("INSERT INTO notes VALUES (2); COMMIT;" + sale + "COMMIT;"))
                .isEqualTo("OD004");
        assertThat(client.lastReport.get('D')).contains("transactionCount=1");
        assertThat(runBlock("COMMIT; INSERT INTO notes VALUES (3); ROLLBACK;" + sale + "COMMIT;"))
                .isEqualTo("40001");
        assertThat(runBlock("INSERT INTO notes VALUES (4); COMMIT; INSERT INTO notes VALUES (4);"))
                .isEqualTo("23505");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("1", "2", "4");
    }

    /** After 40003, a client would take the resolution of the first transaction for that of the whole call. */
    @Test
    void unknownOutcomeOfACommitIsNotThatOfTheCall() throws IOException {
        server.engine.cutOff();

        assertThat(runBlock("INSERT INTO notes VALUES (1); COMMIT; INSERT INTO notes VALUES (2);"))
                .isEqualTo("OD004");
        assertThat(client.lastReport.get('M')).contains("40003");
        assertThat(client.lastReport.get('D')).contains("transactionCount=0");
    }

    @Test
    void competingProceduresCommitEachIterationOnce() throws IOException {
        String block = """
                DO $$ DECLARE done_count int := 0; BEGIN
                    WHILE done_count < 50 LOOP
                        done_count := done_count + 1;
                        UPDATE seats SET sold = sold + 1;
                        COMMIT;
                    END LOOP;
                END $$""";
        client.add('Q', block).send();
        otherClient.add('Q', block).send();
        int expectedCount = readCommitCount(client, 50) + readCommitCount(otherClient, 50);

        assertThat(expectedCount).isPositive();
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly(Integer.toString(expectedCount));
    }

    @Test
    void repetitionThatReachesRollbackCommitsNothing() throws IOException {
        lockSeat();
        client.queryRows("""
                DO $$ DECLARE attempt int := nextval('attempts'); BEGIN
                    INSERT INTO notes VALUES (attempt);
                    IF attempt = 1 THEN UPDATE seats SET sold = 1; COMMIT; ELSE ROLLBACK; END IF;
                    INSERT INTO notes VALUES (100 + attempt);
                END $$""");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("102");
    }

    @Test
    void lastTransactionIsRepeatedAfterAConflict() throws IOException {
        lockSeat();
        client.queryRows("""
                DO $$ BEGIN
                    INSERT INTO notes VALUES (0);
                    COMMIT;
                    INSERT INTO notes VALUES (nextval('attempts'));
                    UPDATE seats SET sold = 1 WHERE EXISTS (SELECT FROM notes WHERE id = 1);
                END $$""");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("0", "2");
    }

    @Test
    void conflictRepeatsOnlyTheLastTransaction() throws IOException {
        lockSeat();
        client.queryRows("""
                DO $$ DECLARE total int := 10; BEGIN
                    INSERT INTO notes VALUES (1); COMMIT;
                    total := total + nextval('attempts');
                    IF total = 11 THEN UPDATE seats SET sold = 1; END IF;
                    INSERT INTO notes VALUES (total); COMMIT;
                    INSERT INTO notes VALUES (100 + total);
                END $$""");

        assertThat(client.queryRows(LIST_NOTES)).containsExactly("1", "12", "112");
    }

    /** Makes the commit of each sale conflict. The sequence {@code attempts} tells the executions apart. */
    private void lockSeat() throws IOException {
        otherClient.queryRows("CREATE SEQUENCE attempts");
        otherClient.queryRows("BEGIN; SELECT FROM seats FOR UPDATE");
    }

    @Test
    void calledProcedureCannotCommitInALoopOverALockingQuery() throws IOException {
        client.queryRows("INSERT INTO seats VALUES (11, 0)");

        assertThat(runBlock("DECLARE seat record; total int; BEGIN FOR seat IN SELECT id FROM seats FOR UPDATE LOOP"
                        + " CALL add_notes(seat.id, total); END LOOP; END;"))
                .isEqualTo("0A000");
        assertThat(client.queryRows(LIST_NOTES)).isEmpty();
    }

    @Test
    void transactionEndMustNotUndoTheSettingsOfTheCaller() throws IOException {
        assertThat(client.query("SET LOCAL app.tenant = 'north'; CALL add_notes(1, 0)"))
                .contains("E:2D000");
        assertThat(client.query("SET app.tenant = 'north'; CALL add_notes(2, 0)"))
                .contains("E:2D000");
        assertThat(client.query("SET TRANSACTION READ ONLY; DO $$ BEGIN COMMIT; INSERT INTO notes VALUES (1); END $$"))
                .contains("E:2D000");
        assertThat(client.queryRows(LIST_NOTES)).isEmpty();

        client.queryRows("SET app.tenant = 'north'; CALL add_notes(1, 0)");
        assertThat(client.queryRows("SHOW app.tenant")).containsExactly("north");
    }

    @Test
    void callContinuesAfterItsNameNoLongerResolves() throws IOException {
        client.queryRows("""
                CREATE PROCEDURE leave_schema() LANGUAGE plpgsql AS $$ BEGIN
                    PERFORM set_config('search_path', 'pg_catalog', false);
                    COMMIT;
                    INSERT INTO public.notes SELECT count(*) + 1 FROM public.notes;
                    COMMIT;
                END $$""");
        client.queryRows("CALL leave_schema()");
        otherClient.queryRows("DO $$ BEGIN CALL leave_schema(); END $$");

        assertThat(client.queryRows("SELECT id FROM public.notes ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void variablesAndResultsGetTheCurrentLabelsOfTheirEnum() throws IOException {
        client.queryRows("""
                CREATE TYPE class AS ENUM ('first', 'second'); CREATE TABLE fares (class class);
                CREATE PROCEDURE migrate(new_label text, INOUT output class) LANGUAGE plpgsql AS $$ DECLARE sold class; BEGIN
                    EXECUTE format('ALTER TYPE class RENAME VALUE ''first'' TO %L', 'former ' || new_label);
                    ALTER TYPE class ADD VALUE 'first'; EXECUTE format('ALTER TYPE class ADD VALUE %L', new_label);
                    COMMIT;
                    sold := 'first';
                    INSERT INTO fares VALUES (sold);
                    output := new_label;
                END $$""");

        assertThat(client.queryRows("CALL migrate('sleeper', NULL)")).containsExactly("sleeper");
        client.queryRows(
                "DO $$ DECLARE added class; BEGIN CALL migrate('dining', added); INSERT INTO fares VALUES (added); END $$");
        assertThat(client.queryRows("SELECT class FROM fares"))
                .containsExactlyInAnyOrder("former dining", "first", "dining");
    }

    @Test
    void callCommitsIfItsSyncArrivesLater() throws IOException {
        client.pipeline("CALL add_notes($1, 0)", "1").send();
        for (int index = 0; index < 20; index++) {
            otherClient.queryRows("UPDATE seats SET sold = sold + 1"); // The only event loop reads the call meanwhile.
        }

        assertThat(client.sync()).endsWith("D:3", "C:CALL", "Z:I");
    }

    /** Returns the number of transactions that the response of caller reports as committed. */
    private static int readCommitCount(WireClient caller, int iterationCount) throws IOException {
        return switch (caller.readUntilReady().getFirst()) {
            case "C:DO" -> iterationCount;
            case "E:40001" -> 0;
            default ->
                Integer.parseInt(caller.lastReport.get('D').replaceFirst("(?s).*transactionCount=(\\d+).*", "$1"));
        };
    }

    /** Returns the SQLSTATE with which a DO block of statements fails. */
    private String runBlock(String statements) throws IOException {
        assertThat(client.query("DO $$ BEGIN %s END $$".formatted(statements)))
                .anyMatch(message -> message.startsWith("E:"));
        return client.lastReport.get('C');
    }
}
