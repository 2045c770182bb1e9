package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Locking clauses on a table with an escrow column. */
class EscrowRowLockTest extends ClusterLockFixture {
    private static final String LOAD = "SELECT sold FROM seats WHERE id = 1";
    private static final String SELL = "UPDATE seats SET sold = sold + 1 WHERE id = 1";

    @BeforeEach
    void declareEscrowColumn() {
        cluster.connect(1).run("ALTER TABLE seats ADD owner int, ALTER sold SET (escrow = unchecked)");
        cluster.settle();
    }

    @AfterEach
    void assertSitesAgree() {
        cluster.settle();
        cluster.agreement.assertSitesAgree();
    }

    @ParameterizedTest
    @EnumSource(names = {"FAIL", "WAIT"})
    void secondLockerWaitsAndReceivesTheRowOfItsPredecessor(RowLockPolicy policy) {
        TestClient holder = connect(1, policy);
        TestClient waiter = connect(2, policy);
        holder.execute(LOCK_FIRST_SEAT);
        waiter.execute("SELECT FROM seats WHERE id = 2");
        startLocking(waiter, LOCK_FIRST_SEAT);
        cluster.settle();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        holder.execute("UPDATE seats SET sold = 1, owner = 1 WHERE id = 1");
        holder.commit();

        assertThat(readRows(waiter.execute(LOCK_FIRST_SEAT))).containsExactly("1");
        waiter.execute("UPDATE seats SET sold = 2, owner = 2 WHERE id = 1");
        waiter.commit();
        assertThat(waiter.run(LOAD)).containsExactly("2");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAIL", "WAIT"})
    void waiterThatHasLoadedTheCounterAddsItsDifference(RowLockPolicy policy) {
        TestClient holder = connect(1, policy);
        TestClient waiter = connect(2, policy);
        holder.execute(LOCK_FIRST_SEAT);
        waiter.execute(LOAD);
        startLocking(waiter, LOCK_FIRST_SEAT);
        holder.execute("UPDATE seats SET sold = 5 WHERE id = 1");
        holder.commit();

        assertThat(readRows(waiter.execute(LOCK_FIRST_SEAT))).containsExactly("0");
        waiter.execute("UPDATE seats SET sold = 1 WHERE id = 1");
        waiter.commit();
        assertThat(waiter.run(LOAD)).containsExactly("6");
    }

    @ParameterizedTest
    @CsvSource({
        "UPDATE, UPDATE",
        "UPDATE, NO KEY UPDATE",
        "UPDATE, SHARE",
        "UPDATE, KEY SHARE",
        "NO KEY UPDATE, NO KEY UPDATE",
        "SHARE, NO KEY UPDATE"
    })
    void conflictingStrengthIsRefusedWithNowait(String heldStrength, String strength) {
        connect(1, RowLockPolicy.FAIL).execute(LOAD + " FOR " + heldStrength);

        assertThat(catchError(() -> connect(2, RowLockPolicy.FAIL).execute(LOAD + " FOR " + strength + " NOWAIT"))
                        .code())
                .isEqualTo("55P03");
    }

    @ParameterizedTest
    @CsvSource({"SHARE, SHARE", "NO KEY UPDATE, KEY SHARE"})
    void compatibleStrengthIsGranted(String heldStrength, String strength) {
        connect(1, RowLockPolicy.FAIL).execute(LOAD + " FOR " + heldStrength);

        assertThat(readRows(connect(2, RowLockPolicy.FAIL).execute(LOAD + " FOR " + strength + " NOWAIT")))
                .containsExactly("0");
    }

    @ParameterizedTest
    @CsvSource({"FAIL, ''", "WAIT, ''", "OFF, FOR UPDATE"})
    void saleWithoutALockPassesTheHolderAndItsWaiter(RowLockPolicy policy, String clause) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        startLocking(connect(3, RowLockPolicy.FAIL), LOCK_FIRST_SEAT);
        cluster.settle();

        TestClient seller = connect(2, policy);
        seller.execute(LOAD + " " + clause);
        seller.execute(SELL);
        seller.commit();

        holder.execute("UPDATE seats SET sold = 1, owner = 1 WHERE id = 1");
        holder.commit();
        assertThat(holder.run(LOAD)).containsExactly("2");
    }

    @Test
    void version5SharesTheRow() {
        VirtualCluster oldCluster = new VirtualCluster(3, 5);
        TestClient holder = oldCluster.connect(1);
        holder.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        holder.run("ALTER TABLE seats ALTER sold SET (escrow = unchecked)");
        holder.run("INSERT INTO seats VALUES (1, 0)");
        holder.execute(LOCK_FIRST_SEAT);

        assertThat(readRows(oldCluster.connect(1).execute(LOCK_FIRST_SEAT + " NOWAIT")))
                .containsExactly("0");
    }
}
