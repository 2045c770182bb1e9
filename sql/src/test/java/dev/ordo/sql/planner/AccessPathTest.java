package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.InMemoryTransaction;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.lock.RowLocker;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks how many rows statements process and what they add to the read and write sets. */
class AccessPathTest {
    private static final int ROW_COUNT = 2000;
    private static final TestDatabase DATABASE = new TestDatabase();

    @BeforeAll
    static void createTables() {
        DATABASE.executeScript("""
                CREATE TABLE customer (id int PRIMARY KEY, email text UNIQUE, name text, score int);
                CREATE INDEX ON customer (lower(name));
                CREATE TABLE booking (id int PRIMARY KEY, customer_id int REFERENCES customer, created int, price int, status text DEFAULT 'open');
                CREATE INDEX ON booking (status);
                CREATE INDEX ON booking (customer_id, created DESC);
                CREATE TABLE seat (trip int, number int, booking_id int, PRIMARY KEY (trip, number));
                CREATE INDEX ON seat (trip, number) WHERE booking_id IS NULL;
                CREATE TABLE heap (a int, b int);
                CREATE VIEW everything AS SELECT id, 'c' AS kind FROM customer UNION ALL SELECT id, 'b' FROM booking;
                INSERT INTO customer SELECT i, 'e' || i, 'Name' || i, i FROM generate_series(1, 2000) i;
                INSERT INTO booking SELECT i, 1 + i / 2, i, i FROM generate_series(1, 2000) i;
                INSERT INTO seat SELECT 1, i, CASE WHEN i < 1990 THEN i END FROM generate_series(1, 2000) i;
                INSERT INTO heap SELECT i, i % 3 FROM generate_series(1, 2000) i
                """);
    }

    @BeforeEach
    void begin() {
        DATABASE.execute("BEGIN");
    }

    @AfterEach
    void rollBack() {
        DATABASE.execute("ROLLBACK");
        DATABASE.setRowLocker(RowLocker.UNCONTENDED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT * FROM customer WHERE id = $1; 7
            SELECT * FROM customer WHERE id = ANY ($1); {7,9}
            SELECT * FROM customer WHERE email = $1 OR id = 9; e7
            SELECT * FROM customer WHERE email LIKE $1; e199%
            SELECT * FROM customer WHERE lower(name) = lower($1); NAME7
            SELECT * FROM customer WHERE ($1::int IS NULL OR id = $1) AND (NULL IS NULL OR score = 1); 7
            SELECT * FROM customer WHERE id > $1 ORDER BY id DESC LIMIT 3; 7
            SELECT * FROM seat WHERE (trip, number) > (1, $1) ORDER BY trip, number LIMIT 3; 1500
            SELECT * FROM seat WHERE trip = $1 AND booking_id IS NULL ORDER BY number LIMIT 1; 1
            SELECT * FROM booking WHERE customer_id = $1 ORDER BY created LIMIT 1; 7
            SELECT min(id), max(id) FROM booking WHERE id > $1; 7
            SELECT * FROM booking b JOIN customer c ON c.id = b.customer_id WHERE c.email = $1; e7
            SELECT * FROM customer c LEFT JOIN booking b ON c.id = b.customer_id WHERE b.id = $1; 7
            SELECT * FROM booking b LEFT JOIN customer c ON c.id = b.customer_id ORDER BY b.id LIMIT $1; 3
            SELECT * FROM customer c JOIN booking b ON c.id = b.customer_id ORDER BY c.id LIMIT $1; 3
            SELECT * FROM customer c JOIN (SELECT customer_id, sum(price) FROM booking GROUP BY 1) s ON s.customer_id = c.id WHERE c.id = $1; 7
            SELECT * FROM customer WHERE id = $1 AND id IN (SELECT customer_id FROM booking); 7
            SELECT * FROM customer WHERE id IN (SELECT customer_id FROM booking WHERE id = $1); 7
            SELECT * FROM customer c WHERE EXISTS (SELECT FROM booking WHERE id = $1 AND customer_id = c.id LIMIT 1); 7
            WITH c AS (SELECT * FROM customer) SELECT * FROM c WHERE id = $1; 7
            SELECT * FROM everything WHERE id = $1; 7
            SELECT c.*, count(b.id) FROM customer c LEFT JOIN booking b ON b.customer_id = c.id GROUP BY c.id ORDER BY c.id DESC LIMIT $1; 3
            SELECT DISTINCT c.* FROM customer c JOIN booking b ON b.customer_id = c.id ORDER BY c.id LIMIT $1; 3
            WITH n AS (SELECT id FROM booking WHERE id > $1 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE booking b SET price = 0 FROM n WHERE n.id = b.id; 7
            SELECT * FROM booking WHERE status = 'open' AND customer_id = $1; 7
            SELECT * FROM customer c JOIN booking b ON b.customer_id = c.id AND status = 'open' WHERE c.id IN ($1, 9); 7
            UPDATE customer c SET score = b.price FROM booking b WHERE b.customer_id = c.id AND b.id = $1; 7
            UPDATE customer SET score = v FROM unnest($1::int[]) v WHERE id = v; {7,9}
            UPDATE seat SET booking_id = 1 WHERE (trip, number) IN (SELECT trip, number FROM seat WHERE trip = $1 AND booking_id IS NULL LIMIT 2 FOR UPDATE SKIP LOCKED); 1
            DELETE FROM customer WHERE id = $1; 1500
            """)
    void selectiveStatementReadsFewRows(String statement, String parameter) {
        assertThat(DATABASE.execute(statement, parameter).tag()).doesNotEndWith(" 0");
        assertThat(DATABASE.getChargedRowCount()).isLessThan(40);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT count(*) FROM heap x JOIN heap y USING (a)
            SELECT count(*) FROM heap x FULL JOIN heap y ON x.a = y.a + 1
            SELECT count(*) FROM heap x, booking y, customer z WHERE x.a = y.price AND z.score = y.created
            SELECT count(*) FROM heap x WHERE NOT EXISTS (SELECT FROM heap y WHERE y.a = x.a + 1)
            SELECT count(*) FROM heap WHERE a NOT IN (SELECT a + 1 FROM heap)
            SELECT count(*) FROM heap WHERE a IN (SELECT max(a) FROM heap GROUP BY a / 2)
            SELECT count(*) FROM heap WHERE (a, b) NOT IN (SELECT a + 1, b FROM heap)
            SELECT count(*) FROM heap WHERE a = ANY (ARRAY(SELECT a FROM heap))
            SELECT sum((SELECT count(*) FROM heap y WHERE y.a = x.a)) FROM heap x
            SELECT count(*) FROM heap WHERE a > (SELECT avg(a) FROM heap)
            SELECT count(*) FROM heap x JOIN (SELECT b, count(*) FROM heap GROUP BY b) g USING (b)
            SELECT count(*) FROM heap x LEFT JOIN (SELECT trip, count(*) FROM seat GROUP BY trip) g ON g.trip = x.b
            SELECT count(*) FROM heap x LEFT JOIN LATERAL (SELECT * FROM heap y WHERE y.a = x.a ORDER BY b LIMIT 1) y ON true
            SELECT count(*) FROM heap x LEFT JOIN (heap y JOIN heap z USING (a)) USING (a)
            SELECT count(*) FROM heap x LEFT JOIN (heap y LEFT JOIN heap z USING (a)) USING (a)
            SELECT count(*) FROM heap x JOIN everything ON id = a
            DELETE FROM booking x USING booking y WHERE x.id < y.id AND x.price = y.price
            SELECT count(*) FROM booking x WHERE NOT EXISTS (SELECT FROM booking y WHERE x.id < y.id AND x.price = y.price)
            WITH m AS (SELECT max(a) v FROM heap) SELECT count(*) FROM heap x WHERE a < (SELECT v FROM m WHERE v > x.b)
            WITH RECURSIVE r AS (SELECT 1 n UNION ALL SELECT a + 1 FROM heap JOIN r ON a = n) SELECT count(*) FROM r
            SELECT max(s) FROM (SELECT sum(a) OVER (ORDER BY a) s FROM heap) w
            UPDATE heap SET b = y.b FROM heap y WHERE y.a = heap.a + 1
            """)
    void statementOnAllRowsTakesLinearWork(String statement) {
        DATABASE.execute(statement);
        assertThat(DATABASE.getChargedRowCount()).isBetween((long) ROW_COUNT, 15L * ROW_COUNT);
    }

    @Test
    void updateWritesOnlyTheIndexesWhoseColumnsChange() {
        DATABASE.execute("UPDATE customer SET score = 0, email = email, name = upper(name) WHERE id = 7");
        assertThat(describeWrites()).containsExactly("(id)=(7)");
        DATABASE.execute("UPDATE customer SET email = 'new' WHERE id = 8");
        assertThat(describeWrites()).containsExactly("(id)=(7)", "(id)=(8)", "(email)=(e8)", "(email)=(new)");
    }

    @Test
    void insertOfChildReadsOnlyTheExistenceOfItsParent() {
        DATABASE.execute("INSERT INTO booking VALUES (5000, 7)");
        assertThat(getDataReads()).hasSize(2).allMatch(InMemoryTransaction.Read::isExistenceOnly);
    }

    @Test
    void skipLockedRecordsOnlyTheClaimedRow() {
        setDecisions(RowLocker.Decision.SKIP, 1992);
        assertThat(claimSeats(1)).containsExactly("1993");
        assertThat(getDataReads().stream().map(read -> describeKey(read.start())))
                .containsExactly("(trip, number)=(1, 1993)");
    }

    @Test
    void deferredRowsAreClaimedOnlyIfTooFewOthersRemain() {
        setDecisions(RowLocker.Decision.DEFER, 1998);
        assertThat(claimSeats(1)).containsExactly("1999");
        assertThat(claimSeats(4)).containsExactly("1999", "2000", "1990", "1991");
    }

    @Test
    void literalSelectsPartialIndexThatNamesIt() {
        DATABASE.execute("CREATE INDEX ON booking (created) WHERE price = 77");
        assertThat(DATABASE.query("SELECT id FROM booking WHERE price = 77")).containsExactly("77");
        assertThat(DATABASE.getChargedRowCount()).isLessThan(5);
        assertThat(DATABASE.query("SELECT id FROM booking WHERE price = 78")).containsExactly("78");
    }

    @Test
    void explainNamesTheIndex() {
        assertThat(DATABASE.query("EXPLAIN SELECT name FROM customer WHERE email = 'e7' AND score > 1"))
                .containsExactly(
                        "Index Scan using customer_email_key on customer",
                        "  Index Cond: (customer.email = 'e7')",
                        "  Filter: (customer.score > 1)");
    }

    /** Answers the claims of the seats up to lastNumber with result. */
    private static void setDecisions(RowLocker.Decision result, int lastNumber) {
        DATABASE.setRowLocker(() -> (locks, allowDeferral) -> allowDeferral
                        && describeKey(locks.getFirst().key()).compareTo("(trip, number)=(1, " + lastNumber + ")") <= 0
                ? result
                : RowLocker.Decision.TAKE);
    }

    private static List<String> claimSeats(int seatCount) {
        return DATABASE.query("SELECT number FROM seat WHERE trip = 1 AND booking_id IS NULL ORDER BY number LIMIT "
                + seatCount + " FOR UPDATE SKIP LOCKED");
    }

    private static List<InMemoryTransaction.Read> getDataReads() {
        return DATABASE.getTransaction().getReads().stream()
                .filter(read -> !CatalogKeys.isVersionKey(read.start()))
                .toList();
    }

    private static List<String> describeWrites() {
        return DATABASE.getTransaction().getWrittenKeys().stream()
                .map(AccessPathTest::describeKey)
                .toList();
    }

    private static String describeKey(byte[] key) {
        return DATABASE.getEngine()
                .describeKey(key, DATABASE.getTransaction(), DATABASE)
                .keyText();
    }
}
