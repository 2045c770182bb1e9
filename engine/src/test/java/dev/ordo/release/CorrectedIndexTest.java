package dev.ordo.release;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The finalization of cluster version 6 rebuilds the indexes whose keys may differ from the present results. */
class CorrectedIndexTest {
    private static final String LIST_PROBLEMS = "SELECT object_name, problem FROM ordo_outdated_definitions";

    private final VirtualCluster cluster = new VirtualCluster(1, 5);
    private final TestClient client = cluster.connect(1);

    private void finalizeAndRebuild() {
        cluster.finalizeUpgrade();
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
            cluster.runFor(Duration.ofMillis(100));
            return client.run(LIST_PROBLEMS + " WHERE problem = 'outdated index'")
                    .isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            to_char(t, 'Y,' || 'YYY');                                     true
            to_char(t + interval '1 day', code);                           true
            to_char(t, E'Y\\x2cYYY');                                      true
            (t AT /* local */ TIME ZONE code)::text;                       true
            timezone('M' || 'SK', t)::text;                                true
            date_trunc('day', greatest(t, t), code)::text;                 true
            make_timestamptz(2013, 1, 1, 0, 0, 0, code)::text;             true
            (t - '2013-06-01 10:00 MSK'::timestamptz)::text;               true
            substring(code FROM code);                                     true
            to_char(length(code) / 3.0::float8, 'FM990');                  false
            to_char(sqrt(length(code)), '990.00');                         false
            to_char(length(code), 'FM0000');                               false
            to_char(t AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.MS');     false
            date_trunc('day', t, 'Europe/Zurich')::text;                   false
            substring(code, length(code) - 3);                             false
            substring(code FROM length(code) FOR length(code));            false
            regexp_replace(code, '[^0-9]+', '', 'g');                      false
            nullif(lower(code), '');                                       false
            """)
    void indexIsEmptiedOnlyIfItsQuotedBodyMayHaveChanged(String expression, boolean isOutdated) {
        client.run(
                "CREATE FUNCTION get_key(t timestamptz, code text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT %s; $$"
                        .formatted(expression));
        client.run("CREATE TABLE trips (t timestamptz, code text)");
        client.run("CREATE INDEX by_key ON trips (get_key(t, code))");
        List<String> expected = isOutdated ? List.of("by_key,outdated index") : List.of();
        assertThat(client.run(LIST_PROBLEMS)).isEqualTo(expected);
        cluster.finalizeUpgrade();
        assertThat(client.run(LIST_PROBLEMS)).isEqualTo(expected);
    }

    @Test
    void partitionKeyWithToCharOfAFloatKeepsItsValues() {
        client.run("CREATE FUNCTION get_band(delay float8) RETURNS text IMMUTABLE RETURN to_char(delay, 'FM990')");
        client.run("CREATE TABLE trips (delay float8) PARTITION BY LIST (get_band(delay))");
        client.run("CREATE TABLE punctual_trips PARTITION OF trips FOR VALUES IN ('0')");
        client.run("INSERT INTO trips VALUES (-0.2)");
        cluster.finalizeUpgrade();
        assertThat(client.run("SELECT count(*) FROM trips WHERE get_band(delay) = get_band(-0.2)"))
                .containsExactly("1");
    }

    private void createOutdatedExclusion(String deferral) {
        client.run("CREATE FUNCTION unaccent(text) RETURNS text IMMUTABLE RETURN translate($1, 'é', 'e')");
        client.run("CREATE FUNCTION fold_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'");
        client.run("""
                CREATE TABLE stays (id int PRIMARY KEY, room text, nights int4range,
                    EXCLUDE USING gist (fold_name(room) WITH =, nights WITH &&) %s)""".formatted(deferral));
        client.run(
                "INSERT INTO stays VALUES (1, 'é', '[1,5)'), (2, 'é', '[5,9)'), (3, 'b', '[1,5)'), (4, NULL, '[1,5)')");
        cluster.finalizeUpgrade();
        assertThat(client.run(LIST_PROBLEMS)).singleElement().asString().endsWith("outdated index");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                            | INSERT INTO stays VALUES (5, 'e', '[2,3)')
            ``                            | INSERT INTO stays VALUES (5, 'c', '[1,5)'), (6, 'e', '[9,12)'), (7, 'b', '[4,6)')
            ``                            | UPDATE stays SET room = 'e' WHERE id = 3
            DEFERRABLE                    | UPDATE stays SET nights = '[4,9)' WHERE id = 2
            DEFERRABLE INITIALLY DEFERRED | INSERT INTO stays VALUES (5, 'e', '[2,7)')
            """)
    void outdatedExclusionConstraintRefusesAnOverlap(String deferral, String statement) {
        createOutdatedExclusion(deferral);

        assertThat(catchError(() -> client.run(statement)).code()).isEqualTo("23P01");
    }

    @Test
    void outdatedExclusionConstraintIsAnArbiter() {
        createOutdatedExclusion("");

        assertThat(
                        client.run(
                                "INSERT INTO stays VALUES (5, 'e', '[2,7)'), (6, 'e', '[9,12)') ON CONFLICT DO NOTHING RETURNING id"))
                .containsExactly("6");
    }

    @Test
    void outdatedExclusionConstraintAllowsATemporaryOverlap() {
        createOutdatedExclusion("DEFERRABLE");

        client.run("UPDATE stays SET nights = int4range(lower(nights) + 2, upper(nights) + 2)");
        client.run("INSERT INTO stays VALUES (5, 'e', '[1,3)')");
        assertThat(catchError(() -> client.run("INSERT INTO stays VALUES (6, 'e', '[10,12)')"))
                        .code())
                .isEqualTo("23P01");
    }

    @Test
    void indexOnACastToIntervalIgnoresTheStyle() {
        client.run("CREATE TABLE delays (duration text)");
        client.searchPath = List.of();
        client.run("CREATE UNIQUE INDEX by_duration ON public.delays ((duration::interval))");
        client.searchPath = List.of("public");
        String insertion = "INSERT INTO delays VALUES ('-1 2:00:00')";
        client.intervalStyle = IntervalStyle.SQL_STANDARD;
        client.run(insertion);

        finalizeAndRebuild();
        assertThat(client.run(LIST_PROBLEMS)).containsExactly("by_duration,unused index");
        for (IntervalStyle style : List.of(IntervalStyle.POSTGRES, IntervalStyle.SQL_STANDARD)) {
            client.intervalStyle = style;
            assertThat(client.run(
                            "SELECT count(*) FROM delays WHERE duration::interval = '-1 2:00:00'::text::interval"))
                    .containsExactly("1");
            assertThat(catchError(() -> client.run(insertion)).code()).isEqualTo("23505");
        }
    }
}
