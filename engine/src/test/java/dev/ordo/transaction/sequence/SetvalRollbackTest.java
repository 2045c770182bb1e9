package dev.ordo.transaction.sequence;

import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SetvalRollbackTest {
    private static final String NEXTVAL_QUERY = "SELECT nextval('tickets')";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient remoteClient = cluster.connect(2);

    @Test
    void rollbackOfSetvalKeepsLaterNextvalCalls() {
        client.run("CREATE SEQUENCE tickets START 101");
        client.execute("SELECT setval('tickets', 100)");
        assertThat(readRows(client.execute(NEXTVAL_QUERY))).containsExactly("101");
        client.rollback();

        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("102");
    }

    @Test
    void crashOfTheSiteRepeatsAValueThatWasDrawnAfterSetval() {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 10)");
        assertThat(readRows(client.execute(NEXTVAL_QUERY))).containsExactly("11");
        cluster.getSite(1).setCutOff(true);

        ExpectedFailure.assertStillFails(
                "repeated value",
                () -> assertThat(remoteClient.run(NEXTVAL_QUERY + " FROM generate_series(1, 20)"))
                        .as("repeated value")
                        .doesNotContain("11"));
    }

    @Test
    void otherSitesDropTheDrawnValuesFromTheirBlocks() {
        client.run("CREATE SEQUENCE tickets INCREMENT -1");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("-1");
        client.execute("SELECT setval('tickets', -2, false)");
        assertThat(readRows(client.execute(NEXTVAL_QUERY + " FROM generate_series(1, 2)")))
                .containsExactly("-2", "-3");
        client.rollback();
        cluster.settle();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("-4");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("-33");
    }

    @Test
    void rangeReservationKeepsTheValuesOfOtherSites() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("1");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("33");

        assertThat(client.queryOnWorker("SELECT setval('tickets', nextval('tickets') + 9)"))
                .containsExactly("11");
        client.commit();
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("65");
    }

    @Test
    void recallTakesBackOnlyTheUnusedEndOfTheLastBlock() {
        client.run("CREATE SEQUENCE tickets");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("1");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("33");

        cluster.apply(new Message.RecallSequenceValues(
                Integer.parseInt(client.run("SELECT 'tickets'::regclass::oid").getFirst())));
        cluster.settle();

        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("34");
        assertThat(Long.parseLong(remoteClient.run(NEXTVAL_QUERY).getFirst())).isGreaterThan(64);
    }

    @Test
    void rangeReservationInTwoStatementsRepeatsNoValue() {
        client.run("CREATE SEQUENCE tickets");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("1");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("33");
        client.run("SELECT setval('tickets', 1 + 31)");

        ExpectedFailure.assertStillFails(
                "repeated value",
                () -> assertThat(client.run(NEXTVAL_QUERY)).as("repeated value").doesNotContain("33"));
    }

    @Test
    void rangeReservationOfACyclicSequenceRepeatsNoValue() throws Exception {
        client.run("CREATE SEQUENCE tickets CYCLE");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("1");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("33");
        client.queryOnWorker("SELECT setval('tickets', nextval('tickets') + 30)");
        client.commit();

        assertThat(client.run(NEXTVAL_QUERY)).as("repeated value").doesNotContain("33");
    }

    @Test
    void rangeReservationThroughASubqueryKeepsTheValuesOfOtherSites() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.run(NEXTVAL_QUERY);
        remoteClient.run(NEXTVAL_QUERY);
        client.queryOnWorker("SELECT setval('tickets', (SELECT nextval('tickets')) + 9)");
        client.commit();
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("65");
    }

    @Test
    void drawFollowsASetvalThatOvertakesItsReservation() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT 1");
        remoteClient.execute("SELECT setval('tickets', 100)");
        cluster.getSite(1).submitDelayNanos = VirtualCluster.LINK_DELAY_NANOS / 2;
        var _ = remoteClient.startCommit();
        assertThat(client.queryOnWorker(NEXTVAL_QUERY)).containsExactly("101");
    }

    @Test
    void rangeReservationIsNotRepeatedBeyondTheAnswerTimeout() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.run(NEXTVAL_QUERY);
        client.queryOnWorker("SELECT setval('tickets', nextval('tickets') + 9)");
        remoteClient.run("GRANT USAGE ON SEQUENCE tickets TO PUBLIC");
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(client.commitWithRetries(true).isConflict()).isTrue();
    }
}
