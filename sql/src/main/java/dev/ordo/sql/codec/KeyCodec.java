package dev.ordo.sql.codec;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import org.jspecify.annotations.Nullable;

/** Encodes values so that unsigned byte order is SQL order. */
@SuppressWarnings("DoNotCallSuggester")
public final class KeyCodec {
    private KeyCodec() {}
    /** Appends one key column in ascending order with nulls last. No encoding is a prefix of another. */
    public static void encode(ByteWriter out, SqlType type, @Nullable Object value) {
        encode(out, type, value, false, false);
    }
    /** Appends one key column. */
    public static void encode(
            ByteWriter out, SqlType type, @Nullable Object value, boolean isDescending, boolean isNullsFirst) {
        throw SqlException.unsupported("encode");
    }
    /** Reads one key column. The result equals the encoded value; it is identical if {@link #isLossless}. */
    public static @Nullable Object decode(ByteReader in, SqlType type, boolean isDescending) {
        throw SqlException.unsupported("decode");
    }
    /** Returns whether the type can be a key column. */
    public static boolean isSupported(SqlType type) {
        return Values.isComparable(type);
    }
    /** Returns false if equal values can differ (1.0 and 1.00), so that the row must store the column too. */
    public static boolean isLossless(SqlType type) {
        return type.kind() == TypeKind.INTEGER;
    }
    /** Returns whether both types have one encoding, so that an operand of one can bound an index on the other. */
    public static boolean isCompatible(SqlType left, SqlType right) {
        return left.kind() == right.kind();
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
        throw SqlException.unsupported("getPrefixEnd");
    }
}
