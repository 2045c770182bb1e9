package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of tid, which has PostgreSQL's shape: the whole key as the block number, and the offset 0. */
final class RowKeys {
    private static final Pattern FORMAT = Pattern.compile("\\((\\d{1,20000}),(\\d{1,5})\\)");

    /** Its time is quadratic in the length of the key. */
    private static final String SLOW_CONVERSION = "a cast between tid and text";

    private RowKeys() {}

    /** A key starts with a byte other than 0, so the number determines its length. */
    static String format(byte[] key, ValueContext context) {
        context.denyReplay(SLOW_CONVERSION);
        return "(" + new BigInteger(1, key) + ",0)";
    }

    static byte[] parse(String text, ValueContext context) {
        context.denyReplay(SLOW_CONVERSION);
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw SqlException.format(
                    SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type tid: \"%s\"", text);
        }
        if (!matcher.group(2).equals("0")) {
            throw SqlException.unsupported("a tid that does not stem from ctid");
        }
        byte[] bytes = new BigInteger(matcher.group(1)).toByteArray();
        return bytes[0] == 0 ? Arrays.copyOfRange(bytes, 1, bytes.length) : bytes;
    }
}
