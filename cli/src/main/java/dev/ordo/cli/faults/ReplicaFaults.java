package dev.ordo.cli.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Faults of replicas and their upstreams. A failed upstream does not excuse its replica, nor the reverse. */
final class ReplicaFaults {
    /** Writes three times the log retention of {@link FaultTestRun#CLUSTER_SETTINGS}. */
    private static final int OUTRUN_COMMIT_COUNT = 192;

    private ReplicaFaults() {}

    static void killReplicas(FaultInjector faults) throws IOException, InterruptedException {
        faults.kill(new TreeSet<>(faults.cluster.getReplicaIds()));
    }

    static void killUpstream(FaultInjector faults) throws IOException, InterruptedException {
        faults.kill(Set.of(chooseUpstream(faults)));
        Thread.sleep(faults.chooseDuration(3000, 5000));
    }

    static void pauseUpstream(FaultInjector faults) throws IOException, InterruptedException {
        faults.pause(Set.of(chooseUpstream(faults)));
        Thread.sleep(faults.chooseDuration(3000, 5000));
    }

    /** The longer pauses outlast the replica's run. */
    static void pauseReplica(FaultInjector faults) throws IOException, InterruptedException {
        faults.pause(Set.of(chooseReplica(faults)));
        Thread.sleep(faults.chooseDuration(1000, 8000));
    }

    /** The sites must keep committing while a replica's connection is open and takes nothing. */
    static void outrunReplica(FaultInjector faults) throws IOException, InterruptedException, SQLException {
        int replicaId = chooseReplica(faults);
        faults.pause(Set.of(replicaId));
        try (var filler =
                new FillerWriter(faults.cluster, faults.cluster.getLayout().getUpstreamId(replicaId))) {
            for (int index = 0; index < OUTRUN_COMMIT_COUNT; index++) {
                filler.writeRows();
            }
        }
    }

    static void wipeReplica(FaultInjector faults) throws IOException, InterruptedException {
        int replicaId = chooseReplica(faults);
        faults.stop(replicaId);
        new SiteDisk(faults.cluster, replicaId).wipe();
    }

    private static int chooseReplica(FaultInjector faults) {
        List<Integer> replicaIds = faults.cluster.getReplicaIds();
        return replicaIds.get(faults.random.nextInt(replicaIds.size()));
    }

    private static int chooseUpstream(FaultInjector faults) {
        return faults.cluster.getLayout().getUpstreamId(chooseReplica(faults));
    }
}
