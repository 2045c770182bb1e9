package dev.ordo.sql.auth;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the server stores in place of a password, for SCRAM-SHA-256. */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    public static final int ITERATION_COUNT = 4096;
    public static final int SALT_BYTES = 16;

    private static final String SALT = "((?:[A-Za-z0-9+/]{4}){0,32}[A-Za-z0-9+/]{2}(?:==|[A-Za-z0-9+/][A-Za-z0-9+/=]))";
    private static final String KEY = "([A-Za-z0-9+/]{43}=)";
    private static final Pattern FORMAT =
            Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,8}):" + SALT + "\\$" + KEY + ":" + KEY);

    /** Derives the verifier of a non-empty {@code password} with a random salt. */
    public static ScramVerifier create(String password) {
        return create(password, ScramFunctions.salt(SALT_BYTES, new SecureRandom()));
    }

    /** Derives the verifier of a non-empty {@code password}. The result is a function of the arguments. */
    public static ScramVerifier create(String password, byte[] salt) {
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                SCRAM_SHA_256, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, ITERATION_COUNT);
        return new ScramVerifier(
                ITERATION_COUNT,
                salt,
                ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword)),
                ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword));
    }

    /** Parses the result of {@link #format}. Returns null if {@code text} is not a verifier. */
    public static @Nullable ScramVerifier parse(String text) {
        Matcher fields = FORMAT.matcher(text);
        if (!fields.matches()) {
            return null;
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                Integer.parseInt(fields.group(1)),
                decoder.decode(fields.group(2)),
                decoder.decode(fields.group(3)),
                decoder.decode(fields.group(4)));
    }

    /** Returns PostgreSQL's format, {@code SCRAM-SHA-256$iterationCount:salt$storedKey:serverKey}. */
    public String format() {
        Base64.Encoder encoder = Base64.getEncoder();
        return "SCRAM-SHA-256$" + iterationCount + ":" + encoder.encodeToString(salt) + "$"
                + encoder.encodeToString(storedKey) + ":" + encoder.encodeToString(serverKey);
    }
}
