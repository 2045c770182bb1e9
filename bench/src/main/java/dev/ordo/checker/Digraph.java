package dev.ordo.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A directed graph of millions of labelled edges in primitive arrays, with a linear-time search for a cycle. */
final class Digraph {
    private static final int NONE = -1;

    record Edge(int source, int target, String label) {}

    /** Each node's latest outgoing edge. {@link #previousEdges} links it to the earlier ones. */
    private int[] lastEdges = new int[0];

    private int[] previousEdges = new int[0];
    private int[] sources = new int[0];
    private int[] targets = new int[0];
    private String[] labels = new String[0];
    private int nodeCount;
    private int edgeCount;

    /** Returns the new node. Nodes are numbered from 0. */
    int addNode() {
        if (nodeCount == lastEdges.length) {
            lastEdges = Arrays.copyOf(lastEdges, 2 * nodeCount + 1);
        }
        lastEdges[nodeCount] = NONE;
        return nodeCount++;
    }

    /** Ignores an edge from a node to itself. */
    void addEdge(int source, int target, String label) {
        if (source == target) {
            return;
        }
        if (edgeCount == targets.length) {
            previousEdges = Arrays.copyOf(previousEdges, 2 * edgeCount + 1);
            sources = Arrays.copyOf(sources, previousEdges.length);
            targets = Arrays.copyOf(targets, previousEdges.length);
            labels = Arrays.copyOf(labels, previousEdges.length);
        }
        previousEdges[edgeCount] = lastEdges[source];
        sources[edgeCount] = source;
        targets[edgeCount] = target;
        labels[edgeCount] = label;
        lastEdges[source] = edgeCount++;
    }

    int getEdgeCount() {
        return edgeCount;
    }

    /** Removes all but the first {@code keptCount} edges. */
    void truncateEdges(int keptCount) {
        while (edgeCount > keptCount) {
            edgeCount--;
            lastEdges[sources[edgeCount]] = previousEdges[edgeCount];
        }
    }

    /** Returns the edges of a short cycle in order, or none if the graph is acyclic. */
    List<Edge> findCycle() {
        int[] inDegrees = removeAcyclicPrefix();
        int[] predecessors = new int[nodeCount];
        int node = NONE;
        for (int edge = 0; edge < edgeCount; edge++) {
            if (inDegrees[sources[edge]] > 0) {
                node = targets[edge];
                predecessors[node] = sources[edge];
            }
        }
        if (node == NONE) {
            return List.of();
        }
        // Each remaining node has a remaining predecessor, so a walk that is long enough ends inside a cycle.
        for (int step = 0; step < nodeCount; step++) {
            node = predecessors[node];
        }
        return findShortestCycle(node);
    }

    /** Repeatedly removes nodes without incoming edges, and returns the remaining in-degrees. */
    private int[] removeAcyclicPrefix() {
        int[] inDegrees = new int[nodeCount];
        for (int edge = 0; edge < edgeCount; edge++) {
            inDegrees[targets[edge]]++;
        }
        var queue = new ArrayDeque<Integer>();
        for (int node = 0; node < nodeCount; node++) {
            if (inDegrees[node] == 0) {
                queue.add(node);
            }
        }
        while (!queue.isEmpty()) {
            for (int edge = lastEdges[queue.remove()]; edge != NONE; edge = previousEdges[edge]) {
                if (--inDegrees[targets[edge]] == 0) {
                    queue.add(targets[edge]);
                }
            }
        }
        return inDegrees;
    }

    private List<Edge> findShortestCycle(int start) {
        int[] incomingEdges = new int[nodeCount];
        Arrays.fill(incomingEdges, NONE);
        var queue = new ArrayDeque<>(List.of(start));
        while (incomingEdges[start] == NONE) {
            for (int edge = lastEdges[queue.remove()]; edge != NONE; edge = previousEdges[edge]) {
                if (incomingEdges[targets[edge]] == NONE) {
                    incomingEdges[targets[edge]] = edge;
                    queue.add(targets[edge]);
                }
            }
        }
        var cycle = new ArrayList<Edge>();
        int node = start;
        do {
            int edge = incomingEdges[node];
            cycle.add(new Edge(sources[edge], node, labels[edge]));
            node = sources[edge];
        } while (node != start);
        return cycle.reversed();
    }
}
