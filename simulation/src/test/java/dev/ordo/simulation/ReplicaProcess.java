package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.storage.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One run of a non-voting replica: the production {@link Engine}, behind a model of its link to a changing upstream. */
final class ReplicaProcess implements SqlServer, Cluster, Scheduler {
    private static final long POLL_INTERVAL_NANOS = 5 * MILLISECOND;

    final MemoryStore store;
    private final SimulatedCluster cluster;
    private final SqlApplication application;
    private final EventLoop loop;
    private final int id;
    private final long runId;
    private final Engine engine;
    private final List<byte[]> pendingPayloads = new ArrayList<>();
    private SiteProcess upstream;
    private long linkDelayNanos;
    private long healthyNanos;
    private boolean isAlive = true;

    ReplicaProcess(SimulatedCluster cluster, SqlApplication application, EngineConfig config, MemoryStore store) {
        this.cluster = cluster;
        this.application = application;
        this.loop = cluster.loop;
        this.id = config.siteId();
        this.runId = loop.random.nextLong();
        this.store = store;
        this.engine = new Engine(config, store, this, this, loop.random.split(), List.of());
        engine.start();
        schedule(0, this::pollUpstream);
    }

    void kill() {
        isAlive = false;
    }

    /** Returns 0 if it has no upstream. */
    int getUpstreamId() {
        return hasMajority() ? upstream.site.id : 0;
    }

    private void pollUpstream() {
        schedule(POLL_INTERVAL_NANOS, this::pollUpstream);
        if (!hasMajority() || loop.drawChance(0.005)) {
            changeUpstream();
        }
        if (upstream != null && isCurrent(upstream)) {
            healthyNanos = loop.getNowNanos();
            long seqno = new OfSite(upstream).getEngine().getAppliedSeqno();
            schedule(linkDelayNanos, () -> applyThrough(seqno));
        }
    }

    private void changeUpstream() {
        List<SiteProcess> candidates =
                cluster.getProcesses().stream().filter(this::isCurrent).toList();
        if (!candidates.isEmpty()) {
            upstream = candidates.get(loop.random.nextInt(candidates.size()));
            linkDelayNanos = loop.drawDuration(MILLISECOND / 10, 50 * MILLISECOND);
            pendingPayloads.forEach(this::sendPayload);
        }
    }

    private boolean isCurrent(SiteProcess site) {
        return site.isAlive()
                && site.getPauseEndNanos() <= loop.getNowNanos()
                && site.replica instanceof EngineReplica replica
                && replica.engine.isCurrent()
                && replica.hasMajority();
    }

    private void applyThrough(long lastSeqno) {
        for (long seqno = store.getPublishedSeqno() + 1; seqno <= lastSeqno; seqno++) {
            DecodedEntry entry = engine.decodeEntry(application.entriesBySeqno.get(seqno));
            engine.applyEntry(entry);
            application.checker.recordApplied(id, entry);
            if (entry.getEntry().body() instanceof Payload payload) {
                pendingPayloads.removeIf(pending -> Arrays.equals(pending, payload.data()));
            }
        }
        engine.publish(0);
    }

    private void sendPayload(byte[] payload) {
        SiteProcess site = upstream;
        if (site != null) {
            site.schedule(linkDelayNanos, () -> cluster.submit(site, payload));
        }
    }

    @Override
    public void submit(byte[] batch) {
        pendingPayloads.add(new ReplicaHeader(id, runId, store.getPublishedSeqno()).prependTo(batch));
        sendPayload(pendingPayloads.getLast());
    }

    @Override
    public void endEpoch() {
        pendingPayloads.clear();
    }

    @Override
    public void sendToPeer(int peerId, byte[] message) {
        application.replicas.routeReport(id, peerId, message);
    }

    @Override
    public List<Cluster.Site> getSites() {
        return upstream == null ? List.of() : ((EngineReplica) upstream.replica).getSites();
    }

    @Override
    public boolean hasMajority() {
        return upstream != null && loop.getNowNanos() - healthyNanos < BroadcastSettings.DEFAULT.failureTimeoutNanos();
    }

    @Override
    public void reportDivergence(long seqno) {
        throw new AssertionError("StateAgreement: replicaId=%d, seqno=%d".formatted(id, seqno));
    }

    @Override
    public long getNanoTime() {
        return loop.getNowNanos();
    }

    /** The only thread cannot wait, so the client repeats its statement instead. */
    @Override
    public void runInBackground(Runnable task, Executor executor) {
        schedule(task, 0);
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the statement would wait for the order");
    }

    @Override
    public long getWallClockMicros() {
        return loop.getNowNanos() / 1000;
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        schedule(delayNanos, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        loop.schedule(delayNanos, () -> {
            if (isAlive) {
                action.run();
            }
        });
    }

    @Override
    public int getId() {
        return id;
    }

    @Override
    public Engine getEngine() {
        return engine;
    }

    @Override
    public boolean isAlive() {
        return isAlive;
    }

    @Override
    public long getPauseEndNanos() {
        return 0;
    }
}
