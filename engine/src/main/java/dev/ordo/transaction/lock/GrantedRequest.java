package dev.ordo.transaction.lock;

import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compares the state at the grant of request, which holds locks, with the snapshot on which recording has found those rows. */
record GrantedRequest(
        RowLockRequest request, List<RowLock> locks, LockWait.Answer answer, RecordingTransaction recording) {
    /** If the snapshot is still older than the grant, keeps the transaction from reading rows as they were before their previous holders. */
    void showPredecessors(LockVisibility visibility, LockTable table, BlockingMode mode) {
        long snapshotSeqno = recording.getSnapshotSeqno();
        if (snapshotSeqno >= answer.seqno()) {
            return;
        }
        boolean isOutdated = hasChangedRow(mode) || lacksChangedCandidate();
        if (isOutdated
                || request.locks().stream()
                        .anyMatch(lock ->
                                table.getReleaseSeqno(lock.key(), !lock.mode().conflictsWith(lock.mode()))
                                                > snapshotSeqno
                                        || LockKeys.isTableKey(lock.key()))) {
            visibility.compareWithLatestState(recording);
        }
        if (isOutdated) {
            visibility.requireCatchUp();
        }
    }

    /** Returns whether a required row has had a change since the snapshot that its lock forbids. */
    boolean hasChangedRow(BlockingMode mode) {
        try (Snapshot latest = recording.database.store.acquireSnapshot()) {
            return request.locks().stream().anyMatch(lock -> hasForbiddenChange(lock, latest, mode));
        }
    }

    private boolean hasForbiddenChange(RowLock lock, Snapshot latest, BlockingMode mode) {
        if (LockKeys.isTableKey(lock.key())) {
            return recording.getReads().stream()
                    .anyMatch(read -> Arrays.equals(LockKeys.getTableKey(read.key()), lock.key())
                            && !read.isUnchanged(latest, recording.getSnapshotSeqno(), mode));
        }
        VersionedValue oldRow = recording.getSnapshot().get(lock.key(), mode);
        VersionedValue newRow = latest.get(lock.key(), mode);
        return oldRow != null
                && (newRow == null
                        || (newRow.seqno() != oldRow.seqno()
                                && RowChanges.of(recording.loadCommittedCatalog())
                                        .findRequiredMode(lock.key(), oldRow.value(), newRow.value())
                                        .conflictsWith(lock.mode())));
    }

    /** Returns whether SKIP LOCKED has got too few rows, and the snapshot has one that the order will never grant. */
    private boolean lacksChangedCandidate() {
        RowLockSet granted = new RowLockSet(locks);
        return request.choices().stream()
                .filter(choice -> isIncomplete(choice, granted))
                .flatMap(choice -> choice.candidates().stream().flatMap(List::stream))
                .anyMatch(lock -> RowClaims.hasChanged(recording, lock.key()));
    }

    boolean hasAllChoices() {
        RowLockSet granted = new RowLockSet(locks);
        return request.choices().stream().noneMatch(choice -> isIncomplete(choice, granted));
    }

    private static boolean isIncomplete(RowLockRequest.Choice choice, RowLockSet granted) {
        return choice.candidates().stream()
                        .filter(candidate -> candidate.stream().allMatch(granted::covers))
                        .count()
                < choice.rowCount();
    }

    /** Returns the most candidates of one scan that were taken or changed. */
    int countPassedCandidates() {
        RowLockSet granted = new RowLockSet(locks);
        return request.choices().stream()
                .mapToInt(choice -> listPassedCandidates(choice, granted).size())
                .max()
                .orElse(0);
    }

    /** Adds the rows of those candidates to passedLocks. */
    void addCandidatesTo(RowLockSet passedLocks) {
        RowLockSet granted = new RowLockSet(locks);
        request.choices()
                .forEach(choice -> listPassedCandidates(choice, granted)
                        .forEach(candidate -> candidate.forEach(passedLocks::addLock)));
    }

    /** A request that has waited has examined none. */
    private List<List<RowLock>> listPassedCandidates(RowLockRequest.Choice choice, RowLockSet granted) {
        List<List<RowLock>> passed = new ArrayList<>();
        int missingCount = answer.status() == LockWait.Status.GRANTED ? choice.rowCount() : 0;
        for (int index = 0; missingCount > 0 && index < choice.candidates().size(); index++) {
            if (choice.candidates().get(index).stream().allMatch(granted::covers)) {
                missingCount--;
            } else {
                passed.add(choice.candidates().get(index));
            }
        }
        return passed;
    }
}
