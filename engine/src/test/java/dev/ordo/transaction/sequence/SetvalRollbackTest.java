package dev.ordo.transaction.sequence;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void crashOfTheSiteRepeatsNoValueThatWasDrawnAfterSetval() {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 10)");
        assertThat(readRows(client.execute(NEXTVAL_QUERY))).containsExactly("11");
        cluster.getSite(1).setCutOff(true);
        excludeFirstSite();

        assertThat(remoteClient.run(NEXTVAL_QUERY + " FROM generate_series(1, 20)"))
                .doesNotContain("11");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -3})
    void restartOfTheSiteDropsTheDrawnValuesFromAllBlocks(int increment) {
        client.run("CREATE SEQUENCE tickets INCREMENT " + increment);
        String firstValue = remoteClient.run(NEXTVAL_QUERY).getFirst();
        client.execute("SELECT setval('tickets', %s)".formatted(firstValue));
        List<String> drawnValues = readRows(client.execute(NEXTVAL_QUERY + " FROM generate_series(1, 500)"));
        cluster.getSite(1).setCutOff(true);
        cluster.settle();
        cluster.orderEntry(new Rejoin(1, 2));
        cluster.settle();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).doesNotContainAnyElementsOf(drawnValues);
        assertThat(cluster.getSite(2).countSystemRows(SystemKeys.DEFERRED_SKIP)).isZero();
    }

    @Test
    void siteThatWasAbsentNeitherSetsTheCounterBackNorDrawsUnskippedValues() {
        client.run("CREATE SEQUENCE tickets");
        TestClient drawingClient = cluster.connect(1);
        client.execute("SELECT setval('tickets', 10), nextval('tickets')");
        drawingClient.execute("SELECT setval('tickets', 10), nextval('tickets')");
        excludeFirstSite();

        assertThat(catchError(client::commit).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(catchError(() -> drawingClient.execute(NEXTVAL_QUERY + " FROM generate_series(1, 40)"))
                        .state())
                .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rangeThatFollowsASetvalIsSkipped(boolean isCrash) {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 50)");
        assertThat(readRows(client.execute("SELECT setval('tickets', nextval('tickets') + 100)")))
                .containsExactly("151");
        if (isCrash) {
            excludeFirstSite();
        } else {
            client.rollback();
            cluster.settle();
        }

        assertThat(Long.parseLong(remoteClient.run(NEXTVAL_QUERY).getFirst())).isGreaterThan(151);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER SEQUENCE tickets CACHE 5       | 102
            ALTER SEQUENCE tickets INCREMENT 10  | 111
            ALTER SEQUENCE tickets START 5       | 102
            ALTER SEQUENCE tickets RESTART 7     | 7
            SELECT setval('tickets', 6)          | 7
            """)
    void concurrentAlterationSkipsTheDrawnValuesUnlessItSetsTheCounter(String alteration, String expectedValue) {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 100), nextval('tickets')");
        remoteClient.run(alteration);
        remoteClient.run("COMMENT ON SEQUENCE tickets IS 'altered'");
        assertThat(catchError(client::commit).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        cluster.settle();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly(expectedValue);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void concurrentAlterationRepeatsNoValueThatWasDrawnAfterSetval(boolean isCrash, boolean isDrawnAfterAlteration) {
        client.run("CREATE SEQUENCE tickets");
        client.run("ALTER SEQUENCE tickets RESTART");
        client.execute("SELECT setval('tickets', 10)" + (isDrawnAfterAlteration ? "" : ", nextval('tickets')"));
        remoteClient.run("ALTER SEQUENCE tickets CACHE 5");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("1");
        if (isDrawnAfterAlteration) {
            assertThat(readRows(client.execute(NEXTVAL_QUERY))).containsExactly("11");
        }
        if (isCrash) {
            excludeFirstSite();
        } else {
            client.rollback();
            cluster.settle();
        }

        assertThat(Long.parseLong(remoteClient.run(NEXTVAL_QUERY).getFirst())).isGreaterThan(11);
    }

    @Test
    void skipBeyondALoweredLimitExhaustsTheSequence() {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 10)");
        client.execute(NEXTVAL_QUERY + " FROM generate_series(1, 20)");
        remoteClient.run("ALTER SEQUENCE tickets MAXVALUE 20");
        client.rollback();
        cluster.settle();

        assertThatThrownBy(() -> remoteClient.queryOnWorker(NEXTVAL_QUERY))
                .hasMessageContaining("reached maximum value");
    }

    @Test
    void rangeBeyondTheLimitLeavesTheSkipOfItsFirstValue() {
        client.run("CREATE SEQUENCE tickets MAXVALUE 20");
        client.execute("SELECT setval('tickets', 10)");
        assertThat(catchError(() -> client.execute("SELECT setval('tickets', nextval('tickets') + 10)"))
                        .state())
                .isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        client.rollback();
        cluster.settle();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("12");
    }

    @Test
    void repeatedStatementLeavesNoSkipAfterAnAlteration() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.executeHeld("SELECT setval('tickets', 10), nextval('tickets')");
        remoteClient.run("ALTER SEQUENCE tickets CACHE 5");
        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("1");
        assertThat(client.commitWithRetries(true).isConflict()).isFalse();
        cluster.settle();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("12");
    }

    @Test
    void clusterOfThePreviousVersionIgnoresTheSkipOfAnAlteredSequence() {
        VirtualCluster previous = new VirtualCluster(3, 5);
        TestClient previousClient = previous.connect(1);
        previousClient.run("CREATE SEQUENCE tickets");
        previousClient.execute("SELECT setval('tickets', 10), nextval('tickets')");
        previous.connect(2).run("ALTER SEQUENCE tickets CACHE 5");
        previousClient.rollback();
        previous.settle();

        assertThat(previousClient.run(NEXTVAL_QUERY)).containsExactly("1");
    }

    @Test
    void alterationLeavesOthersBelowAnOpenSetval() {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 100), nextval('tickets')");
        remoteClient.run("ALTER SEQUENCE tickets CACHE 5");

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("1");
    }

    /** With a table lock, its commit fails before it is submitted. */
    @ParameterizedTest
    @ValueSource(strings = {"", "LOCK notes IN SHARE UPDATE EXCLUSIVE MODE;"})
    void statementWhoseSkipHasTakenEffectIsNotRepeated(String lock) throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.run("CREATE TABLE notes (id int)");
        client.executeHeld("DO $$ BEGIN " + lock + " PERFORM setval('tickets', 10), nextval('tickets'); END $$");
        excludeFirstSite();

        assertThat(client.commitWithRetries(true).isConflict()).isTrue();
    }

    @Test
    void crashLeavesValuesOfAShortSequence() {
        client.run("CREATE SEQUENCE tickets MAXVALUE 20");
        client.execute("SELECT setval('tickets', 11), nextval('tickets')");
        excludeFirstSite();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("17");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void crashAfterTheTransactionLeavesNoGap(boolean isCommitted) {
        client.run("CREATE SEQUENCE tickets");
        client.execute("SELECT setval('tickets', 10), nextval('tickets')");
        if (isCommitted) {
            client.commit();
        } else {
            client.rollback();
        }
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getSite(2).countSystemRows(SystemKeys.DEFERRED_SKIP)).isZero();
        excludeFirstSite();

        assertThat(remoteClient.run(NEXTVAL_QUERY)).containsExactly("12");
    }

    @Test
    void clusterOfThePreviousVersionDefersNoSkip() {
        VirtualCluster previous = new VirtualCluster(3, 5);
        TestClient previousClient = previous.connect(1);
        previousClient.run("CREATE SEQUENCE tickets");
        previousClient.execute("SELECT setval('tickets', 10), nextval('tickets')");
        previous.settle();

        assertThat(previous.getSite(2).countSystemRows(SystemKeys.DEFERRED_SKIP))
                .isZero();
    }

    /** The failed reservation leaves a block for the connection's next attempt. */
    @Test
    void blockOfAFailedRangeReservationDropsSkippedValues() throws Exception {
        client.run("CREATE SEQUENCE tickets");
        client.run(NEXTVAL_QUERY);
        remoteClient.run(NEXTVAL_QUERY);
        assertThatThrownBy(
                        () -> client.queryOnWorker(
                                "DO $$ BEGIN RAISE NOTICE 'start'; PERFORM setval('tickets', nextval('tickets') + 99); RAISE 'end'; END $$"))
                .hasCauseInstanceOf(SqlException.class);
        client.rollback();
        remoteClient.execute("SELECT setval('tickets', 1)");
        List<String> drawnValues = readRows(remoteClient.execute(NEXTVAL_QUERY + " FROM generate_series(1, 500)"));
        remoteClient.rollback();
        cluster.settle();

        assertThat(client.queryOnWorker(NEXTVAL_QUERY)).doesNotContainAnyElementsOf(drawnValues);
    }

    private void excludeFirstSite() {
        cluster.orderEntry(new View(0, 2, List.of(2, 3), View.Reason.MEMBERS_CHANGED));
        cluster.settle();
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
