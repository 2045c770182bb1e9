package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.request.ChainLink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are sent without a wait for their answers must give what they give one by one. */
class PipelinedCommitTest extends ServerFixture {
    private static final String SCHEMA = """
            DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop; RESET ALL; SET search_path = shop;
            CREATE TABLE trains (id int PRIMARY KEY, sold int CHECK (sold < 12));
            CREATE TABLE tickets (id int PRIMARY KEY, train int REFERENCES trains DEFERRABLE INITIALLY DEFERRED, is_used bool);
            CREATE FUNCTION sell(train int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE total int;
            BEGIN
                UPDATE trains SET sold = sold + 1 WHERE id = train RETURNING sold INTO total;
                IF total % 3 = 0 THEN RAISE NOTICE 'sold %', total; END IF;
                RETURN total;
            END $$
            """;
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO trains VALUES ($1 % 3, 0) ON CONFLICT (id) DO UPDATE SET sold = trains.sold / 2 RETURNING *",
            "UPDATE trains SET sold = sold + 1 WHERE id = $1 % 3 RETURNING sold, sold / 7::float8",
            "UPDATE trains SET sold = sold + 1 WHERE id = $1 % 3 RETURNING initcap(to_char(sold, '99'))",
            "INSERT INTO tickets SELECT coalesce(max(id), 0) + 1, $1 % 3, false FROM tickets",
            "INSERT INTO tickets VALUES ($1, $1 % 4, false)",
            "UPDATE tickets SET is_used = true WHERE id = (SELECT id FROM tickets WHERE NOT is_used AND id > $1 ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
            "DELETE FROM tickets WHERE id = $1",
            "SELECT sell($1 % 3)",
            "SELECT sum(sold) + $1 FROM trains",
            "UPDATE trains SET sold = 1 WHERE id = 0 RETURNING set_config('extra_float_digits', (-$1::int % 9)::text, false)");

    private final AtomicInteger successorCount = new AtomicInteger();

    @BeforeEach
    void delayFirstCommits() {
        server.engine.messageListener = message -> {
            ChainLink link = message instanceof Message.Commit commit ? ChainLink.findLink(commit) : null;
            if (link != null && link.index() == 0) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            } else if (link != null) {
                successorCount.incrementAndGet();
            }
        };
    }

    private List<List<String>> runRequests(long seed, int requestCount, boolean isPipelined) throws IOException {
        client.queryRows(SCHEMA);
        client.queryRows("DEALLOCATE ALL");
        for (int index = 0; index < STATEMENTS.size(); index++) {
            client.parse("s" + index, STATEMENTS.get(index)).sync();
        }
        Random random = new Random(seed);
        List<List<String>> responses = new ArrayList<>();
        for (int sentCount = 0; sentCount < requestCount; sentCount++) {
            int index = Math.min(random.nextInt(STATEMENTS.size()), random.nextInt(2 * STATEMENTS.size()));
            String value = Integer.toString(random.nextInt(40));
            switch (random.nextInt(4)) {
                case 0 -> client.add('Q', STATEMENTS.get(index).replace("$1", value));
                case 1 -> client.pipeline(STATEMENTS.get(index), value).add('S');
                case 2 -> client.bind("", "", value).execute("", 1).add('S');
                default ->
                    client.bind("", "s" + index, value)
                            .add('D', 'P', "")
                            .execute("", 0)
                            .add('S');
            }
            if (!isPipelined) {
                responses.add(client.readUntilReady());
            }
        }
        while (responses.size() < requestCount) {
            responses.add(client.readUntilReady());
        }
        responses.add(client.queryRows("TABLE trains; TABLE tickets"));
        return responses;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void givesTheResultsOfSequentialRequests(long seed) throws IOException {
        assertThat(runRequests(seed, 400, true)).containsExactlyElementsOf(runRequests(seed, 400, false));
        assertThat(successorCount).hasPositiveValue();
    }

    @Test
    void eachStatementIsATransactionWithItsOwnSequenceValue() throws IOException {
        client.queryRows(
                "CREATE TABLE scans (id serial, position int UNIQUE, day date, created timestamptz DEFAULT now())");
        List<String> positions = List.of("1", "2", "3", "3", "4", "5", "6", "7");
        positions.forEach(
                position -> client.pipeline("INSERT INTO scans (position, day) VALUES ($1, $2)", position, "2027-01-01")
                        .add('S'));
        for (int index = 0; index < positions.size(); index++) {
            assertThat(client.readUntilReady()).contains(index == 3 ? "E:23505" : "C:INSERT 0 1");
        }
        assertThat(
                        client.queryRows(
                                "SELECT array_agg(position ORDER BY id), count(DISTINCT created), max(id) = lastval() FROM scans"))
                .containsExactly("{1,2,3,4,5,6,7}|7|t");
    }

    @Test
    void halfClosedConnectionGetsAllAnswers() throws IOException {
        for (int index = 0; index < 5; index++) {
            client.add('Q', "UPDATE seats SET sold = sold + 1");
        }
        client.add('Q', "SELECT sold FROM seats, pg_sleep(0.05)").send();
        client.socket.shutdownOutput();
        assertThat(client.readUntil(WireClient.END_OF_STREAM))
                .contains("D:5")
                .filteredOn("Z:I"::equals)
                .hasSize(6);
    }

    @Test
    void closedConnectionEndsItsStatement() throws IOException {
        client.add('Q', "SELECT pg_sleep(1000)").send();
        client.close();
        await().until(() ->
                otherClient.queryRows("SELECT count(*) FROM pg_stat_activity").equals(List.of("1")));
    }
}
