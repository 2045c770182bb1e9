package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.error.SqlException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that are too deep or too large fail with an error, on a thread with the default stack of 1 MiB. */
class ResourceLimitsTest {
    private static final int STACK_BYTES = 1 << 20;

    /** Each script ends in a statement that exceeds a limit. */
    static Stream<String> listExcessiveScripts() {
        String function = "CREATE FUNCTION f(n int) RETURNS int LANGUAGE ";
        return Stream.of(
                function + "sql AS 'SELECT f(n + 1)'; SELECT f(1)",
                function + "plpgsql AS 'BEGIN RETURN f(n); EXCEPTION WHEN others THEN RETURN f(n); END'; SELECT f(1)",
                function + "plpgsql AS 'BEGIN " + "LOOP BEGIN ".repeat(90) + "PERFORM f(n);"
                        + " END; END LOOP;".repeat(90) + " END'; SELECT f(1)",
                function + "sql AS 'SELECT " + "(SELECT ".repeat(40) + "f(n)"
                        + " FROM t GROUP BY a ORDER BY 1 LIMIT 1)".repeat(40) + "'; SELECT f(1)",
                function
                        + "plpgsql AS $$ BEGIN EXECUTE format('SELECT %s f(%s) %s', repeat('abs(', n % 190), n + 1, repeat(')', n % 190)); END $$; SELECT f(1)",
                function
                        + "plpgsql AS $$ BEGIN EXECUTE format('SELECT * FROM %s t %s WHERE a = %s', repeat('(SELECT * FROM ', 60), repeat(') x', 60), n); RETURN f(n + 1); END $$; SELECT f(1)",
                function + "sql AS 'INSERT INTO t VALUES (f(n)) RETURNING a'; SELECT f(1)",
                "CREATE TABLE c (a int); " + function
                        + "sql AS 'SELECT 1'; ALTER TABLE c ADD CHECK (f(a) > 0); CREATE OR REPLACE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT f(n)'; INSERT INTO c VALUES (1)",
                "SELECT " + repeat(200, i -> "repeat('x', 30000000 + a)", ", ") + " FROM t",
                "DO $$ BEGIN LOOP END LOOP; END $$",
                "SELECT count(*) FROM generate_series(1, 1e18::bigint)",
                "SELECT repeat('x', 1000000) || i FROM generate_series(1, 1000) i ORDER BY 1",
                "SELECT DISTINCT repeat('x', 1000000) || i FROM generate_series(1, 1000) i",
                "SELECT array_agg(repeat('x', 1000000) || i) FROM generate_series(1, 1000) i",
                "SELECT json_object_agg(i, repeat('x', 1000000) || i) FROM generate_series(1, 1000) i",
                "DO $$ DECLARE a text[]; BEGIN LOOP a := a || (repeat('x', 9000000) || random()); END LOOP; END $$",
                "DO $$ DECLARE a text[]; BEGIN FOR i IN 1..9999 LOOP a[i] := repeat('x', 9000000) || i; END LOOP; END $$",
                "DO $$ DECLARE r record; BEGIN SELECT 1 INTO r; LOOP r := ROW(r, r); END LOOP; END $$",
                "DO $$ DECLARE r record; BEGIN SELECT 1 INTO r; LOOP r := ROW(r); END LOOP; END $$",
                "DO $$ DECLARE r record; BEGIN SELECT 1 INTO r; LOOP SELECT r AS x INTO r; END LOOP; END $$",
                "SELECT 1 FROM " + repeat(2000, i -> "t t" + i, ", "),
                "SELECT 1 FROM t " + repeat(2000, i -> "LEFT JOIN t t" + i + " ON true", " "),
                "WITH c0 AS (SELECT 1 a), "
                        + repeat(3000, i -> "c%d AS (SELECT a FROM c%d LIMIT 5)".formatted(i + 1, i), ", ")
                        + " SELECT * FROM c3000",
                "WITH c0 AS (SELECT 1 a), "
                        + repeat(60, i -> "c%d AS (SELECT (a, a) a FROM c%d)".formatted(i + 1, i), ", ")
                        + " SELECT * FROM c60",
                "CREATE VIEW v0 AS SELECT a FROM t; "
                        + repeat(
                                40,
                                i -> "CREATE VIEW v%d AS SELECT a FROM v%d UNION ALL SELECT a FROM v%d;"
                                        .formatted(i + 1, i, i),
                                " "),
                "CREATE VIEW v0 AS SELECT a FROM t; "
                        + repeat(500, i -> "CREATE VIEW v%d AS SELECT a FROM v%d;".formatted(i + 1, i), " "),
                "SELECT " + "(".repeat(60) + "a"
                        + ", a) BETWEEN SYMMETRIC (true, 1) AND (true, 2)"
                                .repeat(60)
                                .replaceFirst("true, 1\\) AND \\(true", "1, 1) AND (1")
                        + " FROM t");
    }

    private static String repeat(int count, IntFunction<String> item, String separator) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }

    @ParameterizedTest(name = "script {index}")
    @MethodSource("listExcessiveScripts")
    void excessiveStatementGetsLimitError(String script) {
        TestDatabase database = new TestDatabase();
        database.executeScript("CREATE TABLE t (a int); INSERT INTO t VALUES (1)");
        database.setRowBudget(20_000_000);
        FutureTask<Void> task = new FutureTask<>(() -> database.executeScript(script), null);
        Thread thread = new Thread(null, task, "statement", STACK_BYTES);
        thread.setDaemon(true);
        thread.start();
        assertThatThrownBy(() -> task.get(60, TimeUnit.SECONDS))
                .cause()
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.code()).as(error.getMessage()).startsWith("54"));
    }

    @Test
    void functionThatPostgresHasIsUnsupportedRatherThanUndefined() {
        assertThatThrownBy(() -> new TestDatabase().execute("SELECT to_tsvector('a')"))
                .hasMessage("the function to_tsvector is not supported");
    }

    @Test
    void loopAppendsToArrayInLinearWork() {
        TestDatabase database = new TestDatabase();
        database.execute(
                "DO $$ DECLARE a int[]; b int[]; BEGIN FOR i IN 1..100000 LOOP a := a || i; b[i] := a[i]; END LOOP; ASSERT a = b; END $$");
        assertThat(database.getChargedRowCount()).isLessThan(200_000);
    }

    @Test
    void longFlatStatementsRun() {
        TestDatabase database = new TestDatabase();
        database.execute("CREATE TABLE t (a int PRIMARY KEY, b int)");
        database.execute("INSERT INTO t VALUES " + repeat(50_000, i -> "(" + i + ", 1)", ", "));
        assertThat(database.query("SELECT count(*) FROM t WHERE a IN (" + repeat(50_000, i -> "" + 2 * i, ", ") + ")"))
                .containsExactly("25000");
        assertThat(database.query(
                        "SELECT count(*) FROM t WHERE (a, b) IN (" + repeat(5000, i -> "(" + i + ", 1)", ", ") + ")"))
                .containsExactly("5000");
        assertThat(database.query("SELECT count(*) FROM " + repeat(60, i -> "t t" + i, ", ") + " WHERE t0.a = 7 AND "
                        + repeat(59, i -> "t%d.a = t%d.a".formatted(i, i + 1), " AND ")))
                .containsExactly("1");
    }
}
