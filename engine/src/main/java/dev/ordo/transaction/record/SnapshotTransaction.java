package dev.ordo.transaction.record;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.retry.StatementRestart;
import dev.ordo.transaction.snapshot.ComparingReader;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Buffers writes over a snapshot that it owns, and that may move forward between statements. */
public abstract class SnapshotTransaction extends BufferedTransaction {
    public final LocalDatabase database;

    private Snapshot snapshot;
    private StoreReader committedState;
    private UnaryOperator<StoreReader> stateView = UnaryOperator.identity();
    private long snapshotSeqno;
    private boolean isSnapshotPinned;
    private boolean isCatalogPinned;
    private boolean isSnapshotReleased;
    private @Nullable Catalog retainedCatalog;

    /** Null, or the state at a lock's grant, to which the snapshot could not move. Later reads must agree with it. */
    private @Nullable Snapshot grantSnapshot;

    private boolean ignoresCatalogAtGrant;

    /** Takes over snapshot, and reads it through reader. */
    SnapshotTransaction(LocalDatabase database, Snapshot snapshot, StoreReader reader) {
        super(reader, BlockingMode.BLOCKING);
        this.database = database;
        this.snapshot = snapshot;
        this.committedState = reader;
        this.snapshotSeqno = snapshot.getSeqno();
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    public long getSnapshotSeqno() {
        return snapshotSeqno;
    }

    /** Returns the catalog of the snapshot, without a read set entry. */
    public Catalog loadCommittedCatalog() {
        return retainedCatalog != null ? retainedCatalog : database.loadCatalog(snapshot, BlockingMode.BLOCKING);
    }

    /** Returns the catalog with the transaction's own changes, without a read set entry. */
    public Catalog loadCurrentCatalog() {
        return database.loadCatalog(ForwardingTransaction.withUnrecordedReads(this));
    }

    /** Keeps {@link #loadCommittedCatalog} usable after the release of the snapshot, which must no longer move. */
    public void retainCatalog() {
        retainedCatalog = loadCommittedCatalog();
    }

    /** Keeps the snapshot from moving. */
    public void pinSnapshot() {
        isSnapshotPinned = true;
    }

    /** While isPinned, the snapshot passes no schema change, because a running statement has definitions that it may not have used yet. */
    public void setCatalogPinned(boolean isPinned) {
        isCatalogPinned = isPinned;
    }

    public boolean isSnapshotPinned() {
        return isSnapshotPinned;
    }

    /** Moves the snapshot to the latest state if equivalentReads are unchanged in it, and it satisfies condition. Returns whether it has. */
    protected boolean tryMoveToLatest(List<Read> equivalentReads, Predicate<Snapshot> condition, BlockingMode mode) {
        Snapshot latest = database.store.acquireSnapshot();
        Snapshot unused = latest;
        try {
            if (!equivalentReads.stream().allMatch(read -> read.isUnchanged(latest, snapshotSeqno, mode))
                    || (isCatalogPinned && !Read.isCatalogUnchanged(latest, snapshotSeqno, mode))
                    || !condition.test(latest)) {
                return false;
            }
            unused = snapshot;
            snapshot = latest;
            snapshotSeqno = latest.getSeqno();
            setGrantSnapshot(null);
            return true;
        } finally {
            unused.close();
        }
    }

    public @Nullable Snapshot getGrantSnapshot() {
        return grantSnapshot;
    }

    /** Takes over state. Unless it is null, a later read whose result differs in it throws {@link StatementRestart}. */
    public void setGrantSnapshot(@Nullable Snapshot state) {
        if (grantSnapshot != null) {
            grantSnapshot.close();
        }
        grantSnapshot = state;
        ignoresCatalogAtGrant = false;
        committedState =
                state == null ? snapshot : new ComparingReader(snapshot, state, ComparingReader.Comparison.SEQNOS);
        setStateView(stateView);
    }

    public boolean ignoresCatalogAtGrant() {
        return ignoresCatalogAtGrant;
    }

    /** Exempts the catalog from the comparison with the present {@link #getGrantSnapshot}. The caller must check the definitions that later statements use. */
    public void ignoreCatalogAtGrant() {
        ignoresCatalogAtGrant = true;
        committedState = new ComparingReader(
                snapshot, requireNonNull(grantSnapshot), ComparingReader.Comparison.SEQNOS_OUTSIDE_CATALOG);
        setStateView(stateView);
    }

    /** Makes it read the committed state through view, which adds the outputs of its builds. */
    public void setStateView(UnaryOperator<StoreReader> view) {
        stateView = view;
        setState(view.apply(committedState));
    }

    /** Returns the snapshot with the outputs of its builds, but without its writes. */
    public StoreReader getStoredRows() {
        return stateView.apply(snapshot);
    }

    /** Returns the row of a table at key in the snapshot. Returns null for any other key, or if the row is no longer in memory. */
    public byte @Nullable [] findResidentRow(byte[] key) {
        try {
            VersionedValue row = isSnapshotReleased ? null : snapshot.get(key, BlockingMode.NON_BLOCKING);
            return row != null && RowChanges.of(loadCommittedCatalog()).isRowKey(key) ? row.value() : null;
        } catch (WouldBlockException | SnapshotExpiredException _) {
            return null;
        }
    }

    public void releaseSnapshot() {
        if (!isSnapshotReleased) {
            isSnapshotReleased = true;
            closeCursors(0);
            setGrantSnapshot(null);
            snapshot.close();
        }
    }

    /** Compares the stored row, from which a write of the transaction's own stems too. */
    protected void checkUnchangedAtGrant(Read.Kind kind, byte[] key) {
        if (grantSnapshot == null || (ignoresCatalogAtGrant && ComparingReader.isDefinitionKey(key))) {
            return;
        }
        boolean isStored = snapshot.get(key, getReadMode()) != null;
        if (!isStored) {
            var _ = getStoredRows().get(key, getReadMode()); // The output of a build compares its own rows.
        }
        Read.Kind storedKind = !isStored
                ? Read.Kind.ABSENT
                : kind == Read.Kind.PRESENT || kind == Read.Kind.OWN_PRESENT ? Read.Kind.PRESENT : Read.Kind.VALUE;
        if (!Read.ofKey(storedKind, key).isUnchanged(grantSnapshot, snapshotSeqno, getReadMode())) {
            throw StatementRestart.forOutdatedSnapshot();
        }
    }
}
