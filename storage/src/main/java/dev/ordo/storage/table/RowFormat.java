package dev.ordo.storage.table;

import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.compression.ValueModel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a value in RocksDB: the writer's seqno as an unsigned LEB128 number, then the value's bytes. A compressed
 * value begins with the bytes 0x80 0x00, which no such number does, and the id of its model in 2 bytes. A hidden row,
 * which readers take for a deleted one, begins with 0x81 0x00, and {@link RowFragments} with 0x82 0x00 or 0x83 0x00.
 */
public final class RowFormat {
    /** The header would take most of what a smaller value saves. */
    private static final int MIN_COMPRESSIBLE_BYTES = 32;

    private static final byte COMPRESSED_MARKER = (byte) 0x80;
    private static final byte HIDDEN_MARKER = (byte) 0x81;
    private static final int MARKER_BYTES = 2;
    private static final int MODEL_HEADER_BYTES = 4;

    private RowFormat() {}

    public static boolean isCompressible(byte[] value) {
        return value.length >= MIN_COMPRESSIBLE_BYTES && value.length <= ValueModel.MAX_VALUE_BYTES;
    }

    /** Compresses {@code value} with {@code model}, unless that is null or saves nothing. */
    public static byte[] encode(byte[] value, long seqno, StoredModels.@Nullable Encoder model) {
        int seqnoBytes = Math.max(1, (Long.SIZE - Long.numberOfLeadingZeros(seqno) + 6) / 7);
        byte[] encoded = new byte[seqnoBytes + value.length];
        if (model != null && isCompressible(value)) {
            int length = model.encoder().encode(value, encoded, MODEL_HEADER_BYTES + seqnoBytes);
            if (length >= 0) {
                encoded[0] = COMPRESSED_MARKER;
                encoded[2] = (byte) (model.id() >>> Byte.SIZE);
                encoded[3] = (byte) model.id();
                writeSeqno(seqno, encoded, MODEL_HEADER_BYTES, seqnoBytes);
                return Arrays.copyOf(encoded, length);
            }
        }
        writeSeqno(seqno, encoded, 0, seqnoBytes);
        System.arraycopy(value, 0, encoded, seqnoBytes, value.length);
        return encoded;
    }

    private static void writeSeqno(long seqno, byte[] output, int offset, int length) {
        for (int index = 0; index < length; index++) {
            output[offset + index] = (byte) (((seqno >>> (7 * index)) & 0x7F) | (index + 1 < length ? 0x80 : 0));
        }
    }

    public static byte[] encodeHidden(long number) {
        return ByteBuffer.allocate(MARKER_BYTES + Long.BYTES)
                .put(HIDDEN_MARKER)
                .putLong(MARKER_BYTES, number)
                .array();
    }

    public static long decodeHidden(byte[] encoded) {
        return ByteBuffer.wrap(encoded).getLong(MARKER_BYTES);
    }

    /**
     * Decodes a range of {@code block}, which extends at least 7 bytes beyond a compressed value, into the value and the seqno
     * of {@code target}. Returns false for a hidden row.
     */
    public static boolean decode(byte[] block, int startOffset, int endOffset, StoredModels models, RowBuffer target) {
        if (block[startOffset] == HIDDEN_MARKER && block[startOffset + 1] == 0) {
            return false;
        }
        if (RowFragments.isBase(block, startOffset)) {
            VersionedValue row = RowFragments.assembleRow(List.of(Arrays.copyOfRange(block, startOffset, endOffset)))
                    .row();
            target.shareValue(row.value());
            target.seqno = row.seqno();
            return true;
        }
        boolean isCompressed = block[startOffset] == COMPRESSED_MARKER && block[startOffset + 1] == 0;
        int offset = isCompressed ? startOffset + MODEL_HEADER_BYTES : startOffset;
        long seqno = 0;
        int shift = 0;
        byte next;
        do {
            next = block[offset++];
            seqno |= (next & 0x7FL) << shift;
            shift += 7;
        } while (next < 0);
        target.seqno = seqno;
        if (!isCompressed) {
            target.setValue(block, offset, endOffset - offset);
            return true;
        }
        int modelId = (block[startOffset + 2] & 0xFF) << Byte.SIZE | (block[startOffset + 3] & 0xFF);
        byte[] buffer = ReadBuffers.getCurrent().valueBuffer;
        target.setValue(buffer, 0, models.getDecoder(modelId).decode(block, offset, buffer));
        return true;
    }
}
