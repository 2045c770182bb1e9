package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operators that transform a stream of rows without holding it. */
public final class Operators {
    private Operators() {}

    public static String joinAll(Object[] items, String separator) {
        return Arrays.stream(items).map(String::valueOf).collect(Collectors.joining(separator));
    }

    /** Evaluates each list of expressions into slots. */
    public record ValuesScan(int[] slots, Scalar[][] rows) implements Operator {
        /** One row without columns. */
        public static final ValuesScan SINGLE_ROW = new ValuesScan(new int[0], new Scalar[1][0]);

        @Override
        public Cursor open(Frame frame) {
            return new Cursor() {
                private int rowIndex;

                @Override
                public boolean next() {
                    if (rowIndex == rows.length) {
                        return false;
                    }
                    frame.execution.chargeRows(1);
                    Scalar[] row = rows[rowIndex++];
                    for (int i = 0; i < row.length; i++) {
                        frame.slots[slots[i]] = row[i].evaluateTraced(frame);
                    }
                    return true;
                }
            };
        }

        @Override
        public String describe() {
            return rows.length == 1 ? "Result" : "Values Scan";
        }
    }

    /** Returns the rows that rowSource computes. */
    public record VirtualScan(String name, int[] slots, Function<Execution, List<@Nullable Object[]>> rowSource)
            implements Operator {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Saved(frame, slots, rowSource.apply(frame.execution), null);
        }

        @Override
        public String describe() {
            return "Virtual Scan on " + name;
        }
    }

    /** Keeps the rows for which all conditions are true. */
    public record Filter(Operator input, Scalar[] conditions) implements Operator.Unary {
        /** Returns input itself if there are no conditions. */
        public static Operator create(Operator input, List<Scalar> conditions) {
            return conditions.isEmpty() ? input : new Filter(input, conditions.toArray(new Scalar[0]));
        }

        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        if (frame.areAllTrue(conditions)) {
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        @Override
        public String describe() {
            return "Filter: " + joinAll(conditions, " AND ");
        }
    }

    /** Opens input only if conditions, which read none of its slots, are true. */
    public record Gate(Operator input, Scalar[] conditions) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            return frame.areAllTrue(conditions) ? input.open(frame) : Cursor.EMPTY;
        }

        @Override
        public String describe() {
            return "One-Time Filter: " + joinAll(conditions, " AND ");
        }
    }

    /** Evaluates expressions into slots for each row, in order. */
    public record Project(Operator input, int[] slots, Scalar[] expressions) implements Operator.Unary {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor.Forwarding(input.open(frame)) {
                @Override
                public boolean next() {
                    if (!source.next()) {
                        return false;
                    }
                    for (int i = 0; i < slots.length; i++) {
                        frame.slots[slots[i]] = expressions[i].evaluateTraced(frame);
                    }
                    return true;
                }
            };
        }

        @Override
        public String describe() {
            return "";
        }
    }

    /** LIMIT and OFFSET. It pulls no row beyond the last that it returns, which keeps the read set narrow. */
    public record Limit(Operator input, Scalar limit, Scalar offset) implements Operator.Unary {
        static long evaluateLimit(Scalar limit, Frame frame) {
            long rowCount = limit.evaluate(frame) instanceof Long value ? value : Long.MAX_VALUE;
            if (rowCount < 0) {
                throw new SqlException(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
            }
            return rowCount;
        }

        static long evaluateOffset(Scalar offset, Frame frame) {
            long rowCount = offset.evaluate(frame) instanceof Long value ? value : 0;
            if (rowCount < 0) {
                throw new SqlException(
                        SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
            }
            return rowCount;
        }

        @Override
        public Cursor open(Frame frame) {
            long skipCount = evaluateOffset(offset, frame);
            long maxRowCount = evaluateLimit(limit, frame);
            if (maxRowCount == 0) {
                return Cursor.EMPTY;
            }
            return new Cursor.Forwarding(input.open(frame)) {
                private long rowCount = -skipCount;

                @Override
                public boolean next() {
                    while (rowCount < maxRowCount && source.next()) {
                        if (++rowCount > 0) {
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        @Override
        public String describe() {
            return "Limit";
        }
    }

    /** Returns the rows of each input in turn. */
    public record Append(List<Operator> inputs) implements Operator {
        @Override
        public Cursor open(Frame frame) {
            return new Cursor() {
                private Cursor current = Cursor.EMPTY;
                private int nextInputIndex;

                @Override
                public boolean next() {
                    while (!current.next()) {
                        close();
                        if (nextInputIndex == inputs.size()) {
                            return false;
                        }
                        current = inputs.get(nextInputIndex++).open(frame);
                    }
                    return true;
                }

                @Override
                public void close() {
                    current.close();
                    current = Cursor.EMPTY;
                }
            };
        }

        @Override
        public String describe() {
            return "Append";
        }

        @Override
        public List<Operator> getInputs() {
            return inputs;
        }
    }

    /** INTERSECT ALL or EXCEPT ALL of two inputs that both produce columns; without isAll, a semi or anti join. */
    public record SetFilter(Operator left, Operator right, Scalar[] columns, boolean isIntersect, boolean isAll)
            implements Operator {
        @Override
        public Cursor open(Frame frame) {
            SqlType[] types = HashKey.getTypes(columns);
            Map<Object, Long> counts = new HashMap<>();
            MemoryAccount memory = new MemoryAccount(frame.execution);
            try (Cursor rows = right.open(frame)) {
                while (rows.next()) {
                    @Nullable Object[] values = frame.evaluateAll(columns);
                    if (counts.merge(HashKey.create(types, values), 1L, Long::sum) == 1) {
                        memory.addRow(values);
                    }
                }
            }
            return new Cursor.Buffering(left.open(frame), memory) {
                @Override
                public boolean next() {
                    while (source.next()) {
                        Object key = HashKey.create(types, frame.evaluateAll(columns));
                        long count = counts.getOrDefault(key, 0L);
                        if (isAll && count > 0) {
                            counts.put(key, count - 1);
                        }
                        if ((count > 0) == isIntersect) {
                            return true;
                        }
                    }
                    return false;
                }
            };
        }

        @Override
        public String describe() {
            return (isIntersect ? "Intersect" : "Except") + (isAll ? " All" : "");
        }

        @Override
        public List<Operator> getInputs() {
            return List.of(left, right);
        }
    }

    /** Returns the elements of list, which are rows whose fields go to slots. */
    public record ListScan(Scalar list, int[] slots) implements Operator {
        @Override
        public Cursor open(Frame frame) {
            List<@Nullable Object[]> rows = new ArrayList<>();
            Values.asList(requireNonNull(list.evaluate(frame)))
                    .forEach(row -> rows.add(Values.asList(requireNonNull(row)).toArray()));
            return new Cursor.Saved(frame, slots, rows, null);
        }

        @Override
        public String describe() {
            return "List Scan on " + list;
        }
    }
}
