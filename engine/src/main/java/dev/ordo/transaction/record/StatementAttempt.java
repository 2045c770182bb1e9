package dev.ordo.transaction.record;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.retry.StatementAbort;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to run a statement: where it began, the nondeterministic values that it has drawn, and what it has done that
 * prevents a replay or a restart. The next attempt starts with a new instance.
 */
public final class StatementAttempt {
    private static final long[] NO_VALUES = {};
    private static final @Nullable Object[] NO_PARAMETERS = {};
    private static final ModificationReport NO_MODIFICATIONS = new ModificationReport();

    /** The value of {@code statement_timestamp()}, or 0 until it is first asked for. */
    public long timestamp;

    // The inputs of a client's statement, once it is planned.
    public @Nullable Object[] parameters = NO_PARAMETERS;
    public long transactionTimestamp;

    public DeferredConstraints.Modes initialConstraintModes = DeferredConstraints.Modes.INITIAL;

    /** Null unless it writes after the transaction has returned the value of an escrow column. */
    public EscrowWrites.@Nullable Recorder escrowRecorder;

    /** Null unless it has completed with a trace. */
    public @Nullable StatementTrace trace;

    /** Whether it has read the replication slots, whose positions are those of the latest state. */
    public boolean hasReadSlots;

    /** Null unless the attempt runs in a transaction that has its snapshot. */
    private final @Nullable RecordingTransaction recording;

    /** Null, or the state on which it runs outside a transaction. */
    private final @Nullable Snapshot detachedSnapshot;

    private final int readStart;
    private final int writeStart;
    private final int cursorCount;
    private final int usedObjectCount;
    private BlockingMode mode;
    private @Nullable PreparedSql statement;

    private long[] capturedValues = NO_VALUES;
    private int capturedLength;
    private long[] repeatedValues = NO_VALUES;
    private @Nullable String nonReplayableReason;
    private @Nullable String deniedConstruct;
    private long waitNanos;

    private boolean isInStatementLoop;
    private boolean isRestartable;
    private boolean isRestartExpected;
    private boolean isOutputWithheld;
    private boolean isStreaming;
    private boolean isReexecution;

    /** Null, or the random values of an undone attempt that this one has not drawn yet. */
    private PrimitiveIterator.@Nullable OfLong repeatedRandomValues;

    /** The same for the clock. */
    private PrimitiveIterator.@Nullable OfLong repeatedClockValues;

    private boolean areEffectsForbidden;
    private boolean hasSideEffects;
    private boolean hasQueriedCatalog;
    private @Nullable ModificationReport modifications;

    /** transaction is null for expressions that run outside any statement. */
    public StatementAttempt(@Nullable KeyValueTransaction transaction, BlockingMode mode) {
        this.mode = mode;
        this.recording = transaction instanceof RecordingTransaction recorded ? recorded : null;
        this.detachedSnapshot = recording == null && transaction instanceof BufferedTransaction buffered
                ? buffered.findStoredSnapshot()
                : null;
        this.readStart = recording == null ? 0 : recording.readSet.getReadCount();
        this.writeStart = recording == null ? 0 : recording.getWriteCount();
        this.cursorCount = recording == null ? 0 : recording.getOpenCursorCount();
        this.usedObjectCount = recording == null ? 0 : recording.usedCatalog.getUsedObjectCount();
        if (recording != null) {
            recording.beginAttempt(mode);
        }
    }

    public @Nullable RecordingTransaction findRecording() {
        return recording;
    }

    public RecordingTransaction getRecording() {
        return requireNonNull(recording);
    }

    public @Nullable Snapshot findSnapshot() {
        return recording != null ? recording.getSnapshot() : detachedSnapshot;
    }

    /** Returns its reads so far. The transaction must be recording. */
    public List<Read> listReads() {
        List<Read> reads = getRecording().getReads();
        return reads.subList(readStart, reads.size());
    }

    /** Returns the index of its first write in the transaction's writes. */
    public int getWriteStart() {
        return writeStart;
    }

    /** Returns the client's statement once it is planned. It is null for other work, and while a result streams. */
    public @Nullable PreparedSql findStatement() {
        return statement;
    }

    public void setStatement(PreparedSql planned) {
        statement = planned;
    }

    public BlockingMode getMode() {
        return mode;
    }

    /** Throws {@link WouldBlockException} on an event loop. */
    public void requireWorker() {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** Lets a streaming result compute more rows on a worker, after the statement has ended. */
    public void continueStreaming() {
        isStreaming = true;
        statement = null;
        mode = BlockingMode.BLOCKING;
    }

    /**
     * Makes it an attempt of a statement that can run several times.
     *
     * @param forbidsEffects whether an effect outside the transaction throws {@link WouldBlockException}, even on a worker
     */
    public void enterStatementLoop(boolean allowsRestart, boolean forbidsEffects) {
        isInStatementLoop = true;
        isRestartable = allowsRestart;
        areEffectsForbidden = forbidsEffects;
    }

    /** Returns false for other work, such as the re-execution of earlier statements between two attempts. */
    public boolean isInStatementLoop() {
        return isInStatementLoop;
    }

    /** Returns whether a {@link dev.ordo.transaction.retry.StatementRestart} would now run the statement again. */
    public boolean isRestartable() {
        return isRestartable;
    }

    /** Notes that it will be undone at its end, because it has used row locks that are not reserved yet. */
    public void expectRestart() {
        isRestartExpected = true;
    }

    /** While isWithheld, its notices are held back. They are dropped if it ends so. */
    public void setOutputWithheld(boolean isWithheld) {
        isOutputWithheld = isWithheld;
    }

    public boolean isOutputWithheld() {
        return isOutputWithheld;
    }

    public boolean isRestartExpected() {
        return isRestartExpected && isRestartable;
    }

    /** Returns whether it has ended, and each row that its result now computes goes to the client. */
    public boolean isStreaming() {
        return isStreaming;
    }

    public void forbidRestart() {
        isRestartable = false;
    }

    public void checkEffectsAllowed() {
        if (areEffectsForbidden) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** Notes an effect outside the transaction, after which only the client may run the transaction again. */
    public void recordSideEffect() {
        hasSideEffects = true;
    }

    public boolean hasSideEffects() {
        return hasSideEffects;
    }

    /** Notes that its result may depend on objects that it does not name. */
    public void recordCatalogQuery() {
        hasQueriedCatalog = true;
        if (recording != null) {
            recording.usedCatalog.recordWholeCatalogRead();
        }
    }

    /** Returns the view of catalog in which DDL makes its lookups. */
    public Catalog trackLookups(Catalog catalog) {
        hasQueriedCatalog = true;
        return recording == null
                ? catalog
                : recording.usedCatalog.getCatalogLookups().trackCatalog(catalog);
    }

    /** Forgets the catalog objects that only this attempt has used, after it has been undone to run again. */
    public void forgetUsedObjects() {
        if (recording != null && statement != null) {
            recording.usedCatalog.truncateUsedObjects(usedObjectCount);
        }
    }

    public boolean hasQueriedCatalog() {
        return hasQueriedCatalog;
    }

    public void recordModification(boolean isOutermost) {
        modifications = modifications != null ? modifications : new ModificationReport();
        modifications.recordModification(isOutermost);
    }

    /** Returns whether completed, its statement, has run DML, even on no row. */
    public boolean hasRunModification(PreparedSql completed) {
        return Objects.requireNonNullElse(modifications, NO_MODIFICATIONS).hasRunModification(completed.getStatement());
    }

    /** Notes a wait that replay does not repeat. */
    public void excludeWait(long durationNanos) {
        waitNanos += durationNanos;
    }

    public long getWaitNanos() {
        return waitNanos;
    }

    /** Bars both the replay and the re-execution of the statement. */
    public void disableReplay(String reason) {
        nonReplayableReason = reason;
    }

    public boolean isReplayDisabled() {
        return nonReplayableReason != null;
    }

    /** Notes SQL outside the replayable subset, which a re-execution may still run. */
    public void denyReplay(String construct) {
        deniedConstruct = construct;
    }

    public boolean isReplayDenied() {
        return deniedConstruct != null;
    }

    public @Nullable String findNonReplayableReason() {
        return deniedConstruct != null ? "replay does not support " + deniedConstruct : nonReplayableReason;
    }

    /** Makes it take the captured values of an earlier execution, as far as its calls are the same. */
    public void repeatValues(long[] values) {
        repeatedValues = values;
        isReexecution = true;
    }

    public boolean isReexecution() {
        return isReexecution;
    }

    /** Call it before a use of the session or the site. A re-execution aborts, because later statements may have changed those. */
    public void checkSessionUseAllowed(String name) {
        if (isReexecution) {
            throw new StatementAbort(
                    new SqlException(SqlState.SERIALIZATION_FAILURE, "its first execution did not use " + name));
        }
    }

    /** Makes it draw the random values of undone again. */
    public void repeatRandomValues(StatementAttempt undone) {
        repeatedRandomValues = undone.iterateCapturedValues(CapturedValues.RANDOM_BITS);
    }

    /** Makes it read the clock values of undone again. */
    public void repeatClockValues(StatementAttempt undone) {
        repeatedClockValues = undone.iterateCapturedValues(CapturedValues.CLOCK_TIMESTAMP);
    }

    private PrimitiveIterator.OfLong iterateCapturedValues(long tag) {
        long[] values = copyCapturedValues();
        return IntStream.range(0, values.length / 2)
                .filter(index -> values[2 * index] == tag)
                .mapToLong(index -> values[2 * index + 1])
                .iterator();
    }

    /** Returns the next value of the execution that is being repeated if it has tag, and otherwise defaultValue. */
    public long getRepeatedValue(long tag, long defaultValue) {
        return capturedLength < repeatedValues.length && repeatedValues[capturedLength] == tag
                ? repeatedValues[capturedLength + 1]
                : defaultValue;
    }

    /** Captures and returns freshValue, or else the value of the execution that is being repeated. */
    public long captureInput(long tag, long freshValue) {
        PrimitiveIterator.OfLong repeated = tag == CapturedValues.RANDOM_BITS
                ? repeatedRandomValues
                : tag == CapturedValues.CLOCK_TIMESTAMP ? repeatedClockValues : null;
        long value = repeated != null && repeated.hasNext() ? repeated.nextLong() : getRepeatedValue(tag, freshValue);
        captureValue(tag, value);
        return value;
    }

    /** Captures value for replay, under one of the tags of {@link dev.ordo.statemachine.message.CapturedValues}. */
    public void captureValue(long tag, long value) {
        if (capturedLength >= 2 * Replayer.MAX_ROW_COUNT) {
            disableReplay("it draws over " + Replayer.MAX_ROW_COUNT + " sequence, random or clock values");
            return;
        }
        if (capturedLength == capturedValues.length) {
            capturedValues = Arrays.copyOf(capturedValues, Math.max(8, 2 * capturedLength));
        }
        capturedValues[capturedLength++] = tag;
        capturedValues[capturedLength++] = value;
    }

    /** Returns the pairs of a tag and a value. */
    public long[] copyCapturedValues() {
        return capturedLength == 0 ? NO_VALUES : Arrays.copyOf(capturedValues, capturedLength);
    }

    public void closeCursors() {
        getRecording().closeCursors(cursorCount);
    }

    /** Ends it with its reads and writes in place. */
    public void keepChanges() {
        isInStatementLoop = false;
        isRestartable = false;
        areEffectsForbidden = false;
        repeatedValues = NO_VALUES;
        getRecording().endAttempt();
    }

    /** Ends it without a trace, because nobody has seen its result. */
    public void undoChanges() {
        undoWrites();
        getRecording().readSet.truncateReads(readStart);
    }

    /** Ends it as a step without writes. Its reads stay, because the client learns of its error. */
    public void recordFailure(Throwable failure) {
        if (!(failure instanceof SqlException error) || error.mayDependOnAnyObject()) {
            getRecording().usedCatalog.recordWholeCatalogRead();
        }
        undoWrites();
        getRecording().endStep(null, "it has failed");
    }

    private void undoWrites() {
        closeCursors();
        getRecording().rollbackToSavepoint(writeStart);
        keepChanges();
    }
}
