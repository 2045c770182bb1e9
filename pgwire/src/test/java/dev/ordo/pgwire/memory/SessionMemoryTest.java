package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.transaction.activity.SessionRegistry;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class SessionMemoryTest extends ServerFixture {
    private static final long LARGE_BYTES = 900_000;

    private long getHeldBytes() throws IOException {
        return Long.parseLong(
                client.queryRows("SELECT memory_bytes FROM pg_stat_activity WHERE pid = " + otherClient.processId)
                        .getFirst());
    }

    static Stream<Arguments> listHoldings() {
        return Stream.of(
                Arguments.of("PREPARE p AS SELECT 0 IN (" + "1,".repeat(5000) + "1)", "DEALLOCATE p"),
                Arguments.of("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 1000000)", "ROLLBACK"),
                Arguments.of("SELECT set_config('app.note', repeat('x', 1000000), false) = ''", "RESET ALL"),
                Arguments.of("BEGIN;" + "SAVEPOINT s;".repeat(5000), "COMMIT"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("listHoldings")
    void accountsForWhatASessionHoldsUntilItIsReleased(String holding, String releasing) throws IOException {
        otherClient.queryRows(holding);
        await().until(() -> getHeldBytes() > LARGE_BYTES);
        otherClient.queryRows(releasing);
        await().until(() -> getHeldBytes() <= 2 * SessionRegistry.SESSION_BYTES);
    }

    @Test
    void accountsForOutputThatTheClientDoesNotRead() throws IOException {
        otherClient.add('Q', "SELECT repeat('x', 30000000)").send();
        await().until(() -> getHeldBytes() > 40_000_000);
    }

    @Test
    void refusesOversizedSettings() throws IOException {
        assertThat(client.query("SELECT count(set_config('app.v' || i, repeat('x', 1000000), false))"
                        + " FROM generate_series(1, 999) i"))
                .contains("E:54000");
    }

    @Test
    void refusesARowThatRepeatsALargeValue() throws IOException {
        String query = "SELECT " + "x, ".repeat(1600) + "x FROM unnest(ARRAY[repeat('x', 30000000)]) x";
        assertThat(client.query(query)).contains("E:53200");
        assertThat(client.queryRows("SELECT length(repeat('x', 30000000))")).containsExactly("30000000");
    }
}
