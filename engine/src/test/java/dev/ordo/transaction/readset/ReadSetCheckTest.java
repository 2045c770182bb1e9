package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.PreparedSql;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.commit.CommitEncoder;
import dev.ordo.transaction.record.RecordingTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Optimizations omit no read that the transaction depends on. */
class ReadSetCheckTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient migrator = cluster.connect(1);
    private final TestClient writer = cluster.connect(2);

    @BeforeEach
    void createTables() {
        migrator.run("CREATE TABLE holds (id int PRIMARY KEY, code int)");
        migrator.run("CREATE TABLE accounts (id int PRIMARY KEY, branch int, kind int, balance int)");
        migrator.run("INSERT INTO holds SELECT i, i FROM generate_series(1, 50) i");
        migrator.run("INSERT INTO accounts VALUES (1, 1, 1, 100), (2, 1, 2, 100)");
        cluster.settle();
    }

    private void checkDepositConflicts() {
        writer.run("UPDATE accounts SET balance = balance + 10 WHERE id = 1");
        assertThat(catchError(migrator::commit).code()).isEqualTo("40001");
        assertThat(writer.run("SELECT balance FROM accounts WHERE id = 1")).containsExactly("110");
    }

    @Test
    void undoneAttemptExemptsNoLaterRead() {
        migrator.execute("SELECT 1");
        Transaction transaction = migrator.getTransaction();
        // current_setting needs a worker.
        PreparedSql block = transaction.prepare("""
                DO $$ BEGIN
                    ALTER TABLE holds ADD UNIQUE (code);
                    PERFORM current_setting('app.tenant', true);
                    UPDATE accounts SET balance = balance + 1;
                END $$""", List.of(), BlockingMode.BLOCKING);
        assertThatThrownBy(() -> transaction.execute(block, new Object[0], BlockingMode.NON_BLOCKING))
                .isInstanceOf(WouldBlockException.class);
        writer.run("DELETE FROM holds WHERE id > 5");
        cluster.runFor(Duration.ofMillis(200));
        transaction.execute(block, new Object[0], BlockingMode.BLOCKING);

        checkDepositConflicts();
    }

    @Test
    void certifiesAValidationThatAnExceptionHandlerHasUndone() {
        migrator.execute("""
                DO $$ BEGIN
                    BEGIN
                        ALTER TABLE accounts ADD CHECK (balance <= 100);
                        RAISE EXCEPTION 'no balance exceeds 100';
                    EXCEPTION WHEN raise_exception THEN
                        DELETE FROM holds WHERE id = 1;
                    END;
                    ALTER TABLE accounts ADD CHECK (balance >= 0);
                END $$""");

        checkDepositConflicts();
    }

    @Test
    void certifiesAFilteredScanOfANewIndex() {
        migrator.execute("CREATE INDEX ON accounts (branch)");
        migrator.execute("UPDATE accounts SET balance = balance + 1 WHERE branch = 1 AND kind = 1");

        checkDepositConflicts();
    }

    @Test
    void refusesStepsThatLackAnyRead() {
        migrator.execute("SELECT count(*) FROM holds");
        migrator.execute("UPDATE accounts SET balance = 0 WHERE id IN (1, 3)");
        RecordingTransaction recording = migrator.getTransaction()
                .runOperation((transaction, _) -> (RecordingTransaction) transaction, false, BlockingMode.BLOCKING);
        ReadSetCheck check = new ReadSetCheck(recording);
        Step complete = CommitEncoder.createPlainStep(recording);
        check.checkSteps(List.of(complete), new CatalogReads(recording));

        assertThat(complete.reads()).hasSize(4);
        for (Read omitted : complete.reads()) {
            List<Read> reads = new ArrayList<>(complete.reads());
            reads.remove(omitted);
            assertThat(catchError(() -> check.checkSteps(
                                    List.of(new Step(null, reads, complete.writes())), new CatalogReads(recording)))
                            .code())
                    .isEqualTo("XX000");
        }
    }
}
