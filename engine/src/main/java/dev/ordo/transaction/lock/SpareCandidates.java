package dev.ordo.transaction.lock;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.PreparedSql;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Estimates, for each statement with SKIP LOCKED, how many candidates the requests in flight take before its own is ordered. Thread-safe. */
final class SpareCandidates {
    private static final int MIN_COUNT = 64;
    private static final int MAX_COUNT = 4096;
    private static final int GROWTH_FACTOR = 8;

    /** An estimate halves in this time. It does not shrink with each grant, because most ranges of a statement are far less contended than a few. */
    private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Estimate(int count, long nanos) {}

    /** By a hash of the statement's text without its digits, so that literals share a slot. A collision only changes the size of a request. */
    private final AtomicReferenceArray<@Nullable Estimate> estimates = new AtomicReferenceArray<>(1024);

    int getCount(PreparedSql statement, long nowNanos) {
        Estimate estimate = estimates.get(getSlot(statement));
        return estimate == null
                ? MIN_COUNT
                : Math.max(
                        MIN_COUNT,
                        estimate.count
                                >> Math.clamp((nowNanos - estimate.nanos) / HALF_LIFE_NANOS, 0, Integer.SIZE - 1));
    }

    /** Notes that the order has passed over passedCount candidates of a request with spareCount, and returns the count for the statement's next attempt. */
    int recordGrant(PreparedSql statement, int spareCount, int passedCount, long nowNanos) {
        int neededCount = Math.min(MAX_COUNT, passedCount * (passedCount >= spareCount ? GROWTH_FACTOR : 2));
        if (neededCount > MIN_COUNT && neededCount >= getCount(statement, nowNanos)) {
            estimates.set(getSlot(statement), new Estimate(neededCount, nowNanos));
        }
        return Math.max(spareCount, neededCount);
    }

    private int getSlot(PreparedSql statement) {
        return Math.floorMod(
                CharMatcher.inRange('0', '9').removeFrom(statement.getText()).hashCode(), estimates.length());
    }
}
