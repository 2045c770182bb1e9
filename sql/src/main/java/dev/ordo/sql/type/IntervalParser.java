package dev.ordo.sql.type;

import static dev.ordo.sql.type.DateTimes.MICROS_PER_DAY;
import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses intervals in PostgreSQL's format ({@code 1 day 02:00}), the SQL standard's and ISO 8601's ({@code P1DT2H}). */
public final class IntervalParser {
    private static final String NUMBER = "(?:\\d{1,19}(?:\\.\\d{0,30})?|\\.\\d{1,30})";
    private static final Pattern FIELD =
            Pattern.compile("\\G[\\s@,]*+(?<sign>[+-]?)\\s*+(?:(?<hours>\\d{1,19}):(?<minutes>\\d{1,2})(?::(?<seconds>"
                    + NUMBER + "))?|(?<years>\\d{1,9})-(?<months>\\d{1,2})|(?<amount>" + NUMBER
                    + ")\\s*+(?<unit>[a-z]*+))(?![.:])");
    private static final Pattern ISO_FIELD = Pattern.compile("\\G(t?)(-?" + NUMBER + ")([ymwdhs])");

    private static final Pattern ISO_ALTERNATIVE = Pattern.compile(
            "p(?:(\\d{4})(?:-?(\\d\\d)(?:-?(\\d\\d))?)?)?(?:t(\\d\\d|\\d{1,19}(?=:))(?::?(\\d\\d)(?::?(\\d\\d(?:\\.\\d{1,30})?))?)?)?");

    /** In the SQL standard, such a sign applies to all fields. */
    private static final Pattern ONLY_LEADING_MINUS = Pattern.compile("-\\s*+[\\d.:-]++[a-z\\s]++\\d[^+-]*+");

    private final String text;
    private final Set<TimeField> seenFields = EnumSet.noneOf(TimeField.class);
    private long months;
    private long days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    static Interval parse(String text, ValueContext context) {
        try {
            return new IntervalParser(text).parseValue(context);
        } catch (ArithmeticException e) {
            throw new SqlException(
                    SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"", e);
        }
    }

    /** Returns false if no interval in text depends on the {@link IntervalStyle}. */
    public static boolean mayDependOnStyle(String text) {
        return text.startsWith("{")
                ? text.contains("-")
                : ONLY_LEADING_MINUS
                        .matcher(text.trim().toLowerCase(Locale.ROOT))
                        .matches();
    }

    private Interval parseValue(ValueContext context) {
        String body = text.trim().toLowerCase(Locale.ROOT);
        int sign = body.endsWith(" ago") ? -1 : 1;
        body = sign < 0 ? body.substring(0, body.length() - 4).trim() : body;
        if (ONLY_LEADING_MINUS.matcher(body).matches() && context.getIntervalStyle() == IntervalStyle.SQL_STANDARD) {
            sign = -sign;
            body = body.substring(1);
        }
        if (body.startsWith("p")) {
            body = expandAlternativeFormat(body);
        }
        int end = body.startsWith("p") ? 1 + readIsoFields(body.substring(1)) : readFields(body);
        checkSyntax(end == body.length() && !seenFields.isEmpty());
        return new Interval(
                Math.toIntExact(sign * months), Math.toIntExact(sign * days), Math.multiplyExact(micros, sign));
    }

    /** Gives the fields of ISO 8601's alternative format, {@code P0001-02-03T04:05:06}, their unit letters. */
    private static String expandAlternativeFormat(String body) {
        Matcher matcher = ISO_ALTERNATIVE.matcher(body);
        if (!matcher.matches()) {
            return body;
        }
        StringBuilder out = new StringBuilder("p");
        for (int group = 1; group <= matcher.groupCount(); group++) {
            if (matcher.group(group) != null) {
                out.append(group == 4 ? "t" : "").append(matcher.group(group)).append("ymdhms".charAt(group - 1));
            }
        }
        return out.toString();
    }

    private int readIsoFields(String body) {
        Matcher matcher = ISO_FIELD.matcher(body);
        boolean isTimePart = false;
        int end = 0;
        while (matcher.find()) {
            isTimePart |= !matcher.group(1).isEmpty();
            TimeField field = !isTimePart && matcher.group(3).equals("m")
                    ? TimeField.MONTH
                    : requireNonNull(TimeField.find(matcher.group(3)));
            checkSyntax(isTimePart == (field.getMicros() > 0));
            addAmount(new BigDecimal(matcher.group(2)), field);
            end = matcher.end();
        }
        return end;
    }

    private int readFields(String body) {
        Matcher matcher = FIELD.matcher(body);
        int end = 0;
        while (matcher.find()) {
            end = matcher.end();
            String sign = matcher.group("sign");
            if (matcher.group("hours") != null) {
                BigDecimal seconds = new BigDecimal(sign + Objects.requireNonNullElse(matcher.group("seconds"), "0"));
                if (Integer.parseInt(matcher.group("minutes")) > 59 || Math.abs(seconds.doubleValue()) >= 61) {
                    throw new ArithmeticException("minutes or seconds out of range");
                }
                addAmount(new BigDecimal(sign + matcher.group("hours")), TimeField.HOUR);
                addAmount(new BigDecimal(sign + matcher.group("minutes")), TimeField.MINUTE);
                addAmount(seconds.setScale(Math.max(1, seconds.scale()), RoundingMode.UNNECESSARY), TimeField.SECOND);
            } else if (matcher.group("years") != null) {
                checkSyntax(end == body.length() || "-/0123456789".indexOf(body.charAt(end)) < 0);
                if (Integer.parseInt(matcher.group("months")) > 11) {
                    throw new ArithmeticException("months out of range");
                }
                addAmount(new BigDecimal(sign + matcher.group("years")), TimeField.YEAR);
                addAmount(new BigDecimal(sign + matcher.group("months")), TimeField.MONTH);
            } else {
                // A number without a unit counts seconds at the end, and days before a time.
                String defaultUnit = end == body.length() ? "s" : body.indexOf(':', end) > 0 ? "d" : "";
                TimeField field = TimeField.find(matcher.group("unit").isEmpty() ? defaultUnit : matcher.group("unit"));
                checkSyntax(field != null && field != TimeField.QUARTER);
                addAmount(new BigDecimal(sign + matcher.group("amount")), requireNonNull(field));
            }
        }
        return end;
    }

    /** Adds an amount; the fraction of a month carries into days, and that of a day into microseconds. */
    private void addAmount(BigDecimal amount, TimeField field) {
        checkSyntax(seenFields.add(field));
        if (field == TimeField.SECOND && amount.scale() > 0) {
            checkSyntax(seenFields.add(TimeField.MILLISECOND) && seenFields.add(TimeField.MICROSECOND));
        }
        switch (field) {
            case DAY -> addDays(amount);
            case WEEK -> addDays(amount.multiply(BigDecimal.valueOf(7)));
            case MONTH -> {
                months = Math.addExact(months, amount.toBigInteger().longValueExact());
                addDays(amount.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(30)));
            }
            default -> {
                checkSyntax(field.getMonths() > 0 || field.getMicros() > 0);
                months = Math.addExact(months, scaleAmount(amount, field.getMonths()));
                micros = Math.addExact(micros, scaleAmount(amount, field.getMicros()));
            }
        }
    }

    private void addDays(BigDecimal amount) {
        days = Math.addExact(days, amount.toBigInteger().longValueExact());
        micros = Math.addExact(micros, scaleAmount(amount.remainder(BigDecimal.ONE), MICROS_PER_DAY));
    }

    private static long scaleAmount(BigDecimal amount, long factor) {
        return amount.multiply(BigDecimal.valueOf(factor))
                .setScale(0, RoundingMode.HALF_EVEN)
                .longValueExact();
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw TextFormat.createSyntaxError(Types.INTERVAL, text);
        }
    }
}
