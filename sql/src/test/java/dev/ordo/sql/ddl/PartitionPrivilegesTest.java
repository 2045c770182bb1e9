package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.Test;

class PartitionPrivilegesTest {
    private final TestDatabase database = new TestDatabase();

    @Test
    void truncateNeedsThePrivilegeOnlyOnTheNamedTable() {
        database.executeScript("""
                CREATE ROLE app;
                CREATE TABLE bookings (day int PRIMARY KEY) PARTITION BY RANGE (day);
                CREATE TABLE bookings_default PARTITION OF bookings DEFAULT;
                CREATE TABLE notes (day int REFERENCES bookings);
                INSERT INTO bookings VALUES (1);
                GRANT SELECT, TRUNCATE ON bookings TO app;
                SET role = app""");
        assertThatThrownBy(() -> database.execute("TRUNCATE bookings CASCADE"))
                .hasMessage("permission denied for table notes");
        database.executeScript("SET role = ordo; DROP TABLE notes; SET role = app");
        assertThatThrownBy(() -> database.execute("TRUNCATE bookings_default"))
                .hasMessage("permission denied for table bookings_default");
        database.execute("TRUNCATE bookings");
        assertThat(database.query("SELECT count(*) FROM bookings")).containsExactly("0");
    }
}
