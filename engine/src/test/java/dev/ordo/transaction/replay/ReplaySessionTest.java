package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a session observes when its statement, which found a value of 3, is decided on another value. */
class ReplaySessionTest {
    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.run("CREATE TABLE counters (value int)");
        client.run("CREATE TABLE tickets (id serial PRIMARY KEY, note text)");
        client.run("INSERT INTO counters VALUES (3)");
        client.run("INSERT INTO tickets DEFAULT VALUES");
        otherClient.run("SELECT 1");
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2"})
    void showsTheSequenceValuesOfTheReplay(int ticketCount, int expectedId) {
        client.executeHeld("INSERT INTO tickets (note) SELECT '' FROM counters, generate_series(1, value)");
        otherClient.run("UPDATE counters SET value = $1", ticketCount);
        client.commit();

        assertThat(client.run("SELECT max(id), currval('tickets_id_seq'), lastval() FROM tickets"))
                .containsExactly("%1$d,%1$d,%1$d".formatted(expectedId));
    }

    @Test
    void returnsTheNoticesOfTheReplay() {
        QueryResult result = client.executeHeld(
                "DO $$ BEGIN RAISE NOTICE '%', (SELECT value FROM counters); DELETE FROM tickets; END $$");
        otherClient.run("UPDATE counters SET value = 7");
        client.commit();

        assertThat(result.getReplayedResult().getReplayNotices())
                .extracting(held -> held.notice().getMessage())
                .containsExactly("7");
    }

    @Test
    void replaysWithTheSessionsSettings() {
        client.settings.put("app.tenant", "northern region");
        client.execute(
                "UPDATE tickets SET note = concat(current_setting('app.none', true), current_setting('app.tenant'), value) FROM counters");
        otherClient.run("UPDATE counters SET value = 7");
        client.commit();

        assertThat(client.run("SELECT note FROM tickets")).containsExactly("northern region7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            initcap(value::text)                              | cannot be replayed: replay does not support initcap(text)
            (SELECT count(*) FROM generate_series(1, 20000))  | cannot be replayed: it exceeds maxRowCount=10000
            CASE value WHEN 7 THEN initcap('a') END           | because replay does not support initcap(text)
            CASE value WHEN 7 THEN upper(chr(411)) END        | depends on the Unicode version
            CASE value WHEN 7 THEN current_setting('a.b') END | a setting that the first execution did not read
            """)
    void namesWhatPreventedTheReplay(String expression, String expectedReason) {
        client.executeHeld("UPDATE tickets SET note = " + expression + " FROM counters");
        otherClient.run("UPDATE counters SET value = 7");

        assertThat(catchError(client::commit).detail()).contains(expectedReason);
    }

    @Test
    void refusesATransactionThatIsTooLargeForAnotherSite() {
        String insert = "INSERT INTO tickets SELECT -i, repeat('x', 100000) FROM generate_series(1, $1) i";
        cluster.apply(new Message.DeclareHeap(3_000_000));

        SqlException error = catchError(() -> otherClient.run(insert, 11));
        assertThat(error.code()).isEqualTo("54000");
        assertThat(error).hasMessageContainingAll("maxWriteSetBytes=1000000", "site 1");
        otherClient.run(insert, 9);
    }
}
