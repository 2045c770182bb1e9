package dev.ordo.session.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The validated options of one COPY statement. The three {@code force} arrays have one element a column.
 *
 * @param charset the encoding of the text or CSV data; always a superset of ASCII
 */
public record CopyOptions(
        Format format,
        Header header,
        byte delimiter,
        byte quote,
        byte escape,
        byte[] nullMarker,
        Charset charset,
        boolean[] forceQuote,
        boolean[] forceNotNull,
        boolean[] forceNull) {
    /** The value of the FORMAT option. */
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    /** The value of the HEADER option. */
    public enum Header {
        ABSENT,
        PRESENT,
        MATCH
    }

    private static final Set<String> COMMON_OPTIONS = Set.of("format", "freeze", "encoding");
    private static final Set<String> DELIMITED_OPTIONS = Set.of("delimiter", "null", "header");
    private static final Set<String> CSV_OPTIONS =
            Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");
    private static final Map<String, String> CHARSET_NAMES = Map.of(
            "utf8", "UTF-8",
            "unicode", "UTF-8",
            "latin1", "ISO-8859-1",
            "iso88591", "ISO-8859-1",
            "latin2", "ISO-8859-2",
            "latin9", "ISO-8859-15",
            "win1250", "windows-1250",
            "win1251", "windows-1251",
            "win1252", "windows-1252",
            "windows1252", "windows-1252");

    /** Validates {@code options}, as the parser produces them, for a COPY of {@code columnNames}. */
    public static CopyOptions parse(Map<String, List<String>> options, List<String> columnNames, boolean isFrom) {
        Format format = parseFormat(getString(options, "format", "text"));
        for (String name : options.keySet()) {
            checkOptionApplies(name, format, isFrom);
        }
        boolean isCsv = format == Format.CSV;
        byte delimiter = getCharacter(options, "delimiter", isCsv ? ',' : '\t');
        byte quote = getCharacter(options, "quote", '"');
        String nullMarker = getString(options, "null", isCsv ? "" : "\\N");
        if (!isCsv && "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) >= 0) {
            throw SqlException.invalidParameter("COPY delimiter cannot be \"%c\"".formatted((char) delimiter));
        }
        if (isCsv && delimiter == quote) {
            throw SqlException.invalidParameter("COPY delimiter and quote must be different");
        }
        if (nullMarker.chars().anyMatch(c -> c == delimiter || c == '\r' || c == '\n' || (isCsv && c == quote))) {
            throw SqlException.invalidParameter(
                    "COPY NULL string cannot contain the delimiter, the quote or a line break");
        }
        Charset charset = parseCharset(getString(options, "encoding", "utf8"));
        return new CopyOptions(
                format,
                parseHeader(options, isFrom),
                delimiter,
                quote,
                getCharacter(options, "escape", (char) quote),
                nullMarker.getBytes(charset),
                charset,
                getColumnFlags(options, "force_quote", columnNames),
                getColumnFlags(options, "force_not_null", columnNames),
                getColumnFlags(options, "force_null", columnNames));
    }

    public boolean isBinary() {
        return format == Format.BINARY;
    }

    /** Returns whether the data is text in an encoding other than UTF-8. */
    boolean isTranscoded() {
        return !isBinary() && !charset.equals(UTF_8);
    }

    private static void checkOptionApplies(String name, Format format, boolean isFrom) {
        if (CSV_OPTIONS.contains(name)) {
            if (format != Format.CSV) {
                throw SqlException.unsupported("COPY option %s outside CSV format".formatted(name));
            }
            if (name.startsWith("force_") && name.equals("force_quote") == isFrom) {
                throw SqlException.unsupported("COPY option %s in COPY %s".formatted(name, isFrom ? "FROM" : "TO"));
            }
        } else if (DELIMITED_OPTIONS.contains(name)) {
            if (format == Format.BINARY) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "cannot specify %s in BINARY format".formatted(name));
            }
        } else if (!COMMON_OPTIONS.contains(name)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "COPY option \"%s\" not recognized".formatted(name));
        }
    }

    private static Format parseFormat(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "text" -> Format.TEXT;
            case "csv" -> Format.CSV;
            case "binary" -> Format.BINARY;
            default -> throw SqlException.invalidParameter("COPY format \"%s\" not recognized".formatted(value));
        };
    }

    private static Header parseHeader(Map<String, List<String>> options, boolean isFrom) {
        List<String> values = options.getOrDefault("header", List.of("false"));
        return switch (values.isEmpty() ? "true" : values.getFirst().toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> Header.PRESENT;
            case "false", "off", "0" -> Header.ABSENT;
            case "match" -> {
                if (!isFrom) {
                    throw SqlException.unsupported("HEADER MATCH in COPY TO");
                }
                yield Header.MATCH;
            }
            default -> throw new SqlException(SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
        };
    }

    private static Charset parseCharset(String value) {
        String charsetName = CHARSET_NAMES.get(
                value.toLowerCase(Locale.ROOT).replace("-", "").replace("_", ""));
        if (charsetName == null) {
            throw SqlException.unsupported("COPY encoding \"%s\"".formatted(value))
                    .withHint("Use UTF8, LATIN1, LATIN2, LATIN9, WIN1250, WIN1251 or WIN1252.");
        }
        return Charset.forName(charsetName);
    }

    private static String getString(Map<String, List<String>> options, String name, String defaultValue) {
        List<String> values = options.get(name);
        if (values == null) {
            return defaultValue;
        }
        if (values.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "COPY option %s requires one value".formatted(name));
        }
        return values.getFirst();
    }

    private static byte getCharacter(Map<String, List<String>> options, String name, char defaultValue) {
        String value = getString(options, name, String.valueOf(defaultValue));
        if (value.length() != 1 || value.charAt(0) > 127) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY %s must be a single one-byte character".formatted(name));
        }
        if (value.equals("\r") || value.equals("\n")) {
            throw SqlException.invalidParameter("COPY %s cannot be newline or carriage return".formatted(name));
        }
        return (byte) value.charAt(0);
    }

    private static boolean[] getColumnFlags(Map<String, List<String>> options, String name, List<String> columnNames) {
        List<String> selectedNames = options.getOrDefault(name, List.of());
        boolean[] flags = new boolean[columnNames.size()];
        for (String columnName : selectedNames.equals(List.of("*")) ? columnNames : selectedNames) {
            int index = columnNames.indexOf(columnName);
            if (index < 0) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "%s column \"%s\" not referenced by COPY".formatted(name, columnName));
            }
            flags[index] = true;
        }
        return flags;
    }
}
