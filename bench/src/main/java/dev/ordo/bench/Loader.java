package dev.ordo.bench;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.RateLimiter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Replaces the rail tables with freshly generated ones. */
public final class Loader {
    private static final int ROWS_PER_TRANSACTION = 2000;
    private static final int MAX_ATTEMPT_COUNT = 300;
    private static final String UNIQUE_VIOLATION = "23505";
    private static final Set<String> RETRYABLE_STATES = Set.of("40001", "40003", "53000", "25006", "57P03");

    private final Endpoint endpoint;
    private final int connectionCount;
    private final PrintStream progress;
    private final RateLimiter progressLimiter = RateLimiter.create(0.5);

    public Loader(Endpoint endpoint, int connectionCount, PrintStream progress) {
        this.endpoint = endpoint;
        this.connectionCount = connectionCount;
        this.progress = progress;
    }

    public void load(DataSet dataSet) throws SQLException, IOException, InterruptedException {
        List<TableRows> tables = TableRows.listTables(dataSet);
        dropShop();
        createSchema(dataSet, tables);
        loadTables(tables);
    }

    /** Adds the shop's tables. Only {@link #load} drops them, so that they always agree with the result files. */
    public void loadShop(ShopDataSet shop) throws SQLException, IOException, InterruptedException {
        try (var connection = endpoint.connect("bench-load")) {
            if (DataSet.read(connection).shop() != null) {
                throw new SQLException("the shop is already loaded; `ordo bench load` resets all tables");
            }
        }
        dropShop();
        executeSql(ShopDataSet.listSchemaStatements(endpoint));
        loadTables(shop.listTables());
    }

    /** Drops nothing unless {@code bench_shop} exists, because an application may have tables of the same names. */
    private void dropShop() throws SQLException {
        String tableNames =
                SiteScan.SHOP_TABLES.stream().map(SiteScan.Table::getSqlName).collect(Collectors.joining(", "));
        try {
            executeSql(
                    endpoint.isPostgresProtocol()
                            ? List.of("DROP TABLE bench_shop, " + tableNames
                                    + "; DROP FUNCTION create_order, record_change, set_updated_at")
                            : List.of(
                                    "DROP TABLE bench_shop",
                                    "SET foreign_key_checks = 0",
                                    "DROP TABLE " + tableNames,
                                    "DROP FUNCTION create_order"));
        } catch (SQLException exception) {
            if (!DataSet.isUndefinedTable(exception)) {
                throw exception;
            }
        }
    }

    private void executeSql(List<String> statements) throws SQLException {
        try (var connection = endpoint.connect("bench-load");
                var statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    private void loadTables(List<TableRows> tables) throws SQLException, InterruptedException {
        long startNanos = System.nanoTime();
        for (TableRows table : tables) {
            var nextIndex = new AtomicLong();
            int taskCount = (int) Math.clamp(table.rowCount() / ROWS_PER_TRANSACTION, 1L, connectionCount);
            Callable<Long> task = () -> loadRows(table, nextIndex);
            Parallel.callAll(taskCount, Collections.nCopies(taskCount, task));
        }
        progress.printf(
                "loaded %,d rows in %.1f s%n",
                tables.stream().mapToLong(TableRows::rowCount).sum(), (System.nanoTime() - startNanos) / 1e9);
    }

    private void createSchema(DataSet dataSet, List<TableRows> tables) throws SQLException, IOException {
        String schema = TableRows.getSchema(dataSet);
        if (!endpoint.isPostgresProtocol()) {
            schema = schema.replace("timestamptz", "datetime");
        }
        try (var connection = endpoint.connect("bench-load");
                var statement = connection.createStatement()) {
            for (TableRows table : tables.reversed()) {
                statement.execute("DROP TABLE IF EXISTS " + table.table());
            }
            for (String sql : Splitter.on(';').trimResults().omitEmptyStrings().split(schema)) {
                statement.execute(sql);
            }
        }
    }

    private long loadRows(TableRows table, AtomicLong nextIndex)
            throws SQLException, IOException, InterruptedException {
        long rowCount = 0;
        try (var connection = endpoint.connect("bench-load")) {
            long startIndex;
            while ((startIndex = nextIndex.getAndAdd(ROWS_PER_TRANSACTION)) < table.rowCount()) {
                long endIndex = Math.min(table.rowCount(), startIndex + ROWS_PER_TRANSACTION);
                writeRowsWithRetry(connection, table, startIndex, endIndex);
                rowCount += endIndex - startIndex;
                if (progressLimiter.tryAcquire()) {
                    progress.printf("loading %s: %,d of %,d rows%n", table.table(), endIndex, table.rowCount());
                }
            }
        }
        return rowCount;
    }

    private void writeRowsWithRetry(Connection connection, TableRows table, long startIndex, long endIndex)
            throws SQLException, IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                if (endpoint.isPostgresProtocol()) {
                    var text = new ByteArrayInputStream(table.encodeCopyText(startIndex, endIndex));
                    connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY " + table.table() + " FROM STDIN", text);
                } else {
                    insertRows(connection, table, startIndex, endIndex);
                }
                return;
            } catch (SQLException exception) {
                if (attempt > 1 && UNIQUE_VIOLATION.equals(exception.getSQLState())) {
                    return; // An earlier attempt with an unknown outcome has committed.
                }
                if (attempt == MAX_ATTEMPT_COUNT
                        || !RETRYABLE_STATES.contains(String.valueOf(exception.getSQLState()))) {
                    throw exception;
                }
                Thread.sleep(Duration.ofMillis(200));
            }
        }
    }

    private static void insertRows(Connection connection, TableRows table, long startIndex, long endIndex)
            throws SQLException {
        int columnCount = table.rowAt().apply(startIndex).length;
        String placeholders = String.join(", ", Collections.nCopies(columnCount, "?"));
        connection.setAutoCommit(false);
        try (var insert =
                connection.prepareStatement("INSERT INTO " + table.table() + " VALUES (" + placeholders + ")")) {
            for (long index = startIndex; index < endIndex; index++) {
                Object[] row = table.rowAt().apply(index);
                for (int column = 0; column < columnCount; column++) {
                    insert.setObject(column + 1, row[column]);
                }
                insert.addBatch();
            }
            insert.executeBatch();
            connection.commit();
        }
    }

    /** Declares the counter of the inventory an escrow column, or an ordinary one. */
    public void setEscrow(boolean isEscrow) throws SQLException {
        executeSql(List.of("ALTER TABLE seat_inventory ALTER COLUMN sold SET (escrow = " + isEscrow + ")"));
    }
}
