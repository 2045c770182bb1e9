package dev.ordo.transaction.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.ordo.bulk.KeyRange;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.coordinator.build.BuildCoordinator;
import dev.ordo.coordinator.build.BuildRunner;
import dev.ordo.coordinator.build.OwnBuild;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.MemberScans;
import dev.ordo.sql.TableBuilds;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogDependencies;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CertificationKeys;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.statemachine.build.BuildHeader;
import dev.ordo.statemachine.build.BuildStage;
import dev.ordo.statemachine.build.TableBuilder;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BuildSection;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.TransactionSpill;
import dev.ordo.transaction.snapshot.ComparingReader;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the passes of a transaction's DDL as builds. Their rows enter neither its read set nor its write set: each site computes the
 * output for the state at the commit. A later statement that reads an output gets a copy for the transaction's snapshot.
 */
public final class BuildParticipant implements TransactionParticipant, TableBuilds {
    /** The sites hold the transaction's own writes to the inputs of a build in memory. */
    private static final int MAX_DEFINITION_BYTES = 32 << 20;

    /** A transaction that reads more rows of an output depends on all rows of its input. */
    private static final int MAX_CERTIFIED_ROW_COUNT = 10_000;

    private final RecordingTransaction transaction;
    private final BuildCoordinator coordinator;
    private final ClientContext client;
    private final RandomGenerator random;
    private final Supplier<MemberScans> memberScans;
    private final List<TransactionBuild> builds = new CopyOnWriteArrayList<>();

    /** The tables and indexes on all of whose rows a result depends, without a recorded read. */
    private final Set<Integer> observedStorageIds = new TreeSet<>();

    /** The same before the running attempt. */
    private Set<Integer> earlierObservedStorageIds = Set.of();

    /** Those of the failed and the undone builds that the snapshot has yet to confirm, now and before the running attempt. */
    private final List<BuildVerdict> verdicts = new ArrayList<>();

    private List<BuildVerdict> earlierVerdicts = List.of();

    private final Set<Integer> tableOids = new HashSet<>();

    /** The outputs of the builds that a rollback has undone. A scan of one may end later. */
    private final Set<Integer> undoneStorageIds = new HashSet<>();

    public BuildParticipant(
            RecordingTransaction transaction,
            BuildCoordinator coordinator,
            ClientContext client,
            RandomGenerator random,
            Supplier<MemberScans> memberScans) {
        this.memberScans = memberScans;
        this.transaction = transaction;
        this.coordinator = coordinator;
        this.client = client;
        this.random = random;
    }

    /** Returns whether the transaction has had a build on the table with tableOid. */
    public boolean hasBuiltFrom(int tableOid) {
        return tableOids.contains(tableOid);
    }

    /** Returns the ids of the committed storage whose rows the builds replace. */
    public List<Integer> listRewrittenStorageIds() {
        return builds.stream()
                .filter(build -> build.isRewrite)
                .map(build -> build.stages.getFirst().sourceStorageId())
                .distinct()
                .toList();
    }

    /** Returns whether key belongs to the output of a build. */
    public boolean isOutput(byte[] key) {
        return findProducer(TableWatches.getStorageId(key)) != null;
    }

    private @Nullable TransactionBuild findProducer(int storageId) {
        for (TransactionBuild build : builds) {
            if (build.outputStorageIds.contains(storageId)) {
                return build;
            }
        }
        return null;
    }

    @Override
    public boolean hasMoreCommittedRowsThan(Table table, int rowCount) {
        TransactionBuild producer = findProducer(table.storageId());
        Read rows = Read.ofStorage(
                producer == null
                        ? table.storageId()
                        : producer.stages.getFirst().sourceStorageId());
        try (Cursor cursor = transaction.getSnapshot().scan(rows.key(), rows.end(), false, transaction.getReadMode())) {
            // The transaction's own scan of an output would conflict with each writer of its source.
            int maxRowCount = producer == null && !transaction.hasTinyThresholds() ? rowCount : 0;
            int foundCount = 0;
            while (foundCount <= maxRowCount && cursor.next()) {
                foundCount++;
            }
            return foundCount > maxRowCount;
        }
    }

    @Override
    public boolean tryRunBuild(TableBuild definition, Catalog catalog, ExecutionContext context) {
        requireWorker(transaction.getReadMode());
        transaction.checkWriteAllowed();
        TransactionBuild producer = findProducer(definition.source().storageId());
        List<BuildStage> stages = new ArrayList<>(producer == null ? List.of() : producer.stages);
        Set<Integer> inputStorageIds = new TreeSet<>(definition.listParentStorageIds(catalog));
        TransactionSpill spill = transaction.findSpill();
        if (spill != null
                && spill.listWrittenStorageIds().stream()
                        .anyMatch(storageId ->
                                storageId == definition.source().storageId() || inputStorageIds.contains(storageId))) {
            return false;
        }
        stages.add(createStage(definition, inputStorageIds, context));
        ByteWriter encoding = new ByteWriter();
        stages.forEach(stage -> stage.encode(encoding));
        if (encoding.size() > MAX_DEFINITION_BYTES
                || inputStorageIds.stream().anyMatch(storageId -> findProducer(storageId) != null)) {
            return false;
        }
        // The sites take a new parent index from the own writes. With this read, the scan that has filled it stays
        // certified.
        inputStorageIds.forEach(storageId -> transaction.exists(TableLayout.encodePrefix(storageId)));
        inputStorageIds.add(stages.getFirst().sourceStorageId());
        inputStorageIds.forEach(storageId ->
                transaction.usedCatalog.getCatalogLookups().addKey(CertificationKeys.ofStorage(storageId)));
        TransactionBuild build = new TransactionBuild(
                coordinator.openBuild(random.nextLong(), client::checkInterrupted),
                stages,
                inputStorageIds,
                definition.listOutputStorageIds());
        try {
            build.handle.sendChunk(new BuildHeader(
                            definition.source().name(),
                            definition.describeWork(),
                            0,
                            Stream.concat(Stream.of(stages.getFirst().sourceStorageId()), inputStorageIds.stream())
                                    .distinct()
                                    .map(KeyRange::ofStorage)
                                    .toList(),
                            List.of(),
                            List.of())
                    .encode());
            for (int start = 0; start < encoding.size(); start += OwnBuild.CHUNK_BYTES) {
                build.handle.sendChunk(Arrays.copyOfRange(
                        encoding.array(), start, Math.min(encoding.size(), start + OwnBuild.CHUNK_BYTES)));
            }
            build.handle.runBuild();
            CatalogDependencies.invalidateAll(
                    transaction); // This write tells the savepoints before and after the build apart.
        } catch (RuntimeException e) {
            build.handle.discard();
            if (e.getCause() instanceof ReplayDeniedException) {
                return false;
            }
            observedStorageIds.addAll(inputStorageIds); // The transaction may outlive the error.
            if (!(e instanceof SqlException buildError)) {
                throw e;
            }
            SqlException error = translateRowError(buildError);
            if (BuildVerdict.isRowError(error)) {
                verdicts.add(new BuildVerdict(build, error.code()));
            }
            throw error;
        }
        build.writeCount = transaction.getWriteCount();
        build.isRewrite = definition.copiesRows()
                && definition.source().oid() == definition.target().oid()
                && (producer == null || producer.isRewrite);
        builds.add(build);
        tableOids.add(definition.source().oid());
        transaction.setStateView(OutputReader::new);
        return true;
    }

    private BuildStage createStage(TableBuild definition, Set<Integer> parentStorageIds, ExecutionContext context) {
        int sourceStorageId = definition.source().storageId();
        List<Write> ownWrites = transaction.getResidentNetWrites().stream()
                .filter(write -> write.end() == null)
                .filter(write -> CatalogKeys.isVersionKey(write.key())
                        || CatalogKeys.isObjectKey(write.key())
                        || write.getStorageId() == sourceStorageId
                        || parentStorageIds.contains(write.getStorageId()))
                .toList();
        return new BuildStage(
                definition.encode(),
                sourceStorageId,
                context.getRoleName(),
                context.getSearchPath(),
                context.getTimeZone(),
                context.getIntervalStyle(),
                context.getDateOrder(),
                context.getTransactionTimestamp(),
                context.getStatementTimestamp(),
                new UUID(random.nextLong(), random.nextLong()),
                ownWrites);
    }

    @Override
    public MemberScans getMemberScans() {
        return memberScans.get();
    }

    @Override
    public OptionalLong certifyKeyCount() {
        OptionalLong keyCount = builds.getLast().handle.findStableKeyCount();
        builds.getLast().keyCount = keyCount.orElse(-1);
        return keyCount;
    }

    /** The committed rows, and the outputs of the builds. */
    private final class OutputReader implements StoreReader {
        private final StoreReader committed;

        OutputReader(StoreReader committed) {
            this.committed = committed;
        }

        @Override
        public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
            return selectReader(key, mode).get(key, mode);
        }

        @Override
        public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
            return selectReader(from, mode).scan(from, to, reverse, mode);
        }

        private StoreReader selectReader(byte[] key, BlockingMode mode) {
            TransactionBuild build = findProducer(TableWatches.getStorageId(key));
            if (build == null) {
                return committed;
            }
            requireWorker(mode);
            if (build.snapshotOutput == null) {
                transaction.pinSnapshot();
                build.snapshotOutput = buildForSnapshot(build, transaction.getSnapshot());
            }
            BulkLoad grantOutput = findGrantOutput(build);
            return grantOutput == null
                    ? build.snapshotOutput
                    : new ComparingReader(build.snapshotOutput, grantOutput, ComparingReader.Comparison.VALUES);
        }
    }

    /** Returns the output for the source as the previous holders of the transaction's locks have left it, or null if that is unchanged. */
    private @Nullable BulkLoad findGrantOutput(TransactionBuild build) {
        Snapshot grantState = transaction.getGrantSnapshot();
        if (grantState == null) {
            return null;
        }
        if (build.grantSeqno != grantState.getSeqno()) {
            TransactionBuild.SourceVersion source = readSourceVersion(build, grantState);
            if (!source.equals(
                    build.grantSource != null
                            ? build.grantSource
                            : readSourceVersion(build, transaction.getSnapshot()))) {
                BulkLoad output = buildForSnapshot(build, grantState);
                if (transaction.getOpenCursorCount() == 0) {
                    build.closeGrantOutputs();
                }
                build.grantOutputs.add(output);
            }
            build.grantSource = source;
            build.grantSeqno = grantState.getSeqno();
        }
        return build.grantOutputs.isEmpty() ? null : build.grantOutputs.getLast();
    }

    /** Returns whether the transaction has read its rewrite of the table with storageId, and that table has changed since its snapshot. It blocks. */
    public boolean hasOutdatedRewrite(int storageId) {
        try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
            return builds.stream()
                    .anyMatch(build -> build.isRewrite
                            && build.snapshotOutput != null
                            && build.stages.getFirst().sourceStorageId() == storageId
                            && !readSourceVersion(build, latest)
                                    .equals(readSourceVersion(build, transaction.getSnapshot())));
        }
    }

    private TransactionBuild.SourceVersion readSourceVersion(TransactionBuild build, Snapshot state) {
        long lastSeqno = 0;
        long rowCount = 0;
        try (Cursor rows =
                KeyRange.ofStorage(build.stages.getFirst().sourceStorageId()).scan(state)) {
            for (; rows.next(); rowCount++) {
                lastSeqno = Math.max(lastSeqno, rows.getSeqno());
                client.checkInterrupted();
            }
        }
        return new TransactionBuild.SourceVersion(lastSeqno, rowCount);
    }

    private BulkLoad buildForSnapshot(TransactionBuild build, Snapshot snapshot) {
        try {
            return computeOutput(build, snapshot);
        } catch (SqlException e) {
            throw e.code().startsWith("2")
                    ? new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: a row has satisfied a new constraint only since the snapshot",
                            e)
                    : e;
        }
    }

    private BulkLoad computeOutput(TransactionBuild build, Snapshot snapshot) {
        LocalDatabase database = transaction.database;
        return TableBuilder.buildOnce(
                database.store,
                database.sqlEngine,
                build.stages,
                snapshot,
                BuildRunner.createWorkers(),
                client::checkInterrupted);
    }

    /** Returns whether the client has a result of a build that the snapshot has not confirmed. */
    public boolean hasVerdicts() {
        return !verdicts.isEmpty();
    }

    /** Throws 40001 unless the final snapshot gives each failed or undone build the same result. The commit certifies their inputs. */
    private void confirmVerdicts() {
        for (BuildVerdict verdict : verdicts) {
            if (!verdict.isRepeatedBy(() -> computeOutput(verdict.build(), transaction.getSnapshot()))) {
                throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: a concurrent update has changed the result of a build that has failed or was rolled back")
                        .withHint("Retry the transaction.");
            }
        }
        verdicts.clear();
    }

    private static void requireWorker(BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** Returns whether {@link #finishExecution} has anything to do. */
    public boolean isUsed() {
        return !builds.isEmpty() || !observedStorageIds.isEmpty();
    }

    /** Completes the read set, and waits until the sites are ready for the commit. Call it on a worker, after the last statement. */
    public void finishExecution() {
        confirmVerdicts();
        TransactionSpill spill = transaction.findSpill();
        if (spill != null) {
            spill.finishExecution(CpuPacer::paceCurrentTask);
        }
        undoneStorageIds.removeIf(storageId -> findProducer(storageId) != null
                || transaction.loadCommittedCatalog().getObjects(Table.class).stream()
                        .anyMatch(table -> table.hasStorage(storageId)));
        takeOutputReads(undoneStorageIds);
        for (TransactionBuild build : builds) {
            List<Read> reads = takeOutputReads(build.outputStorageIds);
            if (reads.stream().mapToLong(read -> 1 + read.rowCount()).sum() <= MAX_CERTIFIED_ROW_COUNT
                    && (spill == null || Collections.disjoint(spill.listReadStorageIds(), build.outputStorageIds))) {
                build.certifiedReads = reads;
            } else {
                observedStorageIds.add(build.stages.getFirst().sourceStorageId());
            }
        }
        for (int storageId : observedStorageIds) {
            Read all = Read.ofStorage(storageId);
            try (KeyValueCursor rows = transaction.scan(all.key(), requireNonNull(all.end()), false)) {
                while (rows.next()) {
                    CpuPacer.paceCurrentTask();
                }
            }
        }
        if (spill != null) {
            uploadSpill(spill);
        }
        prepareSites();
    }

    /** Waits until the commit will find little left to do. It returns at once if an earlier call still suffices. */
    public void prepareSites() {
        try {
            OwnBuild.prepareCommit(
                    Lists.transform(builds, build -> build.handle),
                    transaction.initialClusterVersion >= ClusterVersion.SECOND_CORRECTIONS);
        } catch (SqlException e) {
            throw translateRowError(e);
        }
    }

    /** A build reads the latest rows. After a change of the definitions that it uses, the error of a row may be one that no serial order gives. */
    private SqlException translateRowError(SqlException error) {
        return (error.code().startsWith("2") || error.state() == SqlState.INTERNAL_ERROR)
                        && transaction
                                .database
                                .stateMachine
                                .getCatalogCertifier()
                                .getLog()
                                .hasInvalidated(
                                        transaction
                                                .usedCatalog
                                                .getCatalogLookups()
                                                .copyKeys(),
                                        transaction.getSnapshotSeqno())
                ? new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: a concurrent schema change affects a build",
                                error)
                        .withHint("Retry the transaction.")
                : error;
    }

    private void uploadSpill(TransactionSpill spill) {
        TransactionBuild upload = new TransactionBuild(
                coordinator.openBuild(random.nextLong(), client::checkInterrupted), List.of(), Set.of(), List.of());
        upload.writeCount = transaction.getWriteCount() + 1;
        builds.add(upload);
        if (transaction.getWriteCount() > 0) {
            CatalogDependencies.invalidateAll(
                    transaction); // The sites ingest the output before the first write of the commit.
        }
        // No other transaction can have written the storage that this one has allocated.
        int firstNewStorageId = transaction.loadCommittedCatalog().getVersion().nextStorageId();
        try {
            new SpillUpload(transaction, upload.handle)
                    .sendAll(
                            spill.getReads(),
                            requireNonNull(transaction.findSpilledWrites()),
                            storageId -> storageId < firstNewStorageId);
        } catch (StorageException e) {
            throw TransactionSpill.createDiskError(e);
        }
        upload.handle.runBuild();
    }

    /** Removes the reads of outputs from the read set. No site stores them, so the hints of each site would decide their certification. */
    private List<Read> takeOutputReads(Collection<Integer> outputStorageIds) {
        return transaction.readSet.dropReads(
                0,
                read -> (read.isPointRead() || read.end() != null)
                        && outputStorageIds.contains(TableWatches.getStorageId(read.key())));
    }

    @Override
    public void rollbackWrites(int writeCount) {
        while (!builds.isEmpty() && builds.getLast().writeCount > writeCount) {
            TransactionBuild undone = builds.removeLast();
            takeOutputReads(undone.outputStorageIds);
            undoneStorageIds.addAll(undone.outputStorageIds);
            observedStorageIds.addAll(undone.inputStorageIds); // The client has seen that no row makes it fail.
            if (!undone.stages.isEmpty()) {
                verdicts.add(new BuildVerdict(undone, null));
            }
            undone.handle.discard();
            undone.closeSnapshotOutput();
        }
    }

    @Override
    public int createSavepoint() {
        earlierObservedStorageIds = Set.copyOf(observedStorageIds);
        earlierVerdicts = List.copyOf(verdicts);
        return 0;
    }

    /** The client has seen nothing of an attempt that restarts. */
    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (cause == RollbackCause.STATEMENT_RESTART) {
            observedStorageIds.retainAll(earlierObservedStorageIds);
            verdicts.retainAll(earlierVerdicts);
        }
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        if (!builds.isEmpty()) {
            List<BuildSection.Build> sectionBuilds = Lists.transform(
                    builds, build -> new BuildSection.Build(build.handle.id, build.keyCount, build.certifiedReads));
            commit.setSection(BuildSection.TAG, new BuildSection(sectionBuilds).encode());
        }
    }

    @Override
    public void releaseResources() {
        builds.forEach(build -> build.handle.discard());
    }

    @Override
    public void complete(CommitResult result) {
        builds.forEach(TransactionBuild::closeSnapshotOutput);
    }
}
