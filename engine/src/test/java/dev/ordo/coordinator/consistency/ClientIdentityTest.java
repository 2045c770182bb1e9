package dev.ordo.coordinator.consistency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One program reaches each site through a proxy with another address. */
class ClientIdentityTest {
    private static VirtualSession connect(VirtualCluster cluster, int siteId, String userName, String applicationName) {
        VirtualSession session = new VirtualSession(
                cluster, siteId, Map.of("user", userName, "application_name", applicationName), "127.0.0." + siteId);
        session.queryRows("SELECT 1");
        return session;
    }

    /** Site 2 must show the sale of writer once that is acknowledged, although it receives the sale late. */
    private static void assertThatSaleIsVisible(VirtualCluster cluster, VirtualSession writer, VirtualSession reader) {
        cluster.settle();
        cluster.getSite(2).isInboundBlocked = true;
        cluster.schedule(Duration.ofMillis(500).toNanos(), () -> cluster.getSite(2).isInboundBlocked = false);
        writer.queryRows("CREATE TABLE sales AS SELECT 7; COMMIT");
        assertThat(reader.queryRows("TABLE sales")).containsExactly("7");
    }

    @Test
    void clientSeesItsCommitUnderAnotherAddress() {
        VirtualCluster cluster = new VirtualCluster(3);
        assertThatSaleIsVisible(cluster, connect(cluster, 1, "ordo", "shop"), connect(cluster, 2, "ordo", "shop"));
    }

    /** A transaction that begins before the finalization keeps the identity with the address. */
    @ParameterizedTest
    @CsvSource({"BEGIN, SELECT 1", "SELECT 1, BEGIN", "BEGIN, BEGIN", "SELECT 1, SELECT 1"})
    void bothIdentitiesCountAfterTheFinalization(String writerQuery, String readerQuery) {
        VirtualCluster cluster = new VirtualCluster(3, 4);
        VirtualSession writer = connect(cluster, 1, "ordo", "shop");
        VirtualSession reader = connect(cluster, 2, "ordo", "shop");
        writer.queryRows(writerQuery);
        reader.queryRows(readerQuery);
        cluster.finalizeUpgrade();
        writer.queryRows(writerQuery);
        reader.queryRows(readerQuery);
        assertThatSaleIsVisible(cluster, writer, reader);
    }

    @Test
    void addressSeparatesClientsUntilTheFinalization() {
        VirtualCluster cluster = new VirtualCluster(3, 4);
        connect(cluster, 2, "ordo", "shop");
        VirtualSession writer = connect(cluster, 1, "ordo", "shop");
        writer.queryRows("CREATE TABLE sales (id int)");
        assertThat(writer.queryRows("SELECT application_name, site_ids, commit_waits FROM ordo_multi_site_clients"))
                .containsExactly("shop|1,2|0");
    }

    @Test
    void viewShowsTheClientsThatSpanSites() {
        VirtualCluster cluster = new VirtualCluster(3);
        VirtualSession administrator = connect(cluster, 1, "ordo", "shop");
        administrator.queryRows("CREATE USER clerk");
        connect(cluster, 3, "ordo", "shop");
        connect(cluster, 2, "ordo", "shop-north");
        connect(cluster, 2, "clerk", "shop");
        cluster.connect(2, "fleet").run("SELECT 1");
        cluster.connect(3, "fleet").run("SELECT 1");
        VirtualSession clerk = connect(cluster, 1, "clerk", "shop");
        administrator.queryRows("CREATE TABLE sales (id int)");

        String query =
                "SELECT user_name, application_name, client_id, site_ids, commit_waits, mean_wait_ms > 0 FROM ordo_multi_site_clients";
        assertThat(administrator.queryRows(query))
                .containsExactly(
                        "clerk|shop|null|1,2|0|null", "null|null|fleet|2,3|0|null", "ordo|shop|null|1,3|1|true");
        assertThat(clerk.queryRows(query)).containsExactly("clerk|shop|null|1,2|0|null");
    }
}
