package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** LOCK TABLE beside the writes of other transactions. */
class TableLockTest extends ClusterLockFixture {
    private static final String INSERT = "INSERT INTO seats VALUES (61, 0)";
    private static final List<String> WRITES = List.of(
            INSERT,
            "INSERT INTO seats SELECT generate_series(100, 6000), 0",
            "UPDATE seats SET sold = 1 WHERE id = 1",
            "DELETE FROM seats WHERE id = 2",
            "TRUNCATE seats");

    @AfterEach
    void assertSitesAgree() {
        cluster.agreement.assertSitesAgree();
    }

    @ParameterizedTest
    @CsvSource({"SHARE, FAIL", "SHARE, OFF", "SHARE ROW EXCLUSIVE, FAIL", "EXCLUSIVE, WAIT", "ACCESS EXCLUSIVE, OFF"})
    void lockExcludesTheWritesOfOthersOnly(String mode, RowLockPolicy policy) {
        TestClient holder = connect(1, policy);
        TestClient writer = connect(2, RowLockPolicy.FAIL);
        holder.execute("LOCK seats IN " + mode + " MODE");
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());

        assertThat(WRITES)
                .allSatisfy(
                        write -> assertThat(catchError(() -> writer.run(write))).hasMessageContaining("row lock"));
        assertThat(writer.run("SELECT count(*) FROM seats")).containsExactly("60");
        assertThat(readRows(holder.execute(LOCK_FREE_SEAT))).containsExactly("1");
        holder.execute("INSERT INTO seats VALUES (62, 0)");
        holder.execute("UPDATE seats SET sold = 2");
        holder.commit();

        cluster.settle();
        WRITES.forEach(writer::run);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE"})
    void weakModeExcludesNoWrite(String mode) {
        connect(1, RowLockPolicy.FAIL).execute("LOCK seats IN " + mode + " MODE");
        TestClient writer = connect(2, RowLockPolicy.FAIL);

        WRITES.forEach(writer::run);

        assertThat(writer.run("SELECT count(*) FROM seats")).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {INSERT, "UPDATE seats SET sold = 1 WHERE id = 1"})
    void writerWaitsForTheHolder(String write) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient writer = connect(2, RowLockPolicy.WAIT);
        holder.execute("LOCK seats IN SHARE MODE");
        cluster.settle();

        startLocking(writer, write);
        holder.execute("UPDATE seats SET sold = 2");
        long holderSeqno = holder.commit();

        assertThat(writer.execute(write).getRowCount()).isOne();
        assertThat(writer.commit()).isGreaterThan(holderSeqno);
    }

    @ParameterizedTest
    @EnumSource
    void lockWaitsForTheHolderOfARowAndSeesItsWrites(RowLockPolicy policy) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient locker = connect(2, policy);
        holder.execute(LOCK_FIRST_SEAT);
        assertThat(catchError(() -> locker.execute("LOCK seats IN SHARE MODE NOWAIT")))
                .hasMessage("could not obtain lock on relation \"seats\"");
        locker.rollback();

        startLocking(locker, "LOCK seats IN SHARE MODE");
        cluster.settle();
        holder.execute(INSERT);
        holder.commit();

        locker.execute("LOCK seats IN SHARE MODE");
        assertThat(readRows(locker.execute("SELECT count(*) FROM seats"))).containsExactly("61");
    }

    @Test
    void lockFollowsATruncationByItsPredecessor() {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient locker = connect(2, RowLockPolicy.FAIL);
        holder.execute("LOCK seats");
        startLocking(locker, "LOCK seats IN SHARE MODE");
        holder.execute("TRUNCATE seats");
        holder.commit();

        locker.execute("LOCK seats IN SHARE MODE");

        assertThat(catchError(() -> holder.run(INSERT))).hasMessageContaining("row lock");
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "order_view"})
    void lockCoversPartitionsAndTheTablesOfAView(String relation) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.run("CREATE TABLE orders (id int) PARTITION BY RANGE (id)");
        holder.run("CREATE TABLE all_orders PARTITION OF orders DEFAULT");
        holder.run("CREATE VIEW order_view AS SELECT * FROM orders");
        holder.execute("LOCK " + relation);

        assertThat(catchError(() -> cluster.connect(1).run("INSERT INTO all_orders VALUES (1)")))
                .hasMessageContaining("row lock");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO orders VALUES (2, 0)", "UPDATE orders SET sold = 1", "DELETE FROM seats"})
    void lockCoversAPartitionThatWasAddedBeforeTheFinalization(String write) {
        VirtualCluster cluster = new VirtualCluster(3, 5);
        TestClient holder = cluster.connect(1);
        TestClient writer = cluster.connect(1);
        holder.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        holder.run("INSERT INTO seats VALUES (1, 0)");
        holder.run("CREATE TABLE orders (id int, sold int) PARTITION BY RANGE (id)");
        holder.execute("LOCK orders");
        writer.run("ALTER TABLE orders ATTACH PARTITION seats DEFAULT");
        cluster.finalizeUpgrade();

        assertThat(catchError(() -> writer.run(write))).hasMessageContaining("row lock");

        writer.rowLockPolicy = RowLockPolicy.WAIT;
        cluster.await(writer.getTransaction().awaitReady());
        startLocking(writer, write);
        holder.rollback();
        assertThat(writer.run(write)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders       | FAIL | CREATE TABLE late_orders PARTITION OF orders DEFAULT
            orders       | OFF  | ALTER TABLE orders ATTACH PARTITION seats DEFAULT
            seats        | FAIL | ALTER TABLE orders ATTACH PARTITION seats DEFAULT
            orders       | FAIL | ALTER TABLE orders DETACH PARTITION early_orders
            early_orders | FAIL | ALTER TABLE orders DETACH PARTITION early_orders
            """)
    void lockExcludesTheChangesOfPartitions(String table, RowLockPolicy policy, String change) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient migration = connect(1, policy);
        holder.run("CREATE TABLE orders (id int, sold int) PARTITION BY LIST (id)");
        holder.run("CREATE TABLE early_orders PARTITION OF orders FOR VALUES IN (0)");
        holder.execute("LOCK " + table + " IN SHARE MODE");

        assertThat(catchError(() -> migration.run(change))).hasMessageContaining("row lock");

        migration.rowLockPolicy = RowLockPolicy.WAIT;
        cluster.await(migration.getTransaction().awaitReady());
        startLocking(migration, change);
        holder.execute("INSERT INTO orders VALUES (0, 0)");
        long holderSeqno = holder.commit();
        migration.execute(change);
        assertThat(migration.commit()).isGreaterThan(holderSeqno);
    }

    @Test
    void holderChangesItsOwnPartitions() {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.run("CREATE TABLE orders (id int, sold int) PARTITION BY LIST (id)");
        holder.execute("LOCK orders, seats");
        holder.execute("ALTER TABLE orders ATTACH PARTITION seats DEFAULT");

        assertThat(holder.commit()).isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FAIL | ALTER TABLE seats ADD note text | LOCK seats
            FAIL | ALTER TABLE seats ADD note text | LOCK staging IN SHARE MODE
            WAIT | CREATE INDEX ON seats (sold)    | DROP TABLE staging
            WAIT | UPDATE seats SET sold = 1       | TRUNCATE staging
            """)
    void lockOfAMigrationIgnoresUnrelatedDdl(RowLockPolicy policy, String change, String lock) {
        TestClient migration = connect(1, policy);
        migration.run("CREATE TABLE staging AS SELECT 1 AS id");
        migration.execute(change);
        cluster.connect(1).run("CREATE TABLE unrelated (id int)");

        migration.execute(lock);

        assertThat(readRows(migration.execute("SELECT count(*) FROM seats"))).containsExactly("60");
        assertThat(migration.commit()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK seats", LOCK_FIRST_SEAT})
    void lockOfAMigrationFailsAfterAChangeOfItsTable(String lock) {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.execute("CREATE TABLE staging (id int)");
        cluster.connect(1).run("TRUNCATE seats");

        assertThat(catchError(() -> migration.execute(lock)).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM orders WHERE id = 11",
                "SELECT * FROM notes",
                "SELECT * FROM later",
                "SELECT count(*) FROM information_schema.columns"
            })
    void migrationUsesNoDefinitionThatThePreviousHolderHasChanged(String query) {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        TestClient previousHolder = connect(2, RowLockPolicy.FAIL);
        migration.run("CREATE TABLE orders (id int) PARTITION BY RANGE (id)");
        migration.run("CREATE TABLE notes (id int)");
        cluster.settle();
        previousHolder.run("CREATE TABLE unrelated (id int)");
        migration.execute("ALTER TABLE seats ADD note text");
        previousHolder.execute(LOCK_FIRST_SEAT);
        previousHolder.execute("CREATE TABLE all_orders PARTITION OF orders DEFAULT");
        previousHolder.execute("ALTER TABLE notes ADD body text");
        previousHolder.execute("CREATE TABLE later (id int)");
        previousHolder.run("INSERT INTO orders VALUES (11)");
        migration.execute(LOCK_FIRST_SEAT);

        assertThat(catchError(() -> migration.execute(query)).code()).isEqualTo("40001");
    }

    @Test
    void viewLocksNoTableThatItsOwnerCannotLock() {
        TestClient client = connect(1, RowLockPolicy.FAIL);
        client.run("CREATE ROLE reader");
        client.run("CREATE VIEW seat_view AS SELECT * FROM seats");
        client.run("ALTER VIEW seat_view OWNER TO reader");

        assertThat(catchError(() -> client.execute("LOCK seat_view")).code()).isEqualTo("42501");
    }

    @Test
    void lockHasNoIdleTimeout() {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.rowLockIdleTimeoutNanos = Duration.ofSeconds(1).toNanos();
        holder.execute("LOCK seats");
        cluster.runFor(Duration.ofSeconds(3));

        holder.execute(INSERT);
        assertThat(holder.commit()).isPositive();
    }

    @Test
    void clusterVersion5PermitsInsertionsAsItsReleaseDoes() {
        VirtualCluster mixedCluster = new VirtualCluster(3, 5);
        TestClient holder = mixedCluster.connect(1);
        TestClient writer = mixedCluster.connect(1);
        holder.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        holder.execute("LOCK seats");

        writer.run(INSERT);

        assertThat(catchError(() -> writer.run("DELETE FROM seats"))).hasMessageContaining("row lock");
    }
}
