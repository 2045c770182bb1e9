package dev.ordo.cli.faults;

import com.google.common.collect.Sets;
import dev.ordo.checker.FaultWindow;
import dev.ordo.checker.FaultWindow.Effect;
import dev.ordo.checker.HistoryClock;
import dev.ordo.checker.HistoryDirectory;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.cli.cluster.Polling;
import dev.ordo.cli.cluster.SiteStatus;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;

/** Disturbs a local cluster, and records in the history which sites each fault excuses from serving. */
final class FaultInjector {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    final LocalCluster cluster;
    final HistoryDirectory history;
    final Random random;

    private final PrintStream output;
    private final Map<Integer, Long> outageStartMicrosBySite = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> takeoverMicrosByVoter = new HashMap<>();
    private final Set<Integer> pausedSites = new HashSet<>();
    private final Set<Integer> stoppedSites = new HashSet<>();
    private final List<String> failures = new ArrayList<>();
    private String faultName = "";

    FaultInjector(LocalCluster cluster, HistoryDirectory history, long seed, PrintStream output) {
        this.cluster = cluster;
        this.history = history;
        this.random = new Random(seed);
        this.output = output;
    }

    void beginFault(String name) throws IOException {
        faultName = name;
        long nowMicros = HistoryClock.getMicros();
        history.appendFault(new FaultWindow(name, Effect.UNAVAILABLE, Set.of(), nowMicros, nowMicros));
        log("== " + name);
    }

    void log(String message) {
        output.println(HistoryClock.format(HistoryClock.getMicros()) + " " + message);
    }

    void reportFailure(String description) {
        log("FAILED: " + description);
        failures.add(faultName + ": " + description);
    }

    List<String> getFailures() {
        return failures;
    }

    Set<Integer> getAllSites() {
        return new TreeSet<>(cluster.getSiteIds());
    }

    /** Returns the most sites that may fail while the others keep serving. */
    int getMinoritySize() {
        return (cluster.getSiteIds().size() - 1) / 2;
    }

    int findSequencer() throws IOException, InterruptedException {
        waitUntil("a site is the sequencer", () -> cluster.findSequencer().isPresent());
        return cluster.findSequencer().orElseThrow(() -> new IOException("the sequencer stepped down without a fault"));
    }

    /** Returns {@code count} random sites that are not in {@code excludedSites}. */
    Set<Integer> chooseSites(int count, Set<Integer> excludedSites) {
        var sites = new ArrayList<>(cluster.getSiteIds());
        Collections.shuffle(sites, random);
        sites.removeAll(excludedSites);
        return new TreeSet<>(sites.subList(0, count));
    }

    int chooseSite(Set<Integer> excludedSites) {
        return chooseSites(1, excludedSites).iterator().next();
    }

    int chooseFollower() throws IOException, InterruptedException {
        return chooseSite(Set.of(findSequencer()));
    }

    /** Returns the largest minority that includes the sequencer. */
    Set<Integer> chooseMinorityWithSequencer() throws IOException, InterruptedException {
        Set<Integer> sequencer = Set.of(findSequencer());
        return new TreeSet<>(Sets.union(sequencer, chooseSites(getMinoritySize() - 1, sequencer)));
    }

    Duration chooseDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(random.nextInt(minMillis, maxMillis));
    }

    /** Excuses {@code sites} from serving until the next {@link #repair}. Thread-safe. */
    void expectOutage(Set<Integer> sites) {
        sites.forEach(site -> outageStartMicrosBySite.putIfAbsent(site, HistoryClock.getMicros()));
    }

    /** Counts the standby of {@code voter} towards the majority until the next {@link #repair}. No fault may hit it meanwhile. */
    void recordTakeover(int voter) {
        takeoverMicrosByVoter.put(voter, HistoryClock.getMicros());
    }

    void kill(Set<Integer> sites) throws IOException, InterruptedException {
        expectOutage(sites);
        log("kill " + sites);
        for (int site : sites) {
            cluster.killSite(site);
        }
        pausedSites.removeAll(sites);
        stoppedSites.addAll(sites);
    }

    void stop(int site) throws IOException, InterruptedException {
        expectOutage(Set.of(site));
        log("shut down " + site);
        cluster.stopSite(site);
        stoppedSites.add(site);
    }

    void start(Set<Integer> sites) throws IOException, InterruptedException {
        log("start " + sites);
        stoppedSites.removeAll(sites);
        for (int site : sites) {
            cluster.startSite(site);
        }
    }

    void pause(Set<Integer> sites) throws IOException, InterruptedException {
        expectOutage(sites);
        log("pause " + sites);
        for (int site : sites) {
            cluster.pauseSite(site);
        }
        pausedSites.addAll(sites);
    }

    /** Blocks the links between {@code sites} and the others. */
    void isolate(Set<Integer> sites) throws IOException, InterruptedException {
        expectOutage(sites);
        log("isolate " + sites);
        cluster.getNetwork().blockLinks((source, target) -> sites.contains(source) != sites.contains(target));
    }

    /** Blocks links for {@code duration}, in which {@code sites} must behave as cut off. */
    void cutOff(Set<Integer> sites, BiPredicate<Integer, Integer> isBlocked, Duration duration)
            throws IOException, InterruptedException {
        expectOutage(sites);
        log("cut off " + sites);
        cluster.getNetwork().blockLinks(isBlocked);
        // Messages that were on their way can still complete a lease or a commit.
        Thread.sleep(Duration.ofMillis(200));
        long startMicros = HistoryClock.getMicros();
        Thread.sleep(duration);
        Set<Integer> cutOffIds = new TreeSet<>(sites);
        if (Sets.union(sites, stoppedSites).containsAll(getAllSites())) {
            cutOffIds.addAll(cluster.getReplicaIds());
        }
        history.appendFault(
                new FaultWindow(faultName, Effect.CUT_OFF, cutOffIds, startMicros, HistoryClock.getMicros()));
    }

    /** Ends all faults, and returns when each site is active. */
    void repair() throws IOException, InterruptedException {
        log("repair");
        cluster.getNetwork().heal();
        cluster.getNetwork().setConditions(getAllSites(), 0, 0, 0, 0);
        for (int site : pausedSites) {
            cluster.resumeSite(site);
        }
        pausedSites.clear();
        for (int site : stoppedSites) {
            cluster.startSite(site);
        }
        stoppedSites.clear();
        recordWindows(Effect.UNAVAILABLE, outageStartMicrosBySite);
        waitUntilActive(new TreeSet<>(cluster.getNodeIds()));
        recordWindows(Effect.REPLACED, takeoverMicrosByVoter);
        StandbyFaults.restoreVoters(this);
    }

    private void recordWindows(Effect effect, Map<Integer, Long> startMicrosBySite) throws IOException {
        for (var start : startMicrosBySite.entrySet()) {
            history.appendFault(new FaultWindow(
                    faultName, effect, Set.of(start.getKey()), start.getValue(), HistoryClock.getMicros()));
        }
        startMicrosBySite.clear();
    }

    /** A site that has exited is reported as a failure and started again, so that the other checks can run. */
    void waitUntilActive(Set<Integer> sites) throws IOException, InterruptedException {
        var exitedSites = new HashSet<Integer>();
        for (int site : sites) {
            waitUntil("site %d is active".formatted(site), () -> {
                SiteStatus status = cluster.getStatus(site);
                if (status.pid() == null) {
                    if (!exitedSites.add(site)) {
                        throw new IOException("site %d keeps exiting; see its log".formatted(site));
                    }
                    reportFailure("site %d has exited by itself; see its log".formatted(site));
                    cluster.startSite(site);
                }
                return status.state().equals(SiteStatus.ACTIVE);
            });
        }
    }

    void waitUntil(String description, Polling.Condition condition) throws IOException, InterruptedException {
        if (!Polling.waitUntil(TIMEOUT, condition)) {
            throw new IOException("timeout after %d s waiting until %s; states: %s"
                    .formatted(
                            TIMEOUT.toSeconds(),
                            description,
                            cluster.getStatuses().stream()
                                    .map(SiteStatus::state)
                                    .toList()));
        }
    }
}
