package dev.ordo.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** Appends records to a new segment. After any failure it must be closed, since a failed fsync cannot be repeated. */
final class SegmentWriter implements Closeable {
    private final Segment segment;
    private final FileChannel channel;
    private final ByteBuffer buffer;

    /** The header that replaces the end mark. It is written last, so that a killed process leaves no invalid tail. */
    private final ByteBuffer firstHeader = ByteBuffer.allocate(Segment.RECORD_HEADER_BYTES);

    private long endMarkOffset = Segment.FIRST_RECORD_OFFSET;
    private long nextSeqno;
    private long syncMark;
    /** The offset after the last record, written or buffered. */
    private long endOffset = Segment.FIRST_RECORD_OFFSET;

    private long bufferOffset = Segment.FIRST_RECORD_OFFSET;

    /** @param buffer holds records until they are written; its content is discarded */
    SegmentWriter(Segment segment, ByteBuffer buffer) throws IOException {
        this.segment = segment;
        this.buffer = buffer.clear();
        channel = FileChannel.open(segment.file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        nextSeqno = segment.firstSeqno;
    }

    /** Writes an empty segment. The manifest may name it after {@link #syncFile}. */
    void initializeFile() throws IOException {
        writeSyncMark();
        StateFile.writeFully(channel, segment.encodeEndMarkFlag(), Segment.SYNC_MARK_BYTES);
        StateFile.writeFully(channel, segment.encodeEndMark(nextSeqno), endOffset);
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Extends the next record to the end of a page, with zeros and a copy of the sync mark. */
    byte[] padRecord(byte[] record) {
        int minLength = record.length + Segment.SYNC_MARK_BYTES;
        int length =
                minLength + Math.floorMod(-(endOffset + Segment.RECORD_HEADER_BYTES + minLength), Segment.PAGE_BYTES);
        return ByteBuffer.allocate(length)
                .put(record)
                .position(length - Segment.SYNC_MARK_BYTES)
                .put(segment.encodeSyncMark(syncMark))
                .array();
    }

    void appendRecord(byte[] record) throws IOException {
        if (buffer.remaining() < Segment.RECORD_HEADER_BYTES) {
            writeBuffer();
        }
        if (endOffset == endMarkOffset) {
            segment.putRecordHeader(firstHeader, nextSeqno, record);
            bufferOffset += Segment.RECORD_HEADER_BYTES;
        } else {
            segment.putRecordHeader(buffer, nextSeqno, record);
        }
        for (int copiedBytes = 0; copiedBytes < record.length; ) {
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
            int length = Math.min(buffer.remaining(), record.length - copiedBytes);
            buffer.put(record, copiedBytes, length);
            copiedBytes += length;
        }
        endOffset = segment.indexRecord(nextSeqno++, endOffset, record.length);
    }

    /** Passes the buffered records and an end mark to the file, and releases the buffer. */
    void writeRecords() throws IOException {
        if (buffer.remaining() < Segment.RECORD_HEADER_BYTES) {
            writeBuffer();
        }
        buffer.put(segment.encodeEndMark(nextSeqno));
        writeBuffer();
        StateFile.writeFully(channel, firstHeader.flip(), endMarkOffset);
        firstHeader.clear();
        endMarkOffset = endOffset;
        bufferOffset = endOffset;
    }

    /** Makes the written records durable. The sync mark follows them, and reaches the disk with the next fsync. */
    void syncFile() throws IOException {
        channel.force(false);
        writeSyncMark();
    }

    private void writeSyncMark() throws IOException {
        syncMark = nextSeqno;
        StateFile.writeFully(channel, segment.encodeSyncMark(nextSeqno), 0);
    }

    private void writeBuffer() throws IOException {
        StateFile.writeFully(channel, buffer.flip(), bufferOffset);
        bufferOffset += buffer.limit();
        buffer.clear();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
