package dev.ordo.sql.codec;

import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The compact, lossless encoding of single values, for rows, captured parameters and result digests. */
public final class ValueCodec {
    private ValueCodec() {}

    /** Appends a self-delimiting encoding of a nullable value. */
    public static void encode(ByteWriter out, SqlType type, @Nullable Object value) {
        out.writeBoolean(value != null);
        if (value != null) {
            encodeNonNull(out, type, value);
        }
    }

    /** Reads what {@link #encode} wrote. */
    public static @Nullable Object decode(ByteReader in, SqlType type) {
        return in.readBoolean() ? decodeNonNull(in, type) : null;
    }

    /** Returns whether the non-null encoding is one varint. Every other encoding is a varint length and that many bytes. */
    static boolean isVarint(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM, FLOAT -> true;
            default -> false;
        };
    }

    public static void encodeNonNull(ByteWriter out, SqlType type, Object value) {
        switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM -> out.writeSignedVarLong((Long) value);
            case TEXT, PADDED_TEXT, JSON, PSEUDO -> out.writeString((String) value);
            case BOOLEAN -> out.writeBoolean((Boolean) value);
            // Byte reversal moves the trailing zero bits of round numbers to where a varint omits them.
            case FLOAT -> out.writeVarLong(Long.reverseBytes(Double.doubleToLongBits((Double) value)));
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> out.writeSizedBytes((byte[]) value);
            case UUID ->
                out.writeVarInt(16)
                        .writeLong(((UUID) value).getMostSignificantBits())
                        .writeLong(((UUID) value).getLeastSignificantBits());
            case NUMERIC -> {
                BigDecimal number = (BigDecimal) value;
                byte[] unscaled = number.unscaledValue().toByteArray();
                out.writeVarInt(2 + unscaled.length).writeShort(number.scale()).writeBytes(unscaled);
            }
            case INTERVAL -> {
                Interval interval = (Interval) value;
                out.writeVarInt(16)
                        .writeInt(interval.months())
                        .writeInt(interval.days())
                        .writeLong(interval.micros());
            }
            case JSONB -> out.writeString(Json.format(((Jsonb) value).root()));
            case RANGE -> {
                ByteWriter bounds = new ByteWriter();
                for (Range.Bound bound : List.of(((Range) value).lower(), ((Range) value).upper())) {
                    encode(bounds, Types.getSubtype(type), bound.value());
                    bounds.writeBoolean(bound.isAbove());
                }
                out.writeVarInt(bounds.size()).writeBytes(bounds.array(), 0, bounds.size());
            }
            case ARRAY, RECORD, MULTIRANGE -> {
                ByteWriter members = new ByteWriter();
                int index = 0;
                for (Object member : Values.asList(value)) {
                    encode(members, Values.getMemberType(type, index++), member);
                    Values.checkLength(members.size());
                }
                out.writeVarInt(members.size()).writeBytes(members.array(), 0, members.size());
            }
        }
    }

    public static Object decodeNonNull(ByteReader in, SqlType type) {
        return switch (type.kind()) {
            case INTEGER, OBJECT_ID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM -> in.readSignedVarLong();
            case TEXT, PADDED_TEXT, JSON, PSEUDO -> in.readString();
            case BOOLEAN -> in.readBoolean();
            case FLOAT -> Double.longBitsToDouble(Long.reverseBytes(in.readVarLong()));
            case BYTEA, BIT_STRING, NETWORK, ROW_KEY -> in.readSizedBytes();
            case UUID -> {
                in.skip(1);
                yield new UUID(in.readLong(), in.readLong());
            }
            case NUMERIC -> {
                int unscaledLength = in.readVarInt() - 2;
                int scale = in.readShort();
                yield new BigDecimal(new BigInteger(in.array(), in.skip(unscaledLength), unscaledLength), scale);
            }
            case INTERVAL -> {
                in.skip(1);
                yield new Interval(in.readInt(), in.readInt(), in.readLong());
            }
            case JSONB -> Json.parse(in.readString());
            case RANGE -> {
                in.readVarInt();
                SqlType subtype = Types.getSubtype(type);
                yield new Range(
                        new Range.Bound(decode(in, subtype), in.readBoolean()),
                        new Range.Bound(decode(in, subtype), in.readBoolean()));
            }
            case ARRAY, RECORD, MULTIRANGE -> {
                int length = in.readVarInt();
                int end = in.position() + length;
                List<@Nullable Object> members = new ArrayList<>();
                while (in.position() < end) {
                    members.add(decode(in, Values.getMemberType(type, members.size())));
                }
                yield members;
            }
        };
    }
}
