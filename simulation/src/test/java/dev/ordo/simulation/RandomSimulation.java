package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.Ordering;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One seeded run: a random cluster under random faults, whose safety is checked at every step. Then the faults end, and
 * liveness is checked twice: with all sites, and with a bare majority.
 */
final class RandomSimulation {
    enum Variant {
        DEFAULT,
        TIMESTAMP_ORDER,
        /** Regions have standbys, which take over on commands and after short absences. */
        STANDBYS,
        /** As {@link #STANDBYS}, with the quorums of cluster version 5. */
        STANDBYS_WITHOUT_TIE_BREAKERS,
        /** The failure timeout and the sites' bandwidths are random too. */
        RANDOM_LIMITS
    }

    private static final int[] SITE_COUNTS = {1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 5, 7};
    private static final long FAULT_PERIOD_NANOS = 8 * SECOND;
    /** Covers the longest fault that may still be running, a state transfer, and catching up through tiny buffers. */
    private static final long RECOVERY_TIMEOUT_NANOS = 30 * SECOND;
    /** Promise P4. */
    private static final long COMMIT_TIMEOUT_NANOS = 3 * SECOND;

    private final EventLoop loop;
    private final SimulatedCluster cluster;

    RandomSimulation(long seed, Function<SimulatedCluster, Application> applicationFactory, Variant variant) {
        boolean drawsLimits = variant == Variant.RANDOM_LIMITS;
        Ordering ordering = variant == Variant.TIMESTAMP_ORDER ? Ordering.TIMESTAMP : Ordering.SEQUENCER;
        loop = new EventLoop(seed);
        long failureTimeoutNanos = drawsLimits
                ? loop.random.nextLong(150 * MILLISECOND, 600 * MILLISECOND)
                : BroadcastSettings.DEFAULT.failureTimeoutNanos();
        ClusterOptions options = drawOptions(ordering, failureTimeoutNanos);
        if (variant == Variant.STANDBYS || variant == Variant.STANDBYS_WITHOUT_TIE_BREAKERS) {
            options = options.withStandbys(
                    loop.random.nextInt(Math.min(3, options.siteCount())) + 1,
                    loop.drawDuration(100 * MILLISECOND, 3 * SECOND));
        }
        cluster = new SimulatedCluster(loop, options, applicationFactory);
        cluster.checker.permitsTieBreakers = variant != Variant.STANDBYS_WITHOUT_TIE_BREAKERS;
        loop.trace("options", cluster.options);
        long maxDelayNanos = loop.drawDuration(MILLISECOND, 160 * MILLISECOND);
        for (int firstId = 1; firstId <= SimulatedNetwork.MAX_SITE_COUNT; firstId++) {
            for (int secondId = 1; secondId < firstId; secondId++) {
                long delayNanos = loop.random.nextLong(maxDelayNanos / 8, maxDelayNanos);
                cluster.network.setDelay(firstId, secondId, Math.min(failureTimeoutNanos / 5, delayNanos));
            }
        }
        for (int siteId = 1; drawsLimits && siteId <= SimulatedNetwork.MAX_SITE_COUNT; siteId++) {
            cluster.network.capUplink(siteId, cluster.options.siteCount() * (32_000L << loop.random.nextInt(6)));
        }
        cluster.network.jitterNanos = maxDelayNanos / 20;
        cluster.getSites().forEach(site -> site.clockRate = 1 + loop.random.nextDouble(-0.01, 0.01));
    }

    /** Returns how many entries the running processes have ordered by timestamp. */
    long countMergedEntries() {
        return cluster.getProcesses().stream()
                .mapToLong(process -> process.getStatus().counters().mergedEntryCount())
                .sum();
    }

    long countTakeoverSteps() {
        return cluster.checker.getOrder().stream()
                .filter(entry ->
                        entry.body() instanceof Configuration configuration && configuration.takeover() != null)
                .count();
    }

    Application getApplication() {
        return cluster.application;
    }

    /** Runs to the end, and returns the digest of the trace. */
    long run() {
        FaultInjector faults = new FaultInjector(cluster);
        cluster.startAll();
        faults.start();
        for (int index = 0; index < 3 * cluster.options.standbyCount(); index++) {
            loop.schedule(loop.random.nextLong(FAULT_PERIOD_NANOS), faults::requestTakeover);
        }
        loop.runFor(FAULT_PERIOD_NANOS);
        faults.stop();
        await("all sites rejoin", this::areMembersActive, RECOVERY_TIMEOUT_NANOS);
        cluster.application.stopLoad();
        await("all submissions finish", this::isSettled, RECOVERY_TIMEOUT_NANOS);
        checkBareMajorityCommits();

        return loop.getTraceDigest();
    }

    private ClusterOptions drawOptions(Ordering ordering, long failureTimeoutNanos) {
        int siteCount = loop.drawChance(0.02) ? 9 : SITE_COUNTS[loop.random.nextInt(SITE_COUNTS.length)];
        BroadcastSettings defaults = BroadcastSettings.DEFAULT;
        boolean hasSmallBuffers = loop.drawChance(0.5);
        BroadcastSettings settings = new BroadcastSettings(
                failureTimeoutNanos,
                defaults.diskTimeoutNanos(),
                loop.drawDuration(MILLISECOND / 10, 20 * MILLISECOND),
                loop.drawChance(0.2),
                hasSmallBuffers ? 1 << loop.random.nextInt(12, 16) : defaults.maxInFlightBytes(),
                hasSmallBuffers ? 1 << loop.random.nextInt(11, 16) : defaults.maxUnappliedBytes(),
                ordering);
        long retainedEntryCount = loop.drawChance(0.5) ? Integer.MAX_VALUE : loop.random.nextLong(20, 200);
        return new ClusterOptions(
                siteCount, settings, loop.drawDuration(MILLISECOND / 2, 100 * MILLISECOND), retainedEntryCount);
    }

    private List<SimulatedSite> getMembers() {
        return cluster.checker.getConfiguration().sites().stream()
                .map(member -> cluster.getSite(member.id()))
                .toList();
    }

    private boolean areMembersActive() {
        Configuration configuration = cluster.checker.getConfiguration();
        return configuration.takeover() == null
                && configuration.sites().stream()
                        .allMatch(member -> member.isVoter()
                                || (member.isStandby()
                                        && configuration.listRegionPeers(member).stream()
                                                .anyMatch(Configuration.Site::isVoter)))
                && getMembers().stream()
                        .allMatch(site ->
                                site.isRunning() && site.process.getStatus().participation() == Participation.ACTIVE);
    }

    private boolean isSettled() {
        long nowNanos = loop.getNowNanos();
        return areMembersActive()
                && cluster.application.isIdle()
                && getMembers().stream()
                        .allMatch(site -> nowNanos > site.pausedUntilNanos
                                && nowNanos > site.diskStalledUntilNanos
                                && nowNanos > site.applyStalledUntilNanos
                                && site.process.getAppliedSeqno()
                                        >= cluster.checker.getLastSeqno()
                                                - getMembers().size());
    }

    /** Fails as many sites as a majority allows, the sequencer first. Each survivor must then commit in time. */
    private void checkBareMajorityCommits() {
        loop.runFor(2 * SECOND); // Lets the frames arrive that the faults have held back.
        await("the cluster stays settled", this::isSettled, RECOVERY_TIMEOUT_NANOS);
        List<SimulatedSite> survivors = new ArrayList<>(getMembers());
        survivors.removeIf(
                site -> !SiteSet.contains(cluster.checker.getConfiguration().getVoterSet(), site.id));
        int sequencerId = cluster.findSequencerId();
        for (int count = (survivors.size() - 1) / 2; count > 0; count--) {
            SimulatedSite targetSite = survivors.stream()
                    .filter(site -> site.id == sequencerId)
                    .findFirst()
                    .orElseGet(() -> survivors.get(loop.random.nextInt(survivors.size())));
            survivors.remove(targetSite);
            failForGood(targetSite);
        }
        Set<Integer> committedSiteIds = new HashSet<>();
        for (SimulatedSite site : survivors) {
            SiteProcess process = site.process;
            process.execute(() -> cluster.application.startProbe(process, () -> committedSiteIds.add(site.id)));
        }
        await("a bare majority commits", () -> committedSiteIds.size() == survivors.size(), COMMIT_TIMEOUT_NANOS);
    }

    private void failForGood(SimulatedSite targetSite) {
        long endNanos = loop.getNowNanos() + 3600 * SECOND;
        int kind = loop.random.nextInt(5);
        loop.trace("failForGood", targetSite.id, kind);
        switch (kind) {
            case 0 -> cluster.crash(targetSite.id, 0);
            case 1 -> cluster.kill(targetSite.id);
            case 2 -> targetSite.pausedUntilNanos = endNanos;
            case 3 -> targetSite.diskStalledUntilNanos = endNanos;
            default -> {
                for (SimulatedSite other : cluster.getSites()) {
                    if (loop.drawChance(0.5)) {
                        cluster.network.cutOneWay(targetSite.id, other.id);
                    }
                    if (loop.drawChance(0.5)) {
                        cluster.network.cutOneWay(other.id, targetSite.id);
                    }
                }
            }
        }
    }

    private void await(String goal, BooleanSupplier condition, long timeoutNanos) {
        for (long deadlineNanos = loop.getNowNanos() + timeoutNanos; !condition.getAsBoolean(); ) {
            if (loop.getNowNanos() >= deadlineNanos) {
                throw new AssertionError("Liveness: timeout before " + goal + cluster.describe());
            }
            loop.runFor(50 * MILLISECOND);
        }
    }
}
