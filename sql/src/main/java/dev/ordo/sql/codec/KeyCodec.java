package dev.ordo.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Modifiers;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values so that unsigned byte order is SQL order, and equal values have equal bytes.
 *
 * <p>NULL is the byte 0x00 or 0xFF; a non-null encoding starts with any other byte. A descending column is the bitwise
 * complement of the ascending one. No encoding is a prefix of another, so columns are simply concatenated.
 */
public final class KeyCodec {
    /** The longest key of a row or an index entry. */
    public static final int MAX_KEY_BYTES = 8192;

    private static final int TERMINATOR = 0x01;
    private static final int MARKER = 0x02;
    /** Added to each byte of UTF-8, which ends at 0xF4, so that text needs no escapes. */
    private static final int TEXT_BIAS = 2;
    /** An integer from 0 to 215 is one byte from here on. Other headers give the sign and the byte count. */
    private static final int SMALL_INTEGER_START = 0x18;

    private static final int SMALL_INTEGER_END = 0xEF;

    private KeyCodec() {}

    /** Appends one key column in ascending order with nulls last. */
    public static void encode(ByteWriter out, SqlType type, @Nullable Object value) {
        encode(out, type, value, false, false);
    }

    /** Appends one key column. */
    public static void encode(
            ByteWriter out, SqlType type, @Nullable Object value, boolean isDescending, boolean isNullsFirst) {
        if (value == null) {
            out.writeByte(isNullsFirst ? 0x00 : 0xFF);
            return;
        }
        int start = out.size();
        encodeAscending(out, type, value);
        if (isDescending) {
            complement(out, start);
        }
    }

    /** Reads one key column. The result equals the encoded value; it is identical if {@link #isLossless}. */
    public static @Nullable Object decode(ByteReader in, SqlType type, boolean isDescending) {
        int mask = isDescending ? 0xFF : 0;
        int first = in.readByte() ^ mask;
        if (first == 0x00 || first == 0xFF) {
            return null;
        }
        return switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM -> decodeLong(in, first, mask);
            case TEXT -> decodeText(in, first, mask);
            case PADDED_TEXT -> Modifiers.apply(type, decodeText(in, first, mask), false);
            case BOOLEAN -> decodeLong(in, first, mask) != 0;
            case FLOAT -> Double.longBitsToDouble(flipNegativeBits(decodeLong(in, first, mask)));
            case NUMERIC -> Modifiers.apply(type, decodeNumeric(in, first - MARKER, mask), false);
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> decodeBytes(in, mask);
            case UUID -> new UUID(in.readLong() ^ (isDescending ? -1L : 0L), in.readLong() ^ (isDescending ? -1L : 0L));
            case INTERVAL -> {
                long days = decodeLong(in, first, mask);
                long months = days == (int) days ? 0 : Math.clamp(days / 30, Integer.MIN_VALUE, Integer.MAX_VALUE);
                yield new Interval(
                        (int) months, (int) (days - months * 30), decodeLong(in, in.readByte() ^ mask, mask));
            }
            case RANGE ->
                new Range(decodeBound(in, first, type, mask), decodeBound(in, in.readByte() ^ mask, type, mask));
            case ARRAY, RECORD, MULTIRANGE -> {
                List<@Nullable Object> members = new ArrayList<>();
                for (int next = first; next != TERMINATOR; next = in.readByte() ^ mask) {
                    members.add(decode(in, Values.getMemberType(type, members.size()), isDescending));
                }
                yield members;
            }
            case JSONB -> new Jsonb(first == TERMINATOR ? List.of() : JsonbKeys.decodeNode(in, isDescending));
            case JSON, PSEUDO -> throw createUnsupported(type);
        };
    }

    /** Returns whether the type can be a key column. */
    public static boolean isSupported(SqlType type) {
        return type.isArray() ? isSupported(type.elementType()) : Values.isComparable(type);
    }

    /** Returns false if equal values can differ (1.0 and 1.00), so that the row must store the column too. */
    public static boolean isLossless(SqlType type) {
        return switch (type.kind()) {
            case NUMERIC, PADDED_TEXT -> type.modifier() >= 0;
            case FLOAT, INTERVAL, RECORD, JSONB -> false;
            case ARRAY, RANGE, MULTIRANGE -> isLossless(type.innermostType());
            default -> true;
        };
    }

    /** Returns whether both types have one encoding, so that an operand of one can bound an index on the other. */
    public static boolean isCompatible(SqlType left, SqlType right) {
        return left.kind() == right.kind()
                && (!left.isRangeCategory() || left.isSameAs(right))
                && (!left.isArray() || isCompatible(left.elementType(), right.elementType()));
    }

    /** Appends the byte at which the non-null values of a column start (inclusive), in either direction. */
    public static void encodeNonNullStart(ByteWriter out) {
        out.writeByte(0x01);
    }

    /** Appends the byte at which the non-null values of a column end (exclusive), in either direction. */
    public static void encodeNonNullEnd(ByteWriter out) {
        out.writeByte(0xFF);
    }

    /** Returns the least key above every key that starts with {@code prefix}, which must have a byte below 0xFF. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    private static void encodeAscending(ByteWriter out, SqlType type, Object value) {
        switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM -> encodeLong(out, (Long) value);
            case TEXT -> encodeText(out, (String) value);
            case PADDED_TEXT -> encodeText(out, Values.stripPadding((String) value));
            case BOOLEAN -> encodeLong(out, (Boolean) value ? 1 : 0);
            // Adding 0.0 turns -0.0 into 0.0.
            case FLOAT -> encodeLong(out, flipNegativeBits(Double.doubleToLongBits((Double) value + 0.0)));
            case NUMERIC -> encodeNumeric(out, (BigDecimal) value);
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> encodeBytes(out, (byte[]) value);
            case UUID ->
                out.writeByte(MARKER)
                        .writeLong(((UUID) value).getMostSignificantBits())
                        .writeLong(((UUID) value).getLeastSignificantBits());
            case INTERVAL -> {
                encodeLong(out, ((Interval) value).spanDays());
                encodeLong(out, ((Interval) value).spanMicros());
            }
            case RANGE -> {
                encodeBound(out, type, ((Range) value).lower());
                encodeBound(out, type, ((Range) value).upper());
            }
            case ARRAY, RECORD, MULTIRANGE -> {
                int index = 0;
                for (Object member : Values.asList(value)) {
                    encode(out.writeByte(MARKER), Values.getMemberType(type, index++), member);
                    Values.checkLength(out.size());
                }
                out.writeByte(TERMINATOR);
            }
            case JSONB -> {
                // An empty array at the top level sorts below all other values.
                if (((Jsonb) value).root().equals(List.of())) {
                    out.writeByte(TERMINATOR);
                } else {
                    JsonbKeys.encodeNode(out.writeByte(MARKER), ((Jsonb) value).root());
                }
            }
            case JSON, PSEUDO -> throw createUnsupported(type);
        }
    }

    /** Appends the bytes with which the ascending keys of all ranges that start at bound begin. */
    public static ByteWriter encodeBound(ByteWriter out, SqlType rangeType, Range.Bound bound) {
        if (bound.value() == null) {
            return out.writeByte(bound.isAbove() ? MARKER + 1 : TERMINATOR);
        }
        encodeAscending(out.writeByte(MARKER), Types.getSubtype(rangeType), bound.value());
        return out.writeByte(bound.isAbove() ? MARKER : TERMINATOR);
    }

    private static Range.Bound decodeBound(ByteReader in, int first, SqlType rangeType, int mask) {
        return first == MARKER
                ? new Range.Bound(decode(in, Types.getSubtype(rangeType), mask != 0), (in.readByte() ^ mask) == MARKER)
                : new Range.Bound(null, first > MARKER);
    }

    private static void encodeLong(ByteWriter out, long value) {
        if (value >= 0 && value <= SMALL_INTEGER_END - SMALL_INTEGER_START) {
            out.writeByte(SMALL_INTEGER_START + (int) value);
            return;
        }
        int byteCount = 8 - Long.numberOfLeadingZeros((value < 0 ? ~value : value) | 1) / 8;
        out.writeByte(value < 0 ? SMALL_INTEGER_START - byteCount : SMALL_INTEGER_END + byteCount);
        out.writeLong(value << (64 - 8 * byteCount)).truncate(out.size() - 8 + byteCount);
    }

    private static long decodeLong(ByteReader in, int header, int mask) {
        if (header >= SMALL_INTEGER_START && header <= SMALL_INTEGER_END) {
            return (long) header - SMALL_INTEGER_START;
        }
        boolean isNegative = header < SMALL_INTEGER_START;
        long value = isNegative ? -1 : 0;
        for (int i = isNegative ? SMALL_INTEGER_START - header : header - SMALL_INTEGER_END; i > 0; i--) {
            value = (value << 8) | (in.readByte() ^ mask);
        }
        return value;
    }

    /** Maps the bits of a double to a long with the same order, and back. */
    private static long flipNegativeBits(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static void encodeText(ByteWriter out, String text) {
        int start = out.size();
        byte[] buffer = out.writeUtf8(text).array();
        for (int i = start; i < out.size(); i++) {
            buffer[i] = (byte) (buffer[i] + TEXT_BIAS);
        }
        out.writeByte(TERMINATOR);
    }

    private static String decodeText(ByteReader in, int first, int mask) {
        int start = in.position() - 1;
        int length = 0;
        for (int next = first; next != TERMINATOR; next = in.readByte() ^ mask) {
            length++;
        }
        byte[] utf8 = new byte[length];
        for (int i = 0; i < length; i++) {
            utf8[i] = (byte) ((in.array()[start + i] ^ mask) - TEXT_BIAS);
        }
        return new String(utf8, UTF_8);
    }

    private static void encodeBytes(ByteWriter out, byte[] bytes) {
        out.writeByte(MARKER);
        for (byte b : bytes) {
            out.writeByte(b);
            if (b == 0) {
                out.writeByte(MARKER);
            }
        }
        out.writeByte(0).writeByte(TERMINATOR);
    }

    private static byte[] decodeBytes(ByteReader in, int mask) {
        ByteWriter bytes = new ByteWriter();
        for (int next = in.readByte() ^ mask;
                next != 0 || (in.readByte() ^ mask) != TERMINATOR;
                next = in.readByte() ^ mask) {
            bytes.writeByte(next);
        }
        return bytes.toByteArray();
    }

    /** Writes the sign, then the decimal exponent and the significant digits, complemented for a negative value. */
    private static void encodeNumeric(ByteWriter out, BigDecimal value) {
        int start = out.writeByte(MARKER + value.signum()).size();
        if (value.signum() != 0) {
            encodeLong(out, (long) value.precision() - value.scale());
            encodeText(
                    out,
                    CharMatcher.is('0')
                            .trimTrailingFrom(value.unscaledValue().abs().toString()));
        }
        if (value.signum() < 0) {
            complement(out, start);
        }
    }

    private static BigDecimal decodeNumeric(ByteReader in, int signum, int columnMask) {
        if (signum == 0) {
            return BigDecimal.ZERO;
        }
        int mask = signum < 0 ? columnMask ^ 0xFF : columnMask;
        int exponent = (int) decodeLong(in, in.readByte() ^ mask, mask);
        String digits = decodeText(in, in.readByte() ^ mask, mask);
        BigDecimal magnitude = Numerics.normalize(new BigDecimal(digits).scaleByPowerOfTen(exponent - digits.length()));
        return signum < 0 ? magnitude.negate() : magnitude;
    }

    private static void complement(ByteWriter out, int start) {
        byte[] buffer = out.array();
        for (int i = start; i < out.size(); i++) {
            buffer[i] = (byte) ~buffer[i];
        }
    }

    private static SqlException createUnsupported(SqlType type) {
        return SqlException.unsupported("a key column of type " + type.displayName());
    }
}
