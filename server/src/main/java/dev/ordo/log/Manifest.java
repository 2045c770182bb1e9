package dev.ordo.log;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The segments of a log, by ascending seqno. Replacing it is the one atomic step of starting a segment, removing a
 * suffix or a prefix, and resetting the log.
 *
 * @param base what the last {@link SegmentedLog#reset} stored
 */
record Manifest(byte[] base, List<Segment> segments) {
    static final String FILE_NAME = "manifest";
    private static final int SEGMENT_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

    Manifest {
        segments = List.copyOf(segments);
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + base.length + segments.size() * SEGMENT_BYTES);
        buffer.putInt(base.length).put(base);
        for (Segment segment : segments) {
            buffer.putLong(SegmentPool.getFileId(segment.file))
                    .putInt(segment.salt)
                    .putLong(segment.firstSeqno);
        }
        return buffer.array();
    }

    static Manifest decode(Path directory, byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        byte[] base = new byte[buffer.getInt()];
        buffer.get(base);
        List<Segment> segments = new ArrayList<>();
        while (buffer.hasRemaining()) {
            segments.add(
                    new Segment(SegmentPool.getFile(directory, buffer.getLong()), buffer.getInt(), buffer.getLong()));
        }
        return new Manifest(base, segments);
    }

    /** Returns the index of the last segment that starts at or before {@code seqno}, or -1. */
    int findSegmentIndex(long seqno) {
        int index = segments.size() - 1;
        while (index >= 0 && segments.get(index).firstSeqno > seqno) {
            index--;
        }
        return index;
    }

    /** Returns the seqno after the last record of the segment at {@code index}; the last segment is unbounded. */
    long getEndSeqno(int index) {
        return index + 1 < segments.size() ? segments.get(index + 1).firstSeqno : Long.MAX_VALUE;
    }
}
