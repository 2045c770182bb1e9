package dev.ordo.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.broadcast.Entry;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.SlotTable;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreWriter;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OpenCommitBugsTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);

    @Test
    void capturedLargeTransactionLeavesLittleWorkToItsCommit() {
        client.run("CREATE TABLE notes (id int PRIMARY KEY)");
        client.run("CREATE PUBLICATION changes FOR TABLE notes");
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "changes", 1, 0));
        client.execute("INSERT INTO notes SELECT generate_series(1, 20000)");
        long commitSeqno = client.commit();

        int writeCount = countCommitWrites(1, commitSeqno);
        ExpectedFailure.assertStillFails(
                "to be less than", () -> assertThat(writeCount).isLessThan(1000));
    }

    /** A restart leaves the chunks unstaged, as a transaction of over an eighth of the heap does. */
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
