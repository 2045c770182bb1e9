package dev.ordo.archive;

import dev.ordo.broadcast.entry.Entry;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Tells a cluster's archived entries from those that a forced view has discarded. The archives of the sites that were
 * ahead of the survivor hold those under seqnos that the cluster has used again.
 */
final class ArchiveHistory {
    /** By generation: the last seqno up to which the earlier generations' entries are known to be in the order. */
    private final NavigableMap<Long, Long> lastInheritedSeqnos = new TreeMap<>();

    /** By generation: its first entry, if that is archived. */
    private final Map<Long, Entry> forcedViews = new HashMap<>();

    /** The generations that a later forced view has bypassed, because its site had none of their entries. */
    private final Set<Long> abandonedGenerations = new HashSet<>();

    /** The seqnos at which two forced views of one generation part. The archives do not tell which of them was abandoned. */
    private final Set<Long> forkSeqnos = new HashSet<>();

    /** Finds the forced views in the segments of one cluster. It reads those in which a generation can start. */
    ArchiveHistory(List<SegmentHead> heads, Consumer<IOException> errorListener) {
        Map<List<Object>, List<SegmentHead>> headsByDirectoryAndGeneration = heads.stream()
                .sorted(SegmentHead.WRITE_ORDER)
                .collect(Collectors.groupingBy(head -> List.of(head.segment().getDirectory(), head.generation())));
        for (List<SegmentHead> group : headsByDirectoryAndGeneration.values()) {
            long generation = group.getFirst().generation();
            lastInheritedSeqnos.putIfAbsent(generation, 0L);
            for (SegmentHead head : generation > 0 && group.size() > 1
                    ? List.of(group.getFirst(), group.getLast())
                    : List.of(group.getLast())) {
                try {
                    scanSegment(head);
                } catch (IOException e) {
                    errorListener.accept(e);
                }
            }
        }
        removeAbandonedGenerations();
    }

    private void removeAbandonedGenerations() {
        for (long generation : List.copyOf(lastInheritedSeqnos.descendingKeySet())) {
            Entry forcedView = forcedViews.get(generation);
            if (forcedView != null && !abandonedGenerations.contains(generation)) {
                Set<Long> bypassedGenerations = lastInheritedSeqnos
                        .subMap(Entry.getGeneration(forcedView.getPreviousView()), false, generation, false)
                        .keySet();
                abandonedGenerations.addAll(bypassedGenerations);
                bypassedGenerations.clear();
            }
        }
    }

    /** One segment never holds both discarded entries and those of a later generation. */
    private void scanSegment(SegmentHead head) throws IOException {
        try (var reader = new ArchiveSegment.EntryReader(head.segment())) {
            Entry previous = null;
            for (Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                long generation = Entry.getGeneration(entry.view());
                if (generation != Entry.getGeneration(entry.getPreviousView())) {
                    lastInheritedSeqnos.merge(generation, entry.seqno() - 1, Math::max);
                    recordForcedView(generation, entry);
                } else if (previous != null && generation != Entry.getGeneration(previous.view())) {
                    lastInheritedSeqnos.merge(generation, previous.seqno(), Math::max);
                }
                previous = entry;
            }
        }
    }

    private void recordForcedView(long generation, Entry entry) {
        Entry other = forcedViews.putIfAbsent(generation, entry);
        if (other != null && (other.seqno() != entry.seqno() || !other.body().equals(entry.body()))) {
            forkSeqnos.add(Math.min(other.seqno(), entry.seqno()));
        }
    }

    /** Returns whether the archives hold two histories from seqno on. */
    boolean hasFork(long seqno) {
        return forkSeqnos.contains(seqno);
    }

    /** Returns whether two forced views of one generation part before seqno. */
    boolean hasForkBefore(long seqno) {
        return !forkSeqnos.isEmpty() && Collections.min(forkSeqnos) < seqno;
    }

    /** Returns false if a later generation has replaced the entry of generation at seqno, or starts at an unknown seqno. */
    boolean containsEntry(long generation, long seqno) {
        return !abandonedGenerations.contains(generation)
                && lastInheritedSeqnos.tailMap(generation, false).values().stream()
                        .allMatch(lastSeqno -> seqno <= lastSeqno);
    }

    /** Returns whether the archives hold entries from before and after a forced view, but not that view. */
    boolean lacksForcedView() {
        return lastInheritedSeqnos.values().stream().skip(1).anyMatch(lastSeqno -> lastSeqno == 0);
    }
}
