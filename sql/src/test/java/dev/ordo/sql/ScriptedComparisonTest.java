package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the scripts in {@code comparison/} with PostgreSQL's recorded answers. A line that is not indented starts a
 * statement. After a change to a script, {@code -Dordo.recordAnswers} records them again from an installed server.
 */
class ScriptedComparisonTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "queries",
                "modifications",
                "routines",
                "expressions",
                "idioms",
                "order_entry",
                "hotel",
                "edge_cases",
                "records_and_constraints",
                "planner_edges",
                "definitions",
                "query_forms",
                "regular_expressions",
                "triggers",
                "deferrable_keys",
                "ranges",
                "partitions",
                "partition_changes",
                "statement_snapshots",
                "range_offsets",
                "merge",
                "row_keys",
                "bits_and_addresses",
                "updatable_views",
                "materialized_views",
                "row_security",
                "extensions_and_routine_options",
                "reports",
                "table_templates",
                "stored_definitions",
                "printed_definitions",
                "volatile_evaluation",
                "side_effects",
                "volatile_conditions",
                "names_and_records",
                "analysis"
            })
    void scriptAgreesWithPostgres(String name) throws Exception {
        String script =
                Resources.toString(getClass().getResource("/comparison/" + name + ".sql"), StandardCharsets.UTF_8);
        Path answerFile = Path.of("src/test/resources/comparison", name + ".expected");
        if (Boolean.getBoolean("ordo.recordAnswers")) {
            Files.write(answerFile, compareScript(script, new PostgresComparison()));
        }
        for (long thresholdBytes : new long[] {Long.MAX_VALUE, 0}) {
            PostgresComparison comparison =
                    new PostgresComparison(Files.readAllLines(answerFile).iterator());
            InMemorySpillSpace spillSpace = new InMemorySpillSpace(thresholdBytes);
            comparison.getDatabase().setSpillSpace(spillSpace);
            comparison.getDatabase().setReplanningRowCount(thresholdBytes == 0 ? 0 : Long.MAX_VALUE);
            compareScript(script, comparison);
            assertThat(spillSpace.openFileCount).isZero();
        }
    }

    private static List<String> compareScript(String script, PostgresComparison comparison) throws SQLException {
        try (comparison) {
            for (String statement :
                    Splitter.onPattern("\n(?=\\S)").trimResults().split(script)) {
                if (!statement.startsWith("--")) {
                    comparison.compare(statement);
                }
            }
            assertThat(String.join("", comparison.getDifferences())).isEmpty();
            assertThat(comparison.getSuccessCount()).isGreaterThan(30);
            return comparison.getAnswers();
        }
    }
}
