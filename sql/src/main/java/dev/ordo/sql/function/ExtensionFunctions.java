package dev.ordo.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The functions of the extensions pgcrypto and unaccent that are built in. */
public final class ExtensionFunctions {
    public static final Set<String> NAMES = Set.of("digest", "hmac", "gen_random_bytes", "unaccent");

    private static final int MAX_RANDOM_BYTE_COUNT = 1024;
    private static final Map<String, String> JAVA_NAMES_BY_ALGORITHM = Map.of(
            "md5", "MD5", "sha1", "SHA-1", "sha224", "SHA-224", "sha256", "SHA-256", "sha384", "SHA-384", "sha512",
            "SHA-512");
    private static final Supplier<Map<Integer, String>> REPLACEMENTS_BY_CODE_POINT =
            Suppliers.memoize(ExtensionFunctions::readReplacements);

    private ExtensionFunctions() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(Types.TEXT, Types.BYTEA)) {
            all.define("digest", Types.BYTEA, type, Types.TEXT)
                    .binary((Object data, String algorithm) -> computeDigest(toBytes(data), algorithm));
            all.define("hmac", Types.BYTEA, type, type, Types.TEXT)
                    .scalar(call -> computeHmac(toBytes(call.get(0)), toBytes(call.get(1)), call.getText(2)));
        }
        all.define("gen_random_bytes", Types.BYTEA, Types.INT4)
                .volatility(Volatility.VOLATILE)
                .scalar(call -> generateBytes(call.getLong(0), call.context()));
        all.define("unaccent", Types.TEXT, Types.TEXT).stable().unary(ExtensionFunctions::removeAccents);
        all.define("unaccent", Types.TEXT, Types.TEXT, Types.TEXT).stable().binary((String dictionary, String text) -> {
            if (!dictionary.equals("unaccent") && !dictionary.endsWith(".unaccent")) {
                throw SqlException.format(
                        SqlState.UNDEFINED_OBJECT, "text search dictionary \"%s\" does not exist", dictionary);
            }
            return removeAccents(text);
        });
    }

    private static byte[] toBytes(Object value) {
        return value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
    }

    private static String getJavaName(String algorithm) {
        String name = JAVA_NAMES_BY_ALGORITHM.get(Ascii.toLowerCase(algorithm));
        if (name == null) {
            throw SqlException.invalidParameter("Cannot use \"" + algorithm + "\": No such hash algorithm")
                    .withHint("Use md5, sha1, sha224, sha256, sha384 or sha512.");
        }
        return name;
    }

    static byte[] computeDigest(byte[] data, String algorithm) {
        try {
            return MessageDigest.getInstance(getJavaName(algorithm)).digest(data);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks algorithm=" + algorithm, e);
        }
    }

    private static byte[] computeHmac(byte[] data, byte[] key, String algorithm) {
        try {
            Mac mac = Mac.getInstance("Hmac" + getJavaName(algorithm).replace("-", ""));
            // The JDK refuses an empty key. HMAC pads a key with zeros, so one zero byte is equivalent.
            mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, mac.getAlgorithm()));
            return mac.doFinal(data);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks the HMAC of algorithm=" + algorithm, e);
        }
    }

    private static byte[] generateBytes(long byteCount, FunctionContext context) {
        if (byteCount < 1 || byteCount > MAX_RANDOM_BYTE_COUNT) {
            throw SqlException.format(
                    SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
                    "length=%d is not between 1 and %d",
                    byteCount,
                    MAX_RANDOM_BYTE_COUNT);
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) byteCount + Long.BYTES);
        while (bytes.position() < byteCount) {
            bytes.putLong(context.nextRandomLong());
        }
        return Arrays.copyOf(bytes.array(), (int) byteCount);
    }

    private static String removeAccents(String text) {
        Map<Integer, String> replacements = REPLACEMENTS_BY_CODE_POINT.get();
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            String replacement = codePoint < 0x80 ? null : replacements.get(codePoint);
            Values.checkLength(
                    (replacement == null ? result.appendCodePoint(codePoint) : result.append(replacement)).length());
        });
        return result.toString();
    }

    /** Each line is a result of PostgreSQL 15's unaccent, which may be empty, and the hexadecimal code points that have it. */
    private static Map<Integer, String> readReplacements() {
        Map<Integer, String> replacements = new HashMap<>();
        try {
            for (String line :
                    Resources.readLines(Resources.getResource(ExtensionFunctions.class, "unaccent.txt"), UTF_8)) {
                List<String> fields = Splitter.on(' ').splitToList(line);
                fields.subList(1, fields.size())
                        .forEach(digits -> replacements.put(Integer.parseInt(digits, 16), fields.getFirst()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return replacements;
    }
}
