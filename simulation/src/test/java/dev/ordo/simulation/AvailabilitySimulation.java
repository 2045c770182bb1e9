package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * One seeded run of nine sites with the rail workload's delays and the production settings, under faults that overlap.
 * It records the answers at the sites that the {@link ConnectivityOracle} counts as connected.
 */
final class AvailabilitySimulation {
    private static final int SITE_COUNT = 9;
    private static final long MAX_FAULT_NANOS = 5 * SECOND;
    private static final Set<String> UNAVAILABLE_STATES = Set.of("25006", "57P03", "40003");

    enum Fault {
        KILL,
        POWER_LOSS,
        DISK_LOSS,
        PAUSE,
        DISK_STALL,
        /** More delay and less bandwidth on all links of a site. */
        SLOW_LINKS,
        PARTITION,
        BLOCK_INCOMING,
        BLOCK_OUTGOING,
        /** Two halves that one site connects. */
        BRIDGE,
        /** All links fail but those of one site. */
        STAR,
        /** The sequencer keeps one link. */
        ONE_LINK
    }

    /**
     * What the connected sites' clients saw.
     *
     * @param faults each with the sites that it hit; {@code *} marks the sequencer
     * @param unavailableAnswers the refusals and unknown outcomes
     */
    record Result(List<String> faults, int answerCount, long longestWaitMillis, List<Answer> unavailableAnswers) {}

    private final EventLoop loop;
    private final SimulatedCluster cluster;
    private final ConnectivityOracle oracle;
    private final List<String> faults = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    /** By source and destination: how many faults cut the link. */
    private final int[][] cutCounts = new int[SITE_COUNT + 1][SITE_COUNT + 1];

    private int lostDiskCount;

    AvailabilitySimulation(long seed, Function<SimulatedCluster, Application> applicationFactory) {
        loop = new EventLoop(seed);
        cluster = new SimulatedCluster(loop, ClusterOptions.createDefault(SITE_COUNT), applicationFactory);
        Scenario.setRailDelays(cluster.network);
        cluster.getSites().forEach(site -> site.clockRate = 1 + loop.random.nextDouble(-0.001, 0.001));
        cluster.startAll();
        loop.runFor(2 * SECOND);
        oracle = new ConnectivityOracle(cluster);
    }

    /** Injects {@code faultCount} faults, each at most 1.5 s after the one before, and runs until all have ended. */
    Result run(int faultCount) {
        waitUntilAllConnected();
        loop.runFor(SECOND + loop.random.nextLong(SECOND / 2));
        cluster.answerListener = answer -> {
            if (oracle.isConnectedSince(answer.siteId(), answer.requestNanos())) {
                answers.add(answer);
                if (answer.getWaitNanos() > SECOND) {
                    loop.trace("slowAnswer", answer);
                }
            }
        };
        for (int index = 0; index < faultCount; index++) {
            inject(Fault.values()[loop.random.nextInt(Fault.values().length)]);
            loop.runFor(loop.random.nextLong(1500 * MILLISECOND));
        }
        loop.runFor(MAX_FAULT_NANOS);
        waitUntilAllConnected();
        loop.runFor(SECOND);
        return new Result(
                faults,
                answers.size(),
                answers.stream().mapToLong(Answer::getWaitNanos).max().orElse(0) / MILLISECOND,
                answers.stream()
                        .filter(answer -> UNAVAILABLE_STATES.contains(answer.sqlState()))
                        .toList());
    }

    private void waitUntilAllConnected() {
        if (!loop.runUntil(() -> oracle.getConnectedSiteIds().size() == SITE_COUNT, 30 * SECOND)) {
            throw new AssertionError("Liveness: timeout before all sites commit: " + faults + cluster.describe());
        }
    }

    private void inject(Fault fault) {
        long durationNanos = loop.drawDuration(300 * MILLISECOND, MAX_FAULT_NANOS);
        int sequencerId = cluster.findSequencerId();
        List<Integer> siteIds = switch (fault) {
            case BRIDGE, STAR -> List.of(drawHubId());
            case ONE_LINK -> List.of(findLeadingSiteId());
            default -> drawTargetIds();
        };
        faults.add("%d ms: %s %s for %d ms"
                .formatted(
                        loop.getNowNanos() / MILLISECOND,
                        fault,
                        siteIds.stream()
                                .map(siteId -> siteId + (siteId == sequencerId ? "*" : ""))
                                .toList(),
                        durationNanos / MILLISECOND));
        loop.trace("fault", faults.getLast());
        switch (fault) {
            case KILL, POWER_LOSS, DISK_LOSS, PAUSE, DISK_STALL ->
                siteIds.forEach(siteId -> failSite(fault, cluster.getSite(siteId), durationNanos));
            case SLOW_LINKS ->
                siteIds.forEach(siteId -> cluster.network.impair(
                        siteId,
                        loop.random.nextLong(300 * MILLISECOND),
                        1000L << loop.random.nextInt(7),
                        durationNanos));
            case PARTITION ->
                cutLinks((source, target) -> siteIds.contains(source) != siteIds.contains(target), durationNanos);
            case BLOCK_INCOMING ->
                cutLinks((source, target) -> !siteIds.contains(source) && siteIds.contains(target), durationNanos);
            case BLOCK_OUTGOING ->
                cutLinks((source, target) -> siteIds.contains(source) && !siteIds.contains(target), durationNanos);
            case BRIDGE -> {
                List<Integer> otherIds = drawSiteIds();
                otherIds.removeAll(siteIds);
                List<Integer> halfIds = otherIds.subList(0, SITE_COUNT / 2);
                cutLinks(
                        (source, target) -> otherIds.containsAll(List.of(source, target))
                                && halfIds.contains(source) != halfIds.contains(target),
                        durationNanos);
            }
            case STAR ->
                cutLinks((source, target) -> !siteIds.contains(source) && !siteIds.contains(target), durationNanos);
            case ONE_LINK -> {
                int neighborId = drawSiteIds().stream()
                        .filter(siteId -> !siteIds.contains(siteId))
                        .findFirst()
                        .orElseThrow();
                cutLinks(
                        (source, target) -> siteIds.contains(source) != siteIds.contains(target)
                                && source != neighborId
                                && target != neighborId,
                        durationNanos);
            }
        }
    }

    /** Draws sites that leave a connected majority, if there is one. Two times in three, the leading site is among them. */
    private List<Integer> drawTargetIds() {
        List<Integer> siteIds = drawSiteIds();
        if (loop.drawChance(2.0 / 3)) {
            Collections.swap(siteIds, 0, siteIds.indexOf(findLeadingSiteId()));
        }
        int spareCount = Math.max(1, oracle.getConnectedSiteIds().size() - SITE_COUNT / 2 - 1);
        return siteIds.subList(0, loop.drawChance(0.6) ? 1 : loop.random.nextInt(1, spareCount + 1));
    }

    /** Returns the connected sequencer. During a view change it returns the connected site with the highest view. */
    private int findLeadingSiteId() {
        int sequencerId = cluster.findSequencerId();
        Set<Integer> connectedIds = oracle.getConnectedSiteIds();
        if (connectedIds.contains(sequencerId)) {
            return sequencerId;
        }
        return cluster.getProcesses().stream()
                .filter(process -> connectedIds.contains(process.site.id))
                .max(Comparator.comparingLong(process -> process.getStatus().view()))
                .map(process -> process.site.id)
                .orElse(1);
    }

    /** Half of the time, prefers a site that is recovering from an earlier fault. */
    private int drawHubId() {
        List<Integer> siteIds = drawSiteIds();
        Set<Integer> excludedIds = loop.drawChance(0.5) ? oracle.getConnectedSiteIds() : Set.of();
        return siteIds.stream()
                .filter(siteId -> cluster.getSite(siteId).isRunning() && !excludedIds.contains(siteId))
                .findFirst()
                .orElse(siteIds.getFirst());
    }

    private List<Integer> drawSiteIds() {
        List<Integer> siteIds = new ArrayList<>();
        cluster.getSites().forEach(site -> siteIds.add(site.id));
        Collections.shuffle(siteIds, loop.random);
        return siteIds;
    }

    private void failSite(Fault fault, SimulatedSite site, long durationNanos) {
        long endNanos = loop.getNowNanos() + durationNanos;
        switch (fault) {
            case PAUSE -> site.pausedUntilNanos = Math.max(site.pausedUntilNanos, endNanos);
            case DISK_STALL -> site.diskStalledUntilNanos = Math.max(site.diskStalledUntilNanos, endNanos);
            default -> {
                if (fault == Fault.KILL) {
                    cluster.kill(site.id);
                } else {
                    cluster.crash(site.id, 0);
                }
                if (fault == Fault.DISK_LOSS && ++lostDiskCount <= SITE_COUNT / 2) {
                    site.disk = new SimulatedDisk();
                }
                loop.schedule(durationNanos, () -> cluster.start(site.id));
            }
        }
    }

    private void cutLinks(BiPredicate<Integer, Integer> filter, long durationNanos) {
        for (SimulatedSite source : cluster.getSites()) {
            for (SimulatedSite target : cluster.getSites()) {
                if (source != target && filter.test(source.id, target.id)) {
                    cutCounts[source.id][target.id]++;
                    cluster.network.cutOneWay(source.id, target.id);
                    loop.schedule(durationNanos, () -> {
                        if (--cutCounts[source.id][target.id] == 0) {
                            cluster.network.restoreOneWay(source.id, target.id);
                        }
                    });
                }
            }
        }
    }
}
