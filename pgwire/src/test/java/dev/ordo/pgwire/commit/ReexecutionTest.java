package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReexecutionTest extends ServerFixture {
    private static final String DENIED_QUERY = "SELECT initcap('outside the replayable subset')";
    private static final String CLAIM = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

    @ParameterizedTest
    @CsvSource({"other, C:COMMIT", "notes, E:40001"})
    void catalogReaderSurvivesOnlyDdlThatKeepsItsResult(String tableName, String expected) throws IOException {
        client.queryRows("BEGIN; SELECT relname FROM pg_class WHERE relname = 'notes'; UPDATE seats SET sold = 1");
        otherClient.queryRows("CREATE TABLE %s (id int)".formatted(tableName));
        assertThat(client.query("COMMIT")).contains(expected);
    }

    @Test
    void keepsSequenceAndRandomValues() throws IOException {
        client.queryRows("CREATE TABLE notes (id serial, token uuid DEFAULT gen_random_uuid())");
        List<String> rows = client.queryRows(
                "BEGIN; SELECT FROM pg_class WHERE relname = ''; INSERT INTO notes DEFAULT VALUES RETURNING *");
        otherClient.queryRows("CREATE INDEX ON notes (token)");
        assertThat(client.queryRows("COMMIT; SELECT * FROM notes WHERE id = lastval()"))
                .isEqualTo(rows);
    }

    /** Flyway polls for its lock, migrates on another connection, and then commits its history row. */
    @Test
    void refusedLockStaysRefused() throws IOException {
        String poll = "SELECT pg_try_advisory_xact_lock(7)";
        otherClient.queryRows("SELECT pg_advisory_lock(7)");
        assertThat(client.queryRows("BEGIN; " + poll)).containsExactly("f");
        otherClient.queryRows("SELECT pg_advisory_unlock(7)");
        await().atMost(Duration.ofMinutes(1)).until(() -> client.queryRows(poll), List.of("t")::equals);
        client.queryRows("SELECT relname FROM pg_class WHERE relname = 'seats'");
        otherClient.queryRows("CREATE TABLE notes (id int)");

        assertThat(client.query("INSERT INTO seats VALUES (2, 0); COMMIT")).endsWith("C:COMMIT", "Z:I");
    }

    /** Under {@code group=true}, Flyway writes the history rows of all pending migrations in one transaction. */
    @ParameterizedTest
    @CsvSource({"CREATE TABLE notes (id int), C:COMMIT", "'INSERT INTO seats VALUES (400, 1)', E:40001"})
    void catalogReaderWithManyStatementsSurvivesDdl(String statement, String expected) throws IOException {
        client.queryRows("BEGIN; SELECT relname FROM pg_class WHERE relname = 'seats'");
        for (int id = 2; id <= 500; id++) {
            client.queryRows("INSERT INTO seats VALUES (%d, 0)".formatted(id));
        }
        otherClient.queryRows(statement);

        assertThat(client.query("COMMIT")).contains(expected);
    }

    /** The session has its state at COMMIT by then, and not that of the statement. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "current_setting('app.tenant')",
                "(SELECT max(application_name) FROM pg_stat_activity)",
                "currval('tenants')",
                "lastval()"
            })
    void repeatedStatementDoesNotReadLaterSessionState(String expression) throws IOException {
        client.queryRows("""
                CREATE SEQUENCE tenants; CREATE TABLE audit (tenant text);
                CREATE FUNCTION book_seat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                    IF EXISTS (SELECT FROM seats WHERE id = 2) THEN INSERT INTO audit VALUES (%s);
                    ELSE INSERT INTO seats VALUES (2, 0); END IF; END $$""".formatted(expression));
        client.queryRows("SELECT nextval('tenants'); SET app.tenant = '1'; SET application_name = '1'");
        client.queryRows("BEGIN; SELECT FROM pg_class WHERE relname = ''");
        client.queryRows("SELECT book_seat()");
        client.queryRows("SET app.tenant = '2'; SET application_name = '2'; SELECT nextval('tenants')");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0); CREATE TABLE notes (id int)");

        assertThat(client.query("COMMIT")).contains("E:40001");
        assertThat(client.queryRows("TABLE audit")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ordo.request_id", "app.tenant"})
    void saleAfterSetConfigSurvivesANewIndex(String settingName) throws IOException {
        client.queryRows("BEGIN; SELECT set_config('%s', 'order-1', true)".formatted(settingName));
        client.queryRows("INSERT INTO seats VALUES (2, 7)");
        otherClient.queryRows("CREATE INDEX ON seats (sold)");

        assertThat(client.query("COMMIT")).contains("C:COMMIT");
        assertThat(client.queryRows("SELECT id FROM seats WHERE sold = 7")).containsExactly("2");
    }

    @Test
    void discardedReexecutionKeepsCurrval() throws IOException {
        createJobs();
        client.queryRows("BEGIN; " + DENIED_QUERY + "; INSERT INTO runs (job) VALUES (7)");
        client.queryRows(CLAIM);
        List<String> lastId = client.queryRows("INSERT INTO runs (job) VALUES (8) RETURNING id");
        otherClient.queryRows("INSERT INTO jobs VALUES (1); CREATE TABLE notes (id int)");

        assertThat(client.queryRows("COMMIT; SELECT lastval()")).isEqualTo(lastId);
    }

    @Test
    void workerCommitsAlthoughItsReexecutionFails() throws IOException {
        createJobs();
        String request =
                "BEGIN; SET LOCAL ordo.request_id = 'run-1'; %s; INSERT INTO runs (job) SELECT id FROM (%s) AS claimed RETURNING job"
                        .formatted(DENIED_QUERY, CLAIM);
        client.queryRows("INSERT INTO runs (job) VALUES (1)");
        client.queryRows(request);
        otherClient.queryRows("INSERT INTO jobs VALUES (1); CREATE TABLE notes (id int)");

        assertThat(client.query("COMMIT")).contains("C:COMMIT");
        assertThat(client.query(request)).contains("E:OD001");
        assertThat(client.lastReport.get('D')).contains("result=10");
    }

    @Test
    void discardedReexecutionLeavesNoDeferredCheck() throws IOException {
        createJobs();
        client.queryRows("ALTER TABLE runs ADD FOREIGN KEY (job) REFERENCES jobs DEFERRABLE INITIALLY DEFERRED");
        client.queryRows("BEGIN; " + DENIED_QUERY);
        client.queryRows("INSERT INTO runs (job) SELECT id FROM (%s) AS claimed RETURNING job".formatted(CLAIM));
        otherClient.queryRows("INSERT INTO jobs VALUES (1); CREATE TABLE notes (id int)");

        assertThat(client.queryRows("COMMIT; SELECT job FROM runs")).containsExactly("10");
    }

    @Test
    void loserOfAKeyGetsAUniqueViolationBesideDdl() throws IOException {
        client.queryRows("BEGIN; SELECT set_config('app.tenant', '1', true)");
        client.queryRows("INSERT INTO seats VALUES (2, 7)");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 8); CREATE TABLE notes (id int)");

        assertThat(client.query("COMMIT")).contains("E:23505");
    }

    @Test
    void repeatedStatementSendsNoNewNotice() throws IOException {
        client.queryRows("""
                CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$ DECLARE total int; BEGIN
                    UPDATE seats SET sold = sold + 1 RETURNING sold INTO total;
                    IF total > 5 THEN RAISE WARNING 'above the quota'; END IF; END $$""");
        client.queryRows("BEGIN; " + DENIED_QUERY);
        client.queryRows("SELECT sell_seat()");
        otherClient.queryRows("UPDATE seats SET sold = 10; CREATE TABLE notes (id int)");

        assertThat(client.query("COMMIT")).containsExactly("E:40001", "Z:I");
    }

    @Test
    void discardedReexecutionSendsNoNoticeAfterACatalogQuery() throws IOException {
        claimJobBeforeDdl("PERFORM to_regclass('jobs'); IF job_id = 1 THEN RAISE WARNING 'overdue'; END IF");

        assertThat(client.query("COMMIT")).containsExactly("E:40001", "Z:I");
    }

    @ParameterizedTest
    @CsvSource({
        "PERFORM pg_advisory_xact_lock(job_id), SELECT pg_advisory_lock(1)",
        "IF job_id = 1 THEN LOCK TABLE seats; END IF, BEGIN; LOCK TABLE seats"
    })
    void discardedReexecutionWaitsForNoNewLock(String action, String lockStatement) throws IOException {
        claimJobBeforeDdl(action);
        otherClient.queryRows(lockStatement);

        // A wait would last for 30 s.
        assertThat(assertTimeout(Duration.ofSeconds(20), () -> client.query("COMMIT")))
                .containsExactly("C:COMMIT", "Z:I");
        assertThat(client.queryRows("SELECT job FROM runs")).containsExactly("10");
    }

    /** The first execution runs action with job_id=10, and a re-execution with job_id=1. */
    private void claimJobBeforeDdl(String action) throws IOException {
        createJobs();
        client.queryRows("""
                CREATE FUNCTION claim_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job_id int; BEGIN
                    %s INTO job_id; %s; RETURN job_id; END $$""".formatted(CLAIM, action));
        client.queryRows("BEGIN; " + DENIED_QUERY);
        client.queryRows("SELECT claim_job()");
        client.queryRows("INSERT INTO runs (job) VALUES (10)");
        otherClient.queryRows("INSERT INTO jobs VALUES (1); CREATE TABLE notes (id int)");
    }

    private void createJobs() throws IOException {
        client.queryRows("""
                CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (10), (11);
                CREATE TABLE runs (id serial, job int UNIQUE)""");
    }
}
