package dev.ordo.transaction.request;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.request.RequestFilterBatch;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import org.jspecify.annotations.Nullable;

/** After an upgrade to cluster version 3, submits each {@link RequestFilterBatch} in turn. Runs on the scheduler. */
public final class RequestFilterBackfill {
    private final Store store;
    private final LeaseKeeper lease;
    private final Submitter submitter;
    private boolean isNeeded;
    private boolean isInFlight;
    private byte @Nullable [] startKey;

    public RequestFilterBackfill(Store store, LeaseKeeper lease, Submitter submitter) {
        this.store = store;
        this.lease = lease;
        this.submitter = submitter;
        try (Snapshot state = store.acquireSnapshot()) {
            isNeeded = !hasFilter(state) || RequestFilterBatch.isPending(state);
        }
    }

    private static boolean hasFilter(Snapshot state) {
        return ClusterRecord.read(state, BlockingMode.BLOCKING).getClusterVersion() >= ClusterVersion.COMMIT_GUARDS;
    }

    public void tick() {
        if (!isNeeded || isInFlight || !lease.isCurrent()) {
            return;
        }
        try (Snapshot state = store.acquireSnapshot()) {
            if (hasFilter(state)) {
                submitBatch(RequestFilterBatch.create(state, startKey));
            }
        }
    }

    private void submitBatch(RequestFilterBatch batch) {
        if (batch.commit() == null) {
            completeBatch(batch);
            return;
        }
        isInFlight = true;
        Futures.whenDone(submitter.submit(batch.commit()), delivery -> {
            isInFlight = false;
            if (delivery instanceof Submitter.Applied applied
                    && applied.outcome().isCommitted()) {
                completeBatch(batch);
            }
        });
    }

    private void completeBatch(RequestFilterBatch batch) {
        startKey = batch.nextKey();
        isNeeded = startKey != null;
    }
}
