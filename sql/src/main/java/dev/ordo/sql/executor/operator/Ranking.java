package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.sort.Ordering;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Window} of row_number, rank and dense_rank only. It holds no rows, and reads none ahead. */
public record Ranking(Operator input, List<Ordering> partition, List<Ordering> order, List<Window.WindowCall> calls)
        implements Operator.Unary {
    public static final Set<String> FUNCTION_NAMES = Set.of("row_number", "rank", "dense_rank");

    @Override
    public Cursor open(Frame frame) {
        Scalar[] keys = Stream.concat(partition.stream(), order.stream())
                .map(Ordering::expression)
                .toArray(Scalar[]::new);
        Comparator<@Nullable Object[]> partitionOrder = Ordering.createComparator(partition, 0);
        Comparator<@Nullable Object[]> rowOrder = Ordering.createComparator(order, partition.size());
        return new Cursor.Forwarding(input.open(frame)) {
            private @Nullable Object @Nullable [] previousValues;
            private long rowNumber;
            private long rank;
            private long denseRank;

            @Override
            public boolean next() {
                if (!source.next()) {
                    return false;
                }
                @Nullable Object[] values = frame.evaluateAll(keys);
                if (previousValues == null || partitionOrder.compare(previousValues, values) != 0) {
                    rowNumber = 1;
                    rank = 1;
                    denseRank = 1;
                } else if (rowOrder.compare(previousValues, values) != 0) {
                    rank = ++rowNumber;
                    denseRank++;
                } else {
                    rowNumber++;
                }
                previousValues = values;
                for (Window.WindowCall call : calls) {
                    frame.slots[call.slot()] = switch (call.name()) {
                        case "rank" -> rank;
                        case "dense_rank" -> denseRank;
                        default -> rowNumber;
                    };
                }
                return true;
            }
        };
    }

    @Override
    public String describe() {
        return "WindowAgg";
    }
}
