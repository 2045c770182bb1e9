package dev.ordo.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.engine.Engine;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreWriter;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commit of a large transaction leaves to the apply thread. */
class LargeCommitTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);

    @Test
    void capturedLargeTransactionLeavesLittleWorkToItsCommit() {
        client.run("CREATE TABLE notes (id int PRIMARY KEY)");
        client.run("CREATE PUBLICATION changes FOR TABLE notes");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "changes", 1, 0));
        client.execute("INSERT INTO notes SELECT generate_series(1, 20000)");
        long commitSeqno = client.commit();

        int writeCount = countCommitWrites(1, commitSeqno);
        assertThat(writeCount).isLessThan(1000);
    }

    /** A restart leaves the chunks unstaged, as a transaction of over a quarter of the heap does. */
    @Test
    void unstagedLargeTransactionLeavesLittleWorkToItsCommit() {
        client.run("CREATE TABLE notes (id int PRIMARY KEY)");
        client.execute("INSERT INTO notes SELECT generate_series(1, 20000)");
        long commitSeqno = client.commit();

        assertThat(countCommitWrites(1, commitSeqno)).isLessThan(1000);
        int writeCount = countCommitWrites(commitSeqno - 1, commitSeqno);
        ExpectedFailure.assertStillFails(
                "to be less than", () -> assertThat(writeCount).isLessThan(1000));
    }

    @Test
    void originSendsFewWritesAheadOfItsApplyThread() {
        client.run("CREATE TABLE notes (id int)");
        client.execute("INSERT INTO notes SELECT generate_series(1, 100000)");
        CompletableFuture<Long> commit = client.startCommit();
        cluster.runUntil(() -> {
            int pendingWriteCount = cluster.listEntries().stream()
                    .filter(entry -> entry.seqno() > cluster.getSite(1).store.getPublishedSeqno())
                    .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                    .mapToInt(
                            message -> message instanceof Message.Chunk chunk ? Step.countChunkWrites(chunk.step()) : 0)
                    .sum();
            assertThat(pendingWriteCount).isLessThan(2 * ChunkSender.MAX_PENDING_WRITE_COUNT);
            return commit.isDone();
        });
        assertThat(client.run("SELECT count(*) FROM notes")).containsExactly("100000");
    }

    /** Blind writes are the ones that commit although another transaction has written their rows meanwhile. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT 1", "DELETE FROM notes WHERE id = 7", "ALTER TABLE notes REPLICA IDENTITY FULL", ""})
    void stagedCaptureStoresTheSameStreamAsSingleWrites(String concurrentStatement) {
        client.run("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        client.run("INSERT INTO notes SELECT n, repeat('x', 100) FROM generate_series(1, 1000) n");
        client.run("CREATE PUBLICATION changes FOR TABLE notes");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "changes", 1, 0));
        MemoryStore store = cluster.getSite(1).store;
        List<Write> puts = listRows(store).stream()
                .filter(row -> TableWatches.getStorageId(row.key()) >= 0)
                .toList();
        List<Write> deletions =
                puts.stream().map(row -> new Write(row.key(), null, null)).toList();
        cluster.apply(new Message.Chunk(1, 0, new Step(null, List.of(), deletions).encode()));
        cluster.apply(new Message.Chunk(1, 1, new Step(null, List.of(), puts).encode()));
        if (concurrentStatement.isEmpty()) {
            cluster.apply(new Message.Chunk(2, 0, new Step(null, List.of(), deletions.subList(5, 9)).encode()));
            cluster.apply(new Message.Commit(store.getPublishedSeqno(), 0, null, List.of(), 2, 1));
        } else {
            client.run(concurrentStatement);
        }
        long restartSeqno = store.getPublishedSeqno();
        cluster.apply(new Message.Commit(restartSeqno, 0, null, List.of(), 1, 2));

        Store restartedStore = store.copyAt(restartSeqno);
        StateMachine restarted = Engine.createOfflineStateMachine(restartedStore, List.of());
        cluster.listEntries().stream()
                .filter(entry -> entry.seqno() > restartSeqno && entry.seqno() <= store.getPublishedSeqno())
                .forEach(entry -> restarted.apply(new DecodedEntry(entry)));
        restarted.publish();
        assertThat(client.run("SELECT count(*) FROM notes")).containsExactly("1000");
        assertThat(Arrays.mismatch(
                        new Step(null, List.of(), listRows(store)).encode(),
                        new Step(null, List.of(), listRows(restartedStore)).encode()))
                .isEqualTo(-1);
    }

    private static List<Write> listRows(Store store) {
        List<Write> rows = new ArrayList<>();
        try (Cursor cursor = store.getWriter().scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (cursor.next()) {
                rows.add(new Write(cursor.getKey(), cursor.getValue(), null));
            }
        }
        return rows;
    }

    /** Applies the entries after startSeqno again, and returns the number of rows that the one at commitSeqno writes one by one. */
    private int countCommitWrites(long startSeqno, long commitSeqno) {
        Store store = cluster.getSite(1).store.copyAt(startSeqno);
        AtomicInteger writeCount = new AtomicInteger();
        StoreWriter writer = Reflection.newProxy(StoreWriter.class, (_, method, arguments) -> {
            writeCount.addAndGet(method.getName().equals("put") ? 1 : 0);
            return method.invoke(store.getWriter(), arguments);
        });
        Store countingStore = Reflection.newProxy(
                Store.class,
                (_, method, arguments) ->
                        method.getName().equals("getWriter") ? writer : method.invoke(store, arguments));
        SqlEngine sqlEngine = new SqlEngine(SiteObjects.NONE);
        StateMachine stateMachine = new StateMachine(countingStore, sqlEngine, sqlEngine.getCatalogStore(), false);
        for (Entry entry : cluster.listEntries()) {
            if (entry.seqno() > startSeqno && entry.seqno() <= commitSeqno) {
                writeCount.set(0);
                stateMachine.apply(new DecodedEntry(entry));
                stateMachine.publish();
            }
        }
        return writeCount.get();
    }
}
