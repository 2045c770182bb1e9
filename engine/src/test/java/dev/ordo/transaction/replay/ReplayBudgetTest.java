package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.error.SqlState;
import dev.ordo.testkit.MemoryBudgets;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that is cheap at its origin, where the counter is 0, is bounded on the state that replay finds. */
class ReplayBudgetTest {
    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createCounter() {
        client.run("CREATE TABLE counters (value int, numbers int[], document jsonb, body text)");
        client.run(
                "INSERT INTO counters SELECT 0, array_agg(n), jsonb_agg(n), jsonb_agg(n)::text FROM generate_series(1, 1000) n");
        otherClient.run("SELECT 1");
    }

    private void executeWithConflict(String aggregate) {
        client.executeHeld("UPDATE counters SET value = (SELECT %s FROM counters, generate_series(1, value) i)"
                .formatted(aggregate));
        otherClient.run("UPDATE counters SET value = 8000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(body::jsonb)",
                "count(numbers::text)",
                "count(document = document)",
                "count(numbers < numbers)",
                "count(greatest(numbers, numbers))",
                "count(numbers @> ARRAY[i])",
                "length(max(body))",
                "count(body IS DISTINCT FROM body)"
            })
    void chargesWorkOnLargeValues(String aggregate) {
        executeWithConflict(aggregate);

        assertThat(catchError(client::commit).detail()).contains("maxEstimatedMicros");
    }

    @Test
    void chargesLargeExpression() {
        executeWithConflict("count(CASE" + " WHEN i < 0 THEN 1".repeat(500) + " END)");

        assertThat(catchError(client::commit).detail()).contains("maxEstimatedMicros");
    }

    @ParameterizedTest
    @ValueSource(strings = {"numbers[1]", "cardinality(numbers)", "document -> 0", "i * 2 + 1"})
    void replaysCheapAccessToLargeValues(String expression) {
        executeWithConflict("count(" + expression + ")");
        client.commit();

        assertThat(client.run("SELECT value FROM counters")).containsExactly("8000");
    }

    @Test
    void limitsLiteralsThatAreFarLargerThanTheirText() {
        assertThat(catchError(() -> client.run("SELECT ARRAY[" + "1e131071, ".repeat(1000) + "1]"))
                        .state())
                .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }

    /** Each would allocate gigabytes, or fail with the limit on a value's length, before its result is charged. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "replace(repeat('x', 100000), 'x', repeat('y', 1000))",
                "regexp_replace(repeat('x', 1000), 'x', repeat('y', 100000), 'g')",
                "array_to_string(numbers, repeat('y', 100000))",
                "('[' || repeat('1e131071,', 50000) || '1]')::jsonb",
                "('{' || repeat('1e131071,', 50000) || '1}')::numeric[]",
                "(SELECT count(s) FROM (SELECT string_agg(repeat('x', 80), '') OVER (ORDER BY n) s FROM generate_series(1, 4000) n) t)"
            })
    void reservesMemoryWhileAResultGrows(String expression) {
        MemoryPool memory = cluster.getSite(1).engine.getMemory().transactions;
        MemoryBudgets.reserveAll(memory);
        memory.release(8 << 20);

        assertThat(catchError(() -> client.run("SELECT " + expression + " IS NULL FROM counters"))
                        .state())
                .isEqualTo(SqlState.OUT_OF_MEMORY);
    }
}
