package dev.ordo.checker;

import dev.ordo.bench.Endpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;

/** The table {@code history_counters}. Each change of a counter appends to the list with the same key, which gives their order. */
public final class CounterTable {
    private CounterTable() {}

    /** Sales reach the capacity of a counter with an even key, and never that of the others. */
    static long getCapacity(long key) {
        return key % 2 == 0 ? 20 : 1_000_000;
    }

    static void create(Statement statement) throws SQLException {
        statement.execute("DROP TABLE IF EXISTS history_counters");
        statement.execute("CREATE TABLE history_counters (id bigint PRIMARY KEY, capacity bigint NOT NULL,"
                + " sold bigint NOT NULL DEFAULT 0 CHECK (sold BETWEEN 0 AND capacity))");
    }

    /** Makes the counter an escrow column. The checks also hold for an ordinary one. */
    public static void declareEscrow(Endpoint endpoint) throws SQLException {
        try (var connection = endpoint.connect(ListTable.APPLICATION_NAME);
                var statement = connection.createStatement()) {
            statement.execute("ALTER TABLE history_counters ALTER COLUMN sold SET (escrow = true)");
        }
    }

    static void insertIfAbsent(Connection connection, long key) throws SQLException {
        executeUpdate(
                connection,
                "INSERT INTO history_counters (capacity, id) VALUES (?, ?) ON CONFLICT DO NOTHING",
                getCapacity(key),
                key);
    }

    static void writeValue(Connection connection, long key, long value) throws SQLException {
        executeUpdate(connection, "UPDATE history_counters SET sold = ? WHERE id = ?", value, key);
    }

    /** Returns 0 for an absent row. */
    static long readValue(Connection connection, long key) throws SQLException {
        return readValues(connection, key, key).getOrDefault(key, 0L);
    }

    static Map<Long, Long> readFinalValues(Endpoint endpoint) throws SQLException {
        try (var connection = endpoint.connect(ListTable.APPLICATION_NAME);
                var statement = connection.createStatement()) {
            statement.execute(ListTable.STRICT_MODE_SQL);
            return readValues(connection, 0, Long.MAX_VALUE);
        }
    }

    private static Map<Long, Long> readValues(Connection connection, long firstKey, long lastKey) throws SQLException {
        var values = new TreeMap<Long, Long>();
        try (var query =
                connection.prepareStatement("SELECT id, sold FROM history_counters WHERE id BETWEEN ? AND ?")) {
            query.setLong(1, firstKey);
            query.setLong(2, lastKey);
            try (var rows = query.executeQuery()) {
                while (rows.next()) {
                    values.put(rows.getLong(1), rows.getLong(2));
                }
            }
        }
        return values;
    }

    private static void executeUpdate(Connection connection, String sql, long value, long key) throws SQLException {
        try (var statement = connection.prepareStatement(sql)) {
            statement.setLong(1, value);
            statement.setLong(2, key);
            statement.executeUpdate();
        }
    }
}
