package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.Step;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The locking clauses in the replay of one step. They honor the row locks at the commit's position.
 *
 * <p>If the client has not received the result, SKIP LOCKED takes the first free rows. Otherwise, and if the origin's claims are the only
 * exclusion, it takes only the rows of the first execution, and aborts if those do not suffice or if its exhausted scan has a new match.
 */
final class ReplayLocker implements RowLocker {
    private static final String REASON = "SKIP LOCKED would now need a row that the transaction has not claimed";

    private final Predicate<RowLock> isLockedByOther;
    private final CommitRowLocks ownLocks;
    private final BufferedTransaction transaction;
    private final Predicate<byte[]> isRowUnchanged;
    private final boolean choosesFreely;
    private final Set<byte[]> claimedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final Set<byte[]> skippedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The claims of the step that its replay has not repeated yet. */
    private final Set<byte[]> pendingKeys = new TreeSet<>(Arrays::compareUnsigned);

    ReplayLocker(
            Predicate<RowLock> isLockedByOther,
            CommitRowLocks ownLocks,
            Step step,
            BufferedTransaction transaction,
            Predicate<byte[]> isRowUnchanged) {
        this.isLockedByOther = isLockedByOther;
        this.ownLocks = ownLocks;
        this.transaction = transaction;
        this.isRowUnchanged = isRowUnchanged;
        this.choosesFreely =
                !ownLocks.isOff() && Objects.requireNonNull(step.invocation()).resultDigest() == null;
        if (!choosesFreely) {
            step.reads().stream()
                    .filter(read -> read.kind() == Read.Kind.CLAIM)
                    .forEach(read -> claimedKeys.add(read.key()));
            pendingKeys.addAll(claimedKeys);
            skippedKeys.addAll(ownLocks.skippedKeys());
        }
    }

    private boolean isLocked(RowLock lock) {
        return isLockedByOther.test(lock);
    }

    @Override
    public void lockRow(RowLock lock, boolean isNowait) {
        if (!ownLocks.isOff() && isLocked(lock)) {
            throw new ReplayAbortException(RowLockCertifier.LOCKED_REASON);
        }
    }

    @Override
    public Selection openSelection() {
        return choosesFreely
                ? (locks, _) -> locks.stream().anyMatch(this::isLocked) ? Decision.SKIP : Decision.TAKE
                : new RepeatedSelection();
    }

    private final class RepeatedSelection implements Selection {
        private boolean hasPassedFreeRow;

        @Override
        public Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral) {
            List<RowLock> unclaimed = locks.stream()
                    .filter(lock -> !claimedKeys.contains(lock.key()))
                    .toList();
            if (unclaimed.stream().anyMatch(lock -> skippedKeys.contains(lock.key()) || isLocked(lock))) {
                return Decision.SKIP;
            }
            if (unclaimed.stream().allMatch(lock -> transaction.isWritten(lock.key()))) {
                locks.forEach(lock -> pendingKeys.remove(lock.key()));
                return Decision.TAKE;
            }
            // A changed row is probably no candidate any more, and the search for it would pass all others.
            if (pendingKeys.isEmpty()
                    || (!hasPassedFreeRow && !pendingKeys.stream().allMatch(isRowUnchanged))) {
                throw new ReplayAbortException(REASON);
            }
            hasPassedFreeRow = true;
            return Decision.SKIP;
        }

        @Override
        public void reportExhaustion() {
            if (hasPassedFreeRow) {
                throw new ReplayAbortException(REASON);
            }
        }
    }
}
