package dev.ordo.transaction.statement;

import dev.ordo.statemachine.certification.Read;
import dev.ordo.transaction.record.NonReplayableSteps;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction replayable beside a locking cursor, whose plan is not. The same query has run as a plain statement just before, and
 * that step replaces the cursor's reads for as long as the cursor returns the same rows.
 */
public final class ReplayableCursor {
    private final RecordingTransaction transaction;
    private final QueryResult plainResult;
    private final List<Read> droppedReads = new ArrayList<>();
    private boolean hasDiverged;
    private final int firstStepIndex;

    public ReplayableCursor(RecordingTransaction transaction, QueryResult plainResult) {
        this.transaction = transaction;
        this.plainResult = plainResult;
        this.firstStepIndex = transaction.getStepCount();
    }

    /** Runs work of the cursor, and takes its reads out of the read set unless the cursor has diverged. */
    public <T extends @Nullable Object> T runWithoutReads(Supplier<T> work) {
        int firstReadIndex = transaction.readSet.getReadCount();
        T result;
        try {
            result = work.get();
        } catch (RuntimeException e) {
            restoreReads();
            throw e;
        }
        if (!hasDiverged && transaction.isReplayable()) {
            droppedReads.addAll(transaction.readSet.dropReads(firstReadIndex, read -> read.kind() != Read.Kind.CLAIM));
        }
        return result;
    }

    /** Must get each row that the client receives, and null at the end. */
    public void compareRow(@Nullable Object @Nullable [] row) {
        if (!hasDiverged
                && (!Arrays.deepEquals(row, plainResult.nextRow()) || (row != null && followsReplayableUpdate()))) {
            restoreReads();
        }
    }

    /** In replay or re-execution such a statement may change other rows, which the cursor would then have skipped. */
    private boolean followsReplayableUpdate() {
        return NonReplayableSteps.of(transaction).getLastDeniedUpdateIndex() >= firstStepIndex
                || transaction.getSteps().stream()
                        .skip(firstStepIndex)
                        .map(RecordedStep::statement)
                        .anyMatch(captured ->
                                captured != null && !captured.statement().isReadOnly());
    }

    private void restoreReads() {
        hasDiverged = true;
        transaction.disableReplay(
                "a cursor with a locking clause was fetched after an update, or has no repeatable result");
        droppedReads.forEach(transaction.readSet::addRead);
        droppedReads.clear();
    }
}
