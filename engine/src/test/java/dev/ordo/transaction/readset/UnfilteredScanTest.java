package dev.ordo.transaction.readset;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlState;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of partitions, and under a policy that reads a setting, conflict only with the rows that they accept. */
class UnfilteredScanTest {
    private static final String PARTITIONS = """
            PARTITION BY HASH (id);
            CREATE TABLE holds_0 PARTITION OF holds FOR VALUES WITH (MODULUS 3, REMAINDER 0);
            CREATE TABLE holds_1 PARTITION OF holds FOR VALUES WITH (MODULUS 3, REMAINDER 1);
            CREATE TABLE holds_2 PARTITION OF holds FOR VALUES WITH (MODULUS 3, REMAINDER 2);
            CREATE INDEX ON holds_2 (price)""";
    private static final String POLICY = """
            ; ALTER TABLE holds ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own_rows ON holds USING (operator_id = current_setting('app.operator_id')::int)""";
    private static final String DELETION = "DELETE FROM holds WHERE is_expired";
    private static final String COPY =
            "CREATE TABLE expired AS SELECT id + 0 * random() AS id FROM holds WHERE is_expired";
    private static final String REJECTED_UPDATE = "UPDATE holds SET price = 1 WHERE id BETWEEN 70 AND 79";

    /** Runs update between statement and its COMMIT, and returns the result of query, or the SQLSTATE of that COMMIT. */
    private static String commitBeside(
            int clusterVersion, String definitionSuffix, String statement, String update, String query) {
        VirtualCluster cluster = new VirtualCluster(1, clusterVersion);
        try (VirtualSession maintenance = new VirtualSession(cluster, 1, "maintenance");
                VirtualSession writer = new VirtualSession(cluster, 1, "writer")) {
            writer.queryRows("""
                    CREATE ROLE operator;
                    CREATE TABLE holds (id int PRIMARY KEY, operator_id int, is_expired bool, price int) %s;
                    GRANT ALL ON holds TO operator;
                    GRANT CREATE ON SCHEMA public TO operator;
                    INSERT INTO holds SELECT id, 1, id = 5, 0 FROM generate_series(1, 12000) id""".formatted(definitionSuffix));
            maintenance.queryRows("BEGIN; SET LOCAL ROLE operator; SET LOCAL app.operator_id = 1; " + statement);
            writer.queryRows(update);
            List<SqlState> errors = cluster.await(maintenance.startQuery("COMMIT"));
            return errors.isEmpty()
                    ? writer.queryRows(query).getFirst()
                    : errors.getFirst().code();
        }
    }

    private static String deleteBeside(int clusterVersion, String definitionSuffix, String update) {
        return commitBeside(clusterVersion, definitionSuffix, DELETION, update, "SELECT count(*) FROM holds");
    }

    private static String copyBeside(String definitionSuffix, String update) {
        return commitBeside(6, definitionSuffix, COPY, update, "SELECT count(*) FROM expired");
    }

    @Test
    void deletionFromAPlainTableCommits() {
        assertThat(deleteBeside(6, "", REJECTED_UPDATE)).isEqualTo("11999");
    }

    @Test
    void deletionFromAPartitionedTableCommits() {
        assertThat(deleteBeside(6, PARTITIONS, REJECTED_UPDATE)).isEqualTo("11999");
    }

    @Test
    void deletionUnderAPolicyThatReadsASettingCommits() {
        assertThat(deleteBeside(6, POLICY, REJECTED_UPDATE)).isEqualTo("11999");
    }

    @ParameterizedTest
    @ValueSource(strings = {PARTITIONS, POLICY})
    void deletionConflictsAtVersion5(String definitionSuffix) {
        assertThat(deleteBeside(5, definitionSuffix, REJECTED_UPDATE)).isEqualTo("40001");
    }

    @Test
    void replayDeletesTheNewMatch() {
        assertThat(commitBeside(
                        6,
                        PARTITIONS + POLICY,
                        DELETION,
                        "UPDATE holds SET is_expired = id IN (1, 3), operator_id = 1 + id / 3 WHERE id <= 5",
                        "SELECT string_agg(id::text, ',' ORDER BY id) FROM holds WHERE id <= 5"))
                .isEqualTo("2,3,4,5");
    }

    @Test
    void statementThatCannotBeReplayedCommitsBesideRejectedRows() {
        assertThat(copyBeside(
                        PARTITIONS + POLICY,
                        "UPDATE holds SET is_expired = true, operator_id = 2 WHERE id BETWEEN 70 AND 79"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void statementThatCannotBeReplayedConflictsWithANewMatch(int id) {
        assertThat(copyBeside(PARTITIONS + POLICY, "UPDATE holds SET is_expired = true WHERE id = " + id))
                .isEqualTo("40001");
    }

    @Test
    void conditionWhoseSettingChangesDuringTheScanCoversAllRows() {
        assertThat(commitBeside(
                        6,
                        POLICY,
                        "CREATE TABLE expired AS SELECT set_config('app.operator_id', '2', true) FROM holds WHERE is_expired",
                        "UPDATE holds SET is_expired = true, operator_id = 2 WHERE id = 77",
                        "SELECT count(*) FROM expired"))
                .isEqualTo("40001");
    }
}
