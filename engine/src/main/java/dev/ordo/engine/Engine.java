package dev.ordo.engine;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.changestream.slot.ReplicationSlots;
import dev.ordo.changestream.slot.SlotServices;
import dev.ordo.coordinator.CancelForwarder;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.contention.CommitIntents;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.engine.system.SiteFunction;
import dev.ordo.engine.system.SiteFunctions;
import dev.ordo.engine.system.SiteRelations;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.RowVerifier;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.evaluation.ParallelReplay;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.ExportedSnapshots;
import dev.ordo.transaction.activity.SessionRegistry;
import dev.ordo.transaction.activity.StatementStatistics;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.commit.ContendedKeys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One site's database engine: client transactions on one side, the total order on the other.
 *
 * <p>The caller supplies the threads. One calls {@link #decodeEntry} and {@link #discardEntry} in the order of
 * optimistic delivery. One calls {@link #applyEntry} and {@link #publish} in the order of uniform delivery; an exception
 * from them must halt the site. The {@link Scheduler} batches submissions and answers clients. The other methods are
 * thread-safe.
 */
public final class Engine implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** An apply thread that lags by less has time to answer the clients itself. */
    private static final long IDLE_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EngineWiring site;
    private final CancelForwarder cancelForwarder;
    private final ExportedSnapshots exportedSnapshots = new ExportedSnapshots();

    /** Used by the apply thread only. */
    private List<DecodedEntry> unpublishedEntries = new ArrayList<>();

    private volatile @Nullable CommandListener commandListener;
    private volatile boolean isClosed;

    /**
     * Creates an engine that resumes after the store's published seqno. On an empty store it refuses all clients.
     *
     * @param random the source of {@code random()} and {@code gen_random_uuid()}; it must differ between runs
     * @param extraFunctions SQL functions to add, which must be the same at every site
     */
    public Engine(
            EngineConfig config,
            Store store,
            Cluster cluster,
            Scheduler scheduler,
            RandomGenerator random,
            List<SiteFunction> extraFunctions) {
        site = new EngineWiring(config, store, cluster, scheduler, random, extraFunctions);
        cancelForwarder = new CancelForwarder(cluster, scheduler);
    }

    /** Publishes the state of a new cluster at seqno 1 of an empty store. All founding sites use equal arguments. */
    public static void createFoundingState(Store store, Configuration configuration, String passwordVerifier) {
        StateMachine.createFoundingState(store, configuration, passwordVerifier);
    }

    /** Makes the data of store, such as a restored backup, the start of a new cluster at the next seqno. */
    public static void refoundState(Store store, Configuration configuration) {
        StateMachine.refoundState(store, createOfflineSqlEngine(List.of()), configuration, Instant.EPOCH);
    }

    /** Returns a state machine for store that decides as an engine with extraFunctions does, without a cluster. */
    public static StateMachine createOfflineStateMachine(Store store, List<SiteFunction> extraFunctions) {
        SqlEngine sqlEngine = createOfflineSqlEngine(extraFunctions);
        return new StateMachine(store, sqlEngine, sqlEngine.getCatalogStore(), false);
    }

    /** Returns an engine that binds the same functions and views as a site's. */
    public static SqlEngine createOfflineSqlEngine(List<SiteFunction> extraFunctions) {
        return new SqlEngine(new SiteFunctions(extraFunctions).getSiteObjects());
    }

    /** Returns the broadcast's state at the seqno of state, or null if state is empty. */
    public static @Nullable OrderState readOrderState(StoreReader state) {
        return ClusterRecord.readOrderState(state);
    }

    /** Returns whether the site has neither its lease nor contact with a majority. */
    public boolean isCutOff() {
        return !isCurrent() && !site.cluster.hasMajority();
    }

    /** Starts the timers. The site serves once its first lease message has been applied. */
    public void start() {
        site.scheduler.schedule(this::tick, 0);
    }

    /** Stops serving. The scheduler must run once more, to answer pending commits with 40003. */
    @Override
    public void close() {
        site.lease.revoke();
        site.scheduler.schedule(
                () -> {
                    isClosed = true;
                    site.submitter.close();
                    site.seqnoWaiters.close();
                    site.locks.close();
                    site.stateMachine.getBuilds().close();
                },
                0);
    }

    /** Returns whether {@link #close} has taken effect. It then cancels builds, even one that {@link #applyEntry} is committing. */
    public boolean isClosed() {
        return isClosed;
    }

    /** Prepares a shutdown, once the sessions have ended. */
    public void detachClients() {
        site.scheduler.schedule(site.attachments::detachAllClients, 0);
    }

    public CancelForwarder getCancelForwarder() {
        return cancelForwarder;
    }

    public ReplicationSlots openSlots(ClientContext client) {
        return new ReplicationSlots(site.slots, client);
    }

    public ExportedSnapshots getExportedSnapshots() {
        return exportedSnapshots;
    }

    public Connection openConnection(ClientContext client) {
        return new Connection(site.transactions, client);
    }

    /** Returns whether the site holds a lease, and so serves reads and accepts updates. */
    public boolean isCurrent() {
        return site.lease.isCurrent();
    }

    /** Returns whether new clients should choose this site. */
    public boolean isReady() {
        return isCurrent() && site.cluster.isReady();
    }

    /** Returns false from the site's start until it first keeps pace with the order. */
    public boolean hasCaughtUp() {
        return site.cluster.hasCaughtUp();
    }

    public long getAppliedSeqno() {
        return site.store.getPublishedSeqno();
    }

    public int getSiteId() {
        return site.config.siteId();
    }

    public SessionRegistry getSessions() {
        return site.sessions;
    }

    public StatementStatistics getStatementStatistics() {
        return site.statements;
    }

    public SiteMemory getMemory() {
        return site.memory;
    }

    /** Returns an empty account for a session's buffers, which neither waits nor is evicted. */
    public MemoryAccount openMemoryAccount() {
        return new MemoryAccount(site.memory, SystemClient.INSTANCE, SiteMemory.Eviction.NEVER);
    }

    public SlotServices getSlotServices() {
        return site.slots;
    }

    /** Returns whether over half of the budget for transactions is reserved. */
    public boolean isMemoryScarce() {
        return site.memory.transactions.isOverHalfReserved();
    }

    public SchemaChangeQueue.Ticket createSchemaChangeTicket() {
        return site.schemaChangeQueue.createTicket();
    }

    public SqlEngine getSqlEngine() {
        return site.database.sqlEngine;
    }

    /** Returns the highest version that all sites implement. */
    public int getClusterVersion() {
        return site.stateMachine.getClusterVersion();
    }

    /** Refuses all statements from now on, because this site's rows are wrong. Thread-safe. */
    public void stopServing() {
        site.lease.revoke();
        site.scheduler.schedule(site.submitter::close, 0);
    }

    /** Returns the latest catalog, even at a cut-off site. After a change of the catalog it may read the disk. */
    public Catalog getCatalog() {
        return site.database.loadLatestCatalog(BlockingMode.BLOCKING);
    }

    public EngineStatistics getStatistics() {
        Counters counters = site.counters;
        return new EngineStatistics(
                isCurrent(),
                getAppliedSeqno(),
                counters.certified.sum(),
                counters.replayed.sum(),
                counters.partiallyReplayed.sum(),
                counters.aborted.sum(),
                counters.earlyAborts.sum(),
                counters.overloadRefusals.sum(),
                counters.cutOffRefusals.sum(),
                counters.unknownOutcomes.sum(),
                counters.attachmentWaits.sum(),
                counters.attachmentWaitNanos.sum(),
                site.admission.getInFlightCount());
    }

    /** Returns the rowCount most contended rows of the last two seconds. It may read the disk. */
    public List<HotRow> getHotRows(int rowCount) {
        return SiteRelations.describeHotRows(
                new ContendedKeys(
                        site.database, openConnection(SystemClient.INSTANCE).createDetachedContexts()),
                site.hotRows.getRecentRows().stream().limit(rowCount));
    }

    /** Sends command to the {@link CommandListener} of every site. Yields its seqno, or fails with 57P03. */
    public CompletableFuture<Long> submitCommand(byte[] command) {
        return site.submitter.submit(new Message.Command(command)).thenApply(delivery -> {
            Futures.getOutcome(delivery);
            return ((Submitter.Applied) delivery).seqno();
        });
    }

    public void setCommandListener(CommandListener listener) {
        commandListener = listener;
    }

    /** Returns the site through which the replica submits its payloads, or 0 if it does not run. */
    public int getReplicaSiteId(int replicaId) {
        return site.replicas.getSiteId(replicaId);
    }

    /** At a replica: stops serving and ends the run, so that no commit waits for its lease and the next run starts at once. */
    public CompletableFuture<?> endReplicaRun() {
        site.lease.revoke();
        return site.submitter.submit(new Message.EndReplicaRun(site.config.siteId(), 0));
    }

    /** Handles what another site gave to {@link Cluster#sendToPeer}. */
    public void handlePeerMessage(int sourceSiteId, byte[] message) {
        site.scheduler.schedule(
                () -> {
                    long nowNanos = site.scheduler.getNanoTime();
                    site.progress.handleReport(sourceSiteId, message, nowNanos);
                    site.attachments.handleHoldMessage(sourceSiteId, message, mayReleaseCommits(), nowNanos);
                    site.attachments.releaseWaiters(sourceSiteId, nowNanos);
                    cancelForwarder.handlePeerMessage(sourceSiteId, message);
                },
                0);
    }

    /** Decodes an optimistically delivered entry. Pass the result to {@link #applyEntry} or {@link #discardEntry}. */
    public DecodedEntry decodeEntry(Entry entry) {
        DecodedEntry decoded = new DecodedEntry(entry);
        if (isRemote(decoded)) {
            for (Message.Commit commit : decoded.getExposingCommits()) {
                site.intents.addRemoteCommit(CommitIntents.of(commit), decoded, decoded.getOriginSiteId());
            }
        }
        return decoded;
    }

    /** Forgets an entry whose optimistic delivery was withdrawn. */
    public void discardEntry(DecodedEntry entry) {
        if (isRemote(entry)) {
            for (Message.Commit commit : entry.getExposingCommits()) {
                site.intents.removeCommit(CommitIntents.of(commit), entry);
            }
        }
    }

    /** Does the part of {@link #prefetch} that needs no disk, which for a few entries costs less than a task. It is optional. */
    public void verifyCachedRows(DecodedEntry entry) {
        RowVerifier.verifyAhead(entry, site.store, BlockingMode.NON_BLOCKING);
    }

    /** Returns whether {@link #prefetch} is worth a task. It never blocks. */
    public boolean needsPrefetch(DecodedEntry entry) {
        return site.stateMachine.needsPrefetch(entry);
    }

    /** Loads the rows that applying entry will read. It is optional, may read the disk, and runs on any thread. */
    public void prefetch(DecodedEntry entry) {
        site.stateMachine.prefetch(entry);
    }

    /** Returns what lets workers help the apply thread with a backlog. */
    public ParallelReplay getParallelReplay() {
        return site.stateMachine.getParallelReplay();
    }

    /** Applies the next uniformly delivered entry. */
    public void applyEntry(DecodedEntry entry) {
        site.stateMachine.apply(entry);
        site.confirmation.recordApplied(entry);
        unpublishedEntries.add(entry);
        for (Message message : entry.getMessages()) {
            CommandListener listener = message instanceof Message.Command ? commandListener : null;
            if (listener != null) {
                site.stateMachine.publish();
                try (Snapshot snapshot = site.store.acquireSnapshot()) {
                    listener.handleCommand(entry.getOriginId(), ((Message.Command) message).command(), snapshot);
                }
            }
        }
    }

    /** Returns why the next entry cannot be applied within heapBytes, or null. Apply thread only. */
    public @Nullable String findHeapShortage(DecodedEntry entry, long heapBytes) {
        return site.stateMachine.findHeapShortage(entry, heapBytes);
    }

    /** Returns false if the next entry should wait for heap, which the store frees as it publishes. Apply thread only. */
    public boolean tryAdmitEntry(DecodedEntry entry) {
        return site.memory.tryAdmitEntry(entry);
    }

    /** Waits for a limited time until {@link #tryAdmitEntry} succeeds. All earlier entries must be published. */
    public void awaitAdmission(DecodedEntry entry) {
        site.memory.awaitAdmission(entry);
    }

    /**
     * Shows the applied entries to readers, and answers their clients.
     *
     * @param queueDelayNanos how long the last of them waited between its uniform delivery and its application
     */
    public void publish(long queueDelayNanos) {
        if (unpublishedEntries.isEmpty()) {
            return;
        }
        site.stateMachine.publish();
        List<DecodedEntry> entries = unpublishedEntries;
        unpublishedEntries = new ArrayList<>();
        site.scheduler.dispatch(() -> handlePublished(entries, queueDelayNanos), queueDelayNanos < IDLE_APPLY_NANOS);
    }

    private boolean isRemote(DecodedEntry entry) {
        return entry.getOriginId() != site.config.siteId();
    }

    private void handlePublished(List<DecodedEntry> entries, long queueDelayNanos) {
        long nowNanos = site.scheduler.getNanoTime();
        BitSet originSites = new BitSet();
        boolean reportsEveryEntry = site.stateMachine.getClusterVersion() < ClusterVersion.PROGRESS_REQUESTS;
        for (DecodedEntry entry : entries) {
            if (entry.isIgnored()) {
                discardEntry(entry);
                continue;
            }
            site.replicas.handleEntry(entry, nowNanos);
            List<Message> messages = entry.getMessages();
            for (int index = 0; index < messages.size(); index++) {
                handlePublishedMessage(entry, messages.get(index), entry.getOutcome(index), nowNanos);
                if (reportsEveryEntry || messages.get(index) instanceof Message.RequestProgress) {
                    originSites.set(entry.getOriginId());
                }
            }
            site.admission.handlePublished(entry.getOriginId(), messages.size());
            if (isRemote(entry)) {
                discardEntry(entry);
                if (!messages.isEmpty()) {
                    site.attachments.handleBatch(entry.getOriginId(), entry.getBatchId());
                }
            } else {
                site.confirmation.deliverOutcomes(entry);
            }
        }
        site.progress.setHandledSeqno(entries.getLast().getSeqno());
        if (mayReleaseCommits()) {
            site.attachments.reportProgress(originSites);
        }
        site.admission.handleApplyDelay(queueDelayNanos);
        site.seqnoWaiters.releaseWaiters(nowNanos);
    }

    /** Reports and confirmations release commits, so a second process with a replica's id, which gets no lease, must not send any. */
    private boolean mayReleaseCommits() {
        return !ReplicaTable.isReplicaId(site.config.siteId()) || site.lease.isCurrent();
    }

    private void handlePublishedMessage(DecodedEntry entry, Message message, Outcome outcome, long nowNanos) {
        int originSiteId = entry.getOriginId();
        site.intents.handleMessage(message, outcome, originSiteId, nowNanos);
        site.builds.handleMessage(message, originSiteId, nowNanos);
        if (message instanceof Message.Commit) {
            countOutcome(outcome);
        } else if (message instanceof Message.Lease lease) {
            site.attachments.handleLease(originSiteId, lease, nowNanos);
            site.lease.handleLease(lease, nowNanos);
            if (!ReplicaTable.isReplicaId(originSiteId)
                    && site.digests.checkLease(entry, lease)
                    && !site.lease.isRevoked()) {
                site.lease.revoke();
                site.submitter.close();
                site.cluster.reportDivergence(lease.digestSeqno());
            }
            if (site.digests.hasSameDigest(lease)) {
                site.confirmation.recordMatch(originSiteId, lease.digestSeqno());
            }
        } else if (message instanceof Message.EndReplicaRun end && ((Outcome.Answer) outcome).value()) {
            site.replicas.handleRunEnd(end.replicaId(), entry.getSeqno());
        } else if (message instanceof Message.RecallSequenceValues recall) {
            var _ = site.sequences.returnValues(recall.sequenceOid());
        } else if (message instanceof Message.Attach attach) {
            site.attachments.handleAttach(attach.clientIdentity(), originSiteId, entry.getSeqno());
        } else if (message instanceof Message.Detach detach && ((Outcome.Answer) outcome).value()) {
            site.attachments.handleDetach(detach.clientIdentity(), originSiteId);
        }
    }

    private void countOutcome(Outcome outcome) {
        if (outcome instanceof Outcome.Applied) {
            site.counters.certified.increment();
        } else if (outcome instanceof Outcome.Replayed replayed) {
            site.counters.replayed.increment();
            site.counters.partiallyReplayed.add(replayed.isPartial() ? 1 : 0);
            site.hotRows.countReplay(replayed.conflictKey());

        } else if (!RowLockCertifier.hasYielded(outcome)) {
            site.counters.aborted.increment();
            if (outcome instanceof Outcome.Conflict conflict) {
                site.hotRows.countAbort(conflict.key());
            }
        }
    }

    private void tick() {
        if (isClosed) {
            return;
        }
        site.scheduler.schedule(this::tick, TICK_NANOS);
        long nowNanos = site.scheduler.getNanoTime();
        site.submitter.expireSubmissions(nowNanos);
        site.lease.tick(nowNanos);
        site.progress.tick(nowNanos);
        site.heapLimit.tick();
        ReplicationSlots.dropUnsafeSlots(site.slots);
        site.attachments.tick(site.lease, nowNanos);
        site.replicas.tick(site.lease.isCurrent(), nowNanos);
        site.admission.tick(nowNanos);
        site.intents.tick(nowNanos);
        site.locks.tick(nowNanos);
        site.schemaChanges.tick(nowNanos);
        site.buildRunner.tick();
        site.builds.tick(nowNanos);
        site.indexRebuilder.tick(nowNanos);
        site.requestBackfill.tick();
        site.hotRows.tick(nowNanos);
        site.seqnoWaiters.releaseWaiters(nowNanos);
    }

    /** Returns the indexes that an upgrade has yet to rebuild. */
    public List<String> listOutdatedIndexNames() {
        return site.indexRebuilder.listOutdatedIndexNames();
    }
}
