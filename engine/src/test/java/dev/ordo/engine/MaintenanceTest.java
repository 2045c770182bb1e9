package dev.ordo.engine;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What clients see while a site shuts down or is out of disk space. */
class MaintenanceTest {
    private final VirtualCluster cluster = new VirtualCluster(3);

    @Test
    void commitOfMovedClientDoesNotWaitForDrainedSite() {
        cluster.connect(1, "seller").run("CREATE TABLE seats (id int)");
        TestClient moved = cluster.connect(2, "seller");
        moved.run("INSERT INTO seats VALUES (1)");
        assertThat(cluster.getSite(2).engine.getStatistics().attachmentWaitCount())
                .isOne();

        cluster.getSite(1).engine.detachClients();
        cluster.settle();
        moved.run("INSERT INTO seats VALUES (2)");

        assertThat(cluster.getSite(2).engine.getStatistics().attachmentWaitCount())
                .isOne();
    }

    @Test
    void diskShortagePermitsDeletionWithinQuery() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats AS SELECT generate_series(1, 2) AS id");
        cluster.getSite(1).diskShortage = "the disk is nearly full";
        String deletion = "WITH deleted AS (DELETE FROM seats WHERE id = 1 RETURNING *) ";

        assertThat(catchError(() -> client.run(deletion + "INSERT INTO seats SELECT 3 FROM deleted"))
                        .code())
                .isEqualTo("53100");
        assertThat(client.run(deletion + "SELECT count(*) FROM deleted")).containsExactly("1");
    }

    @Test
    void diskShortagePermitsDropAndTruncateInRoutine() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats AS SELECT generate_series(1, 2) AS id");
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        for (String body : List.of("TRUNCATE seats; INSERT INTO seats VALUES (3);", "CREATE TABLE sales (id int);")) {
            assertThat(catchError(() -> client.run("DO $$ BEGIN " + body + " END $$"))
                            .code())
                    .isEqualTo("53100");
        }
        client.run("DO $$ BEGIN TRUNCATE seats; END $$");
        assertThat(client.run("SELECT count(*) FROM seats")).containsExactly("0");
        client.run("DO $$ BEGIN DROP TABLE seats; END $$");
        assertThat(catchError(() -> client.run("TABLE seats")).code()).isEqualTo("42P01");
    }

    @Test
    void diskShortagePermitsDropViewAndSetNullInRoutine() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE trips (id int PRIMARY KEY)");
        client.run("CREATE TABLE seats (trip int REFERENCES trips ON DELETE SET NULL)");
        client.run("CREATE VIEW sales AS SELECT 1");
        client.run("INSERT INTO trips SELECT generate_series(1, 1000)");
        client.run("INSERT INTO seats VALUES (1)");
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        String replacement =
                "DO $$ BEGIN DELETE FROM trips; INSERT INTO trips SELECT generate_series(1001, 2000); END $$";
        assertThat(catchError(() -> client.run(replacement)).code()).isEqualTo("53100");
        client.run("DO $$ BEGIN DELETE FROM trips; END $$");
        assertThat(client.run("SELECT count(trip) FROM seats")).containsExactly("0");
        client.run("DO $$ BEGIN DROP VIEW sales; END $$");
        assertThat(catchError(() -> client.run("TABLE sales")).code()).isEqualTo("42P01");
    }

    @Test
    void diskShortagePermitsDropTriggerAndPolicyInRoutine() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE sales (id int)");
        client.run("CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN OLD; END $$");
        client.run("CREATE TRIGGER audit BEFORE DELETE ON sales FOR EACH ROW EXECUTE FUNCTION audit()");
        client.run("CREATE POLICY tenant ON sales USING (true)");
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        for (String sql : List.of(
                "CREATE POLICY other ON sales USING (true)",
                "DROP POLICY tenant ON sales; INSERT INTO sales VALUES (1)")) {
            assertThat(catchError(() -> client.run("DO $$ BEGIN %s; END $$".formatted(sql)))
                            .code())
                    .isEqualTo("53100");
        }
        client.run("DO $$ BEGIN DROP TRIGGER audit ON sales; END $$");
        client.run("DO $$ BEGIN DROP POLICY tenant ON sales; END $$");
        assertThat(client.run("SELECT tgname FROM pg_trigger UNION SELECT polname FROM pg_policy"))
                .isEmpty();
    }

    @Test
    void diskShortagePermitsOnlyReadsAndDeletions() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE seats (id int)");
        client.run("INSERT INTO seats VALUES (1), (2)");
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        client.execute("INSERT INTO seats VALUES (3)");
        client.execute("DELETE FROM seats WHERE id = 2");
        assertThat(catchError(client::commit).code()).isEqualTo("53100");

        client.run("DELETE FROM seats WHERE id = 1");
        assertThat(client.run("SELECT id FROM seats")).containsExactly("2");
        client.run("TRUNCATE seats");
        client.run("DROP TABLE seats");
    }
}
