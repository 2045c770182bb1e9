package dev.ordo.release;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 stores the star of an outer table as column names without that table. */
class LostStarTest {
    private static final String LIST_PROBLEMS = "SELECT object_name, problem FROM ordo_outdated_definitions";

    private static TestClient createViews(VirtualCluster cluster) {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE routes (id int, origin text)");
        client.run("CREATE TABLE stops (id int)");
        client.run("INSERT INTO routes VALUES (1, 'Bern')");
        client.run("INSERT INTO stops VALUES (7)");
        client.run("CREATE VIEW starred AS SELECT s.* FROM routes r, LATERAL (SELECT r.* FROM stops LIMIT 1) s");
        client.run("CREATE VIEW spelled AS SELECT s.* FROM routes r, LATERAL (SELECT stops.id, r.origin FROM stops) s");
        client.run("CREATE VIEW nested AS SELECT origin FROM routes WHERE id NOT IN (SELECT id FROM stops)");
        return client;
    }

    @Test
    void finalizationMakesOnlyThatViewFail() {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = createViews(cluster);
        assertThat(client.run(LIST_PROBLEMS)).containsExactly("starred,ambiguous view");
        cluster.finalizeUpgrade();
        assertThat(client.run(LIST_PROBLEMS)).containsExactly("starred,invalid definition");
        assertThat(catchError(() -> client.run("TABLE starred")).code()).isEqualTo("42702");
        assertThat(client.run("TABLE spelled")).containsExactly("7,Bern");
        assertThat(client.run("TABLE nested")).containsExactly("Bern");
    }

    /** Release 0.4.0 has converted such a view to the tree of the view spelled. */
    @Test
    void viewWithoutItsTextIsOnlyListed() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createViews(cluster);
        assertThat(client.run(LIST_PROBLEMS)).containsExactly("spelled,ambiguous view");
        cluster.finalizeUpgrade();
        assertThat(client.run(LIST_PROBLEMS)).isEmpty();
        assertThat(client.run("TABLE spelled")).containsExactly("7,Bern");
    }
}
