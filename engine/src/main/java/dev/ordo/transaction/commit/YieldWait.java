package dev.ordo.transaction.commit;

import dev.ordo.statemachine.lock.LockKeys;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The waits of a commit that yields to short batches. The delays between its submissions double, so that it has at most eight. */
final class YieldWait {
    /** A commit stops yielding once less than this remains until its deadline. */
    private static final long MIN_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(1600);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final CommitPath path;
    private final long endNanos;
    private long minDelayNanos;

    YieldWait(CommitPath path, long deadlineNanos) {
        this.path = path;
        this.endNanos = deadlineNanos - MIN_SLACK_NANOS;
    }

    /** Calls resubmission with true once a lock on the table of matchKey has ended after yieldSeqno, or with false if the commit must not yield again. */
    void awaitBatchEnd(byte[] matchKey, long yieldSeqno, Consumer<Boolean> resubmission) {
        long delayNanos = minDelayNanos;
        minDelayNanos = 2 * minDelayNanos + 2 * POLL_INTERVAL_NANOS;
        schedulePoll(LockKeys.getTableKey(matchKey), yieldSeqno, resubmission, delayNanos);
    }

    private void schedulePoll(byte[] tableKey, long yieldSeqno, Consumer<Boolean> resubmission, long delayNanos) {
        Runnable poll = () -> {
            boolean mayYield = path.scheduler().getNanoTime() - endNanos < 0;
            if (!mayYield || path.database().stateMachine.getLocks().getReleaseSeqno(tableKey, false) >= yieldSeqno) {
                resubmission.accept(mayYield);
            } else {
                schedulePoll(tableKey, yieldSeqno, resubmission, POLL_INTERVAL_NANOS);
            }
        };
        path.scheduler().schedule(poll, Math.clamp(endNanos - path.scheduler().getNanoTime(), 0, delayNanos));
    }
}
