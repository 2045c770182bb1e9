package dev.ordo.statemachine;

import dev.ordo.changestream.capture.ChangeCapture;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.catalog.CatalogCertifier;
import dev.ordo.statemachine.certification.Certifier;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.RecentConflicts;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.chunk.ChunkTable;
import dev.ordo.statemachine.chunk.StagedChunks;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.evaluation.ChangedReads;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.evaluation.SqlEvaluator;
import dev.ordo.statemachine.evaluation.SqlEvaluators;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.BuildSection;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.RowDelta;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides a delivered transaction and applies its writes: certify, else replay, else abort. */
final class TransactionProcessor {
    private final StoreWriter writer;
    private final RowVerifier rows;
    private final ClusterRecord record;
    private final LockTable locks;
    private final RowLockCertifier rowLocks;
    private final ChunkTable chunks;
    private final TableWatches watches;
    private final BuildTable builds;
    private final CatalogCertifier catalog;
    private final ChangeCapture changes;
    private final Certifier certifier;
    private final SqlEvaluators evaluators;
    private final RecentConflicts conflicts;
    private final boolean isOracleEnabled;

    /** Whether the current transaction, as sent or as replayed, writes. */
    private boolean hasWrites;

    private long snapshotSeqno;

    /** Null unless the current transaction builds indexes. */
    private SqlEvaluator.@Nullable IndexCompletion indexCatchUp;

    TransactionProcessor(
            StoreWriter writer,
            RowVerifier rows,
            ClusterRecord record,
            LockTable locks,
            RowLockCertifier rowLocks,
            ChunkTable chunks,
            TableWatches watches,
            CatalogCertifier catalog,
            BuildTable builds,
            ChangeCapture changes,
            SqlEvaluators evaluators,
            RecentConflicts conflicts,
            boolean isOracleEnabled) {
        this.conflicts = conflicts;
        this.writer = writer;
        this.rows = rows;
        this.record = record;
        this.locks = locks;
        this.rowLocks = rowLocks;
        this.chunks = chunks;
        this.watches = watches;
        this.builds = builds;
        this.catalog = catalog;
        this.changes = changes;
        this.certifier = new Certifier(writer);
        this.evaluators = evaluators;
        this.isOracleEnabled = isOracleEnabled;
    }

    /** Returns whether the last processed transaction has written. */
    boolean hasWrites() {
        return hasWrites;
    }

    /** Unless earlierRefusal is null, the transaction fails with it. */
    Outcome process(int originSiteId, Message.Commit commit, @Nullable SqlException earlierRefusal) {
        hasWrites = false;
        snapshotSeqno = commit.snapshotSeqno();
        certifier.beginTransaction(catalog.hasOnlyUnrelatedChanges(commit));
        changes.beginTransaction(commit.timestamp());
        rowLocks.beginTransaction();

        SqlException refusal =
                earlierRefusal != null ? earlierRefusal : RequestTable.findRefusal(writer, record, commit);
        if (refusal == null) {
            refusal = locks.findRefusal(commit.guards().lockTickets());
        }
        if (refusal == null) {
            refusal = rowLocks.findRefusal(commit);
        }
        indexCatchUp = null;
        Outcome failure =
                commit.indexBuilds().isEmpty() && commit.predicateReads().isEmpty()
                        ? null
                        : examineChangedRows(originSiteId, commit);
        BuildSection buildSection = BuildSection.findIn(commit);
        if (buildSection != null && refusal == null && failure == null) {
            failure = findCatalogConflict(commit);
            failure = failure != null
                    ? failure
                    : builds.completeBuilds(buildSection, commit, rowLocks, Replayer::handleExecutorFailure);
        }
        Outcome outcome;
        if (refusal != null) {
            outcome = new Outcome.Failed(refusal);
        } else if (failure != null) {
            outcome = failure;
        } else if (commit.chunkCount() > 0) {
            outcome = processChunks(originSiteId, commit);
        } else {
            outcome = processSteps(commit);
        }
        if (record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS) {
            outcome = rowLocks.applyYielding(commit, outcome);
        }
        if (commit.chunkCount() > 0 && !RowLockCertifier.hasYielded(outcome)) {
            chunks.discardGroup(originSiteId, commit.chunkGroupId());
        }
        if (buildSection != null) {
            builds.endBuilds(buildSection);
        }
        boolean isCommitted = outcome.isCommitted();
        if (isCommitted) {
            if (!hasWrites && record.getClusterVersion() >= ClusterVersion.TRANSACTION_REQUEST_IDS) {
                RequestTable.recordFence(writer, record, commit);
            } else if (!(outcome instanceof Outcome.Replayed replayed && replayed.leavesRequestId())) {
                RequestTable.recordCommit(writer, record, commit, outcome);
            }
            if (indexCatchUp != null) {
                List<Write> entries = indexCatchUp.getCurrentEntries();
                indexCatchUp = null;
                addToDigest(entries);
                applyWrites(entries, List.of());
            }
            catalog.endTransaction(commit);
            changes.endTransaction();
        }
        record.digest = Hashes.chain(record.digest, isCommitted ? 1 : 0);
        return outcome;
    }

    /** Returns null, or the outcome of commit if a changed row matches its predicates or violates its new constraints. */
    private @Nullable Outcome examineChangedRows(int originSiteId, Message.Commit commit) {
        Outcome catalogConflict = findCatalogConflict(commit);
        if (catalogConflict != null) {
            return catalogConflict;
        }
        SqlEvaluator evaluator = evaluators.getEvaluator();
        Outcome conflict = evaluator.validatePredicates(commit, writer);
        if (conflict != null) {
            return conflict;
        }
        if (commit.indexBuilds().isEmpty() || chunks.countChunks(originSiteId, commit) < commit.chunkCount()) {
            return null;
        }
        indexCatchUp = evaluator.completeIndexes(commit, streamSteps(originSiteId, commit), writer);
        Outcome failure = indexCatchUp.findFailure();
        if (!(failure instanceof Outcome.Failed)) {
            return failure;
        }
        // After a change of its reads, the transaction might have repaired the violating row.
        return Objects.requireNonNullElse(findReadConflict(originSiteId, commit), failure);
    }

    private @Nullable Outcome findReadConflict(int originSiteId, Message.Commit commit) {
        return streamSteps(originSiteId, commit)
                .map(step -> certifier.findChangedRead(step.reads(), commit.snapshotSeqno()))
                .filter(Objects::nonNull)
                .findFirst()
                .map(TransactionProcessor::createUnreplayableConflict)
                .orElse(null);
    }

    private @Nullable Outcome findCatalogConflict(Message.Commit commit) {
        return Read.isCatalogUnchanged(writer, snapshotSeqno, BlockingMode.BLOCKING)
                        || catalog.hasOnlyUnrelatedChanges(commit)
                ? null
                : new Outcome.Conflict(CatalogKeys.getVersionKey(), Outcome.Conflict.NOT_REPLAYABLE);
    }

    private Stream<Step> streamSteps(int originSiteId, Message.Commit commit) {
        return Stream.concat(
                commit.steps().stream(),
                IntStream.range(0, commit.chunkCount())
                        .mapToObj(index -> chunks.readChunk(originSiteId, commit, index)));
    }

    private Outcome processSteps(Message.Commit commit) {
        List<Step> steps = commit.steps();
        ChangedReads changedReads = new ChangedReads(steps);
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            Read changedRead = certifyStep(commit, index, changedReads);
            if (changedRead == null) {
                continue;
            }
            if (!CatalogKeys.isVersionKey(changedRead.key())) {
                conflicts.recordConflict(changedRead.key());
            }
            if (!record.isReplayEnabled) {
                return new Outcome.Conflict(changedRead.key(), "replay is turned off");
            }
            if (step.invocation() == null) {
                return createUnreplayableConflict(changedRead);
            }
        }
        for (int index = 0; index < commit.guards().rowLocks().unreservedLocks().size(); index++) {
            Outcome.Conflict conflict = rowLocks.findUnreservedConflict(commit, index);
            if (conflict != null) {
                if (!record.isReplayEnabled
                        || index >= steps.size()
                        || steps.get(index).invocation() == null) {
                    return conflict;
                }

                // SKIP LOCKED may find another row.
                changedReads.requireExecution(index, Read.ofKey(Read.Kind.CLAIM, conflict.key()));
            }
        }
        if (changedReads.findFirstKey() != null) {
            return replay(commit, changedReads);
        }
        return applyCertified(RowDelta.restoreRows(commit, writer));
    }

    private Outcome applyCertified(Message.Commit commit) {
        List<Step> steps = commit.steps();
        Outcome lockConflict = rowLocks.findWriteConflict(commit, steps);
        if (lockConflict != null) {
            return lockConflict;
        }
        if (isOracleEnabled) {
            evaluators.getEvaluator().verifyTransaction(commit, writer);
        }
        for (int index = 0; index < steps.size(); index++) {
            applyWrites(steps.get(index).writes(), steps.get(index).reads());
        }
        return Outcome.Applied.INSTANCE;
    }

    /** Adds the changed reads of a step to changedReads, and returns the first one or null. */
    private @Nullable Read certifyStep(Message.Commit commit, int stepIndex, ChangedReads changedReads) {
        Step step = commit.steps().get(stepIndex);
        changedReads.addReads(
                stepIndex,
                (read, isCounted) -> isCounted
                        ? certifier.hasRowCountChanged(read, snapshotSeqno)
                        : certifier.hasChanged(read, snapshotSeqno));
        if (changedReads.needsExecution(stepIndex)) {
            return changedReads.findFirstRead(stepIndex);
        }
        Read mismatch = rows.findMismatch(commit, step, changedReads.findTracedRows(stepIndex));
        if (mismatch != null) {
            changedReads.requireExecution(stepIndex, mismatch);
        }
        return changedReads.findFirstRead(stepIndex);
    }

    private Outcome replay(Message.Commit commit, ChangedReads changedReads) {
        SqlException refusal = catalog.findRoleRefusal(commit);
        if (refusal != null) {
            return new Outcome.Failed(refusal);
        }
        SqlEvaluator.ReplayResult result = evaluators.getEvaluator().replayTransaction(commit, changedReads, writer);
        if (result.outcome() instanceof Outcome.Replayed replayed
                && !CatalogKeys.isVersionKey(replayed.conflictKey())) {
            conflicts.recordReplay(replayed.conflictKey(), replayed.isPartial());
        }
        Outcome lockConflict = rowLocks.findForbiddenWrite(commit, result.writes());
        if (lockConflict != null) {
            return lockConflict;
        }
        addToDigest(result.computedWrites());
        applyWrites(result.writes(), List.of());

        return result.outcome();
    }

    /** The digest covers the writes of a message through its payload, so only the others need this. */
    private void addToDigest(List<Write> computedWrites) {
        for (Write write : computedWrites) {
            record.addToDigest(write.key(), write.value());
        }
    }

    private Outcome processChunks(int originSiteId, Message.Commit commit) {
        int chunkCount = chunks.countChunks(originSiteId, commit);
        if (chunkCount < commit.chunkCount()) {
            return new Outcome.Failed(new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "transaction aborted: only %d of its %d chunks were delivered; retry"
                            .formatted(chunkCount, commit.chunkCount())));
        }
        // The check of row locks decodes the written rows, which another catalog may have encoded.
        Outcome readConflict = locks.hasRowLocks() && findCatalogConflict(commit) != null
                ? findReadConflict(originSiteId, commit)
                : null;
        if (readConflict != null) {
            return readConflict;
        }

        Outcome lockConflict = rowLocks.findUnreservedConflict(commit, 0);
        for (int index = 0; lockConflict == null && locks.hasRowLocks() && index < chunkCount; index++) {
            lockConflict = rowLocks.findForbiddenWrite(
                    commit, chunks.readChunk(originSiteId, commit, index).writes());
        }
        if (lockConflict != null) {
            return lockConflict;
        }
        StagedChunks staged = chunks.findStaged(originSiteId, commit);
        // An index build drops some writes.
        if (staged != null
                && staged.hasStagedAllWrites()
                && indexCatchUp == null
                && changes.canCaptureStaged(staged.capture)) {
            return processStagedChunks(staged);
        }
        writer.awaitCapacity(chunks.estimateBytes(originSiteId, commit));
        // All reads precede the first write, so nothing is applied before the last read has been certified.
        for (int index = 0; index < chunkCount; index++) {
            Step step = chunks.readChunk(originSiteId, commit, index);
            Read changedRead = certifier.findChangedSortedRead(step.reads(), commit.snapshotSeqno());
            if (changedRead != null) {
                return createUnreplayableConflict(changedRead);
            }
            applyWrites(step.writes(), List.of());
        }
        return Outcome.Applied.INSTANCE;
    }

    private Outcome processStagedChunks(StagedChunks staged) {
        for (Step step : staged.steps) {
            Read changedRead = certifier.findChangedSortedRead(step.reads(), snapshotSeqno);
            if (changedRead != null) {
                return createUnreplayableConflict(changedRead);
            }
        }
        builds.ingestOutputs(watches);
        staged.steps.forEach(step -> watches.recordWrites(step.writes()));
        staged.steps.forEach(step -> builds.recordWrites(step.writes()));
        changes.captureStaged(staged.capture);
        staged.writes.applyWrites();
        hasWrites = staged.steps.stream().anyMatch(step -> !step.writes().isEmpty());
        return Outcome.Applied.INSTANCE;
    }

    private static Outcome createUnreplayableConflict(Read changedRead) {
        return new Outcome.Conflict(changedRead.key(), Outcome.Conflict.NOT_REPLAYABLE);
    }

    private void applyWrites(List<Write> sentWrites, List<Read> certifiedReads) {
        List<Write> writes = indexCatchUp == null
                ? sentWrites
                : sentWrites.stream()
                        .filter(Predicate.not(indexCatchUp::isOutdated))
                        .toList();
        hasWrites |= !writes.isEmpty();
        if (!writes.isEmpty()) {
            builds.ingestOutputs(watches);
        }
        watches.recordWrites(writes);
        builds.recordWrites(writes);
        chunks.recordWrites(writes);
        boolean certifiesObjects = record.getClusterVersion() >= ClusterVersion.CATALOG_CERTIFICATION;
        for (int i = 0; i < writes.size(); i++) {
            if (changes.captureWrite(writes.get(i), certifiedReads)) {
                (certifiesObjects ? catalog.adaptWrite(writes.get(i), snapshotSeqno) : writes.get(i)).applyTo(writer);
            }
        }
    }
}
