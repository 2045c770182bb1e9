package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that a client has received as a value of a reg type is a read of the catalog. */
class ObjectNameResultTest extends ServerFixture {
    @BeforeEach
    void createTables() throws IOException {
        otherClient.queryRows("""
                CREATE TABLE bookings (day int) PARTITION BY RANGE (day);
                CREATE TABLE bookings_new PARTITION OF bookings FOR VALUES FROM (0) TO (10);
                INSERT INTO bookings VALUES (1);
                CREATE TABLE sources AS SELECT 'bookings_new'::regclass::oid AS source;
                CREATE TABLE exports (table_name text)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT tableoid::regclass FROM bookings",
                "SELECT source::regclass FROM sources",
                "SELECT ARRAY[source::regclass] FROM sources",
                "INSERT INTO bookings VALUES (2) RETURNING tableoid::regclass"
            })
    void renameAbortsAWriterThatHasReceivedTheName(String statement) throws IOException {
        assertThat(client.queryRows("BEGIN; " + statement).getFirst()).contains("bookings_new");
        otherClient.queryRows("ALTER TABLE bookings_new RENAME TO bookings_old");

        assertThat(client.query("INSERT INTO exports VALUES ('bookings_new'); COMMIT"))
                .contains("E:40001");
    }

    @Test
    void unrelatedSchemaChangeAbortsNobody() throws IOException {
        client.queryRows("BEGIN; SELECT tableoid::regclass FROM bookings");
        otherClient.queryRows("CREATE TABLE staging (id int)");
        client.queryRows("INSERT INTO exports VALUES ('bookings_new'); COMMIT");

        assertThat(otherClient.queryRows("SELECT count(*) FROM exports")).containsExactly("1");
    }
}
