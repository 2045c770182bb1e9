package dev.ordo.session;

import dev.ordo.session.output.Formats;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of Bind.
 *
 * @param parameters their count, and then the length and the bytes of each
 */
public record BindMessage(
        String portalName, String statementName, Formats parameterFormats, byte[] parameters, Formats resultFormats) {
    /** Decodes one parameter, which is a range of bytes. */
    @FunctionalInterface
    interface ValueDecoder {
        Object decodeValue(SqlType type, boolean isBinary, byte[] bytes, int offset, int length);
    }

    @Nullable
    Object[] decodeParameters(List<SqlType> types, ValueDecoder decoder) {
        ByteReader in = new ByteReader(parameters);
        int parameterCount = Short.toUnsignedInt(in.readShort());
        if (parameterCount != types.size() || !parameterFormats.covers(parameterCount)) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters and %d formats, but the prepared statement requires %d"
                            .formatted(parameterCount, parameterFormats.binaryFlags().length, types.size()));
        }
        @Nullable Object[] values = new Object[parameterCount];
        for (int index = 0; index < values.length; index++) {
            int length = in.readInt();
            try {
                if (length >= 0) {
                    values[index] = decoder.decodeValue(
                            types.get(index), parameterFormats.isBinary(index), parameters, in.skip(length), length);
                }
            } catch (SqlException e) {
                throw e.withContext("parameter $" + (index + 1));
            }
        }
        return values;
    }

    void checkResultFormats(@Nullable List<ResultColumn> columns) {
        if (columns != null && !resultFormats.covers(columns.size())) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %d result formats but query has %d columns"
                            .formatted(resultFormats.binaryFlags().length, columns.size()));
        }
    }
}
