package dev.ordo.sql;

import org.junit.jupiter.api.Test;

class DeferredConstraintsTest {
    @Test
    void deletedRowIsNotCheckedInPlaceOfAnOlderOrphan() {
        TestDatabase database = new TestDatabase();
        database.executeScript("""
                CREATE TABLE trips (id int PRIMARY KEY);
                CREATE TABLE tickets (id int, trip_id int);
                INSERT INTO tickets VALUES (1, 7);
                ALTER TABLE tickets ADD FOREIGN KEY (trip_id) REFERENCES trips INITIALLY DEFERRED NOT VALID""");

        ExpectedFailure.assertStillFails(
                "violates foreign key",
                () -> database.execute(
                        "DO $$BEGIN INSERT INTO tickets VALUES (2, 7); DELETE FROM tickets WHERE id = 2; END$$"));
    }
}
