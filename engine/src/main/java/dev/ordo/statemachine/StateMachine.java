package dev.ordo.statemachine;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.ChangeCapture;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.catalog.CatalogCertifier;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.RecentConflicts;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.chunk.ChunkTable;
import dev.ordo.statemachine.chunk.HeapShortageDetector;
import dev.ordo.statemachine.cluster.AttachmentTable;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.evaluation.ParallelReplay;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.evaluation.ShortBatchEvaluator;
import dev.ordo.statemachine.evaluation.SqlEvaluators;
import dev.ordo.statemachine.evaluation.StatementDictionary;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.statemachine.request.GeneratedRequestTable;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Applies the entries of the order to a store. One thread calls {@link #apply} and {@link #publish}. */
public final class StateMachine {
    /** The name of the administrator that a cluster is founded with. */
    public static final String FIRST_USER_NAME = "ordo";

    private static final long ROW_ID_BLOCK_SIZE = 1L << 36;

    private final SqlEngine sqlEngine;
    private final Prefetcher prefetcher;
    private final RecentConflicts conflicts = new RecentConflicts();
    private final StoreWriter writer;
    private final SequenceCounters sequences;
    private final DeferredSkipTable deferredSkips;

    /** Null while the store is empty. Such a site applies nothing: it waits for a copy of a peer's store. */
    private final @Nullable OrderState storedOrderState;

    private final ClusterRecord record;
    private final StatementDictionary dictionary;
    private final SqlEvaluators evaluators;
    private final ParallelReplay parallelReplay;
    private final HeapSizeTable.SmallestHeap smallestHeap;
    private final LockTable locks;
    private final ChunkTable chunks;
    private final TableWatches watches;
    private final BuildTable builds;
    private final CatalogCertifier catalog;
    private final ChangeCapture changes;
    private final HeapShortageDetector heapShortages;
    private final TransactionProcessor transactions;
    private final Store store;
    private final RowVerifier rows;
    private final GeneratedRequestTable generatedRequests;
    private boolean hasUnpublishedEntries;

    // Copies for other threads.
    private volatile boolean isReplayEnabled;
    private volatile int clusterVersion;
    private volatile int requestGeneration;
    private volatile long pendingCommitBytes;

    /** Resumes after the store's published seqno. With isOracleEnabled it replays certified transactions too. */
    public StateMachine(Store store, SqlEngine sqlEngine, CatalogStore catalogStore, boolean isOracleEnabled) {

        this.writer = store.getWriter();
        this.sequences = new SequenceCounters(writer, catalogStore);
        this.deferredSkips = new DeferredSkipTable(writer, sequences);
        this.storedOrderState = ClusterRecord.readOrderState(writer);
        this.record = ClusterRecord.read(writer, BlockingMode.BLOCKING);
        this.dictionary = new StatementDictionary(writer);
        this.smallestHeap = new HeapSizeTable.SmallestHeap(writer);
        this.locks = new LockTable(
                writer,
                () -> smallestHeap.getByteCount(getOrderState().getConfiguration()),
                record::getOrderedTimeMillis,
                () -> record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS
                        ? record.getVoterClocks(getOrderState().getConfiguration())
                        : Map.of(),
                new ShortBatchEvaluator(sqlEngine, dictionary, writer),
                () -> record.getClusterVersion() < ClusterVersion.SECOND_CORRECTIONS
                        ? _ -> null
                        : RowChanges.of(catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING)))
                                ::findExclusionSearch);
        this.sqlEngine = sqlEngine;
        Replayer replayer = new Replayer(sqlEngine, dictionary, locks);
        this.parallelReplay = new ParallelReplay(store, replayer, dictionary, locks, conflicts, isOracleEnabled);
        this.evaluators = new SqlEvaluators(sqlEngine, replayer, parallelReplay, dictionary, record::getClusterVersion);

        this.chunks = new ChunkTable(writer);
        this.watches = new TableWatches(writer, record::getClusterVersion);
        this.builds = new BuildTable(store, sqlEngine, record);
        this.catalog = new CatalogCertifier(writer, catalogStore);
        this.changes = new ChangeCapture(writer, record, catalogStore);
        this.heapShortages = new HeapShortageDetector(writer, chunks, changes);
        this.prefetcher = new Prefetcher(store, changes, conflicts);
        this.store = store;
        this.rows = new RowVerifier(writer);
        this.generatedRequests = new GeneratedRequestTable(writer);
        this.transactions = new TransactionProcessor(
                writer,
                rows,
                record,
                locks,
                new RowLockCertifier(
                        writer, locks, () -> catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING))),
                chunks,
                watches,
                catalog,
                builds,
                changes,
                evaluators,
                conflicts,
                isOracleEnabled);

        this.isReplayEnabled = record.isReplayEnabled;
        this.clusterVersion = record.getClusterVersion();
        this.requestGeneration = record.requestGeneration;
    }

    /** Publishes the state of a new cluster at seqno 1 of an empty store. It depends on the arguments alone. */
    public static void createFoundingState(Store store, Configuration configuration, String passwordVerifier) {
        if (store.getPublishedSeqno() != 0) {
            throw new IllegalStateException("the store is not empty: seqno=" + store.getPublishedSeqno());
        }
        StoreWriter writer = store.getWriter();
        BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
        CatalogStore.bootstrap(transaction, FIRST_USER_NAME, passwordVerifier);
        writer.beginEntry(1);
        transaction.getNetWrites().forEach(write -> write.applyTo(writer));
        writer.put(SystemKeys.CLUSTER_RECORD, new ClusterRecord().encode());
        writer.put(
                SystemKeys.ORDER_STATE,
                OrderState.createFounding(configuration, 1).encode());
        writer.publish();
    }

    /** Makes the data of store the start of a new cluster with configuration, at the next seqno. */
    public static void refoundState(
            Store store, SqlEngine sqlEngine, Configuration configuration, Instant restoreTime) {
        long seqno = store.getPublishedSeqno() + 1;
        StoreWriter writer = store.getWriter();
        writer.beginEntry(seqno);
        for (char kind : new char[] {
            SystemKeys.ATTACHMENT,
            SystemKeys.CHUNK,
            SystemKeys.BUILD,
            SystemKeys.ADVISORY_LOCK,
            SystemKeys.ROW_LOCKS,
            SystemKeys.ROW_LOCK_WAIT,
            SystemKeys.REPLICA
        }) {
            writer.deleteRange(SystemKeys.begin(kind).toByteArray(), SystemKeys.getEnd(kind));
        }
        new DeferredSkipTable(writer, new SequenceCounters(writer, sqlEngine.getCatalogStore())).applySkips(_ -> true);
        SlotTable.dropRestoredSlots(writer, restoreTime);
        // The new cluster has no site and no entry of an earlier release.
        ClusterRecord record = ClusterRecord.read(writer, BlockingMode.BLOCKING);
        int previousVersion = record.getClusterVersion();
        record.raiseVersion(ClusterVersion.SUPPORTED);
        Migrations.runMigrations(writer, record, previousVersion, sqlEngine);
        writer.put(SystemKeys.CLUSTER_RECORD, record.encode());
        writer.put(
                SystemKeys.ORDER_STATE,
                OrderState.createFounding(configuration, seqno).encode());
        writer.publish();
    }

    public StatementDictionary getDictionary() {
        return dictionary;
    }

    public CatalogCertifier getCatalogCertifier() {
        return catalog;
    }

    public ParallelReplay getParallelReplay() {
        return parallelReplay;
    }

    public RecentConflicts getRecentConflicts() {
        return conflicts;
    }

    public BuildTable getBuilds() {
        return builds;
    }

    public DeferredSkipTable getDeferredSkips() {
        return deferredSkips;
    }

    public LockTable getLocks() {
        return locks;
    }

    /** Returns null while no replication slot retains changes. Thread-safe. */
    public @Nullable CapturedTables getCapturedTables() {
        return changes.getTables();
    }

    /** Returns the slots whose consumers' positions may be those of commits that a forced view has given up. Thread-safe. */
    public Set<String> getUnsafeSlotNames() {
        return changes.getUnsafeSlotNames();
    }

    /** Returns a number that changes with each renewal of the slot called name. Thread-safe. */
    public long getSlotChangeSeqno(String name) {
        return changes.getSlotChangeSeqno(name);
    }

    public SqlEvaluators getEvaluators() {
        return evaluators;
    }

    /** Returns the replicated replay setting as of the last publication. Thread-safe. */
    public boolean isReplayEnabled() {
        return isReplayEnabled;
    }

    /** Returns the cluster version as of the last publication. Thread-safe. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Returns whether {@link #prefetch} would load anything. Thread-safe, and reads no row. */
    public boolean needsPrefetch(DecodedEntry entry) {
        for (Message message : entry.getMessages()) {
            if (message instanceof Message.Commit commit && prefetcher.needsPrefetch(commit, entry.getSeqno())) {
                return true;
            }
        }
        return RowVerifier.hasUnverifiedRows(entry);
    }

    /** Loads the rows that applying entry is likely to read from the store. Thread-safe, and may read the disk. */
    public void prefetch(DecodedEntry entry) {
        RowVerifier.verifyAhead(entry, store, BlockingMode.BLOCKING);
        for (Message message : entry.getMessages()) {
            if (message instanceof Message.Commit commit) {
                prefetcher.prefetch(commit, entry.getSeqno(), requestGeneration);
            }
        }
    }

    /** Returns why the next entry cannot be applied within heapBytes, or null. */
    public @Nullable String findHeapShortage(DecodedEntry entry, long heapBytes) {
        return heapShortages.findShortage(entry, getOrderState().getConfiguration(), heapBytes);
    }

    /** Returns the heap that chunks take until entry is applied. Beyond freeBytes, it drops the staged ones first. */
    public long limitChunkHeap(DecodedEntry entry, long freeBytes) {
        if (chunks.estimateHeapBytes(entry) > freeBytes) {
            chunks.discardStaged();
        }
        return chunks.estimateHeapBytes(entry);
    }

    /** Returns the heap that the next commit of the published chunks may take. Thread-safe. */
    public long getPendingCommitBytes() {
        return pendingCommitBytes;
    }

    /** Applies the next entry, and stores the outcomes in it. Readers see nothing of it before {@link #publish}. */
    public void apply(DecodedEntry entry) {
        if (builds.needsPublication(entry)) {
            publish();
        }
        Configuration previousConfiguration = getOrderState().getConfiguration();
        getOrderState().apply(entry.getEntry());
        writer.beginEntry(entry.getSeqno());
        watches.beginEntry(entry.getSeqno());
        builds.beginEntry(entry.getSeqno());
        catalog.beginEntry(entry.getSeqno());
        changes.beginEntry(entry.getSeqno());
        hasUnpublishedEntries = true;
        record.digest = Hashes.chain(Hashes.chain(record.digest, entry.getSeqno()), entry.getPayloadHash());
        switch (entry.getEntry().body()) {
            case Payload _ when !admitPayload(entry) -> entry.markIgnored();
            case Payload _ -> applyPayload(entry);
            case Rejoin rejoin -> forgetSessions(rejoin.siteId());
            case View view -> {
                if (view.reason() == View.Reason.FORCED) {
                    changes.handleForcedView();
                }
                IntPredicate isAbsentSite = siteId -> !ReplicaTable.isReplicaId(siteId)
                        && !view.memberSiteIds().contains(siteId);
                locks.handleView(entry.getSeqno(), isAbsentSite, record.getOrderedTimeMillis());
                deferredSkips.applySkips(isAbsentSite);
            }
            case Configuration configuration ->
                previousConfiguration.sites().stream()
                        .filter(site -> configuration.findSite(site.id()).isEmpty())
                        .forEach(site -> {
                            chunks.discardSite(site.id());
                            deferredSkips.applySkips(siteId -> siteId == site.id());
                            locks.handleRemoval(entry.getSeqno(), site.id(), record.getOrderedTimeMillis());
                        });
        }
        long lockHash = locks.takeChangeHash();
        if (lockHash != 0 && record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS) {
            record.digest = Hashes.chain(record.digest, lockHash);
        }

        parallelReplay.endEntry(entry.getSeqno());
        entry.setStateDigest(record.digest);
    }

    /** Makes the applied entries visible to readers, atomically. */
    public void publish() {
        if (!hasUnpublishedEntries) {
            return;
        }
        hasUnpublishedEntries = false;
        writer.put(SystemKeys.ORDER_STATE, getOrderState().encode());
        writer.put(SystemKeys.CLUSTER_RECORD, record.encode());
        if (hasGeneratedRequestIds()) {
            generatedRequests.writeSummary(writer);
        }
        writer.publish();
        dictionary.publish();
        pendingCommitBytes = chunks.estimatePendingBytes();
        isReplayEnabled = record.isReplayEnabled;
        clusterVersion = record.getClusterVersion();
        requestGeneration = record.requestGeneration;
    }

    private OrderState getOrderState() {
        return Objects.requireNonNull(storedOrderState, "the store holds no cluster state");
    }

    private boolean admitPayload(DecodedEntry entry) {
        ReplicaHeader header = entry.getReplicaHeader();
        return header == null || ReplicaTable.admitPayload(writer, entry.getSeqno(), header, entry.getBatchId());
    }

    private void forgetSessions(int lostSiteId) {
        chunks.discardSite(lostSiteId);
        builds.discardSite(lostSiteId);
        deferredSkips.applySkips(siteId -> siteId == lostSiteId);
        locks.releaseSites(getOrderState().getSeqno(), siteId -> siteId == lostSiteId);
    }

    private boolean hasGeneratedRequestIds() {
        return record.getClusterVersion() >= ClusterVersion.GENERATED_REQUEST_IDS;
    }

    private void applyPayload(DecodedEntry entry) {
        List<Message> messages = entry.getMessages();
        long mismatchCount = rows.getMismatchCount();
        boolean hasIds = hasGeneratedRequestIds();
        if (hasIds) {
            generatedRequests.recordBatch(writer, entry.getSeqno(), entry.getOriginId(), entry.getBatchId());
        }
        evaluators.beginEntry(messages.size());
        for (int index = 0; index < messages.size(); index++) {
            Message message = messages.get(index);
            GeneratedRequestId id =
                    hasIds ? GeneratedRequestId.findFor(message, entry.getOriginId(), entry.getBatchId(), index) : null;
            SqlException refusal = id == null ? null : generatedRequests.findRefusal(writer, id);
            Outcome outcome = message instanceof Message.Commit commit
                    ? applyCommit(entry.getOriginId(), commit, refusal)
                    : refusal != null ? new Outcome.Failed(refusal) : applyMessage(entry.getOriginId(), message);
            // As with a client's own id, only a write counts: replay may have found the last seat sold.
            if (id != null
                    && (outcome.isFailure() || (message instanceof Message.Commit && !transactions.hasWrites()))) {
                generatedRequests.recordFailure(writer, id);
            }
            entry.setOutcome(index, outcome);
        }
        if (rows.getMismatchCount() != mismatchCount) {
            // The comparison of digests then stops the minority, even if the outcomes are equal.
            record.digest = Hashes.chain(record.digest, rows.getMismatchCount() - mismatchCount);
            entry.markRowMismatch();
        }
    }

    private Outcome applyCommit(int originSiteId, Message.Commit commit, @Nullable SqlException refusal) {
        ChainLink link = ChainLink.findLink(commit);
        SqlException earlierRefusal = refusal == null && link != null ? link.findRefusal(writer) : refusal;
        Outcome outcome = transactions.process(
                originSiteId, commit, earlierRefusal != null ? earlierRefusal : deferredSkips.findRefusal(commit));
        if (link != null && outcome.isCommitted()) {
            link.recordCommit(writer);
        }
        if (!RowLockCertifier.hasYielded(outcome)) {
            locks.yieldedCommits.removeCommit(commit);
            locks.release(getOrderState().getSeqno(), commit.guards().releasedLockTickets());
        }

        return outcome;
    }

    private Outcome applyMessage(int originSiteId, Message message) {
        switch (message) {
            case Message.IdentifiedChange identified -> {
                return applyMessage(originSiteId, identified.change());
            }
            case Message.BarGeneratedRequest bar ->
                generatedRequests.barRequest(writer, getOrderState().getSeqno(), bar.id());
            case Message.Lease lease -> {
                return applyLease(originSiteId, lease);
            }
            case Message.ResolveRequest resolve -> {
                return RequestTable.resolve(writer, record, resolve.requestKey());
            }
            case Message.ReserveSequence reserve -> {
                return sequences.reserveValues(reserve);
            }
            case Message.ReserveCatalogIds reserve -> {
                return catalog.reserveIds(reserve);
            }
            case Message.UpdateBuild update -> {
                return new Outcome.Answer(builds.updateBuild(originSiteId, update, record.getOrderedTimeMillis()));
            }
            case Message.SkipSequenceValues skip -> deferredSkips.applySkip(skip);
            case Message.DeferSequenceSkip deferred -> {
                return new Outcome.Answer(deferredSkips.deferSkip(originSiteId, deferred));
            }
            case Message.CancelDeferredSkips cancel -> deferredSkips.cancelSkips(cancel.ticket());
            case Message.ReturnSequenceValues unused -> sequences.returnValues(unused);
            case Message.ChangeLock change -> {
                return new Outcome.Answer(locks.change(getOrderState().getSeqno(), originSiteId, change));
            }
            case Message.AcquireLock request -> {
                return locks.acquire(
                        getOrderState().getSeqno(),
                        originSiteId,
                        request,
                        record.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS);
            }
            case Message.AcquireNextLock next -> {
                return locks.isGranted(next.precedingTicket())
                        ? applyMessage(originSiteId, next.request())
                        : Outcome.Applied.INSTANCE;
            }
            case Message.AcquireRowLocks request -> {
                return locks.acquireRows(
                        getOrderState().getSeqno(),
                        originSiteId,
                        request,
                        key -> catalog.isUncommittedKey(key, request.request().snapshotSeqno()));
            }
            case Message.ReleaseLocks release -> locks.release(getOrderState().getSeqno(), release.tickets());
            case Message.SetReplicaMembership change -> {
                return new Outcome.Answer(ReplicaTable.setMembership(writer, change));
            }
            case Message.EndReplicaRun end -> {
                boolean hasEnded = ReplicaTable.endRun(writer, getOrderState().getSeqno(), originSiteId, end);
                if (hasEnded) {
                    forgetSessions(end.replicaId());
                    AttachmentTable.detachAll(writer, end.replicaId());
                }
                return new Outcome.Answer(hasEnded);
            }
            case Message.ChangeSlot change -> {
                return changes.changeSlot(change, getOrderState().getConfiguration());
            }
            case Message.SetStreamRetention setting -> changes.setRetention(setting.byteCount());
            case Message.Detach detach -> {
                return new Outcome.Answer(AttachmentTable.detach(writer, originSiteId, detach));
            }
            case Message.WatchTable watch -> watches.watchTable(watch.storageId(), record.getOrderedTimeMillis());
            case Message.Attach attach -> AttachmentTable.attach(writer, originSiteId, attach);
            case Message.Chunk chunk -> {
                // The commit fails without one of its chunks.
                if (!rows.hasMismatch(chunk)) {
                    chunks.store(originSiteId, chunk, changes.getTables(), record.getOrderedTimeMillis());
                }
            }
            case Message.DiscardChunks discard -> chunks.discardGroup(originSiteId, discard.groupId());
            case Message.Define define -> dictionary.define(define.definition(), writer);
            case Message.FinalizeUpgrade upgrade -> {
                return new Outcome.Answer(finalizeUpgrade(upgrade.clusterVersion()));
            }
            case Message.DeclareHeap heap -> smallestHeap.putHeapBytes(originSiteId, heap.heapBytes());
            case Message.SetReplay setting -> record.isReplayEnabled = setting.isEnabled();
            case Message.SetRequestRetention setting -> record.requestRetentionSeconds = setting.seconds();
            case Message.Commit _,
                    Message.Barrier _,
                    Message.ReportBuild _,
                    Message.RequestTurn _,
                    Message.ReleaseTurn _,
                    Message.RequestProgress _,
                    Message.RecallSequenceValues _,
                    Message.Command _ -> {}
        }
        return Outcome.Applied.INSTANCE;
    }

    private boolean finalizeUpgrade(int version) {
        boolean wasCorrected = changes.isCorrectedVersion();
        int previousVersion = record.getClusterVersion();
        boolean isFinalized = record.finalizeUpgrade(version, getOrderState().getConfiguration());
        evaluators.handleFinalization(record.getClusterVersion());
        Migrations.runMigrations(writer, record, previousVersion, sqlEngine);
        if (previousVersion < record.getClusterVersion()
                && record.getClusterVersion() >= ClusterVersion.CATALOG_CERTIFICATION) {
            catalog.invalidateAll();
        }
        if (!wasCorrected
                && changes.isCorrectedVersion()
                && Entry.getGeneration(getOrderState().getView()) > 0) {
            changes.handleForcedView(); // An earlier one has skipped no positions.
        }
        return isFinalized;
    }

    private Outcome applyLease(int originSiteId, Message.Lease lease) {
        if (!ReplicaTable.isReplicaId(originSiteId)) {
            record.recordLease(originSiteId, lease, getOrderState().getConfiguration());
        }
        if (record.getClusterVersion() > ClusterVersion.SUPPORTED) {
            throw new IllegalStateException(
                    "the sites use clusterVersion=%d, but supportedVersion=%d; upgrade this replica"
                            .formatted(record.getClusterVersion(), ClusterVersion.SUPPORTED));
        }
        RequestTable.expire(writer, record);
        if (hasGeneratedRequestIds()) {
            generatedRequests.expireOutcomes(writer, getOrderState().getSeqno(), record.getOrderedTimeMillis());
        }
        changes.expireSlots();
        locks.expireAbsentSites(getOrderState().getSeqno(), record.getOrderedTimeMillis());
        locks.yieldedCommits.expireCommits(record.getOrderedTimeMillis());
        chunks.releaseIdleGroups(record.getOrderedTimeMillis());
        watches.expireWatches(record.getOrderedTimeMillis());
        builds.expireBuilds(record.getOrderedTimeMillis());
        if (lease.isStarting()) {
            AttachmentTable.detachAll(writer, originSiteId);
        }
        if (!lease.needsRowIds()) {
            return Outcome.Applied.INSTANCE;
        }
        return new Outcome.Block(record.rowIdBlockCount++ * ROW_ID_BLOCK_SIZE + 1, ROW_ID_BLOCK_SIZE);
    }
}
