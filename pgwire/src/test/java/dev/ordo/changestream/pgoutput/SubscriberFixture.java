package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.sql.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;

/** Adds a PostgreSQL subscriber of all tables, whose operator runs the DDL of each migration as late as possible. */
abstract class SubscriberFixture extends ServerFixture {
    private Connection subscriber;

    /** The DDL that the subscriber has not run yet. */
    private String pendingDdl;

    private int lastProgressId;
    int subscriptionCount;

    /** Runs schema, which must create the table {@code progress}, at both servers, and subscribes. */
    final void startSubscriber(String schema) throws Exception {
        subscriber = PostgresServer.connectToNewDatabase();
        client.queryRows(schema + "; CREATE PUBLICATION everything FOR ALL TABLES");
        runAtSubscriber(schema);
        createSubscription();
    }

    /** Asserts that the subscriber has the publisher's rows after the committed statements. It copies them again if an error remains. */
    final void followMigration(List<String> statements) throws Exception {
        pendingDdl = statements.stream()
                .filter(MigrationGenerator::isSchemaChange)
                .map(statement -> statement.replace("ORDER BY id", "WITH NO DATA"))
                .collect(Collectors.joining(";"));
        if (!tryFollowMigration()) {
            dropSubscription();
            runAtSubscriber("TRUNCATE "
                    + String.join(", ", runAtSubscriber("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
                    + ";" + pendingDdl);
            createSubscription();
        }
        for (String table : client.queryRows("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
            String query = "SELECT t::text FROM %s t".formatted(table);
            assertThat(runAtSubscriber(query))
                    .as("table=%s after %s", table, statements)
                    .containsExactlyInAnyOrderElementsOf(client.queryRows(query));
        }
    }

    @AfterEach
    final void closeSubscriber() throws Exception {
        if (subscriber != null) {
            try (Connection _ = subscriber) {
                dropSubscription();
            }
        }
    }

    /** Returns false if the operator is left with an error. */
    private boolean tryFollowMigration() throws Exception {
        String ddl = pendingDdl;
        String error = awaitProgress();
        if (error != null && error.contains("so copy them")) {
            return false;
        }
        try {
            runAtSubscriber(ddl);
            pendingDdl = "";
        } catch (SQLException _) {
            return false;
        }
        if (error != null) {
            Matcher resumption = TestConsumer.RESUME_STATEMENT.matcher(error);
            if (resumption.find()) {
                client.queryRows(resumption.group());
            }
            runAtSubscriber("ALTER SUBSCRIPTION copy ENABLE");
        }
        if (ddl.contains("CREATE TABLE")) {
            runAtSubscriber("ALTER SUBSCRIPTION copy REFRESH PUBLICATION");
        }
        return awaitProgress() == null;
    }

    /** Returns null once the subscriber has applied all commits and copied all tables, or its log if an error has disabled it. */
    private String awaitProgress() throws Exception {
        String query = """
                SELECT CASE WHEN NOT subenabled THEN 'disabled'
                            WHEN EXISTS (SELECT FROM progress WHERE id > %d)
                                AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r') THEN 'current'
                            ELSE 'lagging' END
                FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database()""".formatted(lastProgressId);
        while (true) {
            // Each commit also wakes the subscriber, which then advances its copies.
            client.queryRows("INSERT INTO progress VALUES (%d)".formatted(++lastProgressId));
            Thread.sleep(20);
            String state = runAtSubscriber(query).getFirst();
            if (!state.equals("lagging")) {
                String log = PostgresServer.takeLog();
                return state.equals("current") ? null : log;
            }
        }
    }

    private void createSubscription() throws Exception {
        runAtSubscriber("""
                CREATE SUBSCRIPTION copy CONNECTION 'host=127.0.0.1 port=%d dbname=ordo user=ordo password=%s'
                PUBLICATION everything WITH (disable_on_error, slot_name = copy%d)""".formatted(server.server.getAddress().getPort(), TestServer.PASSWORD, ++subscriptionCount));
        assertThat(awaitProgress()).isNull();
    }

    private void dropSubscription() throws SQLException {
        runAtSubscriber("DROP SUBSCRIPTION IF EXISTS copy");
    }

    private List<String> runAtSubscriber(String text) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = subscriber.createStatement()) {
            if (statement.execute(text)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.add(rows.getString(1));
                }
            }
        }
        return values;
    }
}
