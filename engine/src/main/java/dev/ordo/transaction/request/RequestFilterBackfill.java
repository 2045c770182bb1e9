package dev.ordo.transaction.request;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.engine.SiteServices;
import dev.ordo.statemachine.ClusterRecord;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.RequestFilterBatch;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import org.jspecify.annotations.Nullable;

/** After an upgrade to cluster version 3, submits each {@link RequestFilterBatch} in turn. Runs on the scheduler. */
public final class RequestFilterBackfill {
    private final SiteServices site;
    private boolean isNeeded;
    private boolean isInFlight;
    private byte @Nullable [] startKey;

    public RequestFilterBackfill(SiteServices site) {
        this.site = site;
        try (Snapshot state = site.store.acquireSnapshot()) {
            isNeeded = !hasFilter(state) || RequestFilterBatch.isPending(state);
        }
    }

    private static boolean hasFilter(Snapshot state) {
        return ClusterRecord.read(state, BlockingMode.BLOCKING).getClusterVersion() >= CommitGuards.MIN_CLUSTER_VERSION;
    }

    public void tick() {
        if (!isNeeded || isInFlight || !site.lease.isCurrent()) {
            return;
        }
        try (Snapshot state = site.store.acquireSnapshot()) {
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
        Futures.whenDone(site.submitter.submit(batch.commit()), delivery -> {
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
