package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest extends ServerFixture {
    @Test
    void acceptsTimeZoneAsInterval() throws IOException {
        String query = "; SELECT '2030-01-01 12:00Z'::timestamptz";
        assertThat(client.queryRows("SET TIME ZONE INTERVAL '-05:20' HOUR TO MINUTE" + query))
                .containsExactly("2030-01-01 06:40:00-05:20");
        assertThat(client.queryRows("SET TIME ZONE INTERVAL '+2' HOUR" + query))
                .containsExactly("2030-01-01 14:00:00+02");
        assertThat(client.query("SET TIME ZONE INTERVAL '2'")).contains("E:0A000");
    }

    @Test
    void changesAreReportedAndFollowTheirTransaction() throws IOException {
        assertThat(client.query("SET TIME ZONE 'europe/berlin'"))
                .containsExactly("C:SET", "S:TimeZone=Europe/Berlin", "Z:I");
        assertThat(client.queryRows("SELECT '2030-01-01 12:00Z'::timestamptz"))
                .containsExactly("2030-01-01 13:00:00+01");
        client.queryRows("BEGIN; SET statement_timeout = 90000; SET LOCAL statement_timeout = '2h'");
        assertThat(client.queryRows("SHOW statement_timeout; COMMIT; SHOW statement_timeout"))
                .containsExactly("2h", "90s");
        assertThat(client.queryRows("BEGIN; RESET ALL; ROLLBACK; SHOW statement_timeout"))
                .containsExactly("90s");
        assertThat(client.query("DISCARD ALL")).containsExactly("C:DISCARD ALL", "S:TimeZone=UTC", "Z:I");
    }

    @Test
    void startupOptionsAreWhatResetRestores() throws IOException {
        try (WireClient configured = server.openSocket()) {
            configured.logIn(
                    "ordo", TestServer.PASSWORD, Map.of("options", "-c ordo.read_mode=strict --ordo.client-id=a\\ b"));
            assertThat(configured.queryRows(
                            "SET ordo.read_mode = stale; RESET ALL; SHOW ordo.read_mode; SHOW ordo.client_id"))
                    .containsExactly("strict", "a b");
        }
    }

    @Test
    void invalidSettingsAreRefused() throws IOException {
        assertThat(client.query("SET ordo.readmode = strict")).startsWith("E:42704");
        assertThat(client.query("SET ordo.read_mode = fast")).startsWith("E:22023");
        assertThat(client.query("SET ordo.seqno = 1")).startsWith("E:55P02");
        assertThat(client.query("SET DateStyle = German")).startsWith("E:0A000");
        assertThat(client.query("SET statement_timeout = -1")).startsWith("E:22023");
    }

    @Test
    void formatsIntervalsInIso8601() throws IOException {
        String query = "SELECT interval '1 year 2 mon -3 days 04:05:06.7', interval '-0.5 s'::text, interval '0'";
        assertThat(client.queryRows(query)).containsExactly("1 year 2 mons -3 days +04:05:06.7|-00:00:00.5|00:00:00");
        assertThat(client.queryRows("SET intervalstyle = iso_8601; " + query))
                .containsExactly("P1Y2M-3DT4H5M6.7S|PT-0.5S|PT0S");
    }

    @Test
    void searchPathChangedInARoutineAppliesAtOnceAndFollowsItsBlock() throws IOException {
        client.queryRows("""
                CREATE SCHEMA tenant; CREATE TABLE tenant.t (id int); CREATE TABLE t (id int);
                CREATE FUNCTION enter_tenant() RETURNS text LANGUAGE sql AS $$ SELECT set_config('search_path', 'tenant', true) $$""");
        client.queryRows("""
                DO $$ BEGIN
                  BEGIN PERFORM enter_tenant(); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN INSERT INTO t VALUES (1); END;
                  PERFORM enter_tenant();
                  INSERT INTO t VALUES (2);
                  SET LOCAL search_path = public;
                  INSERT INTO t VALUES (3);
                END $$""");

        assertThat(client.queryRows("SELECT id FROM t ORDER BY id")).containsExactly("1", "3");
        assertThat(client.queryRows("TABLE tenant.t")).containsExactly("2");
    }

    @Test
    void constraintModesAreUndoneWithSavepointsAndRestartedStatements() throws IOException {
        client.queryRows(
                "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)");
        client.queryRows("""
                BEGIN; SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s;
                INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1); COMMIT""");
        client.queryRows("""
                CREATE PROCEDURE add_pair() LANGUAGE plpgsql AS $$ BEGIN
                  BEGIN SET CONSTRAINTS ALL IMMEDIATE; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END;
                  INSERT INTO child VALUES (2); INSERT INTO parent VALUES (2);
                  SET CONSTRAINTS ALL IMMEDIATE;
                  PERFORM current_setting('TimeZone'); -- Restarts the statement on a worker thread.
                END $$""");
        client.queryRows("CALL add_pair()");

        assertThat(client.queryRows("SELECT id FROM child ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void searchPathKeepsQuotedNames() throws IOException {
        client.queryRows(
                "CREATE SCHEMA \"A, b\"; CREATE TABLE \"A, b\".seats (other int); SET search_path = 'A, b', public");
        assertThat(client.query("SHOW search_path; TABLE seats")).contains("D:\"A, b\", public", "T:other");
    }

    @Test
    void requestIdAfterTheFirstWriteIsRefused() throws IOException {
        assertThat(client.query("DELETE FROM seats; SET ordo.request_id = 'late'"))
                .endsWith("E:25001", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM seats")).containsExactly("1");
    }

    @Test
    void seqnoCoversTheLastCommit() throws IOException {
        long before = Long.parseLong(client.queryRows("SHOW ordo.seqno").getFirst());
        client.queryRows("UPDATE seats SET sold = 7");
        String after = client.queryRows("SHOW ordo.seqno").getFirst();
        assertThat(Long.parseLong(after)).isGreaterThan(before);
        assertThat(otherClient.queryRows("SET ordo.min_seqno = " + after + "; SELECT sold FROM seats"))
                .containsExactly("7");
    }

    @Test
    void setRoleNeedsMembership() throws IOException {
        client.queryRows("CREATE USER clerk PASSWORD 'secret'");
        assertThat(client.query("SET ROLE clerk; TABLE seats")).contains("E:42501");
        try (WireClient clerk = server.openSocket()) {
            assertThat(clerk.logIn("clerk", "secret", Map.of())).contains("S:is_superuser=off", "Z:I");
            assertThat(clerk.query("SET ROLE ordo")).startsWith("E:42501");
            assertThat(clerk.query("SELECT set_config('role', 'ordo', false)")).contains("E:42501");
        }
        try (WireClient clerk = server.openSocket()) {
            assertThat(clerk.logIn("clerk", "secret", Map.of("role", "ordo"))).endsWith("E:42501", "EOF");
        }
    }
}
