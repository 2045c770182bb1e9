package dev.ordo.transaction;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.Read;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Moves a transaction's snapshot past the previous holders of its advisory locks, if its results so far allow it. */
final class LockVisibility {
    private final SiteServices site;

    /** Whether the snapshot is older than the last grant. */
    private boolean isBehind;

    /** Whether the transaction has waited for a lock since its snapshot. */
    private boolean hasWaited;

    /** Whether a result before the statement that took the lock may describe the catalog. */
    private boolean hasQueriedCatalog;

    LockVisibility(SiteServices site) {
        this.site = site;
    }

    /** Returns whether the transaction has waited for a lock, and does not see its predecessor's writes. */
    boolean missesPredecessor() {
        return isBehind && hasWaited;
    }

    /** Runs inside the statement that took the lock. */
    void handleGrant(RecordingTransaction transaction, boolean isAfterWait) {
        hasWaited |= isAfterWait;
        isBehind = true;
        advanceIfValid(transaction, latest -> areReadsUnchanged(transaction, latest));
    }

    /**
     * Runs between statements. Throws 40001 if the transaction has waited for a lock and cannot see past it.
     *
     * @param reexecution tries to replace transaction by one on the latest snapshot
     */
    void catchUp(RecordingTransaction transaction, ReadMode mode, BooleanSupplier reexecution) {
        if (!isBehind) {
            hasQueriedCatalog = transaction.catalogReads.dependsOnAllObjects();
            return;
        }
        if (mode == ReadMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        advanceIfValid(
                transaction,
                latest -> (!transaction.hasReadRows() && !hasQueriedCatalog && transaction.getWriteCount() == 0)
                        || areReadsUnchanged(transaction, latest));

        if (missesPredecessor() && !reexecution.getAsBoolean()) {
            isBehind = true;
            hasWaited = true;
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the transaction read rows before it waited for an advisory lock, and they may have changed")
                    .withHint("Retry the transaction. Take the lock before the first read to avoid this.");
        }
        isBehind = false;
        hasWaited = false;
    }

    private void advanceIfValid(RecordingTransaction transaction, Predicate<Snapshot> isValid) {
        if (!isBehind || transaction.getOpenCursorCount() > 0) {
            return;
        }
        Snapshot unused = site.store.acquireSnapshot();
        try {
            if (isValid.test(unused)) {
                unused = transaction.replaceSnapshot(unused);
                isBehind = false;
                hasWaited = false;
            }
        } finally {
            unused.close();
        }
    }

    private static boolean areReadsUnchanged(RecordingTransaction transaction, Snapshot latest) {
        if (!transaction.isRecording() && transaction.hasReadRows()) {
            return false;
        }
        List<Read> reads = transaction.isRecording()
                ? transaction.getReads()
                : List.of(Read.ofKey(Read.Kind.VALUE, CatalogKeys.getVersionKey()));
        return reads.stream()
                .allMatch(read -> read.isUnchanged(latest, transaction.getSnapshotSeqno(), ReadMode.BLOCKING));
    }
}
