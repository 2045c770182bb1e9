package dev.ordo.release;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.ordo.engine.Engine;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.evaluation.ChangedReads;
import dev.ordo.statemachine.evaluation.SqlEvaluator;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the upgrade is finalized, a site of this release commits what release 0.3.0 would. */
class ReleaseRoutingTest {
    private static final Path FROZEN_DIRECTORY = Path.of("src/test/resources/frozen");

    private final VirtualCluster cluster = new VirtualCluster(2, ClusterVersion.CURRENT_SQL - 1);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    private void createTrips(int tripCount) {
        client.run("CREATE TABLE trips (id int PRIMARY KEY, sold int DEFAULT 0 CHECK (sold >= 0), name text)");
        client.run("INSERT INTO trips (id, name) SELECT i, 'trip ' || i FROM generate_series(1, %d) i"
                .formatted(tripCount));
        cluster.settle();
    }

    /** Makes a statement or its plan appear to have text, as if this release's parser accepted that. */
    private static <T> T replaceText(Class<T> type, T target, String text) {
        return Reflection.newProxy(
                type,
                (_, method, arguments) -> method.getName().equals("getText")
                        ? text
                        : switch (method.invoke(target, arguments)) {
                            case null -> null;
                            case PreparedSql statement -> replaceText(PreparedSql.class, statement, text);
                            case PlannedExecution planned -> replaceText(PlannedExecution.class, planned, text);
                            case Object result -> result;
                        });
    }

    /** Returns the catalog objects, rows and index entries that transactions have written. */
    private static List<String> listUserData(Store store) {
        List<String> entries = new ArrayList<>();
        try (Cursor rows = store.getWriter().scan(new byte[] {1}, null, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                if (rows.getSeqno() > 1 && !CatalogKeys.isVersionKey(rows.getKey())) {
                    entries.add(
                            HexFormat.of().formatHex(rows.getKey()) + "=" + new String(rows.getValue(), ISO_8859_1));
                }
            }
        }
        return entries;
    }

    @Test
    void storesTheBytesThatThePreviousReleaseStored() throws Exception {
        List<String> lines =
                FrozenReplayTest.readLines(FROZEN_DIRECTORY.resolve("cluster-version-4/stored_bytes.log.gz"));
        FrozenLog log = new FrozenLog(lines.getFirst(), 0);
        lines.stream().skip(1).forEach(line -> log.applyPayload(HexFormat.of().parseHex(line, 0, line.indexOf(' '))));

        new FrozenScriptRecorder(cluster).recordScript(Files.readString(FROZEN_DIRECTORY.resolve("stored_bytes.sql")));
        assertThat(listUserData(cluster.getSite(1).store))
                .hasSizeGreaterThan(30)
                .containsExactlyElementsOf(listUserData(log.store));
    }

    @Test
    void valuesCrossTheBoundaryInExecutionAndInReplay() {
        createTrips(1);
        client.run("CREATE TYPE fare AS ENUM ('full')");
        String values =
                "ARRAY[interval '1 mon 2 s', NULL], '{\"a\": [1.50]}'::jsonb, ROW('full'::fare, 2.50, '{}'::jsonb), 'NaN'::float8";
        QueryResult result = client.executeHeld("UPDATE trips SET sold = sold + 1 RETURNING sold, " + values);
        List<String> firstRows = readRows(result);
        otherClient.run("UPDATE trips SET sold = 5");
        client.commit();

        cluster.finalizeUpgrade();
        assertThat(firstRows).isEqualTo(client.run("SELECT 1, " + values));
        assertThat(readRows(result.getReplayedResult())).isEqualTo(client.run("SELECT 6, " + values));
    }

    @Test
    void refusesSyntaxThatThePreviousReleaseLacks() {
        createTrips(1);
        for (String knownText : List.of("SELECT 1", "DELETE FROM trips")) {
            PreparedSql statement =
                    replaceText(PreparedSql.class, client.execute(knownText).getStatement(), "FUTURE STATEMENT");
            SqlException error =
                    catchError(() -> client.getTransaction().execute(statement, new Object[0], BlockingMode.BLOCKING));
            assertThat(error.code()).isEqualTo("0A000");
            assertThat(error).hasMessageContaining("until the upgrade is finalized");
            client.rollback();
        }
    }

    @Test
    void routineCatchesAnErrorOfThisRelease() {
        client.run("CREATE SEQUENCE numbers");
        client.run(
                "DO $$ BEGIN PERFORM currval('numbers'); EXCEPTION WHEN object_not_in_prerequisite_state THEN RAISE NOTICE 'caught'; END $$");
        assertThat(client.notices).singleElement().asString().contains("caught");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayKeepsTheEscrowDifference(boolean spansFinalization) {
        createTrips(2);
        client.run("ALTER TABLE trips ALTER sold SET (escrow = true)");
        cluster.settle();
        readRows(client.execute("SELECT sold FROM trips WHERE name = 'trip 1'"));
        client.execute("UPDATE trips SET sold = 2 WHERE id = 1");
        otherClient.run("UPDATE trips SET sold = sold + 5 WHERE id = 1");
        if (spansFinalization) {
            cluster.finalizeUpgrade();
        }
        client.commit();
        assertThat(client.run("SELECT sold FROM trips WHERE id = 1")).containsExactly("7");
    }

    @Test
    void replayOfALargeScanFindsTheRowThatNowMatches() {
        createTrips(11_000);
        client.executeHeld("UPDATE trips SET sold = 1 WHERE name = 'trip 1'");
        otherClient.run("UPDATE trips SET name = 'trip 1' WHERE id = 9000");
        client.commit();
        assertThat(client.run("SELECT id FROM trips WHERE sold = 1")).containsExactly("1", "9000");
    }

    @Test
    void predicateOfThePreviousPlannerConflictsOnlyWithANewMatch() {
        createTrips(11_000);
        String update = "UPDATE trips SET name = initcap(name) WHERE lower(name) = 'trip 1'";
        client.execute(update);
        otherClient.run("UPDATE trips SET sold = 1 WHERE id = 9000");
        client.commit();

        client.execute(update);
        otherClient.run("UPDATE trips SET name = 'trip 1' WHERE id = 9000");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void replayDoesNotUseThePreviousPlannersMatchesAfterTheFinalization() {
        createTrips(11_000);
        client.executeHeld("UPDATE trips SET sold = 1 WHERE name = 'trip 1'");
        otherClient.run("UPDATE trips SET sold = 2 WHERE id = 9000");
        cluster.finalizeUpgrade();
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void definitionInThePreviousFormatCannotCommitAfterTheFinalization() {
        client.execute("CREATE VIEW numbers AS SELECT 1");
        cluster.finalizeUpgrade();
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void queryThatCannotBeReplayedDependsOnlyOnItsObjects() {
        createTrips(1);
        for (String ddl : List.of("CREATE TABLE stations (id int)", "ALTER TABLE trips RENAME name TO title")) {
            client.execute("SELECT initcap(name) FROM trips WHERE id = 1");
            client.execute("UPDATE trips SET sold = sold + 1");
            otherClient.run(ddl);
            if (ddl.contains("trips")) {
                assertThat(catchError(client::commit).code()).isEqualTo("40001");
            } else {
                client.commit();
            }
        }
    }

    @Test
    void deferredCheckOutlivesTheFinalization() {
        createTrips(1);
        client.run("CREATE TABLE sales (trip_id int PRIMARY KEY REFERENCES trips INITIALLY DEFERRED)");
        client.execute("INSERT INTO sales VALUES (2)");
        cluster.finalizeUpgrade();
        assertThat(catchError(client::commit).code()).isEqualTo("23503");
    }

    @Test
    void failureOfTheStoreIsNoOutcome() {
        RuntimeException failure = new StorageException("cannot read");
        createTrips(1);
        client.run("UPDATE trips SET sold = sold + 1 WHERE id = 1");
        Message.Commit commit = cluster.listEntries().reversed().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.Commit.class::isInstance)
                .map(Message.Commit.class::cast)
                .findFirst()
                .orElseThrow();
        StoreReader failingState = Reflection.newProxy(StoreReader.class, (_, _, _) -> {
            throw failure;
        });
        SqlEvaluator evaluator = Engine.createOfflineStateMachine(cluster.getSite(1).store, List.of())
                .getEvaluators()
                .getEvaluator();
        ChangedReads changedReads = new ChangedReads(commit.steps());
        changedReads.requireExecution(0, commit.steps().getFirst().reads().getFirst());
        assertThatThrownBy(() -> evaluator.replayTransaction(commit, changedReads, failingState))
                .isSameAs(failure);
    }
}
