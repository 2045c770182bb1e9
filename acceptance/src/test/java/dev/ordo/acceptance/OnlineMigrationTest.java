package dev.ordo.acceptance;

import static dev.ordo.acceptance.Jdbc.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes the schema of a table while all sites write to it. */
@Timeout(300)
class OnlineMigrationTest {
    private static final int ROW_COUNT = 30_000;
    private static final int BATCH_ROW_COUNT = 10_000;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startWithDelays(3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Creates a table that every site has, and returns a connection to site 1 that sees all commits. */
    private static Connection createTable(String table, int rowCount) throws Exception {
        Connection connection = connectStrictly(1);
        execute(connection, "CREATE TABLE " + table + " (id int PRIMARY KEY, code int, amount int)");
        for (int first = 1; first <= rowCount; first += BATCH_ROW_COUNT) {
            execute(
                    connection,
                    "INSERT INTO " + table + " SELECT n, n, 1 FROM generate_series(?, ?) n",
                    first,
                    first + BATCH_ROW_COUNT - 1);
        }
        for (int site : cluster.getCluster().getSiteIds()) {
            try (Connection other = connectStrictly(site)) {
                execute(other, "SELECT 1 FROM " + table + " LIMIT 1");
            }
        }
        return connection;
    }

    private static Connection connectStrictly(int site) throws Exception {
        Connection connection = cluster.connect(site, "migration-" + site);
        execute(connection, "SET ordo.read_mode = 'strict'");
        return connection;
    }

    private static List<String> listMembers(Connection connection, String table) throws SQLException {
        return execute(connection, """
                SELECT indexname::text FROM pg_indexes WHERE tablename = ?
                UNION SELECT conname FROM pg_constraint WHERE conrelid = to_regclass(?)
                UNION SELECT 'change' FROM ordo_schema_changes WHERE table_name = to_regclass(?)
                UNION SELECT 'change' FROM ordo_builds WHERE table_name = ?""", table, table, table, table);
    }

    private static void changeRandomRow(Connection connection, Random random) throws SQLException {
        int id = 1 + random.nextInt(random.nextInt(4) == 0 ? 3 : 2 * ROW_COUNT);
        switch (random.nextInt(4)) {
            case 0 -> execute(connection, "DELETE FROM indexed WHERE id = ?", id);
            case 1 -> execute(connection, "INSERT INTO indexed VALUES (?, ?, 1) ON CONFLICT DO NOTHING", id, id);
            case 2 -> execute(connection, "UPDATE indexed SET code = -code WHERE id = ?", id);
            default -> execute(connection, "UPDATE indexed SET amount = amount + 1 WHERE id = ?", id);
        }
    }

    @Test
    void buildsCompleteIndexesUnderLoad() throws Exception {
        try (Connection connection = createTable("indexed", ROW_COUNT)) {
            try (BackgroundClients clients = new BackgroundClients(cluster, 8, OnlineMigrationTest::changeRandomRow)) {
                clients.waitForOperations(50);
                execute(connection, "CREATE INDEX indexed_amount ON indexed (amount)");
                execute(connection, "ALTER TABLE indexed ADD COLUMN note text NOT NULL DEFAULT 'none'");
                execute(
                        connection,
                        "ALTER TABLE indexed ADD UNIQUE (code), ADD CHECK (amount > 0), ALTER amount SET NOT NULL");
                clients.waitForOperations(50);
            }
            assertThat(listMembers(connection, "indexed"))
                    .containsExactlyInAnyOrder(
                            "indexed_pkey", "indexed_amount", "indexed_code_key", "indexed_amount_check");
            for (String column : List.of("amount", "code")) {
                String indexQuery =
                        "SELECT id || ':' || %s FROM indexed WHERE %s BETWEEN -1000000 AND 1000000 ORDER BY %s"
                                .formatted(column, column, column);
                assertThat(execute(connection, "EXPLAIN " + indexQuery).toString())
                        .contains("indexed_" + column);
                assertThat(execute(connection, indexQuery).stream().sorted().toList())
                        .isEqualTo(execute(connection, "SELECT id || ':' || " + column + " FROM indexed").stream()
                                .sorted()
                                .toList());
            }
        }
    }

    /** Other sites insert violating rows, into the part of the table that the change covers first. */
    @Test
    void refusesViolatingWritesDuringValidation() throws Exception {
        String startedMembers =
                "SELECT conname::text FROM pg_constraint UNION SELECT unnest(object_names) FROM ordo_schema_changes";
        try (Connection connection = createTable("raced", ROW_COUNT)) {
            BackgroundClients.Operation insertViolation = (client, random) -> {
                try {
                    execute(
                            client,
                            "INSERT INTO raced SELECT ?, 1, 1 WHERE 'raced_code_key' IN (" + startedMembers + ")",
                            -1 - random.nextInt(1_000_000));
                    execute(
                            client,
                            "INSERT INTO raced SELECT ?, NULL, -1 WHERE 'raced_amount_check' IN (" + startedMembers
                                    + ")",
                            -1 - random.nextInt(1_000_000));
                } catch (SQLException e) {
                    if (!e.getSQLState().startsWith("23")) {
                        throw e;
                    }
                }
            };
            SQLException error;
            try (BackgroundClients clients = new BackgroundClients(cluster, 1, insertViolation)) {
                clients.waitForOperations(3);
                execute(connection, "ALTER TABLE raced ADD CHECK (amount > 0)");
                error = catchThrowableOfType(
                        SQLException.class, () -> execute(connection, "ALTER TABLE raced ADD UNIQUE (code)"));
            }
            assertThat(execute(connection, "SELECT id FROM raced WHERE amount < 0"))
                    .isEmpty();
            // A duplicate that precedes the backfill of its twin is accepted, and then fails the change.
            boolean hasDuplicate = execute(connection, "SELECT id FROM raced WHERE code + 0 = 1")
                            .size()
                    > 1;
            assertThat(error != null).isEqualTo(hasDuplicate);
            assertThat(listMembers(connection, "raced").contains("raced_code_key"))
                    .isEqualTo(!hasDuplicate);
        }
    }

    @Test
    void leavesNoTraceOfFailedChange() throws Exception {
        try (Connection connection = createTable("failing", ROW_COUNT)) {
            execute(connection, "UPDATE failing SET code = 1, amount = NULL WHERE id = ?", ROW_COUNT);
            execute(connection, "INSERT INTO failing VALUES (?, -1, 1)", ROW_COUNT + 1);

            assertThat(getErrorState(connection, "CREATE UNIQUE INDEX ON failing (code)"))
                    .isEqualTo("23505");
            assertThat(getErrorState(connection, "ALTER TABLE failing ALTER amount SET NOT NULL"))
                    .isEqualTo("23502");
            assertThat(getErrorState(connection, "ALTER TABLE failing ADD CHECK (code > 0)"))
                    .isEqualTo("23514");
            assertThat(getErrorState(connection, "ALTER TABLE failing ADD FOREIGN KEY (code) REFERENCES failing"))
                    .isEqualTo("23503");

            assertThat(listMembers(connection, "failing")).containsExactly("failing_pkey");
            execute(connection, "INSERT INTO failing VALUES (0, -1, NULL)");
        }
    }

    @Test
    void createsSameTableAtAllSitesAtOnce() throws Exception {
        List<Integer> sites = cluster.getCluster().getSiteIds();
        CyclicBarrier start = new CyclicBarrier(sites.size());
        List<Callable<List<String>>> tasks = sites.stream()
                .<Callable<List<String>>>map(site -> () -> {
                    try (Connection connection = connectStrictly(site)) {
                        execute(connection, "SELECT count(*) FROM pg_class");
                        start.await();
                        execute(connection, "CREATE TABLE IF NOT EXISTS shared (id int PRIMARY KEY)");
                        return listMembers(connection, "shared");
                    }
                })
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<List<String>> members : executor.invokeAll(tasks)) {
                assertThat(members.get()).containsExactly("shared_pkey");
            }
        }
    }

    private static String getErrorState(Connection connection, String sql) {
        return catchThrowableOfType(SQLException.class, () -> execute(connection, sql))
                .getSQLState();
    }

    @Test
    void leavesNoTraceWhenSiteDies() throws Exception {
        try (Connection connection = createTable("orphaned", 5 * ROW_COUNT);
                Connection dying = connectStrictly(3)) {
            FutureTask<String> build =
                    new FutureTask<>(() -> getErrorState(dying, "CREATE UNIQUE INDEX ON orphaned (code)"));
            Thread.ofPlatform().daemon().start(build);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> listMembers(connection, "orphaned").contains("change"));
            cluster.getCluster().killSite(3);
            try {
                assertThat(build.get()).startsWith("08");
                await().atMost(Duration.ofMinutes(2))
                        .ignoreExceptions()
                        .until(() -> listMembers(connection, "orphaned").equals(List.of("orphaned_pkey")));
                execute(connection, "INSERT INTO orphaned VALUES (0, 1, 1)");
            } finally {
                cluster.getCluster().restartSite(3);
                cluster.getCluster().waitUntilActive(3);
            }
        }
    }
}
