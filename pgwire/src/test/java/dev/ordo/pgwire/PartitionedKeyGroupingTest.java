package dev.ordo.pgwire;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The order in which pg_restore creates the primary key of a partitioned table and a view that depends on it. */
class PartitionedKeyGroupingTest extends ServerFixture {
    @Test
    void viewGroupsByAPrimaryKeyWhosePartitionIndexesAreNotAttached() throws IOException {
        client.queryRows("CREATE TABLE sales (id int NOT NULL, buyer text) PARTITION BY RANGE (id)");
        client.queryRows("CREATE TABLE first_sales PARTITION OF sales FOR VALUES FROM (0) TO (10)");
        client.queryRows("ALTER TABLE ONLY sales ADD PRIMARY KEY (id)");

        var response = client.query("CREATE VIEW totals AS SELECT id, buyer, count(*) FROM sales GROUP BY id");

        assertStillFails("42803", () -> assertThat(response).startsWith("C:CREATE VIEW"));
    }
}
