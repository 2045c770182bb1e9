package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the scripts in {@code comparison/} with PostgreSQL. A line that is not indented starts a statement. */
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
                "query_forms"
            })
    void scriptAgreesWithPostgres(String name) throws Exception {
        String script =
                Resources.toString(getClass().getResource("/comparison/" + name + ".sql"), StandardCharsets.UTF_8);
        try (PostgresComparison comparison = new PostgresComparison()) {
            for (String statement :
                    Splitter.onPattern("\n(?=\\S)").trimResults().split(script)) {
                if (!statement.startsWith("--")) {
                    comparison.compare(statement);
                }
            }
            assertThat(String.join("", comparison.getDifferences())).isEmpty();
            assertThat(comparison.getSuccessCount()).isGreaterThan(30);
        }
    }
}
