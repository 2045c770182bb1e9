package dev.ordo.transaction.lock;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.PreparedSql;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Estimates, for each statement with SKIP LOCKED, how many candidates the requests in flight take before its own is ordered. Thread-safe. */
final class SpareCandidates {
    private static final int MIN_COUNT = 32;
    private static final int MAX_COUNT = 4096;
    private static final int GROWTH_FACTOR = 8;

    /** By a hash of the statement's text without its digits, so that literals share a slot. A collision only changes the size of a request. */
    private final AtomicIntegerArray counts = new AtomicIntegerArray(1024);

    int getCount(PreparedSql statement) {
        return Math.max(MIN_COUNT, counts.get(getSlot(statement)));
    }

    /** Notes that the order has passed over passedCount candidates of a request with spareCount, and returns the count for the statement's next attempt. */
    int recordGrant(PreparedSql statement, int spareCount, int passedCount) {
        int neededCount = Math.min(MAX_COUNT, passedCount * (passedCount >= spareCount ? GROWTH_FACTOR : 2));
        counts.updateAndGet(getSlot(statement), count -> Math.max(neededCount, count - count / 16));
        return Math.max(spareCount, neededCount);
    }

    private int getSlot(PreparedSql statement) {
        return Math.floorMod(
                CharMatcher.inRange('0', '9').removeFrom(statement.getText()).hashCode(), counts.length());
    }
}
