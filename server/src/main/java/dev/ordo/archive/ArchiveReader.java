package dev.ordo.archive;

import dev.ordo.broadcast.Entry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the order from the archives of one or more sites. Each fills the others' gaps and damaged parts. */
final class ArchiveReader implements Closeable {
    private final Deque<ArchiveSegment> segments;
    private ArchiveSegment.@Nullable EntryReader reader;
    private @Nullable Path lastFile;
    private @Nullable UUID clusterId;
    private @Nullable Entry lastEntry;

    ArchiveReader(List<Path> directories, long firstSeqno) throws IOException {
        List<ArchiveSegment> allSegments = new ArrayList<>();
        for (Path directory : directories) {
            allSegments.addAll(ArchiveSegment.listSegments(directory));
        }
        allSegments.sort(Comparator.comparingLong(ArchiveSegment::firstSeqno));
        segments = new ArrayDeque<>();
        Set<Path> startedDirectories = new HashSet<>();
        for (ArchiveSegment segment : allSegments.reversed()) {
            if (segment.firstSeqno() > firstSeqno
                    || startedDirectories.add(segment.file().resolveSibling("."))) {
                segments.addFirst(segment);
            }
        }
    }

    /** Returns the entry at seqno, which must not be below that of an earlier call. */
    Entry readEntry(long seqno) throws IOException {
        while (lastEntry == null || lastEntry.seqno() != seqno) {
            if (reader == null) {
                reader = openNextSegment(seqno);
            }
            lastEntry = reader.readEntry();
            if (lastEntry == null) {
                reader.close();
                reader = null;
            } else if (clusterId == null) {
                clusterId = reader.getClusterId();
            } else if (!clusterId.equals(reader.getClusterId())) {
                throw new IOException("the archive holds the clusters %s and %s; name the subdirectory of one"
                        .formatted(clusterId, reader.getClusterId()));
            }
        }
        return lastEntry;
    }

    private ArchiveSegment.EntryReader openNextSegment(long seqno) throws IOException {
        ArchiveSegment segment = segments.poll();
        if (segment == null || segment.firstSeqno() > seqno) {
            throw new IOException(
                    "the archive has no intact entry at seqno=%d (last file read: %s): it is damaged or incomplete, or ends too soon after the target. Add another site's archive, or choose an earlier target"
                            .formatted(seqno, Objects.toString(lastFile, "none")));
        }
        lastFile = segment.file();
        return new ArchiveSegment.EntryReader(segment);
    }

    @Override
    public void close() throws IOException {
        if (reader != null) {
            reader.close();
        }
    }
}
