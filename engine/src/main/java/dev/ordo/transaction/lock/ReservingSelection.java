package dev.ordo.transaction.lock;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.transaction.retry.StatementAbort;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan with SKIP LOCKED whose rows the order chooses. It takes the rows that the statement has reserved, and defers all other free ones.
 * Those become the candidates of the next request, which asks for as many as the query then takes of them.
 */
final class ReservingSelection implements RowLocker.Selection {
    /** All scans of one statement together take this many times the limits of one, so that their request fits into a message. */
    private static final int STATEMENT_LIMIT_FACTOR = 4;

    /** Once the scans of a statement have offered this much, the further ones offer no spare candidates. */
    private static final long MAX_SPARE_KEY_BYTES = 2L * RowLockSet.MAX_KEY_BYTES;

    private final LockDemand demand;

    private final StatementLocks statement;
    private final RowClaims.Scan scan;

    /** Takes over once the statement cannot run again. */
    private final BlockingSelection blocking;

    /** Null, or the range of the reserved rows if those should suffice. */
    private final RowLocker.@Nullable KeyRange bounds;

    private final List<List<RowLock>> candidates = new ArrayList<>();
    private int missingRowCount;
    private long candidateKeyBytes;
    private long takenKeyBytes;
    private boolean isExhausted;
    private boolean hasTakenReservedRow;

    ReservingSelection(
            StatementLocks statement,
            RowClaims.Scan scan,
            BlockingSelection blocking,
            RowLocker.@Nullable KeyRange bounds) {
        this.bounds = bounds;
        this.demand = statement.getDemand();
        this.statement = statement;
        this.scan = scan;
        this.blocking = blocking;
    }

    @Override
    public RowLocker.Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral) {
        if (!statement.getAttempt().isRestartable()) {
            return blocking.offerCandidate(locks, allowsDeferral);
        }
        // A row of an earlier statement keeps its position in the result.
        if (RowLockSet.allMatch(locks, statement::isReserved)) {
            if (allowsDeferral && !candidates.isEmpty() && locks.stream().allMatch(statement::isHeldAlready)) {
                return RowLocker.Decision.DEFER;
            }
            locks.forEach(statement::lockTakenRow);
            hasTakenReservedRow = true;
            return scan.takeRow(locks);
        }
        if (!allowsDeferral) {
            addMissingRow(locks);
            return scan.takeRow(locks);
        }
        if (scan.trySkipRow(locks, statement::isSkipped)) {
            return RowLocker.Decision.SKIP;
        }
        if (candidateKeyBytes <= RowLockSet.MAX_KEY_BYTES) {
            candidates.add(
                    locks.size() == 1
                            ? locks
                            : locks.stream()
                                    .filter(lock -> !statement.isHeldAlready(lock))
                                    .toList());
            candidateKeyBytes += countKeyBytes(locks);
            demand.candidateKeyBytes += countKeyBytes(locks);
        }
        return RowLocker.Decision.DEFER;
    }

    @Override
    public RowLocker.@Nullable KeyRange findBounds() {
        return bounds;
    }

    private void requireAllCandidates() {
        if (bounds != null) {
            throw StatementLocks.createRestart(Futures.DONE);
        }
    }

    private void addMissingRow(List<RowLock> locks) {
        requireAllCandidates();
        if (locks.stream().allMatch(demand.takenLocks::covers)) {
            return; // A join or another scan has repeated the row.
        }
        if (missingRowCount++ == 0) {
            statement.addSelection(this);
        }
        locks.forEach(demand.takenLocks::addLock);
        demand.takenRowCount++;
        demand.takenKeyBytes += countKeyBytes(locks);
        takenKeyBytes += countKeyBytes(locks);
        checkLimits(missingRowCount, takenKeyBytes, 1);
        checkLimits(demand.takenRowCount, demand.takenKeyBytes, STATEMENT_LIMIT_FACTOR);
    }

    private static void checkLimits(long rowCount, long keyBytes, int factor) {
        int maxRowCount = factor * RowLockSet.MAX_ROW_COUNT;
        int maxKeyBytes = factor * RowLockSet.MAX_KEY_BYTES;
        if (rowCount > maxRowCount || keyBytes > maxKeyBytes) {
            throw new StatementAbort(new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "SKIP LOCKED exceeds maxRowCount=%d or maxKeyBytes=%d".formatted(maxRowCount, maxKeyBytes))
                    .withHint("Add a LIMIT."));
        }
    }

    private static long countKeyBytes(List<RowLock> locks) {
        long byteCount = 0;
        for (int index = 0; index < locks.size(); index++) {
            byteCount += locks.get(index).key().length;
        }
        return byteCount;
    }

    @Override
    public int getMaxDeferredCount() {
        if (!statement.getAttempt().isRestartable()) {
            return blocking.getMaxDeferredCount();
        }
        return demand.candidateKeyBytes > MAX_SPARE_KEY_BYTES
                ? 1
                : statement.getSpareCandidateCount() + 2 * missingRowCount;
    }

    @Override
    public void checkSkippedRows(RowLocker.CandidateSearch search) {
        blocking.checkSkippedRows(search);
    }

    @Override
    public void reportExhaustion() {
        requireAllCandidates();
        isExhausted = true;
        blocking.reportExhaustion();
    }

    /** Returns whether the query needs more rows than it has candidates. */
    boolean isExhausted() {
        return isExhausted;
    }

    /** Returns whether the scan has reached its end before the limit on its candidates. */
    boolean hasAllMatches() {
        return isExhausted
                || (candidates.size() < statement.getSpareCandidateCount()
                        && candidateKeyBytes <= RowLockSet.MAX_KEY_BYTES);
    }

    /** Returns whether the query would take no other rows than rowCount granted candidates. */
    boolean isSatisfiedBy(int rowCount) {
        return rowCount == missingRowCount && !isExhausted && !hasTakenReservedRow;
    }

    int getMissingRowCount() {
        return missingRowCount;
    }

    RowLockRequest.Choice createChoice() {
        return new RowLockRequest.Choice(missingRowCount, candidates);
    }
}
