package dev.ordo.transaction.lock;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.readset.CatalogReads;
import dev.ordo.transaction.readset.CatalogUse;
import dev.ordo.transaction.readset.UsedObjects;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Shows a transaction the writes of the previous holders of its locks. Its snapshot moves past them if its results
 * so far allow it. Until then, each read is compared with the state at the grant, and a difference aborts the statement.
 */
public final class LockVisibility {

    /** Whether the transaction has waited for a lock since its snapshot. */
    private boolean hasWaited;

    private boolean isCatchUpDue;
    private boolean isCatchUpRequired;

    /** Returns whether transaction has waited for a lock, and does not see its predecessor's writes. */
    public boolean missesPredecessor(RecordingTransaction transaction) {
        return hasWaited && transaction.getGrantSnapshot() != null;
    }

    /**
     * Runs inside the statement that took lock.
     *
     * @param dependsOnCatalog whether that statement may use objects of the given catalog
     */
    public void handleGrant(
            RecordingTransaction transaction,
            AdvisoryLocks.Lock lock,
            boolean isAfterWait,
            Predicate<Catalog> dependsOnCatalog) {
        hasWaited = isAfterWait || missesPredecessor(transaction);
        long visibleSeqno = Objects.requireNonNullElse(transaction.getGrantSnapshot(), transaction.getSnapshot())
                .getSeqno();
        if (transaction.tryMoveSnapshot(BlockingMode.BLOCKING)
                || (!isAfterWait
                        && transaction
                                        .database
                                        .stateMachine
                                        .getLocks()
                                        .getReleaseSeqno(LockKeys.getAdvisoryKey(lock.id()), lock.isShared())
                                <= visibleSeqno)) {
            return;
        }
        if (!showLatestState(transaction)
                && (dependsOnCatalog.test(transaction.loadCommittedCatalog()) || transaction.hasStructuralWrites())) {
            throw StatementRestart.forOutdatedSnapshot();
        }
    }

    /** Lets no later read of transaction miss a write of the latest state. Returns false if the running statement's catalog is outdated. */
    public boolean showLatestState(RecordingTransaction transaction) {
        Snapshot latest = compareWithLatestState(transaction);
        boolean isCatalogCurrent =
                Read.isCatalogUnchanged(latest, transaction.getSnapshotSeqno(), BlockingMode.BLOCKING);
        if (!isCatalogCurrent) {
            requireCatchUp();
        }
        return isCatalogCurrent;
    }

    /** Has the later reads of transaction compared with the latest state, and returns that. */
    Snapshot compareWithLatestState(RecordingTransaction transaction) {
        Snapshot latest = transaction.database.store.acquireSnapshot();
        transaction.setGrantSnapshot(latest);
        isCatchUpDue = true;
        return latest;
    }

    /** Makes the next {@link #catchUp} fail unless the snapshot moves. */
    public void requireCatchUp() {
        isCatchUpDue = true;
        isCatchUpRequired = true;
    }

    /**
     * Runs between statements. Throws 40001 if the transaction must see past a lock, and cannot.
     *
     * @param reexecution tries to replace transaction by one on the latest snapshot
     */
    public void catchUp(RecordingTransaction transaction, BlockingMode mode, BooleanSupplier reexecution) {
        if (isCatchUpDue && transaction.getGrantSnapshot() != null) {
            if (mode == BlockingMode.NON_BLOCKING) {
                throw WouldBlockException.INSTANCE;
            }
            isCatchUpRequired |= hasWaited;
            if (!tryMoveSnapshot(transaction) && isCatchUpRequired && !reexecution.getAsBoolean()) {
                throw StatementRestart.forOutdatedSnapshot().error;
            }
        }
        isCatchUpDue = false;
        isCatchUpRequired = false;
    }

    /** No plan is running, so a change of objects that the transaction has not used is no obstacle. */
    private static boolean tryMoveSnapshot(RecordingTransaction transaction) {
        if (CatalogUse.tryMoveSnapshot(transaction, BlockingMode.BLOCKING)) {
            return true;
        }
        if (!transaction.canMoveSnapshot()
                || transaction.usedCatalog.hasCatalogLookups()
                || transaction.hasStreamingResults()
                || transaction.usedCatalog.dependsOnWholeCatalog()) {
            return false;
        }
        Step whole = new Step(null, transaction.getReads(), transaction.getWrites(0, transaction.getWriteCount()));
        // A write also depends on objects that name its table, such as foreign keys.
        List<Read> reads = whole.writes().isEmpty()
                ? whole.reads().stream()
                        .filter(read -> !CatalogKeys.isVersionKey(read.key()))
                        .toList()
                : new CatalogReads(transaction)
                        .narrowSteps(List.of(whole))
                        .getFirst()
                        .reads();
        return transaction.tryMoveSnapshot(
                reads,
                latest -> UsedObjects.areUnchanged(
                        transaction.usedCatalog.copyUsedObjectOids(),
                        transaction.loadCommittedCatalog(),
                        transaction.database.loadCatalog(latest, BlockingMode.BLOCKING),
                        transaction.database.sqlEngine::hasBuiltinFunction),
                BlockingMode.BLOCKING);
    }
}
