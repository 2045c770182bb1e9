package dev.ordo.sql.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Parsing, output and ordering of the trees that {@link Jsonb} describes. */
public final class Json {
    private static final int MAX_DEPTH = 200;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNumberLength(Numerics.MAX_TEXT_LENGTH)
                    .maxStringLength(Values.MAX_VALUE_LENGTH)
                    .maxNameLength(Values.MAX_VALUE_LENGTH)
                    .build())
            .build();

    private Json() {}

    /** A member of a json object, or an element of a json array (with an empty key), in its original text. */
    public record RawMember(String key, String text) {}

    /** Parses a stored document or a scalar, whose size is known to be moderate. */
    public static Jsonb parse(String text) {
        return parse(text, (_, _) -> {});
    }

    /** Parses a JSON document, or raises 22P02. */
    public static Jsonb parse(String text, ValueContext context) {
        long[] byteCount = {0};
        return parse(text, (node, inputLength) -> {
            if (node instanceof BigDecimal number) {
                Numerics.checkExpansion(number, inputLength, context);
            }
            context.reserveResult(byteCount[0] += Values.estimateSize(node));
        });
    }

    /** @param sizeListener receives each key, each scalar, and each container while it is empty, with the length of its token */
    private static Jsonb parse(String text, ObjIntConsumer<Object> sizeListener) {
        try (JsonParser parser = FACTORY.createParser(text)) {
            Object root = readNode(parser, parser.nextToken(), sizeListener);
            if (parser.nextToken() != null) {
                throw createSyntaxError(null);
            }
            return new Jsonb(root);
        } catch (StreamConstraintsException e) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "JSON value is too long or nested deeper than " + MAX_DEPTH + " levels",
                    e);
        } catch (IOException e) {
            throw createSyntaxError(e);
        }
    }

    /** Splits the valid text of a JSON object or array, and keeps order, duplicates and spacing. */
    public static List<RawMember> splitMembers(String text) {
        char[] characters = text.toCharArray();
        try (JsonParser parser = FACTORY.createParser(characters)) {
            List<RawMember> members = new ArrayList<>();
            parser.nextToken();
            while (!parser.nextValue().isStructEnd()) {
                String key = Objects.requireNonNullElse(parser.currentName(), "");
                int start = (int) parser.currentTokenLocation().getCharOffset();
                boolean isDelimited = parser.currentToken().isStructStart() || parser.hasToken(JsonToken.VALUE_STRING);
                parser.skipChildren().finishToken();
                int end = isDelimited ? (int) parser.currentLocation().getCharOffset() : start + parser.getTextLength();
                members.add(new RawMember(key, text.substring(start, end)));
            }
            return members;
        } catch (IOException e) {
            throw createSyntaxError(e);
        }
    }

    /** Wraps a constructed tree, or raises 54000 if it is too deep or too large. */
    public static Jsonb create(Object root) {
        measureSize(root, 0);
        return new Jsonb(root);
    }

    /** Returns an empty, mutable object node. */
    public static Map<String, Object> createObject() {
        return new TreeMap<>(Jsonb.KEY_ORDER);
    }

    @SuppressWarnings("unchecked")
    public static Map<String, Object> asObject(Object node) {
        return (Map<String, Object>) node;
    }

    @SuppressWarnings("unchecked")
    public static List<Object> asArray(Object node) {
        return (List<Object>) node;
    }

    /** Returns the jsonb output of a node. */
    public static String format(Object node) {
        StringBuilder out = new StringBuilder();
        appendNode(out, node);
        return out.toString();
    }

    /** Returns the {@code jsonb_typeof} of a node. */
    public static String getTypeName(Object node) {
        return List.of("null", "string", "number", "boolean", "array", "object").get(getRank(node));
    }

    static int compare(Jsonb left, Jsonb right) {
        boolean isLeftEmpty = left.root().equals(List.of());
        boolean isRightEmpty = right.root().equals(List.of());
        // PostgreSQL sorts an empty top-level array below every scalar.
        return isLeftEmpty || isRightEmpty
                ? Boolean.compare(isRightEmpty, isLeftEmpty)
                : compareNodes(left.root(), right.root());
    }

    /** Compares two nodes in jsonb order. */
    public static int compareNodes(Object left, Object right) {
        if (getRank(left) != getRank(right)) {
            return getRank(left) - getRank(right);
        }
        return switch (left) {
            case String text -> Values.compareText(text, (String) right);
            case BigDecimal number -> number.compareTo((BigDecimal) right);
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Jsonb.Null _ -> 0;
            default -> {
                List<Object> leftMembers = flattenMembers(left);
                List<Object> rightMembers = flattenMembers(right);
                int order = leftMembers.size() - rightMembers.size();
                for (int i = 0; order == 0 && i < leftMembers.size(); i++) {
                    order = compareNodes(leftMembers.get(i), rightMembers.get(i));
                }
                yield order;
            }
        };
    }

    static Object toHashKey(Object node) {
        if (node instanceof List || node instanceof Map) {
            return CompositeKey.of(
                    getRank(node),
                    CompositeKey.of(
                            flattenMembers(node).stream().map(Json::toHashKey).toArray()));
        }
        return node instanceof BigDecimal number ? number.stripTrailingZeros() : node;
    }

    /** Returns the elements of an array, the alternating keys and values of an object, or nothing for a scalar. */
    private static List<Object> flattenMembers(Object node) {
        if (node instanceof List) {
            return asArray(node);
        }
        List<Object> members = new ArrayList<>();
        if (node instanceof Map) {
            asObject(node).forEach((key, value) -> Collections.addAll(members, key, value));
        }
        return members;
    }

    private static long measureSize(Object node, int depth) {
        if (depth >= MAX_DEPTH && (node instanceof List || node instanceof Map)) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "JSON value is nested deeper than " + MAX_DEPTH + " levels");
        }
        long size = 4L
                + (node instanceof String text
                        ? text.length()
                        : node instanceof BigDecimal number ? number.precision() : 0);
        for (Object member : flattenMembers(node)) {
            size += measureSize(member, depth + 1);
            Values.checkLength(size);
        }
        return size;
    }

    private static int getRank(Object node) {
        return switch (node) {
            case Jsonb.Null _ -> 0;
            case String _ -> 1;
            case BigDecimal _ -> 2;
            case Boolean _ -> 3;
            case List<?> _ -> 4;
            default -> 5;
        };
    }

    private static Object readNode(JsonParser parser, @Nullable JsonToken token, ObjIntConsumer<Object> sizeListener)
            throws IOException {
        if (token == null) {
            throw createSyntaxError(null);
        }
        Object node = switch (token) {
            case START_OBJECT -> createObject();
            case START_ARRAY -> new ArrayList<>();
            case VALUE_STRING -> checkString(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Numerics.parseNumeric(parser.getText());
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> Jsonb.Null.INSTANCE;
        };
        sizeListener.accept(node, parser.getTextLength());
        while (token == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
            String key = checkString(parser.currentName());
            sizeListener.accept(key, key.length());
            asObject(node).put(key, readNode(parser, parser.nextToken(), sizeListener));
        }
        while (token == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
            asArray(node).add(readNode(parser, parser.currentToken(), sizeListener));
        }
        return node;
    }

    private static String checkString(String text) {
        if (text.indexOf(0) >= 0) {
            throw new SqlException(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                    .withDetail("\\u0000 cannot be converted to text.");
        }
        if (text.codePoints().anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
            throw createSyntaxError(null).withDetail("A Unicode surrogate has no partner.");
        }
        return text;
    }

    private static void appendNode(StringBuilder out, Object node) {
        switch (node) {
            case String text -> appendString(out, text);
            case BigDecimal number -> out.append(number.toPlainString());
            case Boolean flag -> out.append(flag);
            case Jsonb.Null _ -> out.append("null");
            default -> {
                boolean isObject = node instanceof Map;
                List<Object> members = flattenMembers(node);
                out.append(isObject ? '{' : '[');
                for (int i = 0; i < members.size(); i++) {
                    appendNode(out.append(i == 0 ? "" : isObject && i % 2 == 1 ? ": " : ", "), members.get(i));
                }
                out.append(isObject ? '}' : ']');
            }
        }
        Values.checkLength(out.length());
    }

    private static void appendString(StringBuilder out, String text) {
        out.append('"');
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(c);
            if (escapeIndex >= 0) {
                out.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
            } else if (c < ' ') {
                out.append("\\u").append(HexFormat.of().toHexDigits(c));
            } else {
                out.append(c);
            }
        }
        out.append('"');
    }

    private static SqlException createSyntaxError(@Nullable IOException cause) {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json", cause);
    }
}
