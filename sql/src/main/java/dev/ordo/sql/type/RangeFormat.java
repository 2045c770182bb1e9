package dev.ordo.sql.type;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The text format of ranges and multiranges. An instance parses one literal. */
final class RangeFormat {
    private static final CharMatcher SPECIAL =
            ListFormat.RECORD_SPECIAL.or(CharMatcher.anyOf("[]")).precomputed();

    private final SqlType type;
    private final String text;
    private final ValueContext context;
    private int position;

    private RangeFormat(SqlType type, String text, ValueContext context) {
        this.type = type;
        this.text = text;
        this.context = context;
    }

    static String format(SqlType type, Object value, ValueContext context) {
        SqlType subtype = Types.getSubtype(type);
        if (value instanceof Range range) {
            return range.isEmpty()
                    ? "empty"
                    : (range.includesLower() ? "[" : "(") + formatBound(subtype, range.lower(), context) + ","
                            + formatBound(subtype, range.upper(), context) + (range.includesUpper() ? "]" : ")");
        }
        StringJoiner out = new StringJoiner(",", "{", "}");
        Multiranges.of(value)
                .forEach(range -> Values.checkLength(
                        out.add(format(subtype, range, context)).length()));
        return out.toString();
    }

    /** No subtype has a quote or a backslash in its text. */
    private static String formatBound(SqlType subtype, Range.Bound bound, ValueContext context) {
        String text = bound.value() == null ? "" : TextFormat.format(subtype, bound.value(), context);
        return SPECIAL.matchesAnyOf(text) ? '"' + text + '"' : text;
    }

    static Object parse(SqlType type, String text, ValueContext context) {
        RangeFormat parser = new RangeFormat(type, text, context);
        return type.kind() == TypeKind.RANGE ? parser.readRange(type) : parser.readMultirange();
    }

    private List<Range> readMultirange() {
        List<Range> ranges = new ArrayList<>();
        checkSyntax(acceptToken("{"));
        if (!acceptToken("}")) {
            long byteCount = 0;
            do {
                ranges.add(readRange(Types.getSubtype(type)));
                context.reserveResult(byteCount += Values.estimateSize(ranges.getLast()));
            } while (acceptToken(","));
            checkSyntax(acceptToken("}"));
        }
        checkEnd();
        return Multiranges.unite(ranges);
    }

    private Range readRange(SqlType rangeType) {
        if (acceptToken("empty")) {
            checkEndOfRange();
            return Range.EMPTY;
        }
        boolean includesLower = acceptToken("[");
        checkSyntax(includesLower || acceptToken("("));
        String lower = readBound();
        checkSyntax(acceptToken(","));
        String upper = readBound();
        boolean includesUpper = acceptToken("]");
        checkSyntax(includesUpper || acceptToken(")"));
        checkEndOfRange();
        SqlType subtype = Types.getSubtype(rangeType);
        return Range.create(
                rangeType,
                lower == null ? null : TextFormat.parse(subtype, lower, context),
                includesLower,
                upper == null ? null : TextFormat.parse(subtype, upper, context),
                includesUpper);
    }

    /** Returns the unescaped text up to the next delimiter, or null if the bound is omitted. */
    private @Nullable String readBound() {
        int start = position;
        StringBuilder bound = new StringBuilder();
        boolean isQuoted = false;
        while (position < text.length() && (isQuoted || ",)]".indexOf(text.charAt(position)) < 0)) {
            char character = text.charAt(position++);
            if (character == '\\' || (isQuoted && character == '"' && text.startsWith("\"", position))) {
                checkSyntax(position < text.length());
                bound.append(text.charAt(position++));
            } else if (character == '"') {
                isQuoted = !isQuoted;
            } else {
                bound.append(character);
            }
        }
        return position == start ? null : bound.toString();
    }

    private boolean acceptToken(String token) {
        while (position < text.length() && ListFormat.WHITESPACE.matches(text.charAt(position))) {
            position++;
        }
        boolean isMatch = text.regionMatches(true, position, token, 0, token.length());
        position += isMatch ? token.length() : 0;
        return isMatch;
    }

    private void checkEndOfRange() {
        if (type.kind() == TypeKind.RANGE) {
            checkEnd();
        }
    }

    private void checkEnd() {
        checkSyntax(ListFormat.WHITESPACE.matchesAllOf(text.substring(position)));
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "malformed %s literal: \"%s\""
                            .formatted(type.kind() == TypeKind.RANGE ? "range" : "multirange", text));
        }
    }
}
