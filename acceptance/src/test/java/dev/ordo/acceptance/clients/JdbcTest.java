package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** pgjdbc, alone and in a HikariCP pool. */
class JdbcTest extends SingleSiteFixture {
    private Connection connect(String parameters) throws SQLException {
        return DriverManager.getConnection(jdbcUrl + "&" + parameters);
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static List<String> query(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return readColumn(statement.executeQuery(sql), "value");
        }
    }

    private static List<String> readColumn(ResultSet rows, String columnName) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(columnName));
        }
        return values;
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"})
    void valuesSurviveARoundTrip(String parameters) throws SQLException {
        List<Object> values = List.of(
                true,
                (short) -7,
                Integer.MIN_VALUE,
                Long.MAX_VALUE,
                1.5f,
                -0.1,
                new BigDecimal("-12345678901234567890.00120"),
                "'Zürich' \\ \uD83D\uDE86",
                new byte[] {0, -1, '\\'},
                LocalDate.of(1999, 12, 31),
                LocalTime.of(23, 59, 1, 5000),
                LocalDateTime.of(2030, 2, 28, 1, 2, 3, 456_000),
                OffsetDateTime.parse("2030-06-01T10:00:00.25Z"),
                UUID.fromString("0a1b2c3d-0000-4000-8000-0123456789ab"));
        try (Connection connection = connect(parameters)) {
            execute(connection, """
                    DROP TABLE IF EXISTS samples;
                    CREATE TABLE samples (a bool, b int2, c int4, d int8, e real, f float8, g numeric, h text, i bytea,
                                          j date, k time, l timestamp, m timestamptz, n uuid, o int[])""");
            try (PreparedStatement insert = connection.prepareStatement(
                    "INSERT INTO samples VALUES (" + "?, ".repeat(values.size()) + "?) RETURNING *")) {
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 1, values.get(index));
                }
                insert.setArray(values.size() + 1, connection.createArrayOf("int4", new Integer[] {1, null}));
                ResultSet row = insert.executeQuery();
                assertThat(row.next()).isTrue();
                for (int index = 0; index < values.size(); index++) {
                    Object expected = values.get(index);
                    assertThat((Object) row.getObject(index + 1, expected.getClass()))
                            .isEqualTo(expected);
                }
                assertThat((Object[]) row.getArray("o").getArray()).containsExactly(1, null);
            }
        }
    }

    @Test
    void batchReturnsGeneratedKeysAndAFailedOneCommitsNothing() throws SQLException {
        try (Connection connection = connect("")) {
            execute(connection, "CREATE TABLE tickets (id bigint GENERATED ALWAYS AS IDENTITY, code int UNIQUE)");
            connection.setAutoCommit(false);
            try (PreparedStatement insert =
                    connection.prepareStatement("INSERT INTO tickets (code) VALUES (?)", new String[] {"id"})) {
                for (int code = 0; code < 2000; code++) {
                    insert.setInt(1, code);
                    insert.addBatch();
                }
                assertThat(insert.executeBatch()).hasSize(2000).containsOnly(1);
                assertThat(readColumn(insert.getGeneratedKeys(), "id"))
                        .hasSize(2000)
                        .doesNotHaveDuplicates();
                connection.commit();
                for (int code : new int[] {2000, 0}) {
                    insert.setInt(1, code);
                    insert.addBatch();
                }
                assertThatExceptionOfType(BatchUpdateException.class)
                        .isThrownBy(insert::executeBatch)
                        .returns("23505", SQLException::getSQLState);
                connection.rollback();
            }
            assertThat(query(connection, "SELECT count(*) AS value FROM tickets"))
                    .containsExactly("2000");
        }
    }

    @Test
    void fetchSizeStreamsAnEndlessResultAndQueryTimeoutCancels() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(700);
            ResultSet rows = statement.executeQuery("SELECT * FROM generate_series(1, 1000000000000)");
            for (long expected = 1; expected <= 5000; expected++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isEqualTo(expected);
            }
            statement.setQueryTimeout(1);
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> statement.execute("SELECT pg_sleep(600)"))
                    .returns("57014", SQLException::getSQLState);
        }
    }

    @Test
    void serverPreparedStatementSurvivesASchemaChange() throws SQLException {
        try (Connection connection = connect("prepareThreshold=1");
                Connection migration = connect("");
                PreparedStatement update = connection.prepareStatement(
                        "UPDATE fares SET id = id + 1 FROM set_config('ordo.request_id', ?, true) RETURNING fares.*")) {
            execute(connection, "CREATE TABLE fares (id int); INSERT INTO fares VALUES (1)");
            update.setString(1, "first-fare");
            assertThat(readColumn(update.executeQuery(), "id")).containsExactly("2");
            execute(migration, "ALTER TABLE fares ADD price int DEFAULT 5");
            update.setString(1, "fare");
            assertThat(readColumn(update.executeQuery(), "price")).containsExactly("5");
            assertThat(query(migration, "SELECT ordo_resolve_request('fare') AS value"))
                    .containsExactly("committed");
        }
    }

    /** Runs request, whose first statement sets the request id, and returns the result of its second. */
    private static ResultSet executeRequest(PreparedStatement request, String requestId) throws SQLException {
        request.setString(1, requestId);
        request.execute();
        request.getMoreResults();
        return request.getResultSet();
    }

    @Test
    void typeLookupOfTheDriverDoesNotUseTheRequestId() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement sale = connection.prepareStatement(
                        "SELECT set_config('ordo.request_id', ?, true); INSERT INTO vouchers VALUES (?, ?) RETURNING amount")) {
            execute(
                    connection,
                    "CREATE TYPE voucher_kind AS ENUM ('gift'); CREATE TABLE vouchers (kind voucher_kind, amount int CHECK (amount > 0))");
            PGobject kind = new PGobject();
            kind.setType("voucher_kind");
            kind.setValue("gift");
            sale.setObject(2, kind);
            sale.setInt(3, 0);
            assertThatThrownBy(() -> executeRequest(sale, "voucher")).hasFieldOrPropertyWithValue("SQLState", "23514");
            sale.setInt(3, 5);
            assertThat(readColumn(executeRequest(sale, "voucher"), "amount")).containsExactly("5");
            assertThatThrownBy(() -> executeRequest(sale, "voucher")).hasFieldOrPropertyWithValue("SQLState", "OD001");
        }
    }

    @Test
    void metadataDescribesTheSchema() throws SQLException {
        try (Connection connection = connect("")) {
            execute(connection, """
                    CREATE TABLE trains (id serial PRIMARY KEY, name varchar(20) NOT NULL);
                    CREATE TABLE cars (train_id int REFERENCES trains, number int, PRIMARY KEY (train_id, number))""");
            DatabaseMetaData metadata = connection.getMetaData();
            assertThat(readColumn(metadata.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
                    .contains("cars", "trains");
            assertThat(readColumn(metadata.getColumns(null, "public", "trains", "%"), "TYPE_NAME"))
                    .containsExactly("serial", "varchar");
            assertThat(readColumn(metadata.getPrimaryKeys(null, "public", "cars"), "COLUMN_NAME"))
                    .containsExactlyInAnyOrder("train_id", "number");
            assertThat(readColumn(metadata.getImportedKeys(null, "public", "cars"), "PKTABLE_NAME"))
                    .containsExactly("trains");
            assertThat(readColumn(metadata.getIndexInfo(null, "public", "trains", true, true), "INDEX_NAME"))
                    .containsExactly("trains_pkey");
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
        }
    }

    @Test
    void pooledReadModifyWriteTransactionsLoseNoUpdate() throws Exception {
        try (HikariDataSource pool = new HikariDataSource();
                ExecutorService threads = Executors.newFixedThreadPool(8);
                Connection connection = connect("")) {
            pool.setJdbcUrl(jdbcUrl);
            pool.setMaximumPoolSize(4);
            pool.setAutoCommit(false);
            pool.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
            execute(connection, "CREATE TABLE counter (value int); INSERT INTO counter VALUES (0)");
            Callable<Boolean> increment = () -> incrementCounter(pool);
            int commitCount = 0;
            for (Future<Boolean> isCommitted : threads.invokeAll(Collections.nCopies(200, increment))) {
                commitCount += isCommitted.get() ? 1 : 0;
            }
            assertThat(commitCount).isPositive();
            assertThat(query(connection, "TABLE counter")).containsExactly(Integer.toString(commitCount));
        }
    }

    private static boolean incrementCounter(HikariDataSource pool) throws SQLException {
        try (Connection connection = pool.getConnection()) {
            int value = Integer.parseInt(query(connection, "TABLE counter").getFirst());
            execute(connection, "UPDATE counter SET value = " + (value + 1));
            connection.commit();
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("40001");
            return false;
        }
    }
}
