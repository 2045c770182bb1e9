package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a transaction reads after it gets an advisory lock that its snapshot precedes. */
class LockVisibilityTest extends ServerFixture {
    private static final String SET_REQUEST_ID = "SET LOCAL ordo.request_id = 'sale'; ";
    private static final String SALE =
            "BEGIN; SELECT pg_advisory_xact_lock_shared(1); UPDATE seats SET sold = 5 WHERE id = 1";

    /** Returns the response to query, which waits for lock 1 until the open transaction of {@link #client} commits. */
    private List<String> queryAfterWait(String query) throws IOException {
        startWaiter(query);
        client.queryRows("COMMIT");
        return otherClient.readUntilReady();
    }

    private void startWaiter(String query) throws IOException {
        otherClient.add('Q', query).send();
        try (WireClient probe = server.connect()) {
            await().until(() -> probe.queryRows("SELECT pg_try_advisory_xact_lock_shared(1)")
                    .equals(List.of("f")));
        }
    }

    private void createFunction(String body) throws IOException {
        client.queryRows("CREATE FUNCTION get_sold(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN " + body
                + "; RETURN (SELECT sold FROM seats WHERE id = key); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            BEGIN; SELECT id FROM seats; SELECT pg_try_advisory_xact_lock(1)       | D:5
            BEGIN; SELECT id FROM seats; SELECT pg_advisory_lock(1)                | D:5
            BEGIN READ ONLY; SELECT id FROM seats; SELECT pg_advisory_xact_lock(1) | D:5
            BEGIN; SELECT sold FROM seats; SELECT pg_advisory_xact_lock(1)         | E:40001
            BEGIN; SELECT sold FROM seats; SELECT pg_advisory_xact_lock(2)         | D:0
            """)
    void holderThatDidNotWaitSeesItsPredecessor(String prefix, String expected) throws IOException {
        int lockIndex = prefix.lastIndexOf("SELECT");
        otherClient.queryRows(prefix.substring(0, lockIndex));
        client.queryRows(SALE + "; COMMIT");
        otherClient.queryRows(prefix.substring(lockIndex));

        assertThat(otherClient.query("SELECT sold FROM seats")).contains(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 1", "id = 2 AND sold = 6 FOR UPDATE SKIP LOCKED"})
    void holderSeesItsPredecessorInOwnWritesAndCandidates(String condition) throws IOException {
        client.queryRows("INSERT INTO seats VALUES (2, 0)");
        otherClient.queryRows("BEGIN; UPDATE seats SET sold = sold + 1 WHERE id = 1");
        client.queryRows(SALE + "; UPDATE seats SET sold = 6 WHERE id = 2; COMMIT");

        assertThat(otherClient.query("SELECT pg_advisory_xact_lock(1); SELECT sold FROM seats WHERE " + condition))
                .contains("D:6");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1",
                "SET CONSTRAINTS ALL DEFERRED",
                "SAVEPOINT s; SELECT 1; ROLLBACK TO s",
                "DO $$ BEGIN RAISE NOTICE 'start'; END $$",
                "DO $$ BEGIN EXECUTE 'SELECT set_tenant()'; END $$",
                "SELECT set_tenant()"
            })
    void lockBeforeTheFirstReadPassesAMigration(String prefix) throws IOException {
        client.queryRows(
                "CREATE FUNCTION set_tenant() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.tenant', 'a', true) $$");
        client.queryRows(SALE + "; CREATE SCHEMA sales");

        assertThat(
                        queryAfterWait(
                                "BEGIN; " + prefix
                                        + "; SELECT pg_advisory_xact_lock(1); SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT sold FROM seats"))
                .contains("D:5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM seats LEFT JOIN coupons c ON c.id = nullif(sold, 0)",
                "SELECT describe_seat()",
                "DO $$ DECLARE r text; BEGIN EXECUTE 'SELECT describe' || '_seat()' INTO r; RAISE NOTICE '%', r; END $$"
            })
    void lockDoesNotPassAChangeOfATableWithoutReads(String query) throws IOException {
        client.queryRows("""
                CREATE TABLE coupons (id int PRIMARY KEY);
                CREATE FUNCTION describe_seat() RETURNS text LANGUAGE sql AS 'SELECT s::text FROM (SELECT * FROM seats LEFT JOIN
                coupons c ON c.id = nullif(sold, 0)) s'""");
        otherClient.queryRows("BEGIN; " + query);
        client.queryRows("SELECT pg_advisory_xact_lock(1); ALTER TABLE coupons ADD code int");

        assertThat(otherClient.query("SELECT pg_advisory_xact_lock(1); " + query))
                .contains("E:40001");
    }

    /** The notice keeps the transaction from running again, so its snapshot has to move. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            D:1     | 'coupons'        | ALTER TABLE coupons ADD code int
            D:1     | get_rate(false)  | CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate
            E:40001 | get_rate(true)   | CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate
            E:40001 | (TABLE fares)    | CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate
            E:40001 | (TABLE fares)    | CREATE VIEW tenant.fares AS SELECT 2 AS rate
            E:40001 | get_rate('true') | CREATE FUNCTION get_rate(text) RETURNS int RETURN 2
            E:40001 | round(7)         | CREATE FUNCTION round(int) RETURNS int RETURN 2
            E:40001 | NULL::coupons    | ALTER TABLE coupons ADD code int
            E:40001 | enum_last(NULL::state) | ALTER TYPE state ADD VALUE 'paid'
            """)
    void lockPassesOnlyAChangeOfUnusedObjects(String expected, String expression, String migration) throws IOException {
        client.queryRows("""
                CREATE SCHEMA tenant; CREATE TABLE coupons (id int); CREATE TYPE state AS ENUM ('new');
                CREATE VIEW rates AS SELECT 1 AS rate; CREATE VIEW fares AS SELECT rate FROM rates;
                CREATE FUNCTION get_rate(is_current bool) RETURNS int LANGUAGE plpgsql
                AS 'BEGIN IF is_current THEN RETURN (TABLE rates); END IF; RETURN 0; END'""");
        otherClient.queryRows("SET search_path = tenant, public");
        otherClient.queryRows("BEGIN; DO $$ BEGIN RAISE NOTICE '%', " + expression + "; END $$");
        client.queryRows("SELECT pg_advisory_xact_lock(1); " + migration);

        assertThat(otherClient.query("SELECT pg_advisory_xact_lock(1); SELECT 1"))
                .contains(expected);
    }

    @Test
    void updateOfNoRowBeforeAWaitIsCertified() throws IOException {
        client.queryRows(SALE);
        queryAfterWait("BEGIN; UPDATE seats SET sold = 6 WHERE sold = 5; SELECT pg_advisory_xact_lock(1)");

        assertThat(otherClient.query("COMMIT")).contains("E:40001");
    }

    @Test
    void restartHoldsNoEarlierLockWhileItWaits() throws IOException {
        createFunction("PERFORM pg_advisory_xact_lock(sold + 1) FROM seats");
        client.queryRows("SELECT pg_advisory_lock(6)");
        client.queryRows(SALE);
        startWaiter("SELECT get_sold(1)");
        client.queryRows("COMMIT; SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock_all()");

        assertThat(otherClient.readUntilReady()).contains("D:5");
    }

    @Test
    void restartedStatementMayNameChangedObjects() throws IOException {
        client.queryRows(SALE + "; ALTER TABLE seats ADD note text");

        assertThat(
                        queryAfterWait(
                                "BEGIN; SET CONSTRAINTS ALL DEFERRED; DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM note FROM seats; END $$"))
                .contains("C:DO");
    }

    @Test
    void restartRestoresCurrval() throws IOException {
        otherClient.queryRows("CREATE SEQUENCE tickets; SELECT nextval('tickets')");
        createFunction("PERFORM nextval('tickets') FROM seats WHERE sold = 0; PERFORM pg_advisory_xact_lock(key)");
        client.queryRows(SALE);

        assertThat(queryAfterWait("SELECT get_sold(1)")).contains("D:5");
        assertThat(otherClient.queryRows("SELECT currval('tickets')")).containsExactly("1");
    }

    @Test
    void holderWithAnOpenCursorReadsOnlyUnchangedRows() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(2, 1500), 0");
        otherClient.queryRows("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM seats; FETCH ids");
        client.queryRows(SALE + "; COMMIT");

        assertThat(otherClient.queryRows(
                        "SELECT pg_advisory_xact_lock(1); SELECT sold FROM seats WHERE id = 2; FETCH ids"))
                .containsExactly("", "0", "2");
        assertThat(otherClient.query("SELECT sold FROM seats WHERE id = 1")).contains("E:40001");
    }

    @Test
    void lockInAScanRestartsTheStatementWithoutRepeatingItsEffects() throws IOException {
        createFunction("RAISE NOTICE 'locking'; PERFORM pg_advisory_lock(key)");
        client.queryRows(SALE);
        List<String> response = queryAfterWait("SELECT get_sold(id) FROM seats");

        assertThat(response)
                .contains("D:5")
                .filteredOn(message -> message.startsWith("N"))
                .hasSize(1);
        assertThat(otherClient.queryRows("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"))
                .containsExactly("t|f");
    }

    @Test
    void restartReleasesALockThatItNoLongerNeeds() throws IOException {
        createFunction("PERFORM pg_advisory_lock(key)");
        client.queryRows(SALE);

        assertThat(queryAfterWait("SELECT get_sold(id) FROM seats WHERE sold = 0"))
                .contains("C:SELECT 0");
        assertThat(client.queryRows("SELECT pg_try_advisory_lock(1)")).containsExactly("t");
    }

    @Test
    void lockDoesNotMoveTheSnapshotUnderACandidateOfSkipLocked() throws IOException {
        client.queryRows(SALE);

        assertThat(
                        queryAfterWait(
                                "BEGIN; SELECT id FROM seats WHERE id = 1 AND sold = 0 AND pg_advisory_xact_lock(id)::text = '' FOR UPDATE SKIP LOCKED"))
                .contains("C:SELECT 0");
    }

    @ParameterizedTest
    @CsvSource({"1, E:40001", "2, D:1"})
    void lockDoesNotChangeTheResultOfAView(int lockId, String expected) throws IOException {
        client.queryRows("CREATE VIEW versions AS SELECT 1 AS number");
        otherClient.queryRows("BEGIN; TABLE versions");
        client.queryRows(SALE + "; CREATE OR REPLACE VIEW versions AS SELECT 2 AS number; COMMIT");

        assertThat(otherClient.query("SELECT pg_advisory_xact_lock(" + lockId + "); TABLE versions"))
                .contains(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SELECT set_config('lock_timeout', '1min', true); SELECT pg_advisory_lock(1); DROP SCHEMA sales; COMMIT",
                "DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); DROP SCHEMA sales; END $$"
            })
    void migrationSeesTheSchemaOfItsPredecessor(String migration) throws IOException {
        client.queryRows(SALE + "; CREATE SCHEMA sales");

        assertThat(queryAfterWait(migration)).noneMatch(message -> message.startsWith("E"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; SELECT pg_advisory_xact_lock(1); SELECT sold FROM seats", "SELECT get_sold(1)"})
    void retryDoesNotSeeItsFirstAttempt(String retry) throws IOException {
        createFunction("PERFORM pg_advisory_lock(key)");
        client.queryRows(SET_REQUEST_ID + SALE);

        assertThat(queryAfterWait(SET_REQUEST_ID + retry)).contains("E:OD001").doesNotContain("D:5");
        assertThat(client.queryRows("SELECT pg_advisory_lock(1)")).hasSize(1);
    }

    @Test
    void saleThatItsPredecessorEnablesUsesTheRequestId() throws IOException {
        createFunction(
                "PERFORM id FROM seats; PERFORM pg_advisory_xact_lock(key); UPDATE seats SET sold = 6 WHERE sold = 5");
        client.queryRows(SALE);

        assertThat(queryAfterWait(SET_REQUEST_ID + "SELECT get_sold(1)")).contains("D:6");
        assertThat(client.queryRows("SELECT ordo_resolve_request('sale')")).containsExactly("committed");
    }

    @Test
    void replayDoesNotWriteWithoutTheRequestId() throws IOException {
        createFunction("UPDATE seats SET sold = 6 WHERE sold = 5; PERFORM pg_advisory_xact_lock(key); RETURN 0");
        client.queryRows(SALE);

        assertThat(queryAfterWait(SET_REQUEST_ID + "SELECT get_sold(1)")).contains("D:0");
        assertThat(client.queryRows("SELECT sold, ordo_resolve_request('sale') FROM seats"))
                .containsExactly("6|committed");
    }
}
