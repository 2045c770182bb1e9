package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.GrowingArray;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code container[subscript]... = value} for arrays and jsonb. */
public final class SubscriptAssignments {
    private static final int MAX_SUBSCRIPT_COUNT = 200;

    private SubscriptAssignments() {}

    /** Returns the function that computes the new container. types are those of container, value and the subscripts. */
    public static ResolvedFunction resolve(List<SqlType> types) {
        SqlType containerType = types.getFirst();
        checkSubscriptCount(containerType, types.size() - 2);
        FunctionBody.Scalar body = (context, arguments) -> {
            List<@Nullable Object> subscripts = Arrays.asList(arguments).subList(2, arguments.length);
            if (containerType.kind() == TypeKind.JSONB) {
                return assignMember(arguments[0], subscripts, arguments[1], context);
            }
            List<@Nullable Object> elements = arguments[0] == null ? List.of() : Values.asList(arguments[0]);
            int index = getElementIndex(subscripts.getFirst(), elements);
            context.chargeWork(Math.max(index, elements.size()));
            return GrowingArray.withElement(elements, index, arguments[1], null);
        };
        return new ResolvedFunction(
                FunctionDefinition.create("assign_subscript", types, containerType, Volatility.IMMUTABLE, body)
                        .withNullArguments(),
                types,
                containerType,
                body);
    }

    /** Throws if a value of containerType cannot have subscriptCount subscripts. */
    public static void checkSubscriptCount(SqlType containerType, int subscriptCount) {
        if (containerType.isArray() && subscriptCount > 1) {
            throw SqlException.unsupported("a multidimensional array");
        }
        if (subscriptCount > MAX_SUBSCRIPT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "assignment exceeds maxSubscriptCount=" + MAX_SUBSCRIPT_COUNT);
        }
    }

    /** Returns the index in elements that the integer subscript assigns, which may be past the end. */
    public static int getElementIndex(@Nullable Object subscript, List<@Nullable Object> elements) {
        if (!(subscript instanceof Long position)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        }
        if (position < 1 || (elements.isEmpty() && position > 1)) {
            throw SqlException.unsupported("an array whose lower bound is not 1");
        }
        return position.intValue() - 1;
    }

    /** Returns the jsonb container with value at subscripts. It creates missing members, and pads arrays with nulls. */
    public static Jsonb assignMember(
            @Nullable Object container,
            List<@Nullable Object> subscripts,
            @Nullable Object value,
            FunctionContext context) {
        List<String> path = new ArrayList<>();
        for (Object subscript : subscripts) {
            if (subscript == null) {
                throw new SqlException(
                        SqlState.NULL_VALUE_NOT_ALLOWED, "jsonb subscript in assignment must not be null");
            }
            if (!(subscript instanceof String || subscript instanceof Long)) {
                throw new SqlException(SqlState.DATATYPE_MISMATCH, "jsonb subscript must be integer or text");
            }
            path.add(subscript.toString());
        }
        Object root = container instanceof Jsonb document
                ? document.root()
                : createContainer(subscripts.getFirst() instanceof Long);
        return Json.create(assignPath(
                root, path, value instanceof Jsonb member ? member.root() : Jsonb.Null.INSTANCE, 0, context));
    }

    private static Object createContainer(boolean isArray) {
        return isArray ? List.of() : Json.createObject();
    }

    /**
     * @param existing null if the member has yet to be created
     * @param paddingCount the nulls that pad the enclosing arrays
     */
    private static Object assignPath(
            @Nullable Object existing, List<String> path, Object value, long paddingCount, FunctionContext context) {
        if (path.isEmpty()) {
            return value;
        }
        String step = path.getFirst();
        List<String> rest = path.subList(1, path.size());
        Long position = JsonAccessors.parseIndex(step);
        Object node = existing != null ? existing : createContainer(position != null);
        if (node instanceof Map) {
            Map<String, Object> object = JsonbEditors.copyObject(node);
            object.put(step, assignPath(object.get(step), rest, value, paddingCount, context));
            return object;
        }
        if (!(node instanceof List)) {
            throw SqlException.invalidParameter("cannot assign the member \"" + step + "\" of a JSON scalar");
        }
        if (position == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
        }
        List<Object> array = new ArrayList<>(Json.asArray(node));
        int index = position.intValue() + (position < 0 ? array.size() : 0);
        if (index < 0) {
            throw SqlException.invalidParameter("path element is out of range: " + step);
        }
        paddingCount += Math.max(0, index - array.size());
        Values.checkArrayLength(paddingCount + 1);
        context.chargeWork(index);
        Object member = assignPath(index < array.size() ? array.get(index) : null, rest, value, paddingCount, context);
        array.addAll(Collections.nCopies(Math.max(0, index + 1 - array.size()), Jsonb.Null.INSTANCE));
        array.set(index, member);
        return array;
    }
}
