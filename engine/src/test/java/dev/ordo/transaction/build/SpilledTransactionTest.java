package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.StreamCopy;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions whose reads and writes move to the disk. Here they do so from 10,000 keys on. */
class SpilledTransactionTest {
    private static final String INSERT =
            "INSERT INTO events SELECT n, n % 10, 0 FROM generate_series($1::int, $1::int + 5999) n";

    private static final class HeapSpillSpace implements SpillSpace {
        @Override
        public long getThresholdBytes() {
            return 100_000;
        }

        @Override
        public SpillFile createFile() {
            ByteWriter content = new ByteWriter();
            return new SpillFile() {
                @Override
                public void append(byte[] bytes, int length) {
                    content.writeBytes(bytes, 0, length);
                }

                @Override
                public byte[] read(long position, int length) {
                    return Arrays.copyOfRange(content.array(), (int) position, (int) position + length);
                }

                @Override
                public void close() {}
            };
        }
    }

    private final VirtualCluster cluster = new VirtualCluster(3, ClusterVersion.SUPPORTED, new HeapSpillSpace());
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.execute("CREATE TABLE trains (id int PRIMARY KEY, position int)");
        client.execute("CREATE TABLE events (id int PRIMARY KEY, train_id int REFERENCES trains, speed int)");
        client.execute("CREATE TABLE alarms (event_id int PRIMARY KEY REFERENCES events)");
        client.execute("CREATE INDEX ON events (speed)");
        client.run("INSERT INTO trains SELECT generate_series(0, 9), 0");
    }

    @AfterEach
    void assertSitesAgree() {
        cluster.settle();
        long seqno = cluster.getSite(1).store.getPublishedSeqno();
        cluster.settle();
        assertThat(cluster.getSite(3).dumpRows(seqno))
                .isEqualTo(cluster.getSite(1).dumpRows(seqno));
        assertThat(cluster.getSite(3).countSystemRows(SystemKeys.BUILD)).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UNIQUE (seat) DEFERRABLE                       | 1    | true
            UNIQUE (seat) DEFERRABLE                       | 3000 | true
            UNIQUE (seat) DEFERRABLE                       | 7000 | false
            EXCLUDE USING gist (seat WITH =, legs WITH &&) | 1    | true
            EXCLUDE USING gist (legs WITH &&)              | 3000 | true
            EXCLUDE USING gist (legs WITH &&)              | 7000 | false
            """)
    void insertionHonorsTheLockOnANewKey(String constraint, int seat, boolean isConflict) {
        client.run("CREATE TABLE claims (id int PRIMARY KEY, seat int, legs int4range, " + constraint + ")");
        cluster.settle();
        other.rowLockPolicy = RowLockPolicy.FAIL;
        other.execute("INSERT INTO claims VALUES (0, $1, int4range(2 * $1 + 1, 2 * $1 + 3))", seat);
        other.execute("SELECT FROM claims WHERE id = 0 FOR UPDATE");
        client.execute("INSERT INTO claims SELECT n, n, int4range(2 * n, 2 * n + 2) FROM generate_series(1, 6000) n");

        if (isConflict) {
            assertThat(catchError(client::commit)).hasMessageContaining("row lock");
        } else {
            assertThat(client.commit()).isPositive();
        }
        assertThat(other.commit()).isPositive();
    }

    @Test
    void diskShortagePermitsOnlyDeletions() {
        client.run(INSERT, 1);
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        assertThat(catchError(() -> client.run(INSERT, 10_000)).code()).isEqualTo("53100");
        client.run("DELETE FROM events WHERE id > 1");

        assertThat(client.run("SELECT count(*) FROM events")).containsExactly("1");
        cluster.runUntil(() -> cluster.getSite(3).countSystemRows(SystemKeys.BUILD) == 0);
    }

    @Test
    void diskShortagePermitsDeletionThatUpdatesFewRows() {
        client.run("CREATE TABLE reports (id int PRIMARY KEY, event_id int REFERENCES events ON DELETE SET NULL)");
        client.run("CREATE INDEX ON reports (event_id)");
        client.run(INSERT, 1);
        client.run("INSERT INTO reports VALUES (1, 7)");
        cluster.getSite(1).diskShortage = "the disk is nearly full";

        assertThat(catchError(() -> client.run("UPDATE events SET speed = 1")).code())
                .isEqualTo("53100");
        client.run("DELETE FROM events");

        assertThat(client.run("SELECT count(event_id) FROM reports")).containsExactly("0");
        cluster.runUntil(() -> cluster.getSite(3).countSystemRows(SystemKeys.BUILD) == 0);
    }

    @Test
    void diskShortageEndsRunningBuild() {
        client.run(INSERT, 1);
        cluster.settle();
        fillDiskOnceBuildExists();

        assertThat(catchError(() -> client.execute("CREATE INDEX ON events (train_id)"))
                        .code())
                .isEqualTo("53100");
    }

    @Test
    void statementsSeeTheSpilledWritesThatAreNotRolledBack() {
        client.execute(INSERT, 1);
        client.execute("UPDATE events SET speed = id WHERE id % 2 = 0");
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute("DELETE FROM events");
        client.getTransaction().rollbackToSavepoint(savepoint);
        client.execute("DELETE FROM events WHERE speed > 10");
        other.run("UPDATE trains SET position = 1");
        uploadTransaction();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        assertThat(other.run("SELECT count(*) FROM events")).containsExactly("0");
        client.commit();

        assertThat(client.run("SELECT count(*), sum(speed) FROM events WHERE speed >= 0"))
                .containsExactly("3005,30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO events SELECT -id, 1, 0 FROM events | INSERT INTO events VALUES (-5999, 1, 1)
            UPDATE events SET speed = 1 WHERE speed = 0     | UPDATE events SET train_id = 2 WHERE id = 5999
            DELETE FROM events                              | INSERT INTO alarms VALUES (5999)
            """)
    void writeAfterTheUploadConflicts(String statement, String concurrentWrite) {
        client.run(INSERT, 1);
        client.execute(statement);
        uploadTransaction();
        other.run(concurrentWrite);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void transactionThatBeganAfterTheUploadSeesTheCommitAsAChange() {
        client.run(INSERT, 1);
        client.execute("UPDATE events SET speed = speed + 10");
        uploadTransaction();
        other.execute("UPDATE events SET speed = speed + 1 WHERE id = 7");
        client.commit();
        other.commit();

        assertThat(other.run("SELECT id FROM events WHERE speed = 11")).containsExactly("7");
    }

    /** Allocation counts the work independently of the machine's load. The virtual cluster applies on the calling thread. */
    @Test
    void insertionBesideRowLocksDecodesNoChunkForEachLock() {
        String insert = "INSERT INTO events SELECT 3 * n + $1, 1, 0 FROM generate_series(1, 6000) n";
        client.run(insert, 0);
        client.execute(insert, 1);
        long unlockedByteCount = measureCommitBytes();
        other.execute("SELECT FROM events WHERE id % 3 = 0 FOR UPDATE");
        client.execute(insert, 2);

        assertThat(measureCommitBytes()).isLessThan(2 * unlockedByteCount);
    }

    private long measureCommitBytes() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        cluster.settle();
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        uploadTransaction(cluster.connect(3));
        client.commit();
        cluster.settle();
        return threads.getCurrentThreadAllocatedBytes() - startByteCount;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | UPDATE events SET speed = 1
            true  | DELETE FROM events WHERE id <> 7
            false | DELETE FROM events
            """)
    void keyShareLockExcludesOnlyTheSpilledDeletionOfItsRow(boolean isCommitted, String statement) {
        client.run(INSERT, 1);
        client.execute(statement);
        uploadTransaction(cluster.connect(3));
        other.execute("SELECT FROM events WHERE id = 7 FOR KEY SHARE");

        if (isCommitted) {
            assertThat(client.commit()).isPositive();
        } else {
            assertThat(catchError(client::commit)).hasMessageContaining("row lock");
        }
    }

    @Test
    void rowLockExcludesASpilledWrite() {
        client.run(INSERT, 1);
        other.execute("SELECT FROM events WHERE id = 7 FOR UPDATE");

        assertThat(catchError(() -> client.run("UPDATE events SET speed = 1")).code())
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SELECT count(*) FROM (SELECT FROM events FOR SHARE) e | INSERT INTO events SELECT -id, 1, 0 FROM events
            true  | SELECT count(*) FROM (SELECT FROM events FOR SHARE) e | INSERT INTO events SELECT id + 1, 1, 0 FROM events
            false | SELECT count(*) FROM (SELECT FROM events FOR SHARE) e | UPDATE events SET speed = 1
            false | LOCK events IN SHARE MODE                             | INSERT INTO events SELECT -id, 1, 0 FROM events
            false | LOCK events IN SHARE MODE                             | INSERT INTO events SELECT id + 1, 1, 0 FROM events
            """)
    void lockOnAllRowsPermitsOnlyASpilledInsertion(boolean isCommitted, String lock, String statement) {
        client.run("INSERT INTO events SELECT 2 * n, 1, 0 FROM generate_series(1, 20500) n");
        cluster.settle();
        other.execute(lock);

        client.execute(statement);
        uploadTransaction(cluster.connect(3));

        if (isCommitted) {
            assertThat(client.commit()).isPositive();
        } else {
            assertThat(catchError(client::commit)).hasMessageContaining("row lock");
        }
    }

    @Test
    void tableLockThatStillWaitsPermitsASpilledUpdate() {
        client.run(INSERT, 1);
        client.run("CREATE TABLE stations AS SELECT 1 AS id");
        cluster.settle();
        cluster.connect(3).execute("SELECT FROM stations FOR UPDATE");
        CompletableFuture<?> lock =
                new VirtualSession(cluster, 2, "locker").startQuery("BEGIN; LOCK events, stations IN SHARE MODE");
        client.execute("UPDATE events SET speed = 1");
        uploadTransaction();

        assertThat(client.commit()).isPositive();
        assertThat(lock).isNotDone();
    }

    @Test
    void waitingUpdateLocksItsSpilledRows() {
        client.run(INSERT, 1);
        client.rowLockPolicy = RowLockPolicy.WAIT;
        client.execute("UPDATE events SET speed = 1");

        assertThat(catchError(() -> other.run("SELECT FROM events WHERE id = 1 FOR UPDATE NOWAIT"))
                        .code())
                .isEqualTo("55P03");
        uploadTransaction();
        assertThat(client.commit()).isPositive();
    }

    @Test
    void loadsOfDisjointRangesBothCommit() {
        client.execute(INSERT, 1);
        uploadTransaction();
        other.run(INSERT, 10_000);
        client.commit();

        assertThat(client.run("SELECT count(*) FROM events WHERE speed = 0")).containsExactly("12000");
    }

    @Test
    void loadAbortsAnIndexBuildThatWouldMissItsRows() {
        client.run(INSERT, 1);
        client.execute("CREATE INDEX ON events (train_id)");
        other.run(INSERT, 10_000);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void migrationRewritesAndUpdatesAllRows() {
        client.run(INSERT, 1);
        client.execute("ALTER TABLE events ALTER speed TYPE numeric, ADD code int");
        client.execute("UPDATE events SET code = -id, speed = 0.5");
        client.run("CREATE UNIQUE INDEX ON events (code)");

        assertThat(client.run("SELECT sum(speed) FROM events WHERE code < 0")).containsExactly("3000.0");
    }

    @Test
    void changeStreamGetsAllRowsOfAPublishedTable() {
        client.run("CREATE PUBLICATION everything FOR ALL TABLES");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        StreamCopy copy = new StreamCopy(cluster.getSite(1).store.acquireSnapshot());
        client.run(INSERT, 1);
        copy.advanceTo(cluster.getSite(1).store.acquireSnapshot());

        assertThat(copy.getChangeCount()).isEqualTo(6000);
    }

    @Test
    void foreignKeysHoldForEachOfManyRows() {
        String insert = "INSERT INTO events SELECT n, n / $1, 0 FROM generate_series(1, 21000) n";
        assertThat(catchError(() -> client.execute(insert, 2100)).code()).isEqualTo("23503");
        client.execute(insert, 3000);
        client.execute("INSERT INTO alarms VALUES (21000)");

        assertThat(catchError(() -> client.execute("DELETE FROM events")).detail())
                .contains("(21000)");
        client.rollback();
    }

    private void fillDiskOnceBuildExists() {
        if (cluster.getSite(1).countSystemRows(SystemKeys.BUILD) > 0) {
            cluster.getSite(1).diskShortage = "the disk is nearly full";
        } else {
            cluster.schedule(1_000_000, this::fillDiskOnceBuildExists);
        }
    }

    private void uploadTransaction() {
        uploadTransaction(other);
    }

    private void uploadTransaction(TestClient observer) {
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        assertThat(observer.run("SELECT work FROM ordo_builds")).containsExactly("large transaction");
    }

    @Test
    void stableCheckSeesTheRowsFromBeforeItsSpilledStatement() throws Exception {
        client.run("""
                CREATE FUNCTION get_speed(event_id int) RETURNS int STABLE
                RETURN (SELECT max(speed) FROM events WHERE id BETWEEN event_id - 1 AND event_id)""");
        client.run("ALTER TABLE events ADD CHECK (get_speed(id) IS DISTINCT FROM speed)");
        client.runOnWorker(() -> client.execute(INSERT, 1L));
        client.runOnWorker(() -> client.execute("UPDATE events SET speed = speed + 1"));
        client.runOnWorker(() -> client.execute("UPDATE events SET speed = speed + 1 FROM (VALUES (1), (2)) repeats"));
        client.runOnWorker(client::commit);
        assertThat(other.queryOnWorker("SELECT count(*) FROM events WHERE speed = 2"))
                .containsExactly("6000");
    }
}
