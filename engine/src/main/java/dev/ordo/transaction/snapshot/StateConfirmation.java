package dev.ordo.transaction.snapshot;

import static java.util.Objects.requireNonNull;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.WouldBlockException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Withholds the state after an internal error in replay, or a mismatch of a row checksum. The error may be local, so that the other sites have committed what this
 * one has aborted. Reads and outcomes from that entry on wait until a majority has reported an equal digest.
 */
public final class StateConfirmation {
    private final int localSiteId;
    private final Store store;
    private final Scheduler scheduler;
    private final Timeouts timeouts;
    private final Submitter submitter;
    private final LeaseKeeper lease;

    /** The entries with such an error that no majority has confirmed yet, each with the future of its confirmation. */
    private final ConcurrentSkipListMap<Long, CompletableFuture<Void>> confirmationsBySeqno =
            new ConcurrentSkipListMap<>();

    // Used on the scheduler only.
    private final Map<Integer, Long> matchedSeqnosBySiteId = new HashMap<>();
    private final ArrayDeque<DecodedEntry> withheldEntries = new ArrayDeque<>();

    public StateConfirmation(
            int localSiteId,
            Store store,
            Scheduler scheduler,
            Timeouts timeouts,
            Submitter submitter,
            LeaseKeeper lease) {
        this.localSiteId = localSiteId;
        this.store = store;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.submitter = submitter;
        this.lease = lease;
    }

    /** Call it on the apply thread, before entry is published. */
    public void recordApplied(DecodedEntry entry) {
        for (int index = 0; index < entry.getMessages().size(); index++) {
            if (entry.hasRowMismatch()
                    || (entry.getOutcome(index) instanceof Outcome.Failed failed
                            && failed.error().state() == SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
                confirmationsBySeqno.putIfAbsent(entry.getSeqno(), new CompletableFuture<>());
            }
        }
    }

    /** Thread-safe. */
    boolean isConfirmed(long seqno) {
        return confirmationsBySeqno.isEmpty() || confirmationsBySeqno.floorKey(seqno) == null;
    }

    /** Returns a future that completes when the state at seqno is confirmed, or at deadlineNanos. Thread-safe. */
    CompletableFuture<Void> awaitConfirmation(long seqno, long deadlineNanos) {
        Map.Entry<Long, CompletableFuture<Void>> pending = confirmationsBySeqno.floorEntry(seqno);
        if (pending == null || lease.isRevoked()) {
            return Futures.DONE;
        }
        CompletableFuture<Void> result = Futures.createTimed(scheduler, deadlineNanos);
        Futures.whenDone(pending.getValue(), _ -> Futures.complete(result));
        return result;
    }

    /** Waits, if mode allows that, until the state at seqno is confirmed. Throws 57P03 if it is not in time. Thread-safe. */
    public void requireConfirmed(long seqno, BlockingMode mode) {
        if (isConfirmed(seqno)) {
            return;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        awaitConfirmation(seqno, scheduler.getNanoTime() + timeouts.submissionNanos())
                .join();
        if (!isConfirmed(seqno)) {
            throw Futures.createUnreachableError();
        }
    }

    /** Reports the outcomes in a published entry of this site to their submitters, once it is confirmed. */
    public void deliverOutcomes(DecodedEntry entry) {
        withheldEntries.add(entry);
        deliverConfirmedEntries();
    }

    /** Notes that the site with siteId has had this site's digest at seqno. */
    public void recordMatch(int siteId, long seqno) {
        if (isConfirmed(seqno)) {
            return;
        }
        matchedSeqnosBySiteId.merge(siteId, seqno, Math::max);
        matchedSeqnosBySiteId.merge(localSiteId, seqno, Math::max);
        long confirmedSeqno = getMajoritySeqno();
        while (!isConfirmed(confirmedSeqno)) {
            Futures.complete(confirmationsBySeqno.pollFirstEntry().getValue());
        }
        deliverConfirmedEntries();
    }

    private long getMajoritySeqno() {
        try (Snapshot latest = store.acquireSnapshot()) {
            long[] seqnos = requireNonNull(ClusterRecord.readOrderState(latest)).getConfiguration().sites().stream()
                    .filter(Configuration.Site::isVoter)
                    .mapToLong(voter -> matchedSeqnosBySiteId.getOrDefault(voter.id(), 0L))
                    .sorted()
                    .toArray();
            return seqnos[(seqnos.length - 1) / 2];
        }
    }

    private void deliverConfirmedEntries() {
        while (!withheldEntries.isEmpty()
                && isConfirmed(withheldEntries.element().getSeqno())) {
            submitter.handlePublished(withheldEntries.remove());
        }
    }
}
