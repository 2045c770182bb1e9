package dev.ordo.transaction.readset;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.commit.CommitEncoder;
import dev.ordo.transaction.record.RecordingTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin keeps costly reads and writes away from the apply thread. */
class CertificationCostTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);

    private RecordingTransaction getRecording() {
        return client.getTransaction()
                .runOperation((transaction, _) -> (RecordingTransaction) transaction, false, BlockingMode.BLOCKING);
    }

    @ParameterizedTest
    @CsvSource({"20, id <= i", "6000, id > i", "100, id = i - i"})
    void watchesATableWhoseRangesAreCostlyToScan(int scanCount, String condition) {
        client.run("CREATE TABLE terms (id int PRIMARY KEY, document text)");
        client.run("INSERT INTO terms VALUES (0, repeat('x', 1000000))");
        client.execute(
                "SELECT count((SELECT id FROM terms WHERE %s ORDER BY id DESC LIMIT 1)) FROM generate_series(1, %d) i"
                        .formatted(condition, scanCount));
        client.execute("INSERT INTO terms VALUES (-1)");
        int storageId = getRecording()
                .loadCommittedCatalog()
                .getObjects(Table.class)
                .getFirst()
                .storageId();
        client.commit();

        assertThat(TableWatches.needsRequest(
                        getRecording().getSnapshot(),
                        storageId,
                        ClusterRecord.read(getRecording().getSnapshot(), BlockingMode.BLOCKING)
                                .getOrderedTimeMillis()))
                .isFalse();
    }

    @Test
    void sendsOneRangeDeletionForRepeatedTruncations() {
        client.run("CREATE TABLE staging (id int PRIMARY KEY)");
        client.run("INSERT INTO staging VALUES (0)");
        client.execute(
                "DO $$ BEGIN FOR i IN 1..50 LOOP TRUNCATE staging; INSERT INTO staging VALUES (i); END LOOP; END $$");

        assertThat(CommitEncoder.createPlainStep(getRecording()).writes())
                .filteredOn(write -> write.end() != null)
                .hasSize(1);
        client.commit();
        assertThat(client.run("TABLE staging")).containsExactly("50");
    }
}
