package dev.ordo.transaction.build;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.catalog.Table;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BuildDigestTest {
    @Test
    void siteWithAnotherOutputDiverges() {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE bookings AS SELECT generate_series(1, 1100) AS id, 'Ada' AS passenger");
        cluster.settle();
        VirtualCluster.VirtualSite affectedSite = cluster.getSite(2);
        Table table = affectedSite.engine.getCatalog().getObjects(Table.class).getFirst();
        try (Snapshot snapshot = affectedSite.store.acquireSnapshot();
                Cursor rows = KeyRange.ofStorage(table.storageId()).scan(snapshot)) {
            assertThat(rows.next()).isTrue();
            rows.getValue()[Bytes.indexOf(rows.getValue(), (byte) 'A')] = 'I';
        }

        client.run("CREATE INDEX ON bookings (passenger)");
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(cluster.getSites()).allMatch(site -> (site.divergedSeqno > 0) == (site.id == 2));
    }
}
