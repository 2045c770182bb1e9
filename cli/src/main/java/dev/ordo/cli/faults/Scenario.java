package dev.ordo.cli.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** The named faults. Each starts on a healthy cluster, and is followed by the repair of all that it broke. */
public enum Scenario {
    KILL_SEQUENCER,
    KILL_FOLLOWERS,
    KILL_MINORITY,
    KILL_MAJORITY,
    KILL_ALL,
    PAUSE_SEQUENCER,
    PAUSE_MINORITY,
    ROLLING_RESTART,
    ISOLATE_SEQUENCER,
    ISOLATE_MINORITY,
    SPLIT_IN_THREE,
    BLOCK_OUTGOING,
    BLOCK_INCOMING,
    BRIDGE,
    SEQUENCER_ONE_LINK,
    FLAP_LINKS,
    FLAP_SEQUENCER,
    SLOW_SITE,
    WIPE_DISKS,
    OLD_DISK,
    OLD_DISK_AFTER_OUTAGE,
    CORRUPT_LOG,
    TORN_LOG,
    CORRUPT_STORE,
    FULL_DISK,
    STALLED_DISK,
    REJOIN_KILL_DONOR,
    REJOIN_ISOLATE_DONOR,
    REJOIN_KILL_JOINER,
    REJOIN_PAUSE_JOINER,
    REJOIN_KILL_SEQUENCER,
    REJOIN_KILL_ALL,
    SCHEMA_CHANGE,
    VIEW_CHANGE_CRASH,
    PACKET_LOSS,
    OVERLOAD,
    OVERLOAD_LINKS,
    SCHEMA_CHANGE_FULL_DISK,
    REPLICA_KILL,
    REPLICA_KILL_UPSTREAM,
    REPLICA_PAUSE_UPSTREAM,
    REPLICA_PAUSE,
    REPLICA_OUTRUN,
    REPLICA_WIPE,
    STANDBY_TAKEOVER,
    STANDBY_PARTITION,
    STANDBY_CRASH,
    STANDBY_DIVERGED_DONOR,
    STALLED_DISK_POWER_LOSS;

    /** Returns the scenario that {@link #toString} calls {@code name}. */
    static Scenario parse(String name) {
        return Arrays.stream(values())
                .filter(scenario -> scenario.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected one of " + Arrays.toString(values())));
    }

    /** Returns {@code count} draws from {@code candidates}. A seed always gives the same ones. */
    static List<Scenario> drawSchedule(List<Scenario> candidates, int count, long seed) {
        return new Random(seed)
                .ints(count, 0, candidates.size())
                .mapToObj(candidates::get)
                .toList();
    }

    boolean needsReplicas() {
        return name().startsWith("REPLICA_");
    }

    boolean needsStandbys() {
        return name().startsWith("STANDBY_");
    }

    boolean needsDiskImages() {
        return this == FULL_DISK
                || this == STALLED_DISK
                || this == STALLED_DISK_POWER_LOSS
                || this == SCHEMA_CHANGE_FULL_DISK;
    }

    /** {@code inFlightCount} is the burst size of {@link #VIEW_CHANGE_CRASH}. */
    void inject(FaultInjector faults, int inFlightCount) throws IOException, InterruptedException, SQLException {
        switch (this) {
            case STANDBY_TAKEOVER -> StandbyFaults.killVoter(faults);
            case STANDBY_PARTITION -> StandbyFaults.partitionPair(faults);
            case STANDBY_CRASH -> StandbyFaults.crashBetweenChanges(faults);
            case STANDBY_DIVERGED_DONOR -> StandbyFaults.copyDivergedDonor(faults);
            case REPLICA_KILL -> ReplicaFaults.killReplicas(faults);
            case REPLICA_KILL_UPSTREAM -> ReplicaFaults.killUpstream(faults);
            case REPLICA_PAUSE_UPSTREAM -> ReplicaFaults.pauseUpstream(faults);
            case REPLICA_PAUSE -> ReplicaFaults.pauseReplica(faults);
            case REPLICA_OUTRUN -> ReplicaFaults.outrunReplica(faults);
            case REPLICA_WIPE -> ReplicaFaults.wipeReplica(faults);
            case KILL_SEQUENCER -> ProcessFaults.killSequencer(faults);
            case KILL_FOLLOWERS -> ProcessFaults.killFollowers(faults);
            case KILL_MINORITY -> ProcessFaults.killMinority(faults);
            case KILL_MAJORITY -> ProcessFaults.killMajority(faults);
            case KILL_ALL -> ProcessFaults.killAll(faults);
            case PAUSE_SEQUENCER -> ProcessFaults.pauseSequencer(faults);
            case PAUSE_MINORITY -> ProcessFaults.pauseMinority(faults);
            case ROLLING_RESTART -> ProcessFaults.restartInTurn(faults);
            case ISOLATE_SEQUENCER -> NetworkFaults.isolateSequencer(faults);
            case ISOLATE_MINORITY -> NetworkFaults.isolateMinority(faults);
            case SPLIT_IN_THREE -> NetworkFaults.splitIntoThirds(faults);
            case BLOCK_OUTGOING -> NetworkFaults.blockOutgoing(faults);
            case BLOCK_INCOMING -> NetworkFaults.blockIncoming(faults);
            case BRIDGE -> NetworkFaults.bridgeHalves(faults);
            case SEQUENCER_ONE_LINK -> NetworkFaults.leaveSequencerOneLink(faults);
            case FLAP_LINKS -> NetworkFaults.flapLinks(faults);
            case FLAP_SEQUENCER -> NetworkFaults.flapSequencer(faults);
            case SLOW_SITE -> NetworkFaults.slowDownSite(faults);
            case WIPE_DISKS -> DiskFaults.wipeDisks(faults);
            case OLD_DISK -> DiskFaults.restoreOldDisk(faults);
            case OLD_DISK_AFTER_OUTAGE -> DiskFaults.forgetCommitsOfBareMajority(faults);
            case CORRUPT_LOG -> DiskFaults.corruptLog(faults);
            case TORN_LOG -> DiskFaults.tearLog(faults);
            case CORRUPT_STORE -> DiskFaults.corruptStore(faults);
            case STALLED_DISK_POWER_LOSS -> DiskFaults.losePowerDuringStall(faults);
            case FULL_DISK -> DiskFaults.fillDisk(faults);
            case STALLED_DISK -> DiskFaults.stallDisk(faults);
            case REJOIN_KILL_DONOR -> RejoinFaults.killDonor(faults);
            case REJOIN_ISOLATE_DONOR -> RejoinFaults.isolateDonor(faults);
            case REJOIN_KILL_JOINER -> RejoinFaults.killJoiner(faults);
            case REJOIN_PAUSE_JOINER -> RejoinFaults.pauseJoiner(faults);
            case REJOIN_KILL_SEQUENCER -> RejoinFaults.killSequencer(faults);
            case REJOIN_KILL_ALL -> RejoinFaults.startJoinerFirst(faults);
            case SCHEMA_CHANGE -> SchemaFaults.killDuringSchemaChange(faults);
            case VIEW_CHANGE_CRASH -> new ViewChangeCrash(faults, inFlightCount).run();
            case PACKET_LOSS -> NetworkFaults.dropDatagrams(faults);
            case SCHEMA_CHANGE_FULL_DISK -> SchemaFaults.changeSchemaWithFullDisk(faults);
            case OVERLOAD -> new Overload(faults, Overload.Bottleneck.APPLY_THREAD).run();
            case OVERLOAD_LINKS -> new Overload(faults, Overload.Bottleneck.LINKS).run();
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
