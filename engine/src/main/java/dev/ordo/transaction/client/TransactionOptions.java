package dev.ordo.transaction.client;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param minSeqno the least seqno of its snapshot, or 0
 * @param requestId its idempotency key, or null
 * @param isReadOnly whether a write fails with 25006
 */
public record TransactionOptions(
        ReadConsistency consistency,
        long minSeqno,
        @Nullable String requestId,
        boolean isReadOnly) {
    public static final TransactionOptions DEFAULT = new TransactionOptions(ReadConsistency.SESSION, 0, null, false);

    /** Throws unless a transaction that has run a statement may change to newOptions. */
    public void checkChange(TransactionOptions newOptions, boolean hasRunUpdate) {
        TransactionOptions allowedOptions = new TransactionOptions(
                consistency,
                minSeqno,
                hasRunUpdate ? requestId : newOptions.requestId,
                isReadOnly || newOptions.isReadOnly);
        if (!newOptions.equals(allowedOptions)) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "read-write mode, ordo.read_mode and ordo.min_seqno must be set before the transaction's first"
                            + " query, and ordo.request_id before its first update");
        }
    }
}
