package dev.ordo.statemachine.lock;

import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.Step;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * SKIP LOCKED in the replay of one step. Replay cannot know the claims of open transactions, so it takes only the rows that
 * the first execution has claimed, and aborts if those do not suffice.
 */
public final class ReplayClaims {
    private static final String REASON = "SKIP LOCKED would now need a row that the transaction has not claimed";

    private final Set<byte[]> claimedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The claims of the step that its replay has not repeated yet. */
    private final Set<byte[]> pendingKeys = new TreeSet<>(Arrays::compareUnsigned);

    private final Predicate<byte[]> isRowUnchanged;
    private boolean hasSkippedRow;

    public ReplayClaims(List<Step> steps, int stepIndex, Predicate<byte[]> isRowUnchanged) {
        this.isRowUnchanged = isRowUnchanged;
        for (int index = 0; index <= stepIndex; index++) {
            for (Read read : steps.get(index).reads()) {
                if (read.kind() == Read.Kind.CLAIM && claimedKeys.add(read.key()) && index == stepIndex) {
                    pendingKeys.add(read.key());
                }
            }
        }
    }

    /** Returns whether the transaction holds the claim of rowKey. */
    public boolean tryClaim(byte[] rowKey) {
        if (claimedKeys.contains(rowKey)) {
            pendingKeys.remove(rowKey);
            return true;
        }
        // A changed row is probably no candidate any more, and the search for it would pass all others.
        if (pendingKeys.isEmpty() || (!hasSkippedRow && !pendingKeys.stream().allMatch(isRowUnchanged))) {
            throw new ReplayAbortException(REASON);
        }
        hasSkippedRow = true;
        return false;
    }

    /** Aborts a query that has no more candidates, unless it has skipped none: a skipped row may be free. */
    public void checkNoRowSkipped() {
        if (hasSkippedRow) {
            throw new ReplayAbortException(REASON);
        }
    }
}
