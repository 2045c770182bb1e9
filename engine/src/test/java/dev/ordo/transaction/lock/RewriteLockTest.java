package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualSession;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration that rewrites a table whose rows other sessions lock and write. */
class RewriteLockTest extends ClusterLockFixture {
    private static final String REWRITE = "ALTER TABLE seats ALTER sold TYPE numeric(12, 3)";

    @ParameterizedTest
    @EnumSource(RowLockPolicy.class)
    void commitWaitsForAHolderAndHasItsChange(RowLockPolicy policy) {
        TestClient migration = connect(1, policy);
        TestClient holder = connect(2, RowLockPolicy.FAIL);
        migration.execute(REWRITE);
        holder.execute(LOCK_FIRST_SEAT);
        holder.execute("UPDATE seats SET sold = 7 WHERE id = 1");
        AtomicReference<CompletableFuture<Long>> sale = new AtomicReference<>();
        cluster.schedule(Duration.ofSeconds(1).toNanos(), () -> sale.set(holder.startCommit()));

        migration.commit();

        assertThat(cluster.await(sale.get())).isPositive();
        assertThat(migration.run("SELECT sold FROM seats WHERE id = 1")).containsExactly("7.000");
    }

    @Test
    void waitForOnePartitionAbortsNoWriteOfAnother() {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.run("CREATE TABLE orders (id int, sold int) PARTITION BY LIST (id)");
        migration.run("CREATE TABLE first_orders PARTITION OF orders FOR VALUES IN (1)");
        migration.run("CREATE TABLE other_orders PARTITION OF orders DEFAULT");
        migration.run("INSERT INTO orders VALUES (1, 0), (2, 0)");
        cluster.settle();
        TestClient holder = connect(2, RowLockPolicy.FAIL);
        migration.execute("ALTER TABLE orders ALTER sold TYPE numeric");
        holder.execute("SELECT FROM orders WHERE id = 2 FOR UPDATE");
        holder.execute("UPDATE orders SET sold = 7");
        AtomicReference<CompletableFuture<Long>> sale = new AtomicReference<>();
        cluster.schedule(Duration.ofSeconds(1).toNanos(), () -> sale.set(holder.startCommit()));

        migration.commit();

        assertThat(cluster.await(sale.get())).isPositive();
        assertThat(migration.run("SELECT sum(sold) FROM orders")).containsExactly("14");
    }

    @Test
    void holderOfOnePartitionLocksARowOfAnotherThatTheCommitHasTaken() {
        TestClient migration = connect(1, RowLockPolicy.WAIT);
        migration.run("CREATE TABLE orders (id int, sold int) PARTITION BY LIST (id)");
        migration.run("CREATE TABLE first_orders PARTITION OF orders FOR VALUES IN (1)");
        migration.run("CREATE TABLE other_orders PARTITION OF orders DEFAULT");
        migration.run("INSERT INTO orders VALUES (1, 0), (2, 0)");
        cluster.settle();
        TestClient firstHolder = connect(2, RowLockPolicy.WAIT);
        VirtualSession holder = new VirtualSession(cluster, 3, "holder");
        migration.execute("ALTER TABLE orders ALTER sold TYPE numeric");
        firstHolder.execute("SELECT FROM orders WHERE id = 1 FOR UPDATE");
        holder.queryRows("BEGIN; SET LOCAL ordo.row_locks = wait; UPDATE orders SET sold = 7 WHERE id = 2");
        AtomicReference<CompletableFuture<List<SqlState>>> sale = new AtomicReference<>();
        cluster.schedule(Duration.ofSeconds(1).toNanos(), firstHolder::rollback);
        cluster.schedule(
                Duration.ofSeconds(2).toNanos(),
                () -> sale.set(holder.startQuery("UPDATE orders SET sold = 7 WHERE id = 1; COMMIT")));

        migration.commit();

        assertThat(cluster.await(sale.get())).isEmpty();
        assertThat(migration.run("SELECT sum(sold) FROM orders")).containsExactly("14");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOCK_FIRST_SEAT,
                "SELECT id FROM seats WHERE sold = 0 FOR SHARE",
                LOCK_FREE_SEAT,
                "SELECT sold, pg_advisory_unlock_all() FROM seats WHERE id = 1 FOR UPDATE"
            })
    void lockAfterARewriteReturnsNoOutdatedRow(String query) {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.execute(REWRITE);
        migration.execute("SELECT sold FROM seats WHERE id = 60");
        connect(2, RowLockPolicy.FAIL).run("UPDATE seats SET sold = 7 WHERE id = 1");

        assertThat(catchError(() -> migration.execute(query)).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCK_FIRST_SEAT, "SELECT sold FROM seats WHERE id < 2 FOR UPDATE", LOCK_FREE_SEAT})
    void lockAfterARewriteReturnsNoOutdatedOwnRow(String query) {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.execute(REWRITE);
        migration.execute("UPDATE seats SET sold = sold * 2 WHERE id = 1");
        connect(2, RowLockPolicy.FAIL).run("UPDATE seats SET sold = 7 WHERE id = 1");

        assertThat(catchError(() -> migration.execute(query)).code()).isEqualTo("40001");
    }

    @Test
    void readOfANewIndexAfterALockMissesNoRow() {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.run("INSERT INTO seats SELECT generate_series(61, 1100), 0");
        migration.execute("CREATE INDEX ON seats (sold)");
        migration.execute("SELECT FROM seats WHERE sold = 5");
        connect(2, RowLockPolicy.FAIL).run("UPDATE seats SET sold = 7 WHERE id = 1");
        migration.execute("LOCK seats");

        assertThat(TestClient.readRows(migration.execute("SELECT id FROM seats WHERE sold = 3")))
                .isEmpty();
        assertThat(catchError(() -> migration.execute("SELECT id FROM seats WHERE sold = 7"))
                        .code())
                .isEqualTo("40001");
    }

    @Test
    void lockAfterARewriteIgnoresTheChangesOfOtherRows() {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.execute(REWRITE);
        connect(2, RowLockPolicy.FAIL).run("UPDATE seats SET sold = 7 WHERE id = 2");

        assertThat(TestClient.readRows(migration.execute(LOCK_FIRST_SEAT))).containsExactly("0.000");
        assertThat(migration.commit()).isPositive();
    }

    /** The routine restarts after its build, to lock the row that it updates. */
    @Test
    void buildOfARestartedStatementConflictsWithNoWriter() {
        TestClient migration = connect(1, RowLockPolicy.WAIT);
        migration.run("CREATE TABLE versions AS SELECT 1 AS version");
        migration.execute("DO $$ BEGIN " + REWRITE + "; UPDATE versions SET version = 2; END $$");
        connect(2, RowLockPolicy.FAIL).run("UPDATE seats SET sold = 7 WHERE id = 1");

        assertThat(migration.commit()).isPositive();
    }

    @Test
    void waitingMigrationCommitsBesideWritersWithoutALock() {
        TestClient migration = connect(1, RowLockPolicy.WAIT);
        TestClient writer = connect(2, RowLockPolicy.FAIL);
        migration.execute(REWRITE);
        writer.run("UPDATE seats SET sold = 7 WHERE id = 1");
        writer.run("INSERT INTO seats VALUES (0, 1)");

        migration.commit();

        assertThat(migration.run("SELECT sum(sold) FROM seats")).containsExactly("8.000");
        assertThat(countMessages(Message.AcquireRowLocks.class)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 40001", "1000, 55P03"})
    void waitForAnIdleHolderEndsAndLeavesNoLock(long lockTimeoutMillis, String errorCode) {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        TestClient holder = connect(2, RowLockPolicy.FAIL);
        migration.lockTimeoutNanos = Duration.ofMillis(lockTimeoutMillis).toNanos();
        holder.execute(LOCK_FIRST_SEAT);
        migration.execute(REWRITE);

        assertThat(catchError(migration::commit).code()).isEqualTo(errorCode);

        cluster.settle();
        assertThat(connect(3, RowLockPolicy.FAIL)
                        .execute("SELECT FROM seats WHERE id = 2 FOR UPDATE")
                        .getCommandTag())
                .isEqualTo("SELECT 1");
        assertThat(holder.commit()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {REWRITE, "TRUNCATE seats", "DROP TABLE seats"})
    void schemaChangeOfALockedTableIsNotRepeatedForLong(String statement) {
        connect(2, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT);
        try (VirtualSession migration = new VirtualSession(cluster, 1, "migration")) {
            assertThat(catchError(() -> migration.queryRowsOnWorker(statement)).code())
                    .isEqualTo("40001");
        }

        assertThat(countMessages(Message.Commit.class)).isLessThanOrEqualTo(1 + 5);
    }
}
