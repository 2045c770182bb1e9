package dev.ordo.sql.codec;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_DAY;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.BitStrings;
import dev.ordo.sql.type.DateTimeFormat;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Modifiers;
import dev.ordo.sql.type.NetworkAddress;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Utf8;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The text and binary formats of non-null values in the PostgreSQL protocol, without the length word. */
public final class WireFormat {
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int JSONB_VERSION = 1;

    private WireFormat() {}

    /** Decodes and validates a value that a client sent. */
    public static Object decode(SqlType type, boolean isBinary, byte[] bytes, ValueContext context) {
        return decode(type, isBinary, bytes, 0, bytes.length, context);
    }

    /** The same for a range of bytes, to which the result does not refer. */
    public static Object decode(
            SqlType type, boolean isBinary, byte[] bytes, int offset, int length, ValueContext context) {
        if (!isBinary) {
            return TextFormat.parse(type, Utf8.decode(bytes, offset, length), context);
        }
        if (type.kind() == TypeKind.INTEGER && length == type.length()) {
            return readInteger(new ByteReader(bytes, offset, length), length);
        }
        ByteReader in = new ByteReader(bytes, offset, length);
        try {
            Object value = decodeBinary(type, in, context);
            checkFormat(!in.hasRemaining(), type);
            return Modifiers.apply(type, value, false);
        } catch (IndexOutOfBoundsException e) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "insufficient data in a binary value of type " + type.displayName(),
                    e);
        }
    }

    /** Appends the length word, and value unless it is null. */
    public static void encodeField(
            SqlType type, boolean isBinary, @Nullable Object value, ByteWriter out, ValueContext context) {
        int start = out.writeInt(-1).size();
        if (value != null) {
            encode(type, isBinary, value, out, context);
            out.setInt(start - Integer.BYTES, out.size() - start);
        }
    }

    /** As {@link #encodeField}, for the value of storedType that {@link ValueCodec#encodeNonNull} wrote at offset of row. */
    public static void transcodeField(
            SqlType storedType,
            byte[] row,
            int offset,
            SqlType type,
            boolean isBinary,
            ByteWriter out,
            ValueContext context) {
        TypeKind kind = type.kind();
        int start = out.writeInt(0).size();
        if (kind == storedType.kind() && isEncodedAsInteger(kind, isBinary)) {
            encodeInteger(type, isBinary, new ByteReader(row, offset, row.length - offset).readSignedVarLong(), out);
        } else if (kind == storedType.kind() && isEncodedAsStoredText(type, isBinary)) {
            ByteReader in = new ByteReader(row, offset, row.length - offset);
            int length = in.readVarInt();
            out.writeBytes(row, in.skip(length), length);
        } else {
            encode(
                    type,
                    isBinary,
                    ValueCodec.decodeNonNull(new ByteReader(row, offset, row.length - offset), storedType),
                    out,
                    context);
        }
        out.setInt(start - Integer.BYTES, out.size() - start);
    }

    private static boolean isEncodedAsInteger(TypeKind kind, boolean isBinary) {
        return kind == TypeKind.INTEGER || (isBinary && (kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.TIMESTAMP));
    }

    private static boolean isEncodedAsStoredText(SqlType type, boolean isBinary) {
        TypeKind kind = type.kind();
        return (kind == TypeKind.TEXT && type.length() < 0)
                || kind == TypeKind.PADDED_TEXT
                || kind == TypeKind.JSON
                || (kind == TypeKind.JSONB && !isBinary);
    }

    private static void encodeInteger(SqlType type, boolean isBinary, long value, ByteWriter out) {
        if (isBinary) {
            writeInteger(out, value, type.length());
        } else {
            out.writeDecimal(value);
        }
    }

    /** Appends {@code value} to {@code out}. */
    public static void encode(SqlType type, boolean isBinary, Object value, ByteWriter out, ValueContext context) {
        if (isEncodedAsInteger(type.kind(), isBinary)) {
            encodeInteger(type, isBinary, (Long) value, out);
            return;
        }
        if (!isBinary) {
            out.writeUtf8(TextFormat.format(type, value, context));
            return;
        }
        if (type.isSameAs(Types.CHAR)) { // Its text is empty for the byte 0, and an octal escape above 127.
            String text = (String) value;
            out.writeByte(
                    text.isEmpty() ? 0 : text.length() == 1 ? text.charAt(0) : Integer.parseInt(text.substring(1), 8));
            return;
        }
        switch (type.kind()) {
            case INTEGER, OBJECT_ID, TIME, TIMESTAMP, TIMESTAMPTZ -> writeInteger(out, (Long) value, type.length());
            case TEXT, PADDED_TEXT, JSON, PSEUDO, ENUM -> out.writeUtf8(TextFormat.format(type, value, context));
            case BOOLEAN -> out.writeBoolean((Boolean) value);
            case DATE -> out.writeInt(Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case FLOAT ->
                writeInteger(
                        out,
                        type.length() == 4
                                ? Float.floatToIntBits(((Double) value).floatValue())
                                : Double.doubleToLongBits((Double) value),
                        type.length());
            case NUMERIC -> encodeNumeric((BigDecimal) value, out);
            case BYTEA -> out.writeBytes((byte[]) value);
            case ROW_KEY -> throw SqlException.unsupported("the binary format of tid");
            case BIT_STRING -> out.writeInt(((byte[]) value).length).writeBytes(BitStrings.pack((byte[]) value));
            case NETWORK -> out.writeBytes(NetworkAddress.decode((byte[]) value).toWireFormat(type));
            case INTERVAL ->
                out.writeLong(((Interval) value).micros())
                        .writeInt(((Interval) value).days())
                        .writeInt(((Interval) value).months());
            case UUID ->
                out.writeLong(((UUID) value).getMostSignificantBits())
                        .writeLong(((UUID) value).getLeastSignificantBits());
            case JSONB -> out.writeByte(JSONB_VERSION).writeUtf8(TextFormat.format(type, value, context));
            case RANGE, MULTIRANGE -> BinaryRanges.encode(type, value, out, context);
            case ARRAY, RECORD -> encodeMembers(type, Values.asList(value), out, context);
        }
    }

    private static void writeInteger(ByteWriter out, long value, int byteCount) {
        switch (byteCount) {
            case 8 -> out.writeLong(value);
            case 4 -> out.writeInt((int) value);
            default -> out.writeShort((int) value);
        }
    }

    private static long readInteger(ByteReader in, int byteCount) {
        return byteCount == 8 ? in.readLong() : byteCount == 4 ? in.readInt() : in.readShort();
    }

    private static Object decodeBinary(SqlType type, ByteReader in, ValueContext context) {
        if (type.isSameAs(Types.CHAR) && in.remaining() == 1) {
            return TextFormat.parse(type, "\\%03o".formatted(in.readByte()), context);
        }
        return switch (type.kind()) {
            case INTEGER -> readInteger(in, type.length());
            case TEXT, PADDED_TEXT, JSON, PSEUDO, ENUM, JSONB -> {
                checkFormat(type.kind() != TypeKind.JSONB || in.readByte() == JSONB_VERSION, type);
                int length = in.remaining();
                yield TextFormat.parse(type, Utf8.decode(in.array(), in.skip(length), length), context);
            }
            case OBJECT_ID -> type.length() == Long.BYTES ? in.readLong() : Integer.toUnsignedLong(in.readInt());
            case BOOLEAN -> in.readBoolean();
            case FLOAT ->
                type.length() == 4
                        ? (double) Float.intBitsToFloat(in.readInt())
                        : Double.longBitsToDouble(in.readLong());
            case NUMERIC -> {
                int inputLength = in.remaining();
                yield Numerics.checkExpansion(decodeNumeric(in), 2 * inputLength, context);
            }
            case BYTEA -> in.readBytes(in.remaining());
            case ROW_KEY -> throw SqlException.unsupported("the binary format of tid");
            case BIT_STRING -> BitStrings.unpack(in.readInt(), in.readBytes(in.remaining()));
            case NETWORK ->
                NetworkAddress.fromWireFormat(type, in.readBytes(in.remaining()))
                        .encode();
            case DATE -> {
                int date = in.readInt();
                yield date == Integer.MAX_VALUE
                        ? Long.MAX_VALUE
                        : date == Integer.MIN_VALUE ? Long.MIN_VALUE : DateTimes.checkDate(date);
            }
            case TIME -> {
                long time = in.readLong();
                if (time < 0 || time > MICROS_PER_DAY) {
                    throw DateTimes.createOverflow("time");
                }
                yield time;
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                long timestamp = in.readLong();
                yield DateTimes.isFinite(timestamp) ? DateTimes.checkTimestamp(timestamp) : timestamp;
            }
            case INTERVAL -> {
                long micros = in.readLong();
                int days = in.readInt();
                yield new Interval(in.readInt(), days, micros);
            }
            case UUID -> new UUID(in.readLong(), in.readLong());
            case RANGE, MULTIRANGE -> BinaryRanges.decode(type, in, context);
            case ARRAY -> decodeArray(type, in, context);
            case RECORD -> throw SqlException.unsupported("input of type record");
        };
    }

    /** Writes the digit count, weight, sign and scale, then the digits in base 10000. */
    private static void encodeNumeric(BigDecimal value, ByteWriter out) {
        int fractionGroupCount = Math.ceilDiv(value.scale(), 4);
        String digits = value.signum() == 0
                ? ""
                : value.abs()
                        .movePointRight(fractionGroupCount * 4)
                        .toBigInteger()
                        .toString();
        digits = "0".repeat(Math.floorMod(-digits.length(), 4)) + digits;
        int groupCount = digits.length() / 4;
        int weight = digits.isEmpty() ? 0 : groupCount - fractionGroupCount - 1;
        while (groupCount > 0 && digits.startsWith("0000", groupCount * 4 - 4)) {
            groupCount--;
        }
        out.writeShort(groupCount)
                .writeShort(weight)
                .writeShort(value.signum() < 0 ? NUMERIC_NEGATIVE : 0)
                .writeShort(value.scale());
        for (int i = 0; i < groupCount; i++) {
            out.writeShort(Integer.parseInt(digits, i * 4, i * 4 + 4, 10));
        }
    }

    private static BigDecimal decodeNumeric(ByteReader in) {
        int groupCount = Short.toUnsignedInt(in.readShort());
        int weight = in.readShort();
        int sign = in.readShort();
        int scale = in.readShort();
        if (sign < 0) {
            throw Numerics.createNonFiniteError();
        }
        checkFormat(
                (sign == 0 || sign == NUMERIC_NEGATIVE) && scale >= 0 && scale <= Numerics.MAX_SCALE, Types.NUMERIC);
        StringBuilder digits = new StringBuilder(sign == 0 ? "0" : "-0");
        for (int i = 0; i < groupCount; i++) {
            int group = in.readShort();
            checkFormat(group >= 0 && group <= 9999, Types.NUMERIC);
            DateTimeFormat.appendPadded(digits, group, 4);
        }
        return Numerics.normalize(new BigDecimal(digits.toString())
                .scaleByPowerOfTen((weight + 1 - groupCount) * 4)
                .setScale(scale, RoundingMode.DOWN));
    }

    private static void encodeMembers(
            SqlType type, List<@Nullable Object> members, ByteWriter out, ValueContext context) {
        if (type.isArray()) {
            out.writeInt(members.isEmpty() ? 0 : 1)
                    .writeInt(members.stream().anyMatch(Objects::isNull) ? 1 : 0)
                    .writeInt(type.elementType().oid());
            if (!members.isEmpty()) {
                out.writeInt(members.size()).writeInt(type.lowerBound());
            }
        } else {
            out.writeInt(members.size());
        }
        for (int i = 0; i < members.size(); i++) {
            SqlType memberType = Values.getMemberType(type, i);
            if (!type.isArray()) {
                out.writeInt(memberType.oid());
            }
            encodeField(memberType, true, members.get(i), out, context);
        }
    }

    private static List<@Nullable Object> decodeArray(SqlType type, ByteReader in, ValueContext context) {
        int dimensionCount = in.readInt();
        in.skip(4); // The null flag is redundant.
        int elementOid = in.readInt();
        checkFormat(dimensionCount >= 0, type);
        if (elementOid != type.elementType().oid()) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "binary data has array element type " + elementOid + " instead of expected "
                            + type.elementType().oid());
        }
        int elementCount = dimensionCount == 0 ? 0 : in.readInt();
        if (dimensionCount > 1 || (dimensionCount == 1 && in.readInt() != type.lowerBound() && elementCount != 0)) {
            throw SqlException.unsupported("an array with several dimensions or a lower bound other than 1");
        }
        checkFormat(elementCount >= 0, type);
        Values.checkArrayLength(elementCount);
        List<@Nullable Object> elements = new ArrayList<>();
        long paddedBytes = 0;
        for (int i = 0; i < elementCount; i++) {
            int length = in.readInt();
            if (length != -1 && Modifiers.isPaddedArray(type)) {
                paddedBytes += type.elementType().precision();
                context.reservePadding(paddedBytes);
            }
            elements.add(length == -1 ? null : decode(type.elementType(), true, in.readBytes(length), context));
        }
        return elements;
    }

    private static void checkFormat(boolean isValid, SqlType type) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_BINARY_REPRESENTATION,
                    "incorrect binary data format for type " + type.displayName());
        }
    }
}
