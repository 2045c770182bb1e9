package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.replay.PlanningLedger;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.WorkBudget;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.CapturedModes;
import dev.ordo.statemachine.message.CapturedSettings;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.SessionEffects;
import dev.ordo.statemachine.message.StatementDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives replayed statements the inputs that the origin captured, and enforces the replay budget. */
public final class ReplayContext implements ExecutionContext {

    /** About a million small expression nodes, or 32 MiB of values processed. */
    private static final long MAX_WORK_UNITS = 32 << 20;

    private static final long ROW_COST = 500;
    private static final long NOTICE_CHARACTER_COST = 20;

    private final long transactionTimestamp;
    private final EntryBudget budget;
    private final WorkBudget workBudget = new WorkBudget(MAX_WORK_UNITS);
    private StatementDefinition.@Nullable Fields definition;
    private long[] capturedValues = {};

    /** By tag: the index in capturedValues at which the search for its next value starts. */
    private @Nullable Map<Long, Integer> nextIndexByTag;

    private final DeferredConstraints deferredConstraints = new DeferredConstraints();
    private long chargedRowCount;
    private SessionEffects effects = SessionEffects.NONE;

    /** Those of the current statement. */
    @Nullable
    EscrowWrites escrowWrites;

    /** That of the current statement. */
    Supplier<RowLocker> rowLocker = () -> RowLocker.UNCONTENDED;

    public ReplayContext(long transactionTimestamp, EntryBudget budget) {
        this.budget = budget;

        this.transactionTimestamp = transactionTimestamp;
    }

    public void beginStatement(StatementDefinition.Fields definition, long[] capturedValues) {
        this.definition = definition;
        this.capturedValues = capturedValues;
        nextIndexByTag = null;

        effects = SessionEffects.NONE;
        deferredConstraints.restoreModes(
                CapturedModes.decodeModes(capturedValues, CapturedValues.INITIAL_CONSTRAINT_MODES));
    }

    /** Aborts unless the statement leaves the modes of SET CONSTRAINTS with which the later ones were executed. */
    void checkConstraintModes() {
        if (!deferredConstraints
                .getModes()
                .equals(CapturedModes.decodeModes(capturedValues, CapturedValues.FINAL_CONSTRAINT_MODES))) {
            throw new ReplayAbortException("replay would defer other constraints than the first execution did");
        }
    }

    /** Returns the effects of the current statement. */
    SessionEffects getEffects() {
        return effects;
    }

    private SessionEffects getMutableEffects() {
        if (effects.equals(SessionEffects.NONE)) {
            effects = new SessionEffects(new ArrayList<>(), new ArrayList<>());
        }
        return effects;
    }

    long getChargedCost() {
        return budget.getReplayCost();
    }

    boolean hasDeferredChecks() {
        return !deferredConstraints.isEmpty();
    }

    private long takeCapturedValue(long tag) {
        if (nextIndexByTag == null) {
            nextIndexByTag = new HashMap<>();
        }
        int index = findCapturedValue(tag, nextIndexByTag.getOrDefault(tag, 0));
        nextIndexByTag.put(tag, index + 2);
        return capturedValues[index + 1];
    }

    private int findCapturedValue(long tag, int fromIndex) {
        for (int index = fromIndex; index < capturedValues.length; index += 2) {
            if (capturedValues[index] == tag) {
                return index;
            }
        }
        throw new ReplayAbortException(
                "replay needs more sequence, random or clock values than the first execution used");
    }

    @Override
    public String getRoleName() {
        return Objects.requireNonNull(definition).roleName();
    }

    @Override
    public List<String> getSearchPath() {
        return Objects.requireNonNull(definition).searchPath();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return Objects.requireNonNull(definition).intervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return Objects.requireNonNull(definition).dateOrder();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return Objects.requireNonNull(definition).timeZone();
    }

    @Override
    public long getTransactionTimestamp() {
        return transactionTimestamp;
    }

    @Override
    public long getStatementTimestamp() {
        return capturedValues[findCapturedValue(CapturedValues.STATEMENT_TIMESTAMP, 0) + 1];
    }

    @Override
    public long getClockTimestamp() {
        return takeCapturedValue(CapturedValues.CLOCK_TIMESTAMP);
    }

    @Override
    public long nextRandomLong() {
        return takeCapturedValue(CapturedValues.RANDOM_BITS);
    }

    @Override
    public long nextRowId() {
        return takeCapturedValue(CapturedValues.ROW_ID);
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        long value = takeCapturedValue(CapturedValues.getSequenceTag(sequence));
        getMutableEffects().sequenceValues().add(new SessionEffects.SequenceValue(sequence.oid(), value));
        return value;
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        throw new ReplayAbortException("replay cannot call currval or lastval");
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        throw new ReplayAbortException("replay cannot call setval");
    }

    @Override
    public void chargeRows(int rowCount) {
        chargedRowCount += rowCount;
        if (chargedRowCount > Replayer.MAX_ROW_COUNT) {
            throw new ReplayAbortException("replay exceeds maxRowCount=" + Replayer.MAX_ROW_COUNT);
        }
        chargeCost(rowCount * ROW_COST);
    }

    @Override
    public boolean isReplay() {
        return true;
    }

    @Override
    public void denyReplay(String construct) {
        throw ReplayDeniedException.forConstruct(construct);
    }

    @Override
    public void chargeCost(long cost) {

        budget.chargeCost(cost);
    }

    @Override
    public PlanningLedger getPlanningLedger() {
        return budget.getPlanningLedger();
    }

    @Override
    public void chargeBudget(long units) {
        if (!workBudget.tryCharge(units)) {
            throw new ReplayAbortException("replay exceeds maxWorkUnits=" + MAX_WORK_UNITS);
        }
    }

    @Override
    public void reserveMemory(long byteCount) {
        throw new ReplayAbortException("replay needs more than 1 MiB for sorting, hashing or computed values");
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        chargeCost(notice.getTextLength() * NOTICE_CHARACTER_COST);
        getMutableEffects().notices().add(new SessionEffects.Notice(severity, notice));
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {

        return deferredConstraints;
    }

    @Override
    public RowLocker getRowLocker() {
        return rowLocker.get();
    }

    @Override
    public TransactionLocks getTransactionLocks() {
        return this::takeLockResult;
    }

    /** The commit's guards prove that the transaction still holds the locks of its first execution. */
    private boolean takeLockResult(@Nullable Object[] key, boolean isShared, boolean waits) {
        long call = CapturedValues.describeLock(LockTable.computeLockId(key), isShared, waits);
        long captured = takeCapturedValue(CapturedValues.ADVISORY_LOCK);
        if (captured != call && captured != ~call) {
            throw new ReplayAbortException("replay needs another advisory lock than the first execution took");
        }
        return captured == call;
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        throw new ReplayAbortException("replay cannot read " + name);
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        if (!name.equals(CapturedSettings.FUNCTION_NAME)) {
            throw new ReplayAbortException("replay cannot call " + name);
        }
        chargeCost(ROW_COST + capturedValues.length * (long) Long.BYTES);
        return CapturedSettings.findResult(capturedValues, arguments);
    }

    @Override
    public @Nullable EscrowWrites getEscrowWrites() {
        return escrowWrites;
    }
}
