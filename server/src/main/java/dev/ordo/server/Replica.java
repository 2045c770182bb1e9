package dev.ordo.server;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import dev.ordo.archive.ArchiveStatus;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.log.StateFile;
import dev.ordo.pgwire.PgServer;
import dev.ordo.recovery.PasswordReset;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.recovery.evidence.MembershipRecorder;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.recovery.startup.StoreWithLog;
import dev.ordo.recovery.transfer.ReplicaTransfer;
import dev.ordo.recovery.verification.ReplicaVerifier;
import dev.ordo.recovery.verification.VerificationStatus;
import dev.ordo.replica.AppliedLog;
import dev.ordo.replica.Feed;
import dev.ordo.replica.Follower;
import dev.ordo.replica.ReplicaCluster;
import dev.ordo.replica.ReportRouter;
import dev.ordo.replica.UpstreamLink;
import dev.ordo.replica.Upstreams;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteMeasurements;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.transport.BulkChannel;
import dev.ordo.transport.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of a replica and their wiring: a site's engine and store, fed by a {@link Follower}. */
final class Replica implements Node, Follower.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final int HEAP_BYTES_PER_LOG_BYTE = 64;

    private final SiteAddress address;
    private final RocksStore store;
    private final Transport transport;
    private final KeyRevocation revocation;
    private final UpstreamLink link;
    private final ReplicaTransfer transfer;
    private final ReplicaCluster cluster;
    private final Engine engine;
    private final ReplicaVerifier verifier;
    private final ProtectionMonitor protection;
    private final ApplyPipeline pipeline;
    private final PgServer clientListener;
    private final ReadinessGate readiness = new ReadinessGate();
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);
    private volatile boolean hasStoreFailed;
    private volatile boolean isDraining;

    /** Whether an earlier run has left unflushed commits, and this one has not been current since. */
    private volatile boolean lacksEarlierCommits;

    /** Starts the replica. The parameters are those of a {@link Site}. */
    Replica(
            SiteConfiguration configuration,
            DataDirectory directory,
            PendingMarker pendingMarker,
            SiteMetrics metrics,
            SiteThreads threads,
            Consumer<String> restartRequester,
            Closer closer)
            throws IOException {
        address = configuration.getLocalSite();
        Duration failureTimeout = configuration.get(Setting.FAILURE_TIMEOUT);
        store = new StoreWithLog(directory.getPath()).openStore(configuration);
        lacksEarlierCommits = !Files.notExists(directory.getUnflushedMarker());
        closer.register(() -> {
            if (lacksEarlierCommits) {
                store.close();
            } else {
                closeStore(store, directory.getUnflushedMarker());
            }
        });
        Files.write(directory.getUnflushedMarker(), new byte[0]);
        StateFile.syncPath(directory.getPath());
        OrderState state = StoredOrderState.findPublishedState(store);
        if (state != null) {
            MembersFile.recordMembers(configuration, state.getConfiguration());
        }

        EventLoopGroup laneLoops =
                new MultiThreadIoEventLoopGroup(1, threads.createFactory("lanes"), NioIoHandler.newFactory());
        closer.register(
                () -> laneLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
        transport = closer.register(new Transport(
                address.id(),
                configuration.getPeerListenAddress(),
                configuration.loadPeerSecurity(),
                laneLoops.next(),
                (_, _, _) -> {}));
        link = new UpstreamLink(configuration.get(Setting.REPLICA_UPSTREAM), failureTimeout);
        Configuration members = state == null ? MembersFile.readMembers(configuration) : state.getConfiguration();
        revocation = new KeyRevocation(directory.getPath(), true, store, transport, threads);
        closer.register(revocation::close);
        revocation.setMembers(members);
        Upstreams upstreams = new Upstreams(configuration, transport, link, members);
        transfer = new ReplicaTransfer(
                configuration,
                upstreams,
                upstreams::getDonorIds,
                () -> StoredOrderState.findPublishedState(store),
                pendingMarker,
                restartRequester);
        closer.register(transfer::close);

        ReportRouter router = new ReportRouter(address.id(), this::handleReport, (_, frame) -> link.sendFrame(frame));
        cluster = new ReplicaCluster(
                address.id(),
                store,
                link,
                router,
                seqno -> transfer.discardStore("the state digest at seqno=%d differs from the sites'".formatted(seqno)),
                readiness::isOpen,
                readiness::isIsolated);
        SystemScheduler scheduler = new SystemScheduler("engine-timer", threads);
        closer.register(scheduler::close);
        engine = new Engine(
                Site.createEngineConfig(configuration, directory),
                store,
                cluster,
                scheduler,
                new SecureRandom(),
                AdminFunction.defineRefusingFunctions());
        verifier = new ReplicaVerifier(configuration, store, engine, transfer, restartRequester);
        closer.register(verifier::close);
        AppliedLog appliedLog = AppliedLog.createInMemory(
                store.getPublishedSeqno(), configuration.getHeapBytes() / HEAP_BYTES_PER_LOG_BYTE);
        pipeline = new ApplyPipeline(
                engine,
                store,
                new DurablePrefix(store, Long.MAX_VALUE),
                new EntrySkip(directory.getPath(), 0, List.of(), List::of),
                appliedLog::appendEntries,
                (reason, _) -> transfer.start(reason),
                () -> Long.MAX_VALUE, // The upstream sends only what it has applied.
                configuration.getCpuCount(),
                threads);
        closer.register(pipeline::close);

        Feed feed = new Feed(engine, store, cluster, appliedLog, router, BulkChannel::close, failureTimeout);
        closer.register(feed::close);
        transport.setReplicaHandler(feed);
        transport.start();
        if (state == null) {
            transfer.start("the replica has no rows");
        } else {
            MembershipRecorder recorder = closer.register(new MembershipRecorder(
                    next -> MembersFile.recordMembers(configuration, next), threads.createFactory("members")));
            Follower follower = new Follower(
                    address.id(),
                    state,
                    upstreams,
                    link,
                    router,
                    store,
                    entries -> deliverEntries(recorder, entries),
                    this,
                    failureTimeout,
                    threads.createCommitPathFactory("follower"));
            closer.register(follower::close);
            follower.startThreads();
        }
        engine.start();
        revocation.start(engine::isCurrent);
        ClientSessionFactory sessions = new ClientSessionFactory(engine, metrics.getClientOutcomes());
        try {
            clientListener = PgServer.start(
                    Site.createClientListenerConfig(configuration),
                    sessions,
                    () -> getState() == SiteState.CATCHING_UP);
            closer.register(clientListener::close);
        } finally {
            closer.register(engine::close);
        }
        SystemScheduler monitor = new SystemScheduler("monitor", threads);
        closer.register(monitor::close);
        sampleMetrics(metrics, monitor);
        closer.register(
                new ReadinessMonitor(configuration, readiness, this::sampleReadiness, clientListener, threads)::close);
        protection = new ProtectionMonitor(configuration, store, this, metrics, threads);
        closer.register(protection::close);
        protection.start();
        closer.register(new DefinitionPreloader(engine, threads)::close);
        closer.register(PasswordReset.startPolling(configuration, engine, threads.createFactory("password-reset")));
    }

    private void deliverEntries(MembershipRecorder recorder, List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry.body() instanceof Configuration members) {
                recorder.recordMembership(members);
            }
            revocation.receiveEntry(entry);
            pipeline.deliverOptimistic(entry);
            pipeline.deliverUniform(entry.seqno());
        }
        pipeline.flush();
    }

    private void handleReport(int sourceId, byte[] message) {
        engine.handlePeerMessage(sourceId, message);
    }

    private ReadinessGate.Sample sampleReadiness() {
        List<Integer> activeIds = cluster.getSites().stream()
                .filter(site -> site.state().equals(SiteState.ACTIVE.getLabel()))
                .map(Cluster.Site::id)
                .toList();
        // The search for another upstream ends within the lease, if any site can be reached.
        boolean hasLease = engine.isCurrent();
        if (hasLease) {
            lacksEarlierCommits = false;
        }
        return new ReadinessGate.Sample(
                hasLease,
                hasLease || cluster.hasMajority(),
                false,
                store.getWriteFailure().isPresent(),
                cluster.hasMajority() && cluster.isTrueForMajority(activeIds::contains),
                0,
                0);
    }

    private void sampleMetrics(SiteMetrics metrics, SystemScheduler monitor) {
        metrics.setSample(new SiteMeasurements(
                null,
                engine.getStatistics(),
                clientListener.getStatistics(),
                store.getStatistics(),
                transport.getCounters(),
                0));
        if (getState() == SiteState.CATCHING_UP && cluster.isOtherRunAdmitted() && warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "Waiting for the end of another run of replica {}. If this repeats, two processes use that id",
                    address.id());
        }
        monitor.schedule(() -> sampleMetrics(metrics, monitor), TimeUnit.SECONDS.toNanos(1));
    }

    @Override
    public void handleMissingEntries(String reason) {
        transfer.start(reason);
    }

    @Override
    public void handleForkedOrder(String reason) {
        transfer.quarantineStore(reason);
    }

    private SiteState getState() {
        if (isDraining) {
            return SiteState.DRAINING;
        } else if (hasStoreFailed || store.getWriteFailure().isPresent()) {
            return SiteState.DISK_FAILED;
        } else if (transfer.isRunning()) {
            return SiteState.STATE_TRANSFER;
        } else if (engine.isReady() && !readiness.isLeaseUnsteady()) {
            return SiteState.ACTIVE;
        }
        return cluster.hasMajority() ? SiteState.CATCHING_UP : SiteState.CUT_OFF;
    }

    /** Lists the replica alone, with its upstream as the relay. */
    @Override
    public SiteStatus getStatus() {
        EngineStatistics statistics = engine.getStatistics();
        SiteState state = getState();
        int sequencerId = cluster.getSites().stream()
                .filter(Cluster.Site::isSequencer)
                .mapToInt(Cluster.Site::id)
                .findAny()
                .orElse(0);
        SiteStatus.Member member = new SiteStatus.Member(
                address.id(),
                address.name(),
                HostAndPort.fromParts(address.host(), address.clientPort()).toString(),
                state,
                false,
                false,
                false,
                null,
                statistics.appliedSeqno(),
                0,
                0,
                link.getUpstreamId(),
                null);
        return new SiteStatus(
                address.id(),
                address.name(),
                state,
                readiness.isOpen() && !isDraining && !hasStoreFailed && !transfer.isRunning(),
                false,
                sequencerId,
                0,
                statistics.appliedSeqno(),
                store.getFlushedSeqno(),
                statistics.inFlightCount(),
                List.of(member),
                List.of(),
                protection.getWarnings());
    }

    @Override
    public @Nullable ArchiveStatus getArchiveStatus() {
        return null;
    }

    @Override
    public VerificationStatus getVerificationStatus() {
        return verifier.getStatus();
    }

    @Override
    public List<HotRow> getHotRows() {
        return engine.getHotRows(Site.HOT_ROW_COUNT);
    }

    @Override
    public @Nullable String findStall(Duration timeout) {
        return clientListener.getHeartbeatAge().compareTo(timeout) > 0
                ? "a client event loop is stuck"
                : pipeline.findStall(timeout);
    }

    @Override
    public Transport getTransport() {
        return transport;
    }

    @Override
    public PgServer getClientListener() {
        return clientListener;
    }

    @Override
    public void markStoreFailed(String reason) {
        hasStoreFailed = true;
    }

    @Override
    public void drain(Duration timeout) {
        isDraining = true;
        clientListener.drain(timeout);
        if (engine.isCurrent()) {
            lacksEarlierCommits = false;
            engine.endReplicaRun().join();
        }
    }

    /** Keeps unflushedMarker if the final flush fails. */
    static void closeStore(RocksStore store, Path unflushedMarker) throws IOException {
        store.close();
        if (store.getFlushedSeqno() >= store.getPublishedSeqno()) {
            Files.deleteIfExists(unflushedMarker);
        }
    }

    @Override
    public List<String> listOutdatedIndexNames() {
        return engine.listOutdatedIndexNames();
    }
}
