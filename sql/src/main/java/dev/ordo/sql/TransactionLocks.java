package dev.ordo.sql;

import org.jspecify.annotations.Nullable;

/** Takes the advisory locks that end with the transaction. */
@FunctionalInterface
public interface TransactionLocks {
    /** The first of the two keys of a lock of LOCK TABLE. That of an application's lock is an int4. */
    long RELATION_LOCK_CLASS = Long.MIN_VALUE;

    static boolean isRelationKey(@Nullable Object[] key) {
        return key.length == 2 && key[0] instanceof Long lockClass && lockClass == RELATION_LOCK_CLASS;
    }

    /**
     * Returns whether the transaction holds the lock.
     *
     * @param key the arguments of the SQL function: one or two {@link Long} values
     * @param waits whether to wait for other holders, in which case it returns true or throws
     */
    boolean acquire(@Nullable Object[] key, boolean isShared, boolean waits);
}
