package dev.ordo.archive;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the order from the archives of one or more sites. Each fills the others' gaps and damaged parts. */
final class ArchiveReader implements Closeable {
    private final ArchiveHistory history;
    private final Set<UUID> clusterIds = new LinkedHashSet<>();

    /** The segments that start after the last entry that was read, by first seqno. */
    private final Deque<SegmentHead> segments = new ArrayDeque<>();

    /** For each site's directory, its last segment that has started. The first is the one that gave the last entry. */
    private final LinkedHashMap<Path, SegmentCursor> cursorsByDirectory = new LinkedHashMap<>();

    private @Nullable Path lastFile;
    private @Nullable IOException lastError;

    ArchiveReader(List<Path> directories, long firstSeqno) throws IOException {
        this(directories, firstSeqno, null);
    }

    /** Reads the cluster with clusterId or, if that is null, the first that has a segment at firstSeqno. */
    ArchiveReader(List<Path> directories, long firstSeqno, @Nullable UUID clusterId) throws IOException {
        if (clusterId != null) {
            clusterIds.add(clusterId);
        }
        List<SegmentHead> heads = new ArrayList<>();
        for (Path directory : directories) {
            heads.addAll(SegmentHead.listHeads(directory, error -> lastError = error));
        }
        heads.sort(Comparator.comparingLong(SegmentHead::seqno));
        // A restored cluster may share the archive. Its segments start after those that continue its backup.
        Map<Path, SegmentHead> startedHeads = new HashMap<>();
        heads.stream()
                .filter(head -> head.seqno() <= firstSeqno)
                .forEach(head -> startedHeads.put(head.segment().getDirectory(), head));
        heads.stream().filter(startedHeads::containsValue).forEach(head -> clusterIds.add(head.clusterId()));
        heads.forEach(head -> clusterIds.add(head.clusterId()));
        heads.removeIf(head -> !head.clusterId().equals(clusterIds.iterator().next()));
        history = new ArchiveHistory(heads, error -> lastError = error);
        heads.stream()
                .filter(head -> history.containsEntry(head.generation(), head.seqno()))
                .forEach(segments::add);
    }

    /** Returns the cluster whose archived entries continue state, or null if there is none or no choice. */
    static @Nullable UUID findClusterId(List<Path> directories, OrderState state) throws IOException {
        Set<UUID> candidateIds = new TreeSet<>();
        for (Path directory : directories) {
            SegmentHead.listHeads(directory, _ -> {}).forEach(head -> candidateIds.add(head.clusterId()));
        }
        if (candidateIds.size() > 1) {
            for (UUID clusterId : candidateIds) {
                try (ArchiveReader reader = new ArchiveReader(directories, state.getSeqno() + 1, clusterId)) {
                    if (reader.continuesState(state.copy())) {
                        return clusterId;
                    }
                }
            }
        }
        return null;
    }

    /**
     * Returns directories without the sites' subdirectories that hold another history of state's generation. That exists if a forced
     * recovery was run at two sites in turn.
     */
    static List<Path> selectHistory(List<Path> directories, @Nullable UUID clusterId, OrderState state)
            throws IOException {
        if (Entry.getGeneration(state.getView()) == 0) {
            return directories;
        }
        Set<Path> siteDirectories = new LinkedHashSet<>();
        try (ArchiveReader reader = new ArchiveReader(directories, state.getSeqno() + 1, clusterId)) {
            reader.listHeads()
                    .forEach(head -> siteDirectories.add(head.segment().getDirectory()));
        }
        List<Path> selected = new ArrayList<>();
        for (Path directory : siteDirectories) {
            try (ArchiveReader reader = new ArchiveReader(List.of(directory), state.getSeqno() + 1, clusterId)) {
                if (!reader.contradictsState(state.copy())) {
                    selected.add(directory);
                }
            }
        }
        return selected.size() == siteDirectories.size() ? directories : selected;
    }

    /** Advances state to the first payload. Returns whether an entry of its generation on the way does not fit it. */
    private boolean contradictsState(OrderState state) {
        try {
            Entry entry;
            do {
                entry = readEntry(state.getSeqno() + 1);
                if (!state.isContinuedBy(entry)) {
                    return Entry.getGeneration(entry.view()) == Entry.getGeneration(state.getView());
                }
                state.apply(entry);
            } while (!(entry.body() instanceof Payload));
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    /** Advances state to the first payload, whose view, incarnation and counter fit only its own cluster's state. */
    private boolean continuesState(OrderState state) {
        try {
            Entry entry;
            do {
                entry = readEntry(state.getSeqno() + 1);
                state.apply(entry);
            } while (!(entry.body() instanceof Payload));
            return true;
        } catch (IOException | AssertionError _) {
            return false;
        }
    }

    /** Returns the entry at seqno, which must not be below that of an earlier call. */
    Entry readEntry(long seqno) throws IOException {
        while (!segments.isEmpty() && segments.getFirst().seqno() <= seqno) {
            ArchiveSegment segment = segments.removeFirst().segment();
            SegmentCursor replaced = cursorsByDirectory.put(segment.getDirectory(), new SegmentCursor(segment));
            if (replaced != null) {
                replaced.close();
            }
        }
        if (history.hasFork(seqno) || (history.hasForkBefore(seqno) && hasDifferentEntries(seqno))) {
            throw new IOException(
                    "the archive holds two histories from seqno=%d, because recover-majority was run at two sites. Name only the subdirectories of sites with the history to restore"
                            .formatted(seqno));
        }
        for (SegmentCursor cursor : List.copyOf(cursorsByDirectory.values())) {
            Entry entry = cursor.findEntry(seqno);
            if (entry != null && history.containsEntry(Entry.getGeneration(entry.view()), seqno)) {
                cursorsByDirectory.putFirst(cursor.segment.getDirectory(), cursor);
                lastFile = cursor.segment.file();
                return entry;
            }
        }
        throw new IOException(describeGap(seqno));
    }

    /** Returns the first seqno of the next segment that starts after the last call of {@link #readEntry}, or 0. */
    long getNextSegmentSeqno() {
        return segments.isEmpty() ? 0 : segments.getFirst().seqno();
    }

    /** Returns the cluster's segments that no call of {@link #readEntry} has reached. */
    List<SegmentHead> listHeads() {
        return List.copyOf(segments);
    }

    /** Returns whether two sites' archives hold different entries at seqno, neither of which is known to be discarded. */
    private boolean hasDifferentEntries(long seqno) {
        Set<ByteBuffer> encodedEntries = new HashSet<>();
        for (SegmentCursor cursor : cursorsByDirectory.values()) {
            Entry entry = cursor.findEntry(seqno);
            if (entry != null && history.containsEntry(Entry.getGeneration(entry.view()), seqno)) {
                encodedEntries.add(ByteBuffer.wrap(entry.encode()));
            }
        }
        return encodedEntries.size() > 1;
    }

    private String describeGap(long seqno) {
        String description =
                "the archive has no intact entry at seqno=%d (last file read: %s): it is damaged or incomplete, or ends too soon after the target. Add another site's archive, or choose an earlier target"
                        .formatted(seqno, Objects.toString(lastFile, "none"));
        if (history.lacksForcedView()) {
            description +=
                    ". It lacks the seqno of a recover-majority, so any earlier entry may be a discarded one; to use those, remove the later files";
        }
        if (clusterIds.size() > 1) {
            description += ". The archive holds the clusters %s; name the subdirectory of one".formatted(clusterIds);
        }
        return lastError == null ? description : description + ". A file is unreadable: " + lastError;
    }

    @Override
    public void close() throws IOException {
        for (SegmentCursor cursor : cursorsByDirectory.values()) {
            cursor.close();
        }
    }

    /** Opens its segment when it is first needed. */
    private final class SegmentCursor implements Closeable {
        private final ArchiveSegment segment;
        private ArchiveSegment.@Nullable EntryReader reader;

        /** Null before the first entry and after the last. */
        private @Nullable Entry entry;

        SegmentCursor(ArchiveSegment segment) {
            this.segment = segment;
        }

        @Nullable
        Entry findEntry(long seqno) {
            try {
                if (reader == null) {
                    reader = new ArchiveSegment.EntryReader(segment);
                    entry = reader.readEntry();
                }
                while (entry != null && entry.seqno() < seqno) {
                    entry = reader.readEntry();
                }
            } catch (IOException e) {
                lastError = e;
                entry = null;
            }
            return entry != null && entry.seqno() == seqno ? entry : null;
        }

        @Override
        public void close() throws IOException {
            if (reader != null) {
                reader.close();
            }
        }
    }
}
