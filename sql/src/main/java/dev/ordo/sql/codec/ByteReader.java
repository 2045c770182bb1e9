package dev.ordo.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link IndexOutOfBoundsException}. */
public final class ByteReader {
    private final byte[] buffer;
    private final int limit;
    private int position;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
        this.limit = offset + length;
    }

    /** Returns the backing array, which {@link #position()} indexes. */
    public byte[] array() {
        return buffer;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Advances by {@code byteCount} and returns the previous position. */
    public int skip(int byteCount) {
        int start = Objects.checkFromIndexSize(position, byteCount, limit);
        position += byteCount;
        return start;
    }

    /** Reads one unsigned byte. */
    public int readByte() {
        int value = buffer[Objects.checkIndex(position, limit)] & 0xFF;
        position++;
        return value;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public short readShort() {
        return (short) ((readByte() << 8) | readByte());
    }

    public int readInt() {
        return (int) ByteWriter.INT_VIEW.get(buffer, skip(4));
    }

    public long readLong() {
        return (long) ByteWriter.LONG_VIEW.get(buffer, skip(8));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IndexOutOfBoundsException("varint exceeds 10 bytes at position " + position);
    }

    public int readVarInt() {
        return Math.toIntExact(readVarLong());
    }

    public long readSignedVarLong() {
        long zigzag = readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public byte[] readBytes(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public byte[] readSizedBytes() {
        return readBytes(readVarInt());
    }

    public String readString() {
        int length = readVarInt();
        return new String(buffer, skip(length), length, UTF_8);
    }
}
