package dev.ordo.transaction.statement;

import static java.util.Objects.requireNonNull;

import dev.ordo.changestream.recording.ChangeRecorder;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.TableSizes;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.message.CapturedSettings;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.SessionEffects;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.lock.LockParticipant;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.readset.BackfillScans;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.request.RequestIdParticipant;
import dev.ordo.transaction.request.TenantUses;
import dev.ordo.transaction.sequence.SequenceParticipant;
import dev.ordo.transaction.snapshot.StoredTableSizes;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SQL engine's context in a transaction's first execution. It captures the nondeterministic inputs in the running {@link
 * StatementAttempt}, and passes all other calls to the participant concerned, which it creates on first use.
 */
public final class OriginContext implements ExecutionContext, DetachedContexts {
    private static final long SOLE_QUERY_REPLANNING_ROW_COUNT = 10_000;
    private static final long REPLANNING_ROW_COUNT = 200_000;

    public final SessionState session;
    public final ClientContext client;

    /** Those whose state lasts through all executions of the transaction. */
    public final Participants participants;

    final StatementEnvironment environment;
    private long transactionTimestamp;
    private boolean areRowLocksForbidden;

    /** 0 until it is first asked for. */
    private long transactionId;

    private @Nullable ExportView exportView;
    private @Nullable DeferredConstraints deferredConstraints;

    // The running attempt, or else the last one, in which a streaming result continues. Null before the first.
    private @Nullable StatementAttempt attempt;
    private @Nullable ExecutionBudget budget;
    private @Nullable ContinuedStatement continuedStatement;

    public OriginContext(StatementEnvironment environment, SessionState session) {
        this(environment, session, session.client, new Participants());
    }

    private OriginContext(
            StatementEnvironment environment, SessionState session, ClientContext client, Participants participants) {
        this.environment = environment;
        this.session = session;
        this.client = client;
        this.participants = participants;
        this.transactionTimestamp = readClock();
    }

    /** Begins an execution of the transaction, which takes over snapshot and reads it through reader. */
    public RecordingTransaction beginExecution(Snapshot snapshot, StoreReader reader, boolean isAlwaysReadOnly) {
        return new OriginTransaction(environment, client, snapshot, reader, isAlwaysReadOnly);
    }

    StatementAttempt beginAttempt(@Nullable KeyValueTransaction transaction, BlockingMode mode) {
        attempt = new StatementAttempt(transaction, mode);
        budget = new ExecutionBudget(environment.scheduler(), environment.memory(), client, mode);
        return attempt;
    }

    public StatementAttempt getAttempt() {
        return requireNonNull(attempt);
    }

    ExecutionBudget getBudget() {
        return requireNonNull(budget);
    }

    public LockParticipant getLocks() {
        LockParticipant known = participants.find(LockParticipant.class);
        return known != null
                ? known
                : participants.add(
                        new LockParticipant(environment.locks(), session.getLocks(), this::findRequestIdRefusal));
    }

    /** For a transaction that never commits, and so could not release them. */
    public void forbidRowLocks() {
        areRowLocksForbidden = true;
        RowLockParticipant rowLocks = participants.find(RowLockParticipant.class);
        if (rowLocks != null) {
            rowLocks.complete(CommitResult.Discarded.ROLLED_BACK);
        }
    }

    public RowLockParticipant getRowLocks() {
        RowLockParticipant known = participants.find(RowLockParticipant.class);
        return known != null ? known : participants.add(new RowLockParticipant(getLocks()));
    }

    @Override
    public RowLocker getRowLocker() {
        if (areRowLocksForbidden) {
            throw SqlException.unsupported("a locking clause in a cursor WITH HOLD");
        }
        return getAttempt().findRecording() == null
                ? RowLocker.UNCONTENDED
                : getRowLocks().getLocker(getAttempt());
    }

    private @Nullable SqlException findRequestIdRefusal(Snapshot state) {
        RequestIdParticipant requestId = participants.find(RequestIdParticipant.class);
        return requestId == null ? null : requestId.findRefusal(state);
    }

    public SequenceParticipant getSequences() {
        SequenceParticipant known = participants.find(SequenceParticipant.class);
        return known != null
                ? known
                : participants.add(new SequenceParticipant(session.getSequences(), client, environment.random()));
    }

    private StatementNotices getNotices() {
        StatementNotices known = participants.find(StatementNotices.class);
        return known != null ? known : participants.add(new StatementNotices(client));
    }

    /** Adds the transaction's notices to target instead of sending them. */
    public void collectNotices(List<SessionEffects.Notice> target) {
        getNotices().collectedNotices = target;
    }

    /** Runs work with the timestamps of statement, and within its limit on notices. */
    public <T extends @Nullable Object> T continueStatement(ContinuedStatement statement, Supplier<T> work) {
        if (statement.transactionTimestamp == 0) {
            statement.transactionTimestamp = getTransactionTimestamp();
            statement.statementTimestamp = getStatementTimestamp();
        }
        continuedStatement = statement;
        getAttempt().timestamp = statement.statementTimestamp;
        getNotices().byteCount = statement.noticeByteCount;
        try {
            return work.get();
        } finally {
            continuedStatement = null;
            statement.noticeByteCount = getNotices().byteCount;
        }
    }

    /** Lets a streaming result compute its next row on a worker. Each row has its own limit on notices. */
    void continueStreaming() {
        getAttempt().continueStreaming();
        getBudget().allowBlocking();
        StatementNotices notices = participants.find(StatementNotices.class);
        if (notices != null) {
            notices.byteCount = 0;
        }
    }

    @Override
    public <T extends @Nullable Object> T runAsClient(Function<ExecutionContext, T> work) {
        return new OriginContext(environment, session, client, participants)
                .runDetached(null, BlockingMode.BLOCKING, work);
    }

    @Override
    public <T extends @Nullable Object> T runAsSystem(Function<ExecutionContext, T> work) {
        return new OriginContext(environment, session, SystemClient.INSTANCE, new Participants())
                .runDetached(null, BlockingMode.BLOCKING, work);
    }

    /** Runs work on state, which is not the transaction's, so that it records nothing. */
    public <T extends @Nullable Object> T runDetached(
            @Nullable KeyValueTransaction state, BlockingMode mode, Function<ExecutionContext, T> work) {
        beginAttempt(state, mode);
        try {
            return work.apply(this);
        } finally {
            getBudget().releaseMemory();
        }
    }

    public void setTransactionTimestamp(long timestamp) {
        transactionTimestamp = timestamp;
    }

    /** Returns a number that no other transaction of the cluster gets. */
    public long getTransactionId() {
        transactionId =
                transactionId != 0 ? transactionId : environment.rowIds().nextId();
        return transactionId;
    }

    @Nullable
    DeferredConstraints findDeferredConstraints() {
        return deferredConstraints;
    }

    public boolean hasDeferredChecks() {
        return deferredConstraints != null && !deferredConstraints.isEmpty();
    }

    public DeferredConstraints.Modes getConstraintModes() {
        return deferredConstraints == null ? DeferredConstraints.Modes.INITIAL : deferredConstraints.getModes();
    }

    public void restoreConstraintModes(DeferredConstraints.Modes modes) {
        if (deferredConstraints != null) {
            deferredConstraints.restoreModes(modes);
        }
    }

    private long readClock() {
        return DateTimes.fromUnixMicros(environment.scheduler().getWallClockMicros());
    }

    public int getClusterVersion() {
        return environment.database().getClusterVersion();
    }

    @Override
    public String getRoleName() {
        return client.getRoleName();
    }

    @Override
    public void checkRole(Catalog catalog) {
        client.checkRole(catalog);
    }

    @Override
    public List<String> getSearchPath() {
        return client.getSearchPath();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return client.getIntervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return client.getDateOrder();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return client.getTimeZone();
    }

    @Override
    public Runnable saveSettings() {
        return client.saveSettings();
    }

    @Override
    public long getTransactionTimestamp() {
        return continuedStatement != null ? continuedStatement.transactionTimestamp : transactionTimestamp;
    }

    @Override
    public long getStatementTimestamp() {
        StatementAttempt running = getAttempt();
        if (running.timestamp == 0) {
            running.timestamp = running.captureInput(CapturedValues.STATEMENT_TIMESTAMP, readClock());
        }
        return running.timestamp;
    }

    @Override
    public long getClockTimestamp() {
        return getAttempt().captureInput(CapturedValues.CLOCK_TIMESTAMP, readClock());
    }

    @Override
    public long nextRandomLong() {
        return getAttempt()
                .captureInput(CapturedValues.RANDOM_BITS, environment.random().nextLong());
    }

    @Override
    public long nextRowId() {
        return getAttempt()
                .captureInput(CapturedValues.ROW_ID, environment.rowIds().nextId());
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        return getSequences().drawValue(sequence, getAttempt());
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        getAttempt().checkSessionUseAllowed("currval or lastval");
        return getSequences().getCurrentValue(sequence, getAttempt());
    }

    @Override
    public int getLastSequenceOid() {
        return getSequences().getLastOid();
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        getAttempt().checkSessionUseAllowed("setval");
        getSequences().setCurrentValue(sequence, value, getAttempt());
    }

    @Override
    public void reportSetval(Sequence sequence) {
        getSequences().recordSetval(sequence, getAttempt());
    }

    @Override
    public boolean tryClaimSequenceValues(Sequence sequence, SequenceStore.Counter counter) {
        // A notice may have shown a value that the next attempt does not draw.
        return getSequences()
                .tryClaimValues(sequence, counter, getAttempt(), !getNotices().hasSentNotices());
    }

    @Override
    public SequenceStore.@Nullable Counter reclaimSequenceValues(Sequence previous, Sequence altered) {
        return getSequences().reclaimValues(previous, altered, getAttempt());
    }

    /** A transaction's snapshot without its own writes. Reads of keyspace are not recorded. */
    record CommittedState(KeyValueTransaction keyspace, long seqno) {}

    @Nullable
    CommittedState openCommittedState() {
        Snapshot snapshot = getAttempt().findSnapshot();
        return snapshot == null
                ? null
                : new CommittedState(
                        new BufferedTransaction(snapshot, getAttempt().getMode()), snapshot.getSeqno());
    }

    @Override
    public void chargeRows(int rowCount) {
        getBudget().chargeRows(rowCount);
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        getBudget().reserveWorkingMemory(byteCount);
    }

    @Override
    public void reserveParserMemory(String text) {
        reserveWorkingMemory(HeapEstimates.estimatePlanBytes(text));
    }

    @Override
    public void reserveMemory(long byteCount) {
        getAttempt().disableReplay("it needs over 1 MiB for sorting, hashing or computed values");
        getBudget().reserveMemory(byteCount);
    }

    @Override
    public long estimatePaddingBytes(long arrayBytes) {
        return HeapPadding.estimateBytes((int) Math.min(arrayBytes, 1 << 30));
    }

    @Override
    public long getSpillThresholdBytes() {
        SpillSpace space = environment.spillSpace();
        return space == null ? Long.MAX_VALUE : space.getThresholdBytes();
    }

    @Override
    public SpillSpace.SpillFile createSpillFile() {
        getAttempt().requireWorker();
        getAttempt().disableReplay("it spills a sort or an aggregate to disk");
        return requireNonNull(environment.spillSpace()).createFile();
    }

    @Override
    public void denyReplay(String construct) {
        getAttempt().denyReplay(construct);
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        if (!getAttempt().hasQueriedCatalog()) { // DDL may report that it now has nothing to do.
            getAttempt().checkSessionUseAllowed("a notice");
        }
        getNotices().raiseNotice(severity, notice, getAttempt());
    }

    @Override
    public @Nullable ProcedureProgress findProcedureProgress() {
        return client.findProcedureProgress();
    }

    /** A query that starts over is certified by its ranges alone, which matters only if its transaction writes. */
    @Override
    public long getReplanningRowCount() {
        return client.isStatementAlone() ? SOLE_QUERY_REPLANNING_ROW_COUNT : REPLANNING_ROW_COUNT;
    }

    @Override
    public TableSizes getTableSizes() {
        return new StoredTableSizes(environment.database().store);
    }

    @Override
    public @Nullable ExportView getExportView() {
        ExportView.Client exportClient = client.findExportClient();
        if (exportView == null && exportClient != null) {
            exportView = new ExportView(exportClient, environment.database().sqlEngine::prepareForDump);
        }
        return exportView;
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        if (deferredConstraints == null) {
            deferredConstraints = new DeferredConstraints(byteCount -> {
                RecordingTransaction recording = getAttempt().findRecording();
                if (recording != null) {
                    recording.footprint.retainBytes(byteCount);
                }
            });
        }
        return deferredConstraints;
    }

    @Override
    public TransactionLocks getTransactionLocks() {
        return (key, isShared, waits) -> getLocks().acquireTransactionLock(key, isShared, waits, getAttempt());
    }

    @Override
    public <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return client.runAsOwner(ownerName, action);
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        getAttempt().checkSessionUseAllowed(name);
        getAttempt().disableReplay("it reads " + name);
        getAttempt().requireWorker();
        return environment.siteCalls().readRelation(name, this);
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        getAttempt().checkSessionUseAllowed(name);
        LockParticipant locks = participants.find(LockParticipant.class);
        if (locks != null) {
            locks.acquireDeferredLocks();
        }

        SiteFunctionEffects known = participants.find(SiteFunctionEffects.class);
        SiteFunctionEffects effects = known != null ? known : participants.add(new SiteFunctionEffects(client));
        effects.beginCall(name, getAttempt());
        if (name.equals(CapturedSettings.FUNCTION_NAME)) {
            recordCustomSettings(); // A statement may have changed one since it reported its objects.
        }
        Object result = environment.siteCalls().callFunction(name, arguments, this);
        if (name.equals(CapturedSettings.FUNCTION_NAME) && getClusterVersion() >= ClusterVersion.CAPTURED_SETTINGS) {
            effects.captureSetting((String) arguments[0], (String) result, getAttempt());
        } else {
            getAttempt().disableReplay("it calls " + name);
            getAttempt().recordSideEffect();
        }
        return result;
    }

    @Override
    public @Nullable EscrowWrites getEscrowWrites() {
        StatementAttempt running = getAttempt();
        RecordingTransaction recording = running.findRecording();
        if (running.escrowRecorder == null && recording != null && recording.hasReturnedRows()) {
            running.escrowRecorder = EscrowReads.of(recording).createRecorder();
        }
        return running.escrowRecorder;
    }

    @Override
    public void reportCatalogRead() {
        getAttempt().recordCatalogQuery();
    }

    @Override
    public void reportObjectUse(List<Integer> oids) {
        RecordingTransaction recording = getAttempt().findRecording();
        if (recording != null) {
            // The transaction may set its request id later.
            String roleName = client.getSessionRoleName();
            if (!roleName.equals(client.getUserName())) {
                TenantUses.getOrCreate(participants).recordRole(roleName, recording.getStepCount());
            }
            recordCustomSettings();
            RequestIdParticipant requestId = participants.find(RequestIdParticipant.class);
            if (requestId != null) {
                requestId.prepareObjectUse(recording);
            }
            recording.usedCatalog.recordObjectUse(oids);
            if (requestId != null) {
                requestId.checkObjectUse(oids, getAttempt());
            }
        }
    }

    private void recordCustomSettings() {
        Map<String, String> settings = client.listCustomSettings();
        if (!settings.isEmpty()) {
            TenantUses.getOrCreate(participants).recordSettings(settings);
        }
    }

    @Override
    public void reportSearchPath(List<String> searchPath, String roleName) {
        RecordingTransaction recording = getAttempt().findRecording();
        if (recording != null) {
            recording.usedCatalog.recordSearchPath(searchPath, roleName);
        }
    }

    @Override
    public Catalog trackLookups(Catalog catalog) {
        return getAttempt().trackLookups(catalog);
    }

    @Override
    public @Nullable BuildParticipant findTableBuilds() {
        RecordingTransaction recording = getAttempt().findRecording();
        if (recording == null || recording.initialClusterVersion < ClusterVersion.BUILDS) {
            return null;
        }
        BuildParticipant known = recording.participants.find(BuildParticipant.class);
        return known != null
                ? known
                : recording.participants.add(new BuildParticipant(
                        recording,
                        environment.builds(),
                        client,
                        environment.random(),
                        () -> BackfillScans.of(recording, this)));
    }

    @Override
    public IdAllocator getIdAllocator() {
        return getClusterVersion() < ClusterVersion.CATALOG_CERTIFICATION
                ? IdAllocator.SEQUENTIAL
                : (kind, minId, idCount) -> {
                    getAttempt().requireWorker();
                    getAttempt().getRecording().checkWriteAllowed();
                    return environment.catalogIds().allocateIds(kind, minId, idCount);
                };
    }

    @Override
    public void reportModification(boolean isOutermost) {
        getAttempt().recordModification(isOutermost);
    }

    @Override
    public void reportMemberScan(int tableOid, int memberOid) {
        RecordingTransaction recording = getAttempt().findRecording();
        BuildParticipant builds = recording == null ? null : recording.participants.find(BuildParticipant.class);
        if (recording != null && (builds == null || !builds.hasBuiltFrom(tableOid))) {
            BackfillScans.of(recording, this).addLastRead(tableOid, memberOid);
        }
    }

    @Override
    public void reportSchemaEvent(SchemaEvent event) {
        RecordingTransaction recording = getAttempt().findRecording();
        if (recording != null) {
            ChangeRecorder.of(recording).addEvent(event);
        }
    }

    @Override
    public void reportRoutineDdl(String text) {
        client.reportRoutineDdl(text);
    }

    @Override
    public boolean mayHaveReplicationSlot() {
        RecordingTransaction recording = getAttempt().findRecording();
        return recording != null && ChangeRecorder.mayHaveSlot(recording);
    }
}
