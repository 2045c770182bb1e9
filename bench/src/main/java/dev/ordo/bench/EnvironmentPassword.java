package dev.ordo.bench;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads {@code ORDO_PASSWORD}. In the C locale, the JVM replaces each non-ASCII byte of a variable by U+FFFD. */
public final class EnvironmentPassword {
    private static final String NAME = "ORDO_PASSWORD";
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private EnvironmentPassword() {}

    /** Returns null if the variable is not set. Throws if neither the locale nor UTF-8 can decode it. */
    public static @Nullable String readPassword() {
        String password = System.getenv(NAME);
        if (password == null || password.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return password;
        }
        try {
            return Splitter.on('\0')
                    .splitToStream(
                            new String(Files.readAllBytes(Path.of("/proc/self/environ")), StandardCharsets.UTF_8))
                    .filter(variable -> variable.startsWith(NAME + "=") && variable.indexOf(REPLACEMENT_CHARACTER) < 0)
                    .map(variable -> variable.substring(NAME.length() + 1))
                    .findFirst()
                    .orElseThrow(() -> new IOException(NAME + " is not valid UTF-8"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
