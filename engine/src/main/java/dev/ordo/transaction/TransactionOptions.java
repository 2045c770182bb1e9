package dev.ordo.transaction;

import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param minSeqno the least seqno of its snapshot, or 0
 * @param requestId its idempotency key, or null
 * @param isReadOnly whether a write fails with 25006. Such a transaction records nothing, so it is cheaper
 */
public record TransactionOptions(
        ReadConsistency consistency,
        long minSeqno,
        @Nullable String requestId,
        boolean isReadOnly) {
    public static final TransactionOptions DEFAULT = new TransactionOptions(ReadConsistency.SESSION, 0, null, false);
}
