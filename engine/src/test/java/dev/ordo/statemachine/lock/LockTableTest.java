package dev.ordo.statemachine.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.View;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.system.SystemRelations;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.MemoryStore;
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
