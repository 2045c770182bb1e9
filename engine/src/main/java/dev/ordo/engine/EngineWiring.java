package dev.ordo.engine;

import dev.ordo.changestream.slot.SlotServices;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.RowIds;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.build.BuildCoordinator;
import dev.ordo.coordinator.build.BuildRunner;
import dev.ordo.coordinator.commit.CatalogIdBlocks;
import dev.ordo.coordinator.commit.SequenceBlocks;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.consistency.ClientSites;
import dev.ordo.coordinator.consistency.DigestMonitor;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.LoginVisibility;
import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.coordinator.consistency.ReplicaRuns;
import dev.ordo.coordinator.consistency.SeqnoWaiters;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.engine.system.ActivityRelations;
import dev.ordo.engine.system.ClusterAdministration;
import dev.ordo.engine.system.RelationSizes;
import dev.ordo.engine.system.ReplicaAdministration;
import dev.ordo.engine.system.SiteFunction;
import dev.ordo.engine.system.SiteFunctions;
import dev.ordo.engine.system.SiteRelations;
import dev.ordo.engine.system.SlotAdministration;
import dev.ordo.engine.system.SystemHandlers;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Store;
import dev.ordo.transaction.TransactionServices;
import dev.ordo.transaction.activity.SessionRegistry;
import dev.ordo.transaction.activity.StatementStatistics;
import dev.ordo.transaction.commit.CommitPath;
import dev.ordo.transaction.commit.Committer;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.lock.LockManager;
import dev.ordo.transaction.request.AdministrativeChanges;
import dev.ordo.transaction.request.OrphanedRequests;
import dev.ordo.transaction.request.RequestFilterBackfill;
import dev.ordo.transaction.sequence.SiteSequences;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.ReadAuthority;
import dev.ordo.transaction.snapshot.StateConfirmation;
import dev.ordo.transaction.statement.LongStatements;
import dev.ordo.transaction.statement.StatementEnvironment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The components of one site's engine, wired together. Only {@link Engine} sees this class: each component gets what it uses. */
final class EngineWiring {
    final EngineConfig config;

    final Store store;
    final Cluster cluster;
    final Scheduler scheduler;
    final Counters counters = new Counters();
    final HeapLimit heapLimit;
    final SiteMemory memory;

    final SessionRegistry sessions;
    final StatementStatistics statements = new StatementStatistics();
    final HotRows hotRows = new HotRows();
    final StateConfirmation confirmation;

    final LocalDatabase database;
    final TransactionServices transactions;
    final SlotServices slots;

    final StateMachine stateMachine;
    final Submitter submitter;
    final DigestMonitor digests;

    final LeaseKeeper lease;
    final PeerProgress progress;
    final Attachments attachments;
    final ReplicaRuns replicas;
    final AdmissionControl admission;
    final RowIntents intents;
    final LockManager locks;
    final SchemaChangeQueue schemaChangeQueue;
    final SequenceBlocks sequences;
    final BuildRunner buildRunner;
    final BuildCoordinator builds;
    final SeqnoWaiters seqnoWaiters;

    final SchemaChangeExpiry schemaChanges;
    final IndexRebuilder indexRebuilder;
    final RequestFilterBackfill requestBackfill;

    EngineWiring(
            EngineConfig config,
            Store store,
            Cluster cluster,
            Scheduler scheduler,
            RandomGenerator unsynchronizedRandom,
            List<SiteFunction> extraFunctions) {
        this.config = config;
        Timeouts timeouts = config.timeouts();
        this.store = store;
        this.cluster = cluster;
        this.scheduler = scheduler;
        RandomGenerator random = () -> {
            synchronized (unsynchronizedRandom) {
                return unsynchronizedRandom.nextLong();
            }
        };
        RowIds rowIds = new RowIds();
        OrphanedRequests orphanedRequests = new OrphanedRequests();
        SiteFunctions functions = new SiteFunctions(extraFunctions);
        SqlEngine sqlEngine = new SqlEngine(functions.getSiteObjects());

        stateMachine = new StateMachine(store, sqlEngine, sqlEngine.getCatalogStore(), config.isOracleEnabled());
        database = new LocalDatabase(store, stateMachine, sqlEngine);
        memory = new SiteMemory(store, stateMachine);
        sessions = new SessionRegistry(memory.sessions);

        submitter = new Submitter(
                cluster,
                scheduler,
                timeouts,
                config.batchIntervalNanos(),
                config.initialWindowBytes() / 4,
                random.nextLong(),
                () -> stateMachine.getClusterVersion() >= ClusterVersion.HEX_PACKING);
        digests = new DigestMonitor(config.siteId(), cluster);
        lease = new LeaseKeeper(store, cluster, stateMachine, scheduler, timeouts, submitter, digests, rowIds);
        progress = new PeerProgress(config.siteId(), store, cluster, scheduler, lease::isCurrent);
        ClientSites clientSites = new ClientSites(
                config.siteId(), () -> stateMachine.getClusterVersion() >= ClusterVersion.IDENTITY_WITHOUT_ADDRESS);
        attachments = new Attachments(
                clientSites, store, progress, cluster, scheduler, submitter, counters, config.holdDelayNanos());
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
        intents = new RowIntents(
                config.siteId(),
                scheduler,
                submitter,
                () -> stateMachine.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS);
        schemaChangeQueue = new SchemaChangeQueue(scheduler, submitter, intents);
        sequences = new SequenceBlocks(scheduler, submitter);
        stateMachine.getDeferredSkips().setSkipListener(sequences::dropSkippedValues);
        buildRunner = new BuildRunner(stateMachine.getBuilds(), scheduler, submitter);
        builds = new BuildCoordinator(config.siteId(), store, stateMachine.getBuilds(), cluster, scheduler, submitter);
        replicas = new ReplicaRuns(config.siteId(), store, attachments, submitter, scheduler.getNanoTime());
        seqnoWaiters = new SeqnoWaiters(store, scheduler);

        int siteId = config.siteId();
        confirmation = new StateConfirmation(siteId, store, scheduler, timeouts, submitter, lease);
        heapLimit = new HeapLimit(database, lease, submitter);
        AdministrativeChanges changes = new AdministrativeChanges(siteId, database, scheduler, submitter);
        slots = new SlotServices(database, confirmation, scheduler, submitter, changes, lease, random);
        SystemHandlers handlers = new SystemHandlers(
                new SiteRelations(siteId, database, cluster, progress, hotRows, counters, admission, clientSites),
                new ActivityRelations(database, scheduler, sessions, statements),
                new RelationSizes(database),
                new ClusterAdministration(database, scheduler, changes, lease, orphanedRequests),
                new ReplicaAdministration(siteId, database, changes, replicas, progress),
                new SlotAdministration(slots));
        locks = new LockManager(
                database, scheduler, timeouts, submitter, admission, lease, seqnoWaiters, intents, random);
        StatementEnvironment environment = new StatementEnvironment(
                database,
                scheduler,
                random,
                rowIds,
                new CatalogIdBlocks(siteId, scheduler, submitter),
                builds,
                new SiteSequences(database, sequences, submitter, scheduler),
                locks,
                memory,
                config.spillSpace(),
                config.hasTinyThresholds(),
                functions.bindHandlers(handlers));
        CommitPath commitPath = new CommitPath(
                siteId,
                config.isEarlyAbortEnabled(),
                database,
                scheduler,
                timeouts,
                cluster,
                lease,
                admission,
                heapLimit,
                memory,
                new AtomicLong(),
                intents,
                submitter,
                attachments,
                new LoginVisibility(siteId, cluster, replicas, attachments),
                hotRows,
                counters);
        transactions = new TransactionServices(
                environment,
                new ReadAuthority(
                        siteId,
                        store,
                        scheduler,
                        timeouts,
                        submitter,
                        lease,
                        attachments,
                        seqnoWaiters,
                        confirmation,
                        counters),
                confirmation,
                lease,
                admission,
                new LongStatements(),
                orphanedRequests,
                new Committer(commitPath, random),
                schemaChangeQueue);
        schemaChanges = new SchemaChangeExpiry(database, scheduler, lease, transactions);
        indexRebuilder = new IndexRebuilder(database, scheduler, lease, transactions);
        requestBackfill = new RequestFilterBackfill(store, lease, submitter);
    }
}
