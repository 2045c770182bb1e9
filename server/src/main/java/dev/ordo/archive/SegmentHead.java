package dev.ordo.archive;

import dev.ordo.broadcast.entry.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A segment, with the position of its first intact entry. */
record SegmentHead(ArchiveSegment segment, UUID clusterId, long generation, long seqno) {
    /** The order in which a site has written its segments. After a forced view, it can go back to an earlier seqno. */
    static final Comparator<SegmentHead> WRITE_ORDER =
            Comparator.comparingLong(SegmentHead::generation).thenComparingLong(SegmentHead::seqno);

    /** Lists the segments in and below directory that have an intact entry. errorListener is told of unreadable ones. */
    static List<SegmentHead> listHeads(Path directory, Consumer<IOException> errorListener) throws IOException {
        List<SegmentHead> heads = new ArrayList<>();
        for (ArchiveSegment segment : ArchiveSegment.listSegments(directory)) {
            try (var reader = new ArchiveSegment.EntryReader(segment)) {
                Entry entry = reader.readEntry();
                if (entry != null) {
                    heads.add(new SegmentHead(
                            segment, reader.getClusterId(), Entry.getGeneration(entry.view()), entry.seqno()));
                }
            } catch (IOException e) {
                errorListener.accept(e);
            }
        }
        return heads;
    }
}
