package dev.ordo.transaction;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.Replayer;
import dev.ordo.statemachine.Step;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves a transaction's snapshot past the previous holders of its advisory locks, if its results so far allow it. */
final class LockVisibility {
    private final SiteServices site;

    /** Whether the snapshot is older than the last grant. */
    private boolean isBehind;

    /** Whether the transaction has waited for a lock since its snapshot. */
    private boolean hasWaited;

    LockVisibility(SiteServices site) {
        this.site = site;
    }

    /** Returns whether the transaction has waited for a lock, and does not see its predecessor's writes. */
    boolean missesPredecessor() {
        return isBehind && hasWaited;
    }

    /** Runs inside the statement that took the lock. */
    void handleGrant(RecordingTransaction transaction, boolean isAfterWait) {
        hasWaited |= isAfterWait;
        isBehind = true;
        advanceIfValid(
                transaction,
                latest -> transaction.isRecording()
                        ? findChangedRead(transaction.getReads(), transaction, latest) == null
                        : !transaction.hasReadRows(),
                true);
    }

    /**
     * Runs between statements. Throws 40001 if the transaction has waited for a lock and cannot see past it.
     *
     * @param reexecution tries to replace transaction by one on the latest snapshot
     */
    void catchUp(
            RecordingTransaction transaction, long transactionTimestamp, ReadMode mode, BooleanSupplier reexecution) {
        if (!isBehind) {
            return;
        }
        if (mode == ReadMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        advanceIfValid(
                transaction,
                latest -> (!transaction.hasReadRows() && transaction.getWriteCount() == 0)
                        || (transaction.isRecording()
                                && findChangedRead(transaction.getReads(), transaction, latest) == null),
                true);
        // The read set of a statement that runs again may differ, so the commit must replay it too.
        advanceIfValid(transaction, latest -> replaysIdentically(transaction, transactionTimestamp, latest), false);
        if (missesPredecessor() && !reexecution.getAsBoolean()) {
            isBehind = true;
            hasWaited = true;
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the transaction read rows before it waited for an advisory lock, and they may have changed")
                    .withHint("Retry the transaction. Take the lock before the first read to avoid this.");
        }
        isBehind = false;
        hasWaited = false;
    }

    private void advanceIfValid(
            RecordingTransaction transaction, Predicate<Snapshot> isValid, boolean areReadsCurrent) {
        if (!isBehind || transaction.getOpenCursorCount() > 0) {
            return;
        }
        Snapshot unused = site.store.acquireSnapshot();
        try {
            if (isValid.test(unused)) {
                unused = transaction.replaceSnapshot(unused, areReadsCurrent);
                isBehind = false;
                hasWaited = false;
            }
        } finally {
            unused.close();
        }
    }

    /** Returns whether the statements so far have the same results and writes on latest. */
    private boolean replaysIdentically(RecordingTransaction transaction, long transactionTimestamp, Snapshot latest) {
        if (!transaction.isRecording()
                || !transaction.isReplayable()
                || !site.stateMachine.isReplayEnabled()
                || !hasWaited) {
            return false;
        }
        transaction.markResultsReceived();
        List<Step> steps = new CommitEncoder(site.stateMachine.getDictionary(), site.submitter)
                .createReplayableSteps(transaction, false);
        @Nullable Read[] changedReads = new Read[steps.size()];
        for (int index = 0; index < steps.size(); index++) {
            changedReads[index] = findChangedRead(steps.get(index).reads(), transaction, latest);
        }
        if (Arrays.stream(changedReads).allMatch(Objects::isNull)) {
            return true;
        }
        Message.Commit commit =
                new Message.Commit(transaction.getSnapshotSeqno(), transactionTimestamp, null, steps, 0, 0);
        Replayer.Result result =
                site.stateMachine.getReplayer().replay(commit, changedReads, latest, ReadMode.BLOCKING);
        return result.outcome() instanceof Outcome.Replayed
                && Arrays.equals(
                        encodeWrites(result.writes()),
                        encodeWrites(transaction.getWrites(0, transaction.getWriteCount())));
    }

    private static byte[] encodeWrites(List<Write> writes) {
        return new Step(null, List.of(), writes).encode();
    }

    private static @Nullable Read findChangedRead(List<Read> reads, RecordingTransaction transaction, Snapshot latest) {
        return reads.stream()
                .filter(read -> !read.isUnchanged(latest, transaction.getSnapshotSeqno(), ReadMode.BLOCKING))
                .findFirst()
                .orElse(null);
    }
}
