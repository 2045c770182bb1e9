package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.JSON;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** The functions that write a JSON value in another layout: {@code jsonb_pretty} and {@code json_strip_nulls}. */
final class JsonFormatters {
    private static final String INDENT = "    ";

    private JsonFormatters() {}

    static void register(Definitions all) {
        all.define("jsonb_pretty", TEXT, JSONB)
                .scalar(call -> appendPretty(call.context(), new StringBuilder(), ((Jsonb) call.get(0)).root(), "\n")
                        .toString());
        all.define("json_strip_nulls", JSON, JSON)
                .scalar(call -> stripNulls(call.getText(0).strip(), call.context()));
    }

    /** @param lineStart a line break and the indentation of node */
    private static StringBuilder appendPretty(
            FunctionContext context, StringBuilder out, Object node, String lineStart) {
        StringFunctions.reserveText(context, out.length());
        String memberStart = lineStart + INDENT;
        String separator = "";
        if (node instanceof Map) {
            out.append('{');
            for (Map.Entry<String, Object> member : Json.asObject(node).entrySet()) {
                out.append(separator)
                        .append(memberStart)
                        .append(Json.format(member.getKey()))
                        .append(": ");
                appendPretty(context, out, member.getValue(), memberStart);
                separator = ",";
            }
            return out.append(lineStart).append('}');
        }
        if (node instanceof List) {
            out.append('[');
            for (Object element : Json.asArray(node)) {
                appendPretty(context, out.append(separator).append(memberStart), element, memberStart);
                separator = ",";
            }
            return out.append(lineStart).append(']');
        }
        return out.append(Json.format(node));
    }

    /** Returns text without white space and null members, with its keys in their order. */
    private static String stripNulls(String text, FunctionContext context) {
        context.chargeWork(text.length());
        boolean isObject = text.startsWith("{");
        if (!isObject && !text.startsWith("[")) {
            return text.startsWith("\"") ? Json.format(Json.parse(text).root()) : text;
        }
        StringJoiner out = isObject ? new StringJoiner(",", "{", "}") : new StringJoiner(",", "[", "]");
        for (Json.RawMember member : Json.splitMembers(text)) {
            if (!isObject || !member.text().equals("null")) {
                out.add((isObject ? Json.format(member.key()) + ":" : "") + stripNulls(member.text(), context));
            }
        }
        return out.toString();
    }
}
