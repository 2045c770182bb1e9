package dev.ordo.sql.type;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of {@code pg_lsn}, a position in the change stream. Values are non-negative. */
public final class Lsns {
    private static final Pattern FORMAT = Pattern.compile("([0-7]?\\p{XDigit}{1,7})/(\\p{XDigit}{1,8})");

    private Lsns() {}

    public static long parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw TextFormat.createSyntaxError(Types.PG_LSN, text);
        }
        return Long.parseLong(matcher.group(1), 16) << Integer.SIZE | Long.parseLong(matcher.group(2), 16);
    }

    public static String format(long lsn) {
        return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
    }
}
