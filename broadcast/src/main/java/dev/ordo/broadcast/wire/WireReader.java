package dev.ordo.broadcast.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads the encodings of {@link WireWriter}. Every method throws {@link WireFormatException} on malformed input. */
public final class WireReader {
    /** A set of sites is encoded as the bits of a long. */
    public static final int MAX_SITE_ID = Long.SIZE - 1;

    private final byte[] buffer;
    private int offset;

    public WireReader(byte[] buffer) {
        this.buffer = buffer;
    }

    public void expectVersion(String formatName, int supportedVersion) {
        int version = readByte();
        if (version != supportedVersion) {
            throw new WireFormatException("unknown %s format: version=%d, supportedVersion=%d"
                    .formatted(formatName, version, supportedVersion));
        }
    }

    public boolean hasRemaining() {
        return offset < buffer.length;
    }

    public int readByte() {
        if (offset == buffer.length) {
            throw new WireFormatException("truncated input: length=" + buffer.length);
        }
        return buffer[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new WireFormatException("number is longer than 10 bytes: offset=" + offset);
    }

    public long readLong() {
        long value = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            value = value << 8 | readByte();
        }
        return value;
    }

    /** Reads a site id, or 0 for none. */
    public int readSiteId() {
        return readBoundedInt("siteId", MAX_SITE_ID);
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        String name = readString();
        try {
            return Enum.valueOf(type, name);
        } catch (IllegalArgumentException _) {
            throw new WireFormatException("unknown constant: type=%s, name=%s".formatted(type.getSimpleName(), name));
        }
    }

    public byte[] readBytes() {
        int length = readLength();
        offset += length;
        return Arrays.copyOfRange(buffer, offset - length, offset);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    /** Reads a count and that many elements, each of at least one byte. */
    public <T> List<T> readList(Function<WireReader, T> elementReader) {
        int count = readLength();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    private int readLength() {
        long length = readVarLong();
        return checkRange("length", length, buffer.length - offset);
    }

    public int readBoundedInt(String name, int maximum) {
        return checkRange(name, readVarLong(), maximum);
    }

    private static int checkRange(String name, long value, int maximum) {
        if (value < 0 || value > maximum) {
            throw new WireFormatException("value out of range: %s=%d, maximum=%d".formatted(name, value, maximum));
        }
        return (int) value;
    }
}
