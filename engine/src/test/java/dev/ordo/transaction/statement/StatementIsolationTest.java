package dev.ordo.transaction.statement;

import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement's result depends neither on later statements nor on its own abandoned attempt. */
class StatementIsolationTest {
    private final TestClient client = new VirtualCluster(1).connect(1);

    @BeforeEach
    void createItems() {
        client.run("CREATE TABLE items (id int PRIMARY KEY, rank int)");
        client.run("CREATE INDEX ON items (rank)");
        client.run("INSERT INTO items SELECT i * 2, i FROM generate_series(1, 1200) i");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM items",
                "SELECT * FROM items ORDER BY id DESC",
                "SELECT * FROM items WHERE rank > 0 ORDER BY rank",
                "SELECT id, (SELECT rank FROM items other WHERE other.id = items.id - 2) FROM items"
            })
    void hidesLaterWritesFromStreamingResult(String query) {
        client.execute("UPDATE items SET rank = rank + 1 WHERE id < 100 OR id > 2300");
        var expected = readRows(client.execute(query));
        QueryResult streaming = client.execute(query);
        assertThat(streaming.isBuffered()).isFalse();
        QueryResult streamingPastTruncation = client.execute(query);

        client.execute("INSERT INTO items SELECT id + 1, rank FROM items");
        client.execute("UPDATE items SET rank = rank + 5000");
        client.execute("DELETE FROM items WHERE id % 3 = 0");
        assertThat(readRows(streaming)).isEqualTo(expected);
        assertThat(readRows(client.execute("SELECT count(*) FROM items WHERE rank > 5000")))
                .containsExactly("1600");

        client.execute("TRUNCATE items");
        assertThat(readRows(streamingPastTruncation)).isEqualTo(expected);
        client.commit();
    }

    @Test
    void keepsCurrvalWhenStatementMovesToWorker() {
        client.run("CREATE SEQUENCE numbers");
        assertThat(client.run("SELECT nextval('numbers')")).containsExactly("1");

        assertThat(
                        client.run(
                                "SELECT currval('numbers'), nextval('numbers'), (SELECT count(*) FROM generate_series(1, 3000))"))
                .containsExactly("1,2,3000");
    }
}
