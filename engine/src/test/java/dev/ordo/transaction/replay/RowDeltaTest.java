package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Updates of rows with large columns. The replay oracle compares each restored row with that of a full execution. */
class RowDeltaTest {
    private static final String INCREMENT = "UPDATE trips SET sold = sold + 1 WHERE id = $1";
    private static final List<String> STATEMENTS = List.of(
            INCREMENT,
            "UPDATE trips SET sold = sold + coalesce(length(notes), 0) WHERE id = $1",
            "UPDATE trips SET sold = sold + 1, map = repeat('a', 300) WHERE id = $1",
            "UPDATE trips SET map = repeat('b', 300) WHERE id = $1",
            "UPDATE trips SET sold = 0, map = repeat('a', 300), notes = repeat('n', 400) WHERE id = $1",
            "UPDATE trips SET map = notes, notes = map WHERE id = $1",
            "UPDATE trips SET notes = lower(notes) WHERE id = $1",
            "UPDATE trips SET notes = NULL WHERE id = $1",
            "UPDATE trips SET map = (SELECT map FROM trips WHERE id = 1 - $1) WHERE id = $1",
            "SELECT sell_twice($1)",
            "SELECT replace_trip($1)");

    private final VirtualCluster cluster = createCluster();

    private static VirtualCluster createCluster() {
        VirtualCluster created = new VirtualCluster(2);
        TestClient client = created.connect(1);
        client.run("CREATE TABLE trips (id int PRIMARY KEY, map text, sold int, notes text)");
        client.run("INSERT INTO trips SELECT i, repeat('a', 300), 0, repeat('n', 400) FROM generate_series(0, 1) i");
        client.run("""
            CREATE FUNCTION sell_twice(trip int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              UPDATE trips SET sold = sold + 1, notes = repeat('n', 400) WHERE id = trip;
              UPDATE trips SET sold = sold + 1 WHERE id = trip;
              RETURN 0;
            END $$""");
        client.run("""
            CREATE FUNCTION replace_trip(trip int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              DELETE FROM trips WHERE id = trip;
              INSERT INTO trips VALUES (trip, repeat('a', 300), 5, repeat('N', 400));
              RETURN 0;
            END $$""");
        created.settle();
        return created;
    }

    @Test
    void sendsNoLargeColumnThatAnUpdateKeeps() {
        List<TestClient> clients = List.of(cluster.connect(1), cluster.connect(2));
        int entryCount = cluster.listEntries().size();
        for (int round = 0; round < 3; round++) {
            clients.forEach(client -> client.execute(INCREMENT, 1));
            clients.forEach(TestClient::commit);
            cluster.settle();
        }

        assertThat(cluster.listEntries().stream()
                        .skip(entryCount)
                        .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                        .filter(Message.Commit.class::isInstance))
                .hasSize(6)
                .allMatch(commit -> MessageCodec.encodeMessage(commit).size() < 300);
        assertThat(cluster.getSite(1).engine.getStatistics().partiallyReplayedCount())
                .isEqualTo(2);
        assertThat(clients.getLast()
                        .run("SELECT sold FROM trips WHERE map = repeat('a', 300) AND notes = repeat('n', 400)"))
                .containsExactly("0", "6");
    }

    @Test
    void givesConcurrentUpdatesTheRowsOfSerialOnes() {
        List<TestClient> clients = List.of(cluster.connect(1), cluster.connect(2));
        TestClient serialClient = createCluster().connect(1);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 400; round++) {
            for (TestClient client : clients) {
                for (int count = random.nextInt(1, 4); count > 0; count--) {
                    String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
                    int tripId = random.nextInt(2);
                    client.executeHeld(sql, tripId);
                    serialClient.execute(sql, tripId);
                }
            }
            clients.forEach(TestClient::commit);
            serialClient.commit();
            assertThat(clients.getLast().run("SELECT * FROM trips"))
                    .as("round=%d", round)
                    .isEqualTo(serialClient.run("SELECT * FROM trips"));
        }
    }
}
