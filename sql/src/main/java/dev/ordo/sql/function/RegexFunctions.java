package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The regular expression operators and functions. */
final class RegexFunctions {
    private RegexFunctions() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(TEXT, BPCHAR)) {
            for (String symbol : List.of("~", "!~", "~*", "!~*")) {
                all.define(symbol, BOOL, type, TEXT)
                        .scalar(call -> hasMatch(call, symbol.endsWith("*") ? "i" : "") != symbol.startsWith("!"));
            }
        }
        all.define("regexp_like", BOOL, TEXT, TEXT, TEXT)
                .optional(1)
                .scalar(call -> hasMatch(call, getLocalOptions(call, 2)));
        all.define("regexp_count", INT4, TEXT, TEXT, INT4, TEXT)
                .optional(2)
                .scalar(call -> findFrom(call, 2, getLocalOptions(call, 3), 0, _ -> {}));
        all.define("regexp_match", TEXT.arrayType(), TEXT, TEXT, TEXT)
                .optional(1)
                .scalar(call -> collectGroups(call, getLocalOptions(call, 2)).stream()
                        .findFirst()
                        .orElse(null));
        all.define("regexp_substr", TEXT, TEXT, TEXT, INT4, INT4, TEXT, INT4)
                .optional(4)
                .scalar(RegexFunctions::findSubstring);
        all.define("substring", TEXT, TEXT, TEXT, TEXT).scalar(RegexFunctions::findSimilarPart);
        all.define("regexp_matches", TEXT.arrayType(), TEXT, TEXT, TEXT)
                .optional(1)
                .rows(call -> collectGroups(call, call.getText(2, "")));
        all.define("substring", TEXT, TEXT, TEXT).scalar(call -> {
            List<List<@Nullable String>> matches = collectGroups(call, "");
            return matches.isEmpty() ? null : matches.getFirst().getFirst();
        });
        all.define("regexp_replace", TEXT, TEXT, TEXT, TEXT, TEXT)
                .optional(1)
                .scalar(call -> replaceMatches(
                        call,
                        call.count(),
                        call.getText(3, ""),
                        call.getText(3, "").contains("g") ? 0 : 1));
        all.define("regexp_replace", TEXT, TEXT, TEXT, TEXT, INT4, INT4, TEXT)
                .optional(2)
                .scalar(call -> replaceMatches(call, 3, call.getText(5, ""), getAtLeast(call, 4, "n", 0, 1)));
        all.define("regexp_split_to_array", TEXT.arrayType(), TEXT, TEXT, TEXT)
                .optional(1)
                .scalar(RegexFunctions::splitAtMatches);
        all.define("regexp_split_to_table", TEXT, TEXT, TEXT, TEXT).optional(1).rows(RegexFunctions::splitAtMatches);
    }

    private static String getLocalOptions(Call call, int index) {
        if (call.getText(index, "").contains("g")) {
            throw SqlException.invalidParameter("the function does not support the \"global\" option");
        }
        return call.getText(index, "");
    }

    private static long getAtLeast(Call call, int index, String parameterName, long minValue, long defaultValue) {
        long value = call.getLong(index, defaultValue);
        if (value < minValue) {
            throw SqlException.invalidParameter("invalid value for parameter \"" + parameterName + "\": " + value);
        }
        return value;
    }

    /**
     * Searches from the position in the optional argument at startIndex, and returns the number of matches that it has seen.
     *
     * @param matchNumber the match to pass to action, counted from 1, or 0 for all
     */
    private static long findFrom(
            Call call, int startIndex, String options, long matchNumber, Consumer<RegexMatcher> action) {
        String text = call.getText(0);
        long skippedCount = getAtLeast(call, startIndex, "start", 1, 1) - 1;
        Regex regex = Regex.compile(call.context(), call.getText(1), options);
        long[] matchCount = {0};
        if (skippedCount <= text.codePointCount(0, text.length())) {
            regex.findMatches(
                    call.context(), text, text.offsetByCodePoints(0, (int) skippedCount), matchNumber != 1, matcher -> {
                        if (++matchCount[0] == matchNumber || matchNumber == 0) {
                            action.accept(matcher);
                        }
                    });
        }
        return matchCount[0];
    }

    private static @Nullable String findSubstring(Call call) {
        long group = getAtLeast(call, 5, "subexpr", 0, 0);
        @Nullable String[] result = {null};
        findFrom(call, 2, getLocalOptions(call, 4), getAtLeast(call, 3, "n", 1, 1), matcher -> {
            if (group <= Math.max(1, matcher.getGroupCount())) {
                result[0] = matcher.getGroup((int) Math.min(group, matcher.getGroupCount()));
            }
        });
        return result[0];
    }

    private static @Nullable String findSimilarPart(Call call) {
        @Nullable String[] result = {null};
        Regex.compile(call.context(), LikeOperators.convertSubstringPattern(call.getText(1), call.getText(2)), "")
                .findMatches(call.context(), call.getText(0), false, matcher -> result[0] = matcher.getGroup(1));
        return result[0];
    }

    private static boolean hasMatch(Call call, String options) {
        return Regex.compile(call.context(), call.getText(1), options)
                .findMatches(call.context(), call.getText(0), false, _ -> {});
    }

    /** Returns for each match its groups, or the whole match if the pattern has none. */
    private static List<List<@Nullable String>> collectGroups(Call call, String options) {
        List<List<@Nullable String>> matches = new ArrayList<>();
        long[] byteCount = {0};
        Regex.compile(call.context(), call.getText(1), options)
                .findMatches(call.context(), call.getText(0), options.contains("g"), matcher -> {
                    List<@Nullable String> groups = new ArrayList<>();
                    for (int group = Math.min(1, matcher.getGroupCount()); group <= matcher.getGroupCount(); group++) {
                        groups.add(matcher.getGroup(group));
                        call.context().reserveResult(byteCount[0] += Values.estimateSize(groups.getLast()));
                    }
                    matches.add(groups);
                });
        return matches;
    }

    private static String replaceMatches(Call call, int startIndex, String options, long matchNumber) {
        String text = call.getText(0);
        StringBuilder out = new StringBuilder();
        int[] copiedEnd = {0};
        findFrom(call, startIndex, options, matchNumber, matcher -> {
            appendReplacement(
                    call.context(), out.append(text, copiedEnd[0], matcher.getStart()), call.getText(2), matcher);
            copiedEnd[0] = matcher.getEnd();
        });
        return out.append(text, copiedEnd[0], text.length()).toString();
    }

    private static void appendReplacement(
            FunctionContext context, StringBuilder out, String replacement, RegexMatcher matcher) {
        context.chargeBudget(replacement.length());
        for (int i = 0; i < replacement.length(); i++) {
            // The index of the escaped character is the group number; 0 is the whole match and 10 a backslash.
            int group = replacement.charAt(i) == '\\' && i + 1 < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(i + 1))
                    : -1;
            if (group < 0 || group == 10) {
                out.append(replacement.charAt(i));
            } else if (group <= matcher.getGroupCount()) {
                out.append(Objects.requireNonNullElse(matcher.getGroup(group), ""));
            }
            i += group < 0 ? 0 : 1;
            StringFunctions.reserveText(context, out.length());
        }
    }

    private static List<String> splitAtMatches(Call call) {
        String text = call.getText(0);
        List<String> parts = new ArrayList<>();
        int[] partStart = {0};
        Regex.compile(call.context(), call.getText(1), getLocalOptions(call, 2))
                .findMatches(call.context(), text, true, matcher -> {
                    if (matcher.getEnd() > partStart[0] && matcher.getStart() < text.length()) {
                        parts.add(text.substring(partStart[0], matcher.getStart()));
                        call.context().reserveResult((long) parts.size() * Values.ELEMENT_OVERHEAD_BYTES);
                        partStart[0] = matcher.getEnd();
                    }
                });
        parts.add(text.substring(partStart[0]));
        return parts;
    }
}
