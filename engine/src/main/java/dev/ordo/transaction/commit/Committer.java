package dev.ordo.transaction.commit;

import dev.ordo.coordinator.contention.ConflictPredictor;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.IndexBuild;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.PredicateRead;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.Step;
import dev.ordo.statemachine.Write;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.PublicationRenames;
import dev.ordo.transaction.PublishedWrites;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.readset.ReadSetCheck;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.ReadGate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Encodes an update transaction at its COMMIT, and hands it to a {@link PendingCommit}. */
public final class Committer {
    private final SiteServices site;
    private final CommitEncoder encoder;
    private final ConflictPredictor predictor;

    public Committer(SiteServices site) {
        this.site = site;
        this.predictor = new ConflictPredictor(site.store, site.stateMachine, site.intents);
        this.encoder = new CommitEncoder(
                site.stateMachine.getDictionary(), site.submitter, site.stateMachine::getClusterVersion);
    }

    /** Starts the commit and takes over the transaction's resources, unless it throws {@link SqlException}. */
    public CompletableFuture<Long> commit(
            RecordingTransaction transaction,
            long transactionTimestamp,
            byte @Nullable [] requestKey,
            CommitGuards guards,
            Connection connection,
            ReadGate gate) {
        CompletableFuture<Void> leaseWait =
                site.lease.awaitUsable(false, gate.getAnswerStartNanos() + site.timeouts.submissionNanos());
        if (leaseWait.isDone() && !site.lease.isCurrent()) {
            throw gate.createRefusal(true);
        }
        if (transaction.hasStructuralWrites()) {
            transaction.catalogReads.invalidateDependents();
            new PublishedWrites(connection, transaction).prepareWrites();
        }
        transaction.endTrailingStep();
        transaction.limitReplayedSteps();
        ReadSetCheck readSetCheck = new ReadSetCheck(transaction);
        RangeValidation ranges =
                RangeValidation.isNeeded(site, transaction) ? new RangeValidation(site, transaction) : null;
        List<PredicateRead> predicateReads = transaction.filteredScans.createPredicateReads(transactionTimestamp);
        List<IndexBuild> indexBuilds =
                transaction.memberScans.isEmpty() ? List.of() : transaction.memberScans.createIndexBuilds(connection);

        PublicationRenames.checkRecordable(site, transaction);
        site.heapLimit.checkTransactionSize(transaction, connection.client.getRoleName());
        List<Step> steps = transaction.isReplayable() && site.stateMachine.isReplayEnabled()
                ? encoder.createReplayableSteps(transaction, true)
                : List.of(CommitEncoder.createPlainStep(transaction));
        steps = refineReads(steps, transaction, ranges);
        readSetCheck.checkSteps(steps);
        List<byte[]> chunks = List.of();
        if (transaction.isLarge()) {
            Queue<Read> reads = new ArrayDeque<>(steps.getFirst().reads());
            Queue<Write> writes = new ArrayDeque<>(steps.getFirst().writes());
            steps = List.of();
            transaction.discardReadsAndWrites();
            chunks = CommitEncoder.encodeChunks(reads, writes);
        }
        long chunkGroupId = chunks.isEmpty() ? 0 : site.nextRandomLong();
        Message.Commit message = new Message.Commit(
                transaction.getSnapshotSeqno(),
                transactionTimestamp,
                requestKey,
                steps,
                chunkGroupId,
                chunks.size(),
                guards,
                indexBuilds,
                predicateReads);
        return new PendingCommit(site, transaction, connection, gate, message, chunks).start(predictor, leaseWait);
    }

    private static List<Step> refineReads(
            List<Step> steps, RecordingTransaction transaction, @Nullable RangeValidation ranges) {
        List<Step> narrowed = transaction.catalogReads.narrowSteps(steps);
        return ranges != null ? ranges.validateSteps(narrowed) : narrowed;
    }
}
