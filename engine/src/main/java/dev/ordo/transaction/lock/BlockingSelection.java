package dev.ordo.transaction.lock;

import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.retry.StatementAbort;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A scan with SKIP LOCKED that cannot run again, such as that of a cursor. It blocks for a reservation before it returns a row, and skips those that
 * have changed since its snapshot. A re-execution can only take the rows that its transaction holds.
 */
final class BlockingSelection implements RowLocker.Selection {
    private static final int MAX_BATCH_ROW_COUNT = 1000;
    private static final int SPARE_CANDIDATE_COUNT = 128;

    private final StatementLocks statement;
    private final RowClaims.Scan scan;

    /** The rows that one message reserves. If it is null, the scan reserves one at a time, and does not read ahead, because that may have side effects. */
    private final @Nullable LongSupplier fetchDemand;

    /** The missing locks of the deferred rows. */
    private final Deque<List<RowLock>> candidates = new ArrayDeque<>();

    /** The number of leading candidates on which the order has decided. */
    private int decidedCount;

    private final RowLockSet changedLocks = new RowLockSet();

    BlockingSelection(StatementLocks statement, RowClaims.Scan scan, @Nullable LongSupplier fetchDemand) {
        this.statement = statement;
        this.scan = scan;
        this.fetchDemand = fetchDemand;
    }

    @Override
    public RowLocker.Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral) {
        List<RowLock> missing =
                locks.stream().filter(lock -> !statement.isReserved(lock)).toList();
        if (allowsDeferral) {
            if (scan.trySkipRow(missing, lock -> statement.isLockedByOther(lock) || recordIfChanged(lock))) {
                return RowLocker.Decision.SKIP;
            }
            if (!missing.isEmpty()
                    || (!candidates.isEmpty() && !statement.getAttempt().isReexecution())) {
                candidates.add(missing);
                return RowLocker.Decision.DEFER;
            }
        } else {
            if (decidedCount == 0 && !missing.isEmpty()) {
                reserveCandidates(fetchDemand == null ? List.of(missing) : List.copyOf(candidates));
            }
            candidates.poll();
            decidedCount = Math.max(0, decidedCount - 1);
            if (scan.trySkipRow(missing, lock -> !statement.isReserved(lock))) {
                missing.forEach(this::recordIfChanged);
                return RowLocker.Decision.SKIP;
            }
        }

        locks.forEach(statement::lockTakenRow);
        return scan.takeRow(locks);
    }

    private boolean recordIfChanged(RowLock lock) {
        boolean hasChanged = RowClaims.hasChanged(statement.getAttempt().getRecording(), lock.key());
        if (hasChanged) {
            changedLocks.addOrEscalate(lock);
        }
        return hasChanged;
    }

    private void reserveCandidates(List<List<RowLock>> offered) {
        int missingCount = getBatchRowCount();
        statement.reserveChoiceNow(new RowLockRequest.Choice(missingCount, offered));
        while (missingCount > 0 && decidedCount < offered.size()) {
            missingCount -= offered.get(decidedCount++).stream().allMatch(statement::isReserved) ? 1 : 0;
        }
    }

    private int getBatchRowCount() {
        return fetchDemand == null ? 1 : Math.clamp(fetchDemand.getAsLong(), 1, MAX_BATCH_ROW_COUNT);
    }

    @Override
    public int getMaxDeferredCount() {
        if (statement.getAttempt().isReexecution()) {
            return DEFAULT_MAX_DEFERRED_COUNT;
        }
        return fetchDemand == null ? 1 : getBatchRowCount() + SPARE_CANDIDATE_COUNT;
    }

    /** It cannot return a changed row that is free and still qualifies, and so must not claim that there is none. A search with side effects is not repeated. */
    @Override
    public void checkSkippedRows(RowLocker.CandidateSearch search) {
        if (changedLocks.isEmpty()) {
            return;
        }
        try (Snapshot latest =
                statement.getAttempt().getRecording().database.store.acquireSnapshot()) {
            if (fetchDemand == null
                    || search.hasCandidate(
                            new BufferedTransaction(latest, BlockingMode.BLOCKING),
                            locks -> locks.stream().anyMatch(changedLocks::covers)
                                    && locks.stream().noneMatch(statement::isLockedByOther))) {
                throw new StatementAbort(StatementLocks.createChangedRowError());
            }
        }
    }

    @Override
    public void reportExhaustion() {
        scan.recordExhaustion();
    }
}
