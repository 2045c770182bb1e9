package dev.ordo.pgwire.lock;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose batch is shorter than its LIMIT, while other transactions change the queue. */
class JobQueueTest extends ServerFixture {
    private static final String SELECT_BATCH =
            "SELECT id FROM jobs WHERE NOT done AND kind = 'payment' ORDER BY id LIMIT 100";
    private static final String LOCK_BATCH = SELECT_BATCH + " FOR UPDATE SKIP LOCKED";
    private static final String ADD_MATCH = "INSERT INTO jobs VALUES (4, 'payment', false)";
    private static final String COMPLETE_BATCH = "UPDATE jobs SET done = true WHERE id IN (2, 3); COMMIT";

    @BeforeEach
    void createJobs() throws IOException {
        client.queryRows("CREATE TABLE jobs (id int PRIMARY KEY, kind text, done boolean)");
        client.queryRows("INSERT INTO jobs SELECT id, 'payment', id = 1 FROM generate_series(1, 3) id");
    }

    static List<String> listIndexes() {
        return List.of("(id) WHERE kind = 'unused'", "(id) WHERE NOT done", "(done, id)", "(kind, id) WHERE NOT done");
    }

    @Test
    void pipelineThatYieldsToTheBatchKeepsItsOrder() throws IOException {
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");

        otherClient.add('Q', ADD_MATCH);
        otherClient.add('Q', "INSERT INTO jobs VALUES (5, 'email', false)");
        otherClient.add('Q', "UPDATE jobs SET kind = 'refund' WHERE id > 3").send();

        assertThat(otherClient.readUntilReady()).contains("C:INSERT 0 1");
        assertThat(otherClient.readUntilReady()).contains("C:INSERT 0 1");
        assertThat(otherClient.readUntilReady()).contains("C:UPDATE 2");
    }

    @Test
    void shortBatchThatOutlastsTheYieldingOfANewJobCommits() throws IOException {
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");
        otherClient.queryRows(ADD_MATCH);
        assertStillFails("E:40001", this::assertBatchCommits);
    }

    @ParameterizedTest
    @MethodSource("listIndexes")
    void shortBatchIgnoresRowsThatFailAPartOfItsCondition(String index) throws IOException {
        client.queryRows("CREATE INDEX ON jobs " + index);
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");
        otherClient.queryRows(
                "INSERT INTO jobs VALUES (4, 'email', false), (5, 'payment', true); DELETE FROM jobs WHERE id = 1");
        assertBatchCommits();
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 20_000})
    void longScanIgnoresARowThatFailsItsCondition(int rowCount) throws IOException {
        addCompletedJobs(rowCount);
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");
        otherClient.queryRows("INSERT INTO jobs VALUES (4, 'email', false)");
        assertBatchCommits();
    }

    @ParameterizedTest
    @ValueSource(strings = {ADD_MATCH, "UPDATE jobs SET done = false WHERE id = -7000"})
    void longScanConflictsWithANewMatch(String change) throws IOException {
        addCompletedJobs(20_000);
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");
        otherClient.queryRows(change);
        assertThat(client.query(COMPLETE_BATCH)).contains("E:40001");
        assertThat(client.lastReport.get('D')).contains("would now need a row");
    }

    @Test
    void longScanIgnoresTheJobsOfAnotherWorker() throws IOException {
        addCompletedJobs(20_000);
        otherClient.queryRows(ADD_MATCH);
        otherClient.queryRows("BEGIN; SELECT FROM jobs WHERE id = 4 FOR UPDATE");
        assertThat(client.queryRows("BEGIN; " + LOCK_BATCH)).containsExactly("2", "3");
        otherClient.queryRows("UPDATE jobs SET done = true WHERE id = 4; COMMIT");
        assertBatchCommits();
    }

    @Test
    void cursorIgnoresARowThatFailsItsCondition() throws IOException {
        assertThat(client.queryRows("BEGIN; DECLARE batch CURSOR FOR " + LOCK_BATCH + "; FETCH ALL batch"))
                .containsExactly("2", "3");
        otherClient.queryRows("INSERT INTO jobs VALUES (4, 'email', false)");

        assertBatchCommits();
    }

    @ParameterizedTest
    @MethodSource("listIndexes")
    void batchOfSelectedKeysCommitsBesideProducersAndOtherWorkers(String index) throws IOException {
        client.queryRows("CREATE INDEX ON jobs " + index);
        client.queryRows("INSERT INTO jobs SELECT -id, 'payment', id > 3 FROM generate_series(1, 20000) id");
        String ids = String.join(",", client.queryRows(SELECT_BATCH));
        otherClient.queryRows("UPDATE jobs SET done = true WHERE id = -3");
        otherClient.queryRows("BEGIN; SELECT FROM jobs WHERE id IN (-2, -1) FOR UPDATE");
        assertThat(client.queryRows(
                        "BEGIN; SELECT id FROM jobs WHERE id = ANY ('{%s}') AND NOT done FOR UPDATE SKIP LOCKED"
                                .formatted(ids)))
                .containsExactly("2", "3");
        otherClient.queryRows("UPDATE jobs SET done = true WHERE id = -2; COMMIT");
        otherClient.queryRows("INSERT INTO jobs SELECT id, 'payment', false FROM generate_series(4, 12000) id");
        assertBatchCommits();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCK_BATCH, "DECLARE batch CURSOR FOR " + LOCK_BATCH + "; FETCH ALL batch"})
    void conflictWithANewMatchNamesItsCauseAndRemedy(String query) throws IOException {
        client.queryRows("BEGIN; " + query);
        otherClient.queryRows(ADD_MATCH);
        assertThat(client.query(COMPLETE_BATCH)).contains("E:40001");
        assertThat(client.lastReport.get('H')).contains("SKIP LOCKED ran out of rows", "= ANY");
    }

    private void addCompletedJobs(int jobCount) throws IOException {
        client.queryRows(
                "INSERT INTO jobs SELECT -id, 'payment', true FROM generate_series(1, %d) id".formatted(jobCount));
    }

    private void assertBatchCommits() throws IOException {
        assertThat(client.query(COMPLETE_BATCH))
                .as("lastReport=%s", client.lastReport)
                .contains("C:COMMIT");
    }
}
