package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.parser.Parser;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeferrableKeyTest {
    private static final String MOVE = "UPDATE tickets SET seat = $2 WHERE id = $1";
    private static final String SCAN_TICKET = "UPDATE tickets SET scan_count = scan_count + 1 WHERE id = $1";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createTickets() {
        client.run("CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE, scan_count int DEFAULT 0)");
        client.run("INSERT INTO tickets VALUES (1, 10), (2, 20)");
        cluster.settle();
    }

    private void setConstraints(String arguments) {
        var statement = (SessionStatement.SetConstraints)
                Parser.parseStatement("SET CONSTRAINTS " + arguments).statement();
        cluster.await(client.getTransaction().awaitReady());
        client.getTransaction()
                .runOperation(
                        (transaction, context) -> {
                            cluster.getSite(1).engine.getSqlEngine().setConstraintMode(statement, transaction, context);
                            return null;
                        },
                        false,
                        BlockingMode.BLOCKING);
    }

    @ParameterizedTest
    @CsvSource({"true, 23505", "false, 40001"})
    void refusesTheSameValueFromTwoSites(boolean isReplayEnabled, String expectedCode) {
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        client.executeHeld("INSERT INTO tickets VALUES (3, 30)");
        otherClient.run("INSERT INTO tickets VALUES (4, 30)");
        assertThat(catchError(client::commit).code()).isEqualTo(expectedCode);
    }

    @Test
    void certifiesNeighboringValuesFromTwoSites() {
        cluster.apply(new Message.SetReplay(false));
        client.execute("INSERT INTO tickets VALUES (3, 30)");
        otherClient.run("INSERT INTO tickets VALUES (4, 31), (5, 29)");
        client.commit();
        assertThat(client.run("SELECT count(*) FROM tickets")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALL", "tickets_seat_key"})
    void replaysASwap(String constraints) {
        setConstraints(constraints + " DEFERRED");
        client.execute(MOVE, 1, 20);
        client.execute(MOVE, 2, 10);
        otherClient.run(SCAN_TICKET, 1);
        client.commit();
        assertThat(client.run("SELECT * FROM tickets")).containsExactly("1,20,1", "2,10,0");
    }

    @Test
    void replaysASwapInARoutine() {
        client.execute("""
                DO $$ BEGIN SET CONSTRAINTS tickets_seat_key DEFERRED;
                  UPDATE tickets SET seat = 20 WHERE id = 1; UPDATE tickets SET seat = 10 WHERE id = 2; END $$""");
        otherClient.run(SCAN_TICKET, 2);
        client.commit();
        assertThat(client.run("SELECT * FROM tickets")).containsExactly("1,20,0", "2,10,1");
    }

    @Test
    void abortsWhenReplayNoLongerRemovesAnEarlierDuplicate() {
        client.run("INSERT INTO tickets VALUES (3, 30)");
        cluster.settle();
        setConstraints("ALL DEFERRED");
        client.execute(MOVE, 1, 20);
        client.executeHeld("DELETE FROM tickets WHERE id = 2 AND (SELECT scan_count = 0 FROM tickets WHERE id = 3)");
        otherClient.run(SCAN_TICKET, 3);
        assertThat(catchError(client::commit).code()).isEqualTo("23505");
    }

    @Test
    void doesNotReplayPastAnImmediateCheck() {
        setConstraints("ALL DEFERRED");
        client.execute(MOVE, 1, 30);
        setConstraints("ALL IMMEDIATE");
        client.execute(MOVE, 1, 40);
        otherClient.run(MOVE, 2, 30);
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void doesNotAddAKeyBesideAConcurrentDuplicate() {
        client.run("ALTER TABLE tickets DROP CONSTRAINT tickets_seat_key");
        cluster.settle();
        client.execute("ALTER TABLE tickets ADD UNIQUE (seat) DEFERRABLE");
        otherClient.run("INSERT INTO tickets VALUES (3, 10)");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void checksADuplicateThatARollbackRestores() {
        setConstraints("ALL DEFERRED");
        client.execute(MOVE, 1, 20);
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute(MOVE, 2, 10);
        client.getTransaction().rollbackToSavepoint(savepoint);
        assertThat(catchError(client::commit).code()).isEqualTo("23505");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neverCommitsADuplicateOfRandomTransactions(boolean isReplayEnabled) {
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        client.run("ALTER TABLE tickets DROP CONSTRAINT tickets_seat_key, ADD UNIQUE (seat) INITIALLY DEFERRED");
        cluster.settle();
        List<TestClient> clients = List.of(client, otherClient, cluster.connect(3));
        List<String> statements = List.of(
                MOVE,
                "INSERT INTO tickets VALUES ($1, $2) ON CONFLICT (id) DO NOTHING",
                "DELETE FROM tickets WHERE id = $1 AND seat <> $2",
                "UPDATE tickets SET seat = (seat + $2) % 5 WHERE id = $1");
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int i = 0; i < 1500; i++) {
            TestClient writer = clients.get(i % 3);
            assertThat(writer.run("SELECT count(*) - count(DISTINCT seat) FROM tickets"))
                    .containsExactly("0");
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                writer.executeHeld(statements.get(random.nextInt(4)), random.nextInt(5), random.nextInt(5));
            }
            commits.add(writer.startCommit());
            cluster.runFor(Duration.ofMillis(20));
        }
        cluster.settle();
        assertThat(commits.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count())
                .isBetween(100L, 1300L);
    }
}
