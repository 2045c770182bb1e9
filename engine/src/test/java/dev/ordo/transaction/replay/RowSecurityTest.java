package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowSecurityTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient owner = cluster.connect(1);
    private final VirtualSession north = new VirtualSession(cluster, 2, "north");

    @BeforeEach
    void createQuotas() {
        for (String sql : List.of(
                "CREATE USER north",
                "CREATE TABLE quotas (id int PRIMARY KEY, operator_id int, sold int, legs int4range, EXCLUDE USING gist (legs WITH &&))",
                "INSERT INTO quotas VALUES (1, 1, 0, '[1,2)'), (777, 2, 0, '[777,778)')",
                "GRANT ALL ON quotas TO north",
                "ALTER TABLE quotas ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY own_rows ON quotas USING (operator_id = current_setting('app.operator_id')::int) WITH CHECK (sold < 3)")) {
            owner.run(sql);
        }
        cluster.settle();
        north.queryRows("SET ROLE north; SET app.operator_id = 1");
    }

    private void beginSale() {
        north.queryRows("BEGIN; UPDATE quotas SET sold = sold + 1");
    }

    @Test
    void saleIsReplayedUnderThePolicy() {
        beginSale();
        owner.run("UPDATE quotas SET sold = sold + 1");
        north.queryRows("COMMIT");
        assertThat(north.queryRows("SELECT id, sold FROM quotas")).containsExactly("1|2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE quotas SET sold = 2",
                "UPDATE quotas SET operator_id = 2",
                "UPDATE quotas SET operator_id = 1",
                "ALTER POLICY own_rows ON quotas USING (false)",
                "CREATE POLICY frozen ON quotas AS RESTRICTIVE WITH CHECK (false)"
            })
    void saleFailsIfThePolicyNowDecidesOtherwise(String change) {
        beginSale();
        owner.run(change);
        SqlException error = catchError(() -> north.queryRows("COMMIT"));
        assertThat(error.code()).isEqualTo("40001");
        assertThat(error.getMessage() + error.detail()).doesNotContain("777");
    }

    @Test
    void policyOnASettingUsesAnIndexAndReadsOnlyItsRange() {
        owner.run("CREATE INDEX by_operator ON quotas (operator_id)");
        cluster.settle();
        assertThat(north.queryRows("EXPLAIN SELECT * FROM quotas")).anyMatch(line -> line.contains("by_operator"));
        cluster.apply(new Message.SetReplay(false));
        beginSale();
        owner.run("UPDATE quotas SET sold = 1 WHERE id = 777");
        north.queryRows("COMMIT");
        assertThat(north.queryRows("SELECT sold FROM quotas")).containsExactly("1");
    }

    @Test
    void scanIsCertifiedWithTheSettingOfItsOwnTime() {
        north.queryRows(
                "BEGIN; SELECT count(*) FROM quotas; SET app.operator_id = 2; UPDATE quotas SET sold = 1 WHERE id = 777");
        owner.run("INSERT INTO quotas VALUES (2, 1)");
        assertThat(catchError(() -> north.queryRows("COMMIT")).code()).isEqualTo("40001");
    }

    @Test
    void enablingConflictsWithAnOpenTransaction() {
        owner.run("ALTER TABLE quotas DISABLE ROW LEVEL SECURITY");
        cluster.settle();
        beginSale();
        owner.run("ALTER TABLE quotas ENABLE ROW LEVEL SECURITY");
        assertThat(catchError(() -> north.queryRows("COMMIT")).code()).isEqualTo("40001");
    }

    @Test
    void errorsAndCopiesShowNoHiddenRow() {
        SqlException error = catchError(() -> north.queryRows("INSERT INTO quotas VALUES (2, 1, 0, '[2,)')"));
        assertThat(error.code()).isEqualTo("23P01");
        assertThat(error.detail()).isNull();
        owner.run("INSERT INTO quotas SELECT generate_series(1000, 2100), 2");
        owner.run("GRANT CREATE ON SCHEMA public TO north");
        cluster.settle();
        north.queryRows("CREATE TABLE copied AS SELECT * FROM quotas");
        assertThat(north.queryRows("SELECT id FROM copied")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"SET row_security = off; SELECT * FROM quotas WHERE id = 777, 42501", "COPY quotas FROM STDIN, 0A000"})
    void refusesWhatWouldIgnoreThePolicy(String sql, String expectedCode) {
        assertThat(catchError(() -> north.queryRows(sql)).code()).isEqualTo(expectedCode);
    }
}
