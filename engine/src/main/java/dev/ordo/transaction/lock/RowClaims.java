package dev.ordo.transaction.lock;

import com.google.common.collect.Lists;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What the locking clauses of one execution have done without a reservation: the rows that SKIP LOCKED has claimed at this site or has skipped, and the
 * locks that are checked at the commit's position.
 */
public final class RowClaims implements TransactionParticipant {
    /** Replay reads no more rows than this, so it could not use further ones. */
    private static final int MAX_SKIPPED_KEY_COUNT = 10_000;

    /** An estimate of the heap that a claimed or a skipped row takes besides its key. */
    private static final int ROW_OVERHEAD_BYTES = 160;

    private final RowIntents intents;
    private final RecordingTransaction transaction;
    private final List<byte[]> claimedKeys = new ArrayList<>();
    private final Set<byte[]> skippedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private long skippedKeyBytes;

    // The numbers of rows for which it has reserved heap. Later scans and attempts use that again.
    private long claimCapacity;
    private long skipCapacity;

    /** By step. */
    private final List<RowLockSet> unreservedLocks = new ArrayList<>();

    /** The same for its DDL. They are never reserved, because no client acts on them. */
    private final RowLockSet schemaLocks = new RowLockSet();

    /** The indexes of the steps in which a scan has run out of rows. */
    private final BitSet exhaustedSteps = new BitSet();

    // What the running attempt has met.
    private boolean hasOutdatedCandidates;
    private boolean hasExhaustedAfterSkipping;

    private RowClaims(RowIntents intents, RecordingTransaction transaction) {
        this.intents = intents;
        this.transaction = transaction;
    }

    static RowClaims of(RecordingTransaction transaction, LockManager manager) {
        RowClaims known = transaction.participants.find(RowClaims.class);
        return known != null ? known : transaction.participants.add(new RowClaims(manager.intents, transaction));
    }

    /** Records what replay needs to repeat one scan with SKIP LOCKED. */
    final class Scan {
        private final List<byte[]> scanSkippedKeys = new ArrayList<>();
        private long skippedCount;

        RowLocker.Decision takeRow(List<RowLock> locks) {
            locks.forEach(lock -> transaction.recordRead(Read.Kind.CLAIM, lock.key()));
            return RowLocker.Decision.TAKE;
        }

        /** Returns whether isTaken accepts one of locks. */
        boolean trySkipRow(List<RowLock> locks, Predicate<RowLock> isTaken) {
            for (RowLock lock : locks) {
                if (isTaken.test(lock)) {
                    // The scan's operator keeps as many keys.
                    if (++skippedCount > skipCapacity && skipCapacity < RowLockSet.MAX_ROW_COUNT) {
                        transaction.footprint.retainBytes(ROW_OVERHEAD_BYTES + lock.key().length);
                        skipCapacity++;
                    }
                    if (scanSkippedKeys.size() < MAX_SKIPPED_KEY_COUNT) {
                        scanSkippedKeys.add(lock.key());
                    }
                    return true;
                }
            }
            return false;
        }

        void recordExhaustion() {
            exhaustedSteps.set(transaction.getStepCount());
            hasExhaustedAfterSkipping |= !scanSkippedKeys.isEmpty();
            for (byte[] key : scanSkippedKeys) {
                if (skippedKeyBytes < RowLockSet.MAX_KEY_BYTES && skippedKeys.add(key)) {
                    skippedKeyBytes += key.length;
                }
            }
        }
    }

    Scan openScan() {
        transaction.markUnrecordedReads();
        return new Scan();
    }

    /** Opens a scan that claims its rows at this site only. It skips those that isLocked accepts, and passes those that it takes to lockListener. */
    RowLocker.Selection openSelection(Predicate<RowLock> isLocked, Consumer<RowLock> lockListener) {
        Scan scan = openScan();
        return new RowLocker.Selection() {
            @Override
            public RowLocker.Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral) {
                if (scan.trySkipRow(locks, isLocked)) {
                    return RowLocker.Decision.SKIP;
                }
                for (int index = 0; index < locks.size(); index++) {
                    RowLocker.Decision decision = tryClaim(locks.get(index).key(), allowsDeferral && index == 0);
                    if (decision != RowLocker.Decision.TAKE) {
                        scan.trySkipRow(List.of(locks.get(index)), _ -> decision == RowLocker.Decision.SKIP);
                        return decision;
                    }
                }
                locks.forEach(lockListener);
                return scan.takeRow(locks);
            }

            @Override
            public boolean takesOutOfOrder() {
                return true;
            }

            @Override
            public void reportExhaustion() {
                scan.recordExhaustion();
            }
        };
    }

    private RowLocker.Decision tryClaim(byte[] rowKey, boolean allowsDeferral) {
        if (transaction.isWritten(rowKey) || intents.isClaimedBy(rowKey, this)) {
            return RowLocker.Decision.TAKE;
        }
        if (claimedKeys.size() == claimCapacity) {
            transaction.footprint.retainBytes(ROW_OVERHEAD_BYTES + rowKey.length);
            claimCapacity++;
        }
        RowLocker.Decision decision = intents.tryClaim(rowKey, this, allowsDeferral);
        if (decision == RowLocker.Decision.TAKE) {
            claimedKeys.add(rowKey);
            // A claim ends only after its commit is published, so the latest state shows any that this snapshot missed.
            if (hasChanged(transaction, rowKey)) {
                hasOutdatedCandidates = true;
                if (allowsDeferral) {
                    releaseClaimsFrom(claimedKeys.size() - 1);
                    return RowLocker.Decision.DEFER;
                }
            }
        }
        return decision;
    }

    void addUnreservedLock(RowLock lock) {
        while (unreservedLocks.size() <= transaction.getStepCount()) {
            unreservedLocks.add(new RowLockSet());
        }
        unreservedLocks.getLast().addOrEscalate(lock);
    }

    void addSchemaLock(RowLock lock) {
        schemaLocks.addLock(lock);
    }

    public boolean hasUnreservedLocks() {
        return !unreservedLocks.isEmpty();
    }

    List<RowLock> takeUnreservedLocks() {
        List<RowLock> locks = unreservedLocks.stream()
                .flatMap(stepLocks -> stepLocks.listLocks().stream())
                .toList();
        unreservedLocks.clear();
        return locks;
    }

    /** Returns whether a scan with SKIP LOCKED has run out of rows in the step at stepIndex. */
    public boolean hasExhaustedScan(int stepIndex) {
        return exhaustedSteps.get(stepIndex);
    }

    /** Returns whether the running attempt has met a row that is newer than the snapshot. */
    public boolean hasOutdatedCandidates() {
        return hasOutdatedCandidates;
    }

    /** Returns whether replay can skip the rows that the running attempt has skipped. */
    public boolean isReplayable() {
        return !hasExhaustedAfterSkipping || transaction.database.getClusterVersion() >= ClusterVersion.ROW_LOCKS;
    }

    /** Returns whether the site's latest state has another version of the row than the snapshot of transaction. */
    static boolean hasChanged(RecordingTransaction transaction, byte[] rowKey) {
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
        hasExhaustedAfterSkipping = false;
        return claimedKeys.size();
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (cause == RollbackCause.STATEMENT_RESTART) {
            releaseClaimsFrom(savepoint.mark());
            exhaustedSteps.clear(savepoint.stepCount());
        }
        while (unreservedLocks.size() > savepoint.stepCount()) {
            unreservedLocks.removeLast();
        }
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        List<List<RowLock>> locksByStep = Lists.transform(unreservedLocks, RowLockSet::listLocks);
        if (!transaction.isReplayable()) {
            RowLockSet allLocks = new RowLockSet();
            locksByStep.forEach(locks -> locks.forEach(allLocks::addOrEscalate));
            schemaLocks.listLocks().forEach(allLocks::addLock);
            locksByStep = List.of(allLocks.listLocks());
        }
        commit.setUnreservedRows(List.copyOf(locksByStep), List.copyOf(skippedKeys));
    }

    @Override
    public void releaseResources() {
        releaseClaimsFrom(0);
    }
}
