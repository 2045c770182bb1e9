package dev.ordo.sql.error;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;

/** Objects of PostgreSQL 15 that Ordo may lack. They tell a missing feature, 0A000, from a misspelled name. */
public enum PostgresNames {
    FUNCTIONS,
    /** Signatures such as {@code btrim(bytea,bytea)}, of functions and operators whose argument types Ordo has. */
    OVERLOADS,
    /** Those of information_schema are qualified. */
    RELATIONS,
    /** In lower case. */
    SETTINGS,
    TYPES;

    private final ImmutableSet<String> names;

    PostgresNames() {
        try {
            String text = Resources.toString(
                    requireNonNull(
                            PostgresNames.class.getResource("postgres-" + name().toLowerCase(Locale.ROOT) + ".txt")),
                    StandardCharsets.UTF_8);
            names = ImmutableSet.copyOf(
                    Splitter.onPattern("\\s+").omitEmptyStrings().split(text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean contains(String name) {
        return names.contains(name);
    }

    public Set<String> getNames() {
        return names;
    }
}
