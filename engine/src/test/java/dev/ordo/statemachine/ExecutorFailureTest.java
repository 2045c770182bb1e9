package dev.ordo.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.CommitSections;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An internal error while one transaction is decided fails that transaction, and not the site. Undecodable input causes one. */
class ExecutorFailureTest {
    private static final Invocation INVALID_INVOCATION =
            new Invocation(0, new StatementDefinition(new byte[0]), new byte[0], new long[0], null, false, false, null);

    @Test
    void inANewConstraint() {
        assertOutcomeUnknown(1, List.of(), List.of(new IndexBuild(new byte[0], 1, List.of())), List.of());
    }

    @Test
    void inAPredicateRead() {
        assertOutcomeUnknown(1, List.of(), List.of(), List.of(new PredicateRead(INVALID_INVOCATION, 1)));
    }

    @Test
    void inAReplay() {
        Read changedRead = Read.ofKey(Read.Kind.ABSENT, SystemKeys.CLUSTER_RECORD);
        assertOutcomeUnknown(
                0, List.of(new Step(INVALID_INVOCATION, List.of(changedRead), List.of())), List.of(), List.of());
    }

    private static void assertOutcomeUnknown(
            long snapshotSeqno, List<Step> steps, List<IndexBuild> builds, List<PredicateRead> predicateReads) {
        MemoryStore store = new MemoryStore();
        StateMachine.createFoundingState(store, new Configuration(1, List.of(new Configuration.Site(1, true, ""))), "");
        SqlEngine sqlEngine = new SqlEngine(SiteObjects.NONE);
        Message commit = new Message.Commit(
                snapshotSeqno, 0, null, steps, 0, 0, CommitGuards.NONE, builds, predicateReads, CommitSections.NONE);
        DecodedEntry entry = new DecodedEntry(new Entry(
                2, 0, 0, new Payload(1, 0, 1, false, MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(commit)))));

        new StateMachine(store, sqlEngine, sqlEngine.getCatalogStore(), false).apply(entry);

        assertThat(entry.getOutcome(0))
                .isInstanceOfSatisfying(
                        Outcome.Failed.class,
                        failed -> assertThat(failed.error().code()).isEqualTo("40003"));
    }
}
