package dev.ordo.transaction;

import dev.ordo.sql.PreparedSql;
import org.jspecify.annotations.Nullable;

/**
 * A client's request to execute a statement.
 *
 * @param allowsNewColumns whether the result's columns may differ in any way from those of statement
 * @param forbidsEffects whether an effect outside the transaction throws {@link dev.ordo.storage.WouldBlockException}
 * @param maySuspend whether the caller handles {@link dev.ordo.transaction.retry.StatementSuspension} on a worker too
 */
record StatementCall(
        PreparedSql statement,
        @Nullable Object[] parameters,
        boolean allowsNewColumns,
        boolean forbidsEffects,
        boolean maySuspend) {}
