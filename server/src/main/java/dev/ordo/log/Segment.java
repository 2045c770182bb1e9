package dev.ordo.log;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/**
 * One use of a segment file: the records from {@code firstSeqno} up to the next segment's first.
 *
 * <p>The file starts with the sync mark: the seqno after the last record that is known to be durable (64 bits), and a
 * checksum. It tells a torn tail from corruption. Records start at {@link #FIRST_RECORD_OFFSET}: a length, a checksum
 * (32 bits each) and the bytes. A checksum covers the seqno and a random salt, so that what an earlier use left in the
 * file is never valid.
 *
 * <p>Each synced group of records is followed by the end mark, an empty record that the next group overwrites. A checksum
 * after the sync mark says that the segment has end marks; those of releases up to 0.2.0 have none.
 *
 * <p>The padding of a group ends with a copy of the sync mark that was current when the group was written. The copies stand
 * in for a header that a power loss has torn.
 */
final class Segment {
    static final int SYNC_MARK_BYTES = Long.BYTES + Integer.BYTES;

    /** The unit in which the page cache and the disk write. An interrupted write may damage all of it. */
    static final int PAGE_BYTES = 4096;

    static final int FIRST_RECORD_OFFSET = PAGE_BYTES;
    static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int INDEX_INTERVAL_SHIFT = 16;
    private static final byte[] NO_BYTES = {};

    final Path file;
    final int salt;
    final long firstSeqno;
    /** The offsets of some records, by seqno. Whoever writes or reads a record may add to it. */
    private final ConcurrentSkipListMap<Long, Long> offsets = new ConcurrentSkipListMap<>();

    Segment(Path file, int salt, long firstSeqno) {
        this.file = file;
        this.salt = salt;
        this.firstSeqno = firstSeqno;
        offsets.put(firstSeqno, (long) FIRST_RECORD_OFFSET);
    }

    /** Returns the closest known seqno and offset at or before {@code seqno}. */
    Map.Entry<Long, Long> findOffset(long seqno) {
        return Objects.requireNonNull(offsets.floorEntry(seqno));
    }

    /** Indexes about one record in each 64 KiB, and returns the offset of the next record. */
    long indexRecord(long seqno, long offset, int length) {
        long nextOffset = offset + RECORD_HEADER_BYTES + length;
        if (offset >> INDEX_INTERVAL_SHIFT != nextOffset >> INDEX_INTERVAL_SHIFT) {
            offsets.put(seqno + 1, nextOffset);
        }
        return nextOffset;
    }

    /** The salt is applied outside the CRC, so that records with different salts never have equal checksums. */
    int computeChecksum(long seqno, byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(seqno)
                .putInt(record.length)
                .array());
        checksum.update(record);
        return (int) checksum.getValue() ^ salt;
    }

    ByteBuffer encodeRecord(long seqno, byte[] record) {
        return putRecordHeader(ByteBuffer.allocate(RECORD_HEADER_BYTES + record.length), seqno, record)
                .put(record)
                .flip();
    }

    ByteBuffer putRecordHeader(ByteBuffer buffer, long seqno, byte[] record) {
        return buffer.putInt(record.length).putInt(computeChecksum(seqno, record));
    }

    ByteBuffer encodeEndMark(long nextSeqno) {
        return encodeRecord(nextSeqno, NO_BYTES);
    }

    ByteBuffer encodeEndMarkFlag() {
        return encodeEndMark(-1);
    }

    ByteBuffer encodeSyncMark(long nextSeqno) {
        return ByteBuffer.allocate(SYNC_MARK_BYTES)
                .putLong(nextSeqno)
                .putInt(computeChecksum(nextSeqno, NO_BYTES))
                .flip();
    }

    /** Returns nothing if {@code mark} fails its checksum. */
    OptionalLong decodeSyncMark(ByteBuffer mark) {
        return mark.remaining() == SYNC_MARK_BYTES && mark.equals(encodeSyncMark(mark.getLong(0)))
                ? OptionalLong.of(mark.getLong(0))
                : OptionalLong.empty();
    }
}
