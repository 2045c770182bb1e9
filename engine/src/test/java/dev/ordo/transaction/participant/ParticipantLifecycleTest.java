package dev.ordo.transaction.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A participant that the engine does not know follows every way in which a statement or a transaction ends. */
class ParticipantLifecycleTest {
    private static final String SALE = "UPDATE seats SET sold = sold + 1 WHERE id = 1";

    /** Collects one item for each attempt, as a participant for notifications would. */
    private static final class ItemCollector implements TransactionParticipant {
        final List<RollbackCause> causes = new ArrayList<>();
        final List<CommitResult> results = new ArrayList<>();
        int itemCount;
        SqlException veto;

        @Override
        public void completeAttempt() {
            itemCount++;
        }

        @Override
        public int createSavepoint() {
            return itemCount;
        }

        @Override
        public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
            itemCount = savepoint.mark();
            causes.add(cause);
        }

        @Override
        public void prepareCommit(CommitBuilder commit) {
            if (veto != null) {
                throw veto;
            }
        }

        @Override
        public void complete(CommitResult result) {
            results.add(result);
        }
    }

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient remoteClient = cluster.connect(2);
    private final ItemCollector collector = new ItemCollector();

    @BeforeEach
    void createSeats() {
        client.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        client.run("INSERT INTO seats VALUES (1, 0)");
    }

    @Test
    void pointReadCreatesNoParticipant() {
        client.execute("SELECT sold FROM seats WHERE id = $1", 1);

        List<Participants> scopes = client.getTransaction()
                .runOperation(
                        (recording, context) -> List.of(
                                ((RecordingTransaction) recording).participants,
                                ((OriginContext) context).participants),
                        false,
                        BlockingMode.BLOCKING);

        assertThat(scopes).usingRecursiveComparison().isEqualTo(List.of(new Participants(), new Participants()));
    }

    @Test
    void rollsBackToSavepointsFromBeforeAndAfterItsCreation() {
        TransactionSavepoint earlier = client.getTransaction().createSavepoint();
        client.addParticipant(collector);
        client.execute(SALE);
        int savedCount = collector.itemCount;
        TransactionSavepoint later = client.getTransaction().createSavepoint();
        client.execute(SALE);

        client.getTransaction().rollbackToSavepoint(later);
        assertThat(collector.itemCount).isPositive().isEqualTo(savedCount);
        client.getTransaction().rollbackToSavepoint(earlier);
        assertThat(collector.itemCount).isZero();
        assertThat(collector.causes).containsExactly(RollbackCause.SAVEPOINT, RollbackCause.SAVEPOINT);
    }

    @Test
    void distinguishesAMoveToAWorkerFromAnError() {
        client.addParticipant(collector);

        client.execute("SELECT count(*) FROM generate_series(1, 5000)");
        TestClient.catchError(() -> client.execute("SELECT 1 / sold FROM seats"));

        assertThat(collector.causes).containsExactly(RollbackCause.STATEMENT_RESTART, RollbackCause.STATEMENT_FAILURE);
    }

    @ParameterizedTest
    @CsvSource({"false, '', Certified", "true, '', Replayed", "true, RETURNING sold, Aborted"})
    void getsTheResultOfTheCommitOnce(boolean hasConflict, String returningClause, String expectedResult) {
        client.addParticipant(collector);
        Transaction transaction = client.getTransaction();
        client.execute(SALE + " " + returningClause);
        if (hasConflict) {
            remoteClient.run(SALE);
        }

        cluster.runUntil(client.startCommit()::isDone);
        transaction.rollback();

        assertThat(collector.results)
                .extracting(result -> result.getClass().getSimpleName())
                .containsExactly(expectedResult);
    }

    @Test
    void getsAnUnknownResultAtASiteThatIsCutOff() {
        client.addParticipant(collector);
        client.execute(SALE);
        CompletableFuture<Long> commit = client.startCommit();
        cluster.getSite(1).isInboundBlocked = true;

        cluster.runUntil(commit::isDone);

        assertThat(collector.results).singleElement().isInstanceOf(CommitResult.Unknown.class);
    }

    @Test
    void getsARollback() {
        client.addParticipant(collector);

        client.rollback();

        assertThat(collector.results).containsExactly(CommitResult.Discarded.ROLLED_BACK);
    }

    @Test
    void canAbortTheCommit() {
        client.addParticipant(collector);
        client.execute(SALE);
        collector.veto = new SqlException(SqlState.OBJECT_IN_USE, "vetoed");

        assertThat(TestClient.catchError(client::commit)).isSameAs(collector.veto);
        assertThat(collector.results).containsExactly(new CommitResult.Aborted(collector.veto));
        assertThat(client.run("SELECT sold FROM seats")).containsExactly("0");
    }
}
