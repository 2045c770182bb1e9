package dev.ordo.archive;

import dev.ordo.broadcast.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells a cluster's archived entries from those that a forced view has discarded. The archives of the sites that were
 * ahead of the survivor hold those under seqnos that the cluster has used again.
 */
final class ArchiveHistory {
    /** By generation: the last seqno up to which the earlier generations' entries are known to be in the order. */
    private final NavigableMap<Long, Long> lastInheritedSeqnos = new TreeMap<>();

    /** Finds the forced views in the segments of one cluster. It reads those in which a generation can start. */
    ArchiveHistory(List<SegmentHead> heads, Consumer<IOException> errorListener) {
        Map<Path, SegmentHead> successors = new HashMap<>();
        for (SegmentHead head :
                heads.stream().sorted(SegmentHead.WRITE_ORDER.reversed()).toList()) {
            lastInheritedSeqnos.putIfAbsent(head.generation(), 0L);
            SegmentHead successor = successors.put(head.segment().getDirectory(), head);
            if (successor == null || successor.generation() != head.generation()) {
                try {
                    scanSegment(head);
                } catch (IOException e) {
                    errorListener.accept(e);
                }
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
                } else if (previous != null && generation != Entry.getGeneration(previous.view())) {
                    lastInheritedSeqnos.merge(generation, previous.seqno(), Math::max);
                }
                previous = entry;
            }
        }
    }

    /** Returns false if a later generation has replaced the entry of generation at seqno, or starts at an unknown seqno. */
    boolean containsEntry(long generation, long seqno) {
        return lastInheritedSeqnos.tailMap(generation, false).values().stream()
                .allMatch(lastSeqno -> seqno <= lastSeqno);
    }

    /** Returns whether the archives hold entries from before and after a forced view, but not that view. */
    boolean lacksForcedView() {
        return lastInheritedSeqnos.values().stream().skip(1).anyMatch(lastSeqno -> lastSeqno == 0);
    }
}
