package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.InMemorySpillSpace;
import dev.ordo.sql.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link dev.ordo.sql.ScriptedComparisonTest} and {@link dev.ordo.sql.GeneratedStatementsTest} compare spilled results with PostgreSQL's too. */
class SpillTest {
    private final TestDatabase database = new TestDatabase();
    private final InMemorySpillSpace spillSpace = new InMemorySpillSpace(1 << 20);

    @BeforeEach
    void createRows() {
        database.execute(
                "CREATE VIEW t AS SELECT i, i * 7919 % 20011 AS k, md5((i % 15000)::text) AS name FROM generate_series(1, 40000) i");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t ORDER BY k % 100 DESC",
                "SELECT * FROM t ORDER BY name OFFSET 39000 LIMIT 5",
                "SELECT i / 8.0, i::float8, i > 9, name::bytea, name::uuid, i * interval '1 day 1 s', to_jsonb(t), ARRAY[k, NULL], (i, name) FROM t ORDER BY k",
                "SELECT k, count(*), min(name), array_agg(i) FROM t GROUP BY k ORDER BY k",
                "SELECT name, sum(i) FROM t GROUP BY name ORDER BY name",
                "SELECT count(DISTINCT name), sum(DISTINCT k) FROM t",
                "SELECT i % 2, count(DISTINCT k) FROM t GROUP BY 1 ORDER BY 1",
                "SELECT DISTINCT name FROM t",
                "SELECT DISTINCT ON (k) * FROM t ORDER BY k DESC, i DESC",
                "SELECT k FROM t UNION SELECT i FROM t",
                "SELECT i, rank() OVER (PARTITION BY name ORDER BY k) FROM t",
                "SELECT sum(k) OVER (ROWS 2 PRECEDING), lead(name, 900) OVER (), count(*) OVER () FROM t",
                "SELECT a.i, b.i FROM t a LEFT JOIN t b ON b.name = a.name AND b.k > 9 WHERE a.k < 3000",
                "WITH w AS MATERIALIZED (TABLE t) SELECT i, (SELECT max(name) FROM w) FROM w"
            })
    void spillingKeepsTheRowsAndTheirOrder(String query) {
        List<String> expected = database.query(query);
        database.setSpillSpace(spillSpace);
        assertThat(database.query(query)).isEqualTo(expected);
        assertThat(spillSpace.createdFileCount).isPositive();
        assertThat(spillSpace.openFileCount).isZero();
    }

    /** A leading key of another type makes the sort compare whole rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "nullif(k % 50, 7) - 25",
                "nullif(k % 50, 7) DESC NULLS LAST",
                "CASE i % 4 WHEN 0 THEN 9223372036854775807 - k % 3 WHEN 1 THEN -9223372036854775807 - k % 2 WHEN 2 THEN k END DESC",
                "CASE i % 3 WHEN 0 THEN 9223372036854775807 - k % 3 WHEN 1 THEN -k END",
                "left(name, k % 9) || (ARRAY['', 'a', 'þ', 'ÿ', 'Ā', 'ｚ', '😀', NULL])[1 + i % 8] || left(name, k % 2) NULLS FIRST",
                "date '2000-01-01' + (k - 9000), name DESC"
            })
    void abbreviatedKeysKeepTheOrder(String keys) {
        assertThat(database.query("SELECT i FROM t ORDER BY " + keys))
                .isEqualTo(database.query("SELECT i FROM t ORDER BY i > 0, " + keys));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT name, 1 / (i - 39000) FROM t ORDER BY 2",
                "SELECT k, sum(1 / (i - 39000)), array_agg(i) FROM t GROUP BY k",
                "SELECT count(DISTINCT name), sum(1 / (i - 39000)) FROM t",
                "SELECT 1 / (a.i - 39000) FROM t a JOIN t b USING (name)",
                "SELECT 1 / (i - 39000), count(*) OVER () FROM t",
                "SELECT DISTINCT name, 1 / (i - 39000) FROM t",
                "INSERT INTO copies SELECT 1 / (i - 39000) FROM (SELECT * FROM t ORDER BY name OFFSET 1) sorted"
            })
    void anErrorClosesTheFiles(String statement) {
        database.execute("CREATE TABLE copies (i int)");
        database.setSpillSpace(spillSpace);
        assertThatThrownBy(() -> database.execute(statement)).hasMessage("division by zero");
        assertThat(spillSpace.createdFileCount).isPositive();
        assertThat(spillSpace.openFileCount).isZero();
    }
}
