package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** LIKE and ILIKE, and the translation of their ESCAPE clause and of SIMILAR TO. */
final class LikeOperators {
    private LikeOperators() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(TEXT, BPCHAR)) {
            for (String symbol : List.of("~~", "!~~", "~~*", "!~~*")) {
                boolean isNegated = symbol.startsWith("!");
                UnaryOperator<String> foldCase = symbol.endsWith("*") ? StringFunctions::toLowerCase : text -> text;
                all.define(symbol, BOOL, type, TEXT).bind(_ -> (FunctionBody.Binary) (context, text, pattern) -> {
                    StringFunctions.chargeSearch(context, ((String) text).length(), ((String) pattern).length());
                    return isMatch(foldCase.apply((String) text), foldCase.apply((String) pattern)) != isNegated;
                });
            }
        }
        all.define("like_escape", TEXT, TEXT, TEXT).binary(LikeOperators::convertEscapes);
        all.define("similar_to_escape", TEXT, TEXT, TEXT)
                .optional(1)
                .scalar(call -> convertSimilarPattern(call.getText(0), call.getText(1, "\\")));
    }

    /** Matches without recursion: after a mismatch, only the latest percent sign takes one more character. */
    private static boolean isMatch(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        while (textIndex < text.length()) {
            int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
            if (symbol == '\\' && patternIndex == pattern.length()) {
                throw new SqlException(
                        SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            }
            if (symbol == '%') {
                if (patternIndex == pattern.length()) {
                    return true;
                }
                retryPatternIndex = patternIndex;
                retryTextIndex = textIndex;
            } else if (symbol == '_') {
                textIndex += Character.charCount(text.codePointAt(textIndex));
            } else if ((symbol == '\\' ? pattern.charAt(patternIndex++) : symbol) == text.charAt(textIndex)) {
                textIndex++;
            } else if (retryPatternIndex < 0) {
                return false;
            } else {
                char first = pattern.charAt(retryPatternIndex);
                // A literal after the percent sign can match only where it occurs.
                retryTextIndex = first == '%' || first == '_' || first == '\\'
                        ? text.offsetByCodePoints(retryTextIndex, 1)
                        : text.indexOf(first, retryTextIndex + 1);
                if (retryTextIndex < 0) {
                    return false;
                }
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            }
        }
        while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == '%') {
            patternIndex++;
        }
        return patternIndex == pattern.length();
    }

    private static int parseEscape(String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string")
                    .withHint("Escape string must be empty or one character.");
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    private static String convertEscapes(String pattern, String escapeText) {
        int escape = parseEscape(escapeText);
        StringBuilder out = new StringBuilder();
        boolean isEscaped = false;
        for (int c : pattern.codePoints().toArray()) {
            boolean isEscape = c == escape && !isEscaped;
            out.append(isEscape ? "\\" : c == '\\' && !isEscaped ? "\\\\" : Character.toString(c));
            isEscaped = isEscape;
        }
        return out.toString();
    }

    private static String convertSimilarPattern(String pattern, String escapeText) {
        return "^(?:" + String.join("", convertSimilarParts(pattern, escapeText)) + ")$";
    }

    /** Returns a regular expression whose only group is the part that SUBSTRING with the SIMILAR pattern selects. */
    static String convertSubstringPattern(String pattern, String escapeText) {
        List<String> parts = convertSimilarParts(pattern, escapeText);
        if (parts.size() > 3) {
            throw new SqlException(
                    SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
                    "SQL regular expression may not contain more than two escape-double-quote separators");
        }
        return parts.size() == 1
                ? "^(" + parts.getFirst() + ")$"
                : "^(?:" + parts.get(0) + "){1,1}?(" + parts.get(1) + "){1,1}"
                        + (parts.size() == 3 ? "(?:" + parts.get(2) + ")$" : "$");
    }

    /**
     * Translates the parts of pattern between its escaped double quotes.
     */
    private static List<String> convertSimilarParts(String pattern, String escapeText) {
        int escape = parseEscape(escapeText);
        List<String> parts = new ArrayList<>();
        StringBuilder out = new StringBuilder();
        boolean isEscaped = false;
        boolean isInBrackets = false;
        for (int c : pattern.codePoints().toArray()) {
            if (isEscaped && c == '"') {
                parts.add(out.toString());
                out.setLength(0);
            } else if (isEscaped) {
                out.append('\\').appendCodePoint(c);
            } else if (c != escape) {
                isInBrackets = isInBrackets ? c != ']' : c == '[';
                out.append(
                        switch (isInBrackets && c != '\\' ? 0 : c) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '\\', '.', '^', '$' -> "\\" + (char) c;
                            default -> Character.toString(c);
                        });
            }
            isEscaped = !isEscaped && c == escape;
        }
        parts.add(out.toString());
        return parts;
    }
}
