package dev.ordo.transaction.replay;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeTest {
    private static final String SELL = """
        MERGE INTO stock USING (SELECT $1::int AS item) s ON id = item
        WHEN MATCHED AND sold = 2 THEN DELETE
        WHEN MATCHED THEN UPDATE SET sold = sold + 1
        WHEN NOT MATCHED THEN INSERT VALUES (item, 1)""";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createStock() {
        client.run(
                "CREATE TABLE stock (id int PRIMARY KEY, sold int CHECK (sold >= 0), signature bytea GENERATED ALWAYS AS (hmac(sold::text, 'key', 'sha256')) STORED)");
        client.run("CREATE INDEX ON stock (sold)");
        cluster.settle();
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "1, ''", "2, 1"})
    void replayChoosesTheClauseAgain(int earlierSaleCount, String expectedSold) {
        for (int i = 0; i < earlierSaleCount; i++) {
            client.run(SELL, 1);
        }
        cluster.settle();
        client.execute(SELL, 1);
        otherClient.run(SELL, 1);
        client.commit();
        assertThat(String.join(
                        "", client.run("SELECT sold FROM stock WHERE signature = hmac(sold::text, 'key', 'sha256')")))
                .isEqualTo(expectedSold);
    }

    @Test
    void changedRowCountAbortsOnceReceived() {
        client.execute("MERGE INTO stock USING (SELECT 1) s ON id = 1 WHEN NOT MATCHED THEN INSERT VALUES (1, 7)");
        otherClient.run(SELL, 1);
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void addsTheDifferenceOfAnEscrowColumn() {
        client.run("CREATE TABLE quota (id int PRIMARY KEY, sold int CHECK (sold <= 9))");
        client.run("ALTER TABLE quota ALTER sold SET (escrow = true)");
        client.run("INSERT INTO quota VALUES (1, 0)");
        cluster.settle();
        client.execute("SELECT sold FROM quota WHERE id = 1");
        client.execute(
                "MERGE INTO quota USING (SELECT 2 AS total) s ON id = 1 WHEN MATCHED THEN UPDATE SET sold = total");
        otherClient.run("UPDATE quota SET sold = sold + 3");
        client.commit();
        assertThat(client.run("SELECT sold FROM quota")).containsExactly("5");
    }

    /** The replay oracle checks each commit. Every sale advances its item by one step of a cycle of three. */
    @Test
    void concurrentSalesWithTriggersAreSerializable() {
        client.run("CREATE TABLE events (id int PRIMARY KEY, event_count int)");
        client.run("INSERT INTO events SELECT generate_series(0, 2), 0");
        client.run("""
        CREATE FUNCTION count_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE events SET event_count = event_count + 1 WHERE id = coalesce(new.id, old.id);
            RETURN coalesce(new, old);
        END $$""");
        client.run(
                "CREATE TRIGGER counter BEFORE INSERT OR UPDATE OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION count_event()");
        cluster.settle();
        List<TestClient> clients = List.of(client, otherClient, cluster.connect(3));
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        for (int i = 0; i < 150; i++) {
            clients.get(i % 3).executeHeld(SELL, random.nextInt(3));
            commits.add(clients.get(i % 3).startCommit());
            cluster.runFor(Duration.ofMillis(20));
        }
        cluster.settle();
        assertThat(commits).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(
                        client.run(
                                "SELECT sum(event_count), bool_and(event_count % 3 = coalesce(sold, 0)) FROM events LEFT JOIN stock USING (id)"))
                .containsExactly("150,true");
    }

    @Test
    void needsTheFinalizationOfAnUpgrade() {
        VirtualCluster upgraded = new VirtualCluster(3, 4);
        TestClient seller = upgraded.connect(1);
        seller.run("CREATE TABLE stock (id int PRIMARY KEY, sold int)");
        for (String sql : List.of(
                SELL.replace("$1", "1"),
                "CREATE TABLE staging (LIKE stock)",
                "SELECT 1 FROM stock GROUP BY ROLLUP (id)")) {
            assertThat(catchError(() -> seller.run(sql)).code()).isEqualTo("0A000");
            seller.rollback();
        }
        for (SqlType type : List.of(Types.INET, Types.VARBIT, Types.TID.arrayType())) {
            Transaction transaction = seller.getTransaction();
            upgraded.await(transaction.awaitReady());
            PreparedSql insert = transaction.prepare(
                    "INSERT INTO stock SELECT 1 WHERE $1 IS NULL", List.of(type), BlockingMode.BLOCKING);
            assertThat(catchError(() -> transaction.execute(insert, new Object[1], BlockingMode.BLOCKING))
                            .getMessage())
                    .contains("before the upgrade is finalized");
            seller.rollback();
        }
        upgraded.finalizeUpgrade();
        seller.run(SELL, 1);
        assertThat(seller.run("SELECT sold FROM stock")).containsExactly("1");
    }
}
