package dev.ordo.sql.function;

import com.google.common.base.CharMatcher;
import com.google.re2j.Matcher;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The matches of a {@link Regex} in one text. RE2/J locates them, and a {@link RegexSearch} decides where RE2/J's rules differ. */
final class RegexMatcher {
    private final FunctionContext context;
    private final Regex regex;
    private final String text;
    private final Matcher matcher;
    private @Nullable RegexSearch search;
    private @Nullable BitSet matchStarts;
    private int @Nullable [] groupBounds;
    private int start;
    private int end;
    private long readCount;

    /** The text, whose reads it counts. */
    private final class CountedText implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            readCount++;
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int from, int to) {
            return text.subSequence(from, to);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    RegexMatcher(FunctionContext context, Regex regex, String text) {
        this.context = context;
        this.regex = regex;
        this.text = text;
        this.matcher = regex.pattern.matcher(context.countsSearchedCharacters() ? new CountedText() : text);
        // RE2/J's word boundaries recognize only ASCII letters.
        if (regex.hasWordBoundary && !CharMatcher.ascii().matchesAllOf(text)) {
            context.denyReplay("a word boundary in a text with non-ASCII characters");
            matchStarts = getSearch().findMatchStarts();
        }
    }

    /** Moves to the first match at or after fromIndex, and returns whether there is one. */
    boolean findMatch(int fromIndex) {
        groupBounds = null;
        end = -1;
        if (matchStarts != null) {
            start = matchStarts.nextSetBit(fromIndex);
        } else {
            start = matcher.find(fromIndex) ? matcher.start() : -1;
        }
        return start >= 0;
    }

    /** Returns the number of characters that RE2/J has read since the last call, if the context counts them. */
    long takeReadCount() {
        long count = readCount;
        readCount = 0;
        return count;
    }

    int getStart() {
        return start;
    }

    int getEnd() {
        if (end < 0) {
            end = matchStarts != null || regex.hasReluctantQuantifier
                    ? getSearch().findMatchEnd(start)
                    : matcher.end();
        }
        return end;
    }

    int getGroupCount() {
        return matcher.groupCount();
    }

    /** Returns the text of a group, or null if it took no part in the match. Group 0 is the whole match. */
    @Nullable
    String getGroup(int number) {
        if (number == 0) {
            return text.substring(start, getEnd());
        }
        if (groupBounds == null) {
            groupBounds = new int[2 * getGroupCount() + 2];
            Arrays.fill(groupBounds, -1);
            getSearch().assignGroups(start, getEnd(), groupBounds);
        }
        int groupStart = groupBounds[2 * number];
        return groupStart < 0 ? null : text.substring(groupStart, groupBounds[2 * number + 1]);
    }

    private RegexSearch getSearch() {
        if (search == null) {
            search = new RegexSearch(context, regex.automaton.get(), text);
        }
        return search;
    }
}
