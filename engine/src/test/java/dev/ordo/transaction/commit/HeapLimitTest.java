package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.engine.Engine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit may need of the smallest heap, at its position in the order. */
class HeapLimitTest {
    private static final Message CREATE_SLOT = new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0);

    private VirtualCluster cluster = new VirtualCluster(1);
    private TestClient client = cluster.connect(1);

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        client.run("INSERT INTO notes SELECT n, repeat('x', 100000) FROM generate_series(1, 20) n");
        cluster.apply(new Message.DeclareHeap(3_000_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsOldRowsUnderTheTransactionsOwnCatalog(boolean publishesLast) {
        List<String> statements =
                List.of("CREATE PUBLICATION sales FOR TABLE notes", "ALTER TABLE notes REPLICA IDENTITY FULL");
        cluster.apply(CREATE_SLOT);
        client.run(statements.get(publishesLast ? 1 : 0));
        client.execute(statements.get(publishesLast ? 0 : 1));
        client.execute("DELETE FROM notes");
        assertThat(TestClient.catchError(client::commit).code()).isEqualTo("54000");
    }

    @Test
    void largeDeletionConflictsWithASlotThatIsOrderedBeforeIt() {
        publishOldRows();
        client.execute("DELETE FROM notes");
        assertThat(TestClient.catchError(this::commitBehindSlotCreation).code()).isEqualTo("40001");
        assertThat(TestClient.catchError(() -> client.run("DELETE FROM notes")).code())
                .isEqualTo("54000");
    }

    @Test
    void largeDeletionCommitsWithoutASlot() {
        publishOldRows();
        client.run("DELETE FROM notes");
        assertThat(client.run("SELECT count(*) FROM notes")).containsExactly("0");
    }

    @Test
    void limitsTheCommitsThatCanShareAnEntry() {
        publishOldRows();
        cluster.apply(CREATE_SLOT);
        TestClient otherClient = cluster.connect(1);
        client.execute("DELETE FROM notes WHERE id <= 9");
        otherClient.execute("DELETE FROM notes WHERE id >= 12");
        CompletableFuture<Long> commit = client.startCommit();
        assertThat(TestClient.catchError(otherClient::commit).code()).isEqualTo("53200");
        cluster.await(commit);
        otherClient.run("DELETE FROM notes WHERE id >= 12");
    }

    /** Each needs a tenth of the heap, and their last chunks are applied together. */
    @Test
    void keepsTwoMediumCommitsOutOfOneEntry() {
        cluster.apply(new Message.DeclareHeap(12_000_000));
        TestClient otherClient = cluster.connect(1);
        client.execute("INSERT INTO notes SELECT n, '' FROM generate_series(100001, 110000) n");
        otherClient.execute("INSERT INTO notes SELECT n, '' FROM generate_series(200001, 210000) n");
        CompletableFuture<Long> commit = client.startCommit();
        CompletableFuture<Long> otherCommit = otherClient.startCommit();

        assertThat(cluster.await(commit)).isNotEqualTo(cluster.await(otherCommit));
    }

    @Test
    void refusesASlotWhoseDefinitionsAreTooLarge() {
        createTablesWithLargeEnum();
        client.run("CREATE PUBLICATION sales FOR ALL TABLES");
        cluster.apply(CREATE_SLOT);
        assertThat(client.run("SELECT slot_name FROM pg_replication_slots")).isEmpty();
    }

    @Test
    void refusesDefinitionsThatAreTooLargeForASlot() {
        createTablesWithLargeEnum();
        client.execute("CREATE PUBLICATION sales FOR ALL TABLES");
        assertThat(TestClient.catchError(this::commitBehindSlotCreation).code()).isEqualTo("40001");
        assertThatThrownBy(() -> client.run("CREATE PUBLICATION sales FOR ALL TABLES"))
                .hasMessageContaining("maxPublishedDefinitionBytes=500000");
    }

    @Test
    void refusesDefinitionsThatASlotInFlightWouldNotCheckAgain() {
        cluster = new VirtualCluster(1, 3);
        client = cluster.connect(1);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.apply(new Message.DeclareHeap(3_000_000));
        createTablesWithLargeEnum();
        assertThatThrownBy(() -> client.run("CREATE PUBLICATION sales FOR ALL TABLES"))
                .hasMessageContaining("maxPublishedDefinitionBytes=500000");
        client.run("CREATE PUBLICATION sales FOR TABLE trips_0");
    }

    @Test
    void limitsOnlyTheGrowthOfTheCatalog() {
        String definition =
                "CREATE FUNCTION %s() RETURNS text LANGUAGE sql AS $$ SELECT '" + "x".repeat(70_000) + "' $$";
        client.run(definition.formatted("first"));
        client.run(definition.formatted("second"));
        assertThatThrownBy(() -> client.run(definition.formatted("third")))
                .hasMessageContaining("maxCatalogBytes=500000");

        cluster.apply(new Message.DeclareHeap(600_000));
        client.run("DROP FUNCTION second");
        client.run("CREATE ROLE clerk LOGIN");
        client.run("ALTER ROLE clerk NOLOGIN");
    }

    @Test
    void countsParsedExpressionsTowardTheCatalog() {
        assertThatThrownBy(() ->
                        client.run("CREATE TABLE codes (code int CHECK (code IN (0" + ",1".repeat(10_000) + ")))"))
                .hasMessageContaining("maxCatalogBytes=500000");
    }

    @Test
    void findsAnEntryThatWasAdmittedForALargerHeap() {
        long startSeqno = cluster.getSite(1).store.getPublishedSeqno();
        client.execute("UPDATE notes SET body = repeat('y', 100000) WHERE id <= 8");
        long commitSeqno = client.commit();

        assertThat(listOversizedSeqnos(startSeqno, 2_000_000)).isEmpty();
        assertThat(listOversizedSeqnos(startSeqno, 1_000_000)).containsExactly(commitSeqno);
    }

    @Test
    void countsTheStreamRecordsOfARecordedCommitOnce() {
        client.run("CREATE PUBLICATION sales FOR TABLE notes");
        cluster.apply(CREATE_SLOT);
        long startSeqno = cluster.getSite(1).store.getPublishedSeqno();
        client.execute("CREATE TABLE drafts (id int)");
        client.execute("UPDATE notes SET body = repeat('y', 100000) WHERE id <= 4");
        long commitSeqno = client.commit();

        assertThat(listOversizedSeqnos(startSeqno, 2_000_000)).isEmpty();
        assertThat(listOversizedSeqnos(startSeqno, 1_500_000)).containsExactly(commitSeqno);
    }

    /** Returns the entries after startSeqno that a site refuses after its restart with heapBytes. */
    private List<Long> listOversizedSeqnos(long startSeqno, long heapBytes) {
        StateMachine restarted =
                Engine.createOfflineStateMachine(cluster.getSite(1).store.copyAt(startSeqno), List.of());
        List<Long> oversizedSeqnos = new ArrayList<>();
        cluster.listEntries().stream()
                .filter(entry -> entry.seqno() > startSeqno)
                .map(DecodedEntry::new)
                .forEach(entry -> {
                    if (restarted.findHeapShortage(entry, heapBytes) != null) {
                        oversizedSeqnos.add(entry.getSeqno());
                    }
                    restarted.apply(entry);
                });
        return oversizedSeqnos;
    }

    private void publishOldRows() {
        client.run("ALTER TABLE notes REPLICA IDENTITY FULL");
        client.run("CREATE PUBLICATION sales FOR TABLE notes");
    }

    /** The origin checks the commit before it has applied the slot's creation. */
    private void commitBehindSlotCreation() {
        cluster.getSite(1).submit(MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(CREATE_SLOT)));
        client.commit();
    }

    private void createTablesWithLargeEnum() {
        client.run(IntStream.range(0, 1000)
                .mapToObj("'Central station of town %d'"::formatted)
                .collect(Collectors.joining(",", "CREATE TYPE station AS ENUM (", ")")));
        for (int index = 0; index < 12; index++) {
            client.run("CREATE TABLE trips_%d (origin station)".formatted(index));
        }
    }

    @Test
    void countsThePeakOverheadOfSmallRows() {
        cluster.apply(new Message.DeclareHeap(4_000_000));
        client.run("CREATE TABLE numbers (id int PRIMARY KEY)");
        assertThat(TestClient.catchError(() -> client.run("INSERT INTO numbers SELECT generate_series(1, 8000)"))
                        .code())
                .isEqualTo("54000");
        client.run("INSERT INTO numbers SELECT generate_series(1, 5001)");
    }

    @Test
    void countsThePagesOfLargeRows() {
        cluster.apply(new Message.DeclareHeap(8 << 20));
        client.execute("UPDATE notes SET body = repeat('x', 300000) WHERE id <= 3");
        assertThat(TestClient.catchError(client::commit).code()).isEqualTo("54000");
        client.run("UPDATE notes SET body = repeat('x', 200000) WHERE id <= 9");
    }

    @Test
    void countsThePagesOfLargeStreamRecords() {
        String update = "UPDATE notes SET body = repeat('x', 200000)";
        cluster.apply(new Message.DeclareHeap(10 << 20));
        publishOldRows();
        client.run(update + " WHERE id BETWEEN 11 AND 12");
        cluster.apply(CREATE_SLOT);
        client.execute(update + " WHERE id <= 3");
        assertThat(TestClient.catchError(client::commit).code()).isEqualTo("54000");
        client.run(update + " WHERE id = 1");
    }
}
