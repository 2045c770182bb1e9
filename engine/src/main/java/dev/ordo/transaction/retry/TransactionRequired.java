package dev.ordo.transaction.retry;

/** Ends a query that runs without a transaction and turns out to need one. The query has had no effect. */
public final class TransactionRequired extends RuntimeException {
    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace and no mutable state.
    public static final TransactionRequired INSTANCE = new TransactionRequired();

    private TransactionRequired() {
        super("the query needs a transaction", null, false, false);
    }
}
