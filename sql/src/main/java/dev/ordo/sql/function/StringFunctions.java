package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANY;
import static dev.ordo.sql.type.Types.ANYNONARRAY;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.TEXT;

import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Utf8;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.IntBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** String operators and functions. Positions and lengths count code points. */
final class StringFunctions {
    private static final Pattern FORMAT_SPECIFIER = Pattern.compile(
            "%(?:(?<index>\\d{1,9})\\$)?(?<minus>-*+)(?:\\*(?:(?<widthIndex>\\d{1,9})\\$)?|(?<width>\\d{0,9}))(?<type>.?)",
            Pattern.DOTALL);
    private static final long MAX_SEARCH_STEPS = 1L << 30;

    private StringFunctions() {}

    static void register(Definitions all) {
        registerConcatenation(all);
        registerSubstrings(all);
        registerConversions(all);
        for (SqlType type : List.of(TEXT, BPCHAR)) {
            all.define("length", INT4, type).unary((String text) ->
                    (long) countCharacters(type.equals(BPCHAR) ? Values.stripPadding(text) : text));
            all.define("octet_length", INT4, type).unary((String text) -> (long) Utf8.countBytes(text));
        }
        all.addAlias("char_length", "length");
        all.addAlias("character_length", "length");
        all.define("bit_length", INT4, TEXT).unary((String text) -> Utf8.countBytes(text) * 8L);
        all.define("strpos", INT4, TEXT, TEXT).scalar(call -> {
            chargeSearch(
                    call.context(), call.getText(0).length(), call.getText(1).length());
            int index = call.getText(0).indexOf(call.getText(1));
            return index < 0 ? 0L : call.getText(0).codePointCount(0, index) + 1L;
        });
        all.addAlias("position", "strpos");
        all.define("starts_with", BOOL, TEXT, TEXT).binary((String text, String prefix) -> text.startsWith(prefix));
        all.addAlias("^@", "starts_with");
    }

    /** Charges the worst case of a search, and raises 54000 if it exceeds {@link #MAX_SEARCH_STEPS}. */
    static void chargeSearch(FunctionContext context, long textLength, long patternSize) {
        if (textLength * patternSize > MAX_SEARCH_STEPS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "text length " + textLength + " times pattern size " + patternSize + " exceeds "
                            + MAX_SEARCH_STEPS);
        }
        context.chargeWork(textLength + textLength * patternSize / 64);
    }

    static String toLowerCase(String text) {
        return mapCodePoints(text, (_, c) -> Character.toLowerCase(c));
    }

    /** Splits the first argument at the second; an empty delimiter never matches. */
    static List<String> split(Call call) {
        String text = call.getText(0);
        String delimiter = call.getText(1);
        chargeSearch(call.context(), text.length(), delimiter.length());
        if (delimiter.isEmpty()) {
            return List.of(text);
        }
        List<String> parts = new ArrayList<>();
        for (String part : Splitter.on(delimiter).split(text)) {
            parts.add(part);
            Values.checkArrayLength(parts.size());
            call.context().reserveResult((long) parts.size() * Values.ELEMENT_OVERHEAD_BYTES);
        }
        return parts;
    }

    /** Joins {@code parts}, or raises 54000 before building a string that is too long. */
    static String join(ValueContext context, String delimiter, Iterable<String> parts) {
        StringBuilder out = new StringBuilder();
        String separator = "";
        for (String part : parts) {
            reserveText(context, (long) out.length() + separator.length() + part.length());
            out.append(separator).append(part);
            separator = delimiter;
        }
        return out.toString();
    }

    /** Announces that a text under construction reaches length characters, and raises 54000 if that is too long. */
    static void reserveText(ValueContext context, long length) {
        Values.checkLength(length);
        context.reserveResult(length);
    }

    /** mapper gets its previous result, or 0, and a code point. It returns -1 to drop that. An array of them would exceed the reservation of text. */
    private static String mapCodePoints(String text, IntBinaryOperator mapper) {
        StringBuilder out = new StringBuilder(text.length());
        int result = 0;
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            result = mapper.applyAsInt(result, codePoint);
            if (result >= 0) {
                out.appendCodePoint(result);
            }
        }
        return out.toString();
    }

    /** Returns the exclusive end position of a substring call: the third argument counts from the second. */
    static long getSubstringEnd(Call call) {
        if (call.getLong(2, 0) < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return call.count() == 2 ? Integer.MAX_VALUE : call.getLong(1) + call.getLong(2);
    }

    private static void registerConcatenation(Definitions all) {
        all.define("||", TEXT, TEXT, TEXT).binary(StringFunctions::concatenate);
        all.define("||", TEXT, TEXT, ANYNONARRAY)
                .stable()
                .scalar(call -> concatenate(call.getText(0), castToText(call, 1)));
        all.define("||", TEXT, ANYNONARRAY, TEXT)
                .stable()
                .scalar(call -> concatenate(castToText(call, 0), call.getText(1)));
        all.define("concat", TEXT, ANY).variadic().nullable().stable().scalar(call -> joinArguments(call, "", 0));
        all.define("concat_ws", TEXT, TEXT, ANY)
                .variadic()
                .nullable()
                .stable()
                .scalar(call -> call.isNull(0) ? null : joinArguments(call, call.getText(0), 1));
        all.define("format", TEXT, TEXT, ANY)
                .optional(1)
                .variadic()
                .nullable()
                .stable()
                .scalar(call -> call.isNull(0) ? null : expandFormat(call));
        all.define("repeat", TEXT, TEXT, INT4).scalar(call -> {
            long length = call.getText(0).length() * Math.max(0, call.getLong(1));
            prepareResult(call.context(), length);
            return call.getText(0).repeat((int) Math.max(0, call.getLong(1)));
        });
        all.define("lpad", TEXT, TEXT, INT4, TEXT)
                .optional(1)
                .scalar(call -> pad(call.context(), call.getText(0), call.getLong(1), call.getText(2, " "), true));
        all.define("rpad", TEXT, TEXT, INT4, TEXT)
                .optional(1)
                .scalar(call -> pad(call.context(), call.getText(0), call.getLong(1), call.getText(2, " "), false));
    }

    private static void registerSubstrings(Definitions all) {
        all.define("substr", TEXT, TEXT, INT4, INT4)
                .optional(1)
                .scalar(call -> slice(call.getText(0), call.getLong(1) - 1, getSubstringEnd(call) - 1));
        all.addAlias("substring", "substr");
        all.define("left", TEXT, TEXT, INT4)
                .binary((String text, Long count) -> slice(text, 0, count < 0 ? countCharacters(text) + count : count));
        all.define("right", TEXT, TEXT, INT4)
                .binary((String text, Long count) ->
                        slice(text, count < 0 ? -count : countCharacters(text) - count, text.length()));
        all.define("overlay", TEXT, TEXT, TEXT, INT4, INT4).optional(1).scalar(call -> {
            String text = call.getText(0);
            long start = call.getLong(2) - 1;
            if (start < 0) {
                throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
            }
            return join(
                    call.context(),
                    "",
                    List.of(
                            slice(text, 0, start),
                            call.getText(1),
                            slice(text, start + call.getLong(3, countCharacters(call.getText(1))), text.length())));
        });
        all.define("btrim", TEXT, TEXT, TEXT).optional(1).scalar(call -> trim(call, true, true));
        all.define("ltrim", TEXT, TEXT, TEXT).optional(1).scalar(call -> trim(call, true, false));
        all.define("rtrim", TEXT, TEXT, TEXT).optional(1).scalar(call -> trim(call, false, true));
        all.define("replace", TEXT, TEXT, TEXT, TEXT)
                .scalar(call -> join(call.context(), call.getText(2), split(call)));
        all.define("split_part", TEXT, TEXT, TEXT, INT4).scalar(call -> {
            if (call.getLong(2) == 0) {
                throw SqlException.invalidParameter("field position must not be zero");
            }
            List<String> parts = split(call);
            long index = call.getLong(2) > 0 ? call.getLong(2) - 1 : parts.size() + call.getLong(2);
            return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
        });
    }

    private static void registerConversions(Definitions all) {
        all.define("lower", TEXT, TEXT).unary(StringFunctions::toLowerCase);
        all.define("upper", TEXT, TEXT).unary((String text) -> mapCodePoints(text, (_, c) -> Character.toUpperCase(c)));
        all.define("initcap", TEXT, TEXT)
                .unary((String text) -> mapCodePoints(
                        text,
                        (previous, c) -> Character.isLetterOrDigit(previous)
                                ? Character.toLowerCase(c)
                                : Character.toUpperCase(c)));
        all.define("reverse", TEXT, TEXT)
                .unary((String text) -> new StringBuilder(text).reverse().toString());
        all.define("translate", TEXT, TEXT, TEXT, TEXT).scalar(call -> {
            PrimitiveIterator.OfInt to = call.getText(2).codePoints().iterator();
            Map<Integer, Integer> replacements = new HashMap<>();
            call.getText(1)
                    .codePoints()
                    .forEachOrdered(c -> replacements.putIfAbsent(c, to.hasNext() ? to.nextInt() : -1));
            return mapCodePoints(call.getText(0), (_, c) -> replacements.getOrDefault(c, c));
        });
        all.define("ascii", INT4, TEXT).unary((String text) -> text.isEmpty() ? 0L : (long) text.codePointAt(0));
        all.define("chr", TEXT, INT4).unary((Long code) -> {
            if (code <= 0
                    || code > Character.MAX_CODE_POINT
                    || Character.getType(code.intValue()) == Character.SURROGATE) {
                throw new SqlException(
                        code < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "requested character is not valid: " + code);
            }
            return Character.toString(code.intValue());
        });
        all.define("quote_ident", TEXT, TEXT).unary((String text) -> Identifiers.quote(text));
        all.define("quote_literal", TEXT, ANY).stable().scalar(call -> quoteLiteral(castToText(call, 0)));
        all.define("quote_nullable", TEXT, ANY)
                .stable()
                .nullable()
                .scalar(call -> call.isNull(0) ? "NULL" : quoteLiteral(castToText(call, 0)));
    }

    private static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String concatenate(String left, String right) {
        Values.checkLength((long) left.length() + right.length());
        return left + right;
    }

    private static String castToText(Call call, int index) {
        return (String) Casts.resolve(call.types().get(index), TEXT, CastContext.EXPLICIT)
                .apply(call.get(index), call.context());
    }

    private static String joinArguments(Call call, String delimiter, int firstIndex) {
        return join(
                call.context(),
                delimiter,
                IntStream.range(firstIndex, call.count())
                        .filter(i -> !call.isNull(i))
                        .mapToObj(call::format)
                        .toList());
    }

    /** Returns the code points from {@code from} (0-based) to {@code to} (exclusive), clamped to the text. */
    private static String slice(String text, long from, long to) {
        int length = countCharacters(text);
        int start = Math.clamp(from, 0, length);
        int startIndex = text.offsetByCodePoints(0, start);
        return text.substring(startIndex, text.offsetByCodePoints(startIndex, Math.clamp(to, start, length) - start));
    }

    /** Accounts for a result whose length an argument gives, so that it can be much larger than the arguments. */
    private static void prepareResult(FunctionContext context, long length) {
        Values.checkLength(length);
        context.chargeWork(length);
        context.reserveValue(length);
    }

    private static String pad(FunctionContext context, String text, long length, String fill, boolean isLeft) {
        prepareResult(context, length);
        long missingCount = length - countCharacters(text);
        if (missingCount <= 0 || fill.isEmpty()) {
            return slice(text, 0, length);
        }
        String padding = slice(fill.repeat((int) Math.ceilDiv(missingCount, countCharacters(fill))), 0, missingCount);
        return isLeft ? padding + text : text + padding;
    }

    private static String trim(Call call, boolean trimsStart, boolean trimsEnd) {
        String text = call.getText(0);
        String characters = call.getText(1, " ");
        chargeSearch(call.context(), text.length(), characters.length());
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    private static String quoteLiteral(String text) {
        Values.checkLength(text.length());
        return (text.contains("\\") ? "E" : "") + Identifiers.quoteLiteral(text.replace("\\", "\\\\"));
    }

    private static String expandFormat(Call call) {
        Matcher specifier = FORMAT_SPECIFIER.matcher(call.getText(0));
        StringBuilder out = new StringBuilder();
        int index = 0;
        while (specifier.find()) {
            specifier.appendReplacement(out, "");
            if (specifier.group().equals("%%")) {
                out.append('%');
                continue;
            }
            long width;
            if (specifier.group("width") != null) {
                width = Long.parseLong("0" + specifier.group("width"));
            } else {
                index = specifier.group("widthIndex") == null
                        ? index + 1
                        : Integer.parseInt(specifier.group("widthIndex"));
                String widthText = formatArgument(call, index, "s");
                width = call.isNull(index) ? 0 : (Long) TextFormat.parse(INT4, widthText, call.context());
            }
            index = specifier.group("index") == null ? index + 1 : Integer.parseInt(specifier.group("index"));
            String text = formatArgument(call, index, specifier.group("type"));
            reserveText(
                    call.context(),
                    out.append(pad(
                                    call.context(),
                                    text,
                                    Math.max(Math.abs(width), countCharacters(text)),
                                    " ",
                                    specifier.group("minus").isEmpty() && width >= 0))
                            .length());
        }
        return specifier.appendTail(out).toString();
    }

    private static String formatArgument(Call call, int index, String conversion) {
        if (index < 1 || index >= call.count()) {
            throw SqlException.invalidParameter("too few arguments for format()");
        }
        if (conversion.equals("I") && call.isNull(index)) {
            throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
        }
        return switch (conversion) {
            case "s" -> call.isNull(index) ? "" : call.format(index);
            case "L" -> call.isNull(index) ? "NULL" : quoteLiteral(call.format(index));
            case "I" -> Identifiers.quote(call.format(index));
            default ->
                throw SqlException.invalidParameter("unrecognized format() type specifier \"" + conversion + "\"");
        };
    }
}
