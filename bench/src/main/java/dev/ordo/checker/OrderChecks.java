package dev.ordo.checker;

import dev.ordo.checker.Attempt.ReadMode;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Looks for a cycle among the data dependencies, and then for one with the edges of each ordering promise added. A
 * cycle means that no serial order keeps that promise.
 */
final class OrderChecks {
    /** The documented lease of 1.5 s, plus clock drift. */
    static final long LEASE_MICROS = 1_550_000;

    private final List<Attempt> attempts;
    private final VersionOrder versions;
    private final Digraph graph;
    private final Violations violations;
    private final long clockSkewMicros;

    /** {@code clockSkewMicros} bounds the difference between the recorders' clocks. */
    OrderChecks(History history, VersionOrder versions, long clockSkewMicros, Violations violations) {
        this.attempts = history.attempts();
        this.versions = versions;
        this.graph = versions.getGraph();
        this.clockSkewMicros = clockSkewMicros;
        this.violations = violations;
    }

    void run() {
        if (!checkAcyclic(Check.DEPENDENCY_CYCLE, () -> {})) {
            return;
        }
        List<Integer> all = IntStream.range(0, attempts.size()).boxed().toList();
        checkAcyclic(Check.OWN_COMMIT, () -> {
            // A client belongs to one recorder, so its times have no skew. A cut-off site knows only its own commits.
            groupBy(all, attempt -> attempt.client)
                    .forEach(group -> addRealTimeEdges(group, index -> !attempts.get(index).isMarkedStale, 0));
            groupBy(all, attempt -> attempt.site + " " + attempt.client)
                    .forEach(group -> addRealTimeEdges(group, index -> attempts.get(index).isMarkedStale, 0));
        });
        checkAcyclic(
                Check.STRICT_READ,
                () -> addRealTimeEdges(
                        all,
                        index -> versions.isApplied(index) || attempts.get(index).readMode == ReadMode.STRICT,
                        clockSkewMicros));
        checkAcyclic(Check.MIN_SEQNO, this::addPredecessorEdges);
        checkAcyclic(
                Check.UNMARKED_STALE_READ,
                () -> addRealTimeEdges(
                        all, index -> !attempts.get(index).isMarkedStale, LEASE_MICROS + clockSkewMicros));
    }

    private boolean checkAcyclic(Check check, Runnable addEdges) {
        int dependencyCount = graph.getEdgeCount();
        addEdges.run();
        List<Digraph.Edge> cycle = graph.findCycle();
        graph.truncateEdges(dependencyCount);
        if (!cycle.isEmpty()) {
            violations.add(
                    check,
                    cycle.stream()
                                    .filter(edge -> edge.source() < attempts.size())
                                    .map(edge -> "%s%n  %s%n".formatted(attempts.get(edge.source()), edge.label()))
                                    .collect(Collectors.joining())
                            + "the first");
        }
        return cycle.isEmpty();
    }

    /**
     * Orders each acknowledged update of {@code group} before each follower that began over {@code delayMicros} after
     * it. A chain of extra nodes, one for each acknowledgement, keeps the number of edges linear.
     */
    private void addRealTimeEdges(List<Integer> group, Predicate<Integer> isFollower, long delayMicros) {
        List<Integer> commits = group.stream()
                .filter(index -> attempts.get(index).isAcknowledgedUpdate())
                .sorted(Comparator.comparingLong(index -> attempts.get(index).endMicros))
                .toList();
        List<Integer> followers = group.stream()
                .filter(isFollower)
                .sorted(Comparator.comparingLong(index -> attempts.get(index).startMicros))
                .toList();
        int commitCount = 0;
        int chainNode = graph.addNode();
        for (int follower : followers) {
            while (commitCount < commits.size()
                    && attempts.get(commits.get(commitCount)).endMicros + delayMicros
                            < attempts.get(follower).startMicros) {
                int nextNode = graph.addNode();
                graph.addEdge(chainNode, nextNode, "");
                graph.addEdge(commits.get(commitCount++), nextNode, "was acknowledged before the start of");
                chainNode = nextNode;
            }
            graph.addEdge(chainNode, follower, "");
        }
    }

    private void addPredecessorEdges() {
        var followerIndexByPredecessorId = new HashMap<Long, Integer>();
        for (int index = 0; index < attempts.size(); index++) {
            if (attempts.get(index).predecessorId != 0) {
                followerIndexByPredecessorId.put(attempts.get(index).predecessorId, index);
            }
        }
        for (int index = 0; index < attempts.size(); index++) {
            Integer followerIndex = followerIndexByPredecessorId.get(attempts.get(index).id);
            if (followerIndex != null) {
                graph.addEdge(index, followerIndex, "gave its seqno to");
            }
        }
    }

    private Collection<List<Integer>> groupBy(List<Integer> indexes, Function<Attempt, String> getGroup) {
        return indexes.stream()
                .collect(Collectors.groupingBy(index -> getGroup.apply(attempts.get(index))))
                .values();
    }
}
