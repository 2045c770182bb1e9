package dev.ordo.acceptance.shop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.zaxxer.hikari.HikariDataSource;
import dev.ordo.acceptance.Jdbc;
import dev.ordo.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A shop with one connection pool. It handles errors as docs/reference/request-ids.md says, and has no other guard against a second order. */
final class Storefront implements AutoCloseable {
    static final String SCHEMA = """
            CREATE TABLE trips (id int PRIMARY KEY, sold int NOT NULL);
            INSERT INTO trips VALUES (1, 0);
            CREATE TABLE carts (id int PRIMARY KEY, is_paid boolean NOT NULL DEFAULT false);
            CREATE TABLE seats (id bigserial PRIMARY KEY, is_sold boolean NOT NULL);
            CREATE INDEX ON seats (id) WHERE NOT is_sold;
            INSERT INTO seats (is_sold) SELECT false FROM generate_series(1, 2000);
            CREATE TABLE orders (id bigserial PRIMARY KEY, cart_id int, payment_id int, seat_id bigint NOT NULL REFERENCES seats);
            CREATE INDEX ON orders (cart_id);
            CREATE FUNCTION place_order(cart int, payment int, seat bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                IF seat IS NULL THEN
                    SELECT id INTO seat FROM seats WHERE NOT is_sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
                END IF;
                UPDATE seats SET is_sold = true WHERE id = seat;
                INSERT INTO seats (is_sold) VALUES (false); -- A run of any length finds seats.
                UPDATE trips SET sold = sold + 1 WHERE id = 1;
                INSERT INTO orders (cart_id, payment_id, seat_id) VALUES (cart, payment, seat);
                RETURN seat; END $$""";

    private static final String SET_REQUEST_ID = "SELECT set_config('ordo.request_id', ?, true)";
    private static final Set<String> TRANSIENT_STATES =
            Set.of("40001", "40003", "55P03", "53000", "25006", "57P01", "57P03");
    private static final int RETRY_DELAY_MILLIS = 50;

    /** The number of times that each SQLSTATE and each resolution occurred. */
    final Multiset<String> events = ConcurrentHashMultiset.create();

    final AtomicInteger checkoutCount = new AtomicInteger();

    private final HikariDataSource pool = new HikariDataSource();
    private final Payments payments;

    @FunctionalInterface
    private interface Attempt<T> {
        T run() throws SQLException, InterruptedException;
    }

    Storefront(String name, String url, Payments payments) {
        this.payments = payments;
        pool.setPoolName(name);
        pool.setJdbcUrl(url + "&ApplicationName=" + name);
        pool.setUsername("ordo");
        pool.setPassword(TestCluster.PASSWORD);
    }

    /** Charges first, and then repeats one function call with one request id until it has committed. */
    void checkOutWithFunction(int cartId) throws SQLException, InterruptedException {
        int paymentId = payments.chargeCart(cartId);
        String requestId = createRequestId();
        try {
            executeWithRetries(SET_REQUEST_ID + "; SELECT place_order(?, ?, NULL)", requestId, cartId, paymentId);
        } catch (SQLException exception) {
            if (!"OD001".equals(exception.getSQLState())) {
                throw exception;
            }
        }
        confirmOrder(cartId, paymentId);
    }

    void createCart(int cartId) throws SQLException, InterruptedException {
        executeWithRetries("INSERT INTO carts VALUES (?) ON CONFLICT DO NOTHING", cartId);
    }

    /** Charges while it holds the locks of the cart and of a seat, unless another checkout has paid for the cart. */
    void checkOutWithLocks(int cartId, String lockMode) throws SQLException, InterruptedException {
        int paymentId = repeatUntilAnswered(() -> tryLockedCheckout(cartId, lockMode));
        if (paymentId != 0) {
            confirmOrder(cartId, paymentId);
        }
    }

    /** Returns the id of the payment, or 0 if none was due. An attempt that throws has refunded its payment. */
    private int tryLockedCheckout(int cartId, String lockMode) throws SQLException, InterruptedException {
        String requestId = createRequestId();
        int paymentId = 0;
        boolean isCommitSent = false;
        try (Connection connection = pool.getConnection()) {
            connection.setAutoCommit(false);
            Jdbc.execute(connection, SET_REQUEST_ID + ", set_config('ordo.row_locks', ?, true)", requestId, lockMode);
            if (Jdbc.execute(connection, "SELECT is_paid FROM carts WHERE id = ? FOR UPDATE", cartId)
                    .equals(List.of("f"))) {
                String seatId = Jdbc.execute(
                                connection,
                                "SELECT id FROM seats WHERE NOT is_sold ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
                        .getFirst();
                paymentId = payments.chargeCart(cartId);
                Jdbc.execute(connection, "UPDATE carts SET is_paid = true WHERE id = ?", cartId);
                Jdbc.execute(connection, "SELECT place_order(?, ?, ?)", cartId, paymentId, Long.valueOf(seatId));
                isCommitSent = true;
            }
            connection.commit();
        } catch (SQLException exception) {
            boolean isAborted = !isCommitSent || "40001".equals(exception.getSQLState()) || !isCommitted(requestId);
            if (isAborted) {
                payments.refundPayment(paymentId);
                throw exception;
            }
        }
        return paymentId;
    }

    private boolean isCommitted(String requestId) throws SQLException, InterruptedException {
        String resolution =
                executeWithRetries("SELECT ordo_resolve_request(?)", requestId).getFirst();
        events.add(resolution);
        return resolution.equals("committed");
    }

    /** The confirmation page reads the order, through any connection of the pool. */
    private void confirmOrder(int cartId, int paymentId) throws SQLException, InterruptedException {
        assertThat(executeWithRetries("SELECT payment_id FROM orders WHERE cart_id = ?", cartId))
                .as("payments in the orders of cartId=%d at %s", cartId, this)
                .containsExactly(String.valueOf(paymentId));
        checkoutCount.incrementAndGet();
    }

    private List<String> executeWithRetries(String sql, Object... parameters)
            throws SQLException, InterruptedException {
        return repeatUntilAnswered(() -> {
            try (Connection connection = pool.getConnection()) {
                return Jdbc.execute(connection, sql, parameters);
            }
        });
    }

    private <T> T repeatUntilAnswered(Attempt<T> attempt) throws SQLException, InterruptedException {
        while (true) {
            try {
                return attempt.run();
            } catch (SQLException exception) {
                String state = String.valueOf(exception.getSQLState());
                events.add(state);
                if (!state.startsWith("08")
                        && !TRANSIENT_STATES.contains(state)
                        && !(exception instanceof SQLTransientConnectionException)) {
                    throw exception;
                }
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }

    /** Returns a UUIDv7 or an opaque id, which sites store in different ways. */
    private static String createRequestId() {
        var uuid = new UUID(
                System.currentTimeMillis() << 16 | 0x7000, UUID.randomUUID().getLeastSignificantBits());
        return ThreadLocalRandom.current().nextBoolean() ? uuid.toString() : "order-" + uuid;
    }

    @Override
    public String toString() {
        return pool.getPoolName();
    }

    @Override
    public void close() {
        pool.close();
    }
}
