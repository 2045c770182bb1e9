package dev.ordo.cli.faults;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Partitions of each shape, and slow or lossy links. */
final class NetworkFaults {
    private static final int FLAP_COUNT = 6;
    private static final String RESTORED_DATAGRAMS_METRIC = "ordo_peer_restored_datagrams_total";

    private NetworkFaults() {}

    static void isolateSequencer(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> sequencer = Set.of(faults.findSequencer());
        faults.cutOff(sequencer, separate(sequencer), chooseLength(faults));
    }

    static void isolateMinority(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> minority = faults.chooseMinorityWithSequencer();
        faults.cutOff(minority, separate(minority), chooseLength(faults));
    }

    static void splitIntoThirds(FaultInjector faults) throws IOException, InterruptedException {
        faults.cutOff(faults.getAllSites(), (source, target) -> source % 3 != target % 3, chooseLength(faults));
    }

    static void blockOutgoing(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> minority = faults.chooseMinorityWithSequencer();
        faults.cutOff(
                minority,
                (source, target) -> minority.contains(source) && !minority.contains(target),
                chooseLength(faults));
    }

    static void blockIncoming(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> minority = faults.chooseMinorityWithSequencer();
        faults.cutOff(
                minority,
                (source, target) -> !minority.contains(source) && minority.contains(target),
                chooseLength(faults));
    }

    /** Each half forms a majority with the bridge, so no site is excused. */
    static void bridgeHalves(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> half = faults.chooseMinorityWithSequencer();
        int bridge = faults.chooseSite(half);
        faults.log("only %d reaches both %s and the others".formatted(bridge, half));
        faults.cluster
                .getNetwork()
                .blockLinks(separate(half).and((source, target) -> source != bridge && target != bridge));
        Thread.sleep(chooseLength(faults));
    }

    /** The sequencer keeps one link. The others stay connected to each other. */
    static void leaveSequencerOneLink(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> sequencer = Set.of(faults.findSequencer());
        int bridge = faults.chooseSite(sequencer);
        faults.expectOutage(sequencer);
        faults.log("%s reaches only %d".formatted(sequencer, bridge));
        faults.cluster
                .getNetwork()
                .blockLinks(separate(sequencer).and((source, target) -> source != bridge && target != bridge));
        Thread.sleep(chooseLength(faults));
    }

    /** The links between the sequencer and a minority fail and return. Each site keeps a majority. */
    static void flapLinks(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> sequencer = Set.of(faults.findSequencer());
        Set<Integer> sites = Sets.union(sequencer, faults.chooseSites(faults.getMinoritySize(), sequencer));
        faults.log("flap the links from %s to %s".formatted(sequencer, sites));
        flap(faults, separate(sequencer).and((source, target) -> sites.contains(source) && sites.contains(target)));
    }

    static void flapSequencer(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> sequencer = Set.of(faults.findSequencer());
        faults.expectOutage(sequencer);
        faults.log("flap all links of " + sequencer);
        flap(faults, separate(sequencer));
    }

    /** One site's links carry less than the stream, with a long and uneven delay. */
    static void slowDownSite(FaultInjector faults) throws IOException, InterruptedException {
        Set<Integer> site = Set.of(faults.random.nextBoolean() ? faults.findSequencer() : faults.chooseFollower());
        faults.expectOutage(site);
        faults.log("slow down the links of " + site);
        faults.cluster.getNetwork().setConditions(site, 200, 100, 0.5, 0);
        Thread.sleep(faults.chooseDuration(6000, 9000));
    }

    /** All links drop 1% of their datagrams. No site is excused, and parity must restore datagrams at each. */
    static void dropDatagrams(FaultInjector faults) throws IOException, InterruptedException {
        var restoredCounts = new TreeMap<Integer, Double>();
        for (int site : faults.getAllSites()) {
            restoredCounts.put(site, faults.cluster.fetchMetric(site, RESTORED_DATAGRAMS_METRIC));
        }
        faults.log("drop 1% of the datagrams");
        faults.cluster.getNetwork().setConditions(faults.getAllSites(), 0, 0, 0, 1);
        Thread.sleep(chooseLength(faults));
        for (var count : restoredCounts.entrySet()) {
            faults.waitUntil(
                    "site %d restores a datagram, which needs net.core.rmem_max >= 4194304".formatted(count.getKey()),
                    () -> faults.cluster.fetchMetric(count.getKey(), RESTORED_DATAGRAMS_METRIC) > count.getValue());
        }
    }

    private static void flap(FaultInjector faults, BiPredicate<Integer, Integer> isBlocked)
            throws IOException, InterruptedException {
        for (int flap = 0; flap < FLAP_COUNT; flap++) {
            faults.cluster.getNetwork().blockLinks(isBlocked);
            Thread.sleep(faults.chooseDuration(100, 1200));
            faults.cluster.getNetwork().heal();
            Thread.sleep(faults.chooseDuration(100, 800));
        }
    }

    private static BiPredicate<Integer, Integer> separate(Set<Integer> sites) {
        return (source, target) -> sites.contains(source) != sites.contains(target);
    }

    private static Duration chooseLength(FaultInjector faults) {
        return faults.chooseDuration(4000, 6000);
    }
}
