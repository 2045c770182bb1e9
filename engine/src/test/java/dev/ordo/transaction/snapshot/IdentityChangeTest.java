package dev.ordo.transaction.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that changes its identity after its transaction has taken the snapshot, as {@code set_config} does. */
class IdentityChangeTest {
    private static final String READ = "SELECT value FROM counters";
    private static final String INCREMENT = "UPDATE counters SET value = value + 1";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient alice = cluster.connect(1, "alice");
    private final TestClient pool = cluster.connect(2, "pool");

    @BeforeEach
    void createCounterAndDelaySecondSite() {
        alice.run("CREATE TABLE counters (id int PRIMARY KEY, value int)");
        alice.run("INSERT INTO counters VALUES (1, 0)");
        pool.run(READ);
        cluster.getSite(2).isInboundBlocked = true;
        cluster.schedule(Duration.ofMillis(500).toNanos(), () -> cluster.getSite(2).isInboundBlocked = false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextStatementSeesTheCommitsOfTheNewIdentity(boolean isReadOnly) {
        alice.run(INCREMENT);
        pool.options = new TransactionOptions(ReadConsistency.SESSION, 0, null, isReadOnly);
        pool.execute("SELECT 1");
        pool.settings.put("ordo.client_id", "alice");
        assertThat(pool.run(READ)).containsExactly("1");
    }

    @Test
    void changeIsRefusedAfterAnOutdatedRead() {
        alice.run(INCREMENT);
        pool.execute(READ);
        pool.settings.put("ordo.client_id", "alice");
        assertThat(TestClient.catchError(() -> pool.execute(READ)).code()).isEqualTo("25001");
    }

    @Test
    void commitIsVisibleToThePreviousIdentity() {
        TestClient writer = cluster.connect(1, "pool");
        writer.execute("SELECT 1");
        writer.settings.put("ordo.client_id", "alice");
        writer.run(INCREMENT);
        assertThat(pool.run(READ)).containsExactly("1");
    }
}
