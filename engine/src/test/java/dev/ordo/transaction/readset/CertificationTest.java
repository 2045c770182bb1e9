package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The anomalies that serializability excludes, with replay and without. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CertificationTest {
    @Parameter
    boolean isReplayEnabled;

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient first = cluster.connect(1);
    private final TestClient second = cluster.connect(2);

    @BeforeEach
    void createSeats() {
        cluster.apply(new Message.SetReplay(isReplayEnabled));
        first.run("CREATE TABLE seats (id int PRIMARY KEY, owner text UNIQUE, car int)");
        first.run("INSERT INTO seats SELECT i * 10, NULL, 1 FROM generate_series(1, 5) i");
        second.run("SELECT 1");
    }

    /** Commits both open transactions at once, and returns the error of the second. */
    private SqlException commitBothExpectingConflict() {
        CompletableFuture<Long> winner = first.startCommit();
        cluster.runFor(Duration.ofMillis(5));
        SqlException error = catchError(second::commit);
        cluster.await(winner);
        assertThat(error.code()).isEqualTo("40001");
        return error;
    }

    @Test
    void sellsASeatOnce() {
        String sale = "UPDATE seats SET owner = $1 WHERE id = 10 AND owner IS NULL";
        assertThat(first.execute(sale, "ann").getRowCount()).isEqualTo(1);
        assertThat(second.execute(sale, "bob").getRowCount()).isEqualTo(1);

        assertThat(commitBothExpectingConflict()).hasMessageContaining("public.seats at (id)=(10)");
        assertThat(cluster.connect(3).run("SELECT owner FROM seats WHERE id = 10"))
                .containsExactly("ann");
    }

    @Test
    void preventsWriteSkew() {
        first.execute("SELECT count(owner) FROM seats");
        second.execute("SELECT count(owner) FROM seats");
        first.execute("UPDATE seats SET owner = 'ann' WHERE id = 10");
        second.execute("UPDATE seats SET owner = 'bob' WHERE id = 20");

        commitBothExpectingConflict();
    }

    @Test
    void detectsAnInsertIntoARange() {
        first.execute("INSERT INTO seats VALUES (15)");
        second.execute("SELECT id FROM seats WHERE id BETWEEN 11 AND 19");
        second.execute("INSERT INTO seats VALUES (99)");

        commitBothExpectingConflict();
    }

    @Test
    void detectsADeleteFromARange() {
        first.execute("DELETE FROM seats WHERE id = 40");
        second.execute("SELECT id FROM seats ORDER BY id DESC LIMIT 2");
        second.execute("INSERT INTO seats VALUES (1)");

        commitBothExpectingConflict();
    }

    @Test
    void detectsAReplacedRowThatKeepsTheCountOfARange() {
        first.execute("UPDATE seats SET id = 25 WHERE id = 20");
        second.execute("SELECT sum(id) FROM seats WHERE id < 35");
        second.execute("INSERT INTO seats VALUES (99)");

        commitBothExpectingConflict();
    }

    @Test
    void detectsADuplicateInAUniqueIndex() {
        first.execute("INSERT INTO seats VALUES (1, 'ann')");
        second.execute("INSERT INTO seats VALUES (2, 'ann')");

        CompletableFuture<Long> winner = first.startCommit();
        cluster.runFor(Duration.ofMillis(5));
        assertThat(catchError(second::commit).code()).isEqualTo(isReplayEnabled ? "23505" : "40001");
        cluster.await(winner);
    }

    @Test
    void keepsTheReadsOfARolledBackSavepoint() {
        first.execute("UPDATE seats SET car = 2 WHERE id = 10");
        TransactionSavepoint savepoint = second.getTransaction().createSavepoint();
        second.execute("UPDATE seats SET car = car + 5 WHERE id = 10 RETURNING car");
        second.getTransaction().rollbackToSavepoint(savepoint);
        assertThat(readRows(second.execute("SELECT count(*) FROM seats WHERE id = 99")))
                .containsExactly("0");
        second.execute("INSERT INTO seats VALUES (99)");

        commitBothExpectingConflict();
    }

    @Test
    void keepsTheReadsOfAFailedStatement() {
        first.execute("DELETE FROM seats WHERE id = 10");
        TransactionSavepoint savepoint = second.getTransaction().createSavepoint();
        assertThat(catchError(() -> second.execute("INSERT INTO seats VALUES (10)"))
                        .code())
                .isEqualTo("23505");
        second.getTransaction().rollbackToSavepoint(savepoint);
        second.execute("INSERT INTO seats VALUES (99)");

        commitBothExpectingConflict();
    }

    @Test
    void ignoresChangesPastTheConsumedPartOfARange() {
        second.execute("SELECT id FROM seats ORDER BY id LIMIT 2");
        second.execute("INSERT INTO seats VALUES (99)");
        first.run("DELETE FROM seats WHERE id = 30");

        second.commit();

        assertThat(cluster.getSite(2).engine.getStatistics().replayedCount()).isZero();
    }

    @Test
    void ignoresAnUpdateOfARowThatAForeignKeyOnlyNeedsToExist() {
        first.run("CREATE TABLE tickets (id int PRIMARY KEY, seat int REFERENCES seats)");
        cluster.settle();
        second.execute("INSERT INTO tickets VALUES (1, 10)");
        first.run("UPDATE seats SET car = 2 WHERE id = 10");
        second.commit();

        second.execute("INSERT INTO tickets VALUES (2, 20)");
        first.execute("DELETE FROM seats WHERE id = 20");
        commitBothExpectingConflict();
    }

    @Test
    void appliesALargeTransactionAtomically() {
        first.execute("INSERT INTO seats SELECT i, 'owner ' || i FROM generate_series(100, 20099) i");
        CompletableFuture<Long> commit = first.startCommit();
        while (!commit.isDone()) {
            assertThat(second.run("SELECT count(*) FROM seats WHERE id IN (100, 20099)")
                            .getFirst())
                    .isIn("0", "2");
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.await(commit);
        cluster.settle();

        assertThat(second.run("SELECT count(*) FROM seats")).containsExactly("20005");
    }

    @Test
    void abortsALargeTransactionWithoutATrace() {
        second.execute("INSERT INTO seats SELECT i FROM generate_series(100, 20099) i");
        first.run("INSERT INTO seats VALUES (20000)");

        assertThat(catchError(second::commit).code()).isEqualTo("40001");
        assertThat(second.run("SELECT count(*) FROM seats")).containsExactly("6");
        VirtualCluster.VirtualSite site = cluster.getSite(2);
        assertThat(site.dumpRows(site.engine.getAppliedSeqno())).noneMatch(row -> row.startsWith("0043"));
    }

    @Test
    void refusesARowPastTheSizeLimit() {
        first.run("CREATE TABLE documents (body text)");

        SqlException error = catchError(() -> first.run("INSERT INTO documents VALUES (repeat('x', 5000000))"));

        assertThat(error.code()).isEqualTo("54000");
    }
}
