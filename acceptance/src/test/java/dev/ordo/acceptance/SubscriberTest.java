package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A PostgreSQL server subscribes to a cluster, and must come to hold the same rows. */
@Timeout(240)
class SubscriberTest {
    private static final String SCHEMA = """
            CREATE TYPE class AS ENUM ('first', 'second');
            CREATE TABLE trips (id int PRIMARY KEY, code int UNIQUE, sold int NOT NULL DEFAULT 0 CHECK (sold < 1000000),
                doubled int GENERATED ALWAYS AS (code * 2) STORED);
            CREATE TABLE tickets (id numeric PRIMARY KEY, trip int REFERENCES trips ON DELETE CASCADE, classes class[],
                sold_at timestamptz DEFAULT now(), details jsonb, image bytea);
            CREATE TABLE events (name text, class class)""";

    @Test
    void copiesUnderLoadAndFollowsChangesAtAnotherSite() throws Exception {
        try (var sites = TestCluster.start(3);
                Connection client = sites.connect(2);
                Connection subscriber = PostgresServer.connectToNewDatabase()) {
            Jdbc.execute(subscriber, SCHEMA);
            Jdbc.execute(client, SCHEMA);
            Jdbc.execute(client, "SET TimeZone = 'UTC'; ALTER TABLE trips ALTER sold SET (escrow = true)");
            Jdbc.execute(client, "INSERT INTO trips SELECT n, n FROM generate_series(1, 12000) n");
            Jdbc.execute(client, """
                    CREATE FUNCTION log_refund() RETURNS trigger LANGUAGE plpgsql
                        AS $$ BEGIN INSERT INTO events VALUES ('refund ' || old.id); RETURN old; END $$;
                    CREATE TRIGGER log_refund AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION log_refund()""");
            Jdbc.execute(client, "CREATE PUBLICATION everything FOR ALL TABLES");
            var isStopped = new AtomicBoolean();
            try (var executor = Executors.newCachedThreadPool()) {
                var sellers = Stream.of(2, 3, 3)
                        .map(site -> executor.submit(() -> sellSeats(sites, site, isStopped)))
                        .toList();
                try {
                    Jdbc.execute(
                            subscriber,
                            "CREATE SUBSCRIPTION copy CONNECTION 'host=127.0.0.1,127.0.0.1 port=%d,%d dbname=ordo user=ordo password=%s' PUBLICATION everything"
                                    .formatted(sites.getPort(1), sites.getPort(3), TestCluster.PASSWORD));
                    waitForResult(subscriber, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", List.of("r"));
                } finally {
                    isStopped.set(true);
                }
                for (var seller : sellers) {
                    assertThat(seller.get()).isPositive();
                }
            }
            assertThat(Jdbc.execute(client, "SELECT value > 0 FROM ordo_statistics WHERE name = 'replayed'"))
                    .containsExactly("t");
            waitForEqualRows(client, subscriber);

            sites.getCluster().stopSite(1);
            for (String sql : List.of(
                    "INSERT INTO tickets SELECT n + 0.50, n, '{first,NULL}', now(), '{\"a\": \"ü\"}', '\\x00ff' FROM generate_series(1, 9) n",
                    "DELETE FROM trips WHERE id = 9; UPDATE tickets SET id = -id WHERE trip = 2",
                    // In key order, these writes would violate the subscriber's unique index.
                    "UPDATE trips SET id = -id WHERE id > 100",
                    "INSERT INTO events VALUES ('twin', 'first'), ('twin', 'first'), (NULL, 'second')",
                    "UPDATE events SET class = NULL WHERE name = 'twin'; DELETE FROM events WHERE name IS NULL")) {
                Jdbc.execute(client, sql);
            }
            waitForEqualRows(client, subscriber);

            for (Connection connection : List.of(subscriber, client)) {
                Jdbc.execute(
                        connection,
                        "ALTER TABLE events ADD rank float8; ALTER TABLE tickets ALTER classes TYPE text[]");
            }
            Jdbc.execute(client, "UPDATE events SET rank = random() WHERE name = 'twin'");
            Jdbc.execute(client, "DELETE FROM tickets");
            Jdbc.execute(client, "TRUNCATE trips CASCADE; INSERT INTO trips VALUES (1, 1)");
            waitForEqualRows(client, subscriber);
            Jdbc.execute(subscriber, "DROP SUBSCRIPTION copy");
            waitForResult(client, "SELECT slot_name FROM pg_replication_slots", List.of());
        }
    }

    private static int sellSeats(TestCluster sites, int site, AtomicBoolean isStopped)
            throws SQLException, IOException {
        int saleCount = 0;
        try (Connection connection = sites.connect(site, "seller-" + site)) {
            for (; !isStopped.get() || saleCount < 50; saleCount++) {
                Jdbc.execute(
                        connection,
                        "UPDATE trips SET sold = sold + 1 WHERE id = 1 RETURNING sold; INSERT INTO events VALUES ('sale')");
            }
        }
        return saleCount;
    }

    private static void waitForEqualRows(Connection client, Connection subscriber)
            throws SQLException, InterruptedException {
        for (String table : List.of("trips", "tickets", "events")) {
            String sql = "SELECT count(*) || ' ' || md5(string_agg(t::text, '' ORDER BY t::text)) FROM " + table + " t";
            waitForResult(subscriber, sql, Jdbc.execute(client, sql));
        }
    }

    private static void waitForResult(Connection connection, String sql, List<String> expected)
            throws SQLException, InterruptedException {
        for (int attempt = 0; attempt < 1200 && !Jdbc.execute(connection, sql).equals(expected); attempt++) {
            Thread.sleep(50);
        }
        assertThat(Jdbc.execute(connection, sql)).as(sql).isEqualTo(expected);
    }
}
