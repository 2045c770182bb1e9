package dev.ordo.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An online index build that the previous release starts, with the finalization before and inside each of its steps. */
class OnlineChangeAcrossUpgradeTest {
    private VirtualCluster cluster;
    private int eventCount;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE INDEX built ON seats (price)                 | price
            ALTER TABLE seats ADD CONSTRAINT built UNIQUE (price) | price
            CREATE UNIQUE INDEX built ON seats (abs(price))     | abs(price)
            CREATE UNIQUE INDEX built ON seats (add_fee(price)) | add_fee(price)
            """)
    void indexHasEachRowOnce(String ddl, String key) {
        int finalizationIndex = 0;
        do {
            cluster = new VirtualCluster(2, 4);
            cluster.runFor(Duration.ofSeconds(1));
            TestClient client = cluster.connect(1);
            // The finalization restarts the build of an index on a quoted body with NULLIF.
            client.run(
                    "CREATE FUNCTION add_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT nullif(price, 0) + 1'");
            client.run("CREATE TABLE seats (id int PRIMARY KEY, price int)");
            client.run("INSERT INTO seats SELECT n, n FROM generate_series(1, 3000) n");

            buildIndex(client, ddl, ++finalizationIndex);

            String query = "SELECT id FROM seats WHERE %s > 0 ORDER BY %s".formatted(key, key);
            assertThat(String.join("\n", client.run("EXPLAIN " + query))).contains("using built");
            assertThat(client.run(query))
                    .as("finalizationIndex=%d", finalizationIndex)
                    .isEqualTo(client.run("SELECT id FROM seats ORDER BY price + 0"));
        } while (finalizationIndex < eventCount);
        assertThat(finalizationIndex).isGreaterThan(8);
    }

    private void buildIndex(TestClient client, String ddl, int finalizationIndex) {
        eventCount = 0;
        SchemaChangeDriver driver = SchemaChangeDriver.create(Parser.parseStatement(ddl));
        for (String step = driver.getNextStatement(); step != null; step = driver.getNextStatement()) {
            finalizeIfDue(finalizationIndex);
            cluster.connect(2).run("UPDATE seats SET price = price + 10000 WHERE id % 500 = " + eventCount);
            cluster.settle();
            try {
                String tag = client.execute(step).getCommandTag();
                finalizeIfDue(finalizationIndex);
                client.commit();
                driver.handleCommit(tag);
            } catch (SqlException e) {
                client.rollback();
                driver.handleError(e);
            }
        }
        driver.getResult();
    }

    private void finalizeIfDue(int finalizationIndex) {
        if (++eventCount == finalizationIndex) {
            cluster.finalizeUpgrade();
        }
    }
}
