package dev.ordo.bench;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;

/** Creates the orders of the checkout workload: three legs, of which the first is a hot row. */
final class CheckoutRequests {
    static final int LEGS_PER_ORDER = 3;
    /** The statements of one order in the style {@code STATEMENTS}, and its COMMIT. */
    static final int ROUND_TRIP_COUNT = 5 + 2 * LEGS_PER_ORDER;

    private static final BigDecimal EXPECTED_TOTAL =
            applyDiscount(ShopDataSet.LEG_PRICE, ShopDataSet.DISCOUNT).multiply(BigDecimal.valueOf(LEGS_PER_ORDER));

    private record Order(long id, int customerId, int[] legIds) {}

    private final Run run;
    private final SiteClient client;

    CheckoutRequests(Run run, SiteClient client) {
        this.run = run;
        this.client = client;
    }

    Request createCheckout() {
        Order order = drawOrder();
        boolean isFunction = run.settings.variation().checkoutStyle() == RunSettings.CheckoutStyle.FUNCTION;
        Request.Body body = connection -> {
            BigDecimal total = isFunction
                    ? readDecimal(connection.queryWithWrites(
                            "SELECT create_order(?, ?, ?)",
                            order.id(),
                            order.customerId(),
                            connection.hasPostgresDialect() ? order.legIds() : Arrays.toString(order.legIds())))
                    : executeStatements(connection, order);
            if (total.compareTo(EXPECTED_TOTAL) != 0) {
                run.recordAnomaly("checkout returned total=%s, expected %s".formatted(total, EXPECTED_TOTAL));
            }
            return true;
        };
        return new Request(
                RequestType.CHECKOUT,
                isFunction,
                body,
                ledger -> ledger.orderIds.add(order.id()),
                () -> client.acknowledgedRowId.set(order.id()));
    }

    private Order drawOrder() {
        int rowCount = run.getKeys().dataSet.getLoadedShop().customerCount();
        int[] legIds = new int[LEGS_PER_ORDER];
        Arrays.setAll(
                legIds,
                index -> index == 0
                        ? run.getKeys().drawInventoryId()
                        : KeyChooser.drawBetween(DataSet.HOT_ROW_COUNT + 1, rowCount));
        // A database that locks rows would otherwise deadlock.
        Arrays.sort(legIds);
        return new Order(client.allocateIds(1), KeyChooser.drawBetween(1, rowCount), legIds);
    }

    /** Does what the function {@code create_order} does, and returns the total. */
    private BigDecimal executeStatements(ClientConnection connection, Order order) throws SQLException {
        BigDecimal discount =
                readDecimal(connection.query("SELECT discount FROM customers WHERE id = ?", order.customerId()));
        connection.update(
                "INSERT INTO orders (id, customer_id, reference, status) VALUES (?, ?, ?, 'paid')",
                order.id(),
                order.customerId(),
                new StringBuilder().append(order.id()).reverse().toString());
        BigDecimal total = BigDecimal.ZERO;
        for (int legId : order.legIds()) {
            BigDecimal legPrice = readDecimal(connection.queryWithWrites(
                    "UPDATE legs SET sold = sold + 1 WHERE id = ? AND sold < capacity RETURNING price", legId));
            BigDecimal price = applyDiscount(legPrice, discount);
            connection.update(
                    "INSERT INTO tickets (order_id, leg_id, passenger, price) VALUES (?, ?, 'passenger', ?)",
                    order.id(),
                    legId,
                    price);
            total = total.add(price);
        }
        connection.update(
                "INSERT INTO payments (order_id, amount, details) VALUES (?, ?, '{\"method\": \"card\"}')",
                order.id(),
                total);
        connection.update("UPDATE customers SET points = points + 1 WHERE id = ?", order.customerId());
        return total;
    }

    private BigDecimal readDecimal(ResultSet row) throws SQLException {
        try (row) {
            if (row.next()) {
                return row.getBigDecimal(1);
            }
            run.recordAnomaly("a statement of checkout returned 0 rows, expected 1");
            return BigDecimal.ZERO;
        }
    }

    private static BigDecimal applyDiscount(BigDecimal price, BigDecimal discount) {
        return price.multiply(BigDecimal.ONE.subtract(discount));
    }
}
