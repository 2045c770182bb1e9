package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.record.QueryResult;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which conflicts a trace resolves, and which need a full replay. The replay oracle checks the writes of each partial one. */
class PartialReplayTest {
    private final VirtualCluster cluster = new VirtualCluster(2).disableRowLocks();
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);
    private long lastOrderId;

    @BeforeEach
    void createTables() {
        Checkouts.listSchemaStatements(9).forEach(client::execute);
        client.commit();
        for (String table : List.of("tickets", "payments", "audit", "revenues")) {
            for (TestClient each : List.of(client, otherClient)) {
                each.run("SELECT nextval('%s_id_seq')".formatted(table)); // Reserves a block.
            }
        }
    }

    /** The first call teaches the site which columns are updated. */
    private QueryResult beginSecondCheckout(Checkouts checkout) {
        client.run(checkout.getDefinition());
        client.run(checkout.getCall(), ++lastOrderId, 1, 1, 2, 3);
        return client.executeHeld(checkout.getCall(), ++lastOrderId, 1, 1, 2, 3);
    }

    private void assertReplayCounts(long replayedCount, long partialCount) {
        EngineStatistics statistics = cluster.getSite(1).engine.getStatistics();
        assertThat(List.of(statistics.replayedCount(), statistics.partiallyReplayedCount()))
                .containsExactly(replayedCount, partialCount);
    }

    private static List<String> readFinalRows(QueryResult result) {
        return TestClient.readRows(Objects.requireNonNullElse(result.getReplayedResult(), result));
    }

    @ParameterizedTest
    @EnumSource
    void patchesCheckoutUnlessItsControlFlowChanges(Checkouts checkout) {
        QueryResult total = beginSecondCheckout(checkout);
        otherClient.run(checkout.getCall(), ++lastOrderId, 1, 1, 3, 4);
        client.commit();

        assertReplayCounts(1, checkout == Checkouts.BRANCHED ? 0 : 1);
        assertThat(readFinalRows(total)).containsExactly(checkout == Checkouts.PRICED ? "61.2000" : "54.0000");
        assertThat(client.run("SELECT sold FROM legs WHERE sold > 0")).containsExactly("3", "2", "3", "1");
        assertThat(client.run("SELECT points FROM customers WHERE id = 1")).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE legs SET price = 30 WHERE id = 2              | 63.0000 | 0
            UPDATE customers SET discount = 0.5 WHERE id = 1     | 30.0000 | 0
            UPDATE customers SET email = 'other' WHERE id = 1    | 54.0000 | 1
            ALTER TABLE legs ADD COLUMN platform int DEFAULT 4   | 54.0000 | 0
            """)
    void dependsOnlyOnTheColumnsThatItHasUsed(String change, String expectedTotal, int expectedPartialCount) {
        QueryResult total = beginSecondCheckout(Checkouts.GUARDED);
        otherClient.run(change);
        client.commit();

        assertReplayCounts(1, expectedPartialCount);
        assertThat(readFinalRows(total)).containsExactly(expectedTotal);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GUARDED   | UPDATE legs SET sold = capacity WHERE id = 3                                                   | P0002
            SELECTED  | UPDATE legs SET sold = capacity WHERE id = 3                                                   | P0002
            RANGED    | UPDATE legs SET sold = capacity WHERE id = 5                                                   | P0002
            GUARDED   | UPDATE customers SET points = 2147483647 WHERE id = 1                                          | 22003
            NUMBERED  | UPDATE legs SET sold = 0 WHERE id = 2                                                          | 23505
            SEQUENCED | WITH d AS (UPDATE districts SET next_no = 2000) INSERT INTO invoices VALUES (1, 2000, 1)       | 23505
            """)
    void failsAsSerialExecutionDoes(Checkouts checkout, String change, String expectedCode) {
        beginSecondCheckout(checkout);
        otherClient.run(change);

        assertThat(catchError(client::commit).code()).isEqualTo(expectedCode);
    }

    @Test
    void storesThePatchedResultWithTheRequestIdAndKeepsTheSequenceValues() {
        beginSecondCheckout(Checkouts.PRICED);
        client.rollback();
        client.options = new TransactionOptions(ReadConsistency.SESSION, 0, "order", false);
        client.executeHeld(Checkouts.PRICED.getCall(), 100, 1, 1, 2, 3);
        otherClient.run("UPDATE legs SET sold = 11 WHERE id = 1");
        client.commit();

        assertReplayCounts(1, 1);
        assertThat(catchError(() -> client.run(Checkouts.PRICED.getCall(), 101, 1, 1, 2, 3))
                        .detail())
                .contains("68.4000");
        client.options = TransactionOptions.DEFAULT;
        assertThat(client.run("SELECT order_id, amount FROM payments WHERE id = lastval()"))
                .containsExactly("100,68.40");
    }

    @Test
    void patchesTheStatementsOfABlockThatReadEachOthersWrites() {
        String sale = "UPDATE legs SET sold = sold + 1 WHERE id = 1 AND sold < capacity RETURNING price";
        for (int round = 0; round < 2; round++) {
            client.execute(sale);
            client.execute(sale);
            client.execute("INSERT INTO invoices SELECT 1, sold FROM legs WHERE id = 1");
            otherClient.run(sale);
            client.commit();
        }

        assertReplayCounts(2, 1);
        assertThat(client.run("SELECT no FROM invoices")).containsExactly("3", "6");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE legs SET sold = 7 WHERE id = 9         | 2,8   | 1
            INSERT INTO legs VALUES (10, 5, 0, 20)        | 2,2,1 | 0
            UPDATE legs SET id = 11, sold = 4 WHERE id = 9 | 2,5   | 0
            """)
    void patchesAScanOnlyWhileItFindsTheSameRows(String change, String expectedCounts, int expectedPartialCount) {
        String sale = "UPDATE legs SET sold = sold + 1 WHERE id > 5";
        client.run(sale);
        client.executeHeld(sale);
        otherClient.run(change);
        client.commit();

        assertReplayCounts(1, expectedPartialCount);
        assertThat(String.join(",", client.run("SELECT sold FROM legs WHERE id > 7")))
                .isEqualTo(expectedCounts);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sold INTO n FROM legs WHERE id = 1 FOR UPDATE SKIP LOCKED",
                "BEGIN n = n + 0 / (n / 10); EXCEPTION WHEN division_by_zero THEN n = 0; END"
            })
    void replaysInFullAfterAUseThatItCannotFollow(String use) {
        client.run("CREATE FUNCTION sell(OUT n int) LANGUAGE plpgsql AS $$ BEGIN"
                + " UPDATE customers SET points = points + 1 WHERE id IN (1, 2);"
                + " UPDATE legs SET sold = sold + 1 WHERE id = 1 RETURNING sold INTO n; " + use + "; END $$");
        client.run("SELECT sell()");
        QueryResult result = client.executeHeld("SELECT sell()");
        otherClient.run("UPDATE legs SET sold = 11 WHERE id = 1");
        client.commit();

        assertThat(readFinalRows(result)).containsExactly("12");
    }

    @Test
    void abortsIfAReceivedResultWouldChange() {
        beginSecondCheckout(Checkouts.PRICED);
        client.getTransaction().markResultsReceived();
        otherClient.run("UPDATE legs SET sold = 11 WHERE id = 1");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void abortsIfAReceivedStatementWouldNowRaiseANotice() {
        client.execute("DO $$ DECLARE n int; BEGIN UPDATE legs SET sold = sold + 1 WHERE id = 1 RETURNING sold INTO n;"
                + " IF n > 5 THEN RAISE NOTICE 'nearly full'; END IF; END $$");
        otherClient.run("UPDATE legs SET sold = 11 WHERE id = 1");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void oracleDetectsAWrongTrace() {
        String sale = "UPDATE legs SET sold = sold + 12345 WHERE id = 1";
        for (int round = 0; round < 2; round++) {
            client.execute(sale);
            otherClient.run(sale);
            client.commit();
        }
        Message.Commit commit = cluster.listEntries().stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.Commit.class::isInstance)
                .map(Message.Commit.class::cast)
                .toList()
                .getLast();
        byte[] step = commit.steps().getFirst().encode();
        step[Bytes.indexOf(step, new ByteWriter().writeSignedVarLong(12345).toByteArray())] ^= 2;

        assertThatThrownBy(() -> cluster.apply(commit.withSteps(List.of(Step.decode(new ByteReader(step))))))
                .hasMessageContaining("has a different write set in replay");
    }
}
