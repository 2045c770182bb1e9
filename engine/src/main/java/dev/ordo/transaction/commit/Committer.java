package dev.ordo.transaction.commit;

import dev.ordo.changestream.recording.ChangeRecorder;
import dev.ordo.coordinator.consistency.LoginVisibility;
import dev.ordo.coordinator.contention.ConflictPredictor;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowDelta;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.readset.CatalogReads;
import dev.ordo.transaction.readset.CatalogUse;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.readset.ReadSetCheck;
import dev.ordo.transaction.readset.RoleUse;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Encodes an update transaction at its COMMIT, and hands it to a {@link PendingCommit}. Thread-safe. */
public final class Committer {
    private final CommitPath path;
    private final RandomGenerator random;
    private final CommitEncoder encoder;
    private final CatalogUse catalogUse = new CatalogUse();
    private final ConflictPredictor predictor;

    /** random must be thread-safe. */
    public Committer(CommitPath path, RandomGenerator random) {
        LocalDatabase database = path.database();
        this.path = path;
        this.random = random;
        this.predictor = new ConflictPredictor(
                database.store,
                database.stateMachine,
                path.intents(),
                state -> database.loadCatalog(state, BlockingMode.NON_BLOCKING));
        this.encoder = new CommitEncoder(
                database.stateMachine.getDictionary(),
                database.stateMachine.getRecentConflicts(),
                path.submitter(),
                database::getClusterVersion);
    }

    /** As {@link RangeValidation#requestWatches}. */
    public CompletableFuture<Void> requestWatches(RecordingTransaction transaction) {
        return new RangeValidation(transaction).requestWatches(path.submitter());
    }

    /** Returns whether {@link #commit} must run on a worker. */
    public boolean mayBlock(RecordingTransaction transaction) {
        return transaction.isLarge() || transaction.findSpill() != null || ChangeRecorder.mayBlock(transaction);
    }

    /** Throws 53100 while the disks are nearly full, unless transaction has only deleted. */
    public void checkDiskSpace(RecordingTransaction transaction) {
        DiskFullGuard.checkDiskSpace(path.cluster(), transaction);
    }

    /** Starts the commit and takes over the transaction's resources, unless it throws. The future never fails. */
    public CompletableFuture<CommitResult> commit(
            RecordingTransaction transaction, CommitBuilder commit, CommitClient client) {
        CompletableFuture<Void> leaseWait = path.lease()
                .awaitUsable(
                        false,
                        client.gate().getAnswerStartNanos() + path.timeouts().submissionNanos());
        if (leaseWait.isDone() && !path.lease().isCurrent()) {
            throw client.gate().createRefusal(true);
        }
        List<Step> steps = commit.isFence() ? List.of() : createSteps(transaction, commit, client);
        List<byte[]> chunks = List.of();
        StepChecksums checksums = new StepChecksums(
                path.database(), transaction.getSnapshotSeqno(), RangeValidation.isNeeded(transaction));
        if (transaction.isLarge() && !commit.isFence()) {
            Queue<Read> reads = new ArrayDeque<>(steps.getFirst().reads());
            Queue<Write> writes = new ArrayDeque<>(steps.getFirst().writes());
            steps = List.of();
            transaction.discardReadsAndWrites();
            chunks = CommitEncoder.encodeChunks(reads, writes, checksums::encodeChunk);
        }
        steps = checksums.addChecksums(steps);
        steps = omitKeptColumns(transaction, steps);
        Message.Commit message = commit.buildMessage(
                transaction.getSnapshotSeqno(), steps, chunks.isEmpty() ? 0 : random.nextLong(), chunks.size());
        return new PendingCommit(path, transaction, client, commit, message, chunks).start(predictor, leaseWait);
    }

    private static List<Step> omitKeptColumns(RecordingTransaction transaction, List<Step> steps) {
        if (transaction.getWriteByteCount() < RowDelta.MIN_COLUMN_BYTES
                || !transaction.isReplayable()
                || transaction.initialClusterVersion < ClusterVersion.ROW_DELTAS) {
            return steps;
        }
        return RowDelta.omitKeptColumns(steps, transaction::findResidentRow);
    }

    /** Lets the participants of transaction add to commit, and returns the steps that certify the rest. */
    private List<Step> createSteps(RecordingTransaction transaction, CommitBuilder commit, CommitClient client) {
        CatalogReads catalogReads = new CatalogReads(transaction);
        if (transaction.hasStructuralWrites()) {
            if (LoginVisibility.affectsLogins(transaction.loadCommittedCatalog(), transaction.loadCurrentCatalog())) {
                commit.markAffectsLogins();
            }
            catalogReads.invalidateDependents();
            ChangeRecorder.of(transaction).addStreamWrites();
        }
        transaction.finishSteps();
        ReadSetCheck readSetCheck = new ReadSetCheck(transaction);
        RangeValidation ranges = RangeValidation.isNeeded(transaction) ? new RangeValidation(transaction) : null;
        transaction.participants.prepareCommit(commit);

        path.heapLimit().checkTransactionSize(transaction, client.context().getRoleName());
        List<Step> steps = catalogReads.narrowSteps(
                transaction.isReplayable() && path.database().stateMachine.isReplayEnabled()
                        ? encoder.createReplayableSteps(transaction)
                        : List.of(CommitEncoder.createPlainStep(transaction)));
        steps = ranges != null ? ranges.validateSteps(steps) : steps;
        readSetCheck.checkSteps(steps, catalogReads);
        if (CatalogUse.isSupported(transaction)) {
            catalogUse.addSection(transaction, steps, commit);
        }
        RoleUse.addSection(transaction, client.context().getUserName(), commit);
        return steps;
    }
}
