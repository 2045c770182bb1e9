package dev.ordo.sql.type;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates, times and timestamps: ISO 8601, numbers in a {@link DateOrder}, Julian days, and dates with an English month name. */
public final class DateTimeParser {
    public static final List<String> MONTH_NAMES = List.of(
            "January",
            "February",
            "March",
            "April",
            "May",
            "June",
            "July",
            "August",
            "September",
            "October",
            "November",
            "December");
    public static final List<String> DAY_NAMES =
            List.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");

    private static final Pattern YEAR_LAST_DATE =
            Pattern.compile("(?<![\\d:])\\d{1,2}[-/.,\\s]++\\d++[-/.,\\s]++\\d++(?!:)");

    private static final Pattern SINGLE_FIELD_DATE = Pattern.compile("\\w[-/.]\\w++[-/.]\\w");

    private final SqlType type;
    private final String text;
    private final ValueContext context;
    private final List<String> dateFields = new ArrayList<>(3);
    private int position;
    private int namedMonth;
    private @Nullable Long relativeDate;
    private long hour = -1;
    private long minute;
    private long micros;
    private boolean isBeforeChrist;
    private boolean isPacked;
    private @Nullable SqlTimeZone zone;

    private DateTimeParser(SqlType type, String text, ValueContext context) {
        this.type = type;
        this.text = text;
        this.context = context;
    }

    static long parse(SqlType type, String text, ValueContext context) {
        return new DateTimeParser(type, text, context).parseValue();
    }

    private long parseValue() {
        String word = text.trim().toLowerCase(Locale.ROOT);
        if (word.equals("now")) {
            long now = context.getTransactionTimestamp();
            return type.kind() == TypeKind.TIMESTAMPTZ
                    ? now
                    : narrowTimestamp(context.getTimeZone().toLocal(now));
        }
        if (type.kind() != TypeKind.TIME && (word.equals("infinity") || word.equals("-infinity"))) {
            return word.equals("infinity") ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        if (type.kind() != TypeKind.TIME && word.equals("epoch")) {
            return narrowTimestamp(DateTimes.fromUnixMicros(0));
        }
        while (position < text.length()) {
            readField();
        }
        long time = hour < 0 ? 0 : DateTimes.createTime(hour, minute, micros);
        if (type.kind() == TypeKind.TIME) {
            checkSyntax(hour >= 0);
            checkSyntax(zone == null || zone.isFixed() || !dateFields.isEmpty());
            checkSyntax(hasValidDatePart());
            return time;
        }
        long date = resolveDate();
        if (type.kind() == TypeKind.DATE) {
            return date;
        }
        long local = DateTimes.toTimestamp(date, time);
        return type.kind() == TypeKind.TIMESTAMP ? local : (zone == null ? context.getTimeZone() : zone).toUtc(local);
    }

    /** Returns whether the text of a time has no date, or a valid one in a single field. */
    private boolean hasValidDatePart() {
        if (dateFields.isEmpty() && namedMonth == 0) {
            return true;
        }
        try {
            resolveDate();
        } catch (SqlException e) {
            return false;
        }
        return SINGLE_FIELD_DATE.matcher(text).find();
    }

    private long narrowTimestamp(long timestamp) {
        return switch (type.kind()) {
            case DATE -> DateTimes.getDate(timestamp);
            case TIME -> DateTimes.getTime(timestamp);
            default -> timestamp;
        };
    }

    private void readField() {
        char c = peek();
        boolean hasDate = relativeDate != null || dateFields.size() + (namedMonth > 0 ? 1 : 0) >= 3;
        if (isDigit(c)) {
            readNumericField(hasDate);
        } else if ((c == '+' || c == '-') && (hasDate || hour >= 0)) {
            readOffset();
        } else if (isLetter(c)) {
            readWord();
        } else {
            checkSyntax(c <= ' ' || c == ',' || (!hasDate && (c == '-' || c == '/' || c == '.')));
            position++;
        }
    }

    private void readNumericField(boolean hasDate) {
        String digits = readDigits();
        if (accept(':')) {
            checkSyntax(hour < 0);
            hour = parseNumber(digits);
            minute = parseNumber(readDigits());
            if (accept(':')) {
                micros = parseNumber(readDigits()) * MICROS_PER_SECOND + readFraction();
            } else if (peek() == '.') {
                micros = minute * MICROS_PER_SECOND + readFraction();
                minute = hour;
                hour = 0;
            }
        } else if ((hasDate || (type.kind() == TypeKind.TIME && peek() != '-'))
                && (digits.length() == 4 || digits.length() == 6)) {
            checkSyntax(hour < 0);
            long packed = parseNumber(digits) * (digits.length() == 4 ? 100 : 1);
            hour = packed / 10_000;
            minute = packed / 100 % 100;
            micros = packed % 100 * MICROS_PER_SECOND + readFraction();
        } else if (dateFields.isEmpty() && namedMonth == 0 && digits.length() == 8) {
            Collections.addAll(dateFields, digits.substring(0, 4), digits.substring(4, 6), digits.substring(6));
        } else if (dateFields.isEmpty() && namedMonth == 0 && digits.length() == 6 && "-/.".indexOf(peek()) < 0) {
            isPacked = true;
            Collections.addAll(dateFields, digits.substring(0, 2), digits.substring(2, 4), digits.substring(4));
        } else {
            checkSyntax(!hasDate);
            dateFields.add(digits);
        }
    }

    private long readFraction() {
        if (!accept('.')) {
            return 0;
        }
        String digits = readDigits();
        return (long) Math.rint(Double.parseDouble("0." + digits) * MICROS_PER_SECOND);
    }

    private void readOffset() {
        int sign = text.charAt(position++) == '-' ? -1 : 1;
        String digits = readDigits();
        long hours = parseNumber(digits);
        long minutes = accept(':') ? parseNumber(readDigits()) : 0;
        long seconds = accept(':') ? parseNumber(readDigits()) : 0;
        if (digits.length() > 2 && minutes == 0) {
            minutes = hours % 100;
            hours /= 100;
        }
        checkSyntax(zone == null);
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw new SqlException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"" + text + "\"");
        }
        int offsetSeconds = sign * (int) (hours * 3600 + minutes * 60 + seconds);
        zone = offsetSeconds == 0 ? SqlTimeZone.UTC : SqlTimeZone.ofOffset(offsetSeconds);
    }

    private void readWord() {
        int start = position;
        while (isLetter(peek())) {
            position++;
        }
        String word = text.substring(start, position).toLowerCase(Locale.ROOT);
        switch (word) {
            case "j" -> {
                relativeDate = parseNumber(readDigits()) - DateTimes.EPOCH_JULIAN_DAY;
                if (peek() == '.') {
                    throw SqlException.unsupported("a fraction of a Julian day");
                }
            }
            case "t" -> checkSyntax(isDigit(peek()));
            case "ad", "bc" -> isBeforeChrist = word.equals("bc");
            case "am", "pm" -> {
                checkSyntax(hour >= 0);
                if (hour > 12) {
                    throw DateTimes.createOverflow("time field value");
                }
                hour = hour % 12 + (word.equals("pm") ? 12 : 0);
            }
            case "yesterday", "today", "tomorrow" ->
                relativeDate = DateTimes.getDate(context.getTimeZone().toLocal(context.getTransactionTimestamp()))
                        + (word.equals("today") ? 0 : word.equals("tomorrow") ? 1 : -1);
            default -> {
                int monthIndex = findName(MONTH_NAMES, word);
                if (monthIndex >= 0) {
                    checkSyntax(namedMonth == 0);
                    checkSyntax(dateFields.size() < 2 || text.charAt(start - 1) != '-');
                    namedMonth = monthIndex + 1;
                } else if (findName(DAY_NAMES, word) < 0) {
                    readZoneName(start);
                }
            }
        }
    }

    private void readZoneName(int start) {
        while (peek() > ' ') {
            position++;
        }
        String name = text.substring(start, position);
        checkSyntax(zone == null
                && (name.contains("/")
                        || SqlTimeZone.findAbbreviation(name) != null
                        || SqlTimeZone.findByName(name) != null));
        zone = SqlTimeZone.parseWithAbbreviations(name);
    }

    private long resolveDate() {
        if (relativeDate != null) {
            checkSyntax(dateFields.isEmpty());
            return relativeDate;
        }
        if (namedMonth == 0
                && dateFields.size() == 2
                && dateFields.getFirst().length() == 4
                && dateFields.getLast().length() == 3) {
            long dayOfYear = parseNumber(dateFields.getLast());
            checkSyntax(dayOfYear >= 1 && dayOfYear <= 366);
            return DateTimes.createDate(parseNumber(dateFields.getFirst()), 1, 1) + dayOfYear - 1;
        }
        checkSyntax(dateFields.size() == (namedMonth > 0 ? 2 : 3));
        boolean isYearFirst = isPacked || dateFields.getFirst().length() > 2;
        String yearDigits = isYearFirst ? dateFields.removeFirst() : dateFields.removeLast();
        long year = parseNumber(yearDigits);
        if (yearDigits.length() <= 2 && !isBeforeChrist) {
            year += year < 70 ? 2000 : 1900;
        }
        if (year == 0) {
            throw DateTimes.createOverflow("date/time field value");
        }
        long month = namedMonth > 0 ? namedMonth : parseNumber(dateFields.getFirst());
        long day = parseNumber(dateFields.getLast());
        boolean isSwapped = namedMonth == 0 && !isYearFirst && isDayFirst(month, day);
        return DateTimes.createDate(isBeforeChrist ? 1 - year : year, isSwapped ? day : month, isSwapped ? month : day);
    }

    /** Returns whether the first of the two numbers before the year is the day. */
    private boolean isDayFirst(long first, long second) {
        if (type.kind() == TypeKind.TIME) {
            return first > 12; // The date is only checked.
        }
        DateOrder order = context.getDateOrder();
        String hint = "Set DateStyle to 'ISO, DMY' if the day comes first, or to 'ISO, MDY' if the month does.";
        if (order == DateOrder.UNSPECIFIED && first != second && Math.max(first, second) <= 12) {
            throw new SqlException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "the order of day and month is ambiguous: \"" + text + "\"")
                    .withHint(hint);
        }
        if ((order == DateOrder.DMY ? second : first) > 12) {
            throw new SqlException(
                            SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"")
                    .withHint(hint);
        }
        return order == DateOrder.DMY;
    }

    /** Returns false if no date in text depends on the {@link DateOrder}. */
    public static boolean mayDependOnDateOrder(String text) {
        return YEAR_LAST_DATE.matcher(text).find();
    }

    /** Returns the index of the name that {@code word} spells or abbreviates, in any case, or -1. */
    public static int findName(List<String> names, String word) {
        for (int i = 0; i < names.size(); i++) {
            if (word.length() >= 3 && names.get(i).regionMatches(true, 0, word, 0, word.length())) {
                return i;
            }
        }
        return -1;
    }

    private String readDigits() {
        int start = position;
        while (isDigit(peek())) {
            position++;
        }
        return text.substring(start, position);
    }

    private long parseNumber(String digits) {
        checkSyntax(!digits.isEmpty());
        if (digits.length() > 9) {
            throw DateTimes.createOverflow("date/time field value");
        }
        return Long.parseLong(digits);
    }

    private char peek() {
        return position < text.length() ? text.charAt(position) : 0;
    }

    private boolean accept(char expected) {
        boolean isPresent = peek() == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isLetter(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw TextFormat.createSyntaxError(type, text);
        }
    }
}
