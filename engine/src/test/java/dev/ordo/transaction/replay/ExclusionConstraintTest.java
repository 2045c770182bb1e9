package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExclusionConstraintTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE tickets (id int PRIMARY KEY, seat int DEFAULT 1, legs int4range)";
    private static final String ADD_CONSTRAINT =
            "ALTER TABLE tickets ADD EXCLUDE USING gist (legs WITH &&, seat WITH =) ";
    private static final String SELL = "INSERT INTO tickets (id, legs) VALUES ($1, int4range($2, $3))";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    private void createTickets(String deferrability) {
        client.run(CREATE_TABLE);
        client.run(ADD_CONSTRAINT + deferrability);
        cluster.settle();
    }

    @ParameterizedTest
    @CsvSource({"1, 9, true", "4, 5, true", "1, 4, false", "5, 9, false", "1, 9, false"})
    void refusesAnOverlapFromAnotherSite(int firstStop, int lastStop, boolean isReplayEnabled) {
        createTickets("");
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        client.executeHeld(SELL, 1, 3, 6);
        otherClient.run(SELL, 2, firstStop, lastStop);
        assertThat(catchError(client::commit).code()).isEqualTo(isReplayEnabled ? "23P01" : "40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "INITIALLY DEFERRED"})
    void commitsDisjointLegsFromTwoSites(String deferrability) {
        createTickets(deferrability);
        client.execute(SELL, 1, 3, 6);
        otherClient.run(SELL, 2, 1, 3);
        otherClient.run(SELL, 3, 6, 8);
        client.commit();
        assertThat(client.run("SELECT range_agg(legs)::text FROM tickets")).containsExactly("{[1,8)}");
    }

    @Test
    void findsAnOverlapBehindADeletedRow() {
        createTickets("INITIALLY DEFERRED");
        client.run(SELL, 1, 1, 10);
        client.execute(SELL, 2, 2, 3);
        client.execute(SELL, 3, 4, 5);
        client.execute("DELETE FROM tickets WHERE id = 2");
        assertThat(catchError(client::commit).detail())
                .isEqualTo("Key (legs, seat)=([4,5), 1) conflicts with existing key (legs, seat)=([1,10), 1).");
    }

    @Test
    void doesNotAddTheConstraintBesideAConcurrentOverlap() {
        client.run(CREATE_TABLE);
        client.run(SELL, 1, 1, 10);
        cluster.settle();
        client.execute(ADD_CONSTRAINT);
        otherClient.run(SELL, 2, 2, 3);
        assertThat(catchError(client::commit).code()).isIn("40001", "23P01");
    }

    @ParameterizedTest
    @CsvSource({"'', true", "'', false", "INITIALLY DEFERRED, true", "INITIALLY DEFERRED, false"})
    void neverCommitsAnOverlapOfRandomTransactions(String deferrability, boolean isReplayEnabled) {
        createTickets(deferrability);
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        List<TestClient> clients = List.of(client, otherClient, cluster.connect(3));
        List<String> statements = List.of(
                SELL + " ON CONFLICT (id) DO NOTHING",
                "UPDATE tickets SET legs = int4range($2, $3) WHERE id = $1",
                "DELETE FROM tickets WHERE id = $1 AND legs <> int4range($2, $3)");
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int i = 0; i < 1500; i++) {
            TestClient writer = clients.get(i % 3);
            assertThat(writer.run("SELECT count(*) FROM tickets a JOIN tickets b ON a.id < b.id AND a.legs && b.legs"))
                    .containsExactly("0");
            try {
                for (int count = 1 + random.nextInt(3); count > 0; count--) {
                    int firstStop = random.nextInt(20);
                    writer.executeHeld(
                            statements.get(random.nextInt(3)),
                            random.nextInt(6),
                            firstStop,
                            firstStop + random.nextInt(8));
                }
                commits.add(writer.startCommit());
            } catch (SqlException error) {
                assertThat(error.code()).isIn("23P01", "40001");
                writer.rollback();
            }
            cluster.runFor(Duration.ofMillis(20));
        }
        cluster.settle();
        assertThat(commits)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSizeBetween(50, commits.size() - 200);
    }
}
