package dev.ordo.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.VirtualCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cancel request that arrives at another site than its session's. */
class CancelForwarderTest {
    private final VirtualCluster cluster = new VirtualCluster(3);

    @Test
    void requestReachesTheSiteOfItsSession() {
        List<List<Integer>> requests = new ArrayList<>();
        getForwarder(2).setLocalHandler((processId, secretKey) -> requests.add(List.of(processId, secretKey)));

        assertThat(cluster.await(getForwarder(1).forwardRequest(2, 2_000_007, -42)))
                .isTrue();
        assertThat(requests).containsExactly(List.of(2_000_007, -42));
    }

    @Test
    void requestForAnUnknownSiteIsDropped() {
        assertThat(getForwarder(1).forwardRequest(-9, -9_000_007, 42)).isCompletedWithValue(false);
    }

    private CancelForwarder getForwarder(int siteId) {
        return cluster.getSite(siteId).engine.getCancelForwarder();
    }
}
