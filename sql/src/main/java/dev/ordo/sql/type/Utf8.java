package dev.ordo.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;

/** Strict UTF-8 decoding of client input. */
public final class Utf8 {
    private Utf8() {}

    /** Decodes a range of {@code bytes}; a malformed sequence or a zero byte raises 22021. */
    public static String decode(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf(0) >= 0) {
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        if (text.indexOf(0xFFFD) >= 0 && !com.google.common.base.Utf8.isWellFormed(bytes, offset, length)) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
        return text;
    }

    /** Returns the length of {@code text} in UTF-8. */
    public static int countBytes(String text) {
        int byteCount = text.length();
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c >= 0x80) {
                byteCount += c < 0x800 || Character.isSurrogate(c) ? 1 : 2;
            }
        }
        return byteCount;
    }
}
