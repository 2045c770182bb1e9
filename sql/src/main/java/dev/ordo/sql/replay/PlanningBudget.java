package dev.ordo.sql.replay;

import com.google.common.primitives.Ints;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WorkBudget;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the time, stack depth and memory of one pass over a statement: its analysis, or its planning. */
public final class PlanningBudget {
    /** The operators that a query can stack, in levels of depth. */
    public static final int QUERY_DEPTH = 2;

    private static final int MAX_DEPTH = 400;
    private static final int MAX_SLOTS = 100_000;
    private static final int MAX_STEPS = 4_000_000;
    private static final int SLOTS_PER_STEP = 4;
    private static final int BYTES_PER_STEP = 128;
    private static final int SLOT_SETS_PER_QUERY = 4;
    private static final int RESERVATION_STEP_BYTES = 128 << 10;
    private static final long MAX_FOLDING_WORK = 4 << 20;

    private final boolean isReplay;
    private final WorkBudget foldingBudget = new WorkBudget(MAX_FOLDING_WORK);
    private LongConsumer memoryReservation;
    private int stepCount;
    private int slotCount;
    private int referenceCount;
    private int depth;
    private int peakDepth;
    private long valueBytes;
    private long reservedBytes;
    private @Nullable String deniedConstruct;

    /** Creates a budget outside replay that reserves no memory. */
    public PlanningBudget() {
        this(false, _ -> {});
    }

    /** @param memoryReservation receives the total size of the result as it grows */
    public PlanningBudget(boolean isReplay, LongConsumer memoryReservation) {
        this.isReplay = isReplay;
        this.memoryReservation = memoryReservation;
    }

    /** Keeps the statement, which uses construct, from being replayed. Its first execution is not affected. */
    public void denyReplay(String construct) {
        if (isReplay) {
            throw ReplayDeniedException.forConstruct(construct);
        }
        deniedConstruct = construct;
    }

    public @Nullable String getDeniedConstruct() {
        return deniedConstruct;
    }

    /** Runs action levelCount levels deeper. */
    public <T> T descend(int levelCount, Supplier<T> action) {
        depth += levelCount;
        peakDepth = Math.max(peakDepth, depth);
        checkLimit(depth, MAX_DEPTH, "maxDepth");
        chargeSteps(1);
        T result = action.get();
        depth -= levelCount;
        return result;
    }

    /** Accounts for levelCount operators that were planned earlier and will run below the current level. */
    public void reserveDepth(int levelCount, int maxDepth) {
        peakDepth += levelCount;
        checkLimit(peakDepth, maxDepth, "maxDepth");
    }

    /** Runs action, whose result will be a part of later expressions without a slot between them, and adds its depth to theirs. */
    public <T> T stackDepth(int maxDepth, Supplier<T> action) {
        int outerPeakDepth = peakDepth;
        peakDepth = depth;
        T result = action.get();
        int levelCount = peakDepth - depth;
        peakDepth = outerPeakDepth;
        reserveDepth(levelCount, maxDepth);
        return result;
    }

    /** Returns an upper bound of the nesting of the result. */
    public int getPeakDepth() {
        return peakDepth;
    }

    public void chargeSteps(int count) {
        stepCount = Ints.saturatedCast((long) stepCount + count);
        if (getStepCount() > PlanningLedger.MAX_STEP_COUNT) {
            denyReplay("a plan that exceeds maxPlanningSteps=" + PlanningLedger.MAX_STEP_COUNT);
        }
        checkLimit(stepCount, MAX_STEPS, "maxPlanningSteps");
        if (estimateHeapBytes() > reservedBytes + RESERVATION_STEP_BYTES) {
            reservedBytes = estimateHeapBytes();
            memoryReservation.accept(reservedBytes);
        }
    }

    /** Accounts for the sets of slots that the plan of one query retains. Each is as long as the highest slot so far. */
    public void chargeSlotSets() {
        valueBytes += (long) SLOT_SETS_PER_QUERY * slotCount / Byte.SIZE;
    }

    /** Charges a fraction of a step for a reference to a value that exists already. */
    public void chargeReference() {
        if (++referenceCount % SLOTS_PER_STEP == 0) {
            chargeSteps(1);
        }
    }

    public int getStepCount() {
        return Ints.saturatedCast((long) stepCount + slotCount / SLOTS_PER_STEP);
    }

    /** Allocates count consecutive slots, one for each column, and returns the first. */
    public int allocateSlots(int count) {
        slotCount += count;
        checkLimit(slotCount, MAX_SLOTS, "maxColumnCount");
        return slotCount - count;
    }

    public int getSlotCount() {
        return slotCount;
    }

    /** Accounts for a constant that the result retains, and that is not part of the statement's text. */
    public void chargeValue(@Nullable Object value) {
        valueBytes += Values.estimateSize(value) * Character.BYTES; // A character may take two bytes.
    }

    /** Creates the context in which one constant is computed; see {@link ConstantContext#createForFolding}. */
    public ConstantContext createFoldingContext(long allowedResultBytes) {
        return ConstantContext.createForFolding(
                foldingBudget,
                allowedResultBytes,
                isReplay ? cost -> chargeSteps((int) (cost / PlanningLedger.STEP_COST)) : null);
    }

    /** Returns the size of the result, which may refer to this budget but must not retain its first execution. */
    public long finish() {
        memoryReservation = _ -> {};
        return estimateHeapBytes();
    }

    private long estimateHeapBytes() {
        return (long) getStepCount() * BYTES_PER_STEP + valueBytes;
    }

    private static void checkLimit(int value, int limit, String limitName) {
        if (value > limit) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "statement is too complex: it exceeds " + limitName + "=" + limit);
        }
    }
}
