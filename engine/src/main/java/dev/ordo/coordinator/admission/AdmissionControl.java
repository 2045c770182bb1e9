package dev.ordo.coordinator.admission;

import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.Store;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Refuses updates before broadcast when this site, or every majority, cannot keep up with the order.
 *
 * <p>It limits the number of the site's transactions in flight to a window. While queueing delay stands above a target,
 * the window is what the site completes in its delay-free latency plus that target (Little's law). The pipeline thus
 * stays full and the queue stays short. The delay is the site's own or that of the fastest majority, so a slow
 * minority throttles only its own clients. Once the majority is overloaded too, {@link CatchUpHeadroom} lets the slowest
 * site's delay count, within a limit.
 */
public final class AdmissionControl {
    private static final int MIN_WINDOW = 64;

    /** A majority's delay above this endangers the leases. Expensive transactions then get less than {@link #MIN_WINDOW}. */
    private static final long SEVERE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private static final int MIN_SEVERE_WINDOW = 2;
    private static final int MAX_WINDOW = 50_000;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Throttling starts when the delay is above the target, and no lower than it was this many intervals before. */
    private static final int ONSET_INTERVAL_COUNT = 5;

    /** It starts sooner if the delay has grown by {@link #STEEP_GROWTH_NANOS} in each of this many intervals. */
    private static final int STEEP_INTERVAL_COUNT = 3;

    private static final long STEEP_GROWTH_NANOS = INTERVAL_NANOS / 4;

    /** The window opens fully after this long without excess delay or refusals. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A pause of this length in the order, as in a view change, leaves a backlog that is no sign of overload. */
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** For this long after such a stall, only a severe delay starts throttling. As long again passes before the next. */
    private static final long STALL_EXEMPTION_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Latency up to this much above the base is not taken for queueing: a new sequencer can add it. */
    private static final double LATENCY_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The base latency rises by this much in an interval, so that it follows a slower network. */
    private static final double BASE_LATENCY_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The store's write pressure at which it counts as the target delay. */
    private static final double TARGET_WRITE_PRESSURE = 0.5;

    /** The completion rate is averaged over up to this many intervals: several rounds of the pipeline. */
    private static final int RATE_INTERVAL_COUNT = 20;

    /** A window is at least this fraction of the one that would keep the current rate. */
    private static final double MIN_WINDOW_FACTOR = 0.1;

    /** Added to every window, so that the sites' shares converge. */
    private static final int WINDOW_INCREMENT = 16;

    private final Store store;
    private final PeerProgress progress;
    private final Submitter submitter;
    private final Counters counters;
    private final CatchUpHeadroom headroom;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private volatile int window = MAX_WINDOW;

    // The rest is used on the scheduler only.
    private long intervalStartNanos;
    private long lastCongestionNanos;
    private long lastRefusalCount;
    private long minApplyDelayNanos = Long.MAX_VALUE;
    private long minLatencyNanos = Long.MAX_VALUE;

    private int minWindow = MIN_WINDOW;
    private int completedCount;
    private long localDelayNanos;
    private long lastOpenWindowNanos;
    private final long[] completedCounts = new long[RATE_INTERVAL_COUNT];
    private final long[] intervalDurations = new long[RATE_INTERVAL_COUNT];
    private long intervalCount;

    /** The first interval whose completion rate reflects the current overload. */
    private long firstRateInterval;

    /** When an entry was last published, or no transaction was in flight. */
    private long lastProgressNanos;

    private long exemptionEndNanos;
    private int excessIntervalCount;
    private int steepIntervalCount;
    private double lastDelayNanos;
    private double firstExcessDelayNanos;
    private double baseLatencyNanos = Double.MAX_VALUE;

    public AdmissionControl(
            Store store, PeerProgress progress, Scheduler scheduler, Submitter submitter, Counters counters) {
        this.store = store;
        this.progress = progress;
        this.submitter = submitter;
        this.counters = counters;
        this.intervalStartNanos = scheduler.getNanoTime();
        this.headroom = new CatchUpHeadroom(counters, TARGET_DELAY_NANOS, intervalStartNanos);
        this.lastProgressNanos = intervalStartNanos;
        this.exemptionEndNanos = intervalStartNanos - STALL_EXEMPTION_NANOS;
        this.lastCongestionNanos = intervalStartNanos - RECOVERY_NANOS;
    }

    public int getInFlightCount() {
        return inFlightCount.get();
    }

    /** Throws 53000 if a transaction should not start to write. Thread-safe. */
    public void checkFirstWrite() {
        checkBelow(window);
    }

    /** Counts a transaction as in flight, or throws 53000. It allows some excess: the work is done. Thread-safe. */
    public void admitCommit(boolean mayRefuse) {
        if (mayRefuse) {
            checkBelow(window + window / 8);
        }
        inFlightCount.incrementAndGet();
    }

    /** Ends a transaction that {@link #admitCommit} has counted and that has no latency to report. Thread-safe. */
    public void handleAbandonedCommit() {
        inFlightCount.decrementAndGet();
    }

    /** Ends a transaction that {@link #admitCommit} has counted. */
    public void handleAppliedCommit(long latencyNanos) {
        inFlightCount.decrementAndGet();
        completedCount++;

        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }

    /** Closes the window after a commit has timed out although a majority is connected, as on congested links. */
    public void handleCongestionTimeout(long nowNanos) {
        window = Math.min(window, minWindow);
        lastCongestionNanos = nowNanos;
    }

    /** Notes how long a uniformly delivered entry waited for the apply thread. */
    public void handleApplyDelay(long delayNanos) {
        minApplyDelayNanos = Math.min(minApplyDelayNanos, delayNanos);
    }

    public void tick(boolean hasLease, long nowNanos) {
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        completedCounts[(int) (intervalCount % RATE_INTERVAL_COUNT)] = completedCount;
        intervalDurations[(int) (intervalCount++ % RATE_INTERVAL_COUNT)] = elapsedNanos;
        detectStall(nowNanos);
        if (minApplyDelayNanos != Long.MAX_VALUE) {
            long pressureDelayNanos = (long) (store.getWritePressure() / TARGET_WRITE_PRESSURE * TARGET_DELAY_NANOS);
            localDelayNanos = Math.max(minApplyDelayNanos, pressureDelayNanos);
            progress.setLocalDelay(localDelayNanos, nowNanos);
        }
        long majorityDelayNanos = progress.getMajorityDelayNanos(nowNanos);
        headroom.tick(majorityDelayNanos, nowNanos);
        if (completedCount > 0) {
            adjustWindow(majorityDelayNanos, nowNanos);
        } else {
            steepIntervalCount = 0;
        }
        long refusalCount = counters.overloadRefusals.sum();
        // Without a lease, clients wait or are refused elsewhere, and would all return to an open window at once.
        if (refusalCount != lastRefusalCount || (window < MAX_WINDOW && !hasLease)) {
            lastRefusalCount = refusalCount;
            lastCongestionNanos = nowNanos;
        } else if (nowNanos - lastCongestionNanos >= RECOVERY_NANOS) {
            window = MAX_WINDOW;
            minWindow = MIN_WINDOW;
        }
        intervalStartNanos = nowNanos;
        minApplyDelayNanos = Long.MAX_VALUE;
        minLatencyNanos = Long.MAX_VALUE;

        completedCount = 0;
    }

    private void detectStall(long nowNanos) {
        if (minApplyDelayNanos == Long.MAX_VALUE && inFlightCount.get() > 0) {
            return;
        }
        if (nowNanos - lastProgressNanos >= MIN_STALL_NANOS && nowNanos - exemptionEndNanos >= STALL_EXEMPTION_NANOS) {
            exemptionEndNanos = nowNanos + STALL_EXEMPTION_NANOS;
        }
        lastProgressNanos = nowNanos;
    }

    /** Minimums over the interval tell a standing queue from a burst, such as the one after a pause. */
    private void adjustWindow(long majorityDelayNanos, long nowNanos) {
        double latencyNanos = (double) minLatencyNanos;
        double applyDelayNanos = Math.max(
                (double) Math.max(localDelayNanos, majorityDelayNanos),
                headroom.limitDelayNanos(progress.getSlowestDelayNanos(nowNanos), nowNanos));
        baseLatencyNanos = Math.min(latencyNanos, baseLatencyNanos + BASE_LATENCY_DRIFT_NANOS);
        if (window > MIN_WINDOW || applyDelayNanos > TARGET_DELAY_NANOS) {
            lastOpenWindowNanos = nowNanos;
        } else if (nowNanos - lastOpenWindowNanos > RECOVERY_NANOS) {
            baseLatencyNanos = latencyNanos; // Throttling has not lowered it, so it is distance and not a queue.
        }
        double delayNanos = Math.max(applyDelayNanos, latencyNanos - baseLatencyNanos - LATENCY_SLACK_NANOS);
        boolean isThrottling = nowNanos - lastCongestionNanos < RECOVERY_NANOS;
        boolean isExempt = nowNanos - exemptionEndNanos < 0 && applyDelayNanos < SEVERE_DELAY_NANOS;
        if ((isQueueStanding(delayNanos) && !isExempt) || (isThrottling && delayNanos > TARGET_DELAY_NANOS)) {
            lastCongestionNanos = nowNanos;
        }
        if (!isThrottling) {
            firstRateInterval = Math.max(0, intervalCount - STEEP_INTERVAL_COUNT);
        }
        if (nowNanos - lastCongestionNanos < RECOVERY_NANOS) {
            double allowedNanos =
                    Math.max(latencyNanos - delayNanos + TARGET_DELAY_NANOS, latencyNanos * MIN_WINDOW_FACTOR);
            double completionsPerNano = getCompletionsPerNano(RATE_INTERVAL_COUNT, firstRateInterval);
            if (delayNanos < TARGET_DELAY_NANOS / 4) {
                // Without a queue the window is the bottleneck, and the long average would take seconds to open it.
                completionsPerNano =
                        Math.max(completionsPerNano, getCompletionsPerNano(STEEP_INTERVAL_COUNT, firstRateInterval));
            }
            double rateWindow = completionsPerNano * allowedNanos;
            if (majorityDelayNanos > SEVERE_DELAY_NANOS) {
                minWindow = MIN_SEVERE_WINDOW;
            } else if (majorityDelayNanos < TARGET_DELAY_NANOS) {
                minWindow = Math.min(MIN_WINDOW, minWindow + 1);
            }
            window = Math.clamp(Math.min(WINDOW_INCREMENT, minWindow) + (long) rateWindow, minWindow, MAX_WINDOW);
        }
    }

    private double getCompletionsPerNano(int averagedCount, long firstInterval) {
        long count = 0;
        long durationNanos = 0;
        for (long interval = Math.max(firstInterval, intervalCount - averagedCount);
                interval < intervalCount;
                interval++) {
            count += completedCounts[(int) (interval % RATE_INTERVAL_COUNT)];
            durationNanos += intervalDurations[(int) (interval % RATE_INTERVAL_COUNT)];
        }
        return (double) count / durationNanos;
    }

    /** The backlog after a pause or a view change shrinks from its first interval on, and is no reason to refuse. */
    private boolean isQueueStanding(double delayNanos) {
        excessIntervalCount = delayNanos > TARGET_DELAY_NANOS ? excessIntervalCount + 1 : 0;
        // Under overload, commits keep completing. If they trickle, the order is stalling, and a view change may
        // follow.
        boolean isFlowing = getCompletionsPerNano(1, 0) >= getCompletionsPerNano(RATE_INTERVAL_COUNT, 0) / 2;
        steepIntervalCount = isFlowing && delayNanos - lastDelayNanos > STEEP_GROWTH_NANOS ? steepIntervalCount + 1 : 0;
        lastDelayNanos = delayNanos;
        if (excessIntervalCount > 0 && steepIntervalCount >= STEEP_INTERVAL_COUNT) {
            return true;
        }
        if (excessIntervalCount % ONSET_INTERVAL_COUNT != 1) {
            return false;
        }
        boolean isStanding = excessIntervalCount > 1 && delayNanos >= firstExcessDelayNanos;
        firstExcessDelayNanos = delayNanos;
        return isStanding;
    }

    private void checkBelow(int limit) {
        int count = inFlightCount.get();
        if (count >= limit) {
            throw createRefusal("inFlightCount=" + count + " has reached limit=" + limit);
        }
        if (submitter.getPendingByteCount() > MAX_PENDING_BYTES) {
            throw createRefusal("its pending updates exceed maxPendingBytes=" + MAX_PENDING_BYTES);
        }
        if (store.getWritePressure() >= 1) {
            throw createRefusal("its disk is behind");
        }
    }

    private SqlException createRefusal(String reason) {
        counters.overloadRefusals.increment();
        return new SqlException(
                        SqlState.INSUFFICIENT_RESOURCES, "update not submitted: this site is overloaded; " + reason)
                .withHint("Retry after a pause.");
    }
}
