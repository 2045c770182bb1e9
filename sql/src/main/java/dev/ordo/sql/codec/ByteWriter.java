package dev.ordo.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** A growable byte buffer. Fixed-width integers are big-endian; varints are LEB128. Not thread-safe. */
public final class ByteWriter {
    private static final int DIGEST_BYTES = 16;

    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    /** Discards the bytes from {@code newSize} on; 0 resets the writer for reuse. */
    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    public ByteWriter writeByte(int value) {
        ensureCapacity(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeShort(int value) {
        return writeByte(value >> 8).writeByte(value);
    }

    public ByteWriter writeInt(int value) {
        ensureCapacity(4);
        INT_VIEW.set(buffer, size, value);
        size += 4;
        return this;
    }

    /** Overwrites the four bytes at {@code offset}, typically a length that was unknown when it was written. */
    public void setInt(int offset, int value) {
        INT_VIEW.set(buffer, offset, value);
    }

    public ByteWriter writeLong(long value) {
        ensureCapacity(8);
        LONG_VIEW.set(buffer, size, value);
        size += 8;
        return this;
    }

    /** Writes the decimal digits of value in ASCII, after a minus sign if it is negative. */
    public ByteWriter writeDecimal(long value) {
        if (value < 0) {
            return value == Long.MIN_VALUE
                    ? writeUtf8(Long.toString(value))
                    : writeByte('-').writeDecimal(-value);
        }
        int digitCount = value == 0 ? 1 : 1 + LongMath.log10(value, RoundingMode.FLOOR);
        ensureCapacity(digitCount);
        long rest = value;
        for (int index = size + digitCount - 1; index >= size; index--, rest /= 10) {
            buffer[index] = (byte) ('0' + rest % 10);
        }
        size += digitCount;
        return this;
    }

    /** Writes an unsigned varint; a negative value takes 10 bytes. */
    public ByteWriter writeVarLong(long value) {
        ensureCapacity(10);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    /** Writes a non-negative int as a varint. */
    public ByteWriter writeVarInt(int value) {
        return writeVarLong(value);
    }

    /** Writes a zigzag varint. */
    public ByteWriter writeSignedVarLong(long value) {
        return writeVarLong((value << 1) ^ (value >> 63));
    }

    /** Writes the bytes without a length. */
    public ByteWriter writeBytes(byte[] bytes) {
        return writeBytes(bytes, 0, bytes.length);
    }

    /** Writes a range of the bytes without a length. */
    public ByteWriter writeBytes(byte[] bytes, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Writes a varint length and the bytes. */
    public ByteWriter writeSizedBytes(byte[] bytes) {
        return writeVarInt(bytes.length).writeBytes(bytes);
    }

    /** Writes UTF-8 without a length. */
    public ByteWriter writeUtf8(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    /** Writes a varint length and UTF-8. */
    public ByteWriter writeString(String text) {
        return writeSizedBytes(text.getBytes(UTF_8));
    }

    private void ensureCapacity(int additionalBytes) {
        if (additionalBytes > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, additionalBytes), buffer.length * 2));
        }
    }

    /** Returns the bytes themselves if they are fewer than 16, else the first 128 bits of their SHA-256. */
    public byte[] computeDigest() {
        return size() < DIGEST_BYTES
                ? toByteArray()
                : Arrays.copyOf(Hashing.sha256().hashBytes(array(), 0, size()).asBytes(), DIGEST_BYTES);
    }
}
