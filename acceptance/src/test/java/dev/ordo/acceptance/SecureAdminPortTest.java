package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.cluster.DelayMatrix;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SecureAdminPortTest {
    @Test
    @Timeout(120)
    void localClusterReadsTheStatusOverHttps() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(DelayMatrix.createWithoutDelay(1), Map.of("admin.listen_address", "0.0.0.0"))) {
            assertThat(cluster.getCluster().getStatus(1).state()).isEqualTo("active");
        }
    }
}
