package dev.ordo.sql.function;

import com.google.common.primitives.Ints;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateTimeParser;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.SqlTimeZone;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;

/** The input of one call of {@code to_date} or {@code to_timestamp}, read by its template. */
final class DateTemplateParser {
    private static final Map<String, Integer> DIGIT_COUNTS = Map.ofEntries(
            Map.entry("YYYY", 4),
            Map.entry("YY", 2),
            Map.entry("MM", 2),
            Map.entry("DD", 2),
            Map.entry("HH24", 2),
            Map.entry("HH12", 2),
            Map.entry("HH", 2),
            Map.entry("MI", 2),
            Map.entry("SS", 2),
            Map.entry("MS", 3),
            Map.entry("US", 6),
            Map.entry("TZM", 2));

    private enum Field {
        YEAR,
        MONTH,
        DAY,
        WEEKDAY,
        HOUR,
        MINUTE,
        SECOND,
        MILLISECOND,
        MICROSECOND,
        AFTERNOON,
        BEFORE_CHRIST,
        ZONE_HOUR,
        ZONE_MINUTE
    }

    private final String text;
    private final Map<Field, Integer> fields = new EnumMap<>(Field.class);
    private int position;
    /** How many more separators the text has had since the last field than the template. */
    private int extraSeparatorCount;

    private boolean hasTwelveHourClock;
    private int zoneSign = 1;

    DateTemplateParser(String text, String template) {
        this.text = text;
        Matcher element = DateTemplates.ELEMENT.matcher(template);
        Matcher next = DateTemplates.ELEMENT.matcher(template);
        skipSpaces();
        while (element.find() && position < text.length()) {
            if (element.group("key") == null) {
                skipLiteral(DateTemplates.getLiteral(element), element.group("quoted") != null);
                continue;
            }
            boolean hasFixedWidth = element.group("fill") == null
                    && element.group("suffix") == null
                    && next.find(element.end())
                    && (next.group("key") == null
                            ? Character.isDigit(next.group().charAt(0))
                            : DIGIT_COUNTS.containsKey(next.group("key").toUpperCase(Locale.ROOT)));
            skipSpaces();
            readField(element.group("key").toUpperCase(Locale.ROOT), hasFixedWidth);
            position += element.group("suffix") == null ? 0 : 2;
            extraSeparatorCount = 0;
            skipSpaces();
        }
    }

    private char peek() {
        return position < text.length() ? text.charAt(position) : 0;
    }

    private void skipSpaces() {
        while (Character.isWhitespace(peek())) {
            position++;
            extraSeparatorCount++;
        }
    }

    private void skipLiteral(String literal, boolean isQuoted) {
        if (!isQuoted && !Character.isLetterOrDigit(literal.charAt(0))) {
            if (Character.isLetterOrDigit(peek())) {
                extraSeparatorCount--;
            } else {
                position++;
            }
            return;
        }
        int skippedCount = Math.clamp(extraSeparatorCount, 0, literal.length());
        extraSeparatorCount -= skippedCount;
        position += literal.length() - skippedCount;
    }

    private void readField(String key, boolean hasFixedWidth) {
        int start = position;
        switch (key) {
            case "YYYY" -> setField(Field.YEAR, readNumber(key, hasFixedWidth));
            case "YY" -> {
                int year = readNumber(key, hasFixedWidth);
                setField(
                        Field.YEAR,
                        position - start >= 4
                                ? year
                                : year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
            }
            case "MM" -> setField(Field.MONTH, readNumber(key, hasFixedWidth));
            case "DD" -> setField(Field.DAY, readNumber(key, hasFixedWidth));
            case "HH24", "HH12", "HH" -> {
                hasTwelveHourClock |= !key.equals("HH24");
                setField(Field.HOUR, readNumber(key, hasFixedWidth));
            }
            case "MI" -> setField(Field.MINUTE, readNumber(key, hasFixedWidth));
            case "SS" -> setField(Field.SECOND, readNumber(key, hasFixedWidth));
            case "MS", "US" -> {
                int fraction = readNumber(key, hasFixedWidth);
                for (int digitCount = position - start; digitCount < getDigitCount(key); digitCount++) {
                    fraction *= 10;
                }
                setField(key.equals("MS") ? Field.MILLISECOND : Field.MICROSECOND, fraction);
            }
            case "TZH" -> {
                boolean hasSign = peek() == '+' || peek() == '-';
                // A separator of the template may have consumed the sign.
                zoneSign = (hasSign
                                ? text.charAt(position++) == '-'
                                : extraSeparatorCount > 0 && text.charAt(position - 1) == '-')
                        ? -1
                        : 1;
                setField(Field.ZONE_HOUR, readNumber(key, hasFixedWidth));
            }
            case "TZM" -> setField(Field.ZONE_MINUTE, readNumber(key, hasFixedWidth));
            case "AM", "PM", "A.M.", "P.M." -> {
                hasTwelveHourClock = true;
                setField(
                        Field.AFTERNOON,
                        readName(key, key.contains(".") ? List.of("A.M.", "P.M.") : List.of("AM", "PM"), false));
            }
            case "AD", "BC", "A.D.", "B.C." ->
                setField(
                        Field.BEFORE_CHRIST,
                        readName(key, key.contains(".") ? List.of("A.D.", "B.C.") : List.of("AD", "BC"), false));
            case "MONTH", "MON" ->
                setField(Field.MONTH, readName(key, DateTimeParser.MONTH_NAMES, key.equals("MON")) + 1);
            case "DAY", "DY" -> setField(Field.WEEKDAY, readName(key, DateTimeParser.DAY_NAMES, key.equals("DY")));
            default -> throw DateTemplates.createUnsupportedKey(key);
        }
    }

    private static int getDigitCount(String key) {
        return DIGIT_COUNTS.getOrDefault(key, 2);
    }

    /** @param hasFixedWidth whether a number follows, so that only the width of key ends this one */
    private int readNumber(String key, boolean hasFixedWidth) {
        int start = position;
        int end = hasFixedWidth ? start + getDigitCount(key) : text.length();
        position += peek() == '-' || peek() == '+' ? 1 : 0;
        int digitStart = position;
        while (position < end && peek() >= '0' && peek() <= '9') {
            position++;
        }
        if (position == digitStart || (hasFixedWidth && position < end)) {
            throw createInvalidValue(key, start);
        }
        Integer magnitude = Ints.tryParse(text.substring(digitStart, position));
        if (magnitude == null) {
            throw createOverflow();
        }
        return text.charAt(start) == '-' ? -magnitude : magnitude;
    }

    /** Returns the index of the name that is next. */
    private int readName(String key, List<String> names, boolean isAbbreviated) {
        for (int index = 0; index < names.size(); index++) {
            int length = isAbbreviated ? 3 : names.get(index).length();
            if (text.regionMatches(true, position, names.get(index), 0, length)) {
                position += length;
                return index;
            }
        }
        throw createInvalidValue(key, position);
    }

    private void setField(Field field, int value) {
        Integer previous = fields.put(field, value);
        if (previous != null && previous != 0 && previous != value) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "conflicting values for the field " + field + " in \"" + text + "\"");
        }
    }

    private long getField(Field field) {
        return fields.getOrDefault(field, 0);
    }

    /** @param limit exclusive */
    private long getField(Field field, int limit) {
        if (getField(field) < 0 || getField(field) >= limit) {
            throw createOverflow();
        }
        return getField(field);
    }

    long createDate() {
        var _ = createTime();
        long year = getField(Field.BEFORE_CHRIST) == 1 ? -getField(Field.YEAR) : getField(Field.YEAR);
        return DateTimes.createDate(
                year < 0 ? year + 1 : year,
                Math.max(1, getField(Field.MONTH, 13)),
                Math.max(1, getField(Field.DAY, 32)));
    }

    private long createTime() {
        long hour = getField(Field.HOUR);
        if (hasTwelveHourClock && (hour < 1 || hour > 12)) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME_FORMAT, "hour \"" + hour + "\" is invalid for the 12-hour clock");
        }
        return DateTimes.createTime(
                hasTwelveHourClock ? hour % 12 + 12 * getField(Field.AFTERNOON) : getField(Field.HOUR, 24),
                getField(Field.MINUTE, 60),
                getField(Field.SECOND, 60) * DateTimes.MICROS_PER_SECOND
                        + getField(Field.MILLISECOND, 1000) * 1000
                        + getField(Field.MICROSECOND, 1_000_000));
    }

    long createTimestamp(SqlTimeZone sessionZone) {
        SqlTimeZone zone = fields.containsKey(Field.ZONE_HOUR) || fields.containsKey(Field.ZONE_MINUTE)
                ? SqlTimeZone.ofOffset(
                        zoneSign * (int) (getField(Field.ZONE_HOUR, 16) * 3600 + getField(Field.ZONE_MINUTE, 60) * 60))
                : sessionZone;
        return zone.toUtc(DateTimes.toTimestamp(createDate(), createTime()));
    }

    private SqlException createInvalidValue(String key, int start) {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT,
                "invalid value \"" + text.substring(start) + "\" for \"" + key + "\"");
    }

    private SqlException createOverflow() {
        return new SqlException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
}
