package dev.ordo.transaction.lock;

import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.List;

/** The rows that the SKIP LOCKED of one execution has claimed at this site. */
public final class RowClaims implements TransactionParticipant {
    private final RowIntents intents;
    private final RecordingTransaction transaction;
    private final List<byte[]> claimedKeys = new ArrayList<>();

    // What the running attempt has met.
    private boolean hasOutdatedCandidates;
    private boolean hasSkippedRows;
    private boolean hasExhaustedCandidates;

    private RowClaims(RowIntents intents, RecordingTransaction transaction) {
        this.intents = intents;
        this.transaction = transaction;
    }

    public static RowClaims of(RecordingTransaction transaction, LockManager manager) {
        RowClaims known = transaction.participants.find(RowClaims.class);
        return known != null ? known : transaction.participants.add(new RowClaims(manager.intents, transaction));
    }

    /** Implements {@link KeyValueTransaction#tryClaim}. */
    public KeyValueTransaction.ClaimResult tryClaim(byte[] rowKey, boolean allowDeferral) {
        transaction.markUnrecordedReads();
        if (transaction.isWritten(rowKey) || intents.isClaimedBy(rowKey, this)) {
            return KeyValueTransaction.ClaimResult.CLAIMED;
        }
        KeyValueTransaction.ClaimResult result = intents.tryClaim(rowKey, this, allowDeferral);
        hasSkippedRows |= result == KeyValueTransaction.ClaimResult.CONTENDED;
        if (result == KeyValueTransaction.ClaimResult.CLAIMED) {
            claimedKeys.add(rowKey);
            // A claim ends only after its commit is published, so the latest state shows any that this snapshot missed.
            if (hasChanged(rowKey)) {
                hasOutdatedCandidates = true;
                if (allowDeferral) {
                    releaseClaimsFrom(claimedKeys.size() - 1);
                    return KeyValueTransaction.ClaimResult.DEFERRED;
                }
            }
            transaction.recordRead(Read.Kind.CLAIM, rowKey);
        }
        return result;
    }

    public void recordEndOfCandidates() {
        hasExhaustedCandidates = true;
    }

    /** Returns whether the running attempt has met a row that is newer than the snapshot. */
    public boolean hasOutdatedCandidates() {
        return hasOutdatedCandidates;
    }

    /** Returns whether replay can skip the rows that the running attempt has skipped. */
    public boolean isReplayable() {
        return !hasSkippedRows
                || (!hasExhaustedCandidates && transaction.database.getClusterVersion() >= ClusterVersion.CORRECTIONS);
    }

    private boolean hasChanged(byte[] rowKey) {
        long snapshotSeqno = transaction.getSnapshotSeqno();
        try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
            return latest.getSeqno() != snapshotSeqno
                    && !Read.ofKey(Read.Kind.VALUE, rowKey)
                            .isUnchanged(latest, snapshotSeqno, transaction.getReadMode());
        }
    }

    private void releaseClaimsFrom(int firstIndex) {
        while (claimedKeys.size() > firstIndex) {
            intents.releaseClaim(claimedKeys.removeLast(), this);
        }
    }

    @Override
    public int createSavepoint() {
        hasOutdatedCandidates = false;
        hasSkippedRows = false;
        hasExhaustedCandidates = false;
        return claimedKeys.size();
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (cause == RollbackCause.STATEMENT_RESTART) {
            releaseClaimsFrom(savepoint.mark());
        }
    }

    @Override
    public void releaseResources() {
        releaseClaimsFrom(0);
    }
}
