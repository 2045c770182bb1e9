package dev.ordo.coordinator.contention;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.statemachine.Message;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Shares a row among the sites when their clients read and then write it faster than it can commit.
 *
 * <p>Left alone, the site nearest to the sequencer wins every round. So a site whose attempts keep failing asks for a
 * turn through the order, and all sites queue these requests alike. While the first in the queue is another site, early
 * abort refuses local attempts, until that site has written the row or its turn has timed out. The answers
 * to early aborts are paced, because each one causes a retry. Thread-safe.
 */
public final class Turns {
    /** A site asks after this many aborts on a row, if they span at least {@link #STARVATION_NANOS}. */
    private static final int STARVATION_ABORT_COUNT = 8;

    private static final long STARVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Aborts further apart than this come from too few clients to use a turn at once. */
    private static final long MAX_ABORT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A row's early aborts are answered this far apart, which still leaves an attempt for every turn. */
    private static final long ANSWER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ROW_COUNT = 4096;

    /** The contention for one row. Guarded by its monitor. */
    private static final class Row {
        final ArrayDeque<Integer> waitingSiteIds = new ArrayDeque<>();
        long turnStartNanos;

        // This site's current series of aborts.
        int abortCount;
        long firstAbortNanos;
        long lastAbortNanos;

        /** The earliest time for the answer to the next early abort. */
        long nextAnswerNanos;

        Row(long nowNanos) {
            nextAnswerNanos = nowNanos;
        }
    }

    private final int siteId;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final ConcurrentHashMap<ByteBuffer, Row> rowsByKey = new ConcurrentHashMap<>();

    public Turns(int siteId, Scheduler scheduler, Submitter submitter) {
        this.siteId = siteId;
        this.scheduler = scheduler;
        this.submitter = submitter;
    }

    public boolean isIdle() {
        return rowsByKey.isEmpty();
    }

    /** Returns whether another site has the turn on the row at key. */
    boolean isReservedForOtherSite(byte[] key) {
        Row row = rowsByKey.get(ByteBuffer.wrap(key));
        if (row == null) {
            return false;
        }
        synchronized (row) {
            return !row.waitingSiteIds.isEmpty() && row.waitingSiteIds.element() != siteId;
        }
    }

    /** Notes that a local transaction has aborted on the row at key, and asks for a turn if that keeps happening. */
    public void handleLocalAbort(byte[] key) {
        ByteBuffer wrappedKey = ByteBuffer.wrap(key);
        if (rowsByKey.size() >= MAX_ROW_COUNT && !rowsByKey.containsKey(wrappedKey)) {
            return;
        }
        Row row = rowsByKey.computeIfAbsent(wrappedKey, _ -> new Row(scheduler.getNanoTime()));
        long nowNanos = scheduler.getNanoTime();
        synchronized (row) {
            if (row.abortCount == 0 || nowNanos - row.lastAbortNanos > MAX_ABORT_GAP_NANOS) {
                row.abortCount = 0;
                row.firstAbortNanos = nowNanos;
            }
            row.lastAbortNanos = nowNanos;
            if (++row.abortCount < STARVATION_ABORT_COUNT
                    || nowNanos - row.firstAbortNanos < STARVATION_NANOS
                    || row.waitingSiteIds.contains(siteId)) {
                return;
            }
            row.abortCount = 0;
        }
        submitter.send(new Message.RequestTurn(key));
    }

    /** Returns how long to delay the answer to an early abort on the row at key, so that its retries cost little. */
    public long reserveAnswerDelayNanos(byte[] key) {
        Row row = rowsByKey.get(ByteBuffer.wrap(key));
        if (row == null) {
            return 0;
        }
        long nowNanos = scheduler.getNanoTime();
        synchronized (row) {
            long delayNanos = Math.clamp(row.nextAnswerNanos - nowNanos, 0, MAX_ANSWER_DELAY_NANOS);
            row.nextAnswerNanos = nowNanos + delayNanos + ANSWER_INTERVAL_NANOS;
            return delayNanos;
        }
    }

    /** Handles a published {@link Message.RequestTurn}. */
    public void handleRequest(byte[] key, int originSiteId, long nowNanos) {
        Row row = rowsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new Row(scheduler.getNanoTime()));
        synchronized (row) {
            if (row.waitingSiteIds.isEmpty()) {
                row.turnStartNanos = nowNanos;
            }
            if (!row.waitingSiteIds.contains(originSiteId)) {
                row.waitingSiteIds.add(originSiteId);
            }
        }
    }

    /** Notes that a published transaction of originSiteId has written the row at key. */
    public void handleWrite(byte[] key, int originSiteId, long nowNanos) {
        Row row = rowsByKey.get(ByteBuffer.wrap(key));
        if (row == null) {
            return;
        }
        synchronized (row) {
            if (row.waitingSiteIds.remove(originSiteId)) {
                row.turnStartNanos = nowNanos;
            }
            if (originSiteId == siteId) {
                row.abortCount = 0;
            }
        }
    }

    /** Ends the turns that have timed out, and forgets the rows that are no longer contended. */
    public void tick(long nowNanos) {
        rowsByKey.values().removeIf(row -> {
            synchronized (row) {
                if (!row.waitingSiteIds.isEmpty() && nowNanos - row.turnStartNanos > TURN_NANOS) {
                    row.waitingSiteIds.remove();
                    row.turnStartNanos = nowNanos;
                }
                return row.waitingSiteIds.isEmpty()
                        && nowNanos - row.nextAnswerNanos >= 0
                        && (row.abortCount == 0 || nowNanos - row.lastAbortNanos > MAX_ABORT_GAP_NANOS);
            }
        });
    }
}
