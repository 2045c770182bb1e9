package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The row locks of one statement, over its scans and attempts. */
class StatementLockTest extends ClusterLockFixture {
    private static final String CALL = "SELECT run_job()";

    private void createFunction(String body) {
        cluster.connect(1)
                .run("CREATE FUNCTION run_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job_id int := 0; BEGIN "
                        + body + " END $$");
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET sold = 1 WHERE id = (" + LOCK_FREE_SEAT + ") RETURNING id",
                "DELETE FROM seats WHERE id = (" + LOCK_FREE_SEAT + ") RETURNING id",
                CALL
            })
    void simultaneousClaimsThatWriteDoNotWait(String claim) {
        createFunction(
                "job_id := (" + LOCK_FREE_SEAT + "); UPDATE seats SET sold = 2 WHERE id = job_id + 30; RETURN job_id;");
        List<TestClient> workers = IntStream.range(0, 6)
                .mapToObj(index -> connect(index % 3 + 1, RowLockPolicy.WAIT))
                .toList();

        workers.forEach(worker -> startLocking(worker, claim));

        assertThat(workers.stream().flatMap(worker -> readRows(worker.execute(claim)).stream()))
                .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
        assertThat(workers).allSatisfy(worker -> assertThat(worker.commit()).isPositive());
    }

    @Test
    void repeatedScanLocksOnlyTheRowThatItReturns() {
        assertThat(readRows(connect(1, RowLockPolicy.FAIL).execute("""
                SELECT DISTINCT seat.id FROM generate_series(1, 20) scan_index,
                LATERAL (SELECT id FROM seats WHERE scan_index > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) seat"""))).containsExactly("1");

        assertThat(readRows(connect(2, RowLockPolicy.FAIL).execute("SELECT FROM seats FOR UPDATE SKIP LOCKED")))
                .hasSize(59);
    }

    @Test
    void scanPassesOverARowThatOnlyAWaiterObstructs() {
        connect(1, RowLockPolicy.FAIL).execute("SELECT FROM seats WHERE id = 1 FOR KEY SHARE");
        startLocking(connect(2, RowLockPolicy.WAIT), "DELETE FROM seats WHERE id = 1");
        cluster.settle();

        assertThat(readRows(connect(3, RowLockPolicy.FAIL)
                        .execute("SELECT FROM seats WHERE id < 2 FOR NO KEY UPDATE SKIP LOCKED")))
                .isEmpty();
        assertThat(countMessages(Message.AcquireRowLocks.class)).isEqualTo(3);
    }

    @Test
    void grantedRowThatNoLongerMatchesIsReleased() {
        TestClient writer = connect(1, RowLockPolicy.FAIL);
        TestClient client = connect(1, RowLockPolicy.FAIL);
        writer.execute("UPDATE seats SET sold = 7 WHERE id = 60");
        var _ = writer.startCommit();

        assertThat(
                        readRows(
                                client.execute(
                                        "SELECT id FROM seats WHERE sold + (SELECT sold FROM seats WHERE id = 60) = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")))
                .isEmpty();
        client.rollback();
        cluster.settle();

        assertThat(cluster.getSite(1).countSystemRows(SystemKeys.ROW_LOCKS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "SELECT count(*) FROM generate_series(1, 20) n, LATERAL (SELECT FROM seats WHERE id = 30 + n OFFSET 0) seat"
            })
    void countAfterAScanOfTheSameRangeConflictsWithADeletion(String otherReads) {
        TestClient worker = connect(2, RowLockPolicy.FAIL);
        worker.run("UPDATE seats SET sold = 7 WHERE id = 1");
        worker.run("CREATE INDEX ON seats (sold)");
        worker.execute(LOCK_FIRST_SEAT);
        cluster.settle();
        TestClient poller = connect(1, RowLockPolicy.FAIL);
        poller.execute("SELECT id FROM seats WHERE sold = 7 LIMIT 1 FOR UPDATE SKIP LOCKED");
        assertThat(readRows(poller.execute("SELECT count(*) FROM seats WHERE sold = 7")))
                .containsExactly("1");
        poller.execute(otherReads.isEmpty() ? "SELECT" : otherReads);
        poller.execute("CREATE TABLE report (id int)");

        worker.execute("DELETE FROM seats WHERE id = 1");
        worker.commit();

        assertThat(catchError(poller::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource({"FOR UPDATE, true", "FOR KEY SHARE, false", "FOR KEY SHARE NOWAIT, false"})
    void routineGetsARowAfterItsNowaitHasFailed(String fallback, boolean holderEnds) {
        createFunction("""
                PERFORM FROM seats WHERE id = 1 FOR UPDATE NOWAIT; RETURN 1;
                EXCEPTION WHEN lock_not_available THEN PERFORM FROM seats WHERE id = 1 %s; RETURN 2;""".formatted(fallback));
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute("SELECT FROM seats WHERE id = 1 FOR NO KEY UPDATE");
        if (holderEnds) {
            cluster.schedule(Duration.ofSeconds(1).toNanos(), holder::rollback);
        }

        assertThat(readRows(connect(2, RowLockPolicy.WAIT).execute(CALL))).containsExactly(holderEnds ? "1" : "2");
        assertThat(catchError(() -> cluster.connect(3).run("DELETE FROM seats WHERE id = 1")))
                .hasMessageContaining("row lock");
    }

    @Test
    void routineThatRepeatsNowaitGetsTheRowOnceItIsFree() {
        createFunction("""
                FOR attempt IN 1..3 LOOP BEGIN
                    PERFORM FROM seats WHERE id = 1 FOR UPDATE NOWAIT; RETURN 1;
                EXCEPTION WHEN lock_not_available THEN END; END LOOP; RETURN 0;""");
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient caller = connect(1, RowLockPolicy.FAIL);
        holder.execute(LOCK_FIRST_SEAT);
        assertThat(readRows(caller.execute(CALL))).containsExactly("0");

        startLocking(caller, CALL);
        holder.rollback();
        cluster.settle();

        assertThat(readRows(caller.execute(CALL))).containsExactly("1");
    }

    @Test
    void routineTakesItsRowLockBeforeItsAdvisoryLock() {
        createFunction("PERFORM FROM seats WHERE id = 1 FOR UPDATE; PERFORM pg_advisory_xact_lock(5); RETURN 1;");
        TestClient first = connect(1, RowLockPolicy.WAIT);
        TestClient second = connect(2, RowLockPolicy.WAIT);
        first.execute(LOCK_FIRST_SEAT);
        startLocking(second, CALL);
        cluster.settle();

        first.execute("SELECT pg_advisory_xact_lock(5)");
        first.rollback();

        assertThat(readRows(second.execute(CALL))).containsExactly("1");
    }

    @Test
    void lockTimeoutAppliesToEachWait() {
        createFunction("""
                SELECT sold INTO job_id FROM seats WHERE id = 1 FOR UPDATE;
                PERFORM FROM seats WHERE id = job_id FOR UPDATE; RETURN job_id;""");
        TestClient first = connect(1, RowLockPolicy.FAIL);
        TestClient second = connect(1, RowLockPolicy.FAIL);
        first.execute(LOCK_FIRST_SEAT);
        first.execute("UPDATE seats SET sold = 2 WHERE id = 1");
        second.execute("SELECT FROM seats WHERE id = 2 FOR UPDATE");
        TestClient caller = connect(2, RowLockPolicy.WAIT);
        caller.lockTimeoutNanos = Duration.ofSeconds(3).toNanos();
        cluster.schedule(Duration.ofSeconds(2).toNanos(), () -> Futures.whenDone(first.startCommit(), _ -> {}));
        cluster.schedule(Duration.ofSeconds(4).toNanos(), second::rollback);

        assertThat(readRows(caller.execute(CALL))).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "1, 9, true", "9, 1, false"})
    void idleTimeoutFollowsItsSetting(int firstSeconds, int laterSeconds, boolean keepsLock) {
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.rowLockIdleTimeoutNanos = Duration.ofSeconds(firstSeconds).toNanos();
        holder.execute(LOCK_FIRST_SEAT);
        holder.rowLockIdleTimeoutNanos = Duration.ofSeconds(laterSeconds).toNanos();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(readRows(connect(2, RowLockPolicy.FAIL).execute(LOCK_FREE_SEAT)))
                .containsExactly(keepsLock ? "2" : "1");
    }

    @Test
    void statementWhoseRowsDependOnTheClockEnds() {
        TestClient client = connect(1, RowLockPolicy.FAIL);
        client.run(
                "CREATE TABLE holds AS SELECT now() + n * interval '10 ms' AS expiry FROM generate_series(1, 900) n");

        assertThat(readRows(client.execute("SELECT FROM holds WHERE expiry < clock_timestamp() FOR UPDATE")))
                .isNotEmpty();
        assertThat(countMessages(Message.AcquireRowLocks.class)).isEqualTo(3);
    }

    @Test
    void routineClaimsManyRowsOneByOne() {
        TestClient client = connect(1, RowLockPolicy.FAIL);
        client.run("CREATE TABLE jobs (id text PRIMARY KEY)");
        client.run("INSERT INTO jobs SELECT md5(n::text) || repeat('x', 60) FROM generate_series(1, 2000) n");
        createFunction("""
                DECLARE last_id text := ''; BEGIN LOOP
                    SELECT id INTO last_id FROM jobs WHERE id > last_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
                    EXIT WHEN NOT FOUND;
                    job_id := job_id + 1;
                END LOOP; END; RETURN job_id;""");

        assertThat(readRows(client.execute(CALL))).containsExactly("2000");
    }

    @Test
    void claimsCountTowardTheMemoryOfTransactions() {
        TestClient client = connect(1, RowLockPolicy.OFF);
        client.run("INSERT INTO seats SELECT generate_series(61, 5000), 0");
        client.execute("SELECT count(*) FROM (SELECT FROM seats FOR UPDATE SKIP LOCKED) s");
        long usedBytes = client.getSiteMemory().getReservedBytes();

        assertThat(readRows(connect(1, RowLockPolicy.OFF).execute(LOCK_FREE_SEAT)))
                .isEmpty();

        assertThat(client.getSiteMemory().getReservedBytes() - usedBytes).isGreaterThan(500_000);
    }
}
