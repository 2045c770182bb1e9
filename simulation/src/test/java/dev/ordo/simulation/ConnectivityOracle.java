package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides from the injected faults, and not from the sites' status, when a site counts as connected.
 *
 * <p>A site is connected if it works, and some running site has links to it and to a majority of connected sites. After
 * an outage it counts again from its first commit. Longer routes take time to form, so a site must also share a neighbor
 * with each site that has links to a majority, since any of them may be the sequencer.
 */
final class ConnectivityOracle {
    private static final long SAMPLE_INTERVAL_NANOS = 5 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    /** By site id: since when it has been connected. A site in an outage is absent. */
    private final Map<Integer, Long> connectedSinceNanos = new HashMap<>();
    /** By site id: the probe that will end its outage. */
    private final Map<Integer, Probe> probes = new HashMap<>();

    private record Probe(SiteProcess process, long startNanos) {}

    ConnectivityOracle(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.loop = cluster.loop;
        sample();
    }

    /** Returns whether the site has been connected from {@code startNanos} until now. */
    boolean isConnectedSince(int siteId, long startNanos) {
        return connectedSinceNanos.getOrDefault(siteId, Long.MAX_VALUE) <= startNanos;
    }

    Set<Integer> getConnectedSiteIds() {
        return new TreeSet<>(connectedSinceNanos.keySet());
    }

    private void sample() {
        Set<Integer> reachableIds = findMajorityMembers(cluster.getSites().stream()
                .filter(site -> isRelaying(site) && loop.getNowNanos() >= site.diskStalledUntilNanos)
                .map(site -> site.id)
                .collect(Collectors.toSet()));
        connectedSinceNanos.keySet().retainAll(reachableIds);
        Set<Integer> lostIds = getConnectedSiteIds();
        lostIds.removeAll(findMajorityMembers(lostIds));
        if (lostIds.stream().anyMatch(siteId -> connectedSinceNanos.get(siteId) < getRecentNanos())) {
            connectedSinceNanos.keySet().removeAll(lostIds);
        }
        probes.keySet().retainAll(reachableIds);
        for (int siteId : new TreeSet<>(reachableIds)) {
            if (!connectedSinceNanos.containsKey(siteId)) {
                startProbe(cluster.findProcess(siteId));
            }
        }
        loop.schedule(SAMPLE_INTERVAL_NANOS, this::sample);
    }

    /** After a general outage, the sites' first commits are spread over up to this period. */
    private long getRecentNanos() {
        return loop.getNowNanos() - 200 * MILLISECOND;
    }

    private void startProbe(SiteProcess process) {
        int siteId = process.site.id;
        Probe running = probes.get(siteId);
        if (!process.hasState() || (running != null && running.process() == process)) {
            return;
        }
        Probe probe = new Probe(process, loop.getNowNanos());
        probes.put(siteId, probe);
        process.execute(() -> cluster.application.startProbe(process, () -> {
            if (probes.remove(siteId, probe)) {
                connectedSinceNanos.put(siteId, loop.getNowNanos());
            }
        }));
    }

    /** Returns those of the sites that share a running neighbor with a majority of them. */
    private Set<Integer> findMajorityMembers(Set<Integer> siteIds) {
        Set<Integer> memberIds = new TreeSet<>();
        List<Integer> hubIds = new ArrayList<>();
        for (SimulatedSite hub : cluster.getSites()) {
            List<Integer> neighborIds =
                    siteIds.stream().filter(siteId -> isLinked(hub.id, siteId)).toList();
            if (isRelaying(hub) && 2 * neighborIds.size() > cluster.options.siteCount()) {
                memberIds.addAll(neighborIds);
                hubIds.add(hub.id);
            }
        }
        memberIds.removeIf(siteId -> !hubIds.stream().allMatch(hubId -> isWithinOneRelay(siteId, hubId)));
        return memberIds;
    }

    private boolean isWithinOneRelay(int firstId, int secondId) {
        return isLinked(firstId, secondId)
                || cluster.getSites().stream()
                        .anyMatch(relay ->
                                isRelaying(relay) && isLinked(firstId, relay.id) && isLinked(relay.id, secondId));
    }

    private boolean isLinked(int firstId, int secondId) {
        return firstId == secondId || cluster.network.isHealthy(firstId, secondId);
    }

    private boolean isRelaying(SimulatedSite site) {
        return site.isRunning() && loop.getNowNanos() >= site.pausedUntilNanos;
    }
}
