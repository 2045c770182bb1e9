package dev.ordo.statemachine.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.View;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.sql.system.SystemRelations;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.MemoryStore;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockTableTest {
    private final MemoryStore store = new MemoryStore();
    private final long[] countersBySite = new long[4];

    @BeforeEach
    void createCluster() {
        List<Configuration.Site> sites = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new Configuration.Site(id, true, "site-" + id))
                .toList();
        StateMachine.createFoundingState(store, new Configuration(1, sites), "verifier");
    }

    /** Restarts for each entry, so that the stored rows alone must carry the queue. */
    private StateMachine restart() {
        return new StateMachine(store, new SqlEngine(SiteObjects.NONE), new CatalogStore(SystemRelations.ALL), false);
    }

    private DecodedEntry applyEntry(Entry.Body body) {
        StateMachine stateMachine = restart();
        DecodedEntry entry = new DecodedEntry(new Entry(store.getPublishedSeqno() + 1, 0, 0, body));
        stateMachine.apply(entry);
        stateMachine.publish();
        return entry;
    }

    private Outcome applyMessage(int siteId, Message message) {
        byte[] payload = MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(message));
        return applyEntry(new Payload(siteId, 0, ++countersBySite[siteId], true, payload))
                .getOutcome(0);
    }

    private Outcome commitWithLock(int siteId, long ticket) {
        CommitGuards guards = new CommitGuards(null, List.of(ticket), List.of(ticket));
        return applyMessage(siteId, new Message.Commit(1, 0, null, List.of(), 0, 0, guards));
    }

    private Outcome lockRows(int siteId, long ticket, int... rowIds) {
        List<RowLock> locks =
                IntStream.of(rowIds).mapToObj(LockTableTest::createLock).toList();
        return applyMessage(
                siteId,
                new Message.AcquireRowLocks(
                        ticket, siteId, List.of(), new RowLockRequest(1, locks, new BitSet(), List.of())));
    }

    private static RowLock createLock(int rowId) {
        return new RowLock(
                new ByteWriter()
                        .writeBytes(TableLayout.encodePrefix(1))
                        .writeInt(rowId)
                        .toByteArray(),
                RowLockMode.UPDATE);
    }

    @Test
    void partlyGrantedRequestsSurviveRestarts() {
        lockRows(1, 10, 2);
        lockRows(2, 30, 1, 2, 3);
        lockRows(3, 20, 2);
        assertThat(restart().getLocks().isLocked(createLock(1))).isTrue();
        assertThat(restart().getLocks().isLocked(createLock(3))).isFalse();
        assertThat(((Outcome.Failed) lockRows(1, 11, 1)).error().code()).isEqualTo("40P01");
        applyMessage(1, new Message.ReleaseLocks(List.of(10L)));
        assertThat(restart().getLocks().isGranted(30)).isTrue();
        assertThat(restart().getLocks().isQueued(20)).isTrue();
    }

    @Test
    void commitOfAFormerHolderOfRowsFails() {
        lockRows(1, 10, 1);
        applyMessage(1, new Message.ReleaseLocks(List.of(10L)));
        CommitGuards guards = new CommitGuards(
                null,
                List.of(),
                List.of(),
                new CommitRowLocks(false, 1, List.of(10L), List.of(), List.of(), CommitRowLocks.Yielding.NEVER));
        assertThat(((Outcome.Failed) applyMessage(1, new Message.Commit(1, 0, null, List.of(), 0, 0, guards))).error())
                .hasMessageContaining("lost its row locks");
    }

    @Test
    void largeRequestsLeaveMemoryToSmallOnes() {
        applyMessage(1, new Message.DeclareHeap(8 << 20));
        assertThat(lockRows(1, 10, IntStream.range(0, 1500).toArray())).isEqualTo(new Outcome.Answer(true));
        assertThat(((Outcome.Failed) lockRows(1, 11, IntStream.range(2000, 3500).toArray()))
                        .error()
                        .code())
                .isEqualTo("53200");
        assertThat(lockRows(2, 20, 5000)).isEqualTo(new Outcome.Answer(true));
    }

    @Test
    void viewChangePassesTheLockOnAndFencesItsFormerHolder() {
        assertThat(applyMessage(3, new Message.AcquireLock(7, 30, 3, false, true)))
                .isEqualTo(new Outcome.Answer(true));
        assertThat(applyMessage(2, new Message.AcquireLock(7, 20, 2, false, true)))
                .isEqualTo(new Outcome.Answer(false));
        applyMessage(1, new Message.AcquireLock(7, 10, 1, false, true));
        applyEntry(new View(0, 1, List.of(1, 2), View.Reason.MEMBERS_CHANGED));

        assertThat(((Outcome.Failed) commitWithLock(3, 30)).error().code()).isEqualTo("55000");
        assertThat(restart().getLocks().isQueued(10)).isTrue();
        assertThat(commitWithLock(2, 20).isCommitted()).isTrue();
        assertThat(restart().getLocks().isGranted(10)).isTrue();
    }
}
