package dev.ordo.transaction.record;

import dev.ordo.memory.MemoryOwner;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a transaction at its origin. It records reads and writes by statement, and enforces their limits. A
 * re-execution replaces it by another.
 */
public abstract class RecordingTransaction extends SnapshotTransaction {
    /** Every site applies the writes that are not spilled in one step. These limits keep that step within a lease duration. */
    public static final int MAX_WRITE_COUNT = 1_500_000;

    public static final long MAX_WRITE_BYTES = 256 << 20;
    public static final int MAX_ROW_BYTES = 4 << 20;

    /** A transaction with more statements is not replayed, and stops keeping their inputs and results. */
    private static final int MAX_REPLAYED_STEP_COUNT = 256;

    /** A reader of the catalog keeps this many for its re-execution, without which every schema change aborts it. */
    private static final int MAX_REEXECUTED_STEP_COUNT = 8192;

    /** Above either bound, a transaction is sent in chunks and is not replayed. */
    private static final int LARGE_ELEMENT_COUNT = 10_000;

    private static final int TINY_LARGE_ELEMENT_COUNT = 16;

    private static final int LARGE_BYTE_COUNT = 512 << 10;
    private static final String LARGE_REASON =
            "the transaction exceeds maxKeyCount=" + LARGE_ELEMENT_COUNT + " or maxByteCount=" + LARGE_BYTE_COUNT;
    private static final byte CATALOG_PREFIX = 1;

    /** Beyond this total, the point reads of large rows are recorded as ranges, which the origin validates. */
    private static final int MAX_POINT_READ_BYTES = 64 << 20;

    private static final int LARGE_ROW_BYTES = 16 << 10;

    /** The heap that the traces of all of its statements may take. */
    private static final int MAX_TRACE_BYTES = 256 << 10;

    public final TransactionFootprint footprint;
    public final ReadSet readSet;
    public final UsedCatalog usedCatalog = new UsedCatalog();

    /** The cluster version at its start. */
    public final int initialClusterVersion;

    /** Those whose state belongs to this execution. */
    public final Participants participants = new Participants();

    private final ArrayList<RecordedStep> steps = new ArrayList<>(2);
    private @Nullable BitSet requestIdSteps;
    private int receivedStepCount;
    private boolean hasReturnedRows;
    private @Nullable String nonReplayableReason;

    private int streamingResultCount;
    private boolean isWriteForbidden;
    private boolean hasStructuralWrites;
    private @Nullable TransactionSpill spill;
    private boolean isUpdate;
    private boolean isDiscarded;
    private boolean hasReadRows;
    private boolean hasFoundRows;
    private boolean hasEverReadUnrecordedRows;
    private long largePointReadBytes;

    /** That of the running statement, or null. */
    private @Nullable StatementTrace trace;

    private long traceByteCount;

    /** Whether the result of the current step depends on more than its recorded reads. */
    private boolean hasUnrecordedReads;

    /** Whether the running attempt may hold rows outside the read set, such as the candidates of SKIP LOCKED. */
    private boolean holdsUnrecordedRows;

    /** Takes over snapshot, and reads it through reader. With isAlwaysReadOnly, it can never write. */
    @SuppressWarnings("this-escape") // The footprint only stores the reference.
    public RecordingTransaction(
            LocalDatabase database,
            SiteMemory memory,
            MemoryOwner owner,
            Snapshot snapshot,
            StoreReader reader,
            boolean isAlwaysReadOnly) {
        super(database, snapshot, reader);
        this.initialClusterVersion = database.getClusterVersion();
        this.footprint = new TransactionFootprint(memory, owner, this);
        this.readSet = new ReadSet(this, footprint, isAlwaysReadOnly);
        this.isWriteForbidden = isAlwaysReadOnly;
    }

    /** Returns whether the snapshot can move between two statements. */
    public boolean canMoveSnapshot() {
        return !isSnapshotPinned() && isRecording() && getOpenCursorCount() == 0;
    }

    /** Moves the snapshot to the latest state if it can move, and the reads so far are unchanged. Returns whether it has. */
    public boolean tryMoveSnapshot(BlockingMode mode) {
        return isRecording() && tryMoveSnapshot(getReads(), _ -> true, mode);
    }

    /** The same with equivalentReads in place of the reads so far, if the latest state also satisfies condition. */
    public boolean tryMoveSnapshot(List<Read> equivalentReads, Predicate<Snapshot> condition, BlockingMode mode) {
        if (!canMoveSnapshot() || (streamingResultCount > 0 ? hasEverReadUnrecordedRows : holdsUnrecordedRows)) {
            return false;
        }
        return tryMoveToLatest(equivalentReads, condition, mode);
    }

    /** Releases the memory, and the resources of the participants. A commit holds them until its outcome is published. */
    public void releaseResources() {
        participants.releaseResources();
        footprint.shrinkTo(0);
    }

    public boolean hasStreamingResults() {
        return streamingResultCount > 0;
    }

    /** Adds difference to the number of results that have rows left to compute. */
    public void countStreamingResults(int difference) {
        streamingResultCount += difference;
    }

    /** Returns whether it has read more than the catalog, even if it records nothing. */
    public boolean hasReadRows() {
        return hasReadRows;
    }

    public boolean hasFoundRows() {
        return hasFoundRows;
    }

    /** Returns false once the read set is given up. */
    public boolean isRecording() {
        return readSet.isComplete();
    }

    /** Throws unless it {@link #isRecording}. */
    public List<Read> getReads() {
        return readSet.getReads();
    }

    /** Returns whether key is among the reads in {@code [fromIndex, toIndex)}. Every statement reads the catalog. */
    public boolean hasRead(int fromIndex, int toIndex, byte[] key) {
        return key[0] == CATALOG_PREFIX
                || getReads().subList(fromIndex, toIndex).stream().anyMatch(read -> Arrays.equals(read.key(), key));
    }

    /** Returns whether the transaction may have changed the catalog. */
    public boolean hasStructuralWrites() {
        return hasStructuralWrites;
    }

    public boolean isWriteForbidden() {
        return isWriteForbidden;
    }

    public void setWriteForbidden(boolean isForbidden) {
        isWriteForbidden = isForbidden;
    }

    /** Notes that a statement has begun that may write. */
    public void expectWrites() {
        isUpdate = true;
    }

    /** Returns whether the site has the setting {@code engine.tiny_thresholds}. */
    public abstract boolean hasTinyThresholds();

    /** Returns at least the roles that its session has had during it. */
    public abstract Set<String> listRoleNames();

    /** Returns null if it cannot spill. */
    protected @Nullable SpillSpace findSpillSpace() {
        return null;
    }

    /** Returns null unless it is a large update that may spill. */
    @Nullable
    TransactionSpill openSpill() {
        SpillSpace space =
                spill == null && (isUpdate || getWriteCount() > 0) && initialClusterVersion >= ClusterVersion.BUILDS
                        ? findSpillSpace()
                        : null;
        spill = space == null ? spill : new TransactionSpill(this, space);
        return spill;
    }

    /** Returns null unless some of its reads or writes are on the disk. */
    public @Nullable TransactionSpill findSpill() {
        return spill != null && spill.hasSpilled() ? spill : null;
    }

    void beginSpilling() {
        disableReplay(LARGE_REASON);
        pinSnapshot();
    }

    /** Returns whether a slot may retain changes at its commit. If not, a new slot now conflicts with it. */
    protected boolean mayHaveSlot() {
        return true;
    }

    /** Returns the storage ids of the resident writes whose tables were published when they were made. */
    protected Set<Integer> listIdsWrittenWhilePublished() {
        return Set.of();
    }

    public boolean isLarge() {
        return readSet.getCertifiedCount() + getResidentWriteCount()
                        > (hasTinyThresholds() ? TINY_LARGE_ELEMENT_COUNT : LARGE_ELEMENT_COUNT)
                || readSet.getByteCount() + getWriteByteCount() > LARGE_BYTE_COUNT;
    }

    /** Returns whether its steps are worth sending one by one. If not, no statement text or parameter leaves the site. */
    public boolean isReplayable() {
        return nonReplayableReason == null && isRecording() && !hasStructuralWrites && !isLarge();
    }

    /** Returns the last reason of {@link #disableReplay}, or null. */
    public @Nullable String findNonReplayableReason() {
        return nonReplayableReason;
    }

    public void disableReplay(String reason) {
        nonReplayableReason = reason;
    }

    /** Bars the replay of the steps so far whose statements satisfy condition. */
    public void disableStepReplay(Predicate<CapturedStatement> condition, String reason) {
        if (nonReplayableReason == null) {
            steps.replaceAll(step ->
                    step.statement() != null && condition.test(step.statement()) ? step.withoutReplay(reason) : step);
        }
    }

    public List<RecordedStep> getSteps() {
        return steps;
    }

    public int getStepCount() {
        return steps.size();
    }

    /** Returns the number of steps, from the first, whose results the client has received. */
    public int getReceivedStepCount() {
        return receivedStepCount;
    }

    public void markResultsReceived() {
        receivedStepCount = steps.size();
    }

    /** Returns whether a step that replay can repeat has returned a row. */
    public boolean hasReturnedRows() {
        return hasReturnedRows;
    }

    /** Notes that the step at stepIndex has run DML under a request id. */
    public void markRequestIdUsed(int stepIndex) {
        requestIdSteps = requestIdSteps != null ? requestIdSteps : new BitSet();
        requestIdSteps.set(stepIndex);
    }

    public boolean usesRequestId(int stepIndex) {
        return requestIdSteps != null && requestIdSteps.get(stepIndex);
    }

    /** Starts the trace of the next statement, and returns it. Returns null if partial replay could not use one. */
    public @Nullable StatementTrace beginTrace(boolean isReadOnly) {
        // A first statement that only reads is usually the whole transaction.
        if ((isReadOnly && steps.isEmpty())
                || isWriteForbidden
                || traceByteCount >= MAX_TRACE_BYTES
                || !isReplayable()
                || initialClusterVersion < ClusterVersion.PARTIAL_REPLAY
                || getOpenCursorCount() > 0
                || hasReadRowsSinceLastStep()) {
            return null;
        }
        trace = new StatementTrace(database.updatedColumns, MAX_TRACE_BYTES - traceByteCount);
        return trace;
    }

    /** Ends the trace of the running statement, and returns it if it is usable. */
    public @Nullable StatementTrace endTrace() {
        StatementTrace ended = trace;
        trace = null;
        if (ended == null || !ended.finishRecording()) {
            return null;
        }
        traceByteCount += ended.getByteCount();
        return ended;
    }

    public long getTraceByteCount() {
        return traceByteCount;
    }

    private boolean hasReadRowsSinceLastStep() {
        List<Read> reads = getReads();
        for (int index = steps.isEmpty() ? 0 : steps.getLast().readEnd(); index < reads.size(); index++) {
            if (!CatalogKeys.isVersionKey(reads.get(index).key())) {
                return true;
            }
        }
        return false;
    }

    /** Notes that the current step depends on more than its recorded reads. */
    public void markUnrecordedReads() {
        hasUnrecordedReads = true;
    }

    /** Ends the current step. Reads that were made since the last one, such as those of a prepare, belong to it. */
    public void endStep(@Nullable CapturedStatement statement, @Nullable String reason) {
        if (!isRecording() && getWriteCount() == 0) {
            return; // It can never write.
        }
        limitStepCount(
                steps.size() + 1,
                usedCatalog.dependsOnWholeCatalog() ? MAX_REEXECUTED_STEP_COUNT : MAX_REPLAYED_STEP_COUNT);
        hasReturnedRows |=
                statement != null && !statement.result().getBuffered().rows().isEmpty();
        steps.add(new RecordedStep(
                readSet.getReadCount(),
                getWriteCount(),
                nonReplayableReason == null ? statement : null,
                reason,
                hasUnrecordedReads));
    }

    /** Completes the steps before they are sent. Reads of rows since the last one, such as those of a prepare, get their own. */
    public void finishSteps() {
        if (steps.isEmpty() || hasReadRowsSinceLastStep()) {
            endStep(null, "it ran while a statement was prepared");
        }
        limitStepCount(steps.size(), MAX_REPLAYED_STEP_COUNT);
    }

    private void limitStepCount(int stepCount, int maxStepCount) {
        if (nonReplayableReason == null && stepCount > maxStepCount) {
            disableReplay("the transaction exceeds maxStatementCount=" + maxStepCount);
        }
    }

    /** Undoes the writes of all steps but the first stepCount, and keeps their reads as one step. */
    public void rollbackToStep(int stepCount) {
        if (stepCount >= steps.size()) {
            return;
        }
        rollbackToSavepoint(stepCount == 0 ? 0 : steps.get(stepCount - 1).writeEnd());
        steps.subList(stepCount, steps.size()).clear();
        if (requestIdSteps != null && requestIdSteps.length() > stepCount) {
            requestIdSteps.clear(stepCount, requestIdSteps.length());
            requestIdSteps.set(stepCount);
        }
        receivedStepCount = Math.min(receivedStepCount, stepCount);
        endStep(null, "it was rolled back to a savepoint");
    }

    /**
     * Drops the reads at droppedIndexes from a step, which is then never replayed, and certifies addedReads as a new last step. All other
     * reads keep their indexes.
     */
    public void replaceReads(int stepIndex, BitSet droppedIndexes, List<Read> addedReads) {
        if (isLarge()) {
            disableReplay(LARGE_REASON);
        }
        droppedIndexes.stream().forEach(readSet::dropRead);
        RecordedStep step = steps.get(stepIndex);
        String reason = Objects.requireNonNullElse(step.nonReplayableReason(), "it scans too many rows");
        steps.set(stepIndex, step.withoutReplay(reason));
        addedReads.forEach(readSet::addRead);
        endStep(null, reason);
    }

    /** Frees the read and write sets before they are encoded, because encoding and applying them each take as much memory again. */
    public void discardReadsAndWrites() {

        isDiscarded = true;
        disableReplay(LARGE_REASON);
        readSet.truncateReads(0);
        steps.clear();
        rollbackToSavepoint(0);
    }

    /** Ends the execution. The results of a replay replace those that are still held. */
    public void complete(CommitResult result) {
        if (result instanceof CommitResult.Replayed replayed) {
            List<@Nullable BufferedResult> results = replayed.outcome().results();
            for (int index = receivedStepCount; index < results.size(); index++) {
                BufferedResult replacement = results.get(index);
                CapturedStatement statement = steps.get(index).statement();
                if (replacement != null && statement != null) {
                    statement.result().setReplayed(replacement);
                }
            }
        }
        participants.complete(result);
        if (spill != null) {
            spill.deleteFiles();
            spill = null;
        }
    }

    void beginAttempt(BlockingMode mode) {
        setReadMode(mode);
        hasUnrecordedReads = false;
    }

    void endAttempt() {
        holdsUnrecordedRows = false;
        trace = null;
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        hasUnrecordedReads |= start[0] != CATALOG_PREFIX;
        noteUnrecordedRead(start);
        if (trace != null) {
            trace.recordRangeRead(start, end);
        }
        return super.scanUnrecorded(start, end, reverse);
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        if (trace != null) {
            trace.recordValueRead(key);
        }
        return getForUndo(key);
    }

    @Override
    public byte @Nullable [] getForUndo(byte[] key) {
        noteUnrecordedRead(key);
        if (key[0] != CATALOG_PREFIX) {
            checkUnchangedAtGrant(Read.Kind.VALUE, key);
        }
        return super.getUnrecorded(key);
    }

    private void noteUnrecordedRead(byte[] key) {
        holdsUnrecordedRows |= key[0] != CATALOG_PREFIX;
        hasEverReadUnrecordedRows |= holdsUnrecordedRows;
    }

    @Override
    public void recordRead(Read.Kind kind, byte[] key) {
        if (trace != null) {
            switch (kind) {
                case ABSENT, PRESENT, OWN_PRESENT ->
                    trace.recordExistenceRead(key, kind != Read.Kind.ABSENT, kind == Read.Kind.OWN_PRESENT);
                default -> trace.recordValueRead(key);
            }
        }
        hasReadRows |= key[0] != CATALOG_PREFIX;
        hasFoundRows |= key[0] != CATALOG_PREFIX && kind != Read.Kind.ABSENT;
        if (readSet.tryDeferRead(kind, key)) {
            return;
        }
        checkUnchangedAtGrant(kind, key);
        if (isRecording()) {
            readSet.addRead(Read.ofKey(kind, key).truncateKeys());
        }
    }

    @Override
    protected void recordValueRead(byte[] key, int byteCount) {
        boolean isLargeRow = byteCount >= LARGE_ROW_BYTES && key[0] != CATALOG_PREFIX;
        largePointReadBytes += isLargeRow ? byteCount : 0;
        if (isLargeRow && largePointReadBytes > MAX_POINT_READ_BYTES) {
            checkUnchangedAtGrant(Read.Kind.VALUE, key);
            recordScannedRow(key, byteCount);
            recordRange(key, Arrays.copyOf(key, key.length + 1), 1);
        } else {
            recordRead(Read.Kind.VALUE, key);
        }
    }

    @Override
    protected void recordRange(byte[] start, byte[] end, long rowCount) {
        addRange(start, end, rowCount, false);
    }

    @Override
    protected void recordRangeIgnoringDeletions(byte[] start, byte[] end, long rowCount) {
        addRange(start, end, rowCount, initialClusterVersion >= ClusterVersion.ROW_LOCKS);
    }

    private void addRange(byte[] start, byte[] end, long rowCount, boolean ignoresDeletions) {
        if (trace != null) {
            trace.recordRangeRead(start, end);
        }
        hasReadRows |= start[0] != CATALOG_PREFIX;
        hasFoundRows |= start[0] != CATALOG_PREFIX && rowCount > 0;
        if (rowCount == 0) {
            readSet.addScanCost(start, 1);
        }
        if (isRecording()) {
            readSet.addRead(new Read(Read.Kind.RANGE, start, end, rowCount, 0, null, ignoresDeletions).truncateKeys());
        }
    }

    @Override
    protected void recordScannedRow(byte[] key, int byteCount) {
        if (byteCount >= BYTES_PER_SCANNED_ROW) {
            readSet.addScanCost(key, byteCount / BYTES_PER_SCANNED_ROW);
        }
    }

    @Override
    public void markRowMove() {
        if (initialClusterVersion >= ClusterVersion.RECORDED_COMMITS) {
            super.markRowMove();
        }
    }

    @Override
    protected void handleRollback(int writeCount) {
        footprint.recountPadding();
        if (trace != null) {
            trace.recordRollback();
        }
        if (!isDiscarded) {
            participants.rollbackWrites(writeCount);
        }
    }

    @Override
    protected void checkValueRead(int byteCount) {
        footprint.reserveValue(byteCount);
    }

    /** Throws 25006 in read-only mode. */
    public void checkWriteAllowed() {
        if (isWriteForbidden) {
            throw new SqlException(SqlState.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
        }
    }

    @Override
    protected void checkWrite(Write write) {
        checkWriteAllowed();
        readSet.checkComplete();
        TransactionSpill openedSpill = spill != null || isLarge() ? openSpill() : null;
        if (openedSpill != null && write.getStorageId() >= 0) {
            openedSpill.makeRoom();
        }
        if (getResidentWriteCount() >= MAX_WRITE_COUNT) {
            throw ReadSet.createLimitError("its writes exceed maxWriteCount=" + MAX_WRITE_COUNT);
        }
        if (getWriteByteCount() + write.getByteCount() > MAX_WRITE_BYTES) {
            throw ReadSet.createLimitError("its writes exceed maxWriteBytes=" + MAX_WRITE_BYTES);
        }
        checkRowSize(write);
        footprint.reserveWrite(write);
        hasStructuralWrites |= write.isStructural();
        readSet.addDeferredRead(write.key());
        if (trace != null) {
            trace.recordWrite(write.key(), write.value());
        }
    }

    /** Raises 54000 if write is larger than a row may be. */
    public static void checkRowSize(Write write) {
        if (write.getByteCount() > MAX_ROW_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "row is too large: bytes=%d exceeds maxRowBytes=%d".formatted(write.getByteCount(), MAX_ROW_BYTES));
        }
    }
}
