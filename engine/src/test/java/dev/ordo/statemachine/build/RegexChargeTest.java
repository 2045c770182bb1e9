package dev.ordo.statemachine.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sites of one JVM share the cache of patterns, so the outcome is compared between two runs. */
class RegexChargeTest {
    @ParameterizedTest
    @CsvSource({
        "zürich-literal, true, committed",
        "z[üu]rich-class, true, committed",
        "z[üu]rich-variable, false, 40001"
    })
    void outcomeOfABuildIsTheSameWithAndWithoutACachedPattern(
            String pattern, boolean isConstant, String expectedOutcome) {
        assertThat(runMigration(pattern + 1, isConstant, false)).isEqualTo(expectedOutcome);
        assertThat(runMigration(pattern + 2, isConstant, true)).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ANY (ARRAY['z[üu]rich-array'])                             | committed
            ALL ('{z[üu]rich-all, z[üu]rich}')                         | committed
            CASE WHEN id = 0 THEN 'z[üu]rich-case' ELSE 'b' END        | committed
            '.' AND matches(note, 'z[üu]rich-parameter')               | committed
            '.' AND matches_variable(note)                             | committed
            ANY (ARRAY[note])                                          | 40001
            '.' AND matches(note, note)                                | 40001
            """)
    void onlyAPatternThatIsNoConstantIsChargedForEachRow(String operand, String expectedOutcome) {
        assertThat(runMigration("z[üu]rich-row", operand, false)).isEqualTo(expectedOutcome);
    }

    /** Each row repeats one cached pattern, so the real work after the seal is a few milliseconds. */
    @Test
    void checkWithAComputedPatternCommitsBesideManyWrites() {
        assertThat(addCheckBesideWrites("'[üu][a-z][a-z][a-z][a-z][a-z][a-z]'")).isEqualTo("committed");
        String outcome = addCheckBesideWrites("pattern");

        ExpectedFailure.assertStillFails("40001", () -> assertThat(outcome).isEqualTo("committed"));
    }

    private static String addCheckBesideWrites(String operand) {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = cluster.connect(1);
        client.run("""
                CREATE TABLE orders AS
                SELECT generate_series(1, 1100) AS id, 'üabcdef' AS note, '[üu][a-z][a-z][a-z][a-z][a-z][a-z]' AS pattern""");
        client.execute("ALTER TABLE orders ADD CHECK (note ~* " + operand + ")");
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        cluster.connect(1).run("UPDATE orders SET id = -id");
        return commitMigration(client);
    }

    private static String runMigration(String pattern, boolean isConstant, boolean isCached) {
        return runMigration(pattern, isConstant ? "'" + pattern + "'" : "note", isCached);
    }

    /** The first row for which the build evaluates pattern is written after its seal. */
    private static String runMigration(String pattern, String operand, boolean isCached) {
        VirtualCluster cluster = new VirtualCluster(1);
        TestClient client = cluster.connect(1);
        TestClient writer = cluster.connect(1);
        client.run("CREATE TABLE orders AS SELECT generate_series(1, 1100) AS id, NULL::text AS note");
        client.run("CREATE FUNCTION matches(note text, pattern text) RETURNS bool IMMUTABLE RETURN note ~* pattern");
        client.run("""
                CREATE FUNCTION matches_variable(note text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
                $$ DECLARE pattern text := 'z[üu]rich-local'; BEGIN RETURN note ~* pattern; END $$""");
        if (isCached) {
            client.run("SELECT $1::text ~* $2", "x", pattern);
        }
        client.execute("CREATE INDEX ON orders (id) WHERE note ~* " + operand);
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        writer.run("INSERT INTO orders VALUES (0, $1)", pattern);
        return commitMigration(client);
    }

    private static String commitMigration(TestClient client) {
        try {
            client.commit();
            return "committed";
        } catch (SqlException e) {
            return e.code();
        }
    }
}
