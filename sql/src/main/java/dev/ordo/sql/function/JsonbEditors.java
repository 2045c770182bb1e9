package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions that return a changed copy of a jsonb value. */
final class JsonbEditors {
    private JsonbEditors() {}

    private enum Edit {
        DELETE,
        REPLACE,
        REPLACE_OR_CREATE,
        INSERT_BEFORE,
        INSERT_AFTER
    }

    static void register(Definitions all) {
        SqlType textArray = TEXT.arrayType();
        all.define("||", JSONB, JSONB, JSONB)
                .binary((Jsonb left, Jsonb right) -> Json.create(concatenate(left.root(), right.root())));
        all.define("-", JSONB, JSONB, TEXT).binary((Jsonb value, String key) -> removeKeys(value, List.of(key)));
        all.define("-", JSONB, JSONB, textArray).binary(JsonbEditors::removeKeys);
        all.define("-", JSONB, JSONB, INT4).binary((Jsonb value, Long index) -> {
            if (!(value.root() instanceof List)) {
                throw SqlException.invalidParameter(
                        "cannot delete from a JSON " + Json.getTypeName(value.root()) + " using an integer index");
            }
            return new Jsonb(
                    editPath(value.root(), Values.asList(List.of(index.toString())), Edit.DELETE, Jsonb.Null.INSTANCE));
        });
        all.define("#-", JSONB, JSONB, textArray).scalar(call -> applyEdit(call, Edit.DELETE));
        all.define("jsonb_set", JSONB, JSONB, textArray, JSONB, BOOL)
                .optional(1)
                .scalar(call -> applyEdit(
                        call, call.count() == 3 || (Boolean) call.get(3) ? Edit.REPLACE_OR_CREATE : Edit.REPLACE));
        all.define("jsonb_insert", JSONB, JSONB, textArray, JSONB, BOOL)
                .optional(1)
                .scalar(call -> applyEdit(
                        call, call.count() == 4 && (Boolean) call.get(3) ? Edit.INSERT_AFTER : Edit.INSERT_BEFORE));
        all.define("jsonb_strip_nulls", JSONB, JSONB).unary((Jsonb value) -> new Jsonb(stripNulls(value.root())));
    }

    private static Object concatenate(Object left, Object right) {
        if (left instanceof Map && right instanceof Map) {
            Map<String, Object> merged = copyObject(left);
            merged.putAll(Json.asObject(right));
            return merged;
        }
        return Stream.of(left, right)
                .flatMap(node -> node instanceof List ? Json.asArray(node).stream() : Stream.of(node))
                .toList();
    }

    static Map<String, Object> copyObject(Object node) {
        Map<String, Object> copy = Json.createObject();
        copy.putAll(Json.asObject(node));
        return copy;
    }

    private static Object getContainer(Jsonb value) {
        if (!(value.root() instanceof Map || value.root() instanceof List)) {
            throw SqlException.invalidParameter("cannot change a member of a JSON scalar");
        }
        return value.root();
    }

    private static Jsonb removeKeys(Jsonb value, List<?> keys) {
        Set<?> keySet = new HashSet<>(keys);
        if (getContainer(value) instanceof List) {
            return new Jsonb(Json.asArray(value.root()).stream()
                    .filter(element -> !keySet.contains(element))
                    .toList());
        }
        Map<String, Object> copy = copyObject(value.root());
        copy.keySet().removeIf(keySet::contains);
        return new Jsonb(copy);
    }

    private static Jsonb applyEdit(Call call, Edit edit) {
        Object root = getContainer((Jsonb) call.get(0));
        if (root.equals(List.of()) && (edit == Edit.DELETE || edit == Edit.REPLACE)) {
            return new Jsonb(root);
        }
        return Json.create(editPath(
                root, call.getList(1), edit, edit == Edit.DELETE ? Jsonb.Null.INSTANCE : ((Jsonb) call.get(2)).root()));
    }

    private static Object editPath(Object node, List<@Nullable Object> path, Edit edit, Object newValue) {
        if (path.isEmpty()) {
            return node;
        }
        if (!(path.getFirst() instanceof String step)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "path element is null");
        }
        List<@Nullable Object> rest = path.subList(1, path.size());
        return node instanceof Map
                ? editObject(copyObject(node), step, rest, edit, newValue)
                : node instanceof List
                        ? editArray(new ArrayList<>(Json.asArray(node)), step, rest, edit, newValue)
                        : node;
    }

    private static Object editObject(
            Map<String, Object> object, String key, List<@Nullable Object> rest, Edit edit, Object newValue) {
        if (!rest.isEmpty()) {
            object.computeIfPresent(key, (_, child) -> editPath(child, rest, edit, newValue));
            return object;
        }
        switch (edit) {
            case DELETE -> object.remove(key);
            case REPLACE -> object.replace(key, newValue);
            case REPLACE_OR_CREATE -> object.put(key, newValue);
            case INSERT_BEFORE, INSERT_AFTER -> {
                if (object.putIfAbsent(key, newValue) != null) {
                    throw SqlException.invalidParameter("cannot replace existing key");
                }
            }
        }
        return object;
    }

    private static Object editArray(
            List<Object> array, String step, List<@Nullable Object> rest, Edit edit, Object newValue) {
        Long position = JsonAccessors.parseIndex(step);
        if (position == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
        }
        int index = position.intValue() + (position < 0 ? array.size() : 0);
        if (index < 0 || index >= array.size()) {
            if (rest.isEmpty() && edit != Edit.DELETE && edit != Edit.REPLACE) {
                array.add(index < 0 ? 0 : array.size(), newValue);
            }
        } else if (!rest.isEmpty()) {
            array.set(index, editPath(array.get(index), rest, edit, newValue));
        } else {
            switch (edit) {
                case DELETE -> array.remove(index);
                case REPLACE, REPLACE_OR_CREATE -> array.set(index, newValue);
                case INSERT_BEFORE -> array.add(index, newValue);
                case INSERT_AFTER -> array.add(index + 1, newValue);
            }
        }
        return array;
    }

    private static Object stripNulls(Object node) {
        if (node instanceof Map) {
            Map<String, Object> copy = copyObject(node);
            copy.values().removeIf(Jsonb.Null.class::isInstance);
            copy.replaceAll((_, child) -> stripNulls(child));
            return copy;
        }
        return node instanceof List
                ? Json.asArray(node).stream().map(JsonbEditors::stripNulls).toList()
                : node;
    }
}
