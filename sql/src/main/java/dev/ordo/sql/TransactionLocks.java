package dev.ordo.sql;

import org.jspecify.annotations.Nullable;

/** Takes the advisory locks that end with the transaction. */
@FunctionalInterface
public interface TransactionLocks {
    /**
     * Returns whether the transaction holds the lock.
     *
     * @param key the arguments of the SQL function: one or two {@link Long} values
     * @param waits whether to wait for other holders, in which case it returns true or throws
     */
    boolean acquire(@Nullable Object[] key, boolean isShared, boolean waits);
}
