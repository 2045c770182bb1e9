package dev.ordo.transaction.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ImportedSnapshotTest {
    @Test
    void keepsItsSnapshotAtAnUpdate() {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient reader = cluster.connect(1);
        reader.run("CREATE TABLE bookings (id int PRIMARY KEY)");
        try (SharedSnapshot snapshot =
                new SharedSnapshot(cluster.getSite(1).store.acquireSnapshot())) {
            reader.getTransaction().importSnapshot(snapshot);
        }
        cluster.connect(1).run("INSERT INTO bookings VALUES (1)");
        cluster.runFor(Duration.ofMillis(200));
        reader.execute("LOCK TABLE bookings IN ACCESS SHARE MODE");

        assertThat(reader.run("TABLE bookings")).isEmpty();
    }
}
