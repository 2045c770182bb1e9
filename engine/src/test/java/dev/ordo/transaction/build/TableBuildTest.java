package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Migrations whose passes over a table each site computes by itself. */
class TableBuildTest {
    private static final String ADD_UNIQUE = "CREATE UNIQUE INDEX ON bookings (code)";
    private static final String ADD_FOREIGN_KEY = "ALTER TABLE bookings ADD FOREIGN KEY (trip_id) REFERENCES trips";
    private static final String CHANGE_TYPE = "ALTER TABLE bookings ALTER price TYPE numeric(6, 2) USING price / 100.0";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.execute("CREATE TABLE trips (id int PRIMARY KEY)");
        client.execute("CREATE TABLE bookings (id int PRIMARY KEY, trip_id int, code text, price int)");
        client.execute("CREATE INDEX ON bookings (trip_id)");
        client.execute("INSERT INTO trips SELECT generate_series(0, 10)");
        client.run("INSERT INTO bookings SELECT n, n % 10, 'c' || n, 100 FROM generate_series(1, 1100) n");
        cluster.settle();
    }

    @AfterEach
    void assertSitesAgree() {
        client.rollback();
        cluster.runFor(Duration.ofSeconds(1));
        long seqno = cluster.getSite(1).store.getPublishedSeqno();
        cluster.settle();
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            assertThat(site.dumpRows(seqno)).isEqualTo(cluster.getSite(1).dumpRows(seqno));
            assertThat(site.countSystemRows(SystemKeys.BUILD)).isZero();
        }
    }

    @Test
    void migrationCoversConcurrentWritesAndSendsNoRow() {
        long initialByteCount = cluster.getOrderedByteCount();
        client.execute("UPDATE bookings SET price = 300 WHERE id = 3");
        client.execute(CHANGE_TYPE);
        other.run("UPDATE bookings SET price = 250, code = 'moved' WHERE id = 1");
        client.execute("UPDATE bookings SET price = price + 0.5 WHERE id = 4");
        client.execute("ALTER TABLE bookings ADD token uuid NOT NULL UNIQUE DEFAULT gen_random_uuid()");
        List<String> token = TestClient.readRows(client.execute("SELECT token FROM bookings WHERE id = 5"));
        client.execute(ADD_UNIQUE);
        client.execute(ADD_FOREIGN_KEY);
        other.run("DELETE FROM bookings WHERE id = 2");
        other.run("INSERT INTO bookings VALUES (0, 10, 'c2', 700)");
        assertThat(other.run("SELECT count(*) FROM ordo_builds WHERE table_name = 'bookings'"))
                .containsExactly("5");
        client.commit();

        assertThat(client.run("SELECT id, price FROM bookings WHERE id <= 5"))
                .containsExactly("0,7.00", "1,2.50", "3,3.00", "4,1.50", "5,1.00");
        assertThat(client.run("SELECT id FROM bookings WHERE code IN ('c1', 'c2', 'moved')"))
                .containsExactly("0", "1");
        assertThat(client.run("SELECT id FROM bookings WHERE trip_id = 10")).containsExactly("0");
        assertThat(client.run("SELECT id FROM bookings WHERE token = '" + token.getFirst() + "'"))
                .containsExactly("5");
        assertThat(cluster.getOrderedByteCount() - initialByteCount).isLessThan(25_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            23505 | ADD UNIQUE (code)                          | INSERT INTO bookings VALUES (0, 1, $$c7$$, 1)
            23505 | ADD UNIQUE (code) DEFERRABLE               | UPDATE bookings SET code = $$c7$$ WHERE id = 8
            23514 | ADD CHECK (price > 0)                      | UPDATE bookings SET price = 0 WHERE id = 8
            23502 | ALTER code SET NOT NULL                    | UPDATE bookings SET code = NULL WHERE id = 8
            23503 | ADD FOREIGN KEY (trip_id) REFERENCES trips | UPDATE bookings SET trip_id = 99 WHERE id = 8
            23503 | ADD FOREIGN KEY (trip_id) REFERENCES trips | DELETE FROM trips WHERE id = 3
            22003 | ALTER price TYPE smallint                  | UPDATE bookings SET price = 99999 WHERE id = 8
            23505 | ALTER id TYPE bigint USING abs(id)         | INSERT INTO bookings VALUES (-8, 8, $$c8$$, 100)
            """)
    void violationFailsTheCommitOrTheStatement(String errorCode, String action, String violatingWrite) {
        client.execute("ALTER TABLE bookings " + action);
        other.run(violatingWrite);
        assertThat(catchError(client::commit).code()).isEqualTo(errorCode);

        assertThat(catchError(() -> client.execute("ALTER TABLE bookings " + action))
                        .code())
                .isEqualTo(errorCode);
    }

    @Test
    void violationThatIsRemovedBeforeTheCommitDoesNotCount() {
        client.execute(ADD_UNIQUE);
        client.execute(ADD_FOREIGN_KEY);
        other.run("INSERT INTO bookings VALUES (0, 99, 'c7', 1)");
        cluster.settle();
        cluster.getSite(3).isInboundBlocked = true;
        other.execute("INSERT INTO trips VALUES (99)");
        other.run("DELETE FROM bookings WHERE id = 7");
        cluster.settle();
        client.commit();
        cluster.getSite(3).isInboundBlocked = false;

        assertThat(client.run("SELECT id FROM bookings WHERE code = 'c7'")).containsExactly("0");
    }

    /** A stale error of another row would turn an internal error, whose outcome is unknown, into a definite abort. */
    @Test
    void remainingViolationKeepsItsOwnErrorAfterManyOthersAreRemoved() {
        client.execute("CREATE UNIQUE INDEX ON bookings (code, (100 / price))");
        other.run("INSERT INTO bookings SELECT 2000 + n, 1, 'c' || n, 100 FROM generate_series(1, 200) n");
        cluster.runFor(Duration.ofSeconds(1));
        other.run("INSERT INTO bookings VALUES (0, 1, 'c0', 0)");
        cluster.runFor(Duration.ofSeconds(1));
        other.run("DELETE FROM bookings WHERE id <= 200 AND id > 0");

        assertThat(catchError(client::commit).code()).isEqualTo("22012");
    }

    @Test
    void buildSeesTheEarlierWritesOfItsTransaction() {
        client.run("INSERT INTO bookings VALUES (0, 99, 'c7', 1)");
        client.execute("DELETE FROM bookings WHERE id = 7");
        client.execute("INSERT INTO trips VALUES (99)");
        client.execute(ADD_UNIQUE);
        client.execute(ADD_FOREIGN_KEY);
        client.execute("CREATE FUNCTION mirror(t text) RETURNS text IMMUTABLE RETURN reverse(t)");
        client.run("CREATE INDEX ON bookings (mirror(code))");

        assertThat(client.run("SELECT id FROM bookings WHERE mirror(code) = '7c'"))
                .containsExactly("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO bookings VALUES (-1, 1, $$new$$, 1)  | INSERT INTO bookings VALUES (-2, 1, $$new$$, 1)
            UPDATE bookings SET price = 2 WHERE id = 8       | UPDATE bookings SET price = 5 WHERE id = 8
            SELECT count(*) FROM bookings WHERE code < $$b$$ | UPDATE bookings SET code = $$a$$ WHERE id = 8
            SELECT sum(price) FROM bookings                  | DELETE FROM bookings WHERE id = 8
            """)
    void readOfAnOutputIsCertified(String statement, String concurrentWrite) {
        client.execute(CHANGE_TYPE);
        client.execute(ADD_UNIQUE);
        client.execute(statement);
        other.run(concurrentWrite);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void restartedSiteComputesTheSameOutput() {
        long initialSeqno = cluster.getSite(3).store.getPublishedSeqno();
        client.execute("ALTER TABLE bookings ADD lot float8 DEFAULT random()");
        other.run("DELETE FROM bookings WHERE id = 2");
        cluster.getSite(2).restartAt(cluster.getSite(2).store.getPublishedSeqno());
        cluster.connect(3).run("INSERT INTO bookings VALUES (0, 1, 'c0', 1)");
        client.commit();
        cluster.getSite(3).restartAt(initialSeqno);

        assertThat(client.run("SELECT count(DISTINCT lot) FROM bookings")).containsExactly("1100");
    }

    @Test
    void buildOfACutOffOriginExpires() {
        client.execute(ADD_UNIQUE);
        cluster.getSite(1).setCutOff(true);
        cluster.runFor(Duration.ofMillis(BuildTable.TIMEOUT_MILLIS + 1000));
        assertThat(cluster.getSite(2).countSystemRows(SystemKeys.BUILD)).isZero();
        cluster.getSite(1).setCutOff(false);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void rollbackToASavepointUndoesOnlyLaterBuilds() {
        client.execute("ALTER TABLE bookings ALTER code SET NOT NULL");
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute(CHANGE_TYPE);
        client.getTransaction().rollbackToSavepoint(savepoint);
        client.commit();

        assertThat(client.run("SELECT sum(price) FROM bookings")).containsExactly("110000");
    }

    @Test
    void copyHasTheRowsAtItsCommit() {
        QueryResult result =
                client.execute("CREATE TABLE cheap AS SELECT b.id, price + 1 AS total FROM bookings b WHERE id > 100");
        other.run("UPDATE bookings SET price = 5 WHERE id = 101");
        client.run("INSERT INTO cheap VALUES (0, 0)");

        assertThat(result.getCommandTag()).isEqualTo("SELECT 1000");
        assertThat(client.run("SELECT count(*), sum(total) FROM cheap")).containsExactly("1001,100905");
    }

    @Test
    void copyAbortsIfItsReportedRowCountChanges() {
        client.execute("CREATE TABLE archive AS TABLE bookings");
        other.run("DELETE FROM bookings WHERE id = 2");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void expressionThatNeedsMoreThanItsRowRunsInTheTransaction() {
        client.execute(
                "CREATE FUNCTION has_trip(n int) RETURNS bool STABLE RETURN EXISTS (SELECT FROM trips WHERE id = n)");
        client.execute("ALTER TABLE bookings ADD CHECK (has_trip(trip_id))");
        client.run("ALTER TABLE bookings ADD position serial");

        assertThat(client.run("SELECT count(*) FROM bookings WHERE position = id"))
                .containsExactly("1100");
    }
}
