package dev.ordo.statemachine;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what an {@link Encoder} wrote. Truncated input throws {@link IndexOutOfBoundsException}. */
public final class Decoder {
    private final byte[] buffer;
    private int position;

    public Decoder(byte[] buffer) {
        this.buffer = buffer;
    }

    public boolean hasRemaining() {
        return position < buffer.length;
    }

    public int getPosition() {
        return position;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return buffer[position++] & 0xFF;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Reads a varint that fits an int. */
    public int readInt() {
        return Math.toIntExact(readVarint());
    }

    public long readSignedVarint() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    public long readLong() {
        long value = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            value = value << 8 | readByte();
        }
        return value;
    }

    public byte[] readBytes() {
        return readRaw(readInt());
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public byte[] readRaw(int length) {
        Objects.checkFromIndexSize(position, length, buffer.length);
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }
}
