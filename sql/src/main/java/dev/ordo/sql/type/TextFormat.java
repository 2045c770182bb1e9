package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** PostgreSQL's text representation of non-null values. */
public final class TextFormat {
    private static final Pattern UUID_DIGITS = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

    private static final Pattern OCTAL_BYTE = Pattern.compile("\\\\[0-3][0-7]{2}");

    private TextFormat() {}

    /** Parses {@code text} and applies the modifier of {@code type} as an assignment does. */
    public static Object parse(SqlType type, String text, ValueContext context) {
        return Modifiers.apply(type, parseUnmodified(type, text, context), false);
    }

    /** Formats {@code value}. */
    public static String format(SqlType type, Object value, ValueContext context) {
        return switch (type.kind()) {
            case TEXT, PADDED_TEXT, JSON, PSEUDO -> (String) value;
            case INTEGER, UUID -> value.toString();
            case BOOLEAN -> (Boolean) value ? "t" : "f";
            case OBJECT_ID -> formatObjectId(type, (Long) value, context);
            case FLOAT -> Numerics.formatFloat(type, (Double) value, context.getExtraFloatDigits());
            case NUMERIC -> ((BigDecimal) value).toPlainString();
            case ROW_KEY -> RowKeys.format((byte[]) value, context);
            case BIT_STRING -> BitStrings.format((byte[]) value);
            case NETWORK -> NetworkAddress.decode((byte[]) value).format(type.isSameAs(Types.CIDR));
            case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
            case DATE -> DateTimeFormat.formatDate((Long) value);
            case TIME -> DateTimeFormat.formatTime((Long) value);
            case TIMESTAMP -> DateTimeFormat.formatTimestamp((Long) value, null, false);
            case TIMESTAMPTZ -> DateTimeFormat.formatTimestamp((Long) value, context.getTimeZone(), false);
            case INTERVAL ->
                switch (context.getIntervalStyle()) {
                    case POSTGRES -> DateTimeFormat.formatInterval((Interval) value);
                    case ISO_8601 -> DateTimeFormat.formatIsoInterval((Interval) value);
                    case SQL_STANDARD -> DateTimeFormat.formatStandardInterval((Interval) value);
                };
            case ENUM -> formatEnum(type, (Long) value);
            case JSONB -> Json.format(((Jsonb) value).root());
            case RANGE, MULTIRANGE -> RangeFormat.format(type, value, context);
            case ARRAY, RECORD -> ListFormat.format(type, Values.asList(value), context);
        };
    }

    static Object parseUnmodified(SqlType type, String text, ValueContext context) {
        return switch (type.kind()) {
            case TEXT -> type.length() > 0 ? truncateFixedLength(type, text) : text;
            case PADDED_TEXT -> text;
            case INTEGER -> Numerics.parseInteger(type, text);
            case BOOLEAN -> parseBoolean(text);
            case OBJECT_ID -> parseObjectId(type, text, context);
            case FLOAT -> Numerics.parseFloat(type, text);
            case NUMERIC -> Numerics.parseInput(text, context);
            case ROW_KEY -> RowKeys.parse(text, context);
            case BIT_STRING -> BitStrings.parse(text);
            case NETWORK -> NetworkAddress.parse(type, text).encode();
            case BYTEA -> text.startsWith("\\x") ? Byteas.parseHex(text.substring(2)) : Byteas.parseEscaped(text);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, context);
            case INTERVAL -> IntervalParser.parse(text, context);
            case UUID -> parseUuid(text);
            case ENUM -> parseEnum(type, text);
            case JSON -> {
                Json.parse(text, context);
                yield text;
            }
            case JSONB -> Json.parse(text, context);
            case RANGE, MULTIRANGE -> RangeFormat.parse(type, text, context);
            case ARRAY -> ListFormat.parseArray(type, text, context);
            case RECORD, PSEUDO -> {
                if (!type.isSameAs(Types.VOID)) {
                    throw SqlException.unsupported("input of type " + type);
                }
                yield "";
            }
        };
    }

    static SqlException createSyntaxError(SqlType type, String text) {
        SqlState state = type.category() == 'D' || type.category() == 'T'
                ? SqlState.INVALID_DATETIME_FORMAT
                : SqlState.INVALID_TEXT_REPRESENTATION;
        return new SqlException(state, "invalid input syntax for type " + type.displayName() + ": \"" + text + "\"");
    }

    /** Returns text as the input function of type stores it, which shortens a name or a "char". */
    public static String truncateFixedLength(SqlType type, String text) {
        if (type.isSameAs(Types.CHAR) && OCTAL_BYTE.matcher(text).matches()) {
            int code = Integer.parseInt(text.substring(1), 8);
            return code == 0 ? "" : code < 128 ? Character.toString(code) : text;
        }
        int maxBytes = type.isSameAs(Types.NAME) ? 63 : type.isSameAs(Types.CHAR) ? 1 : Integer.MAX_VALUE / 2;
        String result = text.substring(0, Math.min(text.length(), maxBytes + 1));
        while (Utf8.countBytes(result) > maxBytes) {
            result = result.substring(0, result.offsetByCodePoints(result.length(), -1));
        }
        return result;
    }

    public static boolean parseBoolean(String text) {
        return switch (text.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(Types.BOOL, text);
        };
    }

    /** Returns whether the text of type is the name of a catalog object. */
    public static boolean isRegType(SqlType type) {
        return type.kind() == Types.REGTYPE.kind() && type.name().startsWith("reg");
    }

    private static long parseObjectId(SqlType type, String text, ValueContext context) {
        if (type.length() == Long.BYTES) {
            return type.isSameAs(Types.PG_LSN) ? Lsns.parse(text) : Numerics.parseInteger(Types.INT8, text);
        }
        if (!isRegType(type) || (!text.isEmpty() && text.chars().allMatch(c -> c >= '0' && c <= '9'))) {
            return Numerics.parseInteger(type, text) & 0xFFFFFFFFL;
        }
        SqlType builtin = type.isSameAs(Types.REGTYPE) ? Types.findByName(text) : null;
        return text.equals("-") ? 0 : builtin != null ? builtin.oid() : context.resolveObjectOid(type, text);
    }

    private static String formatObjectId(SqlType type, long oid, ValueContext context) {
        if (!isRegType(type)) {
            return type.isSameAs(Types.PG_LSN) ? Lsns.format(oid) : Long.toString(oid);
        }
        SqlType builtin = type.isSameAs(Types.REGTYPE) ? Types.findByOid((int) oid) : null;
        String name = oid == 0 ? "-" : builtin != null ? builtin.displayName() : context.findObjectName(type, oid);
        return name != null ? name : Long.toString(oid);
    }

    private static UUID parseUuid(String text) {
        String body = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(body).matches()) {
            throw createSyntaxError(Types.UUID, text);
        }
        String digits = body.replace("-", "");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    /** Returns the sort key of the label text of the enum type. */
    public static long parseEnum(SqlType type, String text) {
        for (EnumLabel label : type.labels()) {
            if (label.name().equals(text)) {
                return label.sortKey();
            }
        }
        throw new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input value for enum " + type.name() + ": \"" + text + "\"");
    }

    private static String formatEnum(SqlType type, long sortKey) {
        for (EnumLabel label : type.labels()) {
            if (label.sortKey() == sortKey) {
                return label.name();
            }
        }
        throw new SqlException(
                SqlState.INTERNAL_ERROR, "enum " + type.name() + " has no label with sort key " + sortKey);
    }
}
