package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Row locks beside builds and other schema changes, at sites whose hints, caches and restart times differ. */
class LockAgreementTest extends ClusterLockFixture {
    private static final String REWRITE = "ALTER TABLE jobs ADD token uuid DEFAULT gen_random_uuid()";
    private static final List<String> BUILDS = List.of(
            REWRITE,
            "ALTER TABLE jobs ALTER state TYPE bigint USING state + 1",
            "CREATE INDEX ON jobs (state)",
            "CREATE TABLE copied_jobs AS SELECT * FROM jobs",
            "TRUNCATE jobs");
    private static final List<String> STATEMENTS = List.of(
            "SELECT id FROM jobs WHERE id > %d ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
            "SELECT id FROM jobs JOIN seats USING (id) WHERE id > %d ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
            "SELECT id FROM copied_jobs JOIN seats USING (id) WHERE id > %d LIMIT 3 FOR UPDATE SKIP LOCKED",
            "SELECT id FROM jobs WHERE id = %d FOR SHARE",
            "SELECT count(*) FROM jobs WHERE state < %d",
            "UPDATE jobs SET state = state + 1 WHERE id = %d",
            "UPDATE seats SET sold = sold + 1 WHERE id = %d",
            "DELETE FROM jobs WHERE id = %d",
            "INSERT INTO jobs (id, state) VALUES (-%d, 0)");

    @BeforeEach
    void createJobs() {
        TestClient client = cluster.connect(1);
        client.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int)");
        client.run("INSERT INTO jobs SELECT generate_series(1, 1100), 0");
        cluster.settle();
    }

    @AfterEach
    void assertSitesAgree() {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.agreement.assertSitesAgree();
        long seqno = cluster.getSite(1).store.getPublishedSeqno();
        cluster.settle();
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            assertThat(site.dumpRows(seqno)).isEqualTo(cluster.getSite(1).dumpRows(seqno));
        }
    }

    private void restartSite(int siteId) {
        cluster.getSite(siteId).restartAt(cluster.getSite(siteId).store.getPublishedSeqno());
        cluster.runUntil(() -> cluster.getSite(siteId).engine.isCurrent());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void skipLockedGetsTheRowsOfItsOwnBuild(int siteId) {
        TestClient client = connect(siteId, RowLockPolicy.FAIL);
        client.execute(REWRITE);
        client.execute("SELECT count(*) FROM jobs");
        restartSite(3);

        assertThat(readRows(client.execute("SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED")))
                .containsExactly("1", "2");
        client.execute("UPDATE seats SET sold = 1 WHERE id = 1");
        assertThat(client.commit()).isPositive();
    }

    @Test
    void candidateOfAnUncommittedTableIsGrantedAtEverySite() {
        RowLock lock = new RowLock(Bytes.concat(TableLayout.encodePrefix(30), new byte[] {1}), RowLockMode.UPDATE);
        RowLockRequest request = new RowLockRequest(
                cluster.getSite(1).store.getPublishedSeqno(),
                List.of(),
                new BitSet(),
                List.of(new RowLockRequest.Choice(1, List.of(List.of(lock)))));

        cluster.apply(new Message.AcquireRowLocks(7, 9, List.of(), request));

        assertThat(cluster.getSites())
                .allSatisfy(site ->
                        assertThat(site.countSystemRows(SystemKeys.ROW_LOCKS)).isOne());
    }

    @Test
    void candidateOfATruncatedTableIsNotGranted() {
        TestClient client = connect(2, RowLockPolicy.FAIL);
        TestClient truncater = connect(1, RowLockPolicy.FAIL);
        truncater.execute("TRUNCATE seats");
        var _ = truncater.startCommit();
        cluster.runFor(Duration.ofMillis(10));

        startLocking(client, LOCK_FREE_SEAT);
        cluster.settle();

        assertThat(cluster.getSite(1).countSystemRows(SystemKeys.ROW_LOCKS)).isZero();
    }

    @Test
    void scanOfAnUndoneBuildIsNotCertified() {
        TestClient client = connect(1, RowLockPolicy.FAIL);
        client.execute("UPDATE seats SET sold = 1 WHERE id = 1");
        Transaction transaction = client.getTransaction();
        var savepoint = transaction.createSavepoint();
        client.execute(REWRITE);
        var openScan = client.execute("SELECT id FROM jobs");
        transaction.rollbackToSavepoint(savepoint);
        openScan.close();

        assertThat(client.commit()).isPositive();
    }

    @Test
    void backfillBesideAnotherNewColumnAndALockedRowAborts() {
        TestClient migration = connect(1, RowLockPolicy.FAIL);
        migration.run("INSERT INTO jobs SELECT generate_series(2000, 14000), 0");
        migration.execute("ALTER TABLE jobs ADD points int");
        migration.execute("UPDATE jobs SET points = id + 100");
        connect(3, RowLockPolicy.FAIL).run("ALTER TABLE jobs ADD note text");
        cluster.settle();
        connect(2, RowLockPolicy.FAIL).execute("SELECT FROM jobs WHERE id = 1 FOR UPDATE");

        SqlException error = catchError(migration::commit);

        assertThat(error.code()).isEqualTo("40001");
        assertThat(error).hasMessageNotContaining("row lock");
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomTransactionsHaveTheSameOutcomesAtAllSites(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TestClient> clients =
                List.of(connect(1, RowLockPolicy.FAIL), connect(2, RowLockPolicy.FAIL), connect(2, RowLockPolicy.WAIT));
        clients.forEach(
                client -> client.lockTimeoutNanos = Duration.ofMillis(300).toNanos());
        cluster.getSite(3).replaysInParallel = true;
        cluster.getSite(3).prefetchesWhenDecoded = true;
        int commitCount = 0;

        for (int index = 0; index < 60; index++) {
            TestClient client = clients.get(random.nextInt(clients.size()));
            try {
                switch (random.nextInt(12)) {
                    case 0 -> restartSite(3);
                    case 1, 2 -> client.execute(BUILDS.get(random.nextInt(BUILDS.size())));
                    case 3, 4, 5 -> commitCount += client.commit() > 0 ? 1 : 0;
                    default ->
                        client.execute(STATEMENTS
                                .get(random.nextInt(STATEMENTS.size()))
                                .formatted(random.nextInt(6)));
                }
            } catch (SqlException error) {
                assertThat(error.code()).isIn("40001", "55P03", "42P01", "42P07", "42701", "23505");
                client.rollback();
            }
        }

        clients.forEach(TestClient::rollback);
        assertThat(commitCount).isPositive();
    }
}
