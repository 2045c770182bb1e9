package dev.ordo.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads the {@link SegmentedLog} of a stopped site. Unlike that site's recovery, it writes nothing. */
public final class LogReader {
    private LogReader() {}

    /**
     * Passes the records from firstSeqno to the end of the log in directory to consumer.
     *
     * @throws CorruptionException if a record that was durable is damaged or not retained
     */
    public static void readRecords(Path directory, long firstSeqno, Consumer<byte[]> consumer) throws IOException {
        Manifest manifest = Manifest.decode(
                directory, StateFile.read(directory.resolve(Manifest.FILE_NAME)).bytes());
        List<Segment> segments = manifest.segments();
        if (!segments.isEmpty() && segments.getFirst().firstSeqno > firstSeqno) {
            throw new CorruptionException(
                    "the log starts at seqno=%d, after seqno=%d".formatted(segments.getFirst().firstSeqno, firstSeqno));
        }
        for (int index = Math.max(0, manifest.findSegmentIndex(firstSeqno)); index < segments.size(); index++) {
            long endSeqno = manifest.getEndSeqno(index);
            try (SegmentReader reader = new SegmentReader(segments.get(index), segments.get(index).firstSeqno)) {
                long durableEndSeqno = endSeqno == Long.MAX_VALUE ? reader.readSyncMark() : endSeqno;
                while (reader.getNextSeqno() < endSeqno) {
                    byte[] record =
                            reader.getNextSeqno() < durableEndSeqno ? reader.readRecord() : reader.tryReadRecord();
                    if (record == null) {
                        return;
                    }
                    if (reader.getNextSeqno() > firstSeqno) {
                        consumer.accept(record);
                    }
                }
            }
        }
    }
}
