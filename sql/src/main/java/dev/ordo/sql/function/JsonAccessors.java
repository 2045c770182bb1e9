package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.JSON;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.TEXT;

import com.google.common.primitives.Ints;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operators and functions that read json and jsonb. A node is a jsonb tree node, or the original text of json. */
final class JsonAccessors {
    private JsonAccessors() {}

    /** A node of a json value. */
    private record RawNode(String text) {}

    static void register(Definitions all) {
        for (SqlType type : List.of(JSON, JSONB)) {
            String prefix = type.name();
            for (boolean isText : List.of(false, true)) {
                SqlType result = isText ? TEXT : type;
                String arrow = isText ? ">>" : ">";
                String suffix = isText ? "_text" : "";
                for (SqlType step : List.of(TEXT, INT4)) {
                    all.define("-" + arrow, result, type, step)
                            .binary((Object value, Object key) -> toValue(findChild(toNode(value), key), isText));
                }
                all.define("#" + arrow, result, type, TEXT.arrayType())
                        .scalar(call -> toValue(findPath(call.get(0), call.getList(1)), isText));
                all.define(prefix + "_extract_path" + suffix, result, type, TEXT)
                        .variadic()
                        .scalar(call -> toValue(
                                findPath(
                                        call.get(0),
                                        Values.asList(Arrays.asList(call.values()))
                                                .subList(1, call.count())),
                                isText));
                all.define(prefix + "_array_elements" + suffix, result, type)
                        .rows(call -> listMembers(call, "array").stream()
                                .map(member -> toValue(member.getValue(), isText))
                                .toList());
                SqlType pair = SqlType.createRecord(
                        List.of(new SqlType.Field("key", TEXT), new SqlType.Field("value", result)));
                all.define(prefix + "_each" + suffix, pair, type)
                        .rows(call -> listMembers(call, "object").stream()
                                .map(member -> Arrays.asList(member.getKey(), toValue(member.getValue(), isText)))
                                .toList());
            }
            all.define(prefix + "_object_keys", TEXT, type)
                    .rows(call -> listMembers(call, "object").stream()
                            .map(Map.Entry::getKey)
                            .toList());
            all.define(prefix + "_array_length", INT4, type)
                    .scalar(call -> (long) listMembers(call, "array").size());
            all.define(prefix + "_typeof", TEXT, type).unary((Object value) -> getTypeName(toNode(value)));
        }
        all.define("@>", BOOL, JSONB, JSONB).scalar(call -> checkContainment(call, 0, 1));
        all.define("<@", BOOL, JSONB, JSONB).scalar(call -> checkContainment(call, 1, 0));
        all.define("jsonb_contains", BOOL, JSONB, JSONB).scalar(call -> checkContainment(call, 0, 1));
        all.define("jsonb_contained", BOOL, JSONB, JSONB).scalar(call -> checkContainment(call, 1, 0));
        all.define("?", BOOL, JSONB, TEXT).binary(JsonAccessors::hasKey);
        all.define("?|", BOOL, JSONB, TEXT.arrayType())
                .binary((Jsonb value, List<?> keys) ->
                        keys.stream().anyMatch(key -> key != null && hasKey(value, (String) key)));
        all.define("?&", BOOL, JSONB, TEXT.arrayType())
                .binary((Jsonb value, List<?> keys) ->
                        keys.stream().allMatch(key -> key == null || hasKey(value, (String) key)));
        all.addAlias("jsonb_exists", "?");
        all.addAlias("jsonb_exists_any", "?|");
        all.addAlias("jsonb_exists_all", "?&");
    }

    /** Parses a path element as an array index, or returns null. */
    static @Nullable Long parseIndex(String step) {
        Integer index = Ints.tryParse(step.trim());
        return index == null ? null : index.longValue();
    }

    private static Object toNode(Object value) {
        return value instanceof Jsonb jsonb ? jsonb.root() : new RawNode(((String) value).trim());
    }

    private static @Nullable Object toValue(@Nullable Object node, boolean isText) {
        if (node == null) {
            return null;
        }
        if (node instanceof RawNode raw) {
            return isText && (raw.text.startsWith("\"") || raw.text.equals("null"))
                    ? toValue(Json.parse(raw.text).root(), true)
                    : raw.text;
        }
        if (!isText) {
            return new Jsonb(node);
        }
        return node instanceof Jsonb.Null ? null : node instanceof String ? node : Json.format(node);
    }

    private static String getTypeName(Object node) {
        if (node instanceof RawNode raw) {
            return getRawTypeName(raw.text);
        }
        return Json.getTypeName(node);
    }

    private static List<Map.Entry<String, Object>> listMembers(Call call, String expectedTypeName) {
        Object node = toNode(call.get(0));
        if (!getTypeName(node).equals(expectedTypeName)) {
            throw SqlException.invalidParameter(
                    "expected a JSON " + expectedTypeName + ", but found a value of type " + getTypeName(node));
        }
        if (node instanceof RawNode raw) {
            return Json.splitMembers(raw.text).stream()
                    .map(member -> Map.<String, Object>entry(member.key(), new RawNode(member.text())))
                    .toList();
        }
        return node instanceof Map
                ? List.copyOf(Json.asObject(node).entrySet())
                : Json.asArray(node).stream()
                        .map(element -> Map.entry("", element))
                        .toList();
    }

    /** Returns the member with a String key or the element at a Long index, which counts from the end if negative. */
    private static @Nullable Object findChild(Object node, Object step) {
        if (step instanceof String key) {
            if (node instanceof RawNode raw && raw.text.startsWith("{")) {
                return Json.splitMembers(raw.text).reversed().stream()
                        .filter(member -> member.key().equals(key))
                        .findFirst()
                        .map(member -> new RawNode(member.text()))
                        .orElse(null);
            }
            return node instanceof Map ? Json.asObject(node).get(key) : null;
        }
        if (!getTypeName(node).equals("array")) {
            // PostgreSQL treats a jsonb scalar as an array of one element.
            return node instanceof RawNode || node instanceof Map || (Long) step > 0 || (Long) step < -1 ? null : node;
        }
        List<?> elements = node instanceof RawNode raw
                ? Json.splitMembers(raw.text).stream()
                        .map(member -> new RawNode(member.text()))
                        .toList()
                : Json.asArray(node);
        long index = (Long) step < 0 ? elements.size() + (Long) step : (Long) step;
        return index >= 0 && index < elements.size() ? elements.get((int) index) : null;
    }

    private static @Nullable Object findPath(Object value, List<@Nullable Object> path) {
        Object node = toNode(value);
        for (Object element : path) {
            if (node == null || element == null) {
                return null;
            }
            Object step = getTypeName(node).equals("array") ? parseIndex((String) element) : element;
            node = step == null ? null : findChild(node, step);
        }
        return node;
    }

    private static boolean hasKey(Jsonb value, String key) {
        Object root = value.root();
        return root instanceof Map
                ? Json.asObject(root).containsKey(key)
                : root instanceof List ? Json.asArray(root).contains(key) : root.equals(key);
    }

    private static boolean checkContainment(Call call, int containerIndex, int memberIndex) {
        Object container = toNode(call.get(containerIndex));
        Object member = toNode(call.get(memberIndex));
        // At the top level alone, an array contains a bare scalar.
        boolean isScalarInArray = container instanceof List && !(member instanceof List || member instanceof Map);
        return containsNode(call.context(), container, isScalarInArray ? List.of(member) : member);
    }

    private static boolean containsNode(FunctionContext context, Object container, Object member) {
        if (container instanceof Map && member instanceof Map) {
            return Json.asObject(member).entrySet().stream().allMatch(entry -> {
                Object child = Json.asObject(container).get(entry.getKey());
                return child != null && containsNode(context, child, entry.getValue());
            });
        }
        if (container instanceof List<?> candidates && member instanceof List<?> elements) {
            StringFunctions.chargeSearch(context, candidates.size(), elements.size() * 16L);
            return Json.asArray(member).stream()
                    .allMatch(element -> Json.asArray(container).stream()
                            .anyMatch(candidate -> containsNode(context, candidate, element)));
        }
        return Json.compareNodes(container, member) == 0;
    }

    /** Does not parse json, in which a short number can stand for 131,000 digits. */
    private static String getRawTypeName(String json) {
        return switch (json.charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }
}
