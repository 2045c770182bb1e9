package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.record.QueryResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private static final String INCREMENT = "UPDATE stock SET sold = sold + 1 WHERE id = $1 AND sold < capacity";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createStock() {

        client.run("CREATE TABLE stock (id int PRIMARY KEY, sold int CHECK (sold <= 1000), capacity int, note text)");
        client.run("CREATE TABLE sales (id serial PRIMARY KEY, position int, token text)");
        client.run("INSERT INTO stock VALUES (1, 0, 1000000), (2, 0, 1)");
        otherClient.run("SELECT 1");
    }

    @Test
    void commitsEveryConcurrentIncrement() {
        List<TestClient> clients = List.of(client, otherClient, cluster.connect(3));
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            TestClient seller = clients.get(i % 3);
            seller.execute(INCREMENT, 1);
            seller.execute("INSERT INTO sales (id) VALUES ($1)", i);
            commits.add(seller.startCommit());
            cluster.runFor(Duration.ofMillis(1));
        }
        commits.forEach(cluster::await);
        cluster.settle();

        assertThat(otherClient.run("SELECT sold, (SELECT count(*) FROM sales) FROM stock WHERE id = 1"))
                .containsExactly("300,300");
        assertThat(otherClient.run("SELECT table_name, key, replays > 250, aborts FROM ordo_hot_rows"))
                .containsExactly("public.stock,(id)=(1),true,0");
    }

    @Test
    void replaysASaleThatNumbersItsLinesAndEncodesATicket() {
        client.execute("""
                WITH taken AS (UPDATE stock SET sold = sold + 1 RETURNING id, sold)
                INSERT INTO sales SELECT id, row_number() OVER (ORDER BY sold, id), encode(sold::text::bytea, 'hex') FROM taken""");
        otherClient.run(INCREMENT, 1);
        client.commit();
        cluster.settle();

        assertThat(otherClient.run("SELECT * FROM sales ORDER BY id")).containsExactly("1,2,32", "2,1,31");
    }

    @Test
    void replaysWithTheIntervalStyleOfTheSession() {
        client.intervalStyle = IntervalStyle.ISO_8601;
        client.execute("UPDATE stock SET note = make_interval(days => sold)::text WHERE id = 1");
        otherClient.run(INCREMENT, 1);
        client.commit();
        cluster.settle();

        assertThat(otherClient.run("SELECT note FROM stock WHERE id = 1")).containsExactly("P1D");
    }

    @Test
    void replaysWithTheDateOrderOfTheSession() {
        client.dateOrder = DateOrder.DMY;
        client.execute("UPDATE stock SET note = (date '04/03/2024' + sold)::text WHERE id = 1");
        otherClient.run(INCREMENT, 1);
        client.commit();
        cluster.settle();

        assertThat(otherClient.run("SELECT note FROM stock WHERE id = 1")).containsExactly("2024-03-05");
    }

    @Test
    void abortsWhenReplayIsOff() {
        cluster.apply(new Message.SetReplay(false));
        client.execute(INCREMENT, 1);
        otherClient.run(INCREMENT, 1);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void replacesAHeldResult() {
        QueryResult result = client.executeHeld(INCREMENT + " RETURNING sold", 1);
        otherClient.run(INCREMENT, 1);
        client.commit();

        assertThat(readRows(result.getReplayedResult())).containsExactly("2");
    }

    @Test
    void turnsAHeldSaleIntoARefusal() {
        QueryResult result = client.executeHeld(INCREMENT, 2);
        otherClient.run(INCREMENT, 2);
        client.commit();

        assertThat(result.getReplayedResult().getCommandTag()).isEqualTo("UPDATE 0");
        assertThat(client.run("SELECT sold FROM stock WHERE id = 2")).containsExactly("1");
    }

    @Test
    void abortsWhenAReceivedRowCountChanges() {
        client.execute(INCREMENT, 2);
        otherClient.run(INCREMENT, 2);

        assertThat(catchError(client::commit).detail()).contains("has received");
    }

    @Test
    void commitsWhenOnlyAnUnseenColumnChanged() {
        client.execute("SELECT capacity FROM stock WHERE id = 1");
        client.execute("UPDATE stock SET note = 'checked' WHERE id = 1");
        otherClient.run(INCREMENT, 1);
        cluster.settle();
        client.commit();

        assertThat(client.run("SELECT sold, note FROM stock WHERE id = 1")).containsExactly("1,checked");
    }

    @Test
    void replaysALaterStatementThatReadsTheReplayedWrite() {
        client.execute(INCREMENT, 1);
        client.execute("INSERT INTO sales (position) SELECT sold FROM stock WHERE id = 1");
        client.execute("UPDATE sales SET token = 'number ' || position");
        otherClient.run(INCREMENT, 1);
        client.commit();

        assertThat(client.run("SELECT id, position, token FROM sales")).containsExactly("1,2,number 2");
    }

    @Test
    void replaysALaterStatementThatReadsAWriteWhichReplayDropped() {
        client.executeHeld(INCREMENT + " AND note IS NULL", 1);
        client.executeHeld("INSERT INTO sales (id, position) SELECT 1, sold FROM stock WHERE id = 1");
        otherClient.run("UPDATE stock SET note = 'closed' WHERE id = 1");
        client.commit();

        assertThat(client.run("SELECT position FROM sales")).containsExactly("0");
    }

    @Test
    void repeatsTimeAndRandomValues() {
        QueryResult result = client.execute(
                "UPDATE stock SET sold = sold + 1, note = concat(now(), statement_timestamp(), clock_timestamp(),"
                        + " random(), gen_random_uuid(), nextval('sales_id_seq')) WHERE id = 1 RETURNING note");
        otherClient.run(INCREMENT, 1);
        client.commit();
        cluster.settle();

        assertThat(otherClient.run("SELECT note FROM stock WHERE id = 1 AND sold = 2"))
                .isEqualTo(readRows(result));
    }

    @Test
    void abortsWhenCapturedValuesRunOut() {
        client.executeHeld("INSERT INTO sales (position) SELECT generate_series(0, sold) FROM stock WHERE id = 1");
        otherClient.run(INCREMENT, 1);

        assertThat(catchError(client::commit).detail()).contains("more sequence");
    }

    @Test
    void returnsANewErrorOfASingleHeldStatement() {
        client.executeHeld("UPDATE stock SET sold = sold + 1000 WHERE id = 1");
        otherClient.run(INCREMENT, 1);

        assertThat(catchError(client::commit).code()).isEqualTo("23514");
    }

    @Test
    void abortsOnANewErrorInALongerTransaction() {
        client.execute("UPDATE stock SET sold = sold + 1000 WHERE id = 1");
        otherClient.run(INCREMENT, 1);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void abortsAReplayPastItsBudgetAtEverySite() {
        client.executeHeld("UPDATE stock SET note = (SELECT count(*) FROM generate_series(1, sold * 10000000))::text");
        otherClient.run(INCREMENT, 1);

        assertThat(catchError(client::commit).detail()).contains("maxRowCount");
        cluster.settle();
        assertThat(cluster.getSites())
                .allMatch(site -> site.engine.getStatistics().abortedCount() == 1);
    }

    @Test
    void certifiesTheReadsOfAStreamingResult() {
        client.run("INSERT INTO sales (id, token) SELECT i, repeat('x', 100000) FROM generate_series(1, 30) i");
        QueryResult result = client.execute("SELECT token FROM sales");
        assertThat(result.isBuffered()).isFalse();
        client.execute(INCREMENT, 1);
        assertThat(readRows(result)).hasSize(30);
        cluster.settle();
        otherClient.run("DELETE FROM sales WHERE id = 30");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void doesNotReplayAStatementWhoseNoticesWereReceived() {
        client.execute("DO $$ DECLARE n int; BEGIN UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold INTO n;"
                + " RAISE NOTICE 'ticket %', n; END $$");
        otherClient.run(INCREMENT, 1);

        assertThat(client.notices).containsExactly("NOTICE: ticket 1");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void doesNotReplayAStatementWhoseSequenceValueWasReadWithCurrval() {
        client.executeHeld("INSERT INTO sales (position) SELECT sold FROM stock WHERE id = 2 AND sold < capacity");
        client.executeHeld("UPDATE stock SET note = 'sale ' || lastval() WHERE id = 1");
        otherClient.run(INCREMENT, 2);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void maintainsAnIndexThatWasCreatedMeanwhile() {
        client.execute("INSERT INTO sales (id, token) VALUES (1, 'a')");
        otherClient.run("CREATE UNIQUE INDEX ON sales (token)");
        client.commit();

        assertThat(catchError(() -> client.run("INSERT INTO sales (id, token) VALUES (2, 'a')"))
                        .code())
                .isEqualTo("23505");
    }

    @Test
    void checksDeferredForeignKeysAgain() {
        client.run("CREATE TABLE lines (id int PRIMARY KEY, stock int REFERENCES stock DEFERRABLE INITIALLY DEFERRED)");
        client.execute(INCREMENT, 1);
        client.execute("INSERT INTO lines VALUES (1, 1)");
        otherClient.run(INCREMENT, 1);
        client.commit();

        client.execute("INSERT INTO lines SELECT 2, sold FROM stock WHERE id = 1");
        cluster.settle();
        otherClient.run(INCREMENT, 1);
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void abortsADoomedTransactionBeforeBroadcast() {
        for (TestClient writer : List.of(otherClient, client)) {
            writer.execute("SELECT sold FROM stock WHERE id = 1");
            writer.execute("UPDATE stock SET sold = 1 WHERE id = 1");
        }
        CompletableFuture<Long> winner = otherClient.startCommit();
        cluster.runFor(Duration.ofNanos(VirtualCluster.LINK_DELAY_NANOS * 5 / 2));
        assertThat(winner).isNotDone();

        assertThat(client.startCommit()).isCompletedExceptionally();
        cluster.await(winner);
        assertThat(cluster.getSite(1).engine.getStatistics().earlyAbortCount()).isEqualTo(1);
    }

    @Test
    void sendsAFrequentStatementAsAnId() {
        String sql = INCREMENT + " AND note IS DISTINCT FROM '"
                + new SplittableRandom(1).longs(40).boxed().toList() + "'";
        for (int i = 0; i < 10; i++) {
            client.run(sql, 1);
        }
        cluster.getSite(3).restartAt(cluster.getSite(3).engine.getAppliedSeqno());
        long startByteCount = cluster.getOrderedByteCount();
        client.execute(sql, 1);
        otherClient.run(INCREMENT, 1);
        client.commit();

        assertThat(cluster.getOrderedByteCount() - startByteCount).isLessThan(sql.length());
        assertThat(cluster.connect(3).run("SELECT sold FROM stock WHERE id = 1"))
                .containsExactly("12");
    }
}
