package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While the COMMIT of a rewrite waits for a holder, updates of unlocked rows go on. */
class WaitingRewriteTest extends RowLockFixture {
    @Test
    void waitForOnePartitionBlocksNoWaitingUpdateOfAnother() throws IOException {
        client.queryRows("""
                CREATE TABLE orders (id int, sold int) PARTITION BY LIST (id);
                CREATE TABLE first_orders PARTITION OF orders FOR VALUES IN (1);
                CREATE TABLE other_orders PARTITION OF orders DEFAULT;
                INSERT INTO orders VALUES (1, 0), (2, 0)""");
        client.queryRows("SET lock_timeout = '1min'; BEGIN; ALTER TABLE orders ALTER sold TYPE numeric");
        otherClient.queryRows("BEGIN; SELECT FROM orders WHERE id = 2 FOR UPDATE");
        startWaiter(client, "COMMIT");

        try (var writer = server.connect()) {
            List<String> response =
                    writer.query(BEGIN_WAITING + "SET lock_timeout = '200ms'; UPDATE first_orders SET sold = 1");
            assertThat(response).contains("C:UPDATE 1");
        }
    }
}
