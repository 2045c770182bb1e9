package dev.ordo.statemachine;

import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.StoreWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides a delivered transaction and applies its writes: certify, else replay, else abort. */
final class TransactionProcessor {
    private final StoreWriter writer;
    private final ClusterRecord record;
    private final AdvisoryLockTable locks;
    private final TableWatches watches;
    private final CatalogStore catalogStore;
    private final Certifier certifier;
    private final Replayer replayer;
    private final boolean isOracleEnabled;
    private EntryBudget budget = new EntryBudget(1);

    /** Null unless the current transaction builds indexes. */
    private @Nullable IndexCatchUp indexCatchUp;

    TransactionProcessor(
            StoreWriter writer,
            ClusterRecord record,
            AdvisoryLockTable locks,
            TableWatches watches,
            CatalogStore catalogStore,
            Replayer replayer,
            boolean isOracleEnabled) {
        this.writer = writer;
        this.record = record;
        this.locks = locks;
        this.watches = watches;
        this.catalogStore = catalogStore;
        this.certifier = new Certifier(writer);
        this.replayer = replayer;
        this.isOracleEnabled = isOracleEnabled;
    }

    void beginEntry(int messageCount) {
        budget = new EntryBudget(messageCount);
    }

    Outcome process(int originSiteId, Message.Commit commit) {
        certifier.beginTransaction();

        SqlException refusal = RequestTable.findRefusal(writer, record, commit);
        if (refusal == null) {
            refusal = locks.findRefusal(commit.guards().lockTickets());
        }
        indexCatchUp = commit.indexBuilds().isEmpty() ? null : new IndexCatchUp();
        Outcome indexFailure = indexCatchUp == null ? null : indexCatchUp.computeEntries(commit, writer, catalogStore);
        Outcome outcome;
        if (refusal != null) {
            outcome = new Outcome.Failed(refusal);
        } else if (indexFailure != null) {
            outcome = indexFailure;
        } else if (commit.chunkCount() > 0) {
            outcome = processChunks(originSiteId, commit);
        } else {
            outcome = processSteps(commit);
        }
        if (commit.chunkCount() > 0) {
            ChunkTable.discardGroup(writer, originSiteId, commit.chunkGroupId());
        }
        boolean isCommitted = outcome.isCommitted();
        if (isCommitted) {
            RequestTable.recordCommit(writer, record, commit);
            if (indexCatchUp != null) {
                List<Write> entries = indexCatchUp.getCurrentEntries();
                indexCatchUp = null;
                applyComputedWrites(entries);
            }
        }
        record.digest = Hashes.chain(record.digest, isCommitted ? 1 : 0);
        return outcome;
    }

    private Outcome processSteps(Message.Commit commit) {
        List<Step> steps = commit.steps();
        @Nullable Read[] changedReads = null;
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            Read changedRead = certifier.findChangedRead(step.reads(), commit.snapshotSeqno());
            if (changedRead == null) {
                continue;
            }
            if (!record.isReplayEnabled) {
                return new Outcome.Conflict(changedRead.key(), "replay is turned off");
            }
            if (step.invocation() == null) {
                return createUnreplayableConflict(changedRead);
            }
            changedReads = changedReads != null ? changedReads : new Read[steps.size()];
            changedReads[index] = changedRead;
        }
        if (changedReads != null) {
            return replay(commit, changedReads);
        }
        if (isOracleEnabled) {
            replayer.verify(commit, writer);
        }
        for (int index = 0; index < steps.size(); index++) {
            applyWrites(steps.get(index).writes());
        }
        return Outcome.Applied.INSTANCE;
    }

    private Outcome replay(Message.Commit commit, @Nullable Read[] changedReads) {
        Replayer.Result result = replayer.decide(commit, changedReads, writer, budget);
        applyComputedWrites(result.writes());
        return result.outcome();
    }

    /** Adds writes to the digest too, which covers a certified write set through the payload. */
    private void applyComputedWrites(List<Write> writes) {
        for (Write write : writes) {
            byte[] value = write.value();
            record.digest = Hashes.chain(record.digest, Hashes.hashBytes(write.key()));
            record.digest = Hashes.chain(record.digest, value == null ? -1 : Hashes.hashBytes(value));
        }
        applyWrites(writes);
    }

    private Outcome processChunks(int originSiteId, Message.Commit commit) {
        int chunkCount = ChunkTable.countChunks(writer, originSiteId, commit);
        if (chunkCount < commit.chunkCount()) {
            return new Outcome.Failed(new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "transaction aborted: only %d of its %d chunks were delivered; retry"
                            .formatted(chunkCount, commit.chunkCount())));
        }
        // All reads precede the first write, so nothing is applied before the last read has been certified.
        for (int index = 0; index < chunkCount; index++) {
            Step step = ChunkTable.readChunk(writer, originSiteId, commit, index);
            Read changedRead = certifier.findChangedSortedRead(step.reads(), commit.snapshotSeqno());
            if (changedRead != null) {
                return createUnreplayableConflict(changedRead);
            }
            applyWrites(step.writes());
        }
        return Outcome.Applied.INSTANCE;
    }

    private static Outcome createUnreplayableConflict(Read changedRead) {
        return new Outcome.Conflict(changedRead.key(), Outcome.Conflict.NOT_REPLAYABLE);
    }

    private void applyWrites(List<Write> sentWrites) {
        List<Write> writes = indexCatchUp == null
                ? sentWrites
                : sentWrites.stream()
                        .filter(Predicate.not(indexCatchUp::isOutdated))
                        .toList();
        watches.recordWrites(writes);
        for (int i = 0; i < writes.size(); i++) {
            writes.get(i).applyTo(writer);
        }
    }
}
