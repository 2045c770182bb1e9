package dev.ordo.storage;

import java.util.Arrays;

/** The form of a value in RocksDB: the writer's seqno as an unsigned LEB128 number, then the value's bytes. */
final class RowFormat {
    private RowFormat() {}

    static byte[] encode(byte[] value, long seqno) {
        int headerLength = Math.max(1, (Long.SIZE - Long.numberOfLeadingZeros(seqno) + 6) / 7);
        byte[] encoded = new byte[headerLength + value.length];
        for (int index = 0; index < headerLength; index++) {
            encoded[index] = (byte) (((seqno >>> (7 * index)) & 0x7F) | (index + 1 < headerLength ? 0x80 : 0));
        }
        System.arraycopy(value, 0, encoded, headerLength, value.length);
        return encoded;
    }

    static VersionedValue decode(byte[] encoded, int startOffset, int endOffset) {
        long seqno = 0;
        int offset = startOffset;
        byte next;
        do {
            next = encoded[offset];
            seqno |= (next & 0x7FL) << (7 * (offset++ - startOffset));
        } while (next < 0);
        return new VersionedValue(Arrays.copyOfRange(encoded, offset, endOffset), seqno);
    }
}
