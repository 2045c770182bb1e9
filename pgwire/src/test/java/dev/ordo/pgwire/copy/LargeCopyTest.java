package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads of over 32 MiB, which take several transactions. */
class LargeCopyTest extends ServerFixture {
    private static final int ROW_COUNT = 44;
    private static final String BODY = "x".repeat(1 << 20);
    private static final String COUNT_ROWS = "SELECT count(*) FROM notes";
    private static final String LIST_LOADS = "SELECT id FROM ordo_schema_changes";

    @BeforeEach
    void createTable() throws IOException {
        client.queryRows("CREATE TABLE notes (id int PRIMARY KEY, body text, serial_number serial UNIQUE)");
    }

    private void sendRows() throws IOException {
        client.add('Q', "COPY notes (id, body) FROM STDIN").readUntil("G");
        for (int id = 1; id <= ROW_COUNT; id++) {
            client.copyData(id + "\t" + BODY + "\n").send();
        }
    }

    private void sendRowsAndAwaitStaging() throws IOException {
        sendRows();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !otherClient.queryRows(LIST_LOADS).isEmpty());
    }

    private List<String> completeCopy(String lastRows) throws IOException {
        return client.copyData(lastRows).add('c').readUntilReady();
    }

    @Test
    void rowsAppearAtOnceDespiteAConcurrentSchemaChange() throws IOException {
        sendRowsAndAwaitStaging();
        assertThat(otherClient.queryRows(COUNT_ROWS)).containsExactly("0");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> otherClient.query("CREATE TABLE unrelated ()").contains("C:CREATE TABLE"));

        assertThat(completeCopy("0\tlast\n")).containsExactly("C:COPY " + (ROW_COUNT + 1), "Z:I");
        assertThat(otherClient.queryRows(
                        "SELECT count(*), sum(id), sum(length(body)) FROM notes WHERE serial_number > 0"))
                .containsExactly("%d|%d|%d"
                        .formatted(ROW_COUNT + 1, ROW_COUNT * (ROW_COUNT + 1) / 2, ROW_COUNT * BODY.length() + 4));
        assertThat(otherClient.queryRows(LIST_LOADS)).isEmpty();
    }

    @Test
    void lastPartIsRepeatedAfterAnOverloadRefusal() throws IOException {
        client.add('Q', "COPY notes (id, body) FROM STDIN").readUntil("G");
        for (int id = 1; id <= 32; id++) {
            client.copyData(id + "\t" + BODY + "\n").send();
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !otherClient.queryRows(LIST_LOADS).isEmpty());
        server.engine.setWritePressure(1);
        client.copyData("0\tlast\n").add('c').send();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> server.engine.getEngine().getStatistics().overloadRefusalCount() > 0);
        server.engine.setWritePressure(0);
        assertThat(client.readUntilReady()).containsExactly("C:COPY 33", "Z:I");
    }

    @Test
    void loadAfterTruncateInABlockIsStagedUntilTheCommit() throws IOException {
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY notes");
        otherClient.queryRows("CREATE TABLE first_job ()");
        sendRows();
        assertThat(completeCopy("")).containsExactly("C:COPY " + ROW_COUNT, "Z:T");
        assertThat(otherClient.queryRows(LIST_LOADS)).hasSize(1);
        assertThat(otherClient.queryRows(COUNT_ROWS)).containsExactly("0");
        otherClient.queryRows("CREATE TABLE second_job ()");
        client.queryRows("COMMIT");
        assertThat(otherClient.queryRows("SELECT count(*), sum(id) FROM notes"))
                .containsExactly(ROW_COUNT + "|" + ROW_COUNT * (ROW_COUNT + 1) / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publicationOfAnotherJobStopsALoadOnlyIfASlotExists(boolean createsSlot) throws IOException {
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY notes");
        otherClient.queryRows("CREATE PUBLICATION changes FOR ALL TABLES");
        sendRows();
        assertThat(completeCopy("")).containsExactly("C:COPY " + ROW_COUNT, "Z:T");
        if (createsSlot) {
            otherClient.queryRows("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')");
        }

        assertThat(client.query("COMMIT")).startsWith(createsSlot ? "E:40001" : "C:COMMIT");
    }

    @Test
    void loadAfterTruncateFailsAfterAFewAttemptsBesideATableLock() throws IOException {
        otherClient.queryRows("BEGIN; LOCK TABLE notes IN SHARE MODE");
        client.queryRows("BEGIN; TRUNCATE notes");
        long firstSeqno = getAppliedSeqno();
        sendRows();

        assertThat(completeCopy("")).containsExactly("E:40001", "Z:E");
        assertThat(getAppliedSeqno() - firstSeqno).isLessThan(100);
    }

    private long getAppliedSeqno() {
        return server.engine.getEngine().getAppliedSeqno();
    }

    @Test
    void loadAfterTruncateSurvivesAChangeOfASlot() throws IOException {
        client.queryRows("CREATE PUBLICATION changes FOR TABLE notes WITH (publish = 'insert')");
        client.queryRows("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')");
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY notes");
        sendRows();
        assertThat(completeCopy("")).containsExactly("C:COPY " + ROW_COUNT, "Z:T");
        otherClient.queryRows("SELECT pg_replication_slot_advance('changes', pg_current_wal_lsn())");

        assertThat(client.query("COMMIT")).startsWith("C:COMMIT");
    }

    @Test
    void syncBeforeTheDataDoesNotEndTheTransaction() throws IOException {
        client.pipeline("COPY notes (id, body) FROM STDIN").add('S').readUntil("G");
        for (int id = 1; id <= ROW_COUNT; id++) {
            client.copyData(id + "\t" + BODY + "\n").send();
        }

        assertThat(client.add('c')
                        .pipeline("SELECT 1 / (count(*) - count(*)) FROM seats")
                        .sync())
                .contains("E:22012");
        assertThat(client.queryRows(COUNT_ROWS)).containsExactly("0");
    }

    @Test
    void stagedLoadSurvivesANewEnumLabel() throws IOException {
        client.queryRows("CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (status state, body text)");
        client.add('Q', "COPY orders FROM STDIN").readUntil("G");
        otherClient.queryRows("ALTER TYPE state ADD VALUE 'draft' BEFORE 'open'");
        for (int index = 0; index < 33; index++) {
            client.copyData("open\t" + "x".repeat(1 << 20) + "\n").send();
        }

        assertThat(client.add('c').readUntilReady()).contains("C:COPY 33");
        assertThat(client.queryRows("SELECT DISTINCT status FROM orders")).containsExactly("open");
    }

    @Test
    void blockContinuesAfterItsStagedLoadAndCanRollItBack() throws IOException {
        client.queryRows("ALTER TABLE notes ADD loaded_at timestamptz DEFAULT now(); SET app.job = 'none'");
        client.queryRows("BEGIN; SET app.job = 'restore'; TRUNCATE notes");
        sendRows();
        completeCopy("");
        assertThat(otherClient.queryRows(LIST_LOADS)).hasSize(1);
        assertThat(client.queryRows(COUNT_ROWS + " WHERE loaded_at = now(); SHOW app.job"))
                .containsExactly(Integer.toString(ROW_COUNT), "restore");
        assertThat(client.queryRows("ROLLBACK; SHOW app.job; " + COUNT_ROWS)).containsExactly("none", "0");
    }

    @Test
    void blockCanRemoveADuplicateOfADeferredKeyAfterItsLoad() throws IOException {
        client.queryRows("DROP TABLE notes; CREATE TABLE notes (id int UNIQUE INITIALLY DEFERRED, body text)");
        client.queryRows("BEGIN; TRUNCATE notes");
        sendRows();
        assertThat(completeCopy("1\tduplicate\n")).containsExactly("C:COPY " + (ROW_COUNT + 1), "Z:T");
        assertThat(client.query("DELETE FROM notes WHERE id = 1; COMMIT"))
                .containsExactly("C:DELETE 2", "C:COMMIT", "Z:I");
    }

    @Test
    void duplicateOfARowInAnEarlierPartLoadsNothingAndARetrySucceeds() throws IOException {
        sendRows();
        assertThat(completeCopy("1\tduplicate\n")).containsExactly("E:23505", "Z:I");
        assertThat(client.queryRows(COUNT_ROWS)).containsExactly("0");

        sendRows();
        assertThat(completeCopy("")).containsExactly("C:COPY " + ROW_COUNT, "Z:I");
        assertThat(client.queryRows(LIST_LOADS)).isEmpty();
    }

    @Test
    void rowInsertedDuringTheLoadIsKept() throws IOException {
        sendRowsAndAwaitStaging();
        otherClient.queryRows("INSERT INTO notes VALUES (1, 'concurrent')");

        assertThat(completeCopy("")).containsExactly("E:40001", "Z:I");
        assertThat(client.queryRows("SELECT body FROM notes")).containsExactly("concurrent");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"TRUNCATE notes", "CREATE INDEX ON notes (serial_number)", "ALTER TABLE notes ADD CHECK (id < 0)"
            })
    void changeOfTheTableCancelsTheLoad(String statement) throws IOException {
        sendRowsAndAwaitStaging();
        otherClient.queryRows(statement);

        assertThat(completeCopy("")).containsExactly("E:57014", "Z:I");
        assertThat(client.queryRows(COUNT_ROWS)).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO notes VALUES (0, '')", "ALTER TABLE notes ADD parent int REFERENCES seats", "BEGIN"
            })
    void loadThatCannotBeStagedIsOneTransaction(String statement) throws IOException {
        client.queryRows(statement);
        sendRows();

        assertThat(completeCopy("bad\trow\n")).startsWith("E:22P02");
        assertThat(otherClient.queryRows(COUNT_ROWS + " WHERE id > 0")).containsExactly("0");
        assertThat(otherClient.queryRows(LIST_LOADS)).isEmpty();
    }

    @Test
    void withoutAtomicityTheErrorSaysHowManyRowsAreCommitted() throws IOException {
        client.queryRows("SET ordo.atomic_copy = off");
        sendRows();

        assertThat(completeCopy("bad\trow\n")).containsExactly("N:01000", "E:22P02", "Z:I");
        String detail = client.lastReport.get('D');
        String rowCount = client.queryRows(COUNT_ROWS).getFirst();
        assertThat(Integer.parseInt(rowCount)).isBetween(32, ROW_COUNT);
        assertThat(detail).isEqualTo("The first %1$s rows, through the row at line %1$s, are committed.", rowCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ROW_COUNT})
    void deferredKeyFindsADuplicateInAnyPart(int duplicateIndex) throws IOException {
        client.queryRows("ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD UNIQUE (id) INITIALLY DEFERRED");
        client.add('Q', "COPY notes (id, body) FROM STDIN").readUntil("G");
        for (int index = 0; index <= ROW_COUNT; index++) {
            client.copyData((index == duplicateIndex ? 1 : index) + "\t" + BODY + "\n")
                    .send();
        }

        assertThat(completeCopy("")).contains("E:23505");
        assertThat(client.queryRows(COUNT_ROWS)).containsExactly("0");
    }

    @Test
    void triggersFireForEachRowAndOnceForTheStatement() throws IOException {
        client.queryRows("""
        CREATE TABLE calls (kind text);
        CREATE FUNCTION log_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO calls VALUES (TG_WHEN || ' ' || TG_LEVEL);
          RETURN CASE WHEN NEW.id > 2 THEN NEW END; END $$;
        CREATE TRIGGER a BEFORE INSERT ON notes EXECUTE FUNCTION log_call();
        CREATE TRIGGER b BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION log_call();
        CREATE TRIGGER c AFTER INSERT ON notes FOR EACH ROW WHEN (NEW.id < 9) EXECUTE FUNCTION log_call();
        CREATE TRIGGER d AFTER INSERT ON notes EXECUTE FUNCTION log_call()""");
        sendRows();

        assertThat(completeCopy("")).containsExactly("C:COPY 42", "Z:I");
        assertThat(client.queryRows("SELECT kind, count(*) FROM calls GROUP BY kind ORDER BY kind"))
                .containsExactly("AFTER ROW|6", "AFTER STATEMENT|1", "BEFORE ROW|44", "BEFORE STATEMENT|1");
    }

    @Test
    void allPartsHaveTheSameTimestamps() throws IOException {
        client.queryRows(
                "ALTER TABLE notes ADD began timestamptz DEFAULT now(), ADD sent timestamptz DEFAULT statement_timestamp()");
        sendRowsAndAwaitStaging();

        assertThat(completeCopy("")).containsExactly("C:COPY " + ROW_COUNT, "Z:I");
        assertThat(client.queryRows("SELECT DISTINCT began, sent FROM notes")).hasSize(1);
    }

    @Test
    void defaultThatReadsATableIsCertified() throws IOException {
        client.queryRows("""
                CREATE FUNCTION get_sold() RETURNS int STABLE LANGUAGE sql AS 'SELECT sold FROM seats';
                ALTER TABLE notes ADD sold int DEFAULT get_sold()""");
        sendRows();
        otherClient.queryRows("UPDATE seats SET sold = 1");

        assertThat(completeCopy("0\tlast\n")).containsExactly("E:40001", "Z:I");
    }

    /** Runs a COPY of ROW_COUNT rows into a table with a row trigger. */
    private List<String> copyWithTrigger(String timing, String body) throws IOException {
        client.queryRows(
                "CREATE FUNCTION handle_note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s END$$".formatted(body));
        client.queryRows("CREATE TRIGGER handle_note %s INSERT ON notes FOR EACH ROW EXECUTE FUNCTION handle_note()"
                .formatted(timing));
        sendRows();
        return completeCopy("");
    }

    @Test
    void noticesOfAllBatchesShareOneLimit() throws IOException {
        assertThat(copyWithTrigger("BEFORE", "RAISE NOTICE '%', NEW.body; RETURN NULL;"))
                .hasSizeLessThan(8)
                .endsWith("N:01000", "C:COPY 0", "Z:I");
    }

    @Test
    void rowsHeldForTriggersCountTowardTheMemoryBudget() throws IOException {
        server.engine
                .getEngine()
                .openMemoryAccount()
                .resize(Runtime.getRuntime().maxMemory() / 2 - (80 << 20));
        client.queryRows("BEGIN");

        assertThat(copyWithTrigger("AFTER", "RETURN NULL;")).containsExactly("E:53200", "Z:E");
    }
}
