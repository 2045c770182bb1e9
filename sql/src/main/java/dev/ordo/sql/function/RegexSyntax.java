package dev.ordo.sql.function;

import com.google.re2j.Pattern;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The tokens of a PostgreSQL regular expression, and their translation to RE2/J's syntax.
 *
 * @param embeddedOptions the letters of a leading {@code (?...)}
 * @param size the number of atoms after the expansion of bounded repetitions
 */
record RegexSyntax(String embeddedOptions, List<String> tokens, int size) {
    private static final int MAX_LENGTH = 16_384;
    private static final int MAX_SIZE = 1000;
    private static final int MAX_GROUP_DEPTH = 50;

    private static final java.util.regex.Pattern EMBEDDED_OPTIONS =
            java.util.regex.Pattern.compile("\\(\\?([a-z]++)\\)");
    private static final java.util.regex.Pattern TOKEN = java.util.regex.Pattern.compile(
            String.join(
                    "|",
                    "\\\\(?:[xpP]\\{[\\^\\w]{1,30}+\\}|x\\p{XDigit}{2}|[pP].|0[0-7]{0,2}|.)",
                    "\\[\\^?+\\]?+(?:\\[:\\^?\\w{1,10}+:\\]|\\\\.|[^\\]])*+\\]?",
                    "\\{(\\d{1,4})(?:,(\\d{0,4}))?\\}\\??",
                    "\\(\\?<?.",
                    "[*+?]\\?",
                    "."),
            java.util.regex.Pattern.DOTALL);

    private static final class CasedCharacters {
        static final int[] CODE_POINTS = IntStream.rangeClosed(0, 0x1ffff)
                .filter(c -> Character.toLowerCase(c) != c || Character.toUpperCase(c) != c)
                .toArray();
    }

    /** Splits source into tokens, or raises 54000. */
    static RegexSyntax parse(String source) {
        checkLimit(source.length(), MAX_LENGTH, "maxLength");
        Matcher options = EMBEDDED_OPTIONS.matcher(source);
        boolean hasOptions = options.lookingAt();
        List<String> tokens = new ArrayList<>();
        Deque<Long> groupStarts = new ArrayDeque<>();
        long size = 0;
        long atomStart = 0;
        for (Matcher token = TOKEN.matcher(source).region(hasOptions ? options.end() : 0, source.length());
                token.find(); ) {
            String text = token.group();
            if (token.group(1) != null) {
                int count = Integer.parseInt(
                        token.group(2) == null || token.group(2).isEmpty() ? token.group(1) : token.group(2));
                size += (size - atomStart) * Math.max(0, count - 1);
            } else if (text.startsWith("(")) {
                groupStarts.push(size);
            } else {
                atomStart = text.equals(")") && !groupStarts.isEmpty() ? groupStarts.pop() : size;
                size++;
            }
            size += text.equals("(?:") ? 2 : 0;
            checkLimit(size, MAX_SIZE, "maxAtomCount");
            checkLimit(groupStarts.size(), MAX_GROUP_DEPTH, "maxGroupDepth");
            tokens.add(text);
        }
        return new RegexSyntax(hasOptions ? options.group(1) : "", tokens, (int) size);
    }

    private static void checkLimit(long value, int limit, String limitName) {
        if (value > limit) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "regular expression exceeds " + limitName + "=" + limit);
        }
    }

    boolean hasReluctantQuantifier() {
        return tokens.stream().anyMatch(token -> token.length() > 1 && token.endsWith("?") && !token.startsWith("\\"));
    }

    /** Returns the expression in RE2/J's syntax. With addsCases, each character also matches in its other cases. */
    String translate(boolean addsCases, boolean isMultiline) {
        return tokens.stream()
                .map(token -> translateWithOptions(token, addsCases, isMultiline))
                .collect(Collectors.joining());
    }

    /** Translates one token. With isMultiline, a negated class excludes the newline. */
    static String translateWithOptions(String token, boolean addsCases, boolean isMultiline) {
        String result = translateToken(token);
        if (isMultiline && token.startsWith("[^")) {
            result = "[^\\n" + escapeClassStart(result.substring(2));
        }
        return addsCases ? addCases(result) : result;
    }

    /** Escapes the two characters that stand for themselves only at the start of a class. */
    private static String escapeClassStart(String members) {
        return members.replaceFirst("^[-\\]]", "\\\\$0");
    }

    private static String translateToken(String token) {
        if (token.matches("(?s)\\(\\?(?:[^:=!]|<[^=!])")) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: quantifier operand invalid");
        }
        if ((token.startsWith("(?") && !token.equals("(?:")) || token.matches("\\\\[1-9mMQ]")) {
            throw SqlException.unsupported("the regular expression construct " + token);
        }
        if (token.startsWith("[")) {
            return token.replace("[:alpha:]", "\\pL")
                    .replace("[:alnum:]", "\\pL0-9")
                    .replace("[:upper:]", "\\p{Lu}")
                    .replace("[:lower:]", "\\p{Ll}")
                    .replace("\\w", "\\pL0-9_");
        }
        return switch (token) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            case "\\w" -> "[\\pL0-9_]";
            case "\\W" -> "[^\\pL0-9_]";
            default -> token;
        };
    }

    /** Returns whether finding the other cases of token may take a search of all characters. */
    static boolean mayBeClass(String token) {
        return token.startsWith("[") || token.matches("\\\\[x0pbwW].*");
    }

    private static String addCases(String token) {
        boolean isClass = token.startsWith("[");
        if (!isClass && !Character.isAlphabetic(token.codePointAt(0)) && !token.matches("\\\\[x0p].*")) {
            return token;
        }
        String opening = token.startsWith("[^") ? "[^" : "[";
        String characterClass = isClass ? token : "[" + token + "]";
        com.google.re2j.Matcher matcher = Pattern.compile(characterClass).matcher("");
        StringBuilder result = new StringBuilder(opening);
        for (int codePoint : mayBeClass(token)
                ? CasedCharacters.CODE_POINTS
                : token.codePoints().toArray()) {
            if (matcher.reset(Character.toString(codePoint)).matches() == opening.equals("[")) {
                result.appendCodePoint(Character.toLowerCase(codePoint))
                        .appendCodePoint(Character.toUpperCase(codePoint));
            }
        }
        return result + escapeClassStart(characterClass.substring(opening.length()));
    }
}
