package dev.ordo.session.settings;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Extracts settings from the parameters of a start-up packet. */
public final class StartupOptions {
    private static final Set<String> CONNECTION_PARAMETERS = Set.of("user", "database", "options", "replication");

    /** Arguments are separated by white space, and a backslash escapes the next character. */
    private static final Pattern ARGUMENT = Pattern.compile("(?:\\\\.|[^\\s\\\\])++");

    private StartupOptions() {}

    /** Returns whether the client asks for a logical replication connection. */
    public static boolean isReplication(Map<String, String> parameters) {
        String value = parameters.getOrDefault("replication", "off");
        if (!value.equals("database") && SettingParsers.parseBoolean(value).equals("on")) {
            throw SqlException.unsupported("physical replication")
                    .withHint("For the change stream, use replication=database.");
        }
        return value.equals("database");
    }

    /** Returns the settings in {@code options} ({@code -c name=value} or {@code --name=value}), then the others. */
    public static Map<String, String> extractSettings(Map<String, String> parameters) {
        Map<String, String> settings = new LinkedHashMap<>();
        Iterator<String> arguments = ARGUMENT.matcher(parameters.getOrDefault("options", ""))
                .results()
                .map(match -> match.group().replaceAll("\\\\(.)", "$1"))
                .iterator();
        while (arguments.hasNext()) {
            String argument = arguments.next();
            if (argument.equals("-c") && arguments.hasNext()) {
                argument += arguments.next();
            }
            int separatorIndex = argument.indexOf('=');
            if (separatorIndex < 0 || !(argument.startsWith("-c") || argument.startsWith("--"))) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "invalid argument in options: " + argument)
                        .withHint("Use -c name=value.");
            }
            settings.put(
                    argument.substring(2, separatorIndex).replace('-', '_'), argument.substring(separatorIndex + 1));
        }
        parameters.forEach((name, value) -> {
            if (!CONNECTION_PARAMETERS.contains(name)) {
                settings.put(name, value);
            }
        });
        return settings;
    }
}
