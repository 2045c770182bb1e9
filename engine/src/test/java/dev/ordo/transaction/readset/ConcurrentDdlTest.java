package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog is certified by object. */
class ConcurrentDdlTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createObjects() {
        client.searchPath = List.of("$user", "public");
        other.searchPath = client.searchPath;
        client.execute("CREATE SCHEMA ordo");
        client.execute("CREATE SCHEMA archive");
        client.execute("CREATE ROLE clerk");
        client.execute("CREATE TYPE state AS ENUM ('new')");
        client.execute("CREATE TABLE public.trips (id serial PRIMARY KEY, sold int)");
        client.execute("CREATE TABLE public.stops (id int PRIMARY KEY)");
        client.execute("CREATE TABLE public.logs (id serial)");
        client.execute("CREATE FUNCTION public.twice(n int) RETURNS int IMMUTABLE RETURN 2 * n");
        client.run("INSERT INTO trips VALUES (1, 0), (2, 0)");
        cluster.settle();
        other.run("SELECT 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | CREATE TABLE a (id serial PRIMARY KEY)   | CREATE TABLE b (id serial PRIMARY KEY)
            true  | CREATE TABLE public.a (id int)           | CREATE TABLE archive.a (id int)
            true  | CREATE TABLE a (id int REFERENCES trips) | CREATE TABLE b (id int REFERENCES trips)
            true  | DROP TABLE stops                         | DROP TABLE logs
            true  | ALTER TABLE trips DROP sold              | ALTER TABLE stops ADD name text
            true  | CREATE INDEX ON trips (twice(sold))      | CREATE FUNCTION thrice(n int) RETURNS int RETURN 3 * n
            true  | TRUNCATE trips RESTART IDENTITY          | CREATE SEQUENCE numbers
            true  | CREATE VIEW v AS TABLE trips             | CREATE TYPE color AS ENUM ('red')
            true  | GRANT SELECT ON trips TO clerk           | GRANT SELECT ON stops TO clerk
            false | CREATE TABLE a (id int)                  | CREATE VIEW a AS SELECT 1
            false | CREATE TABLE public.a (id int)           | CREATE INDEX a ON stops (id)
            false | ALTER TABLE trips ADD a int              | ALTER TABLE trips ADD b int
            false | CREATE VIEW v AS TABLE stops             | DROP TABLE stops
            false | CREATE VIEW v AS TABLE trips             | ALTER TABLE trips DROP sold
            false | CREATE TABLE a (id int REFERENCES stops) | DROP TABLE stops
            false | CREATE TABLE a (id int REFERENCES trips) | TRUNCATE trips
            false | CREATE TABLE a (s state)                 | DROP TYPE state
            false | CREATE TABLE a (t regclass DEFAULT $$stops$$::regclass) | DROP TABLE stops
            false | CREATE TABLE archive.a (id int)          | DROP SCHEMA archive
            false | CREATE INDEX ON trips (twice(sold))      | DROP FUNCTION twice
            false | COMMENT ON TABLE stops IS $$all$$        | DROP TABLE stops
            false | GRANT SELECT ON trips TO clerk           | DROP ROLE clerk
            false | CREATE PUBLICATION p FOR TABLE stops     | DROP TABLE stops
            """)
    void schemaChangesConflictOnlyOverSharedObjects(boolean bothCommit, String first, String second) {
        client.execute(first);
        other.run(second);
        assertCommit(bothCommit);

        ConcurrentDdlTest reversed = new ConcurrentDdlTest();
        reversed.createObjects();
        reversed.client.execute(second);
        reversed.other.run(first);
        reversed.assertCommit(bothCommit);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | DROP TABLE IF EXISTS missing                         | CREATE TABLE missing (id int)
            true  | DROP TABLE IF EXISTS missing                         | CREATE TABLE present (id int)
            false | ALTER TABLE trips ADD a int                          | CREATE TABLE ordo.trips (id int)
            false | INSERT INTO own VALUES (1)                           | CREATE TABLE ordo.own (id int)
            false | SELECT twice(1::smallint)                            | CREATE FUNCTION twice(n smallint) RETURNS int RETURN 0
            false | SELECT length($$a$$::varchar)                        | CREATE FUNCTION length(t varchar) RETURNS int RETURN 0
            false | GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk | CREATE TABLE public.late (id int)
            false | DELETE FROM trips                                    | CREATE PUBLICATION p FOR TABLE trips
            true  | DELETE FROM trips                                    | CREATE PUBLICATION p FOR TABLE stops
            true  | TABLE trips                                          | CREATE TABLE b (id int REFERENCES trips)
            true  | TABLE trips                                          | CREATE OR REPLACE FUNCTION public.twice(n int) RETURNS int RETURN 0
            true  | TABLE trips                                          | ALTER ROLE clerk CONNECTION LIMIT 5
            """)
    void migrationDependsOnWhatItHasLookedUp(boolean commits, String statement, String concurrentDdl) {
        client.execute("CREATE TABLE public.own (id int)");
        client.execute(statement);
        other.run(concurrentDdl);

        assertCommit(commits);
    }

    @Test
    void concurrentlyCreatedTablesKeepTheirOwnRows() {
        TestClient neighbor = cluster.connect(1);
        List<TestClient> importers = List.of(client, other, neighbor);
        for (int index = 0; index < importers.size(); index++) {
            importers.get(index).execute("CREATE TABLE public.import_%d AS SELECT %d AS n".formatted(index, index));
        }
        importers.reversed().forEach(TestClient::commit);
        cluster.settle();

        assertThat(cluster.connect(3).run("TABLE import_0 UNION ALL TABLE import_1 UNION ALL TABLE import_2"))
                .containsExactly("0", "1", "2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | CREATE TABLE a (id serial PRIMARY KEY)
            0 | DROP TABLE logs
            0 | CREATE FUNCTION thrice(n int) RETURNS int RETURN 3 * n
            1 | CREATE INDEX ON trips (sold)
            1 | ALTER TABLE stops ADD name text
            1 | CREATE TABLE ordo.trips (id int, sold int)
            1 | CREATE OR REPLACE FUNCTION public.twice(n int) RETURNS int IMMUTABLE RETURN 0
            """)
    void saleInFlightIsReplayedOnlyAfterRelatedDdl(int replayCount, String ddl) {
        for (String condition : List.of("true", "NOT EXISTS (SELECT FROM stops LIMIT 0)")) {
            ConcurrentDdlTest run = new ConcurrentDdlTest();
            run.createObjects();
            run.other.execute(ddl);
            run.cluster.await(run.other.getTransaction().prepareCommit(BlockingMode.BLOCKING));
            run.cluster.getSite(1).submitDelayNanos = VirtualCluster.LINK_DELAY_NANOS;
            run.client.executeHeld("UPDATE trips SET sold = sold + twice(id) WHERE id = 1 AND " + condition);
            CompletableFuture<Long> sale = run.client.startCommit();
            run.other.commit();
            run.cluster.await(sale);

            assertThat(run.cluster.getSite(1).engine.getStatistics().replayedCount())
                    .isEqualTo(ddl.contains("stops") && !condition.contains("stops") ? 0 : replayCount);
        }
    }

    @Test
    void restartedSiteDecidesByTheStoredLog() {
        client.execute("ALTER TABLE trips ADD a int");
        other.run("DROP TABLE logs");
        cluster.settle();
        cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());

        assertCommit(true);
    }

    private void assertCommit(boolean succeeds) {
        if (succeeds) {
            client.commit();
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
        cluster.settle();
        long seqno = cluster.getSite(3).store.getPublishedSeqno();
        assertThat(cluster.getSite(3).dumpRows(seqno))
                .isEqualTo(cluster.getSite(1).dumpRows(seqno));
    }
}
