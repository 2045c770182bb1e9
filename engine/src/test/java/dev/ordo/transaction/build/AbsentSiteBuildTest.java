package dev.ordo.transaction.build;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;

class AbsentSiteBuildTest {
    @Test
    void returningSiteAppliesASaleOfAnotherTableBeforeItHasComputedTheBuild() {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE sales (id int PRIMARY KEY)");
        client.run("CREATE TABLE bookings AS SELECT generate_series(1, 1100) AS seat");
        cluster.settle();
        VirtualCluster.VirtualSite absentSite = cluster.getSite(3);
        absentSite.setCutOff(true);
        client.run("CREATE INDEX seats ON bookings (seat)");
        client.execute("INSERT INTO sales VALUES (1)");
        long saleSeqno = client.commit();
        cluster.settle();

        // It applies its backlog in one event, so no background task has run by then.
        absentSite.setCutOff(false);
        cluster.runUntil(() -> absentSite.store.getPublishedSeqno() >= saleSeqno);

        assertStillFails(
                "index entries that the apply thread has computed",
                () -> assertThat(absentSite.dumpTables().stream()
                                .filter(row -> row.startsWith("seats:"))
                                .count())
                        .as("index entries that the apply thread has computed")
                        .isZero());
    }
}
