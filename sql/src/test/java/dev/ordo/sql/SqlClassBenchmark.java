package dev.ordo.sql;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times one statement of each class over JDBC on two databases, alternately, and prints a Markdown table of the median
 * times. Arguments: the URL of Ordo, the URL of PostgreSQL, and the number of bookings to load into both.
 */
public final class SqlClassBenchmark {
    private static final int ROUND_COUNT = 5;
    private static final long ROUND_NANOS = 300_000_000;

    /** The pause after the load, in which compactions and checkpoints finish. */
    private static final long SETTLE_MILLIS = 20_000;

    private static final int LOAD_BATCH_SIZE = 20_000;

    private static final String SCHEMA = """
            DROP SCHEMA IF EXISTS timing CASCADE; CREATE SCHEMA timing; SET search_path = timing;
            CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL, region int, referrer int, profile jsonb);
            CREATE TABLE booking (id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customer ON DELETE CASCADE,
                price numeric(8, 2), created timestamptz, note text);
            CREATE INDEX ON booking (customer_id);
            CREATE TABLE event (id bigserial PRIMARY KEY, customer_id int REFERENCES customer);
            CREATE INDEX ON event (customer_id);
            CREATE TABLE counter (id int PRIMARY KEY, hits int);
            CREATE FUNCTION move(p_id int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN
                SELECT region INTO r FROM customer WHERE id = p_id;
                IF r >= 0 THEN UPDATE customer SET region = (r + 1) % 20 WHERE id = p_id; END IF; RETURN r; END $$;
            CREATE FUNCTION spin(n int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE s bigint := 0; BEGIN
                FOR i IN 1..n LOOP s := s + i % 7; END LOOP; RETURN s; END $$""";

    /** Each line has a name and a statement, in which every parameter is the same random customer id. */
    private static final String CLASSES = """
            point select: SELECT * FROM customer WHERE id = ?
            secondary index: SELECT * FROM booking WHERE customer_id = ? ORDER BY created
            range of 100 rows: SELECT * FROM booking WHERE id >= ? ORDER BY id LIMIT 100
            list of keys: SELECT * FROM booking WHERE id = ANY (ARRAY[?, ? + 7, ? + 19, ? + 31, ? + 43])
            index join: SELECT c.name, b.price FROM customer c LEFT JOIN booking b ON b.customer_id = c.id WHERE c.id = ?
            correlated subquery: SELECT (SELECT sum(price) FROM booking WHERE customer_id = c.id) FROM customer c WHERE id BETWEEN ? AND ? + 9
            recursive CTE: WITH RECURSIVE r AS (SELECT id, referrer FROM customer WHERE id = ? UNION ALL SELECT c.id, c.referrer FROM customer c JOIN r ON c.id = r.referrer) SELECT * FROM r
            jsonb access: SELECT profile -> 'tier' ->> 'name' FROM customer WHERE id = ?
            count of all rows: SELECT count(*) FROM booking
            filter on all rows: SELECT count(*) FROM booking WHERE note LIKE '%77%'
            GROUP BY on all rows: SELECT customer_id % 100, sum(price) FROM booking GROUP BY 1
            top 10 of all rows: SELECT * FROM booking ORDER BY price DESC, created LIMIT 10
            DISTINCT on all rows: SELECT count(DISTINCT price) FROM booking
            join of all rows by key: SELECT c.region, count(*) FROM booking b JOIN customer c ON c.id = b.customer_id GROUP BY 1
            join of all rows without index: SELECT count(*) FROM customer a JOIN customer b ON a.referrer + 1 = b.referrer
            NOT EXISTS on all rows: SELECT count(*) FROM customer c WHERE NOT EXISTS (SELECT FROM booking WHERE customer_id = c.id AND price > 90)
            EXCEPT on all rows: SELECT count(*) FROM (SELECT customer_id FROM booking EXCEPT SELECT referrer FROM customer) x
            window on all rows: SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY region ORDER BY name) n FROM customer) x
            update: UPDATE customer SET name = 'renamed' WHERE id = ?
            insert with serial and foreign key: INSERT INTO event (customer_id) VALUES (?)
            upsert: INSERT INTO counter VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET hits = counter.hits + 1
            UPDATE FROM: UPDATE booking b SET price = price + 1 FROM customer c WHERE c.id = b.customer_id AND c.id = ?
            data-modifying CTE: WITH gone AS (DELETE FROM event WHERE customer_id = ? RETURNING id) INSERT INTO event (customer_id) SELECT ? + 0 * count(*) FROM gone
            PL/pgSQL read and update: SELECT move(?)
            PL/pgSQL loop of 10,000: SELECT spin(10000)
            update of 500 rows: UPDATE booking SET price = price + 1 WHERE id >= ? AND id < ? + 500
            count of all rows, after the updates: SELECT count(*) FROM booking""";

    private SqlClassBenchmark() {}

    public static void main(String[] arguments) throws SQLException, InterruptedException {
        int bookingCount = Integer.parseInt(arguments[2]);
        int customerCount = bookingCount / 4;
        try (Connection ordo = DriverManager.getConnection(arguments[0]);
                Connection postgres = DriverManager.getConnection(arguments[1])) {
            load(ordo, customerCount, bookingCount);
            load(postgres, customerCount, bookingCount);
            Thread.sleep(SETTLE_MILLIS);
            System.out.println("| class | Ordo, µs | PostgreSQL, µs | ratio |\n| --- | ---: | ---: | ---: |");
            for (String line : CLASSES.lines().toList()) {
                List<String> parts = Splitter.on(": ").limit(2).splitToList(line);
                double[][] micros = new double[2][ROUND_COUNT];
                // The first two rounds warm up both sides and are overwritten.
                for (int round = -2; round < ROUND_COUNT; round++) {
                    micros[0][Math.max(round, 0)] = measure(ordo, parts.get(1), customerCount);
                    micros[1][Math.max(round, 0)] = measure(postgres, parts.get(1), customerCount);
                }
                Arrays.stream(micros).forEach(Arrays::sort);
                double ordoMicros = micros[0][ROUND_COUNT / 2];
                double postgresMicros = micros[1][ROUND_COUNT / 2];
                System.out.printf(
                        Locale.ROOT,
                        "| %s | %,.0f | %,.0f | %.1f |%n",
                        parts.get(0),
                        ordoMicros,
                        postgresMicros,
                        ordoMicros / postgresMicros);
            }
        }
    }

    private static void load(Connection connection, int customerCount, int bookingCount) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(SCHEMA);
            for (int first = 1; first <= bookingCount; first += LOAD_BATCH_SIZE) {
                statement.execute("""
                        INSERT INTO customer SELECT i, md5(i::text), i %% 20, i / 2, jsonb_build_object('tier', jsonb_build_object('name', 'gold'))
                        FROM generate_series(%d, %d) i""".formatted(first, Math.min(first + LOAD_BATCH_SIZE - 1, customerCount)));
            }
            for (int first = 1; first <= bookingCount; first += LOAD_BATCH_SIZE) {
                statement.execute(
                        """
                        INSERT INTO booking SELECT i, 1 + i::bigint * 7919 %% %d, i %% 9973 / 100.0, now() + i * interval '1 s', md5(i::text)
                        FROM generate_series(%d, %d) i""".formatted(customerCount, first, Math.min(first + LOAD_BATCH_SIZE - 1, bookingCount)));
            }
            statement.execute("VACUUM ANALYZE");
        }
    }

    /** Returns the mean time of one execution in a round, in microseconds. */
    private static double measure(Connection connection, String text, int customerCount) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            long parameterCount = text.chars().filter(c -> c == '?').count();
            long startNanos = System.nanoTime();
            int executionCount = 0;
            do {
                int customerId = ThreadLocalRandom.current().nextInt(customerCount) + 1;
                for (int i = 1; i <= parameterCount; i++) {
                    statement.setInt(i, customerId);
                }
                statement.execute();
                executionCount++;
            } while (System.nanoTime() - startNanos < ROUND_NANOS);
            return (System.nanoTime() - startNanos) / 1000.0 / executionCount;
        }
    }
}
