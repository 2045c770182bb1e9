package dev.ordo.coordinator.consistency;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** How long a commit at site 1 waits for another site or replica of its client. */
class VisibilityWaitTest {
    private static final int REPLICA_ID = 64;

    private final PeerProgressTest.ReportNetwork network = new PeerProgressTest.ReportNetwork();
    private final MemoryStore store = new MemoryStore();
    private final PeerProgress progress = new PeerProgress(1, store, network, network, () -> true);
    private final Attachments attachments = new Attachments(
            new ClientSites(1, () -> true),
            store,
            progress,
            network,
            network,
            new Submitter(
                    network, network, Timeouts.deriveFrom(TimeUnit.MILLISECONDS.toNanos(400)), 0, 1, 1, () -> true),
            new Counters(),
            0);

    @Test
    void coversLeaseThatWasSentAfterSuspension() {
        applyLease(2, false, 1_000, 1_000, 1_000);
        applyLease(2, false, 1_300, 4_300, 4_300);
        assertThatLeaseIsCovered(2, 4_300);
    }

    @Test
    void coversLeaseAfterSuspensionThatNoClockShows() {
        applyLease(2, false, 1_000, 1_000, 1_000);
        applyLease(2, false, 1_300, 1_300, 4_300);
        ExpectedFailure.assertStillFails("greater than or equal", () -> assertThatLeaseIsCovered(2, 4_300));
    }

    @Test
    void coversLeaseOfProcessWithLowerUptime() {
        applyLease(REPLICA_ID, false, 60_000, 60_000, 1_000);
        applyLease(REPLICA_ID, false, 30_000, 30_000, 6_000);
        assertThatLeaseIsCovered(REPLICA_ID, 6_000);
    }

    @Test
    void coversLeaseOfNextRunWithSimilarClocks() {
        applyLease(REPLICA_ID, false, 60_000, 60_000, 1_000);
        attachments.handleRunEnd(REPLICA_ID, 5);
        applyLease(REPLICA_ID, false, 60_100, 60_100, 6_000);
        assertThatLeaseIsCovered(REPLICA_ID, 6_000);
    }

    @Test
    void waitsForNewSiteWithIdOfLostSiteThatWasAhead() {
        progress.recordAppliedSeqno(2, 1_000);
        applyLease(2, true, 1, 1, 0);
        attachments.handleAttach("seller", 2, 10);
        List<Boolean> results = new ArrayList<>();
        attachments.awaitVisibility(
                attachments.getLocalClient("seller"), 11, TimeUnit.SECONDS.toNanos(10), results::add);
        assertThat(results).isEmpty();

        progress.recordAppliedSeqno(2, 11);
        attachments.releaseWaiters(2, 0);
        assertThat(results).containsExactly(true);
    }

    /** A session's thread makes this call if its commit is delivered before it has registered its callback. */
    @Test
    void otherThreadLeavesTheWaitersToTheScheduler() {
        List<Runnable> tasks = new ArrayList<>();
        AtomicBoolean isInTask = new AtomicBoolean();
        Scheduler scheduler = Reflection.newProxy(Scheduler.class, (_, method, arguments) -> switch (method.getName()) {
            case "isInTask" -> isInTask.get();
            case "schedule" -> tasks.add((Runnable) arguments[0]);
            default -> 0L;
        });
        Attachments shared = new Attachments(
                new ClientSites(1, () -> true),
                store,
                progress,
                network,
                scheduler,
                new Submitter(network, network, Timeouts.DEFAULT, 0, 1, 1, () -> true),
                new Counters(),
                0);
        shared.handleAttach("seller", 2, 10);
        progress.recordAppliedSeqno(2, 11);
        List<Boolean> results = new ArrayList<>();

        shared.awaitVisibility(shared.getLocalClient("seller"), 11, TimeUnit.SECONDS.toNanos(10), results::add);
        assertThat(results).isEmpty();

        isInTask.set(true);
        tasks.getFirst().run();
        assertThat(results).containsExactly(true);
    }

    private void applyLease(int originId, boolean isStarting, long uptimeMillis, long wallClockMillis, long nowMillis) {
        attachments.handleLease(
                originId,
                new Message.Lease(
                        wallClockMillis, 3, 0, 0, false, isStarting, TimeUnit.MILLISECONDS.toMicros(uptimeMillis)),
                TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }

    private void assertThatLeaseIsCovered(int originId, long sendMillis) {
        assertThat(attachments.getLeaseEndNanos(originId))
                .isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(sendMillis) + Timeouts.LEASE_NANOS);
    }
}
