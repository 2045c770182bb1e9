package dev.ordo.bench;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the checkout and opening workloads, whose size the table {@code bench_shop} records.
 *
 * @param customerCount also the number of rows of {@code legs}
 */
public record ShopDataSet(int customerCount, int trainCount) {
    static final int SEATS_PER_TRAIN = 650;
    static final int LEGS_PER_TRAIN = 8;
    /** Each route has one train on sale at a time. */
    static final int ROUTE_COUNT = 300;

    static final BigDecimal LEG_PRICE = new BigDecimal("20.00");
    static final BigDecimal DISCOUNT = new BigDecimal("0.10");

    public ShopDataSet {
        if (customerCount <= DataSet.HOT_ROW_COUNT || trainCount < ROUTE_COUNT) {
            throw new IllegalArgumentException("customerCount=%d must exceed %d, and trainCount=%d must be at least %d"
                    .formatted(customerCount, DataSet.HOT_ROW_COUNT, trainCount, ROUTE_COUNT));
        }
    }

    /** Returns null unless the shop is completely loaded. */
    static @Nullable ShopDataSet read(Connection connection) throws SQLException {
        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT customer_count, train_count FROM bench_shop")) {
            return row.next() ? new ShopDataSet(row.getInt(1), row.getInt(2)) : null;
        } catch (SQLException exception) {
            if (DataSet.isUndefinedTable(exception)) {
                return null;
            }
            throw exception;
        }
    }

    /** In PostgreSQL's dialect, one element holds all statements, so that they are one transaction. */
    static List<String> listSchemaStatements(Endpoint endpoint) throws IOException {
        return endpoint.isPostgresProtocol()
                ? List.of(readResource("shop.sql"))
                : Splitter.on("\n\n").splitToList(readResource("shop-mariadb.sql"));
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(ShopDataSet.class, name), StandardCharsets.UTF_8);
    }

    /** Returns the tables that have initial rows. {@code bench_shop} is last, so that its row marks a complete load. */
    List<TableRows> listTables() {
        return List.of(
                new TableRows("customers", customerCount, index ->
                        new Object[] {index + 1, (index + 1) + "@example.org", 0, DISCOUNT}),
                new TableRows(
                        "legs", customerCount, index -> new Object[] {index + 1, 100_000_000, 0, LEG_PRICE, null}),
                new TableRows("trains", trainCount, index -> new Object[] {index + 1, 0}),
                new TableRows("train_seats", (long) trainCount * SEATS_PER_TRAIN, index ->
                        new Object[] {1 + index / SEATS_PER_TRAIN, 1 + index % SEATS_PER_TRAIN, 0}),
                new TableRows("bench_shop", 1, _ -> new Object[] {customerCount, trainCount}));
    }
}
