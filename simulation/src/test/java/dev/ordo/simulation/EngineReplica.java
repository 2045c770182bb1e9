package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.SiteAgreement;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The production {@link Engine} in one run of a site, on an in-memory store. */
final class EngineReplica implements Application.Replica, Cluster, Scheduler {
    /** A store that nobody writes. */
    record StoreCheckpoint(MemoryStore store) implements Application.Checkpoint {
        private static final String PASSWORD_VERIFIER = ScramVerifier.create(
                        "password", new byte[ScramVerifier.SALT_BYTES])
                .format();

        static StoreCheckpoint createFounding(Configuration configuration) {
            MemoryStore store = new MemoryStore();
            Engine.createFoundingState(store, configuration, PASSWORD_VERIFIER);
            return new StoreCheckpoint(store);
        }

        @Override
        public OrderState getOrderState() {
            try (Snapshot snapshot = store.acquireSnapshot()) {
                return Engine.readOrderState(snapshot);
            }
        }
    }

    private static final long WALL_CLOCK_START_MICROS = 1_800_000_000_000_000L;

    final Engine engine;

    private final SimulatedCluster cluster;
    private final SiteProcess process;
    private final Consumer<DecodedEntry> applyListener;
    final MemoryStore store;
    private final long wallClockSkewMicros;
    private final ArrayDeque<DecodedEntry> optimisticEntries = new ArrayDeque<>();

    EngineReplica(
            SimulatedCluster cluster,
            SiteProcess process,
            Consumer<DecodedEntry> applyListener,
            EngineConfig config,
            StoreCheckpoint checkpoint) {
        this.cluster = cluster;
        this.process = process;
        this.applyListener = applyListener;
        this.store = checkpoint.store().copyAt(checkpoint.store().getPublishedSeqno());
        SiteAgreement.configureHints(store, process.site.id);
        this.wallClockSkewMicros = cluster.loop.random.nextLong(-60 * SECOND, 60 * SECOND) / 1000;
        this.engine = new Engine(config, store, this, this, cluster.loop.random.split(), List.of());
        engine.start();
    }

    @Override
    public void deliverOptimistic(Entry entry) {
        optimisticEntries.addLast(engine.decodeEntry(entry));
    }

    @Override
    public void discardLast() {
        engine.discardEntry(optimisticEntries.removeLast());
    }

    @Override
    public void applyNext() {
        DecodedEntry entry = optimisticEntries.removeFirst();
        engine.applyEntry(entry);
        applyListener.accept(entry);
    }

    @Override
    public void publish() {
        engine.publish(0);
    }

    @Override
    public Application.Checkpoint createCheckpoint() {
        return new StoreCheckpoint(store.copyAt(store.getPublishedSeqno()));
    }

    @Override
    public void submit(byte[] payload) {
        cluster.submit(process, payload);
    }

    @Override
    public void endEpoch() {
        process.broadcast.endSubmissionEpoch();
    }

    @Override
    public void sendToPeer(int siteId, byte[] message) {
        if (ReplicaTable.isReplicaId(siteId)) {
            ((SqlApplication) cluster.application).replicas.routeReport(process.site.id, siteId, message);
            return;
        }
        cluster.network.transmit(process.site.id, siteId, Channel.CONTROL, message, () -> {
            SiteProcess peer = cluster.findProcess(siteId);
            if (peer != null && peer.replica instanceof EngineReplica replica) {
                replica.engine.handlePeerMessage(process.site.id, message);
            }
        });
    }

    @Override
    public List<Site> getSites() {
        BroadcastStatus status = process.getStatus();
        return status.configuration().sites().stream()
                .map(site -> new Site(site.id(), site.descriptor(), "active", site.id() == status.sequencerSiteId()))
                .toList();
    }

    @Override
    public boolean isRerouting() {
        return process.getStatus().isRerouting();
    }

    @Override
    public boolean hasSaturatedLinks() {
        return process.getStatus().hasSaturatedLinks();
    }

    @Override
    public boolean hasMajority() {
        return process.getStatus().hasMajority();
    }

    @Override
    public void reportDivergence(long seqno) {
        throw new AssertionError("StateAgreement: siteId=%d, seqno=%d".formatted(process.site.id, seqno));
    }

    @Override
    public long getNanoTime() {
        return process.getClockNanos();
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
        return WALL_CLOCK_START_MICROS + wallClockSkewMicros + cluster.loop.getNowNanos() / 1000;
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        process.schedule(delayNanos, task);
    }
}
