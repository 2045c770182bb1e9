package dev.ordo.sql.deparse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The line breaks and the indentation of printed SQL. */
final class Layout {
    static final int QUERY_INDENT = 8;
    static final int ITEM_INDENT = 4;

    /** Stands for a line break until {@link #finish}. Unlike a line feed, it occurs in no literal or identifier. */
    private static final char LINE_BREAK = '\0';

    private int indent;

    /** Returns a line break to the current indentation plus offset. */
    String breakLine(int offset) {
        return LINE_BREAK + " ".repeat(Math.max(0, indent + offset));
    }

    /** Returns keyword, which starts a clause of the current query, on a new line. */
    String startClause(String keyword) {
        int offset = switch (keyword) {
            case "FROM", "USING" -> 3;
            case "WHERE", "GROUP BY", "ORDER BY", "RETURNING", "VALUES" -> 2;
            default -> 1;
        };
        return breakLine(offset - QUERY_INDENT) + keyword + " ";
    }

    /** Joins the items of a clause of the current query, one on each line. */
    String joinLines(List<String> items) {
        StringJoiner text = new StringJoiner(",");
        for (String item : items) {
            text.add(
                    text.length() == 0 || item.charAt(0) == LINE_BREAK
                            ? item
                            : breakLine(ITEM_INDENT - QUERY_INDENT) + item);
        }
        return text.toString();
    }

    /** Returns the result of printer, whose lines are indented by width more. */
    String indentBy(int width, Supplier<String> printer) {
        indent += width;
        String text = printer.get();
        indent -= width;
        return text;
    }

    /** Returns text with line feeds, and without spaces before them. */
    static String finish(String text) {
        return Splitter.on(LINE_BREAK)
                .splitToStream(text)
                .map(CharMatcher.is(' ')::trimTrailingFrom)
                .collect(Collectors.joining("\n"));
    }
}
