package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANY;
import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYELEMENT;
import static dev.ordo.sql.type.Types.JSON;
import static dev.ordo.sql.type.Types.JSONB;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.RECORD;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.DateTimeFormat;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The functions and aggregates that convert SQL values to JSON. They build json text, which the jsonb forms parse. */
final class JsonConstructors {
    private JsonConstructors() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(JSON, JSONB)) {
            String prefix = type.name();
            BiFunction<String, ValueContext, Object> finish = (text, context) -> {
                Jsonb parsed = Json.parse(text, context); // Enforces the depth limit on json too.
                return type.equals(JSON) ? text : parsed;
            };
            all.define("to_" + prefix, type, ANYELEMENT)
                    .stable()
                    .scalar(call -> finish.apply(
                            formatValue(call.types().getFirst(), call.get(0), call.context()), call.context()));
            all.define(prefix + "_build_array", type, ANY)
                    .optional(1)
                    .variadic()
                    .nullable()
                    .stable()
                    .scalar(call -> finish.apply(
                            formatArray(call.types(), listArguments(call), ", ", call.context()), call.context()));
            all.define(prefix + "_build_object", type, ANY)
                    .optional(1)
                    .variadic()
                    .nullable()
                    .stable()
                    .scalar(call -> finish.apply(
                            "{" + formatPairs(call.types(), listArguments(call), call.context()) + "}",
                            call.context()));
            all.define(prefix + "_agg", type, ANYELEMENT).stable().aggregate(types -> {
                String separator =
                        types.getFirst().isArray() || types.getFirst().kind() == TypeKind.RECORD ? ", \n " : ", ";
                return new AggregateFunctions.Collector(
                        (values, context) -> finish.apply(formatArray(types, values, separator, context), context));
            });
            all.define(prefix + "_object_agg", type, ANY, ANY)
                    .stable()
                    .aggregate(types -> new AggregateFunctions.Collector((values, context) ->
                            finish.apply("{ " + formatPairs(types, values, context) + " }", context)));
        }
        all.define("row_to_json", JSON, RECORD, Types.BOOL)
                .optional(1)
                .stable()
                .scalar(call ->
                        formatRecord(call.types().getFirst(), call.getList(0), getSeparator(call), call.context()));
        all.define("array_to_json", JSON, ANYARRAY, Types.BOOL)
                .optional(1)
                .stable()
                .scalar(call -> formatArray(
                        List.of(call.types().getFirst().elementType()),
                        call.getList(0),
                        getSeparator(call),
                        call.context()));
    }

    private static List<@Nullable Object> listArguments(Call call) {
        return Values.asList(Arrays.asList(call.values()));
    }

    /** Formats {@code values}, whose types repeat {@code types}. */
    private static String formatArray(
            List<SqlType> types, List<@Nullable Object> values, String separator, ValueContext context) {
        StringBuilder out = new StringBuilder("[");
        for (int i = 0; i < values.size(); i++) {
            StringFunctions.reserveText(
                    context,
                    out.append(i == 0 ? "" : separator)
                            .append(formatValue(types.get(i % types.size()), values.get(i), context))
                            .length());
        }
        return out.append(']').toString();
    }

    /** Formats alternating keys and values, whose types repeat {@code types}. */
    private static String formatPairs(List<SqlType> types, List<@Nullable Object> values, ValueContext context) {
        if (values.size() % 2 != 0) {
            throw SqlException.invalidParameter("argument list must have even number of elements");
        }
        StringBuilder out = new StringBuilder();
        for (int i = 0; i < values.size(); i += 2) {
            SqlType keyType = types.get(i % types.size());
            if (values.get(i) == null
                    || List.of(TypeKind.ARRAY, TypeKind.RECORD, TypeKind.JSON, TypeKind.JSONB)
                            .contains(keyType.kind())) {
                throw SqlException.invalidParameter("an object key must be a scalar that is not null");
            }
            String key = formatValue(keyType, values.get(i), context);
            out.append(i == 0 ? "" : ", ")
                    .append(key.startsWith("\"") ? key : '"' + key + '"')
                    .append(" : ");
            StringFunctions.reserveText(
                    context,
                    out.append(formatValue(types.get((i + 1) % types.size()), values.get(i + 1), context))
                            .length());
        }
        return out.toString();
    }

    private static String formatValue(SqlType type, @Nullable Object value, ValueContext context) {
        if (value == null) {
            return "null";
        }
        return switch (type.kind()) {
            case BOOLEAN -> value.toString();
            case INTEGER, NUMERIC, JSON, JSONB -> TextFormat.format(type, value, context);
            case FLOAT ->
                Double.isFinite((Double) value)
                        ? TextFormat.format(type, value, context)
                        : Json.format(value.toString());
            case TIMESTAMP, TIMESTAMPTZ ->
                Json.format(DateTimeFormat.formatTimestamp(
                        (Long) value, type.kind() == TypeKind.TIMESTAMP ? null : context.getTimeZone(), true));
            case ARRAY -> formatArray(List.of(type.elementType()), Values.asList(value), ",", context);
            case RECORD -> formatRecord(type, Values.asList(value), ",", context);
            default -> Json.format(TextFormat.format(type, value, context));
        };
    }

    /** The optional second argument of call asks for a line break between the members. */
    private static String getSeparator(Definitions.Call call) {
        if (call.count() == 1) {
            return ",";
        }
        return (Boolean) call.get(1) ? ",\n " : ",";
    }

    private static String formatRecord(
            SqlType type, List<@Nullable Object> fields, String separator, ValueContext context) {
        List<String> members = new ArrayList<>();
        for (Object field : fields) {
            String text = formatValue(Values.getMemberType(type, members.size()), field, context);
            members.add(Json.format(type.fields().get(members.size()).name()) + ":" + text);
        }
        return "{" + StringFunctions.join(context, separator, members) + "}";
    }
}
