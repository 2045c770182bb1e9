package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredConstraintsTest {
    private final TestDatabase database = new TestDatabase();

    private void createOrphan(String idType) {
        database.executeScript("""
                CREATE TABLE trips (id numeric PRIMARY KEY);
                CREATE TABLE tickets (id %s, trip_id numeric);
                INSERT INTO tickets VALUES (1, 7);
                ALTER TABLE tickets ADD FOREIGN KEY (trip_id) REFERENCES trips INITIALLY DEFERRED NOT VALID""".formatted(idType));
    }

    private void insertReferenceAndRun(String statements) {
        database.execute("DO $$BEGIN INSERT INTO tickets VALUES (2, 7); " + statements + "; END$$");
    }

    @ParameterizedTest
    @ValueSource(strings = {"int", "int PRIMARY KEY"})
    void deletedRowIsNotCheckedInPlaceOfAnOlderOrphan(String idType) {
        createOrphan(idType);

        assertThatCode(() -> insertReferenceAndRun("DELETE FROM tickets WHERE id = 2"))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE tickets SET id = 3 WHERE id = 2",
                "UPDATE tickets SET trip_id = 7.00 WHERE id = 2",
                "INSERT INTO tickets VALUES (3, 7.0); DELETE FROM tickets WHERE id = 2",
                "ALTER TABLE tickets ALTER id TYPE text",
                "ALTER TABLE tickets DROP CONSTRAINT tickets_pkey",
                "DELETE FROM tickets WHERE id = 2; INSERT INTO trips VALUES (7); DELETE FROM trips"
            })
    void remainingViolationIsFoundBesideAnOlderOrphan(String statements) {
        createOrphan("int PRIMARY KEY");

        assertThatThrownBy(() -> insertReferenceAndRun(statements)).hasMessageContaining("violates foreign key");
    }
}
