package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares scripts of {@code comparison/} with PostgreSQL, with each table partitioned by its first column if its keys permit that.
 * The other scripts then depend on the order of unsorted rows, or use what one of the databases refuses on partitions, such as ONLY and xmax.
 */
class PartitionedScriptTest {
    private static final Pattern PARTITIONABLE_TABLE = Pattern.compile(
            "(?is)CREATE TABLE (\\w+) \\(\\s*(\\w+) (?:int|integer|bigint|serial|bigserial|text)\\b(?:[^,]*PRIMARY KEY)?+"
                    + "(?!.*(?:UNIQUE|EXCLUDE|DEFERRABLE|PARTITION|PRIMARY KEY(?! \\(\\2\\b))).*\\);?");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "queries",
                "routines",
                "hotel",
                "edge_cases",
                "records_and_constraints",
                "query_forms",
                "triggers",
                "statement_snapshots",
                "merge",
                "row_keys",
                "updatable_views",
                "materialized_views",
                "row_security",
                "reports",
                "volatile_evaluation",
                "side_effects",
                "names_and_records",
                "analysis",
                "table_templates",
                "deferrable_keys",
                "ranges",
                "range_offsets"
            })
    void scriptAgreesWithPostgres(String name) throws Exception {
        String script =
                Resources.toString(getClass().getResource("/comparison/" + name + ".sql"), StandardCharsets.UTF_8);
        int tableCount = 0;
        try (PostgresComparison comparison = new PostgresComparison()) {
            for (String statement :
                    Splitter.onPattern("\n(?=\\S)").trimResults().split(script)) {
                Matcher table = PARTITIONABLE_TABLE.matcher(statement);
                if (table.matches()) {
                    comparison.compare(
                            statement.replaceFirst(";?$", " PARTITION BY HASH (%s)".formatted(table.group(2))));
                    for (int remainder = 0; remainder < 2; remainder++) {
                        comparison.compare(
                                "CREATE TABLE %1$s_part%2$d PARTITION OF %1$s FOR VALUES WITH (MODULUS 2, REMAINDER %2$d)"
                                        .formatted(table.group(1), remainder));
                    }
                    tableCount++;
                } else if (!statement.startsWith("--")) {
                    comparison.compare(statement);
                }
            }
            assertThat(tableCount).isPositive();
            assertThat(String.join("", comparison.getDifferences())).isEmpty();
        }
    }
}
