package dev.ordo.sql.function;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_HOUR;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_MINUTE;
import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimeFormat;
import dev.ordo.sql.type.DateTimeParser;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code to_char} with date and time templates. {@link DateTemplateParser} reads what it writes. */
final class DateTemplates {
    /** One template element. Keywords are in upper or lower case; names may also be capitalized. */
    static final Pattern ELEMENT = Pattern.compile(
            "(?<fill>FM|fm)?(?<key>(?i:HH24|HH12|HH|MI|MS|US|SSSSS?|SS|(?-i:Y,YYY|y,yyy)|YYYY|YYY|YY|IYYY|IYY|IY|IW|IDDD|ID|MONTH|MON|MM|DAY|DY|DDD|DD|"
                    + "WW|[AP]M|[AP]\\.M\\.|AD|BC|A\\.D\\.|B\\.C\\.|TZH|TZM|TZ|OF|FF[1-6]|CC|RM|FX|TM|[DQWJYI]))(?:(?<suffix>TH|th)|SP)?|"
                    + "\"(?<quoted>(?:[^\"\\\\]++|\\\\.?)*+)\"?|\\\\\"|.",
            Pattern.DOTALL);

    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private DateTemplates() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            all.define("to_char", TEXT, type, TEXT).stable().scalar(DateTemplates::formatValue);
        }
        all.define("to_date", DATE, TEXT, TEXT)
                .stable()
                .scalar(call -> new DateTemplateParser(call.getText(0), call.getText(1)).createDate());
        all.define("to_timestamp", TIMESTAMPTZ, TEXT, TEXT)
                .stable()
                .scalar(call -> new DateTemplateParser(call.getText(0), call.getText(1))
                        .createTimestamp(call.context().getTimeZone()));
    }

    private static @Nullable String formatValue(Call call) {
        if (call.getText(1).isEmpty() || (call.get(0) instanceof Long timestamp && !DateTimes.isFinite(timestamp))) {
            return null;
        }
        StringBuilder out = new StringBuilder();
        for (Matcher element = ELEMENT.matcher(call.getText(1)); element.find(); ) {
            String key = element.group("key");
            if (key == null) {
                out.append(getLiteral(element));
                continue;
            }
            String text = formatField(call, key.toUpperCase(Locale.ROOT));
            boolean isNumber = !key.matches("(?i)OF|TZ") && Character.isDigit(text.charAt(text.length() - 1));
            if (element.group("fill") != null) {
                text = isNumber && !key.matches("(?i)MS|US|FF.|Y,YYY")
                        ? Long.toString(Long.parseLong(text))
                        : text.trim();
            }
            if (!isNumber && !Character.isUpperCase(key.charAt(0))) {
                text = text.toLowerCase(Locale.ROOT);
            } else if (key.equals(key.toUpperCase(Locale.ROOT))) {
                text = text.toUpperCase(Locale.ROOT);
            }
            String suffix = element.group("suffix");
            out.append(text)
                    .append(
                            suffix == null || !isNumber
                                    ? ""
                                    : suffix.equals("th")
                                            ? getOrdinalSuffix(text)
                                            : getOrdinalSuffix(text).toUpperCase(Locale.ROOT));
            Values.checkLength(out.length());
        }
        return out.toString();
    }

    private static String getOrdinalSuffix(String number) {
        long lastDigits = Math.abs(Long.parseLong(number.replace(",", "")) % 100);
        return lastDigits / 10 == 1 || lastDigits % 10 > 3
                ? "th"
                : List.of("th", "st", "nd", "rd").get((int) (lastDigits % 10));
    }

    private static String formatField(Call call, String key) {
        long time = call.get(0) instanceof Interval interval
                ? interval.micros()
                : DateTimes.getTime(DateTimeFunctions.getLocal(call, 0));
        long hour = time / MICROS_PER_HOUR;
        return switch (key) {
            case "HH24" -> pad(hour, 2);
            case "HH", "HH12" -> pad(hour % 12 == 0 ? 12 : hour % 12, 2);
            case "MI" -> pad(time / MICROS_PER_MINUTE % 60, 2);
            case "SS" -> pad(time / MICROS_PER_SECOND % 60, 2);
            case "SSSS", "SSSSS" -> pad(time / MICROS_PER_SECOND, 1);
            case "MS" -> pad(time / 1000 % 1000, 3);
            case "US" -> pad(time % MICROS_PER_SECOND, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                pad(time % MICROS_PER_SECOND, 6).substring(0, key.charAt(2) - '0');
            case "AM", "PM" -> hour % 24 < 12 ? "AM" : "PM";
            case "A.M.", "P.M." -> hour % 24 < 12 ? "A.M." : "P.M.";
            default ->
                call.get(0) instanceof Interval interval
                        ? formatIntervalField(interval, key)
                        : formatDateField(call, key);
        };
    }

    private static String formatIntervalField(Interval interval, String key) {
        return switch (key) {
            case "YYYY" -> pad(interval.months() / 12, 4);
            case "MM" -> pad(interval.months() % 12, 2);
            case "DD" -> pad(interval.days(), interval.days() < 0 ? 1 : 2);
            default -> throw createUnsupportedKey(key);
        };
    }

    private static String formatDateField(Call call, String key) {
        LocalDate date = DateTimes.toLocalDate(DateTimes.getDate(DateTimeFunctions.getLocal(call, 0)));
        SqlTimeZone zone = DateTimeFunctions.getZone(call, 0);
        int offsetSeconds = zone.getOffsetSeconds(call.getLong(0));
        int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
        String monthName = DateTimeParser.MONTH_NAMES.get(date.getMonthValue() - 1);
        String dayName = DateTimeParser.DAY_NAMES.get(date.getDayOfWeek().getValue() % 7);
        return switch (key) {
            case "YYYY" -> pad(year, 4);
            case "Y,YYY" -> year / 1000 + "," + pad(year % 1000, 3);
            case "YYY", "YY", "Y" -> pad(year % 10_000, 4).substring(4 - key.length());
            case "IYYY" -> pad(date.get(IsoFields.WEEK_BASED_YEAR), 4);
            case "IW" -> pad(date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "ID" -> pad(date.getDayOfWeek().getValue(), 1);
            case "MONTH" -> monthName + " ".repeat(9 - monthName.length());
            case "MON" -> monthName.substring(0, 3);
            case "MM" -> pad(date.getMonthValue(), 2);
            case "DAY" -> dayName + " ".repeat(9 - dayName.length());
            case "DY" -> dayName.substring(0, 3);
            case "DDD" -> pad(date.getDayOfYear(), 3);
            case "DD" -> pad(date.getDayOfMonth(), 2);
            case "D" -> pad(date.getDayOfWeek().getValue() % 7 + 1L, 1);
            case "Q" -> pad(date.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "W" -> pad(Math.ceilDiv(date.getDayOfMonth(), 7), 1);
            case "WW" -> pad(Math.ceilDiv(date.getDayOfYear(), 7), 2);
            case "J" -> pad(date.getLong(JulianFields.JULIAN_DAY), 1);
            case "AD", "BC" -> date.getYear() > 0 ? "AD" : "BC";
            case "A.D.", "B.C." -> date.getYear() > 0 ? "A.D." : "B.C.";
            case "TZ" -> call.types().getFirst().isSameAs(TIMESTAMPTZ) ? zone.getAbbreviation(call.getLong(0)) : "";
            case "OF" -> SqlTimeZone.formatOffset(offsetSeconds / 60 * 60);
            case "TZH" -> SqlTimeZone.formatOffset(offsetSeconds).substring(0, 3);
            case "TZM" -> pad(Math.abs(offsetSeconds / 60 % 60), 2);
            default -> throw createUnsupportedKey(key);
        };
    }

    private static String pad(long value, int width) {
        StringBuilder out = new StringBuilder(value < 0 ? "-" : "");
        DateTimeFormat.appendPadded(out, Math.abs(value), width);
        return out.toString();
    }

    /** Returns the text of an element that is not a keyword. */
    static String getLiteral(Matcher element) {
        return ESCAPED_CHARACTER
                .matcher(Objects.requireNonNullElse(element.group("quoted"), element.group()))
                .replaceAll("$1");
    }

    static SqlException createUnsupportedKey(String key) {
        return SqlException.unsupported("the template pattern " + key + " in this conversion");
    }
}
