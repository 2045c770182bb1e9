package dev.ordo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexRebuildTest {
    private static final String SALE = "UPDATE trips SET sold = sold + 1 WHERE station_id = 5";

    private final VirtualCluster cluster = new VirtualCluster(1, 3);
    private final TestClient client = cluster.connect(1);

    @BeforeEach
    void createTable() {
        client.run(
                "CREATE TABLE trips (id int PRIMARY KEY, station_id int, departs_at timestamptz, zone_name text, sold int)");
        client.run("CREATE INDEX ON trips (station_id, (departs_at AT TIME ZONE zone_name))");
        client.run("INSERT INTO trips SELECT i, i, '2013-06-01', 'CET', 0 FROM generate_series(1, 20000) i");
    }

    @Test
    void verifiedIndexDoesNotPreventReplayBeforeTheFinalization() {
        client.run(SALE);
        assertConflictingSaleCommits();
    }

    @Test
    void siteRebuildsAnOutdatedIndexAfterTheFinalization() {
        cluster.finalizeUpgrade();
        client.run(SALE);
        assertThat(client.run("SELECT problem FROM ordo_outdated_definitions")).containsExactly("outdated index");
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!client.run("TABLE ordo_outdated_definitions").isEmpty()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time past the deadline of the rebuild")
                    .isNegative();
            cluster.runFor(Duration.ofMillis(10));
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos()); // The rebuild has its own thread.
        }
        assertConflictingSaleCommits();
    }

    private void assertConflictingSaleCommits() {
        client.execute(SALE);
        cluster.connect(1).run(SALE);
        client.commit();

        assertThat(client.run("SELECT sold FROM trips WHERE id = 5")).containsExactly("3");
    }
}
