package dev.ordo.transaction.lock;

import com.google.common.collect.Streams;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.lock.ExclusionLocks;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.readset.CatalogUse;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Compares the state at the grant of request, which holds locks, with the snapshot on which recording has found those rows. */
record GrantedRequest(
        RowLockRequest request, List<RowLock> locks, LockWait.Answer answer, RecordingTransaction recording) {
    /** If the snapshot is still older than the grant, keeps the transaction from reading rows as they were before their previous holders. */
    void showPredecessors(LockVisibility visibility, LockTable table, BlockingMode mode) {
        long snapshotSeqno = recording.getSnapshotSeqno();
        if (snapshotSeqno >= answer.seqno()) {
            return;
        }
        boolean isOutdated = hasChangedRow(request.locks(), recording, mode) || lacksChangedCandidate();
        if (isOutdated
                || request.locks().stream()
                        .anyMatch(lock ->
                                table.getReleaseSeqno(lock.key(), !lock.mode().conflictsWith(lock.mode()))
                                                > snapshotSeqno
                                        || LockKeys.isTableKey(lock.key()))) {
            Snapshot latest = visibility.compareWithLatestState(recording);
            if (!Read.isCatalogUnchanged(latest, snapshotSeqno, mode)) {
                if (isUnaffectedSchemaChange(latest, mode)) {
                    DefinitionsAtGrant.keepCatalog(recording);
                } else {
                    isOutdated = true; // Every statement reads the catalog, and cannot restart while it is planned.
                }
            }
        }
        if (isOutdated) {
            visibility.requireCatchUp();
        }
    }

    /** Returns whether the transaction has run DDL, so that its snapshot cannot move, and latest has the definitions that it has used and locked. */
    private boolean isUnaffectedSchemaChange(Snapshot latest, BlockingMode mode) {
        if (!recording.hasStructuralWrites() || !CatalogUse.hasOnlyUnrelatedChanges(recording)) {
            return false;
        }
        RowChanges tables = RowChanges.of(recording.loadCommittedCatalog());
        RowChanges latestTables = RowChanges.of(recording.database.loadCatalog(latest, mode));
        return locks.stream()
                .map(lock -> TableWatches.getStorageId(LockKeys.getDataKey(lock.key())))
                .distinct()
                .map(TableLayout::encodePrefix)
                .allMatch(tableKey -> Objects.equals(tables.findOwner(tableKey), latestTables.findOwner(tableKey)));
    }

    /** Returns whether the row of one of locks has had a change since the snapshot that its lock forbids. */
    static boolean hasChangedRow(List<RowLock> locks, RecordingTransaction recording, BlockingMode mode) {
        try (Snapshot latest = recording.database.store.acquireSnapshot()) {
            return locks.stream().anyMatch(lock -> hasForbiddenChange(lock, recording, latest, mode));
        }
    }

    private static boolean hasForbiddenChange(
            RowLock lock, RecordingTransaction recording, Snapshot latest, BlockingMode mode) {
        if (LockKeys.isTableKey(lock.key())) {
            return recording.getReads().stream()
                    .anyMatch(read -> Arrays.equals(LockKeys.getTableKey(read.key()), lock.key())
                            && !read.isUnchanged(latest, recording.getSnapshotSeqno(), mode));
        }
        VersionedValue oldRow = recording.getSnapshot().get(lock.key(), mode);
        VersionedValue newRow = latest.get(lock.key(), mode);
        if (oldRow == null && RowChanges.of(recording.loadCommittedCatalog()).isDeferrableKey(lock.key())) {
            Read entries = new Read(Read.Kind.RANGE, lock.key(), KeyCodec.getPrefixEnd(lock.key()), 0, 0, null, true);
            return !entries.isUnchanged(latest, recording.getSnapshotSeqno(), mode);
        }
        if (oldRow == null && newRow == null) {
            ExclusionConstraint.Search search =
                    RowChanges.of(recording.loadCommittedCatalog()).findExclusionSearch(lock.key());
            return search != null
                    && ExclusionLocks.hasConflictingEntry(
                            search,
                            latest,
                            mode,
                            key -> recording.getSnapshot().get(key, mode) == null,
                            Integer.MAX_VALUE);
        }
        if (oldRow == null || newRow == null) {
            return true;
        }
        return newRow.seqno() != oldRow.seqno()
                && RowChanges.of(recording.loadCommittedCatalog())
                        .findRequiredMode(lock.key(), oldRow.value(), newRow.value())
                        .conflictsWith(lock.mode());
    }

    /** Returns whether SKIP LOCKED has got too few rows, and the snapshot has one that the order will never grant. */
    private boolean lacksChangedCandidate() {
        RowLockSet granted = new RowLockSet(locks);
        return request.choices().stream()
                .filter(choice -> isIncomplete(choice, granted))
                .flatMap(choice -> Streams.stream(choice.candidates()).flatMap(List::stream))
                .anyMatch(lock -> RowClaims.hasChanged(recording, lock.key()));
    }

    boolean hasAllChoices() {
        RowLockSet granted = new RowLockSet(locks);
        return request.choices().stream().noneMatch(choice -> isIncomplete(choice, granted));
    }

    private static boolean isIncomplete(RowLockRequest.Choice choice, RowLockSet granted) {
        return granted.isEmpty() || visitPassedCandidates(choice, granted, _ -> {}) > 0;
    }

    /** Adds the candidates that were taken or changed to passedRows, and returns the most of one scan. A request that has waited has examined none. */
    int addPassedCandidates(PassedRows passedRows) {
        int maxCount = 0;
        RowLockSet granted = new RowLockSet(locks);

        for (RowLockRequest.Choice choice : request.choices()) {
            if (answer.status() != LockWait.Status.GRANTED_AFTER_WAIT) {
                List<List<RowLock>> passed = new ArrayList<>();
                visitPassedCandidates(choice, granted, passed::add);
                passed.forEach(candidate -> candidate.forEach(passedRows::addLock));
                maxCount = Math.max(maxCount, passed.size());
            }
        }
        return maxCount;
    }

    /** Returns the number of rows that choice has not got. */
    private static int visitPassedCandidates(
            RowLockRequest.Choice choice, RowLockSet granted, Consumer<List<RowLock>> visitor) {
        int missingCount = choice.rowCount();
        for (Iterator<List<RowLock>> candidates = choice.candidates().iterator();
                missingCount > 0 && candidates.hasNext(); ) {
            List<RowLock> candidate = candidates.next();
            if (RowLockSet.allMatch(candidate, granted::covers)) {
                missingCount--;
            } else {
                visitor.accept(candidate);
            }
        }
        return missingCount;
    }
}
