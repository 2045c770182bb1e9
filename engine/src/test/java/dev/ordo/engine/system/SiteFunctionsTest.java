package dev.ordo.engine.system;

import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.LocalEngine;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The functions that block their worker, which need real threads. */
class SiteFunctionsTest {
    private final LocalEngine local = LocalEngine.start("password");
    private final Connection first = local.getEngine().openConnection(new SystemClient("first"));
    private final Connection second = local.getEngine().openConnection(new SystemClient("second"));

    @AfterEach
    void stopEngine() {
        local.close();
    }

    private static List<String> run(Connection connection, TransactionOptions options, String sql) {
        Transaction transaction = connection.beginTransaction(options);
        transaction.awaitReady().join();
        List<String> rows = readRows(transaction.execute(
                transaction.prepare(sql, List.of(), BlockingMode.BLOCKING), new Object[0], BlockingMode.BLOCKING));
        transaction.commit(BlockingMode.BLOCKING).join();
        return rows;
    }

    private static String query(Connection connection, String sql) {
        return run(connection, TransactionOptions.DEFAULT, sql).getFirst();
    }

    @Test
    void holdsASessionLockUntilItsLastUnlock() {
        query(first, "SELECT pg_advisory_lock(7), pg_advisory_lock(7)");
        assertThat(query(second, "SELECT pg_try_advisory_lock(7), pg_advisory_unlock(7)"))
                .isEqualTo("false,false");
        assertThat(query(first, "SELECT pg_advisory_unlock(7)")).isEqualTo("true");
        assertThat(query(second, "SELECT pg_try_advisory_lock(7)")).isEqualTo("false");
        assertThat(query(first, "SELECT pg_advisory_unlock(7)")).isEqualTo("true");
        assertThat(query(second, "SELECT pg_try_advisory_lock(7)")).isEqualTo("true");
    }

    @Test
    void releasesSessionLocksWhenTheSessionEnds() {
        query(first, "SELECT pg_advisory_lock(1, 2)");
        first.close();

        await().until(() -> query(second, "SELECT pg_try_advisory_lock(1, 2)").equals("true"));
    }

    @Test
    void resolvesRequests() {
        run(first, new TransactionOptions(ReadConsistency.SESSION, 0, "a", false), "CREATE TABLE items (id int)");

        assertThat(query(second, "SELECT ordo_resolve_request('a'), ordo_resolve_request('b')"))
                .isEqualTo("committed,aborted");
    }

    @Test
    void changesReplicatedSettings() {
        query(first, "SELECT ordo_set_replay(false), ordo_set_request_retention(60)");

        assertThat(run(second, TransactionOptions.DEFAULT, "SELECT * FROM ordo_statistics"))
                .contains("replay_enabled,0", "request_retention_seconds,60");
        assertThat(query(second, "SELECT site_id, is_local, lag FROM ordo_sites"))
                .isEqualTo("1,true,0");
    }
}
