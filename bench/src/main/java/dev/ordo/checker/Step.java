package dev.ordo.checker;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** One statement of the workload. {@code element} is 0 for a read. */
record Step(Kind kind, long key, long element) {
    private static final String APPEND_SQL = "INSERT INTO history_lists (id, bucket, elements) VALUES (?, ?, ?)"
            + " ON CONFLICT (id) DO UPDATE SET elements = history_lists.elements || excluded.elements";
    private static final String SELECT_SQL = "SELECT id, elements FROM history_lists WHERE ";

    /** Predicate reads cover the key's whole bucket. They see absent rows as empty lists, which exposes phantoms. */
    enum Kind {
        APPEND(APPEND_SQL),
        APPEND_RETURNING(APPEND_SQL + " RETURNING id, elements"),
        /** An append inside a savepoint that is rolled back. Its element must never be seen. */
        DISCARDED_APPEND("SAVEPOINT discarded; " + APPEND_SQL + "; ROLLBACK TO SAVEPOINT discarded"),
        READ(SELECT_SQL + "id = ?"),
        LOCK(SELECT_SQL + "id = ? FOR UPDATE"),
        LOCK_OR_WAIT("SET LOCAL ordo.row_locks = 'wait'; SET LOCAL lock_timeout = '1s'; " + SELECT_SQL
                + "id = ? FOR UPDATE"),
        LOCK_OR_SKIP(SELECT_SQL + "id = ? FOR UPDATE SKIP LOCKED"),
        READ_RANGE(SELECT_SQL + "id BETWEEN ? AND ?"),
        READ_BY_INDEX(SELECT_SQL + "bucket = ?");

        final String sql;

        Kind(String sql) {
            this.sql = sql;
        }
    }

    boolean isAppend() {
        return kind == Kind.APPEND || kind == Kind.APPEND_RETURNING;
    }

    boolean returnsRows() {
        return kind != Kind.APPEND && kind != Kind.DISCARDED_APPEND;
    }

    /** Binds the parameters from {@code firstIndex}, and returns the index after them. */
    int bindParameters(PreparedStatement statement, int firstIndex) throws SQLException {
        List<Object> values = switch (kind) {
            case APPEND, APPEND_RETURNING, DISCARDED_APPEND ->
                List.of(key, key / ListTable.BUCKET_SIZE, ListTable.formatElement(element));
            case READ, LOCK, LOCK_OR_WAIT, LOCK_OR_SKIP -> List.of(key);
            case READ_RANGE -> List.of(getFirstKey(), getLastKey());
            case READ_BY_INDEX -> List.of(key / ListTable.BUCKET_SIZE);
        };
        for (int index = 0; index < values.size(); index++) {
            statement.setObject(firstIndex + index, values.get(index));
        }
        return firstIndex + values.size();
    }

    /** Returns a read of each key that the statement covers. */
    List<Operation> readRows(ResultSet rows) throws SQLException {
        var lists = new HashMap<Long, long[]>();
        while (rows.next()) {
            long rowKey = rows.getLong(1);
            if (rowKey < getFirstKey()
                    || rowKey > getLastKey()
                    || lists.put(rowKey, ListTable.parseElements(rows.getString(2))) != null) {
                throw new SQLException("%s returned key=%d twice or outside its predicate".formatted(this, rowKey));
            }
        }
        var reads = new ArrayList<Operation>();
        if (kind == Kind.LOCK_OR_SKIP && lists.isEmpty()) {
            return reads; // A skipped row is not an absent one.
        }
        for (long readKey = getFirstKey(); readKey <= getLastKey(); readKey++) {
            reads.add(Operation.createRead(readKey, lists.getOrDefault(readKey, new long[0])));
        }
        return reads;
    }

    private boolean isPredicateRead() {
        return kind == Kind.READ_RANGE || kind == Kind.READ_BY_INDEX;
    }

    private long getFirstKey() {
        return isPredicateRead() ? key - key % ListTable.BUCKET_SIZE : key;
    }

    private long getLastKey() {
        return isPredicateRead() ? getFirstKey() + ListTable.BUCKET_SIZE - 1 : key;
    }
}
