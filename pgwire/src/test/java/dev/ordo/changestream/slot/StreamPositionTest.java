package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction that has read its position in the stream sees exactly the commits before it. */
class StreamPositionTest extends ServerFixture {
    @Test
    void snapshotStaysAtTheReturnedPosition() throws IOException {
        client.queryRows("""
                CREATE PUBLICATION sales FOR TABLE seats;
                CREATE FUNCTION mask(id int) RETURNS int VOLATILE LANGUAGE sql AS 'SELECT id'""");
        client.queryRows("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
        List<String> position = client.queryRows("BEGIN; SELECT pg_current_wal_lsn()");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 0); SELECT pg_sleep(0.2)");

        assertThat(client.queryRows("SELECT mask(id) FROM seats")).containsExactly("1");
        assertThat(client.queryRows("SELECT pg_current_wal_lsn()")).isEqualTo(position);
    }
}
