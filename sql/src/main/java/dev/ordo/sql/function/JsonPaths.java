package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tests SQL/JSON paths that consist of member and element accessors, in lax mode. A path is passed as text. */
final class JsonPaths {
    private static final Pattern ROOT = Pattern.compile("\\s*+(?:lax\\s*+)?\\$\\s*+");
    private static final Pattern ACCESSOR = Pattern.compile(
            "(?:\\.(?:(?<name>[A-Za-z_]\\w*+)|\"(?<quoted>[^\"\\\\]*+)\"|\\*)|\\[\\s*+(?<index>\\d{1,9}|\\*)\\s*+])\\s*+");

    private JsonPaths() {}

    static void register(Definitions all) {
        all.define("@?", Types.BOOL, Types.JSONB, Types.TEXT)
                .binary((Jsonb value, String path) -> !findNodes(value, path).isEmpty());
        all.addAlias("jsonb_path_exists", "@?");
    }

    private static List<Object> findNodes(Jsonb value, String path) {
        Matcher matcher = ROOT.matcher(path);
        checkSupported(matcher.lookingAt(), path);
        List<Object> nodes = List.of(value.root());
        for (int position = matcher.end(); position < path.length(); position = matcher.end()) {
            checkSupported(
                    matcher.usePattern(ACCESSOR).region(position, path.length()).lookingAt(), path);
            List<Object> children = new ArrayList<>();
            for (Object node : nodes) {
                addChildren(node, matcher, children);
            }
            nodes = children;
        }
        return nodes;
    }

    /** In lax mode, a member accessor unwraps an array, and an element accessor wraps any other node in one. */
    private static void addChildren(Object node, Matcher accessor, List<Object> children) {
        List<?> elements = node instanceof List<?> array ? array : List.of(node);
        String index = accessor.group("index");
        String key = accessor.group("name") != null ? accessor.group("name") : accessor.group("quoted");
        if (index == null) {
            for (Object element : elements) {
                if (element instanceof Map<?, ?> members && (key == null || members.containsKey(key))) {
                    children.addAll(key == null ? members.values() : List.of(members.get(key)));
                }
            }
        } else if (index.equals("*")) {
            children.addAll(elements);
        } else if (Integer.parseInt(index) < elements.size()) {
            children.add(elements.get(Integer.parseInt(index)));
        }
    }

    private static void checkSupported(boolean isSupported, String path) {
        if (!isSupported) {
            throw SqlException.unsupported(
                    "the JSON path \"" + path + "\", which has more than member and element accessors,");
        }
    }
}
