package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.faults.FaultTestRun;
import dev.ordo.cli.faults.Scenario;
import java.io.IOException;
import java.net.DatagramSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short {@code ordo fault-test} on three sites with wide-area delays. */
class FaultToleranceTest {
    @Test
    void keepsPromisesUnderFaults() throws Exception {
        var scenarios = new ArrayList<>(List.of(
                Scenario.KILL_SEQUENCER,
                Scenario.ISOLATE_SEQUENCER,
                Scenario.PAUSE_MINORITY,
                Scenario.OLD_DISK,
                Scenario.WIPE_DISKS,
                Scenario.KILL_ALL,
                Scenario.OVERLOAD,
                Scenario.OVERLOAD_LINKS));
        if (permitsDatagrams()) {
            scenarios.add(Scenario.PACKET_LOSS);
        }
        try (var sites = TestCluster.start(DelayMatrix.createDefault(3), FaultTestRun.CLUSTER_SETTINGS)) {
            var plan = new FaultTestRun.Plan(scenarios, 1, 50, 2, 1);
            var test = new FaultTestRun(
                    sites.getCluster(), plan, sites.getDirectory().resolve("history"), System.out);
            assertThat(test.run()).isEmpty();
        }
    }

    @Test
    void keepsPromisesAtAReplicaAndInTheChangeStream() throws Exception {
        try (var sites = TestCluster.start(DelayMatrix.createDefault(3), FaultTestRun.CLUSTER_SETTINGS)) {
            sites.getCluster().addReplicas(1);
            var plan = new FaultTestRun.Plan(List.of(Scenario.REPLICA_KILL_UPSTREAM), 1, 50, 2, 1);
            var test = new FaultTestRun(
                    sites.getCluster(), plan, sites.getDirectory().resolve("history"), System.out);
            assertThat(test.run(2)).isEmpty();
        }
    }

    /** Sites use only TCP if the system limits their receive buffers to less. */
    private static boolean permitsDatagrams() throws IOException {
        try (var socket = new DatagramSocket(null)) {
            socket.setReceiveBufferSize(4 << 20);
            return socket.getReceiveBufferSize() >= 2 << 20;
        }
    }
}
