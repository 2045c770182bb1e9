package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Arrays;

/** Converts the values of bit and bit varying, which have one byte for each bit. */
public final class BitStrings {
    /** Bounds the value that a cast can make of a short one. */
    static final int MAX_FIXED_LENGTH = 8192;

    private BitStrings() {}

    /** Parses binary digits after an optional b, or hexadecimal ones after an x. */
    public static byte[] parse(String text) {
        boolean isHexadecimal = text.startsWith("x") || text.startsWith("X");
        int start = isHexadecimal || text.startsWith("b") || text.startsWith("B") ? 1 : 0;
        int width = isHexadecimal ? 4 : 1;
        Values.checkLength((long) width * text.length());
        byte[] bits = new byte[width * (text.length() - start)];
        for (int i = 0; i < bits.length; i++) {
            char character = text.charAt(start + i / width);
            int digit = character < 0x80 ? Character.digit(character, 1 << width) : -1;
            if (digit < 0) {
                throw SqlException.format(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "\"%s\" is not a valid %s digit",
                        character,
                        isHexadecimal ? "hexadecimal" : "binary");
            }
            bits[i] = (byte) ((digit >> (width - 1 - i % width)) & 1);
        }
        return bits;
    }

    static String format(byte[] bits) {
        StringBuilder text = new StringBuilder(bits.length);
        for (byte bit : bits) {
            text.append(bit);
        }
        return text.toString();
    }

    /** Only an explicit cast truncates bits or pads it with zeros. */
    static byte[] fitLength(SqlType type, byte[] bits, boolean isExplicit) {
        boolean isFixed = type.isSameAs(Types.BIT);
        if (isFixed ? bits.length == type.modifier() : bits.length <= type.modifier()) {
            return bits;
        }
        if (!isExplicit) {
            throw SqlException.format(
                    isFixed ? SqlState.STRING_DATA_LENGTH_MISMATCH : SqlState.STRING_DATA_RIGHT_TRUNCATION,
                    "bit string length %d does not fit type %s",
                    bits.length,
                    type);
        }
        return Arrays.copyOf(bits, type.modifier());
    }

    /** Returns the last bitCount bits of value, which is extended by its sign. */
    static byte[] fromInteger(long value, int bitCount) {
        byte[] bits = new byte[bitCount];
        for (int i = 0; i < bitCount; i++) {
            bits[i] = (byte) ((value >> Math.min(bitCount - 1 - i, Long.SIZE - 1)) & 1);
        }
        return bits;
    }

    static long toInteger(byte[] bits, SqlType integerType) {
        if (bits.length > Byte.SIZE * integerType.length()) {
            throw Numerics.createIntegerOverflow(integerType);
        }
        long value = 0;
        for (byte bit : bits) {
            value = 2 * value + bit;
        }
        return integerType.isSameAs(Types.INT4) ? (int) value : value;
    }

    /** Returns eight bits to a byte, as on the wire. */
    public static byte[] pack(byte[] bits) {
        byte[] bytes = new byte[Math.ceilDiv(bits.length, Byte.SIZE)];
        for (int i = 0; i < bits.length; i++) {
            bytes[i / Byte.SIZE] |= (byte) (bits[i] << (7 - i % Byte.SIZE));
        }
        return bytes;
    }

    public static byte[] unpack(int bitCount, byte[] bytes) {
        if (bitCount < 0 || Math.ceilDiv(bitCount, Byte.SIZE) != bytes.length) {
            throw SqlException.format(
                    SqlState.INVALID_BINARY_REPRESENTATION,
                    "bitCount=%d does not match byteCount=%d",
                    bitCount,
                    bytes.length);
        }
        Values.checkLength(bitCount);
        byte[] bits = new byte[bitCount];
        for (int i = 0; i < bitCount; i++) {
            bits[i] = (byte) ((bytes[i / Byte.SIZE] >> (7 - i % Byte.SIZE)) & 1);
        }
        return bits;
    }
}
