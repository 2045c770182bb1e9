package dev.ordo.replica;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.coordinator.Cluster;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The cluster as a replica's engine sees it: everything goes through the upstream. */
public final class ReplicaCluster implements Cluster {
    private final int replicaId;
    private final long runId = new SecureRandom().nextLong();
    private final Store store;
    private final UpstreamLink link;
    private final ReportRouter router;

    private final LongConsumer divergenceHandler;
    private final BooleanSupplier isReady;
    private final BooleanSupplier isIsolated;

    public ReplicaCluster(
            int replicaId,
            Store store,
            UpstreamLink link,
            ReportRouter router,
            LongConsumer divergenceHandler,
            BooleanSupplier isReady,
            BooleanSupplier isIsolated) {
        this.isReady = isReady;
        this.isIsolated = isIsolated;

        this.replicaId = replicaId;
        this.store = store;
        this.link = link;
        this.router = router;

        this.divergenceHandler = divergenceHandler;
    }

    /** Returns whether the order admits another run with this replica's id, and so ignores this one. */
    public boolean isOtherRunAdmitted() {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            ReplicaTable.Row row = ReplicaTable.readRow(snapshot, replicaId);
            return row.isRunning() && row.runId() != runId;
        }
    }

    /** Also takes the payloads of the replicas that follow this one, which have their header already. */
    @Override
    public void submit(byte[] payload) {
        if (ReplicaHeader.findIn(payload) != null) {
            link.forwardPayload(payload);
        } else {
            link.submitOwnPayload(new ReplicaHeader(replicaId, runId, store.getPublishedSeqno()).prependTo(payload));
        }
    }

    @Override
    public void endEpoch() {
        link.clearPendingPayloads();
    }

    @Override
    public void sendToPeer(int siteId, byte[] message) {
        router.sendReport(siteId, message);
    }

    @Override
    public List<Cluster.Site> getSites() {
        return link.getSites().sites();
    }

    /** The feed does not say who votes, so this reads the applied configuration. */
    @Override
    public List<Integer> listVoterIds() {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            OrderState state = ClusterRecord.readOrderState(snapshot);
            return state == null ? Cluster.super.listVoterIds() : Cluster.listVoterIds(state.getConfiguration());
        }
    }

    @Override
    public @Nullable String findDiskShortage() {
        return link.getSites().diskShortage();
    }

    @Override
    public boolean hasMajority() {
        return link.getUpstreamId() != 0;
    }

    @Override
    public boolean isReady() {
        return isReady.getAsBoolean();
    }

    @Override
    public boolean isIsolated() {
        return isIsolated.getAsBoolean();
    }

    @Override
    public void reportDivergence(long seqno) {
        divergenceHandler.accept(seqno);
    }
}
