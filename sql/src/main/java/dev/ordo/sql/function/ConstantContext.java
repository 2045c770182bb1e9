package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.WorkBudget;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The context of computations that cannot depend on a session, such as the folding of immutable functions. */
public final class ConstantContext implements FunctionContext {
    public static final ConstantContext INSTANCE =
            new ConstantContext(SqlTimeZone.UTC, null, Long.MAX_VALUE, null, false);

    private static final SqlTimeZone OTHER_TIME_ZONE = SqlTimeZone.ofOffset(-43_020);
    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final long MAX_FOLDING_COST = 1_000_000;

    /** A smaller charge is in proportion to the statement's text, so it needs no budget. */
    private static final int FREE_UNITS = 512;

    private final SqlTimeZone timeZone;
    private final @Nullable WorkBudget budget;
    private final long maxResultBytes;
    private final boolean limitsPadding;

    /** Receives the costs of a folding for replay; null for any other computation. */
    private final @Nullable LongConsumer costAccount;

    private ConstantContext(
            SqlTimeZone timeZone,
            @Nullable WorkBudget budget,
            long maxResultBytes,
            @Nullable LongConsumer costAccount,
            boolean limitsPadding) {
        this.limitsPadding = limitsPadding;
        this.costAccount = costAccount;
        this.timeZone = timeZone;
        this.budget = budget;
        this.maxResultBytes = maxResultBytes;
    }

    /**
     * Creates the context of one folding. It raises 0A000, which leaves the expression to the execution, past budget or
     * for a result that is more than 1 MiB larger than allowedResultBytes.
     */
    public static ConstantContext createForFolding(
            WorkBudget budget, long allowedResultBytes, @Nullable LongConsumer costAccount) {
        return new ConstantContext(SqlTimeZone.UTC, budget, allowedResultBytes + MAX_VALUE_BYTES, costAccount, false);
    }

    /** A result that differs between this context and the returned one depends on the time zone. */
    public ConstantContext withOtherTimeZone() {
        return new ConstantContext(OTHER_TIME_ZONE, budget, maxResultBytes, costAccount, limitsPadding);
    }

    /** Returns a context in which {@link #reservePadding} has the limit of other results. */
    public ConstantContext withPaddingLimit() {
        return new ConstantContext(timeZone, budget, maxResultBytes, costAccount, true);
    }

    @Override
    public void reservePadding(long byteCount) {
        if (limitsPadding) {
            reserveResult(byteCount);
        }
    }

    @Override
    public boolean isReplay() {
        return costAccount != null;
    }

    /** Leaves construct to the execution, which may never reach it. */
    @Override
    public void denyReplay(String construct) {
        if (isReplay()) {
            throw SqlException.unsupported(construct + " in a constant");
        }
    }

    @Override
    public void chargeCost(long cost) {
        if (costAccount == null) {
            return;
        }
        if (cost > MAX_FOLDING_COST) {
            denyReplay("cost=" + cost);
        }
        costAccount.accept(cost);
    }

    @Override
    public void chargeWork(long units) {
        chargeBudget(units);
    }

    @Override
    public void chargeBudget(long units) {
        if (budget != null && units > FREE_UNITS && !budget.tryCharge(units)) {
            throw SqlException.unsupported("workUnits=" + units + " in a constant");
        }
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return timeZone;
    }

    @Override
    public long getTransactionTimestamp() {
        throw createNotConstant();
    }

    @Override
    public long getStatementTimestamp() {
        throw createNotConstant();
    }

    @Override
    public long getClockTimestamp() {
        throw createNotConstant();
    }

    @Override
    public long nextRandomLong() {
        throw createNotConstant();
    }

    /** Leaves a large value to the execution, which has a memory budget. */
    @Override
    public void reserveValue(long byteCount) {
        if (byteCount > MAX_VALUE_BYTES) {
            throw SqlException.unsupported("computing byteCount=" + byteCount + " in a constant");
        }
    }

    @Override
    public void reserveResult(long byteCount) {
        if (byteCount > maxResultBytes) {
            reserveValue(byteCount);
        }
    }

    private static SqlException createNotConstant() {
        return SqlException.unsupported("reading the clock or a random value in a constant");
    }
}
