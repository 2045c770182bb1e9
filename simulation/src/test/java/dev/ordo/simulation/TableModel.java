package dev.ordo.simulation;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One SQL table, and what each statement of the workload does to it when transactions run one at a time. */
final class TableModel {
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE item (id bigint PRIMARY KEY, kind bigint NOT NULL, amount bigint NOT NULL)",
            "CREATE INDEX item_kind ON item (kind)");

    static final String ESCROW_DECLARATION =
            "ALTER TABLE item ADD CHECK (amount >= 0), ALTER amount SET (escrow = true)";

    /** The statements. {@code $1} is an id, {@code $2} a kind, and {@code $3} an amount. */
    enum Statement {
        READ("SELECT kind, amount FROM item WHERE id = $1"),
        READ_ALL("SELECT id, kind, amount FROM item ORDER BY id"),
        READ_NEXT("SELECT id, amount FROM item WHERE id >= $1 ORDER BY id LIMIT 2"),
        READ_PREVIOUS("SELECT id, amount FROM item WHERE id <= $1 ORDER BY id DESC LIMIT 2"),
        READ_KIND("SELECT id, amount FROM item WHERE kind = $2 ORDER BY id"),
        INSERT("INSERT INTO item VALUES ($1, $2, $3)"),
        UPSERT("INSERT INTO item VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET amount = item.amount + $3"),
        ADD("UPDATE item SET amount = amount + $3 WHERE id = $1 RETURNING amount"),
        SELL("UPDATE item SET amount = amount - $3 WHERE id = $1 AND amount >= $3"),
        SET_KIND("UPDATE item SET kind = $2 WHERE id = $1"),
        ADD_TO_KIND("UPDATE item SET amount = amount + $3 WHERE kind = $2"),
        COPY_COUNT("UPDATE item SET amount = (SELECT count(*) FROM item WHERE kind = $2) WHERE id = $1"),
        DELETE("DELETE FROM item WHERE id = $1"),
        /** Only in a checkout, where the client computes {@code $3} from its {@link #READ}. */
        SET_AMOUNT("UPDATE item SET amount = $3 WHERE id = $1");

        final String text;

        Statement(String text) {
            this.text = text;
        }

        boolean isQuery() {
            return text.startsWith("SELECT");
        }
    }

    /** A statement with its parameters. */
    record Operation(Statement statement, long id, long kind, long amount) {
        private static final List<Statement> STATEMENTS =
                List.copyOf(EnumSet.complementOf(EnumSet.of(Statement.SET_AMOUNT)));
        private static final int KIND_COUNT = 3;

        static Operation draw(RandomGenerator random, int idCount, boolean isQuery) {
            Statement statement;
            do {
                statement = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
            } while (isQuery && !statement.isQuery());
            return new Operation(
                    statement, random.nextInt(idCount), random.nextInt(KIND_COUNT), random.nextInt(1, 100));
        }
    }

    /** A statement's rows and row count. A count of -1 stands for a unique violation. */
    record Result(long rowCount, List<List<Long>> rows) {
        static final Result UNIQUE_VIOLATION = new Result(-1, List.of());

        static Result ofRows(List<List<Long>> rows) {
            return new Result(rows.size(), rows);
        }
    }

    private record Row(long kind, long amount) {}

    private final TreeMap<Long, Row> rows = new TreeMap<>();

    TableModel copy() {
        TableModel copy = new TableModel();
        copy.rows.putAll(rows);
        return copy;
    }

    Result execute(Operation operation) {
        long id = operation.id();
        long kind = operation.kind();
        long amount = operation.amount();
        Row row = rows.get(id);
        return switch (operation.statement()) {
            case READ -> Result.ofRows(row == null ? List.of() : List.of(List.of(row.kind(), row.amount())));
            case READ_ALL ->
                Result.ofRows(rows.entrySet().stream()
                        .map(entry -> List.of(
                                entry.getKey(),
                                entry.getValue().kind(),
                                entry.getValue().amount()))
                        .toList());
            case READ_NEXT -> select(rows.tailMap(id, true), _ -> true, 2);
            case READ_PREVIOUS -> select(rows.headMap(id, true).descendingMap(), _ -> true, 2);
            case READ_KIND -> select(rows, other -> other.kind() == kind, Integer.MAX_VALUE);
            case INSERT -> row == null ? put(id, new Row(kind, amount)) : Result.UNIQUE_VIOLATION;
            case UPSERT -> put(id, row == null ? new Row(kind, amount) : new Row(row.kind(), row.amount() + amount));
            case ADD -> {
                if (row == null) {
                    yield Result.ofRows(List.of());
                }
                put(id, new Row(row.kind(), row.amount() + amount));
                yield Result.ofRows(List.of(List.of(row.amount() + amount)));
            }
            case SELL ->
                row == null || row.amount() < amount ? count(0) : put(id, new Row(row.kind(), row.amount() - amount));
            case SET_AMOUNT -> row == null ? count(0) : put(id, new Row(row.kind(), amount));
            case SET_KIND -> row == null ? count(0) : put(id, new Row(kind, row.amount()));
            case ADD_TO_KIND -> {
                rows.replaceAll((_, other) -> other.kind() == kind ? new Row(kind, other.amount() + amount) : other);
                yield count(countKind(kind));
            }
            case COPY_COUNT -> row == null ? count(0) : put(id, new Row(row.kind(), countKind(kind)));
            case DELETE -> count(rows.remove(id) == null ? 0 : 1);
        };
    }

    private static Result select(NavigableMap<Long, Row> range, Predicate<Row> filter, int limit) {
        List<List<Long>> selectedRows = new ArrayList<>();
        for (Map.Entry<Long, Row> entry : range.entrySet()) {
            if (filter.test(entry.getValue()) && selectedRows.size() < limit) {
                selectedRows.add(List.of(entry.getKey(), entry.getValue().amount()));
            }
        }
        return Result.ofRows(selectedRows);
    }

    private long countKind(long kind) {
        return rows.values().stream().filter(row -> row.kind() == kind).count();
    }

    private Result put(long id, Row row) {
        rows.put(id, row);
        return count(1);
    }

    private static Result count(long rowCount) {
        return new Result(rowCount, List.of());
    }
}
