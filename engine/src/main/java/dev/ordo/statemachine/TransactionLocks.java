package dev.ordo.statemachine;

import dev.ordo.sql.KeyValueTransaction;

/**
 * Transaction-level advisory locks. Nobody waits for one: taking it reads and writes a row, so that the transaction is
 * certified at its place in the order, where it runs alone.
 */
public final class TransactionLocks {
    public static final String LOCK_FUNCTION = "pg_advisory_xact_lock";
    public static final String TRY_LOCK_FUNCTION = "pg_try_advisory_xact_lock";

    private TransactionLocks() {}

    public static boolean isLockFunction(String name) {
        return name.equals(LOCK_FUNCTION) || name.equals(TRY_LOCK_FUNCTION);
    }

    /** Returns the lock that the arguments of an advisory lock function name: one bigint or two integers. */
    public static long getLockId(Object[] arguments) {
        long first = (Long) arguments[0];
        return arguments.length == 1 ? first : Hashes.chain(first, (Long) arguments[1]);
    }

    /** Implements the function called name, and returns its result. */
    public static Object acquire(String name, Object[] arguments, KeyValueTransaction transaction) {
        byte[] key = SystemKeys.getTransactionLockKey(getLockId(arguments));
        transaction.get(key);
        transaction.put(key, new byte[0]);
        return name.equals(TRY_LOCK_FUNCTION) ? true : "";
    }
}
