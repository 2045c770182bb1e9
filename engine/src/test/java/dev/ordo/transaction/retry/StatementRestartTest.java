package dev.ordo.transaction.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A participant makes a statement wait for a future, and run again. */
class StatementRestartTest {
    private final SqlException restartError = new SqlException(SqlState.SERIALIZATION_FAILURE, "cannot restart");

    private final class Restarter implements TransactionParticipant {
        @Override
        public void completeAttempt() {
            if (remainingRestartCount > 0) {
                remainingRestartCount--;
                isStatementOpen = true;
                throw new StatementRestart(condition, true, restartError);
            }
        }

        @Override
        public void endStatement() {
            isStatementOpen = false;
        }
    }

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);
    private final CompletableFuture<Boolean> condition = new CompletableFuture<>();
    private int remainingRestartCount;
    private boolean isStatementOpen;

    @BeforeEach
    void beginTransaction() {
        client.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        client.run("INSERT INTO seats VALUES (1, 0), (2, 0)");
        client.run("CREATE SEQUENCE tickets");
        client.run("SELECT nextval('tickets')");
        client.addParticipant(new Restarter());
    }

    private void suspendStatement(String text) {
        remainingRestartCount = 1;
        assertThatThrownBy(() -> resumeStatement(text)).isInstanceOf(StatementSuspension.class);
        assertThat(isStatementOpen).isTrue();
    }

    private List<String> resumeStatement(String text) {
        Transaction transaction = client.getTransaction();
        PreparedSql statement = otherClient.getTransaction().prepare(text, List.of(), BlockingMode.BLOCKING);
        return TestClient.readRows(
                transaction.executeOrSuspend(statement, new Object[0], false, BlockingMode.BLOCKING));
    }

    @ParameterizedTest
    @CsvSource({"id = 1, 11", "true, 1"})
    void nextAttemptSeesTheLatestStateUnlessAnEarlierReadHasChanged(String changedRows, String expectedSold) {
        String sale = "UPDATE seats SET sold = sold + 1 WHERE id = 1 RETURNING sold";
        client.execute("SELECT sold FROM seats WHERE id = 2");
        suspendStatement(sale);

        otherClient.run("UPDATE seats SET sold = 10 WHERE " + changedRows);
        condition.complete(true);

        assertThat(resumeStatement(sale)).containsExactly(expectedSold);
        assertThat(isStatementOpen).isFalse();
    }

    @Test
    void repeatsNoWriteDrawOrNotice() {
        String block = "DO $$ BEGIN INSERT INTO seats VALUES (3, nextval('tickets')); RAISE NOTICE 'sold'; END $$";
        suspendStatement(block);
        condition.complete(true);

        resumeStatement(block);
        client.commit();

        assertThat(client.notices).containsExactly("NOTICE: sold");
        assertThat(client.run("SELECT sold, nextval('tickets') FROM seats WHERE id = 3"))
                .containsExactly("2,3");
    }

    @Test
    void failsWithTheErrorOfTheFuture() {
        SqlException timeout = new SqlException(SqlState.LOCK_NOT_AVAILABLE, "lock timeout");
        suspendStatement("DELETE FROM seats");

        condition.completeExceptionally(timeout);

        assertThat(TestClient.catchError(() -> resumeStatement("DELETE FROM seats")))
                .isSameAs(timeout);
        assertThat(isStatementOpen).isFalse();
        assertThat(client.getTransaction().hasWrites()).isFalse();
    }

    @Test
    void rollbackEndsASuspendedStatement() {
        suspendStatement("DELETE FROM seats");

        client.rollback();

        assertThat(isStatementOpen).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"DELETE FROM seats, 1000", "SELECT pg_stat_statements_reset(), 1"})
    void failsPastTheLimitOrAfterAnUnrepeatableEffect(String text, int restartCount) {
        condition.complete(true);
        remainingRestartCount = restartCount;

        assertThat(TestClient.catchError(() -> resumeStatement(text))).isSameAs(restartError);
        assertThat(isStatementOpen).isFalse();
    }
}
