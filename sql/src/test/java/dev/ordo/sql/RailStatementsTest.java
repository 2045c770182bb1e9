package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RailStatementsTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createTables() {
        database.executeScript("""
                CREATE TABLE seats (trip_id integer NOT NULL, seat_no integer NOT NULL, booking_id bigint,
                    hold_count integer NOT NULL DEFAULT 0 CHECK (hold_count >= 0), PRIMARY KEY (trip_id, seat_no));
                CREATE INDEX free_seats ON seats (trip_id, seat_no) WHERE booking_id IS NULL;
                CREATE TABLE bookings (booking_id bigint PRIMARY KEY, customer_id bigint NOT NULL, details text NOT NULL,
                    created_at timestamptz NOT NULL DEFAULT now());
                CREATE INDEX bookings_by_customer ON bookings (customer_id);
                INSERT INTO seats VALUES (1, 1), (1, 2), (1, 3), (2, 1);
                """);
    }

    @Test
    void sellsSeatOnce() {
        String sale = "UPDATE seats SET booking_id = $1 WHERE trip_id = $2 AND seat_no = $3 AND booking_id IS NULL";
        assertThat(database.execute(sale, "7", "1", "1").tag()).isEqualTo("UPDATE 1");
        assertThat(database.execute(sale, "8", "1", "1").tag()).isEqualTo("UPDATE 0");
        database.execute("INSERT INTO bookings (booking_id, customer_id, details) VALUES ($1, $2, $3)", "7", "5", "a");
        assertThat(database.query("SELECT booking_id, details FROM bookings WHERE customer_id = $1", "5"))
                .containsExactly("7|a");
        assertThat(database.query(
                        "SELECT seat_no FROM seats WHERE trip_id = $1 AND booking_id IS NULL ORDER BY seat_no LIMIT 1 FOR UPDATE SKIP LOCKED",
                        "1"))
                .containsExactly("2");
        assertThat(
                        database.query(
                                "SELECT trip_id, count(*), sum(booking_id) FROM seats WHERE seat_no BETWEEN 1 AND 2 GROUP BY 1 ORDER BY 1 DESC"))
                .containsExactly("2|1|null", "1|2|7");
    }
}
