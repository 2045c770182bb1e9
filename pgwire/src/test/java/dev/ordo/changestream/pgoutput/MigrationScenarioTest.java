package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The migrations of {@code change-stream/migrations.sql}, which have corrupted or stopped subscribers. Each paragraph there has one
 * transaction per line, after a comment with the first three components of its {@link Scenario}.
 */
@Timeout(120)
class MigrationScenarioTest {
    private static final String CLASS_NAME = "dev.ordo.changestream.pgoutput.MigrationScenarioTest";
    private static final String SCHEMA = """
            DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, sold int NOT NULL);
            CREATE TABLE progress (id int PRIMARY KEY)""";
    private static final String FIRST_ROW = "INSERT INTO seats VALUES (1, 0)";

    /** Makes PostgreSQL send a table without a primary key as Ordo does, with the full replica identity. */
    private static final String IDENTITY_TRIGGER = """
            CREATE FUNCTION set_identities() RETURNS event_trigger LANGUAGE plpgsql SET session_replication_role = replica AS $$
            DECLARE item record; BEGIN
                FOR item IN SELECT oid::regclass AS name, relreplident, obj_description(oid) IS NOT NULL AS is_implicit,
                        EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary) AS has_key
                    FROM pg_class c WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace LOOP
                    IF NOT item.has_key AND item.relreplident = 'd' THEN
                        EXECUTE format('ALTER TABLE %1$s REPLICA IDENTITY FULL; COMMENT ON TABLE %1$s IS ''implicit''', item.name);
                    ELSIF item.has_key AND item.is_implicit AND current_query() NOT LIKE '%REPLICA IDENTITY FULL%' THEN
                        EXECUTE format('ALTER TABLE %1$s REPLICA IDENTITY DEFAULT; COMMENT ON TABLE %1$s IS NULL', item.name);
                    ELSIF item.has_key THEN
                        EXECUTE format('COMMENT ON TABLE %s IS NULL', item.name);
                    END IF;
                END LOOP;
            END $$;
            CREATE EVENT TRIGGER set_identities ON ddl_command_end EXECUTE FUNCTION set_identities()""";

    /**
     * @param name the case that {@code journal/bugs} refers to
     * @param publicationNames those whose streams are compared, or "-" if PostgreSQL 15 refuses the transactions
     * @param newCopyCount how often an error makes the subscriber copy the tables again, or "-" if the transactions change publications
     *     or roll back to a savepoint
     */
    record Scenario(String name, String publicationNames, String newCopyCount, List<String> transactions) {}

    private static Stream<Scenario> listScenarios() throws IOException {
        String text = Resources.toString(Resources.getResource("change-stream/migrations.sql"), StandardCharsets.UTF_8);
        return Splitter.on("\n\n").splitToStream(text).map(paragraph -> {
            List<String> lines = paragraph.lines().toList();
            List<String> header = Splitter.on(' ').splitToList(lines.getFirst());
            return new Scenario(header.get(1), header.get(2), header.get(3), lines.subList(1, lines.size()));
        });
    }

    static Stream<Scenario> listComparisonScenarios() throws IOException {
        return listScenarios().filter(scenario -> !scenario.publicationNames().equals("-"));
    }

    static Stream<Scenario> listSubscriberScenarios() throws IOException {
        return listScenarios().filter(scenario -> !scenario.newCopyCount().equals("-"));
    }

    @Nested
    class Comparison extends StreamComparisonFixture {
        @ParameterizedTest
        @MethodSource(CLASS_NAME + "#listComparisonScenarios")
        void streamEqualsThatOfPostgres(Scenario scenario) throws Exception {
            try (Statement statement = postgres.createStatement()) {
                statement.execute(IDENTITY_TRIGGER);
            }
            commitAtBoth(List.of(
                    SCHEMA,
                    FIRST_ROW,
                    "CREATE PUBLICATION sales FOR ALL TABLES; CREATE PUBLICATION progress FOR TABLE progress",
                    "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')"));
            commitAtBoth(scenario.transactions());
            commitAtBoth(List.of("INSERT INTO progress VALUES (1)"));

            String publicationNames = scenario.publicationNames() + ",progress";
            assertThat(readOrdoStream("slot", publicationNames))
                    .as("%s", scenario)
                    .containsExactlyElementsOf(readPostgresStream("slot", publicationNames));
        }

        private void commitAtBoth(List<String> transactions) throws IOException {
            for (String text : transactions) {
                assertThat(runAtBoth(text))
                        .as("%s: %s", text, client.lastReport)
                        .isTrue();
            }
        }
    }

    @Nested
    class Subscriber extends SubscriberFixture {
        @ParameterizedTest
        @MethodSource(CLASS_NAME + "#listSubscriberScenarios")
        void subscriberIsNeverSilentlyWrong(Scenario scenario) throws Exception {
            startSubscriber(SCHEMA);
            client.queryRows(FIRST_ROW);
            for (String text : scenario.transactions()) {
                client.queryRows(text);
                followMigration(Splitter.on(';').trimResults().splitToList(text));
            }
            assertThat(subscriptionCount - 1)
                    .as("%s", scenario)
                    .isLessThanOrEqualTo(Integer.parseInt(scenario.newCopyCount()));
        }
    }
}
