package dev.ordo.sql.type;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_SECOND;

import java.math.BigDecimal;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** The output of dates, times and intervals in {@code DateStyle = ISO} and each {@link IntervalStyle}. */
public final class DateTimeFormat {
    private DateTimeFormat() {}

    static String formatDate(long date) {
        if (!DateTimes.isFinite(date)) {
            return formatInfinity(date);
        }
        StringBuilder out = new StringBuilder(16);
        boolean isBeforeChrist = appendDate(out, date);
        return (isBeforeChrist ? out.append(" BC") : out).toString();
    }

    static String formatTime(long time) {
        return appendTime(new StringBuilder(16), time).toString();
    }

    /** Formats a timestamp, or a timestamptz if {@code zone} is not null. JSON uses the {@code isXsd} variant. */
    public static String formatTimestamp(long timestamp, @Nullable SqlTimeZone zone, boolean isXsd) {
        if (!DateTimes.isFinite(timestamp)) {
            return formatInfinity(timestamp);
        }
        int offsetSeconds = zone == null ? 0 : zone.getOffsetSeconds(timestamp);
        long local = timestamp + offsetSeconds * MICROS_PER_SECOND;
        StringBuilder out = new StringBuilder(36);
        boolean isBeforeChrist = appendDate(out, DateTimes.getDate(local));
        appendTime(out.append(isXsd ? 'T' : ' '), DateTimes.getTime(local));
        if (zone != null) {
            out.append(offsetSeconds == 0 ? "+00" : SqlTimeZone.formatOffset(offsetSeconds));
            if (isXsd && offsetSeconds % 3600 == 0) {
                out.append(":00");
            }
        }
        return (isBeforeChrist ? out.append(" BC") : out).toString();
    }

    static String formatInterval(Interval interval) {
        StringBuilder out = new StringBuilder();
        int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                out.append(out.isEmpty() ? "" : " ").append(followsNegative && amounts[i] > 0 ? "+" : "");
                out.append(amounts[i]).append(units[i]).append(amounts[i] == 1 ? "" : "s");
                followsNegative = amounts[i] < 0;
            }
        }
        if (out.isEmpty() || interval.micros() != 0) {
            out.append(out.isEmpty() ? "" : " ").append(interval.micros() < 0 ? "-" : followsNegative ? "+" : "");
            appendTime(out, interval.micros());
        }
        return out.toString();
    }

    /** A value that the standard cannot express, with mixed signs or with both months and days, has all fields and signs. */
    static String formatStandardInterval(Interval interval) {
        long months = interval.months();
        long days = interval.days();
        long micros = interval.micros();
        boolean hasNegative = months < 0 || days < 0 || micros < 0;
        boolean hasPositive = months > 0 || days > 0 || micros > 0;
        String yearsAndMonths = Math.abs(months / 12) + "-" + Math.abs(months % 12);
        StringBuilder paddedTime = appendTime(new StringBuilder(), micros);
        String time = paddedTime.substring(paddedTime.charAt(0) == '0' ? 1 : 0);
        if ((hasNegative && hasPositive) || (months != 0 && (days != 0 || micros != 0))) {
            return (months < 0 ? "-" : "+")
                    + yearsAndMonths
                    + (days < 0 ? " " : " +")
                    + days
                    + (micros < 0 ? " -" : " +")
                    + time;
        }
        return (hasNegative ? "-" : "")
                + (months != 0 ? yearsAndMonths : days != 0 ? Math.abs(days) + " " + time : micros != 0 ? time : "0");
    }

    static String formatIsoInterval(Interval interval) {
        StringBuilder out = new StringBuilder("P");
        appendIsoField(out, interval.months() / 12, 'Y');
        appendIsoField(out, interval.months() % 12, 'M');
        appendIsoField(out, interval.days(), 'D');
        if (interval.micros() != 0) {
            long minutes = interval.micros() / (60 * MICROS_PER_SECOND);
            appendIsoField(out.append('T'), minutes / 60, 'H');
            appendIsoField(out, minutes % 60, 'M');
            BigDecimal seconds = BigDecimal.valueOf(interval.micros() % (60 * MICROS_PER_SECOND), 6);
            if (seconds.signum() != 0) {
                out.append(seconds.stripTrailingZeros().toPlainString()).append('S');
            }
        }
        return out.length() == 1 ? "PT0S" : out.toString();
    }

    private static void appendIsoField(StringBuilder out, long amount, char unit) {
        if (amount != 0) {
            out.append(amount).append(unit);
        }
    }

    /** Appends a non-negative {@code value} with leading zeros up to {@code width}. */
    public static void appendPadded(StringBuilder out, long value, int width) {
        long limit = 10;
        for (int digitCount = 1; digitCount < width; digitCount++, limit *= 10) {
            if (value < limit) {
                out.append('0');
            }
        }
        out.append(value);
    }

    private static String formatInfinity(long value) {
        return value > 0 ? "infinity" : "-infinity";
    }

    /** Returns whether the year is BC. */
    private static boolean appendDate(StringBuilder out, long date) {
        LocalDate localDate = DateTimes.toLocalDate(date);
        int year = localDate.getYear();
        appendPadded(out, year > 0 ? year : 1 - year, 4);
        appendPadded(out.append('-'), localDate.getMonthValue(), 2);
        appendPadded(out.append('-'), localDate.getDayOfMonth(), 2);
        return year <= 0;
    }

    /** Appends the magnitude of {@code micros}. */
    private static StringBuilder appendTime(StringBuilder out, long micros) {
        long seconds = Math.abs(micros / MICROS_PER_SECOND);
        appendPadded(out, seconds / 3600, 2);
        appendPadded(out.append(':'), seconds / 60 % 60, 2);
        appendPadded(out.append(':'), seconds % 60, 2);
        long fraction = Math.abs(micros % MICROS_PER_SECOND);
        if (fraction != 0) {
            int width = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                width--;
            }
            appendPadded(out.append('.'), fraction, width);
        }
        return out;
    }
}
