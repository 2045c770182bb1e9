package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that start over with a plan from statistics. */
class ReplannedQueryTest {
    private static final String CYCLIC_JOIN = """
            SELECT count(*) FROM bookings b JOIN trips t ON t.id = b.trip_id JOIN customers c ON c.id = b.customer_id
            JOIN stations s ON s.id = t.origin_id WHERE c.region_id = s.region_id AND t.day = 1""";

    private static final TestDatabase DATABASE = new TestDatabase();

    @BeforeAll
    static void createTables() {
        DATABASE.executeScript("""
                CREATE TABLE stations (id int PRIMARY KEY, region_id int);
                CREATE TABLE trips (id int PRIMARY KEY, origin_id int, day int);
                CREATE TABLE customers (id int PRIMARY KEY, region_id int);
                CREATE TABLE bookings (id int PRIMARY KEY, customer_id int, trip_id int);
                INSERT INTO stations SELECT i, i % 3 FROM generate_series(0, 59) i;
                INSERT INTO trips SELECT i, i % 60, i / 30 FROM generate_series(0, 2000) i;
                INSERT INTO customers SELECT i, i % 3 FROM generate_series(0, 6000) i;
                INSERT INTO bookings SELECT i, nullif(i * 7919 % 7000, 5), i / 5 FROM generate_series(1, 10000) i;
                CREATE INDEX ON trips (day);
                CREATE INDEX ON bookings (customer_id);
                CREATE INDEX ON bookings (trip_id);
                CREATE INDEX ON customers (region_id);
                CREATE SEQUENCE numbers;
                CREATE FUNCTION announce(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''called''; RETURN n; END';
                CREATE VIEW locked_bookings AS SELECT * FROM bookings WHERE customer_id > 10 FOR UPDATE;
                CREATE TABLE secrets (id int PRIMARY KEY);
                INSERT INTO secrets VALUES (1);
                ALTER TABLE secrets ENABLE ROW LEVEL SECURITY""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CYCLIC_JOIN,
                "SELECT region_id, sum(b.id) FROM bookings b JOIN customers c ON c.id = b.customer_id GROUP BY 1 ORDER BY 1",
                "SELECT region_id, sum(b.id) FROM bookings b LEFT JOIN customers c ON c.id = b.customer_id GROUP BY 1 ORDER BY 1",
                "SELECT sum(b.id) FROM bookings b LEFT JOIN customers c ON c.id = b.customer_id",
                "SELECT sum(b.id) FROM bookings b LEFT JOIN customers c ON c.id = b.customer_id WHERE c.id IS NULL",
                "SELECT count(*) FROM customers c LEFT JOIN bookings b ON c.id = b.customer_id",
                "SELECT sum(trip_id) FROM bookings WHERE customer_id > 10"
            })
    void restartedQueryHasTheSameRows(String query) {
        DATABASE.setReplanningRowCount(Long.MAX_VALUE);
        List<String> expected = DATABASE.query(query);
        DATABASE.setReplanningRowCount(100);

        assertThat(DATABASE.query(query)).isEqualTo(expected);
        assertThat(DATABASE.query("EXPLAIN ANALYZE " + query)).contains("Planned again with statistics");
    }

    @Test
    void cyclicJoinDoesNotEnumerateTheCustomersOfEachRegion() {
        DATABASE.setReplanningRowCount(Long.MAX_VALUE);
        DATABASE.query(CYCLIC_JOIN);
        long sharedPlanRowCount = DATABASE.getChargedRowCount();
        DATABASE.setReplanningRowCount(1000);
        DATABASE.query(CYCLIC_JOIN);

        assertThat(DATABASE.getChargedRowCount()).isLessThan(sharedPlanRowCount / 4);
    }

    /** The adaptive shared plan is far better here than the one from statistics, which abandons a hash table of d for each row of e. */
    @Test
    void expensivePlanDoesNotReplaceOneThatEndsSoon() {
        TestDatabase database = new TestDatabase();
        database.executeScript("""
                CREATE TABLE f (id int PRIMARY KEY, a int, v int);
                CREATE TABLE d (id bigint UNIQUE DEFERRABLE, k int);
                CREATE TABLE e (id int, k int, v int, PRIMARY KEY (id, k));
                INSERT INTO f SELECT g, nullif(g % 3000, 7), g % 11 FROM generate_series(1, 25000) g;
                INSERT INTO d SELECT g, g % 40 FROM generate_series(1, 4000) g;
                INSERT INTO e SELECT g / 3, g % 3, g % 5 FROM generate_series(1, 12000) g;
                CREATE INDEX ON f (v, a)""");
        String query =
                "SELECT count(*), sum(f.v) FROM f LEFT JOIN d ON d.id = f.a / 2.0 LEFT JOIN e ON e.id = d.id AND e.k = f.v WHERE e.v < 5";
        List<String> expected = database.query(query);
        long sharedPlanRowCount = database.getChargedRowCount();
        database.setReplanningRowCount(10_000);

        assertThat(database.query(query)).isEqualTo(expected);
        assertThat(database.getChargedRowCount()).isLessThan(2 * sharedPlanRowCount);
    }

    /** As in TPC-H's query 21, the hash table runs a subquery for each of its rows, and the first plan only for the joined ones. */
    @Test
    void hashTableWithACostlyFilterReadsNoMoreRowsThanTheFirstPlan() {
        String query = """
                SELECT count(*) FROM trips t JOIN bookings b ON b.trip_id = t.id
                WHERE t.origin_id < 22 AND (SELECT count(*) FROM generate_series(1, 50 + b.id % 2)) > 50""";
        DATABASE.setReplanningRowCount(Long.MAX_VALUE);
        List<String> expected = DATABASE.query(query);
        long firstPlanRowCount = DATABASE.getChargedRowCount();
        DATABASE.setReplanningRowCount(1000);
        assertThat(DATABASE.query(query)).isEqualTo(expected);
        long rowCount = DATABASE.getChargedRowCount();

        ExpectedFailure.assertStillFails(
                "to be less than", () -> assertThat(rowCount).isLessThan(2 * firstPlanRowCount));
    }

    /** No estimate covers the subquery, so each plan is abandoned at least once. */
    @Test
    void queryThatExceedsItsEstimateStillEnds() {
        String query =
                "SELECT sum((SELECT count(*) FROM generate_series(1, 8 + trip_id % 2))) FROM bookings WHERE customer_id > 10";
        DATABASE.setReplanningRowCount(Long.MAX_VALUE);
        List<String> expected = DATABASE.query(query);
        long sharedPlanRowCount = DATABASE.getChargedRowCount();
        DATABASE.setReplanningRowCount(100);

        assertThat(DATABASE.query(query)).isEqualTo(expected);
        assertThat(DATABASE.getChargedRowCount()).isBetween(sharedPlanRowCount * 3 / 2, sharedPlanRowCount * 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(trip_id) FROM bookings WHERE customer_id > 6990",
                "SELECT sum(trip_id * random()) FROM bookings WHERE customer_id > 10",
                "SELECT sum(trip_id + nextval('numbers')) FROM bookings WHERE customer_id > 10",
                "SELECT sum(announce(trip_id)) FROM bookings WHERE customer_id > 10",
                "SELECT trip_id FROM bookings WHERE customer_id > 10 ORDER BY trip_id + 1 FOR UPDATE",
                "SELECT trip_id FROM bookings WHERE customer_id > 10 ORDER BY trip_id + 1 FOR SHARE",
                "SELECT sum(trip_id) FROM locked_bookings",
                "SELECT trip_id FROM bookings WHERE customer_id > 10 ORDER BY trip_id + 1 FOR UPDATE SKIP LOCKED",
                "SELECT sum(trip_id), (SELECT count(*) FROM secrets) FROM bookings WHERE customer_id > 10",
                "WITH gone AS (DELETE FROM trips WHERE id < 0) SELECT sum(trip_id) FROM bookings WHERE customer_id > 10",
                "SELECT trip_id FROM bookings WHERE customer_id > 10"
            })
    void queryKeepsItsPlanIfItIsShortOrHasEffectsOrPoliciesOrSentRows(String query) {
        DATABASE.setReplanningRowCount(100);

        assertThat(DATABASE.query("EXPLAIN ANALYZE " + query)).doesNotContain("Planned again with statistics");
    }
}
