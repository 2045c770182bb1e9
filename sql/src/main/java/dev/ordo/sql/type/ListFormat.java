package dev.ordo.sql.type;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text format of arrays, int2vector, oidvector and records. */
final class ListFormat {
    static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\u000B");
    private static final CharMatcher ARRAY_SPECIAL =
            CharMatcher.anyOf("{},\"\\").or(WHITESPACE).precomputed();
    static final CharMatcher RECORD_SPECIAL =
            CharMatcher.anyOf("(),\"\\").or(WHITESPACE).precomputed();

    private ListFormat() {}

    static String format(SqlType type, List<@Nullable Object> members, ValueContext context) {
        boolean isVector = type.lowerBound() == 0;
        boolean isArray = type.isArray();
        StringBuilder out = new StringBuilder(isVector ? "" : isArray ? "{" : "(");
        for (int i = 0; i < members.size(); i++) {
            out.append(i == 0 ? "" : isVector ? " " : ",");
            Object member = members.get(i);
            if (member == null) {
                out.append(isArray ? "NULL" : "");
                continue;
            }
            String text = TextFormat.format(Values.getMemberType(type, i), member, context);
            if (text.isEmpty()
                    || (isArray && text.equalsIgnoreCase("NULL"))
                    || (isArray ? ARRAY_SPECIAL : RECORD_SPECIAL).matchesAnyOf(text)) {
                text = '"' + text.replace("\\", "\\\\").replace("\"", isArray ? "\\\"" : "\"\"") + '"';
            }
            Values.checkLength(out.append(text).length());
        }
        return out.append(isVector ? "" : isArray ? "}" : ")").toString();
    }

    static List<@Nullable Object> parseArray(SqlType type, String literal, ValueContext context) {
        List<@Nullable Object> elements = new ArrayList<>();
        if (type.lowerBound() == 0) {
            for (String word : Splitter.on(WHITESPACE).omitEmptyStrings().split(literal)) {
                elements.add(TextFormat.parse(type.elementType(), word, context));
                context.reserveResult((long) elements.size() * Values.ELEMENT_OVERHEAD_BYTES);
            }
            return elements;
        }
        String text = WHITESPACE.trimFrom(literal);
        if (text.startsWith("[") && text.contains("]=")) {
            throw SqlException.unsupported("an array literal with explicit bounds");
        }
        checkSyntax(text.startsWith("{") && text.endsWith("}"), literal);
        int end = text.length() - 1;
        int position = skipWhitespace(text, 1);
        long byteCount = 0;
        while (position < end) {
            if (text.charAt(position) == '{') {
                throw SqlException.unsupported("a multidimensional array");
            }
            StringBuilder element = new StringBuilder();
            int next = readElement(text, position, element);
            boolean isNull = text.regionMatches(true, position, "NULL", 0, 4) && element.length() == 4;
            elements.add(isNull ? null : TextFormat.parse(type.elementType(), element.toString(), context));
            Values.checkArrayLength(elements.size());
            context.reserveResult(byteCount += Values.estimateSize(elements.getLast()));
            position = skipWhitespace(text, next);
            if (position < end) {
                checkSyntax(text.charAt(position) == ',', literal);
                position = skipWhitespace(text, position + 1);
                checkSyntax(position < end, literal);
            }
        }
        return elements;
    }

    /** Unescapes the element at {@code start} into {@code element} and returns the position after it. */
    private static int readElement(String text, int start, StringBuilder element) {
        int end = text.length() - 1;
        boolean isQuoted = text.charAt(start) == '"';
        int position = isQuoted ? start + 1 : start;
        int significantLength = 0;
        for (; position < end && text.charAt(position) != (isQuoted ? '"' : ','); position++) {
            char c = text.charAt(position);
            checkSyntax(isQuoted || (c != '"' && c != '{' && c != '}'), text);
            element.append(c == '\\' ? text.charAt(++position) : c);
            if (isQuoted || !WHITESPACE.matches(c)) {
                significantLength = element.length();
            }
        }
        checkSyntax(isQuoted ? position < end : position <= end && significantLength > 0, text);
        element.setLength(significantLength);
        return isQuoted ? position + 1 : position;
    }

    private static int skipWhitespace(String text, int start) {
        int position = start;
        while (WHITESPACE.matches(text.charAt(position))) {
            position++;
        }
        return position;
    }

    private static void checkSyntax(boolean isValid, String literal) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + literal + "\"");
        }
    }
}
