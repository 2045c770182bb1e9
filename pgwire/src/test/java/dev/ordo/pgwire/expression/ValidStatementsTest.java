package dev.ordo.pgwire.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Valid statements that must not end in an internal error. */
class ValidStatementsTest extends ServerFixture {
    @Test
    void shortQueryHoldsLargeValuesBelowAnotherOperator() throws IOException {
        client.queryRows("CREATE TABLE notes (id int PRIMARY KEY, trip int, body text)");
        client.queryRows("INSERT INTO notes SELECT g, g % 5, repeat(md5(g::text), 200) FROM generate_series(1, 200) g");
        for (int runIndex = 0; runIndex < 3; runIndex++) {
            assertThat(
                            client.queryRows(
                                    "SELECT count(*) FROM (SELECT DISTINCT trip FROM notes WHERE body IN (SELECT body FROM notes WHERE trip > 0)) s"))
                    .containsExactly("4");
            assertThat(
                            client.queryRows(
                                    "SELECT length(max(previous)) FROM (SELECT trip, lag(body) OVER (ORDER BY id) AS previous FROM notes) s GROUP BY trip"))
                    .hasSize(5)
                    .containsOnly("6400");
        }
    }

    @Test
    void exclusionConstraintComparesNetworks() throws IOException {
        client.queryRows("CREATE TABLE networks (block cidr, EXCLUDE USING gist (block WITH &&))");
        client.queryRows("INSERT INTO networks VALUES ('10.0.0.0/8'), ('11.1.0.0/16'), ('::/0')");
        assertThat(client.query("INSERT INTO networks VALUES ('10.1.0.0/16')")).contains("E:23P01");
        assertThat(client.query("INSERT INTO networks VALUES ('11.0.0.0/8')")).contains("E:23P01");
    }
}
