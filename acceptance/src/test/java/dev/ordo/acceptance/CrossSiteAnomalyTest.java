package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import dev.ordo.bench.Parallel;
import dev.ordo.recovery.verification.VerificationReport;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two clients race at two sites. The delay between the sites keeps either from seeing the other's commit in time. */
class CrossSiteAnomalyTest {
    private static final String SUCCESS = "00000";
    private static final String SERIALIZATION_FAILURE = "40001";
    private static final int ROUND_COUNT = 8;

    private static TestCluster sites;

    private Connection left;
    private Connection right;
    private Connection observer;

    @BeforeAll
    static void startSites() throws Exception {
        sites = TestCluster.startWithDelays(3);
    }

    @AfterAll
    static void stopSites() {
        sites.close();
    }

    @BeforeEach
    void connect() throws Exception {
        left = sites.connect(2, "left");
        right = sites.connect(3, "right");
        observer = sites.connect(1, "observer");
        execute(observer, "SET ordo.read_mode = 'strict'");
    }

    @AfterEach
    void disconnect() throws SQLException {
        left.close();
        right.close();
        observer.close();
    }

    @Test
    void sellsSeatOnceInAutocommit() throws Exception {
        setUp("CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats SELECT generate_series(1, 100)");
        for (int seat = 1; seat <= ROUND_COUNT; seat++) {
            String sql = "UPDATE seats SET buyer = '%s' WHERE id = " + seat + " AND buyer IS NULL";
            List<Integer> rowCounts =
                    race(() -> execute(left, sql.formatted("left")), () -> execute(right, sql.formatted("right")));
            assertThat(rowCounts).containsExactlyInAnyOrder(0, 1);
            assertThat(query(observer, "SELECT buyer FROM seats WHERE id = " + seat))
                    .isEqualTo(rowCounts.getFirst() == 1 ? "left" : "right");
        }
    }

    @Test
    void lockedSeatIsRefusedAtAnotherSite() throws Exception {
        setUp("CREATE TABLE cabins (id int PRIMARY KEY, buyer text); INSERT INTO cabins VALUES (1, NULL)");
        String lock = "BEGIN; SELECT id FROM cabins WHERE buyer IS NULL FOR UPDATE";
        execute(left, lock);
        assertThat(tryExecute(right, lock)).isEqualTo(SERIALIZATION_FAILURE);
        execute(right, "ROLLBACK");
        assertThat(tryExecute(left, "UPDATE cabins SET buyer = 'left'; COMMIT")).isEqualTo(SUCCESS);
    }

    @Test
    void sellsSeatOnceAfterBothClientsSawItFree() throws Exception {
        setUp("CREATE TABLE berths (id int PRIMARY KEY, buyer text); INSERT INTO berths VALUES (1, NULL)");
        execute(left, "SET ordo.row_locks = off");
        execute(right, "SET ordo.row_locks = off");
        String winner = commitExactlyOne(
                "SELECT id FROM berths WHERE id = 1 AND buyer IS NULL FOR UPDATE",
                "1",
                "UPDATE berths SET buyer = 'left' WHERE id = 1",
                "UPDATE berths SET buyer = 'right' WHERE id = 1");
        assertThat(query(observer, "SELECT buyer FROM berths")).isEqualTo(winner);
    }

    @Test
    void preventsWriteSkew() throws Exception {
        setUp(
                "CREATE TABLE drivers (id int PRIMARY KEY, on_duty bool); INSERT INTO drivers VALUES (1, true), (2, true)");
        String count = "SELECT count(*) FROM drivers WHERE on_duty";
        commitExactlyOne(
                count, "2", "UPDATE drivers SET on_duty = false WHERE id = 1", "DELETE FROM drivers WHERE id = 2");
        assertThat(query(observer, count)).isEqualTo("1");
    }

    @Test
    void preventsPhantomInIndexRange() throws Exception {
        setUp(
                "CREATE TABLE stops (id int PRIMARY KEY, platform int, minute int); CREATE INDEX ON stops (platform, minute)");
        String count = "SELECT count(*) FROM stops WHERE platform = 4 AND minute BETWEEN 10 AND 20";
        commitExactlyOne(count, "0", "INSERT INTO stops VALUES (1, 4, 12)", "INSERT INTO stops VALUES (2, 4, 18)");
        assertThat(query(observer, count)).isEqualTo("1");
    }

    @Test
    void preventsPhantomInAutocommit() throws Exception {
        setUp("CREATE TABLE slots (id int PRIMARY KEY, track int)");
        for (int track = 1; track <= ROUND_COUNT; track++) {
            String sql = "INSERT INTO slots SELECT %d, " + track
                    + " WHERE NOT EXISTS (SELECT 1 FROM slots WHERE track = " + track + ")";
            int id = 2 * track;
            assertThat(race(() -> execute(left, sql.formatted(id)), () -> execute(right, sql.formatted(id + 1))))
                    .containsExactlyInAnyOrder(0, 1);
        }
        assertThat(query(observer, "SELECT count(*) FROM slots")).isEqualTo(String.valueOf(ROUND_COUNT));
    }

    @Test
    void keepsUniqueAndForeignKeys() throws Exception {
        setUp("CREATE TABLE trains (id int PRIMARY KEY, name text UNIQUE); INSERT INTO trains VALUES (1, 'first');"
                + "CREATE TABLE cars (id int PRIMARY KEY, train_id int REFERENCES trains)");
        assertExactlyOneSucceeds(
                "INSERT INTO trains VALUES (2, 'same')", "INSERT INTO trains VALUES (3, 'same')", "23505");
        assertExactlyOneSucceeds("DELETE FROM trains WHERE id = 1", "INSERT INTO cars VALUES (1, 1)", "23503");
    }

    @Test
    void refusesEitherNewConstraintOrRowThatViolatesIt() throws Exception {
        setUp("CREATE TABLE zones (id int PRIMARY KEY); INSERT INTO zones VALUES (1)");
        int index = 0;
        for (String constraint : List.of("CHECK (zone > 0)", "UNIQUE (price)", "FOREIGN KEY (zone) REFERENCES zones")) {
            // Either statement goes to the site that is nearer to the sequencer.
            for (boolean isConstraintLeft : List.of(true, false)) {
                String table = "fares_" + index++;
                setUp("CREATE TABLE %1$s (id int PRIMARY KEY, zone int, price int); INSERT INTO %1$s VALUES (1, 1, 5)"
                        .formatted(table));
                String alter = "ALTER TABLE %s ADD %s".formatted(table, constraint);
                String insert = "INSERT INTO %s VALUES (2, -1, 5)".formatted(table);
                assertExactlyOneSucceeds(
                        isConstraintLeft ? alter : insert,
                        isConstraintLeft ? insert : alter,
                        "23514",
                        "23505",
                        "23503");
            }
        }
    }

    @Test
    void createsTableOnceAndKeepsSitesEqual() throws Exception {
        assertExactlyOneSucceeds("CREATE TABLE depots (id int)", "CREATE TABLE depots (name text)", "42P07");
        var report = new ObjectMapper().readValue(query(observer, "SELECT ordo_verify()"), VerificationReport.class);
        assertThat(report.sites()).hasSize(3).allMatch(site -> site.verdict() == VerificationReport.Verdict.MATCH);
    }

    @Test
    void replansPreparedStatementAfterMigrationAtAnotherSite() throws Exception {
        setUp("CREATE TABLE tickets (id int PRIMARY KEY, code text)");
        try (var insert = left.prepareStatement("INSERT INTO tickets (id, code) VALUES (?, 'a')")) {
            insert.setInt(1, 1);
            insert.executeUpdate();
            execute(
                    right,
                    "ALTER TABLE tickets ADD COLUMN class int NOT NULL DEFAULT 2; CREATE INDEX ON tickets (code)");
            insert.setInt(1, 2);
            insert.executeUpdate();
            assertThat(query(observer, "SELECT sum(class) FROM tickets WHERE code = 'a'"))
                    .isEqualTo("4");
            execute(right, "ALTER TABLE tickets DROP COLUMN code");
            insert.setInt(1, 3);
            assertThatThrownBy(insert::executeUpdate)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            exception -> assertThat(exception.getSQLState()).isIn("42703", SERIALIZATION_FAILURE));
        }
    }

    /** The query waits in the paused site's socket, and the site stays cut off, so it cannot learn the new value. */
    @Test
    void refusesReadOnResumingWithExpiredLease() throws Exception {
        setUp("CREATE TABLE signals (aspect text); INSERT INTO signals VALUES ('green')");
        assertThat(query(right, "SELECT aspect FROM signals")).isEqualTo("green");
        var cluster = sites.getCluster();
        var read = new FutureTask<>(() -> tryExecute(right, "SELECT aspect FROM signals"));
        cluster.pauseSite(3);
        try {
            cluster.getNetwork().partition(List.of(Set.of(1, 2), Set.of(3)), false);
            Thread.ofVirtual().start(read);
            Thread.sleep(Duration.ofSeconds(2));
        } finally {
            cluster.resumeSite(3);
        }
        try {
            assertThat(read.get()).isEqualTo("57P03");
        } finally {
            cluster.getNetwork().heal();
            cluster.waitUntilActive(3);
        }
    }

    /** Runs {@code sql}, and returns when both racing clients see its effect. */
    private void setUp(String sql) throws SQLException {
        execute(observer, sql);
        String seqno = query(observer, "SHOW ordo.seqno");
        for (Connection connection : List.of(left, right)) {
            execute(connection, "SET ordo.min_seqno = " + seqno);
            query(connection, "SELECT count(*) FROM pg_class");
        }
    }

    /** Both clients read the same answer, write, and commit at once. Returns the name of the one that succeeds. */
    private String commitExactlyOne(String read, String expectedAnswer, String leftWrite, String rightWrite)
            throws Exception {
        for (Connection connection : List.of(left, right)) {
            execute(connection, "BEGIN");
            assertThat(query(connection, read)).isEqualTo(expectedAnswer);
        }
        execute(left, leftWrite);
        execute(right, rightWrite);
        List<String> sqlStates = race(() -> tryExecute(left, "COMMIT"), () -> tryExecute(right, "COMMIT"));
        assertThat(sqlStates).containsExactlyInAnyOrder(SUCCESS, SERIALIZATION_FAILURE);
        return sqlStates.getFirst().equals(SUCCESS) ? "left" : "right";
    }

    private void assertExactlyOneSucceeds(String leftSql, String rightSql, String... errorStates) throws Exception {
        List<String> sqlStates = race(() -> tryExecute(left, leftSql), () -> tryExecute(right, rightSql));
        var expectedStates = new ArrayList<>(List.of(SUCCESS, SERIALIZATION_FAILURE));
        expectedStates.addAll(List.of(errorStates));
        assertThat(sqlStates)
                .as("%s | %s", leftSql, rightSql)
                .containsOnlyOnce(SUCCESS)
                .isSubsetOf(expectedStates);
    }

    private static <T> List<T> race(Callable<T> first, Callable<T> second) throws Exception {
        var barrier = new CyclicBarrier(2);
        var tasks = new ArrayList<Callable<T>>();
        for (Callable<T> task : List.of(first, second)) {
            tasks.add(() -> {
                barrier.await();
                return task.call();
            });
        }
        return Parallel.callAll(2, tasks);
    }

    private static String tryExecute(Connection connection, String sql) {
        try {
            execute(connection, sql);
            return SUCCESS;
        } catch (SQLException exception) {
            return exception.getSQLState();
        }
    }

    private static int execute(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getUpdateCount();
        }
    }

    private static String query(Connection connection, String sql) throws SQLException {
        return Iterables.getOnlyElement(Jdbc.execute(connection, sql));
    }
}
