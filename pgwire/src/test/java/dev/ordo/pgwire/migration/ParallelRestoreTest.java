package dev.ordo.pgwire.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements that the jobs of {@code pg_restore --jobs} send at the same time. */
class ParallelRestoreTest extends ServerFixture {
    @Test
    void loadSurvivesChangesToOtherTables() throws IOException {
        client.queryRows("CREATE TABLE a (n int); CREATE TABLE b (n serial)");
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY a");
        client.add('Q', "COPY a FROM STDIN").readUntil("G");
        client.add('d', (Object) "1\n2\n".getBytes(UTF_8)).add('c').readUntilReady();
        otherClient.queryRows("BEGIN; TRUNCATE TABLE ONLY b; INSERT INTO b VALUES (1); COMMIT");
        otherClient.queryRows("SELECT setval('b_n_seq', 1)");
        otherClient.queryRows("ALTER TABLE b ADD PRIMARY KEY (n)");

        assertThat(client.query("COMMIT")).startsWith("C:COMMIT");
        assertThat(client.queryRows("TABLE a")).containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource({
        "CREATE PUBLICATION changes, C:COMMIT, 3",
        "INSERT INTO a VALUES (7), E:40001, 7",
        "ALTER TABLE a ADD CHECK (n > 1), E:40001, NULL"
    })
    void loadIsRepeatedUnlessItsTableHasChanged(String change, String expectedOutcome, String expectedSum)
            throws IOException {
        client.queryRows("CREATE TABLE a (n int)");
        client.queryRows("BEGIN; TRUNCATE TABLE ONLY a");
        client.add('Q', "COPY a FROM STDIN").copyData("1\n2\n").add('c').readUntilReady();
        otherClient.queryRows(change);

        assertThat(client.query("COMMIT")).startsWith(expectedOutcome);
        assertThat(client.queryRows("SELECT sum(n) FROM a")).containsExactly(expectedSum);
    }

    /** pg_dump copies these dependencies into its archive, and they alone order the jobs. */
    @Test
    void membersDependOnTheirTables() throws IOException {
        client.queryRows("""
        CREATE TABLE tickets (seat_id int REFERENCES seats); CREATE INDEX ON tickets (seat_id);
        ALTER TABLE tickets ADD CHECK (seat_id > 0) NOT VALID; CREATE PUBLICATION changes FOR TABLE tickets;
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION skip_row()""");

        assertThat(client.queryRows(
                        "SELECT classid::regclass, refclassid::regclass, refobjid::regclass, deptype FROM pg_depend"))
                .contains(
                        "pg_class|pg_class|tickets|a",
                        "pg_constraint|pg_class|tickets|a",
                        "pg_trigger|pg_class|tickets|a",
                        "pg_publication_rel|pg_class|tickets|a",
                        "pg_publication_rel|pg_publication|%s|a"
                                .formatted(client.queryRows("SELECT oid FROM pg_publication")
                                        .getFirst()),
                        "pg_constraint|pg_class|seats|a",
                        "pg_constraint|pg_class|seats_pkey|n",
                        "pg_class|pg_constraint|seats_pkey|i");
    }

    @Test
    void secondIndexBuildOfATableWaitsForTheFirst() throws IOException {
        otherClient.queryRows("SCHEMA CHANGE START ONLINE CREATE INDEX ON seats (sold)");

        assertThat(client.query("ALTER TABLE seats ADD note text")).contains("E:55006");
        client.queryRows("SET lock_timeout = 200");
        assertThat(client.query("ALTER TABLE seats ADD UNIQUE (sold)")).contains("E:55P03");
        client.queryRows("RESET lock_timeout");

        client.add('Q', "ALTER TABLE seats ADD UNIQUE (sold)").send();
        await().until(() -> !otherClient
                .queryRows("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'ALTER%'")
                .isEmpty());
        String changeId =
                otherClient.queryRows("SELECT id FROM ordo_schema_changes").getFirst();
        otherClient.queryRows("SCHEMA CHANGE STEP " + changeId + " ROWS 10");
        otherClient.queryRows("SCHEMA CHANGE FINISH " + changeId);

        assertThat(client.readUntilReady()).containsExactly("C:ALTER TABLE", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM pg_index WHERE indisvalid"))
                .containsExactly("3");
    }

    /** Only an online change waits for another, and so times out. r2dbc-postgresql sends Close before Sync. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 6, 7})
    void indexBuildIsOnlineIfClosePrecedesSync(int lateByteCount) throws IOException {
        otherClient.queryRows("SCHEMA CHANGE START ONLINE CREATE INDEX ON seats (sold)");
        client.queryRows("SET lock_timeout = 1");
        byte[] request = client.pipeline("CREATE INDEX ON seats (id, sold)")
                .add('C', 'P', "")
                .takeOutput();

        client.socket.getOutputStream().write(request, 0, request.length - lateByteCount);
        otherClient.queryRows("SELECT 1");
        client.socket.getOutputStream().write(request, request.length - lateByteCount, lateByteCount);

        assertThat(client.sync()).containsExactly("1", "2", "E:55P03", "Z:I");
    }

    @Test
    void concurrentSetvalCallsAllCommit() throws Exception {
        List<Future<List<String>>> results = new ArrayList<>();
        for (int job = 0; job < 16; job++) {
            client.queryRows("CREATE SEQUENCE s" + job);
        }
        try (ExecutorService jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int job = 0; job < 16; job++) {
                String name = "s" + job;
                results.add(jobs.submit(() -> {
                    try (WireClient jobClient = server.connect()) {
                        for (int value = 1; value <= 5; value++) {
                            jobClient.queryRows("SELECT setval('" + name + "', " + value + ")");
                        }
                        return jobClient.queryRows("SELECT last_value FROM " + name);
                    }
                }));
            }
        }

        for (Future<List<String>> result : results) {
            assertThat(result.get()).containsExactly("5");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT SELECT, INSERT ON seats TO %s",
                "GRANT SELECT ON seats TO %1$s; GRANT INSERT ON seats TO %1$s"
            })
    void concurrentGrantsAllCommit(String script) throws Exception {
        int jobCount = 24;
        int roleCount = 5 * jobCount;
        for (int role = 0; role < roleCount; role++) {
            client.queryRows("CREATE ROLE r" + role);
        }
        List<Future<?>> results = new ArrayList<>();
        CyclicBarrier start = new CyclicBarrier(jobCount);
        try (ExecutorService jobs = Executors.newCachedThreadPool()) {
            for (int job = 0; job < jobCount; job++) {
                int firstRole = job;
                WireClient jobClient = server.connect();
                results.add(jobs.submit(() -> {
                    try (jobClient) {
                        start.await();
                        for (int role = firstRole; role < roleCount; role += jobCount) {
                            jobClient.queryRows(script.formatted("r" + role));
                        }
                        return null;
                    }
                }));
            }
        }

        for (Future<?> result : results) {
            result.get();
        }
        assertThat(
                        client.queryRows(
                                "SELECT count(*) FROM pg_roles WHERE rolname LIKE 'r%' AND has_table_privilege(rolname, 'seats', 'SELECT') AND has_table_privilege(rolname, 'seats', 'INSERT')"))
                .containsExactly(Integer.toString(roleCount));
    }

    /** The first attempt waits for the conflicting DDL, and any attempt that sees it sleeps. */
    @Test
    void repeatedScriptObeysStatementTimeout() throws IOException {
        client.queryRows("""
                CREATE FUNCTION await_conflict() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
                    PERFORM pg_sleep(30) FROM pg_roles WHERE rolname = 'winner';
                    WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE query = 'SELECT 7') LOOP PERFORM pg_sleep(0.01); END LOOP;
                    RETURN 0;
                END $$;
                SET statement_timeout = 2000""");
        client.add('Q', "ALTER TABLE seats ADD coach int DEFAULT await_conflict(); CREATE ROLE loser")
                .send();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !otherClient
                        .queryRows("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'ALTER%'")
                        .isEmpty());

        otherClient.queryRows("CREATE ROLE winner");
        otherClient.queryRows("SELECT 7");

        assertThat(client.readUntilReady()).contains("E:57014");
    }
}
