package dev.ordo.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.acceptance.Jdbc;
import dev.ordo.cli.cluster.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Sells the seats of two trips at all sites at once, and records which sales were acknowledged and which refused. */
final class SalesLoad implements AutoCloseable {
    static final List<String> SCHEMA = List.of(
            "CREATE TYPE fare AS ENUM ('full', 'reduced')",
            "CREATE TABLE trips (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0 CHECK (sold >= 0))",
            "INSERT INTO trips VALUES (0), (1)",
            """
            CREATE TABLE sales (id bigint PRIMARY KEY, number bigserial UNIQUE, trip_id int REFERENCES trips, seat int,
              buyer text, kind fare DEFAULT 'full', sold_at timestamptz DEFAULT now(), UNIQUE (trip_id, seat))""",
            "CREATE INDEX ON sales (lower(buyer))",
            "CREATE VIEW totals AS SELECT t.*, (SELECT count(*) FROM sales WHERE trip_id = t.id) AS sale_count FROM trips t",
            """
            CREATE FUNCTION sell_seat(sale_id bigint, trip int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE next_seat int;
            BEGIN
              UPDATE trips SET sold = sold + 1 WHERE id = trip RETURNING sold INTO next_seat;
              INSERT INTO sales (id, trip_id, seat, buyer) VALUES (sale_id, trip, next_seat, 'Buyer ' || sale_id);
              RETURN next_seat;
            END $$""");

    private static final int CLIENTS_PER_SITE = 3;
    private static final int SALES_PER_PHASE = 100;
    private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(2);

    /** Conflicts, unknown outcomes, lost connections, and the refusals of a site that starts or stops. */
    private static final Pattern EXPECTED_SQLSTATE = Pattern.compile("(40|08|57|53)...|25006");

    private final MixedCluster cluster;
    private final ExecutorService clients = Executors.newCachedThreadPool();
    private final AtomicLong lastSaleId = new AtomicLong();
    private final Map<Long, String> acknowledgedSeatsById = new ConcurrentHashMap<>();
    private final Set<Long> refusedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> unexpectedErrors = ConcurrentHashMap.newKeySet();
    private final Multiset<Integer> saleCountsBySite = ConcurrentHashMultiset.create();
    private volatile boolean isStopped;

    /** Creates the schema, and starts the clients. */
    SalesLoad(MixedCluster cluster) throws SQLException {
        this.cluster = cluster;
        for (String statement : SCHEMA) {
            cluster.execute(1, statement);
        }
        for (int site : MixedCluster.SITE_IDS) {
            for (int index = 0; index < CLIENTS_PER_SITE; index++) {
                clients.execute(() -> runClient(site));
            }
        }
    }

    private void runClient(int site) {
        while (!isStopped) {
            try (Connection connection = cluster.connect(site)) {
                while (!isStopped) {
                    sellSeat(connection, site);
                }
            } catch (SQLException e) {
                if (!EXPECTED_SQLSTATE.matcher(String.valueOf(e.getSQLState())).matches()) {
                    unexpectedErrors.add(e.getSQLState() + " " + e.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        }
    }

    /** Most sales are single statements, whose seats come from replay. In the others, replay must keep the seat that the client has seen. */
    private void sellSeat(Connection connection, int site) throws SQLException {
        long saleId = lastSaleId.incrementAndGet();
        boolean isSingleStatement = saleId % 5 != 0;
        connection.setAutoCommit(isSingleStatement);
        try {
            String seat = Jdbc.execute(connection, "SELECT sell_seat(?, ?)", saleId, (int) (saleId % 2))
                    .getFirst();
            connection.setAutoCommit(true);
            acknowledgedSeatsById.put(saleId, seat);
            saleCountsBySite.add(site);
        } catch (SQLException e) {
            if (!"40001".equals(e.getSQLState())) {
                throw e;
            }
            refusedIds.add(saleId);
            if (!isSingleStatement) {
                connection.rollback();
            }
        }
    }

    /** Returns when each site has acknowledged further sales. */
    void waitForSales() throws IOException, InterruptedException {
        saleCountsBySite.clear();
        assertThat(Polling.waitUntil(
                        PHASE_TIMEOUT,
                        () -> MixedCluster.SITE_IDS.stream()
                                .allMatch(site -> saleCountsBySite.count(site) >= SALES_PER_PHASE)))
                .as("saleCountsBySite=%s, unexpectedErrors=%s", saleCountsBySite, unexpectedErrors)
                .isTrue();
    }

    /** Stops the load. Fails unless each site of target has every acknowledged sale with its seat, and no refused one. */
    void checkSales(MixedCluster target) throws SQLException, IOException {
        close();
        assertThat(unexpectedErrors).isEmpty();
        assertThat(refusedIds).as("the sales that met a conflict").isNotEmpty();
        for (int site : MixedCluster.SITE_IDS) {
            target.execute(
                    site, "UPDATE trips SET sold = sold"); // Once it has committed, the site has applied all sales.
            Map<Long, String> seatsById = target.execute(site, "SELECT id || ' ' || seat FROM sales").stream()
                    .map(Splitter.on(' ')::splitToList)
                    .collect(Collectors.toMap(fields -> Long.valueOf(fields.getFirst()), List::getLast));
            assertThat(Sets.difference(acknowledgedSeatsById.entrySet(), seatsById.entrySet()))
                    .isEmpty();
            assertThat(Sets.intersection(refusedIds, seatsById.keySet())).isEmpty();
            assertThat(target.execute(site, "SELECT id FROM totals WHERE sold = sale_count"))
                    .hasSize(2);
            assertThat(
                            target.execute(
                                    site,
                                    "SELECT s.id FROM sales s WHERE (SELECT id FROM sales WHERE lower(buyer) = 'buyer ' || s.id) IS DISTINCT FROM s.id"))
                    .isEmpty();
        }
        target.checkNoDivergence();
        System.out.printf(
                "acknowledgedCount=%d, refusedCount=%d, attemptCount=%d%n",
                acknowledgedSeatsById.size(), refusedIds.size(), lastSaleId.get());
    }

    @Override
    public void close() {
        isStopped = true;
        clients.close();
    }
}
