package dev.ordo.session.settings;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of setting values. Unless documented otherwise, each returns the canonical form or throws. */
final class SettingParsers {
    /** The values of {@code client_min_messages}, least severe first. */
    static final List<String> MESSAGE_LEVELS =
            List.of("debug5", "debug4", "debug3", "debug2", "debug", "debug1", "log", "notice", "warning", "error");

    private static final int MAX_IDENTIFIER_LENGTH = 256;
    private static final int MAX_SEARCH_PATH_LENGTH = 8192;
    private static final Pattern DURATION = Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{0,9})?)\\s*(ms|s|min|h|d)?\\s*");
    private static final List<String> DURATION_UNITS = List.of("d", "h", "min", "s", "ms");
    private static final long[] DURATION_UNIT_MILLIS = {86_400_000, 3_600_000, 60_000, 1000, 1};
    private static final Pattern SCHEMA_NAME =
            Pattern.compile("\\G\\s*+(?:((?:\"[^\"]*+\")++)|([^\\s,\"]++))\\s*+(?:,|$)");

    private SettingParsers() {}

    static UnaryOperator<String> chooseFrom(String... choices) {
        return value -> choose(value, List.of(choices));
    }

    static UnaryOperator<String> allowOnly(String supportedValue) {
        return value -> {
            if (!value.equalsIgnoreCase(supportedValue)) {
                throw SqlException.unsupported("A value other than \"%s\"".formatted(supportedValue));
            }
            return supportedValue;
        };
    }

    static UnaryOperator<String> requireBoolean(String supportedValue) {
        return value -> allowOnly(supportedValue).apply(parseBoolean(value));
    }

    static String parseBoolean(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default -> throw SqlException.invalidParameter("The value must be on or off.");
        };
    }

    static String parseIdentifier(String value) {
        if (value.length() > MAX_IDENTIFIER_LENGTH) {
            throw SqlException.invalidParameter(
                    "The value must have at most %d characters.".formatted(MAX_IDENTIFIER_LENGTH));
        }
        return value;
    }

    static String parseNonNegativeLong(String value) {
        Long number = Longs.tryParse(value.strip());
        if (number == null || number < 0) {
            throw SqlException.invalidParameter("The value must be a non-negative integer.");
        }
        return number.toString();
    }

    static String parseMessageLevel(String value) {
        return choose(value, MESSAGE_LEVELS);
    }

    /** Every level runs as SERIALIZABLE. */
    static String parseIsolation(String value) {
        choose(value, List.of("serializable", "repeatable read", "read committed", "read uncommitted"));
        return "serializable";
    }

    /** SQL_ASCII means no conversion, as in PostgreSQL. */
    static String parseClientEncoding(String value) {
        return switch (value.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")) {
            case "utf8", "unicode" -> "UTF8";
            case "sqlascii" -> "SQL_ASCII";
            default -> throw SqlException.unsupported("A client encoding other than UTF8");
        };
    }

    /** Returns the name of a {@link DateOrder}. */
    static String parseDateStyle(String value) {
        Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
        for (String item : Splitter.on(',').trimResults().split(value.toLowerCase(Locale.ROOT))) {
            switch (item) {
                case "iso" -> {}
                case "mdy", "us", "noneuro", "noneuropean" -> orders.add(DateOrder.MDY);
                case "dmy", "euro", "european" -> orders.add(DateOrder.DMY);
                default -> throw SqlException.unsupported("A date style other than \"ISO, MDY\" and \"ISO, DMY\"");
            }
        }
        if (orders.size() > 1) {
            throw SqlException.invalidParameter("The value must not have both DMY and MDY.");
        }
        return orders.stream().findFirst().orElse(DateOrder.UNSPECIFIED).name();
    }

    static String parseIntervalStyle(String value) {
        if (value.equalsIgnoreCase("postgres_verbose")) {
            throw SqlException.unsupported("This interval style");
        }
        return choose(value, List.of("postgres", "iso_8601", "sql_standard"));
    }

    static String parseDuration(String value) {
        long millis = parseMillis(value);
        int unit = 0;
        while (millis % DURATION_UNIT_MILLIS[unit] != 0) {
            unit++;
        }
        return millis == 0 ? "0" : millis / DURATION_UNIT_MILLIS[unit] + DURATION_UNITS.get(unit);
    }

    /** Returns a duration in whole seconds, which is also the default unit. */
    static String parseSeconds(String value) {
        return Longs.tryParse(value.strip()) != null
                ? parseNonNegativeLong(value)
                : Long.toString((parseMillis(value) + 500) / 1000);
    }

    /** Returns a duration in milliseconds, which is also the default unit. */
    static long parseMillis(String value) {
        Matcher fields = DURATION.matcher(value);
        if (fields.matches()) {
            int unit = DURATION_UNITS.indexOf(fields.group(2) == null ? "ms" : fields.group(2));
            long millis = Math.round(Double.parseDouble(fields.group(1)) * DURATION_UNIT_MILLIS[unit]);
            if (millis <= Integer.MAX_VALUE) {
                return millis;
            }
        }
        throw SqlException.invalidParameter(
                "The value must be a duration of 0 to 2147483647 ms; the units are ms, s, min, h and d.");
    }

    /** Returns the schema names of a {@code search_path} value. */
    static List<String> splitSearchPath(String value) {
        if (value.length() > MAX_SEARCH_PATH_LENGTH) {
            throw SqlException.invalidParameter(
                    "search_path must have at most %d characters".formatted(MAX_SEARCH_PATH_LENGTH));
        }
        List<String> names = new ArrayList<>();
        Matcher item = SCHEMA_NAME.matcher(value);
        int end = 0;
        while (item.find()) {
            String quoted = item.group(1);
            names.add(
                    quoted == null
                            ? item.group(2).toLowerCase(Locale.ROOT)
                            : quoted.substring(1, quoted.length() - 1).replace("\"\"", "\""));
            end = item.end();
        }
        if (!value.substring(end).isBlank()) {
            throw SqlException.invalidParameter(
                    "invalid list syntax in parameter \"search_path\": \"%s\"".formatted(value));
        }
        return List.copyOf(names);
    }

    private static String choose(String value, List<String> choices) {
        String choice = value.toLowerCase(Locale.ROOT);
        if (!choices.contains(choice)) {
            throw SqlException.invalidParameter("Available values: %s.".formatted(String.join(", ", choices)));
        }
        return choice;
    }
}
