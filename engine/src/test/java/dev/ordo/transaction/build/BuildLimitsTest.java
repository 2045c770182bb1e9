package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds of a build's rows, and of the work that its commit leaves to the apply thread. */
class BuildLimitsTest {
    private static final String ADD_DIGEST =
            "ALTER TABLE documents ADD digest text GENERATED ALWAYS AS (compute_digest(round_count)) STORED";

    private VirtualCluster cluster;
    private TestClient client;
    private TestClient other;

    private void createDocuments(int clusterVersion) {
        cluster = new VirtualCluster(3, clusterVersion);
        client = cluster.connect(1);
        other = cluster.connect(2);
        client.execute("CREATE TABLE documents (id int PRIMARY KEY, body text, round_count int)");
        client.execute("""
                CREATE FUNCTION compute_digest(round_count int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
                DECLARE digest text := '';
                BEGIN FOR i IN 1..round_count LOOP digest := md5(digest); END LOOP; RETURN digest; END $$""");
        client.run("INSERT INTO documents SELECT n, 'x', 0 FROM generate_series(1, 1100) n");
        cluster.settle();
    }

    private static String createWideCopy(int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> "body AS body_" + index)
                .collect(Collectors.joining(", ", "CREATE TABLE wide AS SELECT ", " FROM documents"));
    }

    /** Commits the migration of client, and orders write between its last preparation and its commit. */
    private void commitAfterLateWrite(String write, Runnable lateAction) {
        TestClient writer = cluster.connect(2);
        writer.execute(write);
        client.addParticipant(new TransactionParticipant() {
            @Override
            public void prepareCommit(CommitBuilder commit) {
                writer.commit();
                lateAction.run();
            }
        });
        client.commit();
    }

    private void commitAfterLateWrite(String write) {
        commitAfterLateWrite(write, () -> {});
    }

    @AfterEach
    void assertSitesAgree() {
        client.rollback();
        cluster.runFor(Duration.ofSeconds(1));
        long seqno = cluster.getSite(1).store.getPublishedSeqno();
        cluster.settle();
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            assertThat(site.dumpRows(seqno).equals(cluster.getSite(1).dumpRows(seqno)))
                    .as("site %d has the rows of site 1", site.id)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, ClusterVersion.SUPPORTED})
    void statementRefusesARowAboveTheLimit(int clusterVersion) {
        createDocuments(clusterVersion);
        other.run("UPDATE documents SET body = repeat('x', 2500000) WHERE id = 7");

        for (String statement : List.of(
                "ALTER TABLE documents ADD words text GENERATED ALWAYS AS (lower(body)) STORED",
                createWideCopy(2),
                createWideCopy(1500),
                createWideCopy(1500) + " WHERE id = 7 LIMIT 1")) {
            assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo("54000");
            client.rollback();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE documents ADD CHECK (cardinality(string_to_array(body, NULL)::char(1000000)[]) > 0)",
                "SELECT cardinality(string_to_array(body, NULL)::char(1000000)[]) FROM documents WHERE id = 7",
                "SELECT cardinality(array_fill('a'::text, ARRAY[300])::char(1000000)[])"
            })
    void paddingOfAnArrayCountsTowardTheMemoryLimit(String statement) {
        createDocuments(ClusterVersion.SUPPORTED);
        other.run("UPDATE documents SET body = repeat('x', 300) WHERE id = 7");
        cluster.settle();

        assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo("54000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON documents (count_padded_characters(body))",
                "SELECT count_padded_characters(body) FROM documents WHERE id = 7",
                "SELECT cardinality('{%s}'::char(1000000)[])",
                "ALTER TABLE documents ADD padded char(1000000)[] DEFAULT '{%s}'"
            })
    void paddingOfAParsedArrayCountsTowardTheMemoryLimit(String template) {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute("""
                CREATE FUNCTION count_padded_characters(body text) RETURNS int IMMUTABLE LANGUAGE sql AS $$
                SELECT cardinality(padded)
                FROM jsonb_to_record(jsonb_build_object('padded', string_to_array(body, NULL))) AS r(padded char(1000000)[]) $$""");
        other.run("UPDATE documents SET body = repeat('x', 100000) WHERE id = 7");
        cluster.settle();
        // Each array has a padded size of 100 GB, so the check must precede its completion.
        String statement = template.replace("%s", "a,".repeat(100_000) + "a");

        assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo("54000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON documents (count_padded_members(body))",
                "SELECT count_padded_members(body) FROM documents WHERE id = 7"
            })
    void paddingOfConstructorMembersCountsTowardTheMemoryLimit(String statement) {
        createDocuments(ClusterVersion.SUPPORTED);
        // Each array has a padded size of 15 GB, so the check must precede its completion.
        client.execute("""
                CREATE FUNCTION count_padded_members(body text) RETURNS int IMMUTABLE STRICT LANGUAGE sql AS $$
                SELECT cardinality(ARRAY[%s]::char(10000000)[]) $$""".formatted("body,".repeat(1499) + "body"));
        other.run("UPDATE documents SET body = 'x' WHERE id = 7");
        cluster.settle();

        assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo("54000");
    }

    @Test
    void lateRowThatNoHeapHoldsIsRefusedAtVersion5() {
        createDocuments(5);
        cluster.runFor(Duration.ofSeconds(2));
        for (VirtualCluster.VirtualSite site : cluster.getSites()) {
            site.submit(MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(new Message.DeclareHeap(600 << 20))));
        }
        client.execute(createWideCopy(75));

        SqlException error =
                catchError(() -> commitAfterLateWrite("UPDATE documents SET body = repeat('x', 3000000) WHERE id = 7"));

        assertThat(error.code()).isEqualTo("54000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            23505 | ADD UNIQUE (source)                        | INSERT INTO audit VALUES (1)
            23503 | ADD FOREIGN KEY (source) REFERENCES tables | INSERT INTO audit VALUES ('documents')
            """)
    void lateViolationOfAKeyThatPrintsAsANameFailsTheCommit(String errorCode, String action, String write) {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute("CREATE TABLE audit AS SELECT id::oid::regclass AS source FROM documents");
        client.execute("CREATE TABLE tables (source regclass PRIMARY KEY)");
        client.run("INSERT INTO tables SELECT id::oid FROM documents");
        cluster.settle();
        client.execute("ALTER TABLE audit " + action);

        assertThat(catchError(() -> commitAfterLateWrite(write)).code()).isEqualTo(errorCode);
    }

    @Test
    void lateRowAboveTheLimitCommitsAtVersion5() {
        createDocuments(5);
        client.execute(createWideCopy(2));

        commitAfterLateWrite("UPDATE documents SET body = repeat('x', 2500000) WHERE id = 7");

        assertThat(client.run("SELECT max(length(body_0) + length(body_1)) FROM wide"))
                .containsExactly("5000000");
    }

    @Test
    void lateRowAboveTheLimitIsRefused() {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute(createWideCopy(2));

        SqlException error =
                catchError(() -> commitAfterLateWrite("UPDATE documents SET body = repeat('x', 2500000) WHERE id = 7"));

        assertThat(error.code()).isEqualTo("54000");
    }

    @Test
    void lateRowBeyondItsAllowanceAbortsTheCommitAtEverySite() {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute(ADD_DIGEST);

        SqlException error = catchError(() -> commitAfterLateWrite(
                "INSERT INTO documents VALUES (0, 'x', 20000)",
                () -> cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno())));

        assertThat(error.code()).isEqualTo("40001");
        assertThat(error).hasMessageContaining("far more work");
    }

    @Test
    void costlyRowBeforeTheCommitIsComputedInTheBackground() {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute(ADD_DIGEST);
        other.execute("INSERT INTO documents VALUES (0, 'x', 20000)");
        CompletableFuture<Long> insertion = other.startCommit();

        commitAfterLateWrite("INSERT INTO documents VALUES (-1, 'x', 30000)");

        assertThat(insertion).isCompleted();
        assertThat(client.run("SELECT id FROM documents WHERE digest <> ''")).containsExactly("-1", "0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO documents SELECT -n, 'x', 0 FROM generate_series(1, 500) n",
                "DELETE FROM documents WHERE id < 500"
            })
    void lateWritesBeyondTheBudgetAbortTheCommitAtEverySite(String write) {
        createDocuments(ClusterVersion.SUPPORTED);
        other.run("UPDATE documents SET round_count = 20000 WHERE id = 1");
        client.execute(ADD_DIGEST);

        SqlException error = catchError(() -> commitAfterLateWrite(write, () -> {
            cluster.settle();
            cluster.getSite(3).restartAt(cluster.getSite(3).store.getPublishedSeqno());
        }));

        assertThat(error.code()).isEqualTo("40001");
        assertThat(error).hasMessageContaining("maxCommitWorkUnits");
    }

    @Test
    void simpleBuildCommitsAfterManyLateWrites() {
        createDocuments(ClusterVersion.SUPPORTED);
        client.execute("CREATE INDEX ON documents (lower(body))");

        commitAfterLateWrite(
                "INSERT INTO documents SELECT -n, repeat('Y', n % 500), 0 FROM generate_series(1, 20000) n");

        assertThat(client.run("SELECT count(*) FROM documents WHERE lower(body) = 'y'"))
                .containsExactly("40");
    }

    @Test
    void rowThatNeedsTooMuchMemoryIsComputedByTheTransaction() {
        createDocuments(ClusterVersion.SUPPORTED);
        other.run("UPDATE documents SET round_count = 20000000 WHERE id = 1");

        client.execute("CREATE INDEX ON documents (length(repeat(body, round_count)))");
        cluster.settle();

        assertThat(other.run("SELECT count(*) FROM ordo_builds")).containsExactly("0");
        client.commit();
    }

    @ParameterizedTest
    @ValueSource(ints = {9000, 40_000, 70_000})
    void referenceThatIsLongerThanAnyKeyHasNoParent(int byteCount) {
        createDocuments(ClusterVersion.SUPPORTED);
        client.run("CREATE TABLE bodies (body text PRIMARY KEY)");
        client.run("INSERT INTO bodies VALUES ('x')");
        client.run("UPDATE documents SET body = repeat('x', %d) WHERE id = 7".formatted(byteCount));

        SqlException error =
                catchError(() -> client.execute("ALTER TABLE documents ADD FOREIGN KEY (body) REFERENCES bodies"));

        assertThat(error.code()).isEqualTo("23503");
    }

    @ParameterizedTest
    @CsvSource({"<td>Bern 1</td>, <[^>]+>|&nbsp;, 1", "xxx, x|x.*y, 0"})
    void globalSearchIsChargedForWhatItReads(String unit, String pattern, String expectedBuildCount) {
        createDocuments(ClusterVersion.SUPPORTED);
        other.run("UPDATE documents SET body = repeat('%s', %d) WHERE id = 1"
                .formatted(unit, expectedBuildCount.equals("1") ? 10_000 : 4000));

        client.execute("CREATE INDEX ON documents (length(regexp_replace(body, '%s', '', 'g')))".formatted(pattern));
        cluster.settle();

        assertThat(other.run("SELECT count(*) FROM ordo_builds")).containsExactly(expectedBuildCount);
    }
}
