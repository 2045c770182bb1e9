package dev.ordo.broadcast.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds the encodings that {@link WireReader} reads. */
public final class WireWriter {
    private byte[] buffer;
    private int length;

    public WireWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public WireWriter clear() {
        length = 0;
        return this;
    }

    public WireWriter writeByte(int value) {
        reserve(1);
        buffer[length++] = (byte) value;
        return this;
    }

    public WireWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes an unsigned LEB128 number. */
    public WireWriter writeVarLong(long value) {
        reserve(10);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            buffer[length++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        buffer[length++] = (byte) remaining;
        return this;
    }

    public WireWriter writeLong(long value) {
        reserve(Long.BYTES);
        for (int shift = 56; shift >= 0; shift -= 8) {
            buffer[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    /** Writes a length and the bytes. */
    public WireWriter writeBytes(byte[] bytes) {
        writeVarLong(bytes.length);
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, length, bytes.length);
        length += bytes.length;
        return this;
    }

    public WireWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public WireWriter writeEnum(Enum<?> value) {
        return writeString(value.name());
    }

    /** Writes a count and the elements. */
    public <T> WireWriter writeList(List<T> elements, BiConsumer<WireWriter, T> elementWriter) {
        writeVarLong(elements.size());
        for (T element : elements) {
            elementWriter.accept(this, element);
        }
        return this;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, length);
    }

    private void reserve(int byteCount) {
        if (length + byteCount > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(length + byteCount, buffer.length * 2));
        }
    }
}
