package dev.ordo.sql.executor.operator;

import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import java.util.List;

/** Selects the rows that transaction can claim. */
record ClaimSelection(KeyValueTransaction transaction) implements RowLocker.Selection {
    @Override
    public RowLocker.Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral) {
        for (int i = 0; i < locks.size(); i++) {
            KeyValueTransaction.ClaimResult result =
                    transaction.tryClaim(locks.get(i).key(), allowsDeferral && i == 0);
            if (result != KeyValueTransaction.ClaimResult.CLAIMED) {
                return result == KeyValueTransaction.ClaimResult.DEFERRED
                        ? RowLocker.Decision.DEFER
                        : RowLocker.Decision.SKIP;
            }
        }
        return RowLocker.Decision.TAKE;
    }

    @Override
    public void reportExhaustion() {
        transaction.reportEndOfCandidates();
    }
}
