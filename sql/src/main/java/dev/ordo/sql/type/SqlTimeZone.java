package dev.ordo.sql.type;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_DAY;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;

import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.ZoneInfoProvider;
import org.jspecify.annotations.Nullable;

/** A time zone. Its rules come from the tzdb inside Joda-Time, so they are the same on every host and JDK build. */
public final class SqlTimeZone {
    public static final SqlTimeZone UTC = new SqlTimeZone("UTC", null, 0);

    private static final Pattern POSIX_ZONE =
            Pattern.compile("(?:[A-Za-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?");
    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d+)?");
    private static final Map<String, String> ABBREVIATION_OFFSET_MINUTES = Splitter.on(' ')
            .withKeyValueSeparator('=')
            .split(
                    "z=0 zulu=0 ut=0 utc=0 gmt=0 wet=0 bst=60 cet=60 met=60 cest=120 mest=120 eet=120 eest=180 msk=180 ist=120 sast=120 "
                            + "hkt=480 sgt=480 jst=540 kst=540 awst=480 acst=570 aest=600 aedt=660 nzst=720 nzdt=780 ast=-240 adt=-180 "
                            + "est=-300 edt=-240 cst=-360 cdt=-300 mst=-420 mdt=-360 pst=-480 pdt=-420 akst=-540 akdt=-480 hst=-600");

    private final String name;
    private final @Nullable DateTimeZone rules;
    private final int fixedOffsetSeconds;

    /** Whether the offset is the standard one of {@link #rules}, but at least {@link #fixedOffsetSeconds}. */
    private final boolean isStandardTime;

    private SqlTimeZone(String name, @Nullable DateTimeZone rules, int fixedOffsetSeconds) {
        this(name, rules, fixedOffsetSeconds, false);
    }

    private SqlTimeZone(String name, @Nullable DateTimeZone rules, int fixedOffsetSeconds, boolean isStandardTime) {
        this.name = name;
        this.isStandardTime = isStandardTime;
        this.rules = rules;
        this.fixedOffsetSeconds = fixedOffsetSeconds;
    }

    /** Parses the {@code TimeZone} setting: a tzdb name, hours east of UTC, or a POSIX offset. Raises 22023. */
    public static SqlTimeZone parse(String name) {
        if (name.equalsIgnoreCase("UTC")) {
            return UTC;
        }
        if (HOURS.matcher(name).matches()) {
            return ofOffset((int) Math.round(Double.parseDouble(name) * 3600));
        }
        SqlTimeZone zone = findByName(name);
        if (zone == null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"" + name + "\"");
        }
        return zone;
    }

    /** Parses the zone of a literal or of AT TIME ZONE, where an abbreviation has precedence. Raises 22023. */
    public static SqlTimeZone parseWithAbbreviations(String name) {
        SqlTimeZone zone = findAbbreviation(name);
        if (zone == null) {
            zone = findByName(name);
        }
        if (zone == null) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
        }
        return zone;
    }

    /** Returns the zone that is always {@code offsetSeconds} east of UTC. */
    public static SqlTimeZone ofOffset(int offsetSeconds) {
        return new SqlTimeZone(
                "<" + formatOffset(offsetSeconds) + ">" + (offsetSeconds == 0 ? "-00" : formatOffset(-offsetSeconds)),
                null,
                offsetSeconds);
    }

    static @Nullable SqlTimeZone findAbbreviation(String name) {
        String minutes = ABBREVIATION_OFFSET_MINUTES.get(name.toLowerCase(Locale.ROOT));
        // Of these abbreviations, only MSK has changed its meaning: it was UTC+4 from 2011 to 2014.
        DateTimeZone history = name.equalsIgnoreCase("msk") ? Database.PROVIDER.getZone("Europe/Moscow") : null;
        return minutes == null ? null : new SqlTimeZone(name, history, Integer.parseInt(minutes) * 60, history != null);
    }

    static @Nullable SqlTimeZone findByName(String name) {
        String id = Database.IDS_BY_LOWER_CASE.get(name.toLowerCase(Locale.ROOT));
        if (id != null) {
            return new SqlTimeZone(id, Database.PROVIDER.getZone(id), 0);
        }
        Matcher posix = POSIX_ZONE.matcher(name);
        if (!posix.matches()) {
            return null;
        }
        int seconds = 0;
        for (int group = 2; group <= 4; group++) {
            seconds = seconds * 60 + (posix.group(group) == null ? 0 : Integer.parseInt(posix.group(group)));
        }
        return new SqlTimeZone(
                name.toUpperCase(Locale.ROOT), null, posix.group(1).equals("-") ? seconds : -seconds);
    }

    /** Formats an offset east of UTC as {@code +01}, {@code +05:30} or {@code -00:25:21}. */
    public static String formatOffset(int offsetSeconds) {
        int seconds = Math.abs(offsetSeconds);
        StringBuilder out = new StringBuilder(offsetSeconds < 0 ? "-" : "+");
        DateTimeFormat.appendPadded(out, seconds / 3600, 2);
        if (seconds % 3600 != 0) {
            DateTimeFormat.appendPadded(out.append(':'), seconds / 60 % 60, 2);
        }
        if (seconds % 60 != 0) {
            DateTimeFormat.appendPadded(out.append(':'), seconds % 60, 2);
        }
        return out.toString();
    }

    /** Returns the canonical name, which {@link #parse} accepts. */
    public String name() {
        return name;
    }

    /** Returns the seconds east of UTC at a finite timestamptz value. */
    public int getOffsetSeconds(long utcMicros) {
        if (rules != null && isStandardTime) {
            return Math.max(fixedOffsetSeconds, rules.getStandardOffset(toUnixMillis(utcMicros)) / 1000);
        }
        return rules == null ? fixedOffsetSeconds : rules.getOffset(toUnixMillis(utcMicros)) / 1000;
    }

    boolean isFixed() {
        return rules == null || isStandardTime || rules.isFixed();
    }

    /** Returns the abbreviation in use at a finite timestamptz value, such as {@code CEST}. */
    public String getAbbreviation(long utcMicros) {
        if (rules != null) {
            return rules.getNameKey(toUnixMillis(utcMicros));
        }
        return fixedOffsetSeconds == 0 ? "UTC" : formatOffset(fixedOffsetSeconds);
    }

    /** Converts a timestamptz value to the local timestamp. */
    public long toLocal(long utcMicros) {
        return DateTimes.isFinite(utcMicros) ? utcMicros + getOffsetSeconds(utcMicros) * MICROS_PER_SECOND : utcMicros;
    }

    /** Converts a local timestamp to timestamptz. A skipped or repeated local time gives the later instant. */
    public long toUtc(long localMicros) {
        if (!DateTimes.isFinite(localMicros)) {
            return localMicros;
        }
        int offsetAfter = getOffsetSeconds(localMicros + MICROS_PER_DAY);
        long utcMicros = localMicros - offsetAfter * MICROS_PER_SECOND;
        if (getOffsetSeconds(utcMicros) != offsetAfter) {
            utcMicros = localMicros - getOffsetSeconds(localMicros - MICROS_PER_DAY) * MICROS_PER_SECOND;
        }
        if (isStandardTime) {
            // An abbreviation stands for its offset at that instant, which for a skipped time is the new one.
            utcMicros = localMicros - getOffsetSeconds(utcMicros) * MICROS_PER_SECOND;
        }
        return DateTimes.checkTimestamp(utcMicros);
    }

    private static long toUnixMillis(long utcMicros) {
        return Math.floorDiv(utcMicros, 1000) + DateTimes.EPOCH_UNIX_SECONDS * 1000;
    }

    /** Loads the tzdb index on first use. */
    private static final class Database {
        static final ZoneInfoProvider PROVIDER = loadProvider();
        static final Map<String, String> IDS_BY_LOWER_CASE = PROVIDER.getAvailableIDs().stream()
                .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

        private static ZoneInfoProvider loadProvider() {
            try {
                return new ZoneInfoProvider("org/joda/time/tz/data");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
