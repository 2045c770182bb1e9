package dev.ordo.transaction.lock;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import dev.ordo.engine.Engine;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.RowLockPolicy;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A locking clause on a row that its own transaction has inserted, moved or rewritten. */
class OwnRowLockTest extends ClusterLockFixture {
    private static final String INSERT = "INSERT INTO payments (order_id) VALUES (7) ON CONFLICT DO NOTHING";
    private static final String LOCK = "SELECT order_id FROM payments WHERE order_id = 7 FOR UPDATE";
    private static final String NO_OVERLAP = "EXCLUDE USING gist (seat WITH =, legs WITH &&)";
    private static final String INSERT_CLAIM = "INSERT INTO claims VALUES (%d, %s)";
    private static final String LOCK_CLAIM = "SELECT id FROM claims WHERE id = $1 FOR UPDATE";

    @AfterEach
    void assertSitesAgree() {
        cluster.agreement.assertSitesAgree();
    }

    private void runSchemaChange(String... statements) {
        TestClient client = cluster.connect(1);
        for (String statement : statements) {
            client.run(statement);
        }
        cluster.settle();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            order_id int PRIMARY KEY                                          | ''
            order_id int PRIMARY KEY                                          | SKIP LOCKED
            order_id int UNIQUE                                               | ''
            id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id int UNIQUE | ''
            id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id int UNIQUE | SKIP LOCKED
            """)
    void insertedKeyHasOneHolder(String columns, String option) {
        runSchemaChange("CREATE TABLE payments (" + columns + ")");
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient competitor = connect(2, RowLockPolicy.FAIL);
        holder.execute(INSERT);
        competitor.execute(INSERT);

        assertThat(readRows(holder.execute(LOCK + " " + option))).containsExactly("7");
        assertThat(catchError(() -> competitor.execute(LOCK + " " + option)))
                .hasMessageContaining("could not obtain lock");
        competitor.rollback();
        assertThat(catchError(() -> competitor.run(INSERT))).hasMessageContaining("row lock");
        assertThat(holder.commit()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", "UNIQUE"})
    void insertionWaitsForTheHolderOfItsKey(String constraint) {
        runSchemaChange("CREATE TABLE payments (order_id int " + constraint + ")");
        TestClient holder = connect(1, RowLockPolicy.WAIT);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        holder.execute(INSERT);
        holder.execute(LOCK);
        cluster.settle();

        startLocking(waiter, INSERT);
        holder.commit();

        assertThat(waiter.execute(INSERT).getRowCount()).isZero();
        assertThat(readRows(waiter.execute(LOCK))).containsExactly("7");
        waiter.execute("DELETE FROM payments");
        assertThat(waiter.commit()).isPositive();
    }

    @Test
    void waiterDoesNotReceiveAKeyThatItsPredecessorHasInserted() {
        runSchemaChange("CREATE TABLE payments (order_id int PRIMARY KEY)");
        TestClient holder = connect(1, RowLockPolicy.WAIT);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        waiter.execute(INSERT);
        holder.execute(INSERT);
        holder.execute(LOCK);

        startLocking(waiter, LOCK);
        holder.commit();

        assertThat(catchError(() -> waiter.execute(LOCK)).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET state = 1",
                "UPDATE orders SET position = 2",
                "WITH old AS (DELETE FROM orders RETURNING id) INSERT INTO orders SELECT id, 5, 5 FROM old",
                "ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()"
            })
    void movedRowHasOneHolder(String move) {
        runSchemaChange(
                "CREATE TABLE orders (id int, state int, position int, PRIMARY KEY (state, position)) PARTITION BY LIST (state)",
                "CREATE TABLE new_orders PARTITION OF orders FOR VALUES IN (0)",
                "CREATE TABLE other_orders PARTITION OF orders DEFAULT",
                "INSERT INTO orders VALUES (1, 0, 1)");
        String lock = "SELECT id FROM orders WHERE id = 1 FOR UPDATE";
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient mover = connect(2, RowLockPolicy.FAIL);
        holder.execute(lock);
        mover.execute(move);
        assertThat(catchError(() -> mover.execute(lock)).code()).isEqualTo("40001");
        mover.rollback();
        holder.rollback();
        cluster.settle();

        mover.execute(move);
        assertThat(readRows(mover.execute(lock))).containsExactly("1");
        assertThat(catchError(() -> holder.execute(lock)).code()).isEqualTo("40001");
        assertThat(mover.commit()).isPositive();
    }

    @Test
    void nowaitOnAMovedRowFailsEachTimeThatARoutineAsks() {
        runSchemaChange("""
                CREATE FUNCTION count_refusals() RETURNS int LANGUAGE plpgsql AS $$ DECLARE refusal_count int := 0; BEGIN
                    FOR attempt IN 1..2 LOOP BEGIN
                        PERFORM FROM seats WHERE id = 100 FOR UPDATE NOWAIT;
                    EXCEPTION WHEN lock_not_available THEN refusal_count := refusal_count + 1; END; END LOOP;
                    RETURN refusal_count;
                END $$""");
        connect(1, RowLockPolicy.FAIL).execute(LOCK_FIRST_SEAT);
        TestClient mover = connect(2, RowLockPolicy.FAIL);
        mover.execute("UPDATE seats SET id = 100 WHERE id = 1");

        assertThat(readRows(mover.execute("SELECT count_refusals()"))).containsExactly("2");
    }

    @Test
    void rowThatNoOtherTransactionCanReachNeedsNoRequest() {
        runSchemaChange("CREATE TABLE payments (order_id int)");
        TestClient client = connect(1, RowLockPolicy.FAIL);
        client.execute(INSERT);
        client.execute("CREATE TABLE copied_seats AS SELECT * FROM seats");

        assertThat(readRows(client.execute(LOCK))).containsExactly("7");
        assertThat(readRows(client.execute("SELECT FROM copied_seats FOR UPDATE")))
                .hasSize(60);
        assertThat(countMessages(Message.AcquireRowLocks.class)).isZero();
    }

    @Test
    void routineThatDrawsANewKeyInEachAttemptEnds() {
        runSchemaChange(
                "CREATE TABLE payments (id float8 PRIMARY KEY DEFAULT extract(epoch FROM clock_timestamp()))", """
                CREATE FUNCTION add_payment() RETURNS float8 LANGUAGE plpgsql AS $$ DECLARE new_id float8; BEGIN
                    INSERT INTO payments DEFAULT VALUES RETURNING id INTO new_id;
                    PERFORM FROM payments WHERE id = new_id FOR UPDATE;
                    RETURN new_id;
                END $$""");
        TestClient client = connect(1, RowLockPolicy.FAIL);

        String id = readRows(client.execute("SELECT add_payment()")).getFirst();

        assertThat(countMessages(Message.AcquireRowLocks.class)).isEqualTo(2);
        assertThat(catchError(() -> cluster.connect(2).run("INSERT INTO payments VALUES (" + id + ")")))
                .hasMessageContaining("row lock");
        assertThat(client.commit()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNIQUE DEFERRABLE", "PRIMARY KEY INITIALLY DEFERRED"})
    void newDeferrableKeyHasOneHolder(String constraint) {
        String insert = "INSERT INTO payments VALUES (7)";
        runSchemaChange("CREATE TABLE payments (order_id int " + constraint + ")");
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient competitor = connect(2, RowLockPolicy.FAIL);
        holder.execute(insert);
        competitor.execute(insert);
        holder.execute(LOCK);

        assertThat(catchError(() -> competitor.execute(LOCK))).hasMessageContaining("could not obtain lock");
        competitor.rollback();
        assertThat(catchError(() -> competitor.run(insert))).hasMessageContaining("row lock");
        competitor.run("INSERT INTO payments VALUES (8)");

        TestClient waiter = connect(3, RowLockPolicy.WAIT);
        startLocking(waiter, insert);
        assertThat(holder.commit()).isPositive();
        assertThat(catchError(() -> waiter.run(insert)).code()).isEqualTo("23505");
    }

    @Test
    void deferrableKeyThatAnotherTransactionHasCommittedIsNotGranted() {
        runSchemaChange("CREATE TABLE payments (order_id int UNIQUE DEFERRABLE)");
        TestClient latecomer = connect(1, RowLockPolicy.FAIL);
        latecomer.execute("INSERT INTO payments VALUES (7)");
        connect(2, RowLockPolicy.FAIL).run("INSERT INTO payments VALUES (7)");

        assertThat(catchError(() -> latecomer.execute(LOCK)).code()).isEqualTo("40001");
    }

    @Test
    void deferrableKeysWithANullDoNotConflict() {
        runSchemaChange("CREATE TABLE payments (order_id int, attempt text, UNIQUE (order_id, attempt) DEFERRABLE)");
        List<TestClient> clients = List.of(connect(1, RowLockPolicy.FAIL), connect(2, RowLockPolicy.FAIL));
        for (TestClient client : clients) {
            client.execute("INSERT INTO payments VALUES (7, NULL)");
            assertThat(readRows(client.execute(LOCK))).containsExactly("7");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            EXCLUDE (seat WITH =)                                              | 7, '[5,9)' | 8, '[1,5)'
            EXCLUDE USING gist (seat WITH =, legs WITH &&)                     | 7, '[4,5)' | 7, '[5,9)'
            EXCLUDE USING gist (seat WITH =, legs WITH &&) INITIALLY DEFERRED  | 7, '[0,2)' | 8, '[1,5)'
            EXCLUDE USING gist (legs WITH &&)                                  | 8, '[2,)'  | 7, '[0,1)'
            EXCLUDE USING gist (legs WITH &&, seat WITH <>)                    | 8, '[2,3)' | 7, '[3,4)'
            EXCLUDE USING gist (legs WITH -|-)                                 | 7, '[5,9)' | 7, '[6,9)'
            """)
    void newExclusionKeyHasOneHolder(String constraint, String conflictingValues, String otherValues) {
        createClaims(constraint);
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient competitor = connect(2, RowLockPolicy.FAIL);
        holder.execute(INSERT_CLAIM.formatted(1, "7, '[1,5)'"));
        competitor.execute(INSERT_CLAIM.formatted(2, conflictingValues));
        holder.execute(LOCK_CLAIM, 1);

        assertThat(catchError(() -> competitor.execute(LOCK_CLAIM, 2))).hasMessageContaining("could not obtain lock");
        competitor.rollback();
        assertThat(catchError(() -> competitor.run(INSERT_CLAIM.formatted(2, conflictingValues))))
                .hasMessageContaining("row lock");
        competitor.execute(INSERT_CLAIM.formatted(3, otherValues));
        assertThat(readRows(competitor.execute(LOCK_CLAIM, 3))).containsExactly("3");
        assertThat(competitor.commit()).isPositive();

        TestClient waiter = connect(3, RowLockPolicy.WAIT);
        startLocking(waiter, INSERT_CLAIM.formatted(4, conflictingValues));
        assertThat(holder.commit()).isPositive();
        assertThat(catchError(() -> waiter.run(INSERT_CLAIM.formatted(4, conflictingValues)))
                        .code())
                .isEqualTo("23P01");
    }

    @Test
    void exclusionKeyThatAnotherTransactionHasCommittedIsNotGranted() {
        createClaims(NO_OVERLAP);
        TestClient latecomer = connect(1, RowLockPolicy.FAIL);
        latecomer.execute(INSERT_CLAIM.formatted(1, "7, '[1,5)'"));
        connect(2, RowLockPolicy.FAIL).run(INSERT_CLAIM.formatted(2, "7, '[4,9)'"));

        assertThat(catchError(() -> latecomer.execute(LOCK_CLAIM, 1)).code()).isEqualTo("40001");
    }

    /** The claim in the middle overlaps both others. */
    @Test
    void waiterBetweenTwoExclusionKeysAbortsNeitherHolder() {
        createClaims(NO_OVERLAP);
        TestClient first = connect(1, RowLockPolicy.FAIL);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        first.execute(INSERT_CLAIM.formatted(1, "7, '[1,3)'"));
        waiter.execute(INSERT_CLAIM.formatted(2, "7, '[2,6)'"));
        first.execute(LOCK_CLAIM, 1);
        String waitingLock = "SELECT id FROM claims WHERE id = 2 FOR UPDATE";
        startLocking(waiter, waitingLock);
        cluster.settle();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        TestClient restarted = connect(3, RowLockPolicy.FAIL);
        restarted.execute(INSERT_CLAIM.formatted(3, "7, '[5,9)'"));
        restarted.execute(LOCK_CLAIM, 3);

        assertThat(first.commit()).isPositive();
        cluster.settle();
        assertThat(restarted.commit()).isPositive();
        assertThat(catchError(() -> waiter.execute(waitingLock)).code()).isEqualTo("40001");
    }

    @Test
    void waiterReleasesTheExclusionKeyOfAnEndedHolder() {
        createClaims(NO_OVERLAP);
        TestClient first = connect(1, RowLockPolicy.FAIL);
        TestClient waiter = connect(2, RowLockPolicy.WAIT);
        first.execute(INSERT_CLAIM.formatted(1, "7, '[1,100)'"));
        waiter.execute(INSERT_CLAIM.formatted(2, "7, '[1,2)'"));
        first.execute(LOCK_CLAIM, 1);
        startLocking(waiter, "SELECT id FROM claims WHERE id = 2 FOR UPDATE");
        cluster.settle();
        first.rollback();
        cluster.settle();
        TestClient competitor = connect(3, RowLockPolicy.FAIL);

        assertThatCode(() -> competitor.run(INSERT_CLAIM.formatted(3, "7, '[50,60)'")))
                .doesNotThrowAnyException();
        assertThat(catchError(() -> competitor.run(INSERT_CLAIM.formatted(4, "7, '[1,3)'"))))
                .hasMessageContaining("row lock");
    }

    @Test
    void disjointInsertionsThatWaitForOneExclusionKeyDoNotExcludeEachOther() {
        createClaims(NO_OVERLAP);
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(INSERT_CLAIM.formatted(1, "7, '[1,100)'"));
        holder.execute(LOCK_CLAIM, 1);
        cluster.settle();
        TestClient first = connect(2, RowLockPolicy.WAIT);
        TestClient second = connect(3, RowLockPolicy.WAIT);
        String firstInsert = INSERT_CLAIM.formatted(2, "7, '[1,2)'");
        String secondInsert = INSERT_CLAIM.formatted(3, "7, '[50,60)'");
        startLocking(first, firstInsert);
        startLocking(second, secondInsert);
        cluster.settle();
        holder.rollback();

        first.execute(firstInsert);
        second.execute(secondInsert);

        assertThat(second.commit()).isLessThan(first.commit());
    }

    /** The statements conflict with both holders in opposite orders, and not with each other. */
    @Test
    void insertionsThatWaitForTwoExclusionKeysDoNotDeadlock() {
        createClaims(NO_OVERLAP);
        List<TestClient> holders = List.of(connect(1, RowLockPolicy.FAIL), connect(1, RowLockPolicy.FAIL));
        List<TestClient> inserters = List.of(connect(2, RowLockPolicy.WAIT), connect(3, RowLockPolicy.WAIT));
        for (int seat = 0; seat < 2; seat++) {
            holders.get(seat).execute(INSERT_CLAIM.formatted(seat, seat + ", '[1,100)'"));
            holders.get(seat).execute(LOCK_CLAIM, seat);
        }
        cluster.settle();
        List<String> inserts = List.of(
                "INSERT INTO claims VALUES (2, 0, '[1,2)'), (3, 1, '[1,2)')",
                "INSERT INTO claims VALUES (4, 1, '[5,6)'), (5, 0, '[5,6)')");
        for (int index = 0; index < 2; index++) {
            startLocking(inserters.get(index), inserts.get(index));
        }
        cluster.settle();
        holders.forEach(TestClient::rollback);

        for (int index = 0; index < 2; index++) {
            assertThat(inserters.get(index).execute(inserts.get(index)).getRowCount())
                    .isEqualTo(2);
            inserters.get(index).commit();
        }
    }

    @Test
    void holderOfManyExclusionKeysExcludesALaterOne() {
        createClaims(NO_OVERLAP);
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        TestClient competitor = connect(2, RowLockPolicy.FAIL);
        holder.execute("INSERT INTO claims SELECT n, 7, int4range(n, n + 1) FROM generate_series(1, 300) n");
        holder.execute("SELECT FROM claims WHERE id <= 300 FOR UPDATE");
        String insert = INSERT_CLAIM.formatted(301, "7, '[300,400)'");
        competitor.execute(insert);

        assertThat(catchError(() -> competitor.execute(LOCK_CLAIM, 301))).hasMessageContaining("could not obtain lock");
        competitor.rollback();
        assertThat(catchError(() -> competitor.run(insert))).hasMessageContaining("row lock");
        competitor.run(INSERT_CLAIM.formatted(302, "8, '[300,400)'"));
        assertThat(holder.commit()).isPositive();
    }

    /** Allocation counts the work independently of the machine's load. The virtual cluster applies on the calling thread. */
    @Test
    void loadBesideLockedExclusionKeysDoesNotDecodeThemForEachRow() {
        createClaims(NO_OVERLAP);
        String insert = "INSERT INTO claims SELECT n, 7, int4range(n, n + 1) FROM generate_series(%d, %d) n";
        runSchemaChange(insert.formatted(1000, 1000));
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(insert.formatted(1, 250));
        long unlockedByteCount = measureAllocatedBytes(insert.formatted(2001, 3000));
        holder.execute("SELECT FROM claims WHERE id <= 250 FOR UPDATE");

        assertThat(measureAllocatedBytes(insert.formatted(3001, 4000))).isLessThan(2 * unlockedByteCount);
        assertThat(holder.commit()).isPositive();
    }

    @Test
    void commitBesideLockedExclusionKeysLoadsTheCatalogOnce() {
        createClaims(NO_OVERLAP);
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(INSERT_CLAIM.formatted(1, "7, '[1,2)'"));
        holder.execute(LOCK_CLAIM, 1);
        cluster.connect(2).run("INSERT INTO claims SELECT n, 7, int4range(n, n + 1) FROM generate_series(10, 14) n");
        cluster.settle();
        Message.Commit commit = (Message.Commit) cluster.listEntries().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.Commit.class::isInstance)
                .toList()
                .getLast();
        VirtualCluster.VirtualSite site = cluster.getSite(3);
        MemoryStore store = site.store.copyAt(site.store.getPublishedSeqno());
        AtomicInteger loadCount = new AtomicInteger();

        try (Snapshot state = store.acquireSnapshot()) {
            RowLockCertifier certifier = new RowLockCertifier(
                    state, Engine.createOfflineStateMachine(store, List.of()).getLocks(), () -> {
                        loadCount.incrementAndGet();
                        return site.engine.getCatalog();
                    });
            assertThat(certifier.findWriteConflict(commit, commit.steps())).isNull();
        }

        assertThat(loadCount).hasValue(1);
    }

    /** These entries are not sorted by a range, so each is compared with all 250 locked keys of its seat. */
    @Test
    void commitComparesABoundedNumberOfLockedExclusionKeys() {
        runSchemaChange("CREATE TABLE claims (id int PRIMARY KEY, seat int, legs int4multirange, "
                + "EXCLUDE USING gist (seat WITH =, legs WITH &&))");
        String insert =
                "INSERT INTO claims SELECT n, n %% 40, int4multirange(int4range(n, n + 1)) FROM generate_series(%d, %d) n";
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute(insert.formatted(1, 10_000));
        for (int remainder = 0; remainder < 10; remainder++) {
            holder.execute("SELECT FROM claims WHERE id % 10 = $1 FOR UPDATE", remainder);
        }

        assertThatCode(() -> cluster.connect(2).run(insert.formatted(30_001, 30_100)))
                .doesNotThrowAnyException();
        assertThat(catchError(() -> cluster.connect(2).run(insert.formatted(40_001, 48_100))))
                .hasMessageContaining("row lock");
    }

    private long measureAllocatedBytes(String update) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        cluster.connect(2).run(update);
        cluster.settle();
        return threads.getCurrentThreadAllocatedBytes() - startByteCount;
    }

    @Test
    void wideExclusionKeyBeforeNarrowOnesStillExcludes() {
        createClaims(NO_OVERLAP + " INITIALLY DEFERRED");
        TestClient holder = connect(1, RowLockPolicy.FAIL);
        holder.execute("INSERT INTO claims VALUES (1, 7, '[1,100)'), (2, 7, '[2,3)'), (3, 7, '[4,5)')");
        holder.execute("SELECT FROM claims FOR UPDATE");
        String insert = INSERT_CLAIM.formatted(4, "7, '[50,60)'");

        assertThat(catchError(() -> cluster.connect(2).run(insert))).hasMessageContaining("row lock");
        holder.rollback();
        cluster.settle();
        assertThatCode(() -> cluster.connect(2).run(insert)).doesNotThrowAnyException();
    }

    private void createClaims(String constraint) {
        runSchemaChange("CREATE TABLE claims (id int PRIMARY KEY, seat int, legs int4range, " + constraint + ")");
    }
}
