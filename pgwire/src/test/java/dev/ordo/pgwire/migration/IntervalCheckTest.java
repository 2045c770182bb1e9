package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new CHECK that casts text to interval holds for a concurrent row. '-1 2:00:00' is -26 hours in sql_standard, and else -22. */
class IntervalCheckTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            postgres     | delay::interval < interval '-24 hours'
            sql_standard | delay::interval > interval '-24 hours'
            sql_standard | (ARRAY[delay]::interval[])[1] > interval '-24 hours'
            """)
    void violatingRowAbortsTheMigration(String style, String condition) throws IOException {
        client.queryRows("CREATE TABLE trains (id int PRIMARY KEY, delay text); INSERT INTO trains VALUES (0, NULL)");
        client.queryRows("SET IntervalStyle = " + style);
        otherClient.queryRows("SET IntervalStyle = " + style);
        client.queryRows(
                "BEGIN; ALTER TABLE trains ADD CHECK (%s); SET IntervalStyle = sql_standard".formatted(condition));
        otherClient.queryRows("INSERT INTO trains VALUES (1, '-1 2:00:00')");

        assertThat(client.query("COMMIT")).contains("E:40001");
    }
}
