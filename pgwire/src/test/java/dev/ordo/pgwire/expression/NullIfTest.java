package dev.ordo.pgwire.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NullIfTest extends ServerFixture {
    @Test
    void createTableAsStoresValuesOfItsColumnType() throws IOException {
        client.queryRows("CREATE TABLE days AS SELECT nullif(date '2024-01-31', now()) AS day");
        assertThat(client.queryRows("SELECT day FROM days")).containsExactly("2024-01-31");
    }

    @Test
    void viewKeepsTheTypeOfTheFirstArgument() throws IOException {
        assertThat(client.queryRows("CREATE VIEW days AS SELECT nullif(date '2024-01-31', now()); TABLE days"))
                .containsExactly("2024-01-31");
    }

    @Test
    void viewIsUnchangedWhenItsDefinitionIsCreatedAgain() throws IOException {
        client.queryRows("CREATE VIEW days AS SELECT nullif(date '2024-01-31', now()) AS day");
        List<String> definition = client.queryRows("SELECT pg_get_viewdef('days')");
        client.queryRows("CREATE OR REPLACE VIEW days AS " + definition.getFirst());
        assertThat(client.queryRows("SELECT pg_get_viewdef('days')")).isEqualTo(definition);
    }

    @Test
    void resultKeepsALocalTimeThatTheTimeZoneSkips() throws IOException {
        client.queryRows("""
                SET TIME ZONE 'Europe/Berlin';
                CREATE TABLE trips AS SELECT timestamp '2024-03-31 02:30' AS starts_at;
                CREATE VIEW starts AS SELECT nullif(starts_at, now()) FROM trips""");
        assertThat(client.queryRows("SELECT nullif(starts_at + interval '0', now()) FROM trips"))
                .containsExactly("2024-03-31 02:30:00");
        List<String> rows = client.queryRows("TABLE starts");
        assertThat(rows).containsExactly("2024-03-31 02:30:00");
    }

    /** In index and clause, # stands for nullif(day, taken_at). */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (#)                         | WHERE # = '2024-02-01 08:00'           | 2
            (#)                         | WHERE # = timestamp '2024-02-01'       | 2
            (#)                         | WHERE # > timestamptz '2024-02-01 12:00' | 3
            (#)                         | WHERE date '2024-02-01' < #            | 3
            (#)                         | WHERE # IS NULL                        | 1
            (#)                         | ORDER BY # LIMIT 1                     | 2
            ((#::date))                 | WHERE #::date = '2024-02-02'           | 3
            (id) WHERE # IS NULL        | WHERE # IS NULL                        | 1
            (id) WHERE # > '2024-02-01' | WHERE # >= '2024-02-02'                | 3
            """)
    void queryMatchesTheIndexOnItsExpression(String index, String clause, String expectedId) throws IOException {
        client.queryRows("""
                CREATE TABLE readings (id int, day date, taken_at timestamp);
                CREATE INDEX readings_index ON readings %s;
                INSERT INTO readings VALUES
                    (1, '2024-01-31', '2024-01-31'), (2, '2024-02-01', '2024-02-01 08:00'), (3, '2024-02-02', null)""".formatted(index.replace("#", "nullif(day, taken_at)")));
        String query = "SELECT id FROM readings " + clause.replace("#", "nullif(day, taken_at)");
        assertThat(client.queryRows(query)).containsExactly(expectedId);
        assertThat(client.queryRows("EXPLAIN " + query)).anyMatch(line -> line.contains("using readings_index"));
    }

    @Test
    void functionSeesTheTypeOfTheFirstArgument() throws IOException {
        List<String> rows = client.queryRows("""
                CREATE FUNCTION format_day(day date) RETURNS text RETURN nullif(day, localtimestamp)::text;
                SELECT format_day('2024-01-31')""");
        assertThat(rows).containsExactly("2024-01-31");
    }

    @Test
    void functionIgnoresTheOffsetInTheDateOfALiteral() throws IOException {
        List<String> rows = client.queryRows("""
                CREATE FUNCTION get_day() RETURNS date LANGUAGE sql AS $$SELECT date('2020-01-02 23:00-11')$$;
                SET TIME ZONE 'UTC'; SELECT get_day()""");
        assertThat(rows).containsExactly("2020-01-02");
    }

    @Test
    void defaultSeesTheTypeOfTheFirstArgument() throws IOException {
        List<String> rows = client.queryRows("""
                CREATE TABLE days (label text DEFAULT nullif(date '2024-01-31', localtimestamp)::text);
                INSERT INTO days DEFAULT VALUES RETURNING label""");
        assertThat(rows).containsExactly("2024-01-31");
    }
}
