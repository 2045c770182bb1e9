package dev.ordo.transaction.readset;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import org.junit.jupiter.api.Test;

/** Scans whose conditions certification does not use, so that they conflict with the rows that they reject. */
class UnfilteredScanTest {
    private static final String CONFLICT = "concurrent update of public.holds";

    private static void deleteBesideAnUpdateOfARejectedRow(String definitionSuffix) {
        VirtualCluster cluster = new VirtualCluster(1);
        try (VirtualSession maintenance = new VirtualSession(cluster, 1, "maintenance");
                VirtualSession writer = new VirtualSession(cluster, 1, "writer")) {
            writer.queryRows("""
                    CREATE ROLE operator;
                    CREATE TABLE holds (id int PRIMARY KEY, operator_id int, is_expired bool, price int) %s;
                    GRANT ALL ON holds TO operator;
                    INSERT INTO holds SELECT id, 1, id = 5, 0 FROM generate_series(1, 12000) id""".formatted(definitionSuffix));
            maintenance.queryRows(
                    "BEGIN; SET LOCAL ROLE operator; SET LOCAL app.operator_id = 1; DELETE FROM holds WHERE is_expired");
            writer.queryRows("UPDATE holds SET price = 1 WHERE id = 77");
            maintenance.queryRows("COMMIT");

            assertThat(writer.queryRows("SELECT count(*) FROM holds")).containsExactly("11999");
        }
    }

    @Test
    void deletionFromAPlainTableCommits() {
        deleteBesideAnUpdateOfARejectedRow("");
    }

    @Test
    void deletionFromAPartitionedTableCommits() {
        assertStillFails(
                CONFLICT,
                () -> deleteBesideAnUpdateOfARejectedRow(
                        "PARTITION BY RANGE (id); CREATE TABLE holds_1 PARTITION OF holds DEFAULT"));
    }

    @Test
    void deletionUnderAPolicyThatReadsASettingCommits() {
        assertStillFails(CONFLICT, () -> deleteBesideAnUpdateOfARejectedRow("""
                ; ALTER TABLE holds ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own_rows ON holds USING (operator_id = current_setting('app.operator_id')::int)"""));
    }
}
