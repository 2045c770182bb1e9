package dev.ordo.transaction.sequence;

import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SequencesTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient first = cluster.connect(1);
    private final TestClient second = cluster.connect(2);

    @Test
    void givesUniqueValuesWithoutWaitingOnceBlocksHaveGrown() {
        first.run("CREATE SEQUENCE numbers");
        List<String> values = new ArrayList<>();
        long steadyStartNanos = 0;
        for (int index = 0; index < 4000; index++) {
            steadyStartNanos = index == 1000 ? cluster.getNanoTime() : steadyStartNanos;
            values.addAll((index % 2 == 0 ? first : second).run("SELECT nextval('numbers')"));
            cluster.runFor(Duration.ofMillis(1));
        }

        assertThat(values).doesNotHaveDuplicates();
        assertThat(Duration.ofNanos(cluster.getNanoTime() - steadyStartNanos)).isEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void countsFromOneInTheCreatingTransactionAndContinuesAfterIt() {
        first.execute("CREATE TABLE items (id serial PRIMARY KEY)");
        assertThat(readRows(first.execute("INSERT INTO items DEFAULT VALUES RETURNING id")))
                .containsExactly("1");
        first.commit();

        assertThat(first.run("INSERT INTO items DEFAULT VALUES RETURNING id")).containsExactly("2");
        assertThat(first.run("SELECT currval('items_id_seq'), lastval()")).containsExactly("2,2");
    }

    @Test
    void dropsReservedValuesAtEverySiteAfterSetval() {
        first.run("CREATE SEQUENCE numbers");
        second.run("SELECT nextval('numbers')");
        first.run("SELECT setval('numbers', 1000)");
        cluster.settle();

        assertThat(second.run("SELECT nextval('numbers')")).containsExactly("1001");
    }

    @Test
    void givesUniqueRowIdsAcrossSitesAndRestarts() {
        first.run("CREATE TABLE events (name text)");
        first.run("INSERT INTO events VALUES ('a')");
        second.run("INSERT INTO events VALUES ('a')");
        cluster.getSite(1).restartAt(cluster.getSite(1).engine.getAppliedSeqno());
        TestClient reconnected = cluster.connect(1);
        reconnected.run("INSERT INTO events VALUES ('a')");

        assertThat(reconnected.run("SELECT count(*) FROM events")).containsExactly("3");
    }
}
