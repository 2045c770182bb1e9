package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** REFRESH MATERIALIZED VIEW beside the writers of its table. */
class RefreshTest {
    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient reporter = cluster.connect(1);
    private final TestClient seller = cluster.connect(2);

    @BeforeEach
    void refreshRevenue() {
        reporter.run("CREATE TABLE sales (id int PRIMARY KEY, day int)");
        reporter.run("INSERT INTO sales SELECT g, g % 3 FROM generate_series(1, 1200) g");
        reporter.run("CREATE MATERIALIZED VIEW past_sales AS SELECT count(*) FROM sales WHERE day < 2 WITH NO DATA");
        cluster.settle();
        reporter.execute("REFRESH MATERIALIZED VIEW past_sales");
    }

    @Test
    void commitsBesideChangesOfOtherRows() {
        seller.run("INSERT INTO sales VALUES (2000, 2)");
        seller.run("DELETE FROM sales WHERE id = 2");
        reporter.commit();
        assertThat(reporter.run("TABLE past_sales")).containsExactly("800");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO sales VALUES (2000, 1)",
                "UPDATE sales SET day = 0 WHERE id = 2",
                "DELETE FROM sales WHERE id = 1"
            })
    void conflictsWithAChangeOfItsResult(String change) {
        seller.run(change);
        assertThat(catchError(reporter::commit).code()).isEqualTo("40001");
    }
}
