package dev.ordo.server;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.archive.ArchiveStatus;
import dev.ordo.archive.Archiver;
import dev.ordo.archive.DroppedEntries;
import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.pgwire.PgServer;
import dev.ordo.pgwire.PgServerConfig;
import dev.ordo.recovery.Recovery;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.recovery.startup.QuarantinedLog;
import dev.ordo.recovery.startup.SiteDisk;
import dev.ordo.recovery.verification.VerificationStatus;
import dev.ordo.replica.AppliedLog;
import dev.ordo.replica.Feed;
import dev.ordo.replica.ReportRouter;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteMeasurements;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of a site and their wiring, from opening the data directory's files to closing them. */
final class Site implements Node, SiteMonitor.Source {
    private static final Logger LOGGER = LoggerFactory.getLogger(Site.class);

    static final int HOT_ROW_COUNT = 10;

    private static final Duration SKIP_VOTE_INTERVAL = Duration.ofMillis(500);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    /** Lets the detach messages commit, and the commits before them get this site's progress reports. */
    private static final Duration DETACH_DELAY = Duration.ofMillis(500);

    @VisibleForTesting
    final RocksStore store;

    private final ProtocolThread protocolThread;
    private final DurableLogStore logStore;
    private final PeerNetwork network;
    private final SiteMonitor monitor;
    private final DiskSpaceMonitor diskSpace;
    private final TimedLogRetention timedRetention = new TimedLogRetention();
    private final Optional<Archiver> archiver;
    private final SiteCluster cluster;
    private final Recovery recovery;
    private final Engine engine;

    @VisibleForTesting
    final ApplyPipeline pipeline;

    private final PgServer clientListener;
    private volatile @Nullable String storeFailure;

    @VisibleForTesting
    volatile boolean areTieBreakersEnabled;

    /**
     * Starts the site.
     *
     * @param closer receives every started component, also if a later one fails; closing it stops the site
     * @param restartRequester is told why the site must be stopped and started again
     */
    Site(
            SiteConfiguration configuration,
            DataDirectory directory,
            PendingMarker pendingMarker,
            LibraryPreloader preloader,
            SiteMetrics metrics,
            SiteThreads threads,
            Consumer<String> restartRequester,
            Closer closer)
            throws IOException {
        EntrySkip skip = new EntrySkip(
                directory.getPath(),
                configuration.get(Setting.SKIP_SEQNO),
                configuration.get(Setting.SKIP_ABSENT_SITES),
                () -> listPeerIds(configuration.getSiteId()));
        File dataDirectory = directory.getPath().toFile();
        SiteDisk disk = new SiteDisk(
                configuration,
                directory,
                skip.appliedEntry,
                DiskSpaceMonitor.isCritical(dataDirectory.getUsableSpace(), dataDirectory.getTotalSpace()),
                threads.createFactory("log-watermark"),
                closer);
        store = disk.store;
        preloader.awaitOtherLibraries();
        protocolThread = new ProtocolThread(threads);
        closer.register(protocolThread::close);
        network = new PeerNetwork(configuration, protocolThread, store, threads);
        closer.register(network::close);
        diskSpace = new DiskSpaceMonitor(configuration.getSiteId());
        logStore = new DurableLogStore(
                disk.log,
                directory.getVoteFile(),
                disk.watermark,
                disk.volatileWatermark,
                new DroppedEntries(directory.getPath(), configuration.getClusterId(), disk.log, disk.recoveredLog),
                new QuarantinedLog(new StoreDirectories(directory.getPath())),
                configuration.getMinLogRetentionBytes(),
                this::getExtraLogBytes,
                diskSpace,
                this::getRemovableSeqno,
                () -> Optional.ofNullable(storeFailure).or(store::getWriteFailure),
                protocolThread::postDiskEvent,
                metrics::recordLogSync,
                threads);
        closer.register(logStore::close);
        ProtectionMonitor protection = new ProtectionMonitor(configuration, store, this, metrics, threads);
        ReadinessGate readiness = new ReadinessGate();
        monitor = new SiteMonitor(configuration, this, metrics, network, protection, readiness, diskSpace, threads);
        ReportRouter router = new ReportRouter(configuration.getSiteId(), this::handleReport, this::forwardReport);
        network.setTopicHandler(PeerNetwork.REPLICA_TOPIC, router::handleSiteFrame);
        cluster = new SiteCluster(
                configuration.getSiteId(),
                protocolThread,
                network,
                router,
                monitor,
                metrics,
                diskSpace,
                this::handleDivergence,
                restartRequester);
        recovery = new Recovery(configuration, store, network.getTransport(), cluster, pendingMarker);
        recovery.recoverViews(disk.log);
        SystemScheduler scheduler = new SystemScheduler("engine-timer", threads);
        engine = new Engine(
                createEngineConfig(configuration, directory),
                store,
                cluster,
                new EngineScheduler(scheduler, protocolThread),
                new SecureRandom(),
                recovery.getAdminFunctions());
        DurablePrefix durablePrefix = new DurablePrefix(store, store.getPublishedSeqno());
        AppliedLog appliedLog = AppliedLog.createOnDisk(
                store.getPublishedSeqno(),
                durablePrefix::getSeqno,
                skip.withholdVotedEntries(logStore::readAvailableEntries));
        archiver = configuration
                .get(Setting.ARCHIVE_DIRECTORY)
                .map(archive -> closer.register(new Archiver(
                        configuration.getFile().resolveSibling(archive),
                        directory.getPath(),
                        configuration.getClusterId(),
                        configuration.getSiteId(),
                        appliedLog,
                        disk.log::getFirstSeqno,
                        Optional.ofNullable(StoredOrderState.findPublishedState(store))
                                .map(OrderState::getView)
                                .orElse(0L),
                        threads.createFactory("archive"))));
        Feed feed = new Feed(
                engine,
                store,
                cluster,
                appliedLog,
                router,
                recovery.getDonor(),
                configuration.get(Setting.FAILURE_TIMEOUT));
        closer.register(feed::close);
        network.getTransport().setReplicaHandler(feed);

        pipeline = new ApplyPipeline(
                engine,
                store,
                durablePrefix,
                skip,
                entries -> {
                    disk.recordApplied(
                            entries,
                            engine.getClusterVersion(),
                            protocolThread.getStatus().participation() == BroadcastStatus.Participation.ACTIVE,
                            durablePrefix::getSeqno);
                    enableTieBreakers();
                    recovery.recordApplied(entries);
                    cluster.handlePublished(entries);
                    appliedLog.appendEntries(entries);
                },
                recovery::requireStateTransfer,
                this::findHighestAppliedSeqno,
                configuration.getCpuCount(),
                threads);
        closer.register(scheduler::close);
        closer.register(pipeline::close);
        closer.register(protocolThread::stopBroadcast);

        Broadcast broadcast = new Broadcast(
                configuration.getSiteId(),
                createBroadcastSettings(configuration),
                disk.plan.vote(),
                disk.recoveredLog,
                network,
                logStore,
                pipeline,
                System::nanoTime,
                new SplittableRandom(new SecureRandom().nextLong()));
        configuration
                .get(Setting.TAKEOVER_TIMEOUT)
                .ifPresent(timeout -> broadcast.setTakeoverTimeout(timeout.toNanos()));
        disk.recordStart(broadcast.getIncarnation());
        cluster.setIncarnation(broadcast.getIncarnation());
        skip.appliedEntry.setIncarnation(broadcast.getIncarnation());
        recovery.start(engine);
        protocolThread.start(broadcast, () -> {
            logStore.flush();
            pipeline.flush();
            network.getTransport().flush();
        });
        enableTieBreakers();
        logStore.start();
        closer.register(new DiskSpaceTasks(
                configuration,
                diskSpace,
                timedRetention,
                dataDirectory,
                disk.log,
                store,
                network,
                protocolThread::getStatus,
                threads)::close);
        network.setTopicHandler(PeerNetwork.ENGINE_TOPIC, engine::handlePeerMessage);
        network.setTopicHandler(PeerNetwork.SKIP_TOPIC, skip::handleVote);
        network.start(engine::isCurrent);
        sendSkipVotes(skip, scheduler);
        engine.start();
        ClientSessionFactory sessions = new ClientSessionFactory(engine, metrics.getClientOutcomes());
        try {
            clientListener = PgServer.start(createClientListenerConfig(configuration), sessions, this::isCatchingUp);
            closer.register(clientListener::close);
        } finally {
            closer.register(engine::close);
            closer.register(recovery::close);
        }
        closer.register(monitor::close);
        monitor.start();
        closer.register(new ReadinessMonitor(
                configuration, readiness, monitor::sampleReadiness, clientListener, threads)::close);
        closer.register(protection::close);
        protection.start();
        closer.register(new DefinitionPreloader(engine, threads)::close);
    }

    static EngineConfig createEngineConfig(SiteConfiguration configuration, DataDirectory directory) {
        return new EngineConfig(
                configuration.getSiteId(),
                configuration.get(Setting.BATCH_INTERVAL).toNanos(),
                configuration.get(Setting.EARLY_ABORT),
                configuration.get(Setting.REPLAY_ORACLE),
                configuration.get(Setting.INITIAL_WINDOW),
                configuration.get(Setting.READ_HOLD_DELAY).toNanos(),
                Timeouts.deriveFrom(configuration.get(Setting.FAILURE_TIMEOUT).toNanos()),
                DiskSpillSpace.create(directory.getPath()),
                configuration.get(Setting.TINY_THRESHOLDS));
    }

    private static BroadcastSettings createBroadcastSettings(SiteConfiguration configuration) {
        BroadcastSettings defaults = BroadcastSettings.DEFAULT;
        return new BroadcastSettings(
                configuration.get(Setting.FAILURE_TIMEOUT).toNanos(),
                configuration.get(Setting.DISK_TIMEOUT).toNanos(),
                configuration.get(Setting.ACK_INTERVAL).toNanos(),
                configuration.get(Setting.RELAY_PAYLOADS),
                Math.min(defaults.maxInFlightBytes(), Math.max(8 << 20, configuration.getHeapBytes() / 64)),
                Math.min(defaults.maxUnappliedBytes(), configuration.getHeapBytes() / 32),
                configuration.get(Setting.ORDERING));
    }

    static PgServerConfig createClientListenerConfig(SiteConfiguration configuration) throws IOException {
        return new PgServerConfig(
                configuration.getClientListenAddress(),
                configuration.getSecurityFiles().createServerContext(),
                configuration.get(Setting.CLIENT_MAX_CONNECTIONS),
                PgServerConfig.DEFAULT_MAX_MESSAGE_BYTES,
                configuration.get(Setting.CLIENT_IO_THREADS).orElse(Math.max(1, configuration.getCpuCount() / 2)),
                configuration.get(Setting.CLIENT_IO_THREADS).orElse(Math.max(1, configuration.getCpuCount() * 3 / 4)),
                PgServerConfig.DEFAULT_WORKER_THREAD_COUNT,
                PgServerConfig.DEFAULT_AUTHENTICATION_TIMEOUT,
                PgServerConfig.DEFAULT_UPLOAD_TIMEOUT,
                configuration.getSecurityFiles().readMonitorPassword().getBytes(StandardCharsets.UTF_8),
                configuration.get(Setting.CLIENT_ACCESS_RULES));
    }

    /** An empty store has the version of a new cluster, whichever cluster the site joins. */
    private void enableTieBreakers() {
        if (!areTieBreakersEnabled
                && engine.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS
                && store.getPublishedSeqno() > 0) {
            areTieBreakersEnabled = true;
            protocolThread.post(Broadcast::enableTieBreakers);
        }
    }

    private long findHighestAppliedSeqno() {
        return protocolThread.getStatus().peers().stream()
                .mapToLong(BroadcastStatus.PeerStatus::appliedSeqno)
                .max()
                .orElse(0);
    }

    private List<Integer> listPeerIds(int siteId) {
        return protocolThread.getStatus().configuration().sites().stream()
                .map(site -> site.id())
                .filter(id -> id != siteId)
                .toList();
    }

    private void sendSkipVotes(EntrySkip skip, SystemScheduler scheduler) {
        skip.sendVote((peerId, vote) -> network.sendMessage(peerId, PeerNetwork.SKIP_TOPIC, vote));
        scheduler.schedule(() -> sendSkipVotes(skip, scheduler), SKIP_VOTE_INTERVAL.toNanos());
    }

    private void handleReport(int sourceId, byte[] message) {
        engine.handlePeerMessage(sourceId, message);
    }

    private void forwardReport(int destinationId, byte[] frame) {
        int siteId = ReplicaTable.isReplicaId(destinationId) ? engine.getReplicaSiteId(destinationId) : destinationId;
        if (siteId != 0) {
            network.sendMessage(siteId, PeerNetwork.REPLICA_TOPIC, frame);
        }
    }

    private boolean isCatchingUp() {
        BroadcastStatus status = protocolThread.getStatus();
        return !engine.isReady()
                && !diskSpace.hasLocalShortage()
                && status.hasMajority()
                && status.sequencerSiteId() != 0;
    }

    private long getExtraLogBytes() {
        return Math.max(recovery.getExtraLogBytes(), timedRetention.getExtraBytes());
    }

    private long getRemovableSeqno() {
        return Math.min(store.getFlushedSeqno(), protocolThread.getStatus().appliedSeqno());
    }

    private void handleDivergence(long seqno) {
        recovery.handleDigestMismatch(seqno);
    }

    @Override
    public BroadcastStatus getBroadcastStatus() {
        return protocolThread.getStatus();
    }

    @Override
    public @Nullable String describeCondition() {

        return logStore.getWriteFailure()
                .or(() -> Optional.ofNullable(recovery.describeCondition()))
                .or(() -> Optional.ofNullable(diskSpace.getShortage()))
                .orElse(
                        protocolThread.getStatus().isDiskStalled()
                                ? "a log write exceeds broadcast.disk_timeout"
                                : null);
    }

    @Override
    public List<HotRow> getHotRows() {
        return engine.getHotRows(HOT_ROW_COUNT);
    }

    @Override
    public @Nullable ArchiveStatus getArchiveStatus() {
        return archiver.map(Archiver::getStatus).orElse(null);
    }

    @Override
    public VerificationStatus getVerificationStatus() {
        return recovery.getVerificationStatus();
    }

    @Override
    public SiteMeasurements collectMeasurements() {
        return new SiteMeasurements(
                protocolThread.getStatus(),
                engine.getStatistics(),
                clientListener.getStatistics(),
                store.getStatistics(),
                network.getTransport().getCounters(),
                logStore.getSizeBytes());
    }

    @Override
    public Transport getTransport() {
        return network.getTransport();
    }

    @Override
    public PgServer getClientListener() {
        return clientListener;
    }

    @Override
    public void markStoreFailed(String reason) {
        storeFailure = reason;
    }

    @Override
    public SiteStatus getStatus() {
        return monitor.getStatus();
    }

    @Override
    public EngineStatistics getEngineStatistics() {
        return engine.getStatistics();
    }

    @Override
    public @Nullable String findStall(Duration timeout) {
        if (protocolThread.getStatusAge().compareTo(timeout) > 0) {
            return "the protocol thread is stuck";
        }
        if (clientListener.getHeartbeatAge().compareTo(timeout) > 0) {
            return "a client event loop is stuck";
        }
        return pipeline.findStall(timeout);
    }

    /** Hands over the sequencer role, and ends each client's session between its transactions. */
    @Override
    public void drain(Duration timeout) {
        monitor.markDraining();
        long handoverDeadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        protocolThread.post(Broadcast::prepareShutdown);
        clientListener.drain(timeout);
        while (isHandoverPending(protocolThread.getStatus())) {
            if (System.nanoTime() - handoverDeadlineNanos > 0) {
                LOGGER.warn("No other site took over as sequencer within {} s", HANDOVER_TIMEOUT.toSeconds());
                break;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
        if (engine.isCurrent()) {
            engine.detachClients();
            Uninterruptibles.sleepUninterruptibly(DETACH_DELAY);
        }
    }

    /** The site stays until the successor works, because the successor's election may need its vote. */
    private static boolean isHandoverPending(BroadcastStatus status) {
        return status.hasMajority()
                && Long.bitCount(status.configuration().getVoterSet()) > 1
                && (status.isSequencer() || status.sequencerSiteId() == 0);
    }

    @Override
    public List<String> listOutdatedIndexNames() {
        return engine.listOutdatedIndexNames();
    }
}
