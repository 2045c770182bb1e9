package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration conflicts with each concurrent change on which its checks and builds depend. */
class BuildDependenciesTest {
    private static final String TREE = """
            CREATE TABLE bookings (day int, region int, class int) PARTITION BY RANGE (day);
            CREATE TABLE bookings_other PARTITION OF bookings DEFAULT PARTITION BY LIST (region);
            CREATE TABLE bookings_50 PARTITION OF bookings FOR VALUES FROM (50) TO (60) PARTITION BY LIST (region);
            CREATE TABLE staged (day int, region int, class int) PARTITION BY LIST (region);
            CREATE TABLE staged_2 PARTITION OF staged FOR VALUES IN (2) PARTITION BY LIST (class);
            CREATE TABLE empty_import (day int, region int, class int);
            CREATE TABLE imported AS SELECT 25 AS day, 2 AS region, 1 AS class FROM generate_series(1, 1100);
            CREATE FUNCTION shift(n int) RETURNS int IMMUTABLE RETURN n;
            CREATE TABLE shifted (day int, region int, class int) PARTITION BY LIST (shift(day))""";

    private static final String ADD_TOP_PARTITION =
            "CREATE TABLE bookings_20 PARTITION OF bookings FOR VALUES FROM (20) TO (30)";

    private VirtualCluster cluster;
    private TestClient client;
    private TestClient other;

    private void createSchema(int clusterVersion, String statements) {
        cluster = new VirtualCluster(2, clusterVersion);
        client = cluster.connect(1);
        other = cluster.connect(2);
        executeAll(statements);
        client.commit();
        cluster.settle();
    }

    private void executeAll(String statements) {
        Arrays.stream(statements.split(";(?=\\s+(CREATE|INSERT|ALTER))")).forEach(client::execute);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE bookings_other ATTACH PARTITION imported FOR VALUES IN (2) |
            CREATE TABLE bookings_2 PARTITION OF bookings_other FOR VALUES IN (2); INSERT INTO bookings VALUES (25, 2, 1) |
            ALTER TABLE bookings_other ATTACH PARTITION empty_import DEFAULT; INSERT INTO empty_import VALUES (25, 2, 1) |
            CREATE TABLE staged_1 PARTITION OF staged_2 FOR VALUES IN (1); INSERT INTO staged_2 VALUES (25, 2, 1) \
                | ALTER TABLE bookings ATTACH PARTITION staged FOR VALUES FROM (0) TO (10)
            ALTER TABLE shifted ATTACH PARTITION imported FOR VALUES IN (25) \
                | CREATE OR REPLACE FUNCTION shift(n int) RETURNS int IMMUTABLE RETURN n + 1
            """)
    void changeOfBoundsConflictsWithOneThatCouldMoveItsRows(String block, String concurrentChange) {
        for (int clusterVersion : new int[] {5, ClusterVersion.SUPPORTED}) {
            createSchema(clusterVersion, TREE);
            executeAll(block);
            other.run(concurrentChange == null ? ADD_TOP_PARTITION : concurrentChange);

            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | shift_twice  | CREATE SCHEMA unrelated
            true  | shift_twice  | CREATE FUNCTION unrelated() RETURNS int RETURN 1
            false | shift_twice  | CREATE OR REPLACE FUNCTION shift(n int) RETURNS int IMMUTABLE RETURN n + 1
            false | shift_quoted | CREATE OR REPLACE FUNCTION shift(n int) RETURNS int IMMUTABLE RETURN n + 1
            false | shift_quoted | CREATE FUNCTION shift(n smallint) RETURNS int IMMUTABLE RETURN n + 1
            """)
    void buildDependsOnTheRoutinesThatItCanReach(boolean isCommitted, String function, String concurrentChange) {
        createSchema(ClusterVersion.SUPPORTED, TREE + """
                ; CREATE FUNCTION shift_twice(n int) RETURNS int IMMUTABLE RETURN shift(shift(n));
                CREATE FUNCTION quoted(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT shift(n::smallint)';
                CREATE FUNCTION shift_quoted(n int) RETURNS int IMMUTABLE RETURN quoted(n)""");
        client.execute("CREATE INDEX ON imported (%s(day))".formatted(function));
        other.run(concurrentChange);

        if (isCommitted) {
            assertThat(client.commit()).isPositive();
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE sales ADD CHECK (price >= 0)", "CREATE INDEX ON sales (price)"})
    void smallTableThatGetsANewParentConflictsWithARowOutsideItsBounds(String change) {
        createSchema(ClusterVersion.SUPPORTED, "CREATE TABLE sales AS SELECT 1 AS id, 0 AS price");
        executeAll(change + """
                ; CREATE TABLE all_sales (LIKE sales) PARTITION BY RANGE (id);
                ALTER TABLE all_sales ATTACH PARTITION sales FOR VALUES FROM (0) TO (100)""");
        other.run("INSERT INTO sales VALUES (100, 0)");
        cluster.settle();

        SqlException error = catchError(client::commit);
        assertThat(error.code()).isEqualTo("40001");
        assertThat(error).hasMessageContaining("concurrent update of public.sales");
    }

    @ParameterizedTest
    @CsvSource({"5, ''", "6, ''", "5, INITIALLY DEFERRED", "6, INITIALLY DEFERRED"})
    void deletionOfAParentConflictsWithTheDetachmentOfAChild(int clusterVersion, String deferral) {
        createSchema(clusterVersion, """
                CREATE TABLE trips (id int PRIMARY KEY);
                INSERT INTO trips VALUES (1), (2);
                CREATE TABLE tickets (trip_id int REFERENCES trips %s) PARTITION BY LIST (trip_id);
                CREATE TABLE tickets_1 PARTITION OF tickets FOR VALUES IN (1);
                CREATE TABLE tickets_2 PARTITION OF tickets FOR VALUES IN (2)""".formatted(deferral));
        client.execute("DELETE FROM trips WHERE id = 1");
        other.run("ALTER TABLE tickets DETACH PARTITION tickets_2");
        other.run("INSERT INTO tickets_2 VALUES (1)");
        cluster.runFor(Duration.ofMillis(200));
        client.execute("INSERT INTO trips VALUES (3)");

        assertThat(catchError(client::commit).code()).isIn("40001", "23503");
    }

    @Test
    void partitionBelowFixedBoundsCommitsBesideANewSiblingOfItsParent() {
        createSchema(ClusterVersion.SUPPORTED, TREE);
        executeAll(
                "CREATE TABLE bookings_2 PARTITION OF bookings_50 DEFAULT; INSERT INTO bookings_2 VALUES (55, 2, 1)");
        other.run(ADD_TOP_PARTITION);
        client.commit();

        assertThat(client.run("SELECT count(*) FROM bookings WHERE day = 55")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM trips WHERE id = 1",
                "UPDATE trips SET id = 2 WHERE id = 1",
                "DROP TABLE trips_old",
                "TRUNCATE trips_old",
                "ALTER TABLE trips DETACH PARTITION trips_old"
            })
    void foreignKeyToAChangedPartitionedTableConflictsWithANewChild(String removal) {
        createSchema(ClusterVersion.SUPPORTED, """
                CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE trips_old PARTITION OF trips FOR VALUES FROM (0) TO (100);
                CREATE TABLE trips_new PARTITION OF trips FOR VALUES FROM (100) TO (200);
                INSERT INTO trips VALUES (1), (101);
                CREATE TABLE tickets (id int PRIMARY KEY, trip_id int);
                INSERT INTO tickets VALUES (1, 101)""");
        client.execute(removal);
        client.execute("ALTER TABLE tickets ADD FOREIGN KEY (trip_id) REFERENCES trips");
        other.run("INSERT INTO tickets VALUES (2, 1)");

        assertThat(catchError(client::commit).code()).isIn("40001", "23503");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM stations WHERE code = 5", "UPDATE stations SET code = 99 WHERE code = 5"})
    void foreignKeyToANewKeyOfASmallTableConflictsWithAChangeOfAParent(String change) {
        createSchema(ClusterVersion.SUPPORTED, """
                CREATE TABLE stations AS SELECT generate_series(0, 19) AS code;
                CREATE TABLE tickets AS SELECT n % 20 AS station_code FROM generate_series(1, 1100) n""");
        client.execute("ALTER TABLE stations ADD UNIQUE (code)");
        client.execute("ALTER TABLE tickets ADD FOREIGN KEY (station_code) REFERENCES stations (code)");
        other.run(change);

        assertThat(catchError(client::commit).code()).isIn("40001", "23503");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            6 | UPDATE orders SET status = 1    | DROP TABLE tickets_2020 | true
            5 | UPDATE orders SET status = 1    | DROP TABLE tickets_2020 | false
            6 | UPDATE orders SET status = 1    | CREATE TABLE tickets_2028 PARTITION OF tickets FOR VALUES IN (2028) | true
            6 | DELETE FROM orders WHERE id = 2 \
                | CREATE TABLE tickets_2028 PARTITION OF tickets FOR VALUES IN (2028); INSERT INTO tickets VALUES (2028, 2) | false
            """)
    void changeOfAPartitionWithAForeignKeyAbortsOnlyTheWritersThatItAffects(
            int clusterVersion, String write, String concurrentChange, boolean commits) {
        createSchema(clusterVersion, """
                CREATE TABLE orders (id int PRIMARY KEY, status int);
                CREATE TABLE tickets (year int, order_id int REFERENCES orders DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (year);
                CREATE TABLE tickets_2020 PARTITION OF tickets FOR VALUES IN (2020);
                CREATE TABLE tickets_2027 PARTITION OF tickets FOR VALUES IN (2027);
                INSERT INTO orders VALUES (1, 0), (2, 0)""");
        client.execute(write);
        client.execute("INSERT INTO tickets VALUES (2027, 1)");
        Arrays.stream(concurrentChange.split(";")).forEach(other::execute);
        other.commit();

        if (commits) {
            assertThat(client.commit()).isPositive();
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewriteOfTheParentIsAConflictAndNoViolation(boolean precedesStatement) {
        createSchema(ClusterVersion.SUPPORTED, """
                CREATE TABLE seats (id int PRIMARY KEY, price int);
                INSERT INTO seats VALUES (1, 1);
                CREATE TABLE sales AS SELECT 1 AS seat FROM generate_series(1, 1100)""");
        Runnable rewrite = () -> {
            other.run("ALTER TABLE seats ALTER price TYPE numeric USING price + 0");
            other.run("INSERT INTO sales VALUES (1)");
        };
        Runnable statement = () -> client.execute("ALTER TABLE sales ADD FOREIGN KEY (seat) REFERENCES seats");
        client.execute("SELECT FROM seats WHERE id = 0");

        SqlException error = catchError(() -> {
            (precedesStatement ? rewrite : statement).run();
            (precedesStatement ? statement : rewrite).run();
            client.commit();
        });

        assertThat(error.code()).isEqualTo("40001");
    }
}
