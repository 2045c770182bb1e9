package dev.ordo.log;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads the records of a segment in order, on a file descriptor of its own. */
final class SegmentReader implements Closeable {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Segment segment;
    private final FileChannel channel;
    private final DataInputStream input;
    private final long fileBytes;
    private long nextSeqno;
    private long offset;

    /** Opens {@code segment} at a record at or before {@code seqno}; see {@link #getNextSeqno}. */
    SegmentReader(Segment segment, long seqno) throws IOException {
        this.segment = segment;
        Map.Entry<Long, Long> start = segment.findOffset(seqno);
        nextSeqno = start.getKey();
        offset = start.getValue();
        try {
            channel = FileChannel.open(segment.file);
        } catch (NoSuchFileException _) {
            throw new CorruptionException(segment.file + " is missing");
        }
        fileBytes = channel.size();
        input = new DataInputStream(
                new BufferedInputStream(Channels.newInputStream(channel.position(offset)), BUFFER_BYTES));
    }

    long getNextSeqno() {
        return nextSeqno;
    }

    /** Returns the offset of the next record in the file. */
    long getOffset() {
        return offset;
    }

    /** Returns the seqno after the last record that is known to have been durable. */
    long readSyncMark() throws IOException {
        return readSyncMarkAt(0)
                .orElseThrow(
                        () -> new CorruptionException("the header of %s fails its checksum".formatted(segment.file)));
    }

    /** Returns the highest sync mark at the end of any page, also beyond an invalid record. */
    OptionalLong findLatestSyncMarkCopy() throws IOException {
        OptionalLong latest = OptionalLong.empty();
        for (long endOffset = fileBytes - fileBytes % Segment.PAGE_BYTES;
                latest.isEmpty() && endOffset > Segment.FIRST_RECORD_OFFSET;
                endOffset -= Segment.PAGE_BYTES) {
            latest = readSyncMarkAt(endOffset - Segment.SYNC_MARK_BYTES);
        }
        return latest;
    }

    private OptionalLong readSyncMarkAt(long fileOffset) throws IOException {
        ByteBuffer mark = ByteBuffer.allocate(Segment.SYNC_MARK_BYTES);
        channel.read(mark, fileOffset);
        return segment.decodeSyncMark(mark.flip());
    }

    /** Returns whether the end mark follows the records that were read, which proves that no later group was synced. */
    boolean isAtEndMark() throws IOException {
        return containsBytes(segment.encodeEndMark(nextSeqno), offset);
    }

    boolean usesEndMarks() throws IOException {
        return containsBytes(segment.encodeEndMarkFlag(), Segment.SYNC_MARK_BYTES);
    }

    private boolean containsBytes(ByteBuffer expected, long fileOffset) throws IOException {
        ByteBuffer actual = ByteBuffer.allocate(expected.remaining());
        channel.read(actual, fileOffset);
        return actual.flip().equals(expected);
    }

    /** Returns the next record, or null if no valid one follows. The reader is unusable after null. */
    byte @Nullable [] tryReadRecord() throws IOException {
        long availableBytes = fileBytes - offset - Segment.RECORD_HEADER_BYTES;
        if (availableBytes <= 0) {
            return null;
        }
        int length = input.readInt();
        int checksum = input.readInt();
        if (length <= 0 || length > Math.min(availableBytes, SegmentedLog.MAX_RECORD_BYTES)) {
            return null;
        }
        byte[] record = new byte[length];
        input.readFully(record);
        if (checksum != segment.computeChecksum(nextSeqno, record)) {
            return null;
        }
        offset = segment.indexRecord(nextSeqno++, offset, length);
        return record;
    }

    /** Returns the next record, which is known to have been durable. */
    byte[] readRecord() throws IOException {
        byte[] record = tryReadRecord();
        if (record == null) {
            throw new CorruptionException("the record with seqno=%d at offset=%d of %s is damaged"
                    .formatted(nextSeqno, offset, segment.file));
        }
        return record;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
