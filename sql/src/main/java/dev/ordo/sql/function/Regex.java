package dev.ordo.sql.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A PostgreSQL regular expression on RE2/J, which matches in linear time without backtracking.
 */
public final class Regex {

    /** Charged for each use, because whether the pattern is cached differs between sites. */
    private static final long COMPILATION_WORK_PER_ATOM = 64;

    private static final long CASE_WORK_PER_TOKEN = 1 << 18;

    private static final long SOURCE_CHARACTER_COST = 3000;
    private static final long UNICODE_CLASS_COST = 300_000;
    private static final long ATOM_COST = 1000;
    private static final long MATCH_STEP_COST = 40;

    private static final java.util.regex.Pattern NON_ASCII =
            java.util.regex.Pattern.compile("[^\\x00-\\x7f]|\\\\[xpP0-7]");
    private static final java.util.regex.Pattern INLINE_OPTIONS = java.util.regex.Pattern.compile("\\(\\?[^:]");
    private static final java.util.regex.Pattern UNICODE_CLASS = java.util.regex.Pattern.compile("\\\\[wW]|\\[:");

    private static final Cache<List<String>, Regex> CACHE =
            Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

    final Pattern pattern;
    final boolean hasReluctantQuantifier;
    final boolean hasWordBoundary;

    /** Built on first use. Replay only tests for a match, so the apply thread never waits for it. */
    final Supplier<RegexAutomaton> automaton;

    /** The number of atoms after the expansion of bounded repetitions; it bounds the work per character. */
    private final int size;

    /** The work of adding the other cases to its classes. */
    private final long caseWork;

    private Regex(RegexSyntax syntax, boolean addsCases, int flags) {
        caseWork = addsCases ? estimateCaseWork(syntax) : 0;
        boolean isMultiline = (flags & Pattern.MULTILINE) != 0;
        pattern = Pattern.compile(syntax.translate(addsCases, isMultiline), flags);
        hasReluctantQuantifier = syntax.hasReluctantQuantifier();
        hasWordBoundary = syntax.tokens().contains("\\y") || syntax.tokens().contains("\\Y");
        size = syntax.size();
        automaton = Suppliers.memoize(() -> new RegexAutomaton(
                RegexTree.parseTokens(syntax.tokens()),
                token -> Pattern.compile(RegexSyntax.translateWithOptions(token, addsCases, isMultiline), flags),
                isMultiline));
    }

    /** Returns whether replay may search with source. */
    public static boolean isReplayable(String source) {
        return !NON_ASCII.matcher(source).find()
                && !INLINE_OPTIONS.matcher(source).find();
    }

    /** Returns the most nanoseconds that compiling source and one search of textLength characters take. */
    public static long estimateCost(String source, int textLength) {
        return (source.length() + 16) * SOURCE_CHARACTER_COST
                + UNICODE_CLASS.matcher(source).results().count() * UNICODE_CLASS_COST
                + RegexSyntax.parse(source).size() * (ATOM_COST + MATCH_STEP_COST * textLength);
    }

    /** Compiles {@code source} with PostgreSQL's option letters, or raises 2201B, 0A000 or 54000. */
    static Regex compile(FunctionContext context, String source, String options) {
        List<String> key = List.of(source, options);
        Regex regex = CACHE.getIfPresent(key);
        if (regex == null) {
            // Compiled outside the cache's lock, for which the apply thread must not wait.
            regex = translate(context, source, options);
            CACHE.put(key, regex);
        } else if (regex.caseWork > 0) {
            context.chargeCacheableWork(source, regex.caseWork, true);
        }
        return regex;
    }

    /** Passes the first match, or every match if {@code isGlobal}, to {@code action}. Returns whether there was one. */
    boolean findMatches(FunctionContext context, String text, boolean isGlobal, Consumer<RegexMatcher> action) {
        return findMatches(context, text, 0, isGlobal, action);
    }

    /** As the other overload, from the char index firstStart on. */
    boolean findMatches(
            FunctionContext context, String text, int firstStart, boolean isGlobal, Consumer<RegexMatcher> action) {
        StringFunctions.chargeSearch(context, text.length(), size * 4L);
        context.chargeBudget(size * COMPILATION_WORK_PER_ATOM);
        RegexMatcher matcher = new RegexMatcher(context, this, text);
        int matchCount = 0;
        long searchedLength = 0;
        for (int start = firstStart; start <= text.length() && matcher.findMatch(start); ) {
            action.accept(matcher);
            if (!isGlobal) {
                return true;
            }
            start = matcher.getEnd();
            if (matcher.getStart() == start) {
                start += start < text.length() ? Character.charCount(text.codePointAt(start)) : 1;
            }
            // The search for the longest match can read to the end of the text each time.
            searchedLength += text.length() - matcher.getEnd();
            context.chargeBudget(
                    context.countsSearchedCharacters()
                            ? matcher.takeReadCount() * size
                            : (long) (text.length() - matcher.getEnd()) * size / 16);
            if (searchedLength > 1L << 32) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "regular expression has too many matches in a text of length " + text.length());
            }
            matchCount++;
        }
        return matchCount > 0;
    }

    private static Regex translate(FunctionContext context, String source, String options) {
        RegexSyntax syntax = RegexSyntax.parse(source);
        int flags = parseOptions(options + syntax.embeddedOptions())
                | (syntax.hasReluctantQuantifier() ? 0 : Pattern.LONGEST_MATCH);
        // RE2/J folds case by a mix of its own tables and the JDK's, and loops forever where they disagree.
        boolean addsCases = (flags & Pattern.CASE_INSENSITIVE) != 0
                && NON_ASCII.matcher(source).find();
        if (addsCases) {
            context.chargeCacheableWork(source, estimateCaseWork(syntax), false);
            flags &= ~Pattern.CASE_INSENSITIVE;
        }
        try {
            return new Regex(syntax, addsCases, flags);
        } catch (PatternSyntaxException e) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + e.getDescription(), e);
        }
    }

    private static long estimateCaseWork(RegexSyntax syntax) {
        return syntax.tokens().stream().filter(RegexSyntax::mayBeClass).count() * CASE_WORK_PER_TOKEN;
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
                    throw SqlException.invalidParameter(
                            "invalid regular expression option: \"" + options.charAt(i) + "\"");
            };
        }
        return flags;
    }
}
