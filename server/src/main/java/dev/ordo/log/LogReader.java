package dev.ordo.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the {@link SegmentedLog} of a stopped site. Unlike that site's recovery, it writes nothing. */
public final class LogReader {
    private LogReader() {}

    /** Returns what the last {@link SegmentedLog#reset} of the log in directory stored. */
    public static byte[] readBase(Path directory) throws IOException {
        return readManifest(directory).base();
    }

    /** Returns the first seqno that the log in directory retains, or 0 if it has no segment. */
    public static long readFirstSeqno(Path directory) throws IOException {
        List<Segment> segments = readManifest(directory).segments();
        return segments.isEmpty() ? 0 : segments.getFirst().firstSeqno;
    }

    private static Manifest readManifest(Path directory) throws IOException {
        return Manifest.decode(
                directory, StateFile.read(directory.resolve(Manifest.FILE_NAME)).bytes());
    }

    /**
     * Passes the records from firstSeqno to the end of the log in directory to consumer.
     *
     * @throws CorruptionException if a record that was durable is damaged or not retained
     */
    public static void readRecords(Path directory, long firstSeqno, Consumer<byte[]> consumer) throws IOException {
        Manifest manifest = readManifest(directory);
        List<Segment> segments = manifest.segments();
        if (!segments.isEmpty() && segments.getFirst().firstSeqno > firstSeqno) {
            throw new CorruptionException(
                    "the log starts at seqno=%d, after seqno=%d".formatted(segments.getFirst().firstSeqno, firstSeqno));
        }
        for (int index = Math.max(0, manifest.findSegmentIndex(firstSeqno)); index < segments.size(); index++) {
            long endSeqno = manifest.getEndSeqno(index);
            try (SegmentReader reader = new SegmentReader(segments.get(index), segments.get(index).firstSeqno)) {
                long durableEndSeqno;
                CorruptionException missingSyncMark = null;
                try {
                    durableEndSeqno = endSeqno == Long.MAX_VALUE ? reader.readSyncMark() : endSeqno;
                } catch (CorruptionException exception) {
                    OptionalLong copy = reader.findLatestSyncMarkCopy();
                    missingSyncMark = copy.isPresent() ? null : exception;
                    durableEndSeqno = copy.orElse(0);
                }
                while (reader.getNextSeqno() < endSeqno) {
                    byte[] record =
                            reader.getNextSeqno() < durableEndSeqno ? reader.readRecord() : reader.tryReadRecord();
                    if (record == null) {
                        checkEnd(segments.get(index), reader, missingSyncMark);
                        return;
                    }
                    if (reader.getNextSeqno() > firstSeqno) {
                        consumer.accept(record);
                    }
                }
            }
        }
    }

    /** Throws if the invalid record at which reader has stopped may have been durable. */
    private static void checkEnd(Segment segment, SegmentReader reader, @Nullable CorruptionException missingSyncMark)
            throws IOException {
        if (reader.isAtEndMark()) {
            return;
        }
        if (missingSyncMark != null) {
            throw missingSyncMark;
        }
        if (new TailRewrite(segment).isPending()) {
            throw new CorruptionException(
                    "an interrupted start has torn the record with seqno=%d, which the next start repairs"
                            .formatted(reader.getNextSeqno()));
        }
    }
}
