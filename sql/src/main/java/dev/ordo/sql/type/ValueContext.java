package dev.ordo.sql.type;

import dev.ordo.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** The session state on which parsing, formatting and casting depend. */
public interface ValueContext {

    /** Returns the session's {@code TimeZone} setting. */
    SqlTimeZone getTimeZone();

    /** Returns the session's {@code IntervalStyle} setting. */
    default IntervalStyle getIntervalStyle() {
        return IntervalStyle.POSTGRES;
    }

    /** Returns the field order of the session's {@code DateStyle} setting. */
    default DateOrder getDateOrder() {
        return DateOrder.MDY;
    }

    /** Returns {@code extra_float_digits} where results are sent to a client. Below 1, floats are rounded. */
    default int getExtraFloatDigits() {
        return 1;
    }

    /** Returns {@code now()} as a timestamptz value; see {@link DateTimes#fromInstant}. */
    long getTransactionTimestamp();

    /** Returns the OID of the object that the reg type {@code type} calls {@code name}, or throws if there is none. */
    default long resolveObjectOid(SqlType type, String name) {
        throw SqlException.unsupported("input of a " + type.name() + " name in this context");
    }

    /** Returns the name that the reg type {@code type} prints for {@code oid}, or null to print the number. */
    default @Nullable String findObjectName(SqlType type, long oid) {
        return null;
    }

    /**
     * Announces that a value under construction is about to reach byteCount bytes. Whatever can grow far beyond its input
     * calls this as it grows. Throws if there is no memory for it.
     */
    default void reserveResult(long byteCount) {
        Values.checkMemory(byteCount);
    }

    /** As {@link #reserveResult}, for an array or a record that contains {@code char(n)}. Cluster version 5 does not limit that. */
    default void reservePadding(long byteCount) {
        reserveResult(byteCount);
    }

    /**
     * Reports that parsing, planning or decoding a row takes byteCount bytes. A first execution reserves the largest count of its
     * statement, and may throw as for a row. Replay has its own limits, and ignores it.
     */
    default void reserveWorkingMemory(long byteCount) {}

    /** Returns whether this is a replay, which runs only a subset of SQL and charges all of its work. */
    default boolean isReplay() {
        return false;
    }

    /** Announces construct, which is outside the replayable subset. It ends a replay, and marks a first execution. */
    default void denyReplay(String construct) {}

    /** Charges a replay for work of at most cost nanoseconds that is about to start. It throws past the budget. */
    default void chargeCost(long cost) {}

    /** Returns how many more digits a numeric may have than its input has bytes, through its exponent. */
    default int getMaxImpliedDigits() {
        return Integer.MAX_VALUE;
    }
}
