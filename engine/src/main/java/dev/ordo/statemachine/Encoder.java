package dev.ordo.statemachine;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer of varints and length-prefixed byte strings. {@link Decoder} reads it. */
public final class Encoder {
    private byte[] buffer;
    private int size;

    public Encoder(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public Encoder writeByte(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    /** Writes value as an unsigned varint of 1 to 10 bytes. */
    public Encoder writeVarint(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            buffer[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    /** Writes a varint that is short when value is near zero, on either side. */
    public Encoder writeSignedVarint(long value) {
        return writeVarint((value << 1) ^ (value >> 63));
    }

    /** Writes 8 bytes, big-endian. */
    public Encoder writeLong(long value) {
        reserve(8);
        for (int shift = 56; shift >= 0; shift -= 8) {
            buffer[size++] = (byte) (value >>> shift);
        }
        return this;
    }

    /** Writes the length of bytes, then bytes. */
    public Encoder writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes);
    }

    public Encoder writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes bytes without a length. */
    public Encoder writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    public Encoder writeRaw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    public int getSize() {
        return size;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void reserve(int length) {
        if (size + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + length, size + (size >> 1) + 16));
        }
    }
}
