package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BYTEA;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.NAME;
import static dev.ordo.sql.type.Types.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Byteas;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Utf8;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** Functions of bytea and uuid: encodings, hashes and random identifiers. */
final class BinaryFunctions {
    private BinaryFunctions() {}

    static void register(Definitions all) {
        all.define("length", INT4, BYTEA).unary((byte[] bytes) -> (long) bytes.length);
        all.define("octet_length", INT4, BYTEA).unary((byte[] bytes) -> (long) bytes.length);
        all.define("||", BYTEA, BYTEA, BYTEA).binary((byte[] left, byte[] right) -> {
            Values.checkLength((long) left.length + right.length);
            return Bytes.concat(left, right);
        });
        for (String name : List.of("substr", "substring")) {
            all.define(name, BYTEA, BYTEA, INT4, INT4).optional(1).scalar(BinaryFunctions::getSubstring);
        }
        all.define("get_byte", INT4, BYTEA, INT4).binary(BinaryFunctions::getByte);
        all.define("encode", TEXT, BYTEA, TEXT).binary(BinaryFunctions::encode);
        all.define("decode", BYTEA, TEXT, TEXT).binary(BinaryFunctions::decode);
        all.define("convert_to", BYTEA, TEXT, NAME).binary((String text, String encoding) -> {
            checkEncoding(encoding);
            return text.getBytes(UTF_8);
        });
        all.define("convert_from", TEXT, BYTEA, NAME).binary((byte[] bytes, String encoding) -> {
            checkEncoding(encoding);
            return Utf8.decode(bytes, 0, bytes.length);
        });
        registerHashes(all);
        all.define("gen_random_uuid", Types.UUID)
                .volatility(Volatility.VOLATILE)
                .scalar(call -> new UUID(
                        (call.context().nextRandomLong() & ~0xF000L) | 0x4000L,
                        (call.context().nextRandomLong() >>> 2) | Long.MIN_VALUE));
        all.addAlias("uuid_generate_v4", "gen_random_uuid");
    }

    @SuppressWarnings("deprecation") // MD5 is what the SQL function of that name computes.
    private static void registerHashes(Definitions all) {
        all.define("md5", TEXT, TEXT)
                .unary((String text) -> Hashing.md5().hashString(text, UTF_8).toString());
        all.define("md5", TEXT, BYTEA)
                .unary((byte[] bytes) -> Hashing.md5().hashBytes(bytes).toString());
        all.define("sha224", BYTEA, BYTEA).unary((byte[] bytes) -> ExtensionFunctions.computeDigest(bytes, "sha224"));
        defineDigest(all, "sha256", Hashing.sha256());
        defineDigest(all, "sha384", Hashing.sha384());
        defineDigest(all, "sha512", Hashing.sha512());
        // Applications derive advisory lock keys from these. The values differ from PostgreSQL's, which are internal.
        all.define("hashtext", INT4, TEXT).unary((String text) ->
                (long) Hashing.murmur3_32_fixed().hashString(text, UTF_8).asInt());
        all.define("hashtextextended", INT8, TEXT, INT8)
                .binary((String text, Long seed) ->
                        Hashing.sipHash24(seed, 0).hashString(text, UTF_8).asLong());
    }

    private static void defineDigest(Definitions all, String name, HashFunction function) {
        all.define(name, BYTEA, BYTEA)
                .unary((byte[] bytes) -> function.hashBytes(bytes).asBytes());
    }

    private static String encode(byte[] bytes, String format) {
        String text = switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            case "base64" ->
                Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(bytes)
                        + (bytes.length > 0 && bytes.length % 57 == 0 ? "\n" : "");
            case "escape" -> Byteas.formatEscaped(bytes);
            default -> throw SqlException.invalidParameter("unrecognized encoding: \"" + format + "\"");
        };
        Values.checkLength(text.length());
        return text;
    }

    private static byte[] decode(String text, String format) {
        try {
            return switch (format.toLowerCase(Locale.ROOT)) {
                case "hex" -> Byteas.parseHex(text);
                case "base64" -> {
                    String digits = CharMatcher.anyOf(" \t\r\n").removeFrom(text);
                    Preconditions.checkArgument(digits.length() % 4 == 0, "missing padding");
                    yield Base64.getDecoder().decode(digits);
                }
                case "escape" -> Byteas.parseEscaped(text);
                default -> throw SqlException.invalidParameter("unrecognized encoding: \"" + format + "\"");
            };
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid base64 sequence", e);
        }
    }

    private static void checkEncoding(String encoding) {
        if (!encoding.replace("-", "").equalsIgnoreCase("UTF8")) {
            throw SqlException.unsupported("the encoding \"" + encoding + "\"");
        }
    }

    static byte[] getSubstring(Definitions.Call call) {
        byte[] bytes = (byte[]) call.get(0);
        int start = Math.clamp(call.getLong(1) - 1, 0, bytes.length);
        return Arrays.copyOfRange(
                bytes, start, Math.clamp(StringFunctions.getSubstringEnd(call) - 1, start, bytes.length));
    }

    static long getByte(byte[] bytes, Long index) {
        if (index < 0 || index >= bytes.length) {
            throw new SqlException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR, "index " + index + " out of valid range, 0.." + (bytes.length - 1));
        }
        return bytes[index.intValue()] & 0xFFL;
    }
}
