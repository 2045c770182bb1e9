package dev.ordo.sql;

import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Times prepared statements of the rail workload in the SQL layer alone. Storage is a hash map that ignores writes, so
 * the figures are the cost that parsing, planning and execution add to a transaction.
 */
public final class StatementBenchmark {
    private static final int ROW_COUNT = 1000;
    private static final int ITERATION_COUNT = 1_000_000;

    private final TestDatabase database = new TestDatabase();
    private final Map<ByteBuffer, byte[]> entries = new HashMap<>();
    private final KeyValueTransaction transaction = new ForwardingTransaction(database.getTransaction()) {
        @Override
        public byte[] get(byte[] key) {
            return entries.get(ByteBuffer.wrap(key));
        }

        @Override
        public boolean exists(byte[] key) {
            return get(key) != null;
        }

        @Override
        public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
            return scanUnrecorded(start, end, reverse);
        }

        @Override
        public void put(byte[] key, byte[] value) {}
    };

    private StatementBenchmark() {
        database.setRowBudget(Long.MAX_VALUE);
        database.executeScript("""
                CREATE TABLE seat_inventory (inventory_id int PRIMARY KEY, trip_id int NOT NULL, fare_class text NOT NULL,
                    capacity int NOT NULL, sold int NOT NULL DEFAULT 0, CHECK (sold >= 0 AND sold <= capacity));
                CREATE TABLE seats (trip_id int, seat_no int, booking_id bigint, held_by bigint,
                    held_until_ms bigint NOT NULL DEFAULT 0, hold_count int NOT NULL DEFAULT 0, PRIMARY KEY (trip_id, seat_no));
                CREATE TABLE bookings (booking_id bigint PRIMARY KEY, customer_id bigint NOT NULL, trip_id int NOT NULL,
                    details text NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
                CREATE INDEX ON bookings (customer_id);
                INSERT INTO seat_inventory SELECT i, i, 'standard', 1000000 FROM generate_series(0, 1100) i;
                INSERT INTO seats SELECT 7, i FROM generate_series(0, 1100) i;
                CREATE FUNCTION sell(id int) RETURNS boolean LANGUAGE plpgsql AS $$
                DECLARE remaining int;
                BEGIN
                    SELECT capacity - sold INTO remaining FROM seat_inventory WHERE inventory_id = id;
                    IF remaining < 1 THEN RETURN false; END IF;
                    UPDATE seat_inventory SET sold = sold + 1 WHERE inventory_id = id;
                    RETURN true;
                END $$
                """);
        database.getTransaction().getEntries().forEach((key, value) -> entries.put(ByteBuffer.wrap(key), value));
    }

    public static void main(String[] arguments) {
        StatementBenchmark benchmark = new StatementBenchmark();
        String details = "x".repeat(200);
        for (int round = 0; round < 4; round++) {
            System.out.println("round " + round + ", ns per statement:");
            benchmark.measure("point select", 1, i -> "SELECT * FROM seats WHERE trip_id = $1 AND seat_no = $2", i ->
                    new Object[] {7L, (long) i});
            benchmark.measure(
                    "point update",
                    1,
                    i -> "UPDATE seat_inventory SET sold = sold + 1 WHERE inventory_id = $1 AND sold < capacity",
                    i -> new Object[] {(long) i});
            benchmark.measure("insert with an index", 1, i -> "INSERT INTO bookings VALUES ($1, $2, $3, $4)", i ->
                    new Object[] {(long) i, (long) i, 7L, details});
            benchmark.measure("PL/pgSQL sale", 2, i -> "SELECT sell($1)", i -> new Object[] {(long) i});
            benchmark.measure(
                    "50-row range",
                    20,
                    i -> "SELECT * FROM seats WHERE trip_id = 7 AND seat_no BETWEEN $1 AND $1 + 49",
                    i -> new Object[] {(long) i});
            int roundNumber = round;
            int[] counter = {0};
            benchmark.measure(
                    "point update with new text",
                    20,
                    i -> "UPDATE seat_inventory SET sold = sold + " + ++counter[0] + " WHERE inventory_id = "
                            + (i + roundNumber),
                    i -> new Object[0]);
            // A new comment gives a text and a template that no cache has.
            benchmark.measure(
                    "point select with a new plan",
                    20,
                    i -> "SELECT * FROM seats WHERE trip_id = $1 AND seat_no = $2 -- " + ++counter[0],
                    i -> new Object[] {7L, (long) i});
            benchmark.measure(
                    "point select of literals with a new plan",
                    20,
                    i -> "SELECT * FROM seats WHERE trip_id = 7 AND seat_no = 1 -- " + ++counter[0],
                    i -> new Object[0]);
            benchmark.measure(
                    "point update with a new plan",
                    20,
                    i -> "UPDATE seat_inventory SET sold = sold + 1 WHERE inventory_id = 1 AND sold < capacity -- "
                            + ++counter[0],
                    i -> new Object[0]);
            benchmark.measure(
                    "insert with a new plan",
                    20,
                    i -> "INSERT INTO bookings VALUES ($1, 1, 7, 'x') -- " + ++counter[0],
                    i -> new Object[] {(long) i});
        }
    }

    /** Includes the lookup in the plan cache, as a replay does. */
    private void measure(String name, int relativeCost, IntFunction<String> text, IntFunction<Object[]> parameters) {
        int iterationCount = ITERATION_COUNT / relativeCost;
        long rowCount = 0;
        long startNanos = System.nanoTime();
        for (int i = 0; i < iterationCount; i++) {
            PreparedSql statement =
                    database.getEngine().prepare(text.apply(i % ROW_COUNT), List.of(), transaction, database);
            try (StatementResult result = statement.execute(parameters.apply(i % ROW_COUNT), transaction, database)) {
                Object[] row = result.nextRow();
                while (row != null) {
                    row = result.nextRow();
                }
                rowCount += result.getRowCount();
            }
        }
        System.out.printf(
                "%8d  %s (%d rows each)%n",
                (System.nanoTime() - startNanos) / iterationCount, name, rowCount / iterationCount);
    }
}
