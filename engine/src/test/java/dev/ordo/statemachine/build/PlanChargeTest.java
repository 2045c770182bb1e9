package dev.ordo.statemachine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcome of a build does not depend on the plans that the sessions of a site have cached. */
class PlanChargeTest {
    /** Its build precedes its first change of the catalog, and so has the same catalog as the sessions. */
    private static final String REWRITE = "ALTER TABLE orders ALTER COLUMN flag TYPE bool USING is_valid(id)";

    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);

    @BeforeEach
    void createObjects() {
        client.run("CREATE TABLE orders AS SELECT generate_series(1, 1100) AS id, 0 AS flag");
        // The analysis of the literals exceeds maxWorkingBytes, and the plan is small enough for the cache.
        client.run("CREATE FUNCTION is_valid(id int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN"
                + " IF id = 0 THEN RETURN (WITH unused AS (SELECT 0" + ", '1e131000'::numeric".repeat(70)
                + ") SELECT true); END IF; RETURN (SELECT true); END $$");
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void earlierRowThatExceedsTheLimitIsConvertedByTheTransaction(int cachingSiteId) {
        client.run("INSERT INTO orders VALUES (0, 0)");
        cachePlan(cachingSiteId);

        client.run(REWRITE);

        assertFlagAtAllSites("true");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rowThatExceedsTheLimitAtTheCommitAbortsAtAllSites(int cachingSiteId) {
        cachePlan(cachingSiteId);
        client.execute(REWRITE);
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        cluster.connect(2).run("INSERT INTO orders VALUES (0, 0)");

        SqlException error = catchThrowableOfType(SqlException.class, client::commit);

        assertFlagAtAllSites("0");
        assertThat(error.code()).isEqualTo("40001");
    }

    private void cachePlan(int siteId) {
        cluster.settle();
        cluster.connect(siteId).run("SELECT is_valid(generate_series(0, 1))");
    }

    private void assertFlagAtAllSites(String expectedFlag) {
        cluster.settle();
        assertThat(Stream.of(1, 2)
                        .map(siteId -> cluster.connect(siteId).run("SELECT DISTINCT flag::text FROM orders"))
                        .flatMap(List::stream))
                .containsExactly(expectedFlag, expectedFlag);
    }
}
