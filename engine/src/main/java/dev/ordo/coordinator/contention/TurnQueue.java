package dev.ordo.coordinator.contention;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Shares a row among the sites when their clients read and then write it faster than it can commit.
 *
 * <p>Left alone, the site nearest to the sequencer wins every round. So a site whose attempts keep failing asks for a
 * turn through the order, and all sites queue these requests alike. While the first in the queue is another site, early
 * abort refuses local attempts, until that site has written the row or released its turn, or the turn has timed out. The answers
 * to early aborts are paced, because each one causes a retry. Thread-safe.
 */
final class TurnQueue {
    /** A site asks after this many aborts on a row, if they span at least {@link #STARVATION_NANOS}. */
    private static final int STARVATION_ABORT_COUNT = 8;

    private static final long STARVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Aborts further apart than this come from too few clients to use a turn at once. */
    private static final long MAX_ABORT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static final long ROW_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A site runs one schema change at a time, and the attempt in flight at its request still loses. So this must cover two commit latencies. It applies only where an unused turn is released. */
    static final long SCHEMA_CHANGE_TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A row's early aborts are answered this far apart, which still leaves an attempt for every turn. */
    private static final long ANSWER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int siteId;
    private final long turnNanos;
    private final ArrayDeque<Integer> waitingSiteIds = new ArrayDeque<>();
    private long turnStartNanos;

    // This site's current series of aborts.
    private int abortCount;
    private long firstAbortNanos;
    private long lastAbortNanos;

    /** The earliest time for the answer to the next early abort. */
    private long nextAnswerNanos;

    TurnQueue(int siteId, long turnNanos, long nowNanos) {
        this.siteId = siteId;
        this.turnNanos = turnNanos;
        this.nextAnswerNanos = nowNanos;
    }

    synchronized boolean isReservedForOtherSite() {
        return !waitingSiteIds.isEmpty() && waitingSiteIds.element() != siteId;
    }

    synchronized boolean hasOwnRequest() {
        return waitingSiteIds.contains(siteId);
    }

    /** Notes that a local transaction has aborted, and returns whether this site should now ask for a turn. */
    synchronized boolean recordLocalAbort(long nowNanos) {
        if (abortCount == 0 || nowNanos - lastAbortNanos > MAX_ABORT_GAP_NANOS) {
            abortCount = 0;
            firstAbortNanos = nowNanos;
        }
        lastAbortNanos = nowNanos;
        if (++abortCount < STARVATION_ABORT_COUNT || nowNanos - firstAbortNanos < STARVATION_NANOS || hasOwnRequest()) {
            return false;
        }
        abortCount = 0;
        return true;
    }

    /** Returns how long to delay the answer to an early abort, so that its retries cost little. */
    synchronized long reserveAnswerDelayNanos(long nowNanos) {
        long delayNanos = Math.clamp(nextAnswerNanos - nowNanos, 0, MAX_ANSWER_DELAY_NANOS);
        nextAnswerNanos = nowNanos + delayNanos + ANSWER_INTERVAL_NANOS;
        return delayNanos;
    }

    synchronized void handleRequest(int originSiteId, long nowNanos) {
        if (waitingSiteIds.isEmpty()) {
            turnStartNanos = nowNanos;
        }
        if (!waitingSiteIds.contains(originSiteId)) {
            waitingSiteIds.add(originSiteId);
        }
    }

    synchronized void handleRelease(int originSiteId, long nowNanos) {
        if (!waitingSiteIds.isEmpty() && waitingSiteIds.element() == originSiteId) {
            turnStartNanos = nowNanos;
        }
        waitingSiteIds.remove(originSiteId);
    }

    /** Notes that a published transaction of originSiteId has written the row. */
    synchronized void handleWrite(int originSiteId, long nowNanos) {
        if (waitingSiteIds.remove(originSiteId)) {
            turnStartNanos = nowNanos;
        }
        if (originSiteId == siteId) {
            abortCount = 0;
        }
    }

    /** Ends the turn if it has timed out, and returns whether the row is still contended. */
    synchronized boolean tick(long nowNanos) {
        if (!waitingSiteIds.isEmpty() && nowNanos - turnStartNanos > turnNanos) {
            waitingSiteIds.remove();
            turnStartNanos = nowNanos;
        }
        return !waitingSiteIds.isEmpty()
                || nowNanos - nextAnswerNanos < 0
                || (abortCount > 0 && nowNanos - lastAbortNanos <= MAX_ABORT_GAP_NANOS);
    }
}
