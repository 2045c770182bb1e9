package dev.ordo.sql.executor;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.type.SqlTimeZone;

/** The context of computations that cannot depend on a session, such as the folding of immutable functions. */
public enum ConstantContext implements FunctionContext {
    INSTANCE(SqlTimeZone.UTC),
    /** A result that differs between the two contexts depends on the time zone. */
    OTHER_TIME_ZONE(SqlTimeZone.ofOffset(-43_020));

    private static final int MAX_VALUE_BYTES = 1 << 20;

    @SuppressWarnings("ImmutableEnumChecker")
    private final SqlTimeZone timeZone;

    ConstantContext(SqlTimeZone timeZone) {
        this.timeZone = timeZone;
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

    private static SqlException createNotConstant() {
        return SqlException.unsupported("reading the clock or a random value in a constant");
    }
}
