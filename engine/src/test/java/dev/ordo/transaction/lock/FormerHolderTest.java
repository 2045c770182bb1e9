package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction that has lost a row lock cannot commit, even if the row is free and unchanged by then. */
class FormerHolderTest extends ClusterLockFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | false | SELECT 1
            false | false | UPDATE seats SET sold = 1 WHERE id = 1
            false | true  | SELECT FROM seats WHERE id = 2 FOR UPDATE
            true  | false | SELECT 1
            true  | false | UPDATE seats SET sold = 1 WHERE id = 1
            true  | true  | SELECT FROM seats WHERE id = 2 FOR UPDATE
            """)
    void commitFails(boolean isCutOff, boolean isRolledBack, String statement) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.rowLockIdleTimeoutNanos = isCutOff ? 0 : Duration.ofSeconds(5).toNanos();
        holder.execute(LOCK_FIRST_SEAT);
        TransactionSavepoint savepoint = holder.getTransaction().createSavepoint();
        holder.execute(statement);
        loseLocks(isCutOff);
        TestClient successor = connect(2, RowLockPolicy.FAIL);
        successor.execute(LOCK_FIRST_SEAT);
        successor.commit();
        if (isCutOff) {
            cluster.orderEntry(new View(0, 2, List.of(1, 2, 3), View.Reason.MEMBERS_CHANGED));
            cluster.getSite(1).setCutOff(false);
            cluster.runFor(Duration.ofSeconds(2));
        }
        if (isRolledBack) {
            holder.getTransaction().rollbackToSavepoint(savepoint);
        }

        assertThat(catchError(holder::commit)).hasMessageContaining("lost its row locks");
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1", "UPDATE seats SET sold = 1 WHERE id = 1"})
    void commitFailsBeforeItsSiteKnowsOfTheLoss(String statement) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        holder.execute(statement);
        loseLocks(true);
        connect(2, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT);

        assertThat(catchError(holder::commit).code()).isEqualTo("25006");
    }
}
