package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.config.SiteAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FanOutTest {
    @Test
    void arrangesHundredReplicasAsAShallowTree() {
        List<SiteAddress> replicas = IntStream.range(64, 164)
                .mapToObj(id -> new SiteAddress(id, "replica", "127.0.0.1", 1, 2, 3))
                .toList();
        assertThat(computeDepth(1, replicas.reversed())).isBetween(6, 10);
    }

    private static int computeDepth(int upstreamId, List<SiteAddress> replicas) {
        FanOut fanOut = new FanOut(upstreamId);
        replicas.forEach(fanOut::addFollower);
        Map<Integer, List<SiteAddress>> replicasByUpstream = replicas.stream()
                .collect(Collectors.groupingBy(replica -> Optional.ofNullable(fanOut.findRedirect(replica.id()))
                        .map(SiteAddress::id)
                        .orElse(upstreamId)));
        assertThat(replicasByUpstream.remove(upstreamId)).hasSize(Math.min(2, replicas.size()));
        return 1
                + replicasByUpstream.entrySet().stream()
                        .mapToInt(entry -> computeDepth(entry.getKey(), entry.getValue()))
                        .max()
                        .orElse(0);
    }
}
