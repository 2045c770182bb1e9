package dev.ordo.sql.codec;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;

/** The text and binary formats of non-null values in the PostgreSQL protocol, without the length word. */
@SuppressWarnings("DoNotCallSuggester")
public final class WireFormat {
    private WireFormat() {}
    /** Decodes and validates a value that a client sent. */
    public static Object decode(SqlType type, boolean isBinary, byte[] bytes, ValueContext context) {
        throw SqlException.unsupported("decode");
    }
    /** Appends {@code value} to {@code out}. */
    public static void encode(SqlType type, boolean isBinary, Object value, ByteWriter out, ValueContext context) {
        throw SqlException.unsupported("encode");
    }
}
