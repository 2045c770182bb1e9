package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** json_to_record, json_to_recordset and their jsonb forms, whose result type comes from a column definition list. */
public final class JsonRecords {
    private JsonRecords() {}

    /** Returns the function called name with the fields of shape, or null if name is none of these functions. */
    public static @Nullable ResolvedFunction find(String name, SqlType shape) {
        FunctionBody.Unary toRecord = (context, json) -> toRecord(getRoot(json), shape, context);
        FunctionBody.SetReturning toRecords = (context, arguments) -> {
            List<@Nullable Object> records = new ArrayList<>();
            if (!(getRoot(arguments[0]) instanceof List<?> elements)) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "cannot call " + name + " on a non-array");
            }
            elements.forEach(element -> records.add(toRecord(element, shape, context)));
            return records.iterator();
        };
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

    private static Object getRoot(@Nullable Object json) {
        return (json instanceof Jsonb binary ? binary : Json.parse(String.valueOf(json))).root();
    }

    private static List<@Nullable Object> toRecord(Object node, SqlType shape, FunctionContext context) {
        if (!(node instanceof Map<?, ?> members)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot convert a JSON " + Json.getTypeName(node) + " to a record");
        }
        List<@Nullable Object> fields = new ArrayList<>();
        shape.fields().forEach(field -> fields.add(toValue(members.get(field.name()), field.type(), context)));
        return fields;
    }

    private static @Nullable Object toValue(@Nullable Object node, SqlType type, FunctionContext context) {
        if (node == null || node == Jsonb.Null.INSTANCE) {
            return null;
        }
        if (type.isArray() && node instanceof List<?> elements) {
            List<@Nullable Object> values = new ArrayList<>();
            elements.forEach(element -> values.add(toValue(element, type.elementType(), context)));
            return values;
        }
        boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
        return TextFormat.parse(type, node instanceof String text && !isJson ? text : Json.format(node), context);
    }
}
