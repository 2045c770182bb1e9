package dev.ordo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexConfirmationTest {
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
    void replayUsesAnEarlierIndexOnAZoneColumnOnceASiteHasVerifiedIt() {
        cluster.orderEntry(new Configuration(2, List.of(new Configuration.Site(1, true, "site-1"))));
        cluster.apply(new Message.FinalizeUpgrade(ClusterVersion.SUPPORTED));
        client.run(SALE);
        cluster.runFor(Duration.ofSeconds(11));

        assertConflictingSaleCommits();
    }

    private void assertConflictingSaleCommits() {
        client.execute(SALE);
        cluster.connect(1).run(SALE);
        client.commit();

        assertThat(client.run("SELECT sold FROM trips WHERE id = 5")).containsExactly("3");
    }
}
