package dev.ordo.sql.function;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.PaddingCounter;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions that convert JSON to records, whose type comes from a column definition list or a base record. */
public final class JsonRecords {
    private JsonRecords() {}

    /** A json value other than a string or null, in its original text. */
    private record RawNode(String text, Object parsed) {}

    static void register(Definitions all) {
        for (SqlType type : List.of(Types.JSON, Types.JSONB)) {
            all.define(type.name() + "_populate_record", Types.ANYELEMENT, Types.ANYELEMENT, type)
                    .nullable()
                    .stable()
                    .scalar(call -> call.isNull(1)
                            ? call.values()[0]
                            : toRecord(
                                    getRoot(call.get(1), call.context()),
                                    getShape(call),
                                    call.values()[0],
                                    call.context()));
            all.define(type.name() + "_populate_recordset", Types.ANYELEMENT, Types.ANYELEMENT, type)
                    .nullable()
                    .stable()
                    .rows(call -> call.isNull(1)
                            ? List.of()
                            : toRecords(
                                    getRoot(call.get(1), call.context()),
                                    getShape(call),
                                    call.values()[0],
                                    call.context()));
        }
    }

    private static SqlType getShape(Definitions.Call call) {
        SqlType type = call.types().getFirst();
        if (type.fields().isEmpty()) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "the first argument must have a row type, not " + type);
        }
        return type;
    }

    /** Returns the function called name with the fields of shape, or null if name is none of these functions. */
    public static @Nullable ResolvedFunction find(String name, SqlType shape) {
        FunctionBody.Unary toRecord = (context, json) -> toRecord(getRoot(json, context), shape, null, context);
        FunctionBody.SetReturning toRecords = (context, arguments) ->
                toRecords(getRoot(arguments[0], context), shape, null, context).iterator();
        FunctionBody body = switch (name) {
            case "json_to_record", "jsonb_to_record" -> toRecord;
            case "json_to_recordset", "jsonb_to_recordset" -> toRecords;
            default -> null;
        };
        List<SqlType> types = List.of(name.startsWith("jsonb") ? Types.JSONB : Types.JSON);
        return body == null
                ? null
                : new ResolvedFunction(
                        FunctionDefinition.create(name, types, shape, Volatility.STABLE, body), types, shape, body);
    }

    private static Object getRoot(@Nullable Object json, FunctionContext context) {
        if (json instanceof Jsonb binary) {
            return binary.root();
        }
        String text = String.valueOf(json);
        return expandNode(new RawNode(text, Json.parse(text, context).root()));
    }

    /** Returns the parsed form of node. The members of a {@link RawNode} keep their original text. */
    private static Object expandNode(Object node) {
        if (!(node instanceof RawNode(String text, Object parsed))) {
            return node;
        }
        if (parsed instanceof List<?> parsedElements) {
            List<Object> elements = new ArrayList<>();
            Json.splitMembers(text)
                    .forEach(member -> elements.add(attachText(member, parsedElements.get(elements.size()))));
            return elements;
        }
        if (parsed instanceof Map<?, ?> parsedMembers) {
            Map<String, Object> members = Json.createObject();
            for (Json.RawMember member : Json.splitMembers(text)) {
                members.put(member.key(), attachText(member, requireNonNull(parsedMembers.get(member.key()))));
            }
            return members;
        }
        return parsed;
    }

    private static Object attachText(Json.RawMember member, Object parsed) {
        return parsed instanceof String || parsed instanceof Jsonb.Null ? parsed : new RawNode(member.text(), parsed);
    }

    private static List<@Nullable Object> toRecords(
            Object node, SqlType shape, @Nullable Object base, FunctionContext context) {
        if (!(node instanceof List<?> elements)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot convert a JSON " + Json.getTypeName(node) + " to a set of records");
        }
        List<@Nullable Object> records = new ArrayList<>();
        long byteCount = 0;
        for (Object element : elements) {
            records.add(toRecord(expandNode(element), shape, base, context));
            context.reserveResult(byteCount += Values.estimateSize(records.getLast()));
        }
        return records;
    }

    /** @param base the record that supplies the fields which node lacks, or null */
    private static List<@Nullable Object> toRecord(
            Object node, SqlType shape, @Nullable Object base, FunctionContext context) {
        if (!(node instanceof Map<?, ?> members)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot convert a JSON " + Json.getTypeName(node) + " to a record");
        }
        List<@Nullable Object> fields = new ArrayList<>();
        PaddingCounter padding = new PaddingCounter(shape, context);
        for (SqlType.Field field : shape.fields()) {
            fields.add(padding.countMember(
                    base == null || members.containsKey(field.name())
                            ? toValue(members.get(field.name()), field.type(), context)
                            : Values.asList(base).get(fields.size())));
        }
        return fields;
    }

    private static @Nullable Object toValue(@Nullable Object node, SqlType type, FunctionContext context) {
        if (node == null || node == Jsonb.Null.INSTANCE) {
            return null;
        }
        if (type.isArray() && expandNode(node) instanceof List<?> elements) {
            if (type.elementType().category() == 'N'
                    && elements.stream().map(JsonRecords::expandNode).anyMatch(List.class::isInstance)) {
                throw SqlException.unsupported("a multidimensional array");
            }
            List<@Nullable Object> values = new ArrayList<>();
            PaddingCounter padding = new PaddingCounter(type, context);
            elements.forEach(element -> values.add(padding.countMember(toValue(element, type.elementType(), context))));
            return values;
        }
        if (!type.fields().isEmpty()) {
            return toRecord(expandNode(node), type, null, context);
        }
        if (node instanceof RawNode raw) {
            return TextFormat.parse(type, raw.text, context);
        }
        boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
        return TextFormat.parse(type, node instanceof String text && !isJson ? text : Json.format(node), context);
    }
}
