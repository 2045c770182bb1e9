package dev.ordo.sql.function;

import dev.ordo.sql.type.ValueContext;
import org.jspecify.annotations.Nullable;

/** Supplies every input of a function that is not an argument, so that replay can repeat it. */
public interface FunctionContext extends ValueContext {
    /** Returns {@code statement_timestamp()} as a timestamptz value. */
    long getStatementTimestamp();

    /** Returns {@code clock_timestamp()} as a timestamptz value. */
    long getClockTimestamp();

    /** Returns 64 random bits, for {@code random()} and {@code gen_random_uuid()}. */
    long nextRandomLong();

    /** Returns an object that only the running statement has, and that refers to nothing; or null outside one. */
    default @Nullable Object getStatementToken() {
        return null;
    }

    /** Charges work that grows with the arguments, in units of about one byte processed; throws past the budget. */
    default void chargeWork(long units) {}

    /** Charges the work of compiling source, whose result a site caches. Only a context that no other site repeats may use isCached. */
    default void chargeCacheableWork(String source, long units, boolean isCached) {
        chargeWork(units);
    }

    /** Returns whether a search must charge the characters that it has read, because the most that it can read would end valid work. */
    default boolean countsSearchedCharacters() {
        return false;
    }

    /** Announces a result of about byteCount bytes before it is allocated. Throws if there is no memory for it. */
    default void reserveValue(long byteCount) {}

    /** Charges units to the {@link dev.ordo.sql.type.WorkBudget}, if there is one, and throws past it. */
    default void chargeBudget(long units) {}
}
