package dev.ordo.server;

import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.coordinator.Cluster;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.replica.ReportRouter;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Passes the requests of the engine and of recovery to the protocol thread, and times this site's submissions. */
final class SiteCluster implements Cluster, RecoveryHost {
    private static final int TIMED_SUBMISSION_COUNT = 1 << 14;

    private final int siteId;
    private final ProtocolThread protocolThread;
    private final PeerNetwork network;
    private final ReportRouter router;
    private final SiteMonitor monitor;
    private final SiteMetrics metrics;
    private final DiskSpaceMonitor diskSpace;
    private final LongConsumer divergenceHandler;
    private final Consumer<String> restartRequester;
    /** When the latest payloads were submitted, by their counter. */
    private final AtomicLongArray submissionNanos = new AtomicLongArray(TIMED_SUBMISSION_COUNT);

    private final Recorder commitNanos = new Recorder(2);
    private volatile long incarnation;

    SiteCluster(
            int siteId,
            ProtocolThread protocolThread,
            PeerNetwork network,
            ReportRouter router,
            SiteMonitor monitor,
            SiteMetrics metrics,
            DiskSpaceMonitor diskSpace,
            LongConsumer divergenceHandler,
            Consumer<String> restartRequester) {
        this.siteId = siteId;
        this.protocolThread = protocolThread;
        this.network = network;
        this.router = router;
        this.monitor = monitor;
        this.metrics = metrics;
        this.diskSpace = diskSpace;
        this.divergenceHandler = divergenceHandler;
        this.restartRequester = restartRequester;
    }

    void setIncarnation(long incarnation) {
        this.incarnation = incarnation;
    }

    @Override
    public void submit(byte[] payload) {
        long nowNanos = System.nanoTime();
        protocolThread.post(core -> submissionNanos.set(getSubmissionIndex(core.submit(payload)), nowNanos));
    }

    /** Confirms applied entries to the broadcast, and records the latency of this site's own. */
    void handlePublished(List<Entry> entries) {
        protocolThread.reportApplied(entries.getLast().seqno());
        for (Entry entry : entries) {
            if (entry.body() instanceof Payload payload
                    && payload.originSiteId() == siteId
                    && payload.incarnation() == incarnation) {
                long latencyNanos = System.nanoTime() - submissionNanos.get(getSubmissionIndex(payload.counter()));
                metrics.recordCommit(latencyNanos);
                commitNanos.recordValue(Math.max(0, latencyNanos));
            }
        }
    }

    private static int getSubmissionIndex(long counter) {
        return (int) (counter % TIMED_SUBMISSION_COUNT);
    }

    @Override
    public void endEpoch() {
        protocolThread.post(Broadcast::endSubmissionEpoch);
    }

    @Override
    public void sendToPeer(int peerId, byte[] message) {
        if (ReplicaTable.isReplicaId(peerId)) {
            router.sendReport(peerId, message);
        } else {
            network.sendMessage(peerId, PeerNetwork.ENGINE_TOPIC, message);
        }
    }

    @Override
    public List<Site> getSites() {
        return monitor.getMembers(protocolThread.getStatus()).stream()
                .map(member -> new Site(
                        member.id(),
                        member.name(),
                        member.state().getLabel(),
                        member.isSequencer(),
                        member.isStandby()))
                .toList();
    }

    @Override
    public List<Integer> listVoterIds() {
        return Cluster.listVoterIds(protocolThread.getStatus().configuration());
    }

    @Override
    public boolean isRerouting() {
        return protocolThread.getStatus().isRerouting();
    }

    @Override
    public boolean hasSaturatedLinks() {
        return protocolThread.getStatus().hasSaturatedLinks();
    }

    @Override
    public boolean hasMajority() {
        return protocolThread.getStatus().hasMajority();
    }

    @Override
    public boolean hasCaughtUp() {
        return monitor.hasCaughtUp();
    }

    @Override
    public boolean isReady() {
        return monitor.isReady();
    }

    @Override
    public boolean isIsolated() {
        return monitor.isIsolated();
    }

    @Override
    public @Nullable String findDiskShortage() {
        return diskSpace.getShortage();
    }

    @Override
    public @Nullable String findMajorityDiskShortage() {
        return diskSpace.getMajorityShortage();
    }

    @Override
    public void reportDivergence(long seqno) {
        divergenceHandler.accept(seqno);
    }

    @Override
    public BroadcastStatus getBroadcastStatus() {
        return protocolThread.getStatus();
    }

    @Override
    public long takeCommitLatencyNanos() {
        return commitNanos.getIntervalHistogram().getValueAtPercentile(50);
    }

    @Override
    public CompletableFuture<Void> protectStableEntries(long checkpointSeqno, Predicate<OrderState> mayLackEntries) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        protocolThread.post(core -> {
            core.protectStableEntries(checkpointSeqno, mayLackEntries);
            completion.complete(null);
        });
        return completion;
    }

    @Override
    public void beginStateTransfer(OrderState checkpoint) {
        protocolThread.post(core -> core.beginStateTransfer(checkpoint));
    }

    @Override
    public void proposeConfiguration(Configuration configuration) {
        protocolThread.post(core -> core.proposeConfiguration(configuration));
    }

    @Override
    public void forceConfiguration(Set<Integer> survivorSiteIds) {
        protocolThread.post(core -> core.forceConfiguration(survivorSiteIds));
    }

    @Override
    public void requestRestart(String reason) {
        restartRequester.accept(reason);
    }
}
