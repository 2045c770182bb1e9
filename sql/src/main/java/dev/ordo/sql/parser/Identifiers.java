package dev.ordo.sql.parser;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** PostgreSQL's rules for identifiers: reserved words, length and quoting. */
public final class Identifiers {
    /** The length to which identifiers are truncated. */
    public static final int MAX_LENGTH_BYTES = 63;

    private static final Set<String> RESERVED = splitWords("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint
            create current_catalog current_date current_role current_time current_timestamp current_user default
            deferrable desc distinct do else end except false fetch for foreign from grant group having in
            initially intersect into lateral leading limit localtime localtimestamp not null offset on only or
            order placing primary references returning select session_user some symmetric table then to trailing
            true union unique user using variadic when where window with""");

    /** Reserved, except as the name of a function or type. */
    private static final Set<String> FUNCTION_KEYWORDS = splitWords("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull
            join left like natural notnull outer overlaps right similar tablesample verbose""");

    /** Valid column names that PostgreSQL nevertheless quotes in its output. */
    private static final Set<String> COLUMN_KEYWORDS = splitWords("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping
            inout int integer interval least national nchar none normalize nullif numeric out overlay position
            precision real row setof smallint substring time timestamp treat trim values varchar""");

    private Identifiers() {}

    static Set<String> splitWords(String words) {
        return Set.of(words.split("\\s+"));
    }

    /** Returns whether the lower-case {@code word} must be quoted to name a table or column. */
    public static boolean isReserved(String word) {
        return RESERVED.contains(word) || FUNCTION_KEYWORDS.contains(word);
    }

    /** Returns the reserved words in alphabetical order. */
    public static List<String> listReservedWords() {
        return Stream.concat(RESERVED.stream(), FUNCTION_KEYWORDS.stream())
                .sorted()
                .toList();
    }

    static boolean isFunctionKeyword(String word) {
        return FUNCTION_KEYWORDS.contains(word);
    }

    /** Returns {@code identifier} as SQL text, quoted only if necessary. */
    public static String quote(String identifier) {
        boolean isPlain = !identifier.isEmpty() && !isReserved(identifier) && !COLUMN_KEYWORDS.contains(identifier);
        for (int index = 0; isPlain && index < identifier.length(); index++) {
            char c = identifier.charAt(index);
            isPlain = (c >= 'a' && c <= 'z') || c == '_' || (index > 0 && c >= '0' && c <= '9');
        }
        return isPlain ? identifier : '"' + identifier.replace("\"", "\"\"") + '"';
    }

    /** Returns {@code name} as SQL text, with each part quoted only if necessary. */
    public static String quote(QualifiedName name) {
        return (name.schema() == null ? "" : quote(name.schema()) + ".") + quote(name.name());
    }

    /** Returns {@code value} as a standard SQL string literal. */
    public static String quoteLiteral(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    /** Returns the longest prefix of {@code identifier} that has at most {@code maxBytes} in UTF-8. */
    public static String truncate(String identifier, int maxBytes) {
        if (identifier.length() * 3L <= maxBytes) {
            return identifier;
        }
        byte[] bytes = identifier.getBytes(StandardCharsets.UTF_8);
        if (bytes.length <= maxBytes) {
            return identifier;
        }
        int length = maxBytes;
        while ((bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }

    /** Returns the values of statement as the text of its setting, in which the names of a search path are quoted. */
    public static String formatSettingValue(SessionStatement.SetVariable statement) {
        return String.join(
                ", ",
                statement.name().equals("search_path")
                        ? statement.values().stream().map(Identifiers::quote).toList()
                        : statement.values());
    }
}
