package dev.ordo.sql.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A PostgreSQL regular expression on RE2/J, which matches in linear time without backtracking.
 *
 * @param size the number of atoms after the expansion of bounded repetitions; it bounds the work per character
 */
record Regex(Pattern pattern, int size) {
    private static final int MAX_SIZE = 1000;
    private static final int MAX_GROUP_DEPTH = 50;

    /** Charged for each use, because whether the pattern is cached differs between sites. */
    private static final long COMPILATION_WORK_PER_ATOM = 64;

    private static final java.util.regex.Pattern TOKEN = java.util.regex.Pattern.compile(
            "\\\\.|\\[\\^?+\\]?+(?:\\[:\\w++:\\]|\\\\.|[^\\]]){0,200}+\\]|\\{(\\d{1,4})(?:,(\\d{0,4}))?\\}\\??|\\(\\?<?[=!]|[*+?]\\?|.",
            java.util.regex.Pattern.DOTALL);
    private static final Cache<List<String>, Regex> CACHE =
            Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

    /** Compiles {@code source} with PostgreSQL's option letters, or raises 2201B, 0A000 or 54000. */
    static Regex compile(String source, String options) {
        return CACHE.get(List.of(source, options), _ -> translate(source, options));
    }

    /** Passes the first match, or every match if {@code isGlobal}, to {@code action}. Returns whether there was one. */
    boolean findMatches(FunctionContext context, String text, boolean isGlobal, Consumer<Matcher> action) {
        StringFunctions.chargeSearch(context, text.length(), size * 4L);
        context.chargeBudget(size * COMPILATION_WORK_PER_ATOM);
        Matcher matcher = pattern.matcher(text);
        int matchCount = 0;
        long searchedLength = 0;
        for (int start = 0; (isGlobal || matchCount == 0) && start <= text.length() && matcher.find(start); ) {
            action.accept(matcher);
            start = matcher.end();
            if (matcher.start() == start) {
                start += start < text.length() ? Character.charCount(text.codePointAt(start)) : 1;
            }
            // The search for the longest match can read to the end of the text each time.
            searchedLength += text.length() - matcher.end();
            context.chargeBudget(isGlobal ? (long) (text.length() - matcher.end()) * size / 16 : 0);
            if (searchedLength > 1L << 32) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "regular expression has too many matches in a text of length " + text.length());
            }
            matchCount++;
        }
        return matchCount > 0;
    }

    private static Regex translate(String source, String options) {
        StringBuilder out = new StringBuilder();
        Deque<Long> groupStarts = new ArrayDeque<>();
        long size = 0;
        long atomStart = 0;
        boolean isLongestMatch = true;
        for (java.util.regex.Matcher token = TOKEN.matcher(source); token.find(); ) {
            String text = token.group();
            isLongestMatch &= text.length() == 1 || !text.endsWith("?") || text.startsWith("\\");
            if (token.group(1) != null) {
                int count = Integer.parseInt(
                        token.group(2) == null || token.group(2).isEmpty() ? token.group(1) : token.group(2));
                size += (size - atomStart) * Math.max(0, count - 1);
            } else if (text.equals("(")) {
                groupStarts.push(size);
            } else {
                atomStart = text.equals(")") && !groupStarts.isEmpty() ? groupStarts.pop() : size;
                size++;
            }
            if (size > MAX_SIZE || groupStarts.size() > MAX_GROUP_DEPTH) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "regular expression exceeds " + MAX_SIZE + " atoms or " + MAX_GROUP_DEPTH + " nested groups");
            }
            out.append(translateToken(text));
        }
        try {
            return new Regex(
                    Pattern.compile(
                            out.toString(), parseOptions(options) | (isLongestMatch ? Pattern.LONGEST_MATCH : 0)),
                    (int) size);
        } catch (PatternSyntaxException e) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription(), e);
        }
    }

    private static String translateToken(String token) {
        if (token.startsWith("(?") || token.matches("\\\\[1-9mMQ]")) {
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

    private static int parseOptions(String options) {
        int flags = Pattern.DOTALL;
        for (int i = 0; i < options.length(); i++) {
            flags = switch (options.charAt(i)) {
                case 'g' -> flags;
                case 'i' -> flags | Pattern.CASE_INSENSITIVE;
                case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
                case 'n', 'm' -> (flags | Pattern.MULTILINE) & ~Pattern.DOTALL;
                case 's' -> (flags | Pattern.DOTALL) & ~Pattern.MULTILINE;
                case 'b', 'e', 'p', 'q', 't', 'w', 'x' ->
                    throw SqlException.unsupported("the regular expression option " + options.charAt(i));
                default ->
                    throw Definitions.createInvalidParameter(
                            "invalid regular expression option: \"" + options.charAt(i) + "\"");
            };
        }
        return flags;
    }
}
