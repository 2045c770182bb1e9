package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYCOMPATIBLE;
import static dev.ordo.sql.type.Types.ANYCOMPATIBLEARRAY;
import static dev.ordo.sql.type.Types.ANYELEMENT;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.Definitions.Call;
import dev.ordo.sql.type.GrowingArray;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Operators and functions of one-dimensional arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void register(Definitions all) {
        registerBounds(all);
        registerConcatenation(all);
        registerSearches(all);
        all.define("array_to_string", TEXT, ANYARRAY, TEXT, TEXT)
                .optional(1)
                .nullable()
                .stable()
                .scalar(call -> call.isNull(0) || call.isNull(1) ? null : joinElements(call));
        all.define("string_to_array", TEXT.arrayType(), TEXT, TEXT, TEXT)
                .optional(1)
                .nullable()
                .scalar(call -> call.isNull(0) ? null : splitText(call));
        all.define("string_to_table", TEXT, TEXT, TEXT, TEXT)
                .optional(1)
                .nullable()
                .rows(call -> call.isNull(0) ? List.of() : splitText(call));
        all.define("trim_array", ANYARRAY, ANYARRAY, INT4).scalar(call -> {
            int size = call.getList(0).size();
            if (call.getLong(1) < 0 || call.getLong(1) > size) {
                throw new SqlException(
                        SqlState.ARRAY_SUBSCRIPT_ERROR, "number of elements to trim must be between 0 and " + size);
            }
            return new ArrayList<>(call.getList(0).subList(0, size - (int) call.getLong(1)));
        });
        all.define("unnest", ANYELEMENT, ANYARRAY).rows(call -> call.getList(0));
    }

    private static void registerBounds(Definitions all) {
        all.define("cardinality", INT4, ANYARRAY)
                .scalar(call -> (long) call.getList(0).size());
        all.define("array_ndims", INT4, ANYARRAY).scalar(call -> hasDimension(call) ? 1L : null);
        all.define("array_length", INT4, ANYARRAY, INT4)
                .scalar(call -> hasDimension(call) ? (long) call.getList(0).size() : null);
        all.define("array_lower", INT4, ANYARRAY, INT4)
                .scalar(call -> hasDimension(call) ? getSubscript(call, 0) : null);
        all.define("array_upper", INT4, ANYARRAY, INT4).scalar(call -> hasDimension(call) ? getUpperBound(call) : null);
        all.define("array_dims", TEXT, ANYARRAY)
                .scalar(call ->
                        hasDimension(call) ? "[" + getSubscript(call, 0) + ":" + getUpperBound(call) + "]" : null);
        all.define("generate_subscripts", INT4, ANYARRAY, INT4)
                .rows(call -> hasDimension(call)
                        ? LongStream.rangeClosed(getSubscript(call, 0), getUpperBound(call))
                                .boxed()
                                .toList()
                        : List.of());
    }

    private static void registerConcatenation(Definitions all) {
        for (String name : List.of("||", "array_cat")) {
            all.define(name, ANYCOMPATIBLEARRAY, ANYCOMPATIBLEARRAY, ANYCOMPATIBLEARRAY)
                    .nullable()
                    .scalar(call -> call.isNull(0) && call.isNull(1) ? null : concatenate(call));
        }
        for (String name : List.of("||", "array_append")) {
            all.define(name, ANYCOMPATIBLEARRAY, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE)
                    .nullable()
                    .scalar(call -> GrowingArray.withElement(
                            call.getList(0),
                            call.getList(0).size(),
                            call.values()[1],
                            call.context().getStatementToken()));
        }
        for (String name : List.of("||", "array_prepend")) {
            all.define(name, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE, ANYCOMPATIBLEARRAY)
                    .nullable()
                    .scalar(ArrayFunctions::concatenate);
        }
        all.define("array_fill", ANYARRAY, ANYELEMENT, INT4.arrayType())
                .nullable()
                .scalar(call -> {
                    if (call.getList(1).size() != 1
                            || !(call.getList(1).getFirst() instanceof Long count)
                            || count < 0) {
                        throw SqlException.unsupported("array_fill without exactly one non-negative dimension");
                    }
                    Values.checkArrayLength(count);
                    call.context().reserveResult(count * Values.estimateSize(call.values()[0]));
                    return Arrays.stream(new long[count.intValue()])
                            .mapToObj(_ -> call.values()[0])
                            .toList();
                });
    }

    private static void registerSearches(Definitions all) {
        all.define("@>", BOOL, ANYARRAY, ANYARRAY)
                .scalar(call -> countContained(call, 0, 1) == call.getList(1).size());
        all.define("<@", BOOL, ANYARRAY, ANYARRAY)
                .scalar(call -> countContained(call, 1, 0) == call.getList(0).size());
        all.define("&&", BOOL, ANYARRAY, ANYARRAY).scalar(call -> countContained(call, 0, 1) > 0);
        all.define("array_position", INT4, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE)
                .nullable()
                .scalar(call -> findPositions(call).stream().findFirst().orElse(null));
        all.define("array_position", INT4, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE, INT4)
                .nullable()
                .scalar(call -> {
                    if (call.isNull(2) && !call.isNull(0)) {
                        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
                    }
                    return findPositions(call).stream()
                            .filter(position -> position >= call.getLong(2))
                            .findFirst()
                            .orElse(null);
                });
        all.define("array_positions", INT4.arrayType(), ANYCOMPATIBLEARRAY, ANYCOMPATIBLE)
                .nullable()
                .scalar(call -> call.isNull(0) ? null : findPositions(call));
        all.define("array_remove", ANYCOMPATIBLEARRAY, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE)
                .nullable()
                .scalar(call -> call.isNull(0) ? null : replaceElements(call));
        all.define("array_replace", ANYCOMPATIBLEARRAY, ANYCOMPATIBLEARRAY, ANYCOMPATIBLE, ANYCOMPATIBLE)
                .nullable()
                .scalar(call -> call.isNull(0) ? null : replaceElements(call));
    }

    private static boolean hasDimension(Call call) {
        return !call.getList(0).isEmpty() && call.getLong(1, 1) == 1;
    }

    private static long getSubscript(Call call, long index) {
        return call.types().getFirst().lowerBound() + index;
    }

    private static long getUpperBound(Call call) {
        return getSubscript(call, call.getList(0).size() - 1L);
    }

    private static List<@Nullable Object> concatenate(Call call) {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int i = 0; i < call.count(); i++) {
            if (call.types().get(i).isArray()) {
                elements.addAll(call.getList(i));
            } else {
                elements.add(call.values()[i]);
            }
        }
        Values.checkArrayLength(elements.size());
        call.context().chargeWork(elements.size());
        return elements;
    }

    /** Counts the non-null elements of one argument that the other contains. */
    private static int countContained(Call call, int containerIndex, int memberIndex) {
        SqlType type = call.types().getFirst().elementType();
        Set<@Nullable Object> keys = new HashSet<>();
        for (Object element : call.getList(containerIndex)) {
            keys.add(Values.toHashKey(type, element));
        }
        int count = 0;
        for (Object element : call.getList(memberIndex)) {
            count += element != null && keys.contains(Values.toHashKey(type, element)) ? 1 : 0;
        }
        return count;
    }

    private static boolean isSearchedElement(Call call, @Nullable Object element) {
        return element == null
                ? call.isNull(1)
                : !call.isNull(1) && Values.compare(call.types().get(1), element, call.get(1)) == 0;
    }

    private static List<Long> findPositions(Call call) {
        return LongStream.rangeClosed(1, call.getList(0).size())
                .filter(position -> isSearchedElement(call, call.getList(0).get((int) position - 1)))
                .boxed()
                .toList();
    }

    /** Replaces each element that equals the second argument by the third, or removes it if there is no third. */
    private static List<@Nullable Object> replaceElements(Call call) {
        List<@Nullable Object> elements = new ArrayList<>();
        long replacementBytes = call.count() == 3 ? Values.estimateSize(call.values()[2]) : 0;
        long byteCount = 0;
        for (Object element : call.getList(0)) {
            if (!isSearchedElement(call, element)) {
                elements.add(element);
            } else if (call.count() == 3) {
                call.context().reserveResult(byteCount += replacementBytes);
                elements.add(call.values()[2]);
            }
        }
        return elements;
    }

    private static String joinElements(Call call) {
        List<String> parts = new ArrayList<>();
        for (Object element : call.getList(0)) {
            if (element != null) {
                parts.add(TextFormat.format(call.types().getFirst().elementType(), element, call.context()));
            } else if (call.count() == 3 && !call.isNull(2)) {
                parts.add(call.getText(2));
            }
        }
        return StringFunctions.join(call.context(), call.getText(1), parts);
    }

    private static List<@Nullable Object> splitText(Call call) {
        List<@Nullable Object> elements = new ArrayList<>();
        if (call.isNull(1)) {
            Values.checkArrayLength(call.getText(0).length());
            call.context().reserveResult((long) call.getText(0).length() * Values.ELEMENT_OVERHEAD_BYTES);
        }
        if (!call.getText(0).isEmpty()) {
            for (String part : call.isNull(1)
                    ? call.getText(0).codePoints().mapToObj(Character::toString).toList()
                    : StringFunctions.split(call)) {
                elements.add(call.count() == 3 && part.equals(call.values()[2]) ? null : part);
            }
        }
        return elements;
    }
}
