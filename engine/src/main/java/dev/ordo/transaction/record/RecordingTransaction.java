package dev.ordo.transaction.record;

import dev.ordo.engine.SiteServices;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction.ClaimResult;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.CapturedValues;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.commit.ConflictReport;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.readset.BackfillScans;
import dev.ordo.transaction.readset.CatalogReads;
import dev.ordo.transaction.readset.FilteredScans;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.sequence.PrivateSequences;
import dev.ordo.transaction.sequence.SequenceDraws;
import dev.ordo.transaction.snapshot.ComparingReader;
import dev.ordo.transaction.statement.StreamingResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The origin's view of the keyspace. It records reads and writes by statement, and enforces their limits. */
public final class RecordingTransaction extends BufferedTransaction {
    /** Every site applies a transaction in one step. These limits keep that step within a lease duration. */
    static final int MAX_WRITE_COUNT = 1_500_000;

    static final long MAX_WRITE_BYTES = 256 << 20;
    static final int MAX_ROW_BYTES = 4 << 20;
    static final int MAX_READ_COUNT = 3_000_000;

    /** A transaction with more statements is not replayed, and stops keeping their inputs and results. */
    private static final int MAX_REPLAYED_STEP_COUNT = 256;

    /** A reader of the catalog keeps this many for {@link dev.ordo.transaction.statement.Reexecution}, without which every schema change aborts it. */
    private static final int MAX_REEXECUTED_STEP_COUNT = 8192;

    /** Above either bound, a transaction is sent in chunks and is not replayed. */
    private static final int LARGE_ELEMENT_COUNT = 10_000;

    private static final int LARGE_BYTE_COUNT = 512 << 10;
    private static final String LARGE_OBSTACLE =
            "the transaction exceeds maxKeyCount=" + LARGE_ELEMENT_COUNT + " or maxByteCount=" + LARGE_BYTE_COUNT;

    /** A read on which neither certification nor replay depends, because replay never writes the catalog. */
    private static final Read DROPPED_READ = Read.ofKey(Read.Kind.OWN_WRITE, CatalogKeys.getVersionKey());

    /** An estimate of the heap that a read or a write takes besides its key and value. */
    private static final int READ_OVERHEAD_BYTES = 64;

    private static final int WRITE_OVERHEAD_BYTES = 128;

    /** A scan holds its current row as a block, as bytes and as values, and its result may hold an earlier one. */
    private static final int VALUE_COPY_COUNT = 4;

    private static final int RESERVATION_BYTES = 256 << 10;
    private static final byte CATALOG_PREFIX = 1;

    /** Scanning this many bytes of a large row counts as scanning another row. */
    private static final int BYTES_PER_SCANNED_ROW = 2048;

    /** Beyond this total, the point reads of large rows are recorded as ranges, which {@link dev.ordo.transaction.readset.RangeValidation} covers. */
    private static final int MAX_POINT_READ_BYTES = 64 << 20;

    private static final int LARGE_ROW_BYTES = 16 << 10;

    /** The end of one statement's reads and writes, and either its inputs or what prevents its replay. */
    public record StepEnd(
            int readEnd,
            int writeEnd,
            @Nullable CapturedStatement statement,
            @Nullable String replayObstacle,
            boolean hasUnrecordedReads) {}

    public final ClientContext client;
    public final EscrowReads escrowReads;
    public final CatalogReads catalogReads;
    public final BackfillScans memberScans;
    public final FilteredScans filteredScans;
    public final PrivateSequences privateSequences;
    public final ConflictReport conflictReport = new ConflictReport(this);

    /** What {@link dev.ordo.transaction.commit.HeapLimit} counts for its commit. */
    public long inFlightByteCount;

    /** See {@link dev.ordo.transaction.PublishedWrites#listWrites}. */
    public Set<Integer> orderedStorageIds = Set.of();

    /** The net writes that the change stream needs in this order. */
    public List<Write> orderedWrites = List.of();

    /** The writes of dropped tables that the change stream needs before all others. */
    public List<Write> droppedTableWrites = List.of();

    private final SiteServices site;
    private Snapshot snapshot;
    private long snapshotSeqno;
    private boolean isSnapshotPinned;

    /** The last step that may write, and that only a {@link dev.ordo.transaction.statement.Reexecution} can repeat; or -1. */
    public int lastDeniedUpdateIndex = -1;

    private @Nullable Catalog retainedCatalog;

    /** Null, or the state at a lock's grant, to which the snapshot could not move. Later reads must agree with it. */
    private @Nullable Snapshot grantSnapshot;

    private int streamingResultCount;
    private boolean hasEverReadUnrecordedRows;

    private final ArrayList<Read> reads = new ArrayList<>();
    private final ArrayList<StepEnd> steps = new ArrayList<>();

    /** The indexes of the steps that have run DML under a request id. */
    public final BitSet requestIdSteps = new BitSet(0);

    private final ArrayList<byte[]> claimedKeys = new ArrayList<>();
    public final SequenceDraws sequenceDraws = new SequenceDraws();

    /** Whether it can never write. It then records only the reads that need no memory of the shared budget. */
    private final boolean isAlwaysReadOnly;

    private boolean isRecording = true;
    private boolean isWriteForbidden;
    private @Nullable String replayObstacle;
    private boolean hasStructuralWrites;
    private boolean isSnapshotReleased;
    private boolean hasReadRows;
    private boolean hasFoundRows;
    private int receivedStepCount;
    private int droppedReadCount;
    private int largestValueBytes;
    private long readByteCount;
    private long rangeRowCount;
    private long largePointReadBytes;

    private final Map<Integer, Long> extraScanCosts = new HashMap<>();

    private long deferredCheckByteCount;
    private long paddingByteCount;
    private long reservedByteCount;

    /** Why the read set was given up. The transaction can still read, but not commit a write. */
    private @Nullable SqlException readSetOverflow;

    // The state at the start of the current statement.
    private int statementReadStart;
    private int statementWriteStart;
    private int statementCursorCount;
    private int statementClaimStart;
    private boolean hasUnrecordedReads;
    private boolean hasReadUnrecordedRows;
    private long rejectedRowCount;
    private boolean hasOutdatedCandidates;
    private boolean hasSkippedRows;
    private boolean hasExhaustedCandidates;

    /** Takes over snapshot, and reads it through reader. */
    public RecordingTransaction(
            SiteServices site,
            ClientContext client,
            Snapshot snapshot,
            StoreReader reader,
            BlockingMode mode,
            boolean isAlwaysReadOnly) {
        super(reader, mode);
        this.site = site;
        this.client = client;
        this.escrowReads = new EscrowReads(this);
        this.catalogReads = new CatalogReads(site, this);
        this.memberScans = new BackfillScans(site, this);
        this.filteredScans = new FilteredScans(site, this);
        this.privateSequences = new PrivateSequences(site, this);
        this.snapshot = snapshot;
        this.snapshotSeqno = snapshot.getSeqno();
        this.isAlwaysReadOnly = isAlwaysReadOnly;
        this.isWriteForbidden = isAlwaysReadOnly;
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Returns the catalog of the snapshot, without a read set entry. */
    public Catalog loadCommittedCatalog() {
        return retainedCatalog != null
                ? retainedCatalog
                : site.catalogStore.load(new BufferedTransaction(snapshot, BlockingMode.BLOCKING));
    }

    /** Keeps {@link #loadCommittedCatalog} usable after the release of the snapshot, which must no longer move. */
    public void retainCatalog() {
        retainedCatalog = loadCommittedCatalog();
    }

    public long getSnapshotSeqno() {
        return snapshotSeqno;
    }

    /** Keeps the snapshot for good. */
    public void pinSnapshot() {
        isSnapshotPinned = true;
    }

    public boolean isSnapshotPinned() {
        return isSnapshotPinned;
    }

    /** Returns whether the snapshot can move between two statements. */
    public boolean canMoveSnapshot() {
        return !isSnapshotPinned && isRecording && getOpenCursorCount() == 0;
    }

    /** Moves the snapshot to the latest state if it can move, and the reads so far are unchanged. Returns whether it has. */
    public boolean tryMoveSnapshot(BlockingMode mode) {
        return tryMoveSnapshot(reads, _ -> true, mode);
    }

    /** The same with equivalentReads in place of the reads so far, if the latest state also satisfies condition. */
    public boolean tryMoveSnapshot(List<Read> equivalentReads, Predicate<Snapshot> condition, BlockingMode mode) {
        // A running statement may hold rows outside the read set, such as the candidates of SKIP LOCKED.
        if (!canMoveSnapshot() || (streamingResultCount > 0 ? hasEverReadUnrecordedRows : hasReadUnrecordedRows)) {
            return false;
        }
        Snapshot latest = site.store.acquireSnapshot();
        Snapshot unused = latest;
        try {
            if (!equivalentReads.stream().allMatch(read -> read.isUnchanged(latest, snapshotSeqno, mode))
                    || !condition.test(latest)) {
                return false;
            }
            unused = snapshot;
            snapshot = latest;
            snapshotSeqno = latest.getSeqno();
            setGrantSnapshot(null);
            return true;
        } finally {
            unused.close();
        }
    }

    public @Nullable Snapshot getGrantSnapshot() {
        return grantSnapshot;
    }

    /** Takes over state. Unless it is null, a later read whose result differs in it throws {@link StatementAbort}. */
    public void setGrantSnapshot(@Nullable Snapshot state) {
        if (grantSnapshot != null) {
            grantSnapshot.close();
        }
        grantSnapshot = state;
        setState(state == null ? snapshot : new ComparingReader(snapshot, state));
    }

    public void recordResultReservation(StreamingResult result, long byteCount) {
        site.heapBudget.recordReservation(result, client, byteCount);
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

    public boolean isRecording() {
        return isRecording;
    }

    /** Returns whether the transaction may have changed the catalog. */
    public boolean hasStructuralWrites() {
        return hasStructuralWrites;
    }

    /** Returns whether its steps are worth sending one by one. If not, no statement text or parameter leaves the site. */
    public boolean isReplayable() {
        return replayObstacle == null && !hasStructuralWrites && !isLarge();
    }

    /** Returns what has prevented the replay of the step that read key. */
    public String describeReplayObstacle(byte[] key) {
        if (hasStructuralWrites) {
            return "the transaction has DDL, TRUNCATE or setval";
        }
        if (replayObstacle != null) {
            return replayObstacle;
        }
        int readStart = 0;
        for (StepEnd step : steps) {
            if (step.replayObstacle() != null && hasRead(readStart, step.readEnd(), key)) {
                return step.replayObstacle();
            }
            readStart = step.readEnd();
        }
        return "the client has received its notices, or its text or parameters exceed 64 KiB, or its escrow changes 512 KiB";
    }

    /** Returns whether key is among the reads in {@code [fromIndex, toIndex)}. Every statement reads the catalog. */
    public boolean hasRead(int fromIndex, int toIndex, byte[] key) {
        return key[0] == CATALOG_PREFIX
                || reads.subList(fromIndex, toIndex).stream().anyMatch(read -> Arrays.equals(read.key(), key));
    }

    public boolean isLarge() {
        return reads.size() - droppedReadCount + getWriteCount() > LARGE_ELEMENT_COUNT
                || readByteCount + getWriteByteCount() > LARGE_BYTE_COUNT;
    }

    public List<Read> getReads() {
        if (readSetOverflow != null) {
            throw readSetOverflow;
        }
        return reads;
    }

    public List<Read> listReadsExcept(BitSet omittedIndexes) {
        List<Read> kept = new ArrayList<>(getReads().size());
        for (int index = omittedIndexes.nextClearBit(0);
                index < reads.size();
                index = omittedIndexes.nextClearBit(index + 1)) {
            kept.add(reads.get(index));
        }
        return kept;
    }

    /** Returns the number of stored rows in all recorded ranges. */
    public long getRangeRowCount() {
        return rangeRowCount;
    }

    /** Returns the number of rows that the current statement's filtered scan has rejected, and that replay can omit. */
    public long getRejectedRowCount() {
        return rejectedRowCount;
    }

    /** Returns whether SKIP LOCKED, in the current statement, has met a row that is newer than the snapshot. */
    public boolean hasOutdatedCandidates() {
        return hasOutdatedCandidates;
    }

    public List<StepEnd> getSteps() {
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

    public boolean isWriteForbidden() {
        return isWriteForbidden;
    }

    public void setWriteForbidden(boolean isForbidden) {
        isWriteForbidden = isForbidden;
    }

    public void disableReplay(String obstacle) {
        replayObstacle = obstacle;
    }

    /** Bars the replay of the steps so far that drew sequence values: it might draw fewer than currval has shown. */
    public void fixSequenceValues() {
        if (replayObstacle == null) {
            steps.replaceAll(
                    step -> step.statement() != null && step.statement().hasValue(CapturedValues::isSequenceTag)
                            ? new StepEnd(
                                    step.readEnd(),
                                    step.writeEnd(),
                                    null,
                                    "currval or lastval has read its sequence value",
                                    step.hasUnrecordedReads())
                            : step);
        }
    }

    public void beginStatement(BlockingMode mode) {
        setReadMode(mode);
        statementReadStart = reads.size();
        statementWriteStart = getWriteCount();
        statementCursorCount = getOpenCursorCount();
        statementClaimStart = claimedKeys.size();
        hasUnrecordedReads = false;
        rejectedRowCount = 0;
        filteredScans.beginStatement();
        hasOutdatedCandidates = false;
        hasSkippedRows = false;
        hasExhaustedCandidates = false;
    }

    public void endStatement() {
        hasReadUnrecordedRows = false;
    }

    public void closeStatementCursors() {
        closeCursors(statementCursorCount);
    }

    /** Ends the current step. Reads that were made since the last one, such as those of a prepare, belong to it. */
    public void endStep(@Nullable CapturedStatement statement, @Nullable String obstacle) {
        if (!isRecording && getWriteCount() == 0) {
            return; // It can never write.
        }
        limitStepCount(
                steps.size() + 1,
                catalogReads.dependsOnAllObjects() ? MAX_REEXECUTED_STEP_COUNT : MAX_REPLAYED_STEP_COUNT);
        steps.add(new StepEnd(
                reads.size(),
                getWriteCount(),
                replayObstacle == null ? statement : null,
                obstacle,
                hasUnrecordedReads));
    }

    /** Disables replay if only a re-execution could use that many steps. Call it before the transaction is sent. */
    public void limitReplayedSteps() {
        limitStepCount(steps.size(), MAX_REPLAYED_STEP_COUNT);
    }

    private void limitStepCount(int stepCount, int maxStepCount) {
        if (replayObstacle == null && stepCount > maxStepCount) {
            disableReplay("the transaction exceeds maxStatementCount=" + maxStepCount);
        }
    }

    /** Gives the reads since the last step, such as those of a prepare, a step of their own if they are of rows. */
    public void endTrailingStep() {
        int readStart = steps.isEmpty() ? 0 : steps.getLast().readEnd();
        if (steps.isEmpty()
                || getReads().subList(readStart, reads.size()).stream()
                        .anyMatch(read -> !CatalogKeys.isVersionKey(read.key()))) {
            endStep(null, "it ran while a statement was prepared");
        }
    }

    /** Removes every trace of the current statement, whose result nobody has seen. */
    public void undoStatement() {
        sequenceDraws.undoStep(steps.size());
        hasReadUnrecordedRows = false;
        closeStatementCursors();
        rollbackToSavepoint(statementWriteStart);
        while (reads.size() > statementReadStart) {
            rangeRowCount -= reads.getLast().rowCount();
            readByteCount -= reads.removeLast().getByteCount();
        }
        releaseClaimsFrom(statementClaimStart);
    }

    /** Undoes the writes of the current statement. Its reads stay, because the client learns of its error. */
    public void failStatement() {
        catalogReads.addAllObjects(); // The error may be that an object does not exist.

        closeStatementCursors();
        rollbackToSavepoint(statementWriteStart);
        endStep(null, "it has failed");
    }

    /** Undoes the writes of all steps but the first stepCount, and keeps their reads as one step. */
    public void rollbackToStep(int stepCount) {
        if (stepCount >= steps.size()) {
            return;
        }
        rollbackToSavepoint(stepCount == 0 ? 0 : steps.get(stepCount - 1).writeEnd());
        steps.subList(stepCount, steps.size()).clear();
        if (requestIdSteps.length() > stepCount) {
            requestIdSteps.clear(stepCount, requestIdSteps.length());
            requestIdSteps.set(stepCount);
        }
        escrowReads.rollbackToStep(stepCount);
        sequenceDraws.rollbackToStep(stepCount);
        filteredScans.rollbackToStep(stepCount);
        receivedStepCount = Math.min(receivedStepCount, stepCount);
        endStep(null, "it was rolled back to a savepoint");
    }

    /** Frees the read and write sets before they are encoded, because encoding and applying them each take as much memory again. */
    public void discardReadsAndWrites() {
        orderedWrites = List.of();
        droppedTableWrites = List.of();
        disableReplay(LARGE_OBSTACLE);
        reads.clear();
        steps.clear();
        privateSequences.clearPositions();
        rollbackToSavepoint(0);
    }

    public void releaseSnapshot() {
        if (!isSnapshotReleased) {
            isSnapshotReleased = true;
            closeCursors(0);
            setGrantSnapshot(null);
            snapshot.close();
        }
    }

    /** Releases the claims and the memory reservation. A commit holds them until its outcome is published. */
    public void releaseResources() {
        releaseClaimsFrom(0);
        site.heapLimit.releaseCommit(this);
        shrinkReservation(0);
    }

    /** Keeps at most byteCount reserved, for the unsent chunks of its commit. */
    public void shrinkReservation(long byteCount) {
        if (byteCount < reservedByteCount) {
            site.memory.release(reservedByteCount - byteCount);
            reservedByteCount = byteCount;
            site.heapBudget.recordReservation(this, client, 0);
        }
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        hasUnrecordedReads |= start[0] != CATALOG_PREFIX;
        noteUnrecordedRead(start);
        return super.scanUnrecorded(start, end, reverse);
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        noteUnrecordedRead(key);
        if (key[0] != CATALOG_PREFIX) {
            checkUnchangedAtGrant(Read.Kind.VALUE, key);
        }
        return super.getUnrecorded(key);
    }

    /** Compares the stored row, from which a write of the transaction's own stems too. */
    private void checkUnchangedAtGrant(Read.Kind kind, byte[] key) {
        if (grantSnapshot == null) {
            return;
        }
        Read.Kind storedKind = snapshot.get(key, getReadMode()) == null
                ? Read.Kind.ABSENT
                : kind == Read.Kind.PRESENT || kind == Read.Kind.OWN_PRESENT ? Read.Kind.PRESENT : Read.Kind.VALUE;
        if (!Read.ofKey(storedKind, key).isUnchanged(grantSnapshot, snapshotSeqno, getReadMode())) {
            throw StatementAbort.forOutdatedSnapshot();
        }
    }

    private void noteUnrecordedRead(byte[] key) {
        hasReadUnrecordedRows |= key[0] != CATALOG_PREFIX;
        hasEverReadUnrecordedRows |= hasReadUnrecordedRows;
    }

    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        KeyValueCursor entries = scan(start, end, reverse);
        return isRecording
                        && !isAlwaysReadOnly
                        && site.stateMachine.getClusterVersion() >= Message.WatchTable.MIN_CLUSTER_VERSION
                ? filteredScans.recordScan(entries, filter)
                : entries;
    }

    /** Attaches matchedKeys to the range that has just been recorded. */
    public void attachCandidates(List<byte[]> matchedKeys) {
        Read range = reads.removeLast();
        reads.add(new Read(range.kind(), range.key(), range.end(), range.rowCount(), 0, matchedKeys));
        rejectedRowCount = range.rowCount() - matchedKeys.size();
    }

    /**
     * Drops the reads at droppedIndexes from a step, which is then never replayed, and certifies addedReads as a new last step. All other
     * reads keep their indexes.
     */
    public void replaceReads(int stepIndex, BitSet droppedIndexes, List<Read> addedReads) {
        if (isLarge()) {
            disableReplay(LARGE_OBSTACLE);
        }
        droppedIndexes.stream().forEach(this::dropRead);
        StepEnd step = steps.get(stepIndex);
        String obstacle = Objects.requireNonNullElse(step.replayObstacle(), "it scans too many rows");
        steps.set(stepIndex, new StepEnd(step.readEnd(), step.writeEnd(), null, obstacle, step.hasUnrecordedReads()));
        addedReads.forEach(this::addRead);
        endStep(null, obstacle);
    }

    public int getReadCount() {
        return reads.size();
    }

    /** Drops and returns the reads from firstIndex on that satisfy condition. All other reads keep their indexes. */
    public List<Read> dropReads(int firstIndex, Predicate<Read> condition) {
        List<Read> dropped = new ArrayList<>();
        for (int index = firstIndex; index < reads.size(); index++) {
            if (!CatalogKeys.isVersionKey(reads.get(index).key()) && condition.test(reads.get(index))) {
                dropped.add(dropRead(index));
            }
        }
        return dropped;
    }

    private Read dropRead(int index) {
        Read dropped = reads.set(index, DROPPED_READ);
        rangeRowCount -= dropped.rowCount();
        readByteCount -= dropped.getByteCount();
        droppedReadCount++;
        return dropped;
    }

    /** Certifies a result of {@link #dropReads} after all. */
    public void restoreRead(Read read) {
        if (isRecording) {
            addRead(read);
        }
    }

    /** Certifies range, a watched one, as a new last step that obstacle keeps from replay. */
    public void addValidatedRange(Read range, String obstacle) {
        addRead(range);
        endStep(null, obstacle);
    }

    @Override
    public ClaimResult tryClaim(byte[] rowKey, boolean allowDeferral) {
        hasUnrecordedReads = true;
        if (isWritten(rowKey) || site.intents.isClaimedBy(rowKey, this)) {
            return ClaimResult.CLAIMED;
        }
        ClaimResult result = site.intents.tryClaim(rowKey, this, allowDeferral);
        hasSkippedRows |= result == ClaimResult.CONTENDED;
        if (result == ClaimResult.CLAIMED) {
            claimedKeys.add(rowKey);
            // A claim ends only after its commit is published, so the latest state shows any that this snapshot missed.
            if (hasChanged(rowKey)) {
                hasOutdatedCandidates = true;
                if (allowDeferral) {
                    releaseClaimsFrom(claimedKeys.size() - 1);
                    return ClaimResult.DEFERRED;
                }
            }
            recordRead(Read.Kind.CLAIM, rowKey);
        }
        return result;
    }

    @Override
    public void reportEndOfCandidates() {
        hasExhaustedCandidates = true;
    }

    /** Returns whether replay can skip the rows that SKIP LOCKED has skipped in the current statement. */
    public boolean canReplayClaims() {
        return !hasSkippedRows
                || (!hasExhaustedCandidates
                        && site.stateMachine.getClusterVersion() >= ValueContext.CORRECTED_CLUSTER_VERSION);
    }

    private boolean hasChanged(byte[] rowKey) {
        try (Snapshot latest = site.store.acquireSnapshot()) {
            return latest.getSeqno() != snapshot.getSeqno()
                    && !Read.ofKey(Read.Kind.VALUE, rowKey).isUnchanged(latest, snapshot.getSeqno(), getReadMode());
        }
    }

    @Override
    protected void recordRead(Read.Kind kind, byte[] key) {
        hasReadRows |= key[0] != CATALOG_PREFIX;
        hasFoundRows |= key[0] != CATALOG_PREFIX && kind != Read.Kind.ABSENT;
        if (key[0] == CATALOG_PREFIX && privateSequences.tryDeferCounterRead(kind, key)) {
            return;
        }
        checkUnchangedAtGrant(kind, key);
        if (isRecording) {
            addRead(Read.ofKey(kind, key).truncateKeys());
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
        hasReadRows |= start[0] != CATALOG_PREFIX;
        hasFoundRows |= start[0] != CATALOG_PREFIX && rowCount > 0;
        if (rowCount == 0) {
            addScanCost(start, 1);
        }
        if (isRecording) {
            addRead(new Read(Read.Kind.RANGE, start, end, rowCount).truncateKeys());
        }
    }

    @Override
    protected void recordScannedRow(byte[] key, int byteCount) {
        if (byteCount >= BYTES_PER_SCANNED_ROW) {
            addScanCost(key, byteCount / BYTES_PER_SCANNED_ROW);
        }
    }

    private void addScanCost(byte[] key, long rowCount) {
        extraScanCosts.merge(TableWatches.getStorageId(key), rowCount, Long::sum);
    }

    /** Returns, by storage id, what certification would spend on large rows and on empty ranges, in small rows. */
    public Map<Integer, Long> getExtraScanCosts() {
        return extraScanCosts;
    }

    @Override
    protected void handleRollback(int writeCount) {
        if (paddingByteCount > 0) {
            paddingByteCount = estimatePaddingBytes(Runtime.getRuntime().maxMemory());
        }
        memberScans.removeScansSince(writeCount);
        privateSequences.restoreCounters();
    }

    @Override
    protected void checkValueRead(int byteCount) {
        if (byteCount > largestValueBytes) {
            if (!tryReserveMemory(VALUE_COPY_COUNT * (byteCount - largestValueBytes))) {
                throw site.memory.createExhaustedError();
            }
            largestValueBytes = byteCount;
        }
    }

    @Override
    protected void checkWrite(Write write) {
        if (isWriteForbidden) {
            throw new SqlException(SqlState.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
        }
        if (readSetOverflow != null) {
            throw readSetOverflow;
        }
        if (getWriteCount() >= MAX_WRITE_COUNT) {
            throw createLimitError("its writes exceed maxWriteCount=" + MAX_WRITE_COUNT);
        }
        if (getWriteByteCount() + write.getByteCount() > MAX_WRITE_BYTES) {
            throw createLimitError("its writes exceed maxWriteBytes=" + MAX_WRITE_BYTES);
        }
        if (write.getByteCount() > MAX_ROW_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "row is too large: bytes=%d exceeds maxRowBytes=%d".formatted(write.getByteCount(), MAX_ROW_BYTES));
        }
        int paddingBytes = HeapPadding.estimateBytes(write.getByteCount());
        if (!tryReserveMemory(write.getByteCount() + paddingBytes)) {
            throw site.memory.createExhaustedError();
        }
        paddingByteCount += paddingBytes;
        hasStructuralWrites |= write.isStructural();
        Read counterRead = privateSequences.takeDeferredCounterRead(write.key());
        if (counterRead != null) {
            addRead(counterRead);
        }
    }

    private void addRead(Read read) {
        if (reads.size() >= MAX_READ_COUNT) {
            abandonReadSet(createLimitError("it writes, and its reads exceed maxReadCount=" + MAX_READ_COUNT));
        } else if (isAlwaysReadOnly
                && readByteCount + (long) reads.size() * READ_OVERHEAD_BYTES > RESERVATION_BYTES / 2) {
            abandonReadSet(
                    createLimitError("it began read-only, and its reads exceed maxByteCount=" + RESERVATION_BYTES / 2));
        } else if (!tryReserveRead(read)) {
            abandonReadSet(site.memory.createExhaustedError());
        } else {
            reads.add(read);
            rangeRowCount += read.rowCount();
            readByteCount += read.getByteCount();
        }
    }

    /** It never throws, because a rollback records the ranges of the cursors that it closes. */
    private boolean tryReserveRead(Read read) {
        try {
            return tryReserveMemory(read.getByteCount());
        } catch (SqlException _) {
            return false; // The wait was interrupted.
        }
    }

    private void abandonReadSet(SqlException reason) {
        readSetOverflow = reason;
        isRecording = false;
        disableReplay("the transaction has too many reads");
        reads.clear();
        reads.trimToSize();
        readByteCount = 0;
    }

    /** Returns the {@link HeapPadding} of its writes at a site with heapBytes. */
    public long estimatePaddingBytes(long heapBytes) {
        return getWrites(0, getWriteCount()).stream()
                .mapToLong(write -> HeapPadding.estimateBytes(write.getByteCount(), heapBytes))
                .sum();
    }

    public long getUnreservedByteCount() {
        return Math.max(0, estimateByteCount() - reservedByteCount);
    }

    /** Counts byteCount for a constraint check that is kept until the commit. */
    public void reserveDeferredCheck(int byteCount) {
        if (!tryReserveMemory(byteCount)) {
            throw site.memory.createExhaustedError();
        }
        deferredCheckByteCount += byteCount;
    }

    private long estimateByteCount() {
        return deferredCheckByteCount
                + paddingByteCount
                + (long) VALUE_COPY_COUNT * largestValueBytes
                + readByteCount
                + (long) reads.size() * READ_OVERHEAD_BYTES
                + getWriteByteCount()
                + (long) getWriteCount() * WRITE_OVERHEAD_BYTES;
    }

    /** The first {@link #RESERVATION_BYTES} count toward the session, so small transactions never touch the shared budget. */
    private boolean tryReserveMemory(int addedByteCount) {
        long neededByteCount = addedByteCount + estimateByteCount();
        long missingByteCount = neededByteCount - RESERVATION_BYTES - reservedByteCount;
        if (missingByteCount <= 0) {
            return true;
        }
        boolean mayWait = getReadMode() == BlockingMode.BLOCKING && neededByteCount >= SiteMemory.MIN_LIMITED_BYTES;
        if ((mayWait && !site.heapBudget.awaitCapacity(missingByteCount, client))
                || !site.memory.tryReserve(missingByteCount + RESERVATION_BYTES)) {
            return false;
        }
        reservedByteCount += missingByteCount + RESERVATION_BYTES;
        site.heapBudget.recordReservation(this, client, reservedByteCount);
        return true;
    }

    private void releaseClaimsFrom(int firstIndex) {
        while (claimedKeys.size() > firstIndex) {
            site.intents.releaseClaim(claimedKeys.removeLast(), this);
        }
    }

    private static SqlException createLimitError(String reason) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "transaction aborted: " + reason + "; split the transaction");
    }
}
