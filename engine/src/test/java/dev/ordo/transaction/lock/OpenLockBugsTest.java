package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where row locks exclude less, or abort more, than PostgreSQL's. */
class OpenLockBugsTest extends ClusterLockFixture {
    private static final String SELL = "UPDATE seats SET sold = sold + 1 WHERE id = %d";

    @Test
    void rowWithAnEscrowColumnHasTwoHolders() {
        cluster.connect(1).run("ALTER TABLE seats ALTER sold SET (escrow = unchecked)");
        cluster.settle();
        connect(1, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT);

        assertLockIsStillGranted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowOfAnIdleOrCutOffHolderGetsASecondHolder(boolean isCutOff) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.rowLockIdleTimeoutNanos = isCutOff ? 0 : Duration.ofSeconds(5).toNanos();
        holder.execute(LOCK_FIRST_SEAT);
        loseLocks(isCutOff);

        assertLockIsStillGranted();
    }

    private void assertLockIsStillGranted() {
        Throwable error = catchThrowable(() -> connect(2, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT));
        ExpectedFailure.assertStillFails(
                "the error of the second holder",
                () -> assertThat(error).as("the error of the second holder").isNotNull());
    }

    @Test
    void relativeUpdateFailsBesideARowLock() {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        TestClient seller = connect(2, RowLockPolicy.FAIL);
        seller.execute(SELL.formatted(1));
        CompletableFuture<Long> sale = seller.startCommit();
        cluster.runFor(Duration.ofMillis(500));
        holder.commit();

        Throwable error = catchThrowable(() -> cluster.await(sale));
        ExpectedFailure.assertStillFails("row lock", () -> assertThat(error).isNull());
    }

    @Test
    void relativeUpdatesThatWaitDeadlock() {
        TestClient first = connect(1, RowLockPolicy.WAIT);
        TestClient second = connect(2, RowLockPolicy.WAIT);
        first.execute(SELL.formatted(1));
        second.execute(SELL.formatted(2));
        startLocking(first, SELL.formatted(2));
        cluster.settle();

        Throwable error = catchThrowable(() -> second.execute(SELL.formatted(1)));
        ExpectedFailure.assertStillFails(
                "deadlock detected", () -> assertThat(error).isNull());
    }
}
