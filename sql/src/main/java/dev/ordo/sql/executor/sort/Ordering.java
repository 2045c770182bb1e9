package dev.ordo.sql.executor.sort;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One key of a sort order. */
public record Ordering(Scalar expression, boolean isDescending, boolean isNullsFirst) {
    /** Returns the order of arrays that hold the values of keys from index offset on. */
    public static RowOrder createComparator(List<Ordering> keys, int offset) {
        return new RowOrder(keys, offset);
    }

    /** Returns the ascending order of each of expressions. */
    public static List<Ordering> listAscending(List<Scalar> expressions) {
        return expressions.stream()
                .map(expression -> new Ordering(expression, false, false))
                .toList();
    }

    /** Passes to consumer the first of each series of rows that are equal in order. */
    public static void forEachDistinct(
            Iterator<@Nullable Object[]> rows,
            Comparator<@Nullable Object[]> order,
            Consumer<@Nullable Object[]> consumer) {
        @Nullable Object[] previous = null;
        while (rows.hasNext()) {
            @Nullable Object[] row = rows.next();
            if (previous == null || order.compare(previous, row) != 0) {
                consumer.accept(row);
            }
            previous = row;
        }
    }

    /** Returns leading followed by the values of keys. */
    public static @Nullable Object[] appendKeys(@Nullable Object[] leading, List<Ordering> keys, Frame frame) {
        @Nullable Object[] row = Arrays.copyOf(leading, leading.length + keys.size());
        for (int i = 0; i < keys.size(); i++) {
            row[leading.length + i] = keys.get(i).expression.evaluate(frame);
        }
        return row;
    }

    @Override
    public String toString() {
        return expression + (isDescending ? " DESC" : "");
    }
}
