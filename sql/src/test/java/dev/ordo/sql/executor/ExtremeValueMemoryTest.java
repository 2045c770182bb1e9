package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.InMemorySpillSpace;
import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that aggregates keep for their groups count towards a statement's memory. */
class ExtremeValueMemoryTest {
    @ParameterizedTest
    @ValueSource(strings = {"min(body)", "max(body)", "max(ARRAY[body])"})
    void groupsOfWideValuesSpillOrFail(String call) {
        TestDatabase database = new TestDatabase();
        database.execute("CREATE TABLE documents (id int PRIMARY KEY, author_id int, body text)");
        database.execute("INSERT INTO documents SELECT n, n, repeat('x', 16000) FROM generate_series(1, 1000) n");
        String query = "SELECT count(value) FROM (SELECT %s AS value FROM documents GROUP BY author_id) extremes"
                .formatted(call);

        database.setMemoryLimit(8 << 20);
        assertThatThrownBy(() -> database.query(query)).hasMessageContaining("exceed the memory limit");

        database.setMemoryLimit(8 << 20);
        database.setSpillSpace(new InMemorySpillSpace(1 << 20));
        assertThat(database.query(query)).containsExactly("1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "avg", "var_pop"})
    void groupsOfWideSumsSpillOrFail(String function) {
        TestDatabase database = new TestDatabase();
        String query = """
                SELECT count(value) FROM (
                  SELECT %s(amount + n) AS value FROM (SELECT repeat('9', 4000)::numeric AS amount OFFSET 0) wide, generate_series(1, 2000) n
                  GROUP BY n) totals""".formatted(function);

        database.setMemoryLimit(3 << 20);
        assertThatThrownBy(() -> database.query(query)).hasMessageContaining("exceed the memory limit");

        database.setMemoryLimit(3 << 20);
        database.setSpillSpace(new InMemorySpillSpace(1 << 19));
        assertThat(database.query(query)).containsExactly("2000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"max(repeat('x', 4000))", "sum(1e8000)", "array_agg(repeat('x', 2000))"})
    void movingFrameIsChargedOnlyForItsCurrentState(String call) {
        TestDatabase database = new TestDatabase();
        database.setMemoryLimit(3 << 20);
        database.setSpillSpace(new InMemorySpillSpace(1 << 18));
        String query = """
                SELECT count(value) FROM (
                  SELECT %s OVER (ORDER BY n ROWS 1 PRECEDING) AS value FROM generate_series(1, 2000) n) frames""".formatted(call);

        assertThat(database.query(query)).containsExactly("2000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lag(%s, 0)", "lead(%s, 0)", "first_value(%s)", "nth_value(%s, 1)"})
    void windowFunctionIsChargedOnlyForItsCurrentArgument(String call) {
        TestDatabase database = new TestDatabase();
        database.setMemoryLimit(3 << 20);
        database.setSpillSpace(new InMemorySpillSpace(1 << 18));
        String query = """
                SELECT count(value) FROM (
                  SELECT %s OVER (ORDER BY n) AS value FROM generate_series(1, 2000) n) frames""".formatted(call.formatted("repeat('x', 4000 + n)"));

        assertThat(database.query(query)).containsExactly("2000");
    }

    /** The arguments together exceed the heap. */
    @Test
    void groupDoesNotRetainItsLastArgument() {
        long groupCount = Runtime.getRuntime().maxMemory() / 1_000_000 + 1;
        String query = """
                SELECT sum(value_count) FROM (
                  SELECT count(repeat('x', 1000000 + n % 2)) AS value_count FROM generate_series(1, $1::int) n GROUP BY n) counts""";

        assertThat(new TestDatabase().query(query, Long.toString(groupCount)))
                .containsExactly(Long.toString(groupCount));
    }

    @ParameterizedTest
    @ValueSource(strings = {"min", "max"})
    void groupsWhoseArgumentsGrowLaterSpill(String function) {
        TestDatabase database = new TestDatabase();
        database.setMemoryLimit(8 << 20);
        database.setSpillSpace(new InMemorySpillSpace(1 << 20));
        String query = """
                SELECT count(*), sum(length(value)) FROM (
                  SELECT %s(repeat('x', n / 1000 * 16000)) AS value FROM generate_series(0, 1999) n GROUP BY n %% 1000) extremes""".formatted(function);

        assertThat(database.execute(query).rows().getFirst())
                .containsExactly("1000", function.equals("min") ? "0" : "16000000");
    }
}
