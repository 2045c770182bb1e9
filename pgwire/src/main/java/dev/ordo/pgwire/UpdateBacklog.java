package dev.ordo.pgwire;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The updates for which a saturated event loop has had no time. In the sockets, they would wait in no order and for an unknown time.
 * Here the wait is known, so it counts towards the bound on an answer, and ends in a refusal. See journal/bugs/restarted-site-loses-lease.md.
 */
final class UpdateBacklog {
    /** A poll runs new updates for this long. The backlog then gets at least as much. */
    static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Half of the bound on an answer. */
    static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The turn of an update that has waited for {@code waitNanos}. */
    record Turn(long waitNanos) {
        /** Returns whether the update must be refused. */
        boolean isExpired() {
            return waitNanos >= TIMEOUT_NANOS;
        }
    }

    private record Entry(Consumer<Turn> update, long queuedNanos) {}

    private final LongSupplier clock;
    private final Queue<Entry> entries = new ArrayDeque<>();

    UpdateBacklog(LongSupplier clock) {
        this.clock = clock;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void addUpdate(Consumer<Turn> update) {
        entries.add(new Entry(update, clock.getAsLong()));
    }

    /**
     * Runs the oldest updates for a slice, or for {@code minDurationNanos} if that is longer. Refusals do not use that time up, so
     * clients that retry at once cannot keep the loop from running any update.
     */
    void runUpdates(long minDurationNanos) {
        long remainingNanos = Math.max(SLICE_NANOS, minDurationNanos);
        // A pipelining session adds its next update meanwhile.
        for (int count = entries.size(); count > 0 && remainingNanos > 0; count--) {
            Entry entry = entries.remove();
            long startNanos = clock.getAsLong();
            Turn turn = new Turn(startNanos - entry.queuedNanos());
            entry.update().accept(turn);
            remainingNanos -= turn.isExpired() ? 0 : clock.getAsLong() - startNanos;
        }
    }
}
