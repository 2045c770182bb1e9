package dev.ordo.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/** The hex and escape text formats of bytea. */
public final class Byteas {
    private Byteas() {}

    /** Decodes hex digits, with optional whitespace between bytes, or raises 22023. */
    public static byte[] parseHex(String digits) {
        try {
            return HexFormat.of().parseHex(CharMatcher.anyOf(" \t\r\n").removeFrom(digits));
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data", e);
        }
    }

    /** Decodes the escape format, or raises 22P02. */
    public static byte[] parseEscaped(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        ByteArrayOutputStream out = new ByteArrayOutputStream(bytes.length);
        for (int i = 0; i < bytes.length; i++) {
            if (bytes[i] != '\\') {
                out.write(bytes[i]);
            } else if (i + 1 < bytes.length && bytes[i + 1] == '\\') {
                out.write(bytes[++i]);
            } else if (i + 3 < bytes.length
                    && bytes[i + 1] >> 2 == '0' >> 2
                    && bytes[i + 2] >> 3 == '0' >> 3
                    && bytes[i + 3] >> 3 == '0' >> 3) {
                out.write(((bytes[i + 1] & 7) << 6) | ((bytes[i + 2] & 7) << 3) | (bytes[i + 3] & 7));
                i += 3;
            } else {
                throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
            }
        }
        return out.toByteArray();
    }

    /** Returns the escape format. */
    public static String formatEscaped(byte[] bytes) {
        StringBuilder out = new StringBuilder();
        for (byte b : bytes) {
            if (b <= 0) {
                out.append('\\').append((b >> 6) & 3).append((b >> 3) & 7).append(b & 7);
            } else {
                out.append(b == '\\' ? "\\" : "").append((char) b);
            }
        }
        return out.toString();
    }
}
