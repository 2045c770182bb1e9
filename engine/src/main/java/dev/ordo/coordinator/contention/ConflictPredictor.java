package dev.ordo.coordinator.contention;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.evaluation.ChangedReads;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds, before broadcast, the transactions that replay cannot save: those whose client has seen a value that has
 * changed, or that a transaction in flight is about to change. It tries the replay on the latest state plus those
 * pending writes. A wrong prediction costs a retry and never a wrong answer. Thread-safe.
 */
public final class ConflictPredictor {
    private final Store store;
    private final StateMachine stateMachine;
    private final RowIntents intents;
    private final Function<StoreReader, Catalog> catalogLoader;

    public ConflictPredictor(
            Store store, StateMachine stateMachine, RowIntents intents, Function<StoreReader, Catalog> catalogLoader) {
        this.store = store;
        this.stateMachine = stateMachine;
        this.intents = intents;
        this.catalogLoader = catalogLoader;
    }

    /** Returns the conflict that commit is bound for, or null. */
    public Outcome.@Nullable Conflict predictConflict(Message.Commit commit, CommitIntents commitIntents) {
        List<Step> steps = commit.steps();
        if (!stateMachine.isReplayEnabled()
                || steps.stream().mapToInt(step -> step.reads().size()).sum() > CommitIntents.MAX_READ_COUNT) {
            return null;
        }
        for (byte[] key : commitIntents.turnKeys()) {
            if (intents.isReservedForOtherSite(key)) {
                return new Outcome.Conflict(key, "another site has the turn on this contended row");
            }
        }
        try (Snapshot latest = store.acquireSnapshot()) {
            ExpectedState state = new ExpectedState(latest);
            ChangedReads changedReads = new ChangedReads(steps);
            boolean isAtRisk = false;
            boolean ignoresCatalog = stateMachine.getCatalogCertifier().hasOnlyUnrelatedChanges(commit);
            for (int index = 0; index < steps.size(); index++) {
                Invocation invocation = steps.get(index).invocation();
                changedReads.addReads(
                        index,
                        (read, _) -> read.isPointRead()
                                && !(ignoresCatalog && CatalogKeys.isVersionKey(read.key()))
                                && !read.isUnchanged(state, commit.snapshotSeqno(), BlockingMode.NON_BLOCKING));
                isAtRisk |= changedReads.findFirstRead(index) != null
                        && (invocation == null || invocation.resultDigest() != null);
            }
            if (!isAtRisk) {
                return null;
            }
            state.isReplaying = true;
            Outcome outcome = stateMachine
                    .getEvaluators()
                    .getEvaluator()
                    .predictReplay(commit, changedReads, state, BlockingMode.NON_BLOCKING);
            // An error may show pending values, or stem from a pending row without its index entries.
            return outcome instanceof Outcome.Conflict conflict && conflict.error() == null ? conflict : null;
        } catch (WouldBlockException _) {
            return null;
        }
    }

    /** The latest state, with the first pending write of each row that is not bound to abort itself. */
    private final class ExpectedState implements StoreReader {
        private final Snapshot latest;

        /** The tables and indexes in which the replay may have found an entry. */
        private final Set<Integer> readStorageIds = new HashSet<>();

        private boolean isReplaying;

        ExpectedState(Snapshot latest) {
            this.latest = latest;
        }

        @Override
        public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
            VersionedValue row = latest.get(key, mode);
            if (row == null) {
                return null;
            }
            VersionedValue expected = intents.predictRow(key, row);
            if (expected == null && isReplaying && hasReadIndexOf(TableWatches.getStorageId(key))) {
                throw WouldBlockException
                        .INSTANCE; // The index still has the entries of the deleted row, so no prediction is made.
            }
            recordStorage(key);
            return expected;
        }

        private void recordStorage(byte[] key) {
            if (isReplaying) {
                readStorageIds.add(TableWatches.getStorageId(key));
            }
        }

        private boolean hasReadIndexOf(int tableStorageId) {
            return catalogLoader.apply(latest).getObjects(Table.class).stream()
                    .anyMatch(table -> table.storageId() == tableStorageId
                            && table.indexes().stream()
                                    .anyMatch(index ->
                                            !table.isClustered(index) && readStorageIds.contains(index.storageId())));
        }

        @Override
        public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
            recordStorage(from);
            return latest.scan(from, to, reverse, mode);
        }
    }
}
