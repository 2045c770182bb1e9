package dev.ordo.changestream.pgoutput;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Adds the publication {@code sales} of all tables, the slot {@code slot}, and its consumer. */
@Timeout(120)
abstract class StreamFixture extends ServerFixture {
    TestConsumer consumer;

    @BeforeEach
    final void createSlot() throws IOException {
        runTransactions(
                "CREATE PUBLICATION sales FOR ALL TABLES",
                "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
        consumer = new TestConsumer(server, "slot", false);
    }

    @AfterEach
    final void closeConsumer() throws IOException {
        consumer.close();
    }

    final void runTransactions(String... texts) throws IOException {
        for (String text : texts) {
            client.queryRows(text);
        }
    }

    /** Runs transactions that the consumer does not get. */
    final void runSetup(String... texts) throws IOException {
        runTransactions(texts);
        runTransactions("SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())");
    }
}
