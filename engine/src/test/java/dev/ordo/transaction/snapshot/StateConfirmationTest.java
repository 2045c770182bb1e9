package dev.ordo.transaction.snapshot;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An internal error in the SQL that the apply thread runs. A row that cannot be decoded causes it here. */
class StateConfirmationTest {
    private static final byte[] UNDECODABLE_ROW = {-1};

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient remoteClient = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.run("CREATE TABLE seats (id int PRIMARY KEY, sold int)");
        client.run("CREATE TABLE sales (id int PRIMARY KEY)");
        client.run("INSERT INTO seats SELECT generate_series(1, 1200), 0");
        remoteClient.run("SELECT 1");
        cluster.settle();
    }

    private byte[] readFirstSeatKey() {
        int storageId = cluster.getSite(1).engine.getCatalog().getObjects(Table.class).stream()
                .filter(table -> table.name().equals("seats"))
                .findFirst()
                .orElseThrow()
                .storageId();
        try (Snapshot snapshot = cluster.getSite(1).store.acquireSnapshot();
                Cursor rows = snapshot.scan(TableLayout.encodePrefix(storageId), null, false, BlockingMode.BLOCKING)) {
            assertThat(rows.next()).isTrue();
            return rows.getKey();
        }
    }

    /** Starts a commit of the sale 1, whose replay fails only at site 2. */
    private CompletableFuture<Long> startDivergingSale() {
        byte[] key = readFirstSeatKey();
        client.execute("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        client.execute("INSERT INTO sales VALUES (1)");
        cluster.connect(3).run("UPDATE seats SET sold = 5 WHERE id = 1");
        cluster.settle();
        Arrays.fill(
                cluster.getSite(2)
                        .store
                        .getWriter()
                        .get(key, BlockingMode.BLOCKING)
                        .value(),
                UNDECODABLE_ROW[0]);
        return client.startCommit();
    }

    @Test
    void siteWithALocalErrorServesNoLaterState() {
        long seqno = cluster.await(startDivergingSale());
        cluster.runUntil(() -> cluster.getSite(2).engine.getAppliedSeqno() >= seqno);

        assertThat(catchError(() -> remoteClient.run("SELECT count(*) FROM sales"))
                        .code())
                .isEqualTo("57P03");
        assertThat(cluster.getSite(2).divergedSeqno).isPositive();
        assertThat(client.run("SELECT count(*) FROM sales")).containsExactly("1");
    }

    @Test
    void siteWithALocalErrorAcknowledgesNoLaterCommit() {
        remoteClient.execute("INSERT INTO sales VALUES (1), (2)");
        CompletableFuture<Long> sale = startDivergingSale();
        cluster.runFor(Duration.ofMillis(10));

        assertThat(catchError(remoteClient::commit).code()).isEqualTo("40003");
        assertThat(sale).isCompleted();
        assertThat(client.run("TABLE sales")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET sold = sold + 1 WHERE id = 1",
                "CREATE TABLE sold_seats AS SELECT * FROM seats WHERE sold > 0",
                "ALTER TABLE seats ADD CHECK (sold >= 0)"
            })
    void errorAtAllSitesAbortsOnlyItsTransaction(String statement) {
        client.execute(statement);
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        Step damage = new Step(null, List.of(), List.of(new Write(readFirstSeatKey(), UNDECODABLE_ROW, null)));
        cluster.getSite(3)
                .submit(MessageCodec.encodeBatch(
                        0, MessageCodec.encodeMessage(new Message.Commit(1, 0, null, List.of(damage), 0, 0))));

        assertThat(catchError(client::commit))
                .hasMessageContaining("internal error")
                .extracting(SqlException::code)
                .isEqualTo("40003");
        remoteClient.run("INSERT INTO sales VALUES (1)");
        assertThat(remoteClient.run("TABLE sales")).containsExactly("1");
        assertThat(cluster.getSites()).allMatch(site -> site.engine.isCurrent() && site.divergedSeqno == 0);
    }
}
