package dev.ordo.transaction.statement;

import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.engine.system.SiteRelations;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.AdvisoryLockTable;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.CapturedModes;
import dev.ordo.statemachine.CapturedSettings;
import dev.ordo.statemachine.CapturedValues;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.ModificationReport;
import dev.ordo.statemachine.Replayer;
import dev.ordo.statemachine.SessionEffects.Notice;
import dev.ordo.statemachine.StatementDefinition;
import dev.ordo.statemachine.StreamLog;
import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.ReplicationSlots;
import dev.ordo.transaction.SlotAdministration;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.activity.StatementTexts;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.lock.LockVisibility;
import dev.ordo.transaction.readset.BuiltInQueries;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.request.RequestIdParticipant;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.sequence.SequenceRecall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies the nondeterministic inputs of a transaction's first execution, and captures them for replay. */
public final class OriginContext implements ExecutionContext {
    /** The budget of a statement on an event loop: about a millisecond. */
    private static final int MAX_NON_BLOCKING_ROW_COUNT = 2000;

    /** The same budget for rows that each need a block of a table file to be decompressed. */
    private static final int MAX_NON_BLOCKING_BLOCK_BYTES = 192 << 10;

    /** The budget for statements whose rows are expensive. It is far above the usual time, which a pause must not exceed. */
    private static final long MAX_NON_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_DRAW_ATTEMPT_COUNT = 8;

    private static final int TIME_CHECK_ROW_COUNT = 4;
    private static final int WORKING_MEMORY_STEP_BYTES = 256 << 10;

    private static final int BLOCK_CHECK_ROW_COUNT = 16;
    private static final int INTERRUPT_CHECK_ROW_COUNT = 256;
    private static final int MAX_HELD_NOTICE_COUNT = 64;
    private static final long[] NO_VALUES = {};

    /** A running statement's notices stay in the output buffer, so those beyond this size are dropped. */
    private static final long MAX_NOTICE_BYTES = 4 << 20;

    private static final int NOTICE_OVERHEAD_BYTES = 64;

    /** Replay delays all commits at every site, so it is not offered once a transaction has executed for this long. */
    private static final long MAX_REPLAYED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Connection connection;
    private final ClientContext client;
    private long transactionTimestamp;
    public final LockVisibility lockVisibility;
    public final RequestIdParticipant requestIdCheck;
    public final StatementEffects effects;
    private @Nullable ExportView exportView;
    private @Nullable DeferredConstraints deferredConstraints;
    private DeferredConstraints.Modes modesBeforeStatement = DeferredConstraints.Modes.INITIAL;

    /** By tag: sequence values drawn by an attempt that would have blocked, which its repetition uses first. */
    private @Nullable Map<Long, ArrayDeque<Long>> unusedSequenceValues;

    private @Nullable Catalog latestCatalog;
    private long latestCatalogSeqno;

    /** The total duration of the captured statements. */
    private long executionNanos;

    /** Whether it has a lock that only certification enforces, as below cluster version 3. */
    private boolean hasCertifiedLock;

    // The state of the current statement.
    private long statementStartNanos;
    private long noticeByteCount;
    private @Nullable ContinuedStatement continuedStatement;
    private @Nullable KeyValueTransaction transaction;
    private boolean isNonBlocking;
    private boolean hasSideEffects;
    private boolean areEffectsForbidden;
    private @Nullable Runnable sequenceRestoration;
    private @Nullable PreparedSql runningStatement;
    private boolean hasCalledSiteFunction;
    private boolean hasReadSlots;
    private boolean hasQueriedCatalog;
    public final ModificationReport modifications = new ModificationReport();

    /** 0 until it is first asked for. */
    private long transactionId;

    private long @Nullable [] repeatedValues;
    private @Nullable String replayObstacle;
    private @Nullable String deniedConstruct;
    private Set<String> capturedSettingNames = Set.of();
    private long statementTimestamp;
    private long chargedRowCount;
    private long firstBlockByteCount;
    private long reservedByteCount;
    private long workingByteCount;

    private long[] capturedValues = NO_VALUES;
    private int capturedLength;
    private EscrowReads.@Nullable Recorder escrowRecorder;
    private @Nullable SqlException staleWarning;

    /** Held back while the statement may still be repeated. */
    private @Nullable List<Notice> heldNotices;

    public OriginContext(Connection connection) {
        this.connection = connection;
        this.client = connection.client;
        this.transactionTimestamp = readClock();
        this.effects = new StatementEffects(connection);
        this.requestIdCheck = new RequestIdParticipant(connection);
        this.lockVisibility = new LockVisibility(connection.site);
    }

    public void setTransactionTimestamp(long timestamp) {
        transactionTimestamp = timestamp;
    }

    public Connection getConnection() {
        return connection;
    }

    public void beginStatement(KeyValueTransaction statementTransaction, BlockingMode mode) {
        transaction = statementTransaction;
        connection.rangeReservations.beginStatement();
        isNonBlocking = mode == BlockingMode.NON_BLOCKING;
        replayObstacle = null;
        deniedConstruct = null;
        hasSideEffects = false;
        sequenceRestoration = null;
        runningStatement = null;
        hasCalledSiteFunction = false;
        hasReadSlots = false;
        hasQueriedCatalog = false;
        modifications.beginStatement();
        capturedSettingNames = Set.of();
        modesBeforeStatement = getConstraintModes();
        statementStartNanos = connection.site.scheduler.getNanoTime();
        noticeByteCount = 0;
        statementTimestamp = 0;
        chargedRowCount = 0;
        workingByteCount = 0;
        escrowRecorder = null;

        capturedLength = 0;
    }

    public void setRunningStatement(PreparedSql statement) {
        runningStatement = statement;
        lockVisibility.namedObjects.addStatement(statement);
    }

    boolean hasCalledSiteFunction() {
        return hasCalledSiteFunction;
    }

    /** Returns whether the current statement's result may depend on objects that it does not name. */
    boolean hasQueriedCatalog() {
        return hasQueriedCatalog;
    }

    /** Returns the memory reserved since the last call. The caller releases it. */
    public long takeReservedByteCount() {
        long byteCount = reservedByteCount;
        reservedByteCount = 0;
        return byteCount;
    }

    /** Runs work with the timestamps of statement, and within its limit on notices. */
    public <T extends @Nullable Object> T continueStatement(ContinuedStatement statement, Supplier<T> work) {
        if (statement.transactionTimestamp == 0) {
            statement.transactionTimestamp = getTransactionTimestamp();
            statement.statementTimestamp = getStatementTimestamp();
        }
        continuedStatement = statement;
        statementTimestamp = statement.statementTimestamp;
        noticeByteCount = statement.noticeByteCount;
        try {
            return work.get();
        } finally {
            continuedStatement = null;
            statement.noticeByteCount = noticeByteCount;
        }
    }

    /** Lets a streaming result continue on a worker. */
    void allowBlocking() {
        runningStatement = null;
        isNonBlocking = false;
        noticeByteCount = 0;
    }

    /** Marks the next statement's result as stale. */
    public void setStaleWarning(SqlException warning) {
        staleWarning = warning;
    }

    /** Sends the notices of a statement that has completed or failed. */
    void endStatement() {
        if (transaction instanceof RecordingTransaction recording) {
            recording.endStatement();
        }
        if (deferredConstraints != null
                && deferredConstraints.hasForcedChecks()
                && transaction instanceof RecordingTransaction recording) {
            // Replay could not repeat, at this point, the checks that earlier statements have deferred.
            recording.disableReplay("the transaction has run SET CONSTRAINTS ... IMMEDIATE");
        }
        if (staleWarning != null) {
            client.sendStaleWarning(staleWarning);
            staleWarning = null;
        }
        if (heldNotices != null) {
            heldNotices.forEach(held -> client.sendNotice(held.severity(), held.notice()));
            heldNotices = null;
        }
    }

    /** Forgets an attempt that would have blocked. */
    public void undoStatement() {
        if (sequenceRestoration != null) {
            sequenceRestoration.run();
        }
        restoreConstraintModes(modesBeforeStatement);
        staleWarning = null;
        heldNotices = null;
        for (int index = capturedLength - 2; index >= 0; index -= 2) {
            if (CapturedValues.isSequenceTag(capturedValues[index])) {
                unusedSequenceValues = unusedSequenceValues != null ? unusedSequenceValues : new HashMap<>();
                unusedSequenceValues
                        .computeIfAbsent(capturedValues[index], _ -> new ArrayDeque<>())
                        .addFirst(capturedValues[index + 1]);
            }
        }
    }

    /** Returns the inputs of the statement that has just completed, or null if it cannot be replayed. */
    @Nullable
    CapturedStatement captureStatement(PreparedSql statement, @Nullable Object[] parameters, QueryResult result) {
        unusedSequenceValues = null;
        if (!statement.isReadOnly()
                && transaction instanceof RecordingTransaction recording
                && recording.isWriteForbidden()) {
            denyReplay("a volatile function in read-only mode");
        }
        if (deferredConstraints != null) {
            captureModes(CapturedValues.INITIAL_CONSTRAINT_MODES, modesBeforeStatement);
            captureModes(CapturedValues.FINAL_CONSTRAINT_MODES, deferredConstraints.getModes());
        }
        long omittedRowCount = transaction instanceof RecordingTransaction recording
                        && recording.getRejectedRowCount() > RangeValidation.MAX_SCANNED_ROW_COUNT
                ? recording.getRejectedRowCount()
                : 0;
        if (omittedRowCount == 0) {
            executionNanos += connection.site.scheduler.getNanoTime() - statementStartNanos;
        }

        if (executionNanos > MAX_REPLAYED_NANOS) {
            replayObstacle = "the transaction's statements exceed maxMillis=" + MAX_REPLAYED_NANOS / 1_000_000;
        } else if (chargedRowCount - omittedRowCount > Replayer.MAX_ROW_COUNT) {
            replayObstacle = "it exceeds maxRowCount=" + Replayer.MAX_ROW_COUNT;
        } else if (getClusterVersion() < StatementDefinition.getMinClusterVersion(getIntervalStyle(), getDateOrder())) {
            replayObstacle = "not all sites support its DateStyle or IntervalStyle";
        } else if (transaction instanceof RecordingTransaction recording && !recording.canReplayClaims()) {
            replayObstacle = "its SKIP LOCKED has skipped claimed rows";
        } else if (StatementTexts.mayHoldPassword(statement)) {
            // A block that skips its CREATE ROLE changes no catalog, but its text must not enter the log either.
            replayObstacle = "it may contain a password";
        }
        return replayObstacle != null ? null : captureInputs(statement, parameters, result);
    }

    /** As {@link #captureStatement}, whether or not the statement can be replayed. */
    CapturedStatement captureInputs(PreparedSql statement, @Nullable Object[] parameters, QueryResult result) {
        long[] values = capturedLength == 0 ? NO_VALUES : Arrays.copyOf(capturedValues, capturedLength);
        return new CapturedStatement(
                statement,
                parameters,
                getRoleName(),
                getSearchPath(),
                getTimeZone(),
                getIntervalStyle(),
                getDateOrder(),
                values,
                result,
                escrowRecorder,
                noticeByteCount > 0,
                transaction instanceof RecordingTransaction recording && recording.isWriteForbidden());
    }

    /** As {@link ParameterLabels#checkLabels}, and makes replay repeat the check. */
    void checkParameterLabels(List<SqlType> types, @Nullable Object[] parameters, RecordingTransaction current) {
        long labelDigest = connection.parameterLabels.checkLabels(
                types, parameters, connection.site.catalogStore.load(current), current);
        if (getClusterVersion() >= CORRECTED_CLUSTER_VERSION) {
            capture(CapturedValues.PARAMETER_LABELS, labelDigest);
        }
    }

    private void captureModes(long tag, DeferredConstraints.Modes modes) {
        if (modes.equals(DeferredConstraints.Modes.INITIAL)) {
            return;
        }
        if (getClusterVersion() < CapturedModes.MIN_CLUSTER_VERSION) {
            replayObstacle = "it follows SET CONSTRAINTS";
        }
        CapturedModes.encodeModes(modes).forEach(value -> capture(tag, value));
    }

    /** Returns whether the current statement has had no effect outside the transaction. */
    public boolean isRepeatable() {
        return !hasSideEffects && noticeByteCount == 0 && staleWarning == null;
    }

    /** Returns what prevents the replay of the statement that was captured last, or null. */
    @Nullable
    String getReplayObstacle() {
        return deniedConstruct != null ? "replay does not support " + deniedConstruct : replayObstacle;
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

    /** Returns whether the current statement has read more rows than it may on an event loop. */
    boolean isLong() {
        return chargedRowCount > MAX_NON_BLOCKING_ROW_COUNT;
    }

    /** Throws {@link WouldBlockException} on an event loop. */
    void requireWorker() {
        if (isNonBlocking) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** While isForbidden, an effect outside the transaction throws {@link WouldBlockException} even on a worker. */
    public void setEffectsForbidden(boolean isForbidden) {
        areEffectsForbidden = isForbidden;
    }

    private void checkEffectsAllowed() {
        if (areEffectsForbidden) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** Returns the next value of the execution that is being repeated if it has tag, and otherwise defaultValue. */
    private long getRepeatedValue(long tag, long defaultValue) {
        long[] repeated = repeatedValues;
        return repeated != null && capturedLength < repeated.length && repeated[capturedLength] == tag
                ? repeated[capturedLength + 1]
                : defaultValue;
    }

    private long capture(long tag, long freshValue) {
        long value = tag == CapturedValues.ADVISORY_LOCK ? freshValue : getRepeatedValue(tag, freshValue);
        if (capturedLength >= 2 * Replayer.MAX_ROW_COUNT) {
            replayObstacle = "it draws over " + Replayer.MAX_ROW_COUNT + " sequence, random or clock values";
            return value;
        }
        if (capturedLength == capturedValues.length) {
            capturedValues = Arrays.copyOf(capturedValues, Math.max(8, 2 * capturedLength));
        }
        capturedValues[capturedLength++] = tag;
        capturedValues[capturedLength++] = value;
        return value;
    }

    private long readClock() {
        return DateTimes.fromUnixMicros(connection.site.scheduler.getWallClockMicros());
    }

    @Override
    public int getClusterVersion() {
        return connection.site.stateMachine.getClusterVersion();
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
    public long getTransactionTimestamp() {
        return continuedStatement != null ? continuedStatement.transactionTimestamp : transactionTimestamp;
    }

    @Override
    public long getStatementTimestamp() {
        if (statementTimestamp == 0) {
            statementTimestamp = capture(CapturedValues.STATEMENT_TIMESTAMP, readClock());
        }
        return statementTimestamp;
    }

    @Override
    public long getClockTimestamp() {
        return capture(CapturedValues.CLOCK_TIMESTAMP, readClock());
    }

    @Override
    public long nextRandomLong() {
        return capture(CapturedValues.RANDOM_BITS, connection.site.nextRandomLong());
    }

    /** Returns the latest position before which the transaction sees every commit, so that a consumer can stream the rest. */
    public long readStreamPosition() {
        if (transaction instanceof RecordingTransaction recording) {
            recording.tryMoveSnapshot(BlockingMode.BLOCKING);
        }
        Snapshot snapshot = findSnapshot();
        // The slots' positions, with which a monitor compares this one, are those of the latest state.
        return snapshot != null && !hasReadSlots
                ? StreamLog.readEndPosition(snapshot)
                : new ReplicationSlots(connection.site, connection.client).readEndPosition();
    }

    /** Returns a number that no other transaction of the cluster gets. */
    public long getTransactionId() {
        transactionId = transactionId != 0 ? transactionId : connection.site.rowIds.nextId();
        return transactionId;
    }

    @Override
    public long nextRowId() {
        return capture(CapturedValues.ROW_ID, connection.site.rowIds.nextId());
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        if (!(transaction instanceof RecordingTransaction recording) || recording.isWriteForbidden()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute nextval() in a read-only transaction");
        }
        recording.catalogReads.addSequence(sequence.oid());
        saveSequenceValues();
        long value;
        Sequence committed = recording.hasStructuralWrites() ? findInSnapshot(sequence, recording) : sequence;
        if (committed == null || committed.generation() != sequence.generation()) {
            requireWorker(); // An attempt that is undone would leave a gap.
            Long own = committed == null || !recording.privateSequences.continuesCounter(sequence, committed)
                    ? null
                    : connection.rangeReservations.takeOwnValues(committed, 1);
            value = own != null && sequence.isInRange(own)
                    ? own
                    : recording.privateSequences.nextValue(sequence, committed);
            if (committed == null) {
                trackCreation(sequence, recording);
            }
        } else {
            long tag = CapturedValues.getSequenceTag(sequence);
            value = capture(tag, drawLatestValue(tag, sequence, recording));
        }
        connection.rangeReservations.recordDraw(sequence.oid(), value);
        if (recording.isReplayable()) {
            recording.sequenceDraws.recordDraw(recording.getStepCount(), sequence.oid(), value, connection);
        }
        connection.currentSequenceValues.put(sequence.oid(), value);
        connection.lastSequenceOid = sequence.oid();
        return value;
    }

    /** Draws from the latest version of sequence, also if a setval is ordered just before this site's reservation. */
    private long drawLatestValue(long tag, Sequence sequence, RecordingTransaction recording) {
        for (int attemptCount = 1; ; attemptCount++) {
            Sequence latest = findLatestVersion(sequence, recording);
            try {
                return drawReservedValue(tag, latest, recording.getReadMode());
            } catch (SqlException e) {
                if (attemptCount == MAX_DRAW_ATTEMPT_COUNT
                        || e.state() != SqlState.SERIALIZATION_FAILURE
                        || findLatestVersion(sequence, recording).generation() <= latest.generation()) {
                    throw e;
                }
                client.checkInterrupted();
            }
        }
    }

    private long drawReservedValue(long tag, Sequence latest, BlockingMode mode) {
        Long own = connection.rangeReservations.takeOwnValues(latest, 1);
        if (own != null) {
            if (unusedSequenceValues != null) {
                unusedSequenceValues.remove(tag);
            }
            return own;
        }
        ArrayDeque<Long> unused = unusedSequenceValues == null ? null : unusedSequenceValues.get(tag);
        return unused != null && !unused.isEmpty()
                ? unused.removeFirst()
                : connection.site.sequences.nextValue(latest, mode);
    }

    /** The blocks of an earlier version may hold values that a later setval has made available again. */
    private Sequence findLatestVersion(Sequence sequence, RecordingTransaction recording) {
        long publishedSeqno = connection.site.store.getPublishedSeqno();
        if (publishedSeqno == recording.getSnapshotSeqno()) {
            return sequence;
        }
        if (latestCatalog == null || latestCatalogSeqno != publishedSeqno) {
            latestCatalog = connection.site.readLatest(recording.getReadMode(), connection.site.catalogStore::load);
            latestCatalogSeqno = publishedSeqno;
        }
        return latestCatalog.findObject(sequence.oid()) instanceof Sequence latest ? latest : sequence;
    }

    private void trackCreation(Sequence sequence, RecordingTransaction recording) {
        recording.privateSequences.addCreationUndo(
                sequence.oid(), () -> connection.currentSequenceValues.remove(sequence.oid()));
    }

    /** Lets {@link #undoStatement} restore {@code currval} and {@code lastval}. */
    private void saveSequenceValues() {
        if (sequenceRestoration == null) {
            Map<Integer, Long> values = Map.copyOf(connection.currentSequenceValues);
            int lastOid = connection.lastSequenceOid;
            sequenceRestoration = () -> {
                connection.currentSequenceValues.clear();
                connection.currentSequenceValues.putAll(values);
                connection.lastSequenceOid = lastOid;
            };
        }
    }

    private @Nullable Snapshot findSnapshot() {
        return transaction instanceof RecordingTransaction recording
                ? recording.getSnapshot()
                : transaction instanceof BufferedTransaction buffered ? buffered.findStoredSnapshot() : null;
    }

    @Override
    public @Nullable CommittedState openCommittedState() {
        Snapshot snapshot = findSnapshot();
        BlockingMode mode = isNonBlocking ? BlockingMode.NON_BLOCKING : BlockingMode.BLOCKING;
        return snapshot == null
                ? null
                : new CommittedState(new BufferedTransaction(snapshot, mode), snapshot.getSeqno());
    }

    private @Nullable Sequence findInSnapshot(Sequence sequence, RecordingTransaction recording) {
        BufferedTransaction committed = new BufferedTransaction(recording.getSnapshot(), recording.getReadMode());
        return connection.site.catalogStore.load(committed).findObject(sequence.oid()) instanceof Sequence stored
                ? stored
                : null;
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {

        replayObstacle = "it calls currval or lastval";

        hasSideEffects = true;
        if (transaction instanceof RecordingTransaction recording) {
            recording.fixSequenceValues();
        }
        Long value =
                connection.currentSequenceValues.get(sequence == null ? connection.lastSequenceOid : sequence.oid());
        if (value == null) {
            String subject = sequence == null ? "lastval" : "currval of sequence \"" + sequence.name() + "\"";
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, subject + " is not yet defined in this session");
        }
        return value;
    }

    @Override
    public void reportSetval(Sequence sequence) {
        if (transaction instanceof RecordingTransaction recording) {
            recording.privateSequences.recordSetval(sequence);
            if (findInSnapshot(sequence, recording) == null) {
                trackCreation(sequence, recording);
            }
        }
    }

    @Override
    public boolean tryClaimSequenceValues(Sequence sequence, SequenceStore.Counter counter) {
        Integer valueCount = connection.rangeReservations.countValues(sequence, counter);
        if (valueCount == null || !(transaction instanceof RecordingTransaction recording)) {
            return false;
        }
        requireWorker();
        Sequence committed = findInSnapshot(sequence, recording);
        if (committed == null
                || !recording.privateSequences.continuesCounter(sequence, committed)
                || !committed.isInRange(counter.lastValue())) {
            return false;
        }
        recording.privateSequences.recordClaim(sequence.oid()); // A failed claim changes the counter too.
        if (connection.rangeReservations.tryClaimValues(committed, valueCount, counter)) {
            return true;
        }
        throw new StatementAbort(
                new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: another session drew from sequence \"%s\" between nextval and setval"
                                        .formatted(sequence.name()))
                        .withHint("Retry the transaction."),
                effects.canRestartSilently());
    }

    @Override
    public SequenceStore.@Nullable Counter reclaimSequenceValues(Sequence previous, Sequence altered) {
        requireWorker();
        Sequence committed = transaction instanceof RecordingTransaction recording
                        && !recording.isWritten(CatalogKeys.encodeCounterKey(previous.oid()))
                ? findInSnapshot(previous, recording)
                : null;
        return committed != null && getClusterVersion() >= CORRECTED_CLUSTER_VERSION
                ? SequenceRecall.reclaimValues(connection.site, committed, altered)
                : null;
    }

    @Override
    public int getLastSequenceOid() {
        return connection.lastSequenceOid;
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        replayObstacle = "it calls setval";
        saveSequenceValues();
        connection.currentSequenceValues.put(sequence.oid(), value);
    }

    @Override
    public void chargeRows(int rowCount) {
        long previousCount = chargedRowCount;
        chargedRowCount += rowCount;
        if (chargedRowCount / TIME_CHECK_ROW_COUNT != previousCount / TIME_CHECK_ROW_COUNT && !isLong()) {
            checkElapsedTime();
        }
        if (isNonBlocking && chargedRowCount / BLOCK_CHECK_ROW_COUNT != previousCount / BLOCK_CHECK_ROW_COUNT) {
            if (previousCount < BLOCK_CHECK_ROW_COUNT) {
                firstBlockByteCount = BlockReads.getByteCount();
            } else if (BlockReads.getByteCount() - firstBlockByteCount > MAX_NON_BLOCKING_BLOCK_BYTES) {
                requireWorker();
            }
        }
        if (chargedRowCount / INTERRUPT_CHECK_ROW_COUNT != previousCount / INTERRUPT_CHECK_ROW_COUNT) {
            if (isLong()) {
                requireWorker();
            }
            client.checkInterrupted();
            CpuPacer.paceCurrentTask();
        }
    }

    /** Ends, or moves to a worker, a statement that takes long for the few rows that it has read. */
    private void checkElapsedTime() {
        if (connection.site.scheduler.getNanoTime() - statementStartNanos > MAX_NON_BLOCKING_NANOS) {
            requireWorker();
            client.checkInterrupted();
        }
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        checkElapsedTime();
        if (byteCount > workingByteCount + WORKING_MEMORY_STEP_BYTES) {
            reserveBytes(byteCount - workingByteCount);
            workingByteCount = byteCount;
        }
    }

    @Override
    public void reportDynamicSql(String text) {
        lockVisibility.namedObjects.addDynamicSql(text);
    }

    @Override
    public void reserveParserMemory(String text) {
        reserveWorkingMemory(HeapEstimates.estimatePlanBytes(text));
    }

    @Override
    public void denyReplay(String construct) {
        deniedConstruct = construct;
    }

    /** Returns whether the current statement has used SQL outside the replayable subset. */
    boolean isDenied() {
        return deniedConstruct != null;
    }

    /** Makes the next statement take the captured values of an earlier execution, as far as its calls are the same. */
    void setRepeatedValues(long @Nullable [] values) {
        repeatedValues = values;
    }

    @Override
    public void reserveMemory(long byteCount) {
        replayObstacle = "it needs over 1 MiB for sorting, hashing or computed values";
        reserveBytes(byteCount);
    }

    private void reserveBytes(long byteCount) {
        boolean mayWait = !isNonBlocking && reservedByteCount + byteCount >= SiteMemory.MIN_LIMITED_BYTES;
        if ((mayWait && !connection.site.heapBudget.awaitCapacity(byteCount, connection.client))
                || !connection.site.memory.tryReserve(byteCount)) {
            throw connection.site.memory.createExhaustedError();
        }
        reservedByteCount += byteCount;
    }

    @Override
    public long getSpillThresholdBytes() {
        SpillSpace space = connection.site.config.spillSpace();
        return space == null ? Long.MAX_VALUE : space.getThresholdBytes();
    }

    @Override
    public SpillSpace.SpillFile createSpillFile() {
        requireWorker();
        replayObstacle = "it spills a sort or an aggregate to disk";
        return Objects.requireNonNull(connection.site.config.spillSpace()).createFile();
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        checkEffectsAllowed();
        if (noticeByteCount > MAX_NOTICE_BYTES) {
            return;
        }
        noticeByteCount += NOTICE_OVERHEAD_BYTES + notice.getTextLength();
        if (noticeByteCount <= MAX_NOTICE_BYTES) {
            sendOrHoldNotice(severity, notice);
        } else {
            sendOrHoldNotice(
                    "WARNING",
                    new SqlException(
                            SqlState.WARNING,
                            "the statement's notices exceed maxNoticeBytes=%d; the rest are dropped"
                                    .formatted(MAX_NOTICE_BYTES)));
        }
    }

    private void sendOrHoldNotice(String severity, SqlException notice) {
        if (!isNonBlocking) {
            if (!effects.recordNotice(notice)) {
                client.sendNotice(severity, notice);
            }
            return;
        }
        heldNotices = heldNotices != null ? heldNotices : new ArrayList<>();
        heldNotices.add(new Notice(severity, notice));
        if (heldNotices.size() > MAX_HELD_NOTICE_COUNT) {
            requireWorker();
        }
    }

    @Override
    public @Nullable ExportView getExportView() {
        ExportView.Client exportClient = client.findExportClient();
        if (exportView == null && exportClient != null) {
            exportView =
                    new ExportView(exportClient, state -> connection.site.sqlEngine.qualifyDefinitions(state, this));
        }
        return exportView;
    }

    @Override
    public Runnable saveSettings() {
        return client.saveSettings();
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        if (deferredConstraints == null) {
            deferredConstraints = new DeferredConstraints(byteCount -> {
                if (transaction instanceof RecordingTransaction recording) {
                    recording.reserveDeferredCheck(byteCount);
                }
            });
        }
        return deferredConstraints;
    }

    @Override
    public @Nullable TransactionLocks getTransactionLocks() {
        return connection.site.stateMachine.getClusterVersion() < CommitGuards.MIN_CLUSTER_VERSION
                ? null
                : this::acquireTransactionLock;
    }

    @Override
    public boolean acquireUnqueuedLock(@Nullable Object[] key, boolean isShared, boolean waits) {
        AdvisoryLocks.Lock lock =
                new AdvisoryLocks.Lock(AdvisoryLockTable.computeLockId(key), false, AdvisoryLocks.Scope.TRANSACTION);
        // The lock table of that version has no shared mode, and no sessions.
        if (isShared || connection.getLocks().hasSessionLock(lock.id())) {
            hasCertifiedLock = true;
            return true;
        }
        replayObstacle = "it takes an advisory lock before the upgrade of the cluster";
        return acquireLock(lock, waits);
    }

    /** Throws 40001 if the cluster version has stopped enforcing one of the transaction's locks. */
    public void checkLocksEnforced() {
        if (hasCertifiedLock && getClusterVersion() >= CommitGuards.MIN_CLUSTER_VERSION) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "transaction aborted: it took an advisory lock before the upgrade of the cluster")
                    .withHint("Retry the transaction.");
        }
    }

    private boolean acquireTransactionLock(@Nullable Object[] key, boolean isShared, boolean waits) {
        long lockId = AdvisoryLockTable.computeLockId(key);
        long call = CapturedValues.describeLock(lockId, isShared, waits);
        boolean hadSideEffects = hasSideEffects;
        // As in replay, a refusal is an input: the session may hold the lock by now.
        boolean isAcquired = getRepeatedValue(CapturedValues.ADVISORY_LOCK, call) != ~call
                && acquireLock(new AdvisoryLocks.Lock(lockId, isShared, AdvisoryLocks.Scope.TRANSACTION), waits);
        capture(CapturedValues.ADVISORY_LOCK, isAcquired ? call : ~call);
        if (TransactionLocks.isRelationKey(key)) {
            hasSideEffects = hadSideEffects; // StatementRetry releases the lock, and the next attempt takes it again.
        }
        return isAcquired;
    }

    /** Returns whether the session holds lock. */
    public boolean acquireLock(AdvisoryLocks.Lock lock, boolean waits) {
        hasSideEffects = true;
        requireWorker();
        checkEffectsAllowed();
        if (effects.tryInheritLock(lock, waits)) {
            return true;
        }
        int lockCount = connection.getTransactionLockCount();
        long startNanos = connection.site.scheduler.getNanoTime();
        AdvisoryLocks.Grant grant = connection.getLocks().acquire(lock, waits);
        executionNanos -= connection.site.scheduler.getNanoTime() - startNanos; // Replay does not wait.
        if (grant == AdvisoryLocks.Grant.REFUSED) {
            return false;
        }
        if (lock.scope() == AdvisoryLocks.Scope.SESSION || connection.getTransactionLockCount() > lockCount) {
            effects.recordLock(lock);
        }
        if (transaction instanceof RecordingTransaction recording) {
            lockVisibility.handleGrant(
                    recording,
                    lock,
                    grant == AdvisoryLocks.Grant.AFTER_WAIT,
                    catalog -> hasQueriedCatalog
                            || runningStatement == null
                            || !BuiltInQueries.usesNoObject(runningStatement, catalog));
            SqlException refusal = requestIdCheck.findRefusal(
                    Objects.requireNonNullElse(recording.getGrantSnapshot(), recording.getSnapshot()));
            if (refusal != null) {
                throw new StatementAbort(refusal, false);
            }
        }
        return true;
    }

    /** As {@link AdvisoryLocks#release}. */
    public boolean releaseLock(AdvisoryLocks.Lock lock) {
        effects.recordUnlock(lock);
        return connection.getLocks().release(lock);
    }

    @Override
    public <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return client.runAsOwner(ownerName, action);
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        hasReadSlots |= name.equals(SlotAdministration.RELATION_NAME);
        replayObstacle = "it reads " + name;
        requireWorker();
        return SiteRelations.readRows(name, this);
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        // Even a function that never blocks runs on a worker, where its side effect is not repeated.
        requireWorker();
        if (!name.equals(CapturedSettings.FUNCTION_NAME)) {
            checkEffectsAllowed();
        }
        hasCalledSiteFunction = true;
        effects.recordCall(name);
        Object result = connection.site.functions.call(name, arguments, this);
        if (name.equals(CapturedSettings.FUNCTION_NAME)
                && getClusterVersion() >= CapturedSettings.MIN_CLUSTER_VERSION) {
            captureSetting((String) arguments[0], (String) result);
        } else {
            replayObstacle = "it calls " + name;
            hasSideEffects = true;
        }
        return result;
    }

    private void captureSetting(String name, @Nullable String value) {
        capturedSettingNames = capturedSettingNames.isEmpty() ? new HashSet<>() : capturedSettingNames;
        if (replayObstacle == null && capturedSettingNames.add(name)) {
            for (long word : CapturedSettings.encodeSetting(name, value)) {
                capture(CapturedValues.SETTING, word);
            }
        }
    }

    @Override
    public @Nullable EscrowWrites getEscrowWrites() {
        if (escrowRecorder == null && transaction instanceof RecordingTransaction recording) {
            escrowRecorder = recording.escrowReads.createRecorder();
        }
        return escrowRecorder;
    }

    @Override
    public void reportCatalogRead() {
        hasQueriedCatalog = true;
        if (transaction instanceof RecordingTransaction recording) {
            recording.catalogReads.addAllObjects();
        }
    }

    @Override
    public void reportRowTypes(List<Integer> relationOids) {
        if (transaction instanceof RecordingTransaction recording) {
            recording.catalogReads.addRowTypes(relationOids);
        }
    }

    @Override
    public void reportModification(boolean isOutermost) {
        modifications.recordModification(isOutermost);
    }

    @Override
    public void reportMemberScan(int tableOid, int memberOid) {
        if (transaction instanceof RecordingTransaction recording) {
            recording.memberScans.addLastRead(tableOid, memberOid);
        }
    }
}
