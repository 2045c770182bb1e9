package dev.ordo.sql.type;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_HOUR;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_MINUTE;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;

import com.google.common.collect.ImmutableList;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of interval literals, {@code extract} and {@code date_trunc}, with their spellings. */
public enum TimeField {
    MICROSECOND("microseconds", "us", "usec", "usecs"),
    MILLISECOND("milliseconds", "ms", "msec", "msecs"),
    SECOND("seconds", "s", "sec", "secs"),
    MINUTE("minutes", "m", "min", "mins"),
    HOUR("hours", "h", "hr", "hrs"),
    DAY("days", "d"),
    WEEK("weeks", "w"),
    MONTH("months", "mon", "mons"),
    QUARTER("qtr"),
    YEAR("years", "y", "yr", "yrs"),
    DECADE("decades", "dec", "decs"),
    CENTURY("centuries", "c", "cent"),
    MILLENNIUM("millennia", "millenniums", "mil", "mils"),
    EPOCH,
    DOW,
    ISODOW,
    DOY,
    ISOYEAR,
    JULIAN,
    TIMEZONE,
    TIMEZONE_HOUR,
    TIMEZONE_MINUTE;

    private static final Map<String, TimeField> BY_SPELLING = new HashMap<>();

    static {
        for (TimeField field : values()) {
            BY_SPELLING.put(field.name().toLowerCase(Locale.ROOT), field);
            field.aliases.forEach(alias -> BY_SPELLING.put(alias, field));
        }
    }

    private final ImmutableList<String> aliases;

    TimeField(String... aliases) {
        this.aliases = ImmutableList.copyOf(aliases);
    }

    /** Returns the field with this spelling, in any case, or null. */
    public static @Nullable TimeField find(String spelling) {
        return BY_SPELLING.get(spelling.toLowerCase(Locale.ROOT));
    }

    /** Returns the microseconds in a unit up to an hour, else 0. */
    public long getMicros() {
        return switch (this) {
            case MICROSECOND -> 1;
            case MILLISECOND -> 1000;
            case SECOND -> MICROS_PER_SECOND;
            case MINUTE -> MICROS_PER_MINUTE;
            case HOUR -> MICROS_PER_HOUR;
            default -> 0;
        };
    }

    /** Returns the months in a unit from a month up, else 0. */
    public int getMonths() {
        return switch (this) {
            case MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12_000;
            default -> 0;
        };
    }
}
