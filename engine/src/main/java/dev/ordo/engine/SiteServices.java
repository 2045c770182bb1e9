package dev.ordo.engine;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.RowIds;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.commit.SequenceBlocks;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.consistency.DigestMonitor;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.coordinator.consistency.ReplicaRuns;
import dev.ordo.coordinator.consistency.SeqnoWaiters;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.engine.system.SiteFunction;
import dev.ordo.engine.system.SiteFunctions;
import dev.ordo.memory.MemoryPool;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.KeyDescription;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.activity.SessionRegistry;
import dev.ordo.transaction.activity.StatementStatistics;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.commit.Committer;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.request.OrphanedRequests;
import dev.ordo.transaction.request.RequestFilterBackfill;
import dev.ordo.transaction.snapshot.StateConfirmation;
import dev.ordo.transaction.statement.LongStatements;
import dev.ordo.transaction.statement.OriginContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The components of one site's engine, wired together. */
public final class SiteServices {
    public final EngineConfig config;
    public final Timeouts timeouts;
    public final Store store;
    public final Cluster cluster;
    public final Scheduler scheduler;
    public final Counters counters = new Counters();
    public final HeapLimit heapLimit = new HeapLimit(this);
    public final MemoryPool memory = new MemoryPool(Runtime.getRuntime().maxMemory() / 2);
    public final SiteMemory heapBudget = new SiteMemory(this);
    public final SessionRegistry sessions =
            new SessionRegistry(Runtime.getRuntime().maxMemory() / 4);
    public final StatementStatistics statements = new StatementStatistics();
    public final HotRows hotRows = new HotRows();
    public final StateConfirmation confirmation = new StateConfirmation(this);
    public final OrphanedRequests orphanedRequests = new OrphanedRequests();
    public final LongStatements longStatements = new LongStatements();

    /** The workers that wait for an advisory lock. */
    public final Map<Long, Thread> lockWaitersByTicket = new ConcurrentHashMap<>();

    public final SiteFunctions functions;
    public final SqlEngine sqlEngine;
    public final CatalogStore catalogStore;
    public final StateMachine stateMachine;
    public final Submitter submitter;
    final DigestMonitor digests;
    public final RowIds rowIds = new RowIds();
    public final LeaseKeeper lease;
    public final PeerProgress progress;
    public final Attachments attachments;
    public final ReplicaRuns replicas;
    public final AdmissionControl admission;
    public final RowIntents intents;
    public final SchemaChangeQueue schemaChangeQueue;
    public final SequenceBlocks sequences;
    public final SeqnoWaiters seqnoWaiters;
    public final Committer committer;
    final SchemaChangeExpiry schemaChanges;
    final RequestFilterBackfill requestBackfill;

    /** The size of the chunks that are submitted and not answered. It belongs to the scheduler. */
    public long pendingChunkBytes;

    private final RandomGenerator random;

    SiteServices(
            EngineConfig config,
            Store store,
            Cluster cluster,
            Scheduler scheduler,
            RandomGenerator random,
            List<SiteFunction> extraFunctions) {
        this.config = config;
        this.timeouts = config.timeouts();
        this.store = store;
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.random = random;
        functions = new SiteFunctions(extraFunctions);
        sqlEngine = new SqlEngine(functions.getSiteObjects());
        catalogStore = sqlEngine.getCatalogStore();
        stateMachine = new StateMachine(store, sqlEngine, catalogStore, config.isOracleEnabled());
        stateMachine.getLocks().setTicketListener(ticket -> LockSupport.unpark(lockWaitersByTicket.get(ticket)));
        submitter = new Submitter(
                cluster,
                scheduler,
                timeouts,
                config.batchIntervalNanos(),
                config.initialWindowBytes() / 4,
                random.nextLong());
        digests = new DigestMonitor(config.siteId(), cluster);
        lease = new LeaseKeeper(store, cluster, stateMachine, scheduler, timeouts, submitter, digests, rowIds);
        progress = new PeerProgress(config.siteId(), store, cluster, scheduler, lease::isCurrent);
        attachments = new Attachments(config.siteId(), store, progress, scheduler, submitter, counters);
        admission = new AdmissionControl(
                config.siteId(),
                store,
                progress,
                lease::isCurrent,
                cluster::hasSaturatedLinks,
                scheduler,
                submitter,
                counters,
                config.initialWindowBytes());
        intents = new RowIntents(config.siteId(), scheduler, submitter);
        schemaChangeQueue = new SchemaChangeQueue(scheduler, submitter, intents);
        sequences = new SequenceBlocks(scheduler, submitter);
        replicas = new ReplicaRuns(config.siteId(), store, attachments, submitter, scheduler.getNanoTime());
        seqnoWaiters = new SeqnoWaiters(store, scheduler);
        committer = new Committer(this);
        schemaChanges = new SchemaChangeExpiry(this);
        requestBackfill = new RequestFilterBackfill(this);
    }

    /** Returns random bits. Thread-safe. */
    public long nextRandomLong() {
        synchronized (random) {
            return random.nextLong();
        }
    }

    /** Runs reader on the latest snapshot, without a lease check. Its writes are dropped. */
    public <T extends @Nullable Object> T readLatest(BlockingMode mode, Function<KeyValueTransaction, T> reader) {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            if (snapshot.getSeqno() == 0) {
                throw new SqlException(
                        SqlState.CANNOT_CONNECT_NOW, "this site is copying the database from a peer; use another site");
            }
            BufferedTransaction transaction = new BufferedTransaction(snapshot, mode);
            try {
                return reader.apply(transaction);
            } finally {
                transaction.closeCursors(0);
            }
        }
    }

    /** Returns a context without the privileges or settings of any client. */
    public OriginContext createSystemContext() {
        return new OriginContext(new Connection(this, SystemClient.INSTANCE));
    }

    /** Describes key by the latest catalog. */
    public KeyDescription describeKey(byte[] key) {
        if (CatalogKeys.isVersionKey(key)) {
            return new KeyDescription("pg_catalog", "(schema version)", 0);
        }
        OriginContext context = createSystemContext();
        return readLatest(BlockingMode.BLOCKING, transaction -> sqlEngine.describeKey(key, transaction, context));
    }

    /** Returns whether the role may see the key that description shows: a key is table data. */
    public boolean canSeeKey(String roleName, KeyDescription description) {
        Catalog catalog = readLatest(BlockingMode.BLOCKING, catalogStore::load);
        Role role = catalog.findRole(roleName);
        return role != null
                && (catalog.findObject(description.tableOid()) instanceof Table table
                        ? new AccessControl(catalog, role).hasPrivilege(table, Privilege.SELECT)
                        : role.isSuperuser());
    }
}
