package dev.ordo.transaction.commit;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction commits on an idle cluster, whichever optimizations of certification apply to it. */
class CommitFallbackTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @Test
    void watchesTheRangesOfDeferredChecks() {
        client.run("CREATE TABLE trips (id int PRIMARY KEY)");
        client.run(
                "CREATE TABLE bookings (id int PRIMARY KEY, trip_id int REFERENCES trips DEFERRABLE INITIALLY DEFERRED)");
        client.run("INSERT INTO trips VALUES (1), (2)");
        client.run("INSERT INTO bookings SELECT generate_series(1, 6000), 1");
        client.run("DELETE FROM trips WHERE id = 2");

        assertThat(client.run("TABLE trips")).containsExactly("1");
    }

    @Test
    void certifiesTheScansWhosePredicatesExceedTheBudget() {
        client.run("CREATE TABLE fares (id int PRIMARY KEY, code int, price int)");
        client.run("INSERT INTO fares VALUES (1, 1, 0), (2, -1, 0)");
        client.execute("CREATE TABLE notes (id int)");
        for (int index = 0; index < 16; index++) {
            String codes =
                    IntStream.range(0, 1200 + index).mapToObj(Integer::toString).collect(Collectors.joining(", "));
            client.execute("UPDATE fares SET price = price + 1 WHERE code IN (" + codes + ")");
        }
        client.commit();

        assertThat(client.run("SELECT price FROM fares")).containsExactly("16", "0");
    }

    @Test
    void certifiesTheScansOfTablesWhoseDefinitionsExceedTheMessage() {
        String columns = IntStream.range(0, 40)
                .mapToObj(index -> "column_" + index + " int")
                .collect(Collectors.joining(", "));
        for (int index = 0; index < 60; index++) {
            client.execute("CREATE TABLE table_%d (%s)".formatted(index, columns));
            client.execute("INSERT INTO table_%d VALUES (1)".formatted(index));
        }
        client.commit();
        for (int index = 0; index < 60; index++) {
            client.execute("CREATE INDEX ON table_%d (column_0)".formatted(index));
        }
        client.commit();

        assertThat(client.run("SELECT column_0 FROM table_59 WHERE column_0 = 1"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE shop; ALTER TABLE fares OWNER TO shop; ALTER TABLE fares ADD UNIQUE (code)",
                "CREATE SCHEMA sales; ALTER TABLE fares SET SCHEMA sales; CREATE UNIQUE INDEX ON sales.fares (abs(code))"
            })
    void indexesATableWithANewOwnerOrSchema(String migration) {
        client.run("CREATE TABLE fares (id int PRIMARY KEY, code int)");
        client.run("INSERT INTO fares VALUES (1, 1)");
        cluster.settle();
        List.of(migration.split(";")).forEach(client::execute);
        otherClient.run("INSERT INTO fares VALUES (2, 2)");
        client.commit();

        String tableName = migration.contains("sales") ? "sales.fares" : "fares";
        assertThat(catchError(() -> client.run("INSERT INTO " + tableName + " VALUES (3, 2)"))
                        .code())
                .isEqualTo("23505");
    }
}
