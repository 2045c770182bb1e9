package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** The names of PostgreSQL 15's documented functions, which tell a function that Ordo lacks from a misspelled one. */
final class PostgresFunctionNames {
    private static final Set<String> NAMES = readNames();

    private PostgresFunctionNames() {}

    static boolean contains(String name) {
        return NAMES.contains(name);
    }

    private static Set<String> readNames() {
        try {
            String text = Resources.toString(
                    requireNonNull(PostgresFunctionNames.class.getResource("postgres-function-names.txt")),
                    StandardCharsets.UTF_8);
            return Set.copyOf(Splitter.onPattern("\\s+").omitEmptyStrings().splitToList(text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
