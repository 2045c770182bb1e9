package dev.ordo.pgwire;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many event loops serve sessions. A busier loop is woken less often for the same requests, so the count is
 * the smallest that leaves headroom. See journal/decisions/client-event-loops.md. Thread-safe.
 */
final class LoopCountController {
    /** The time that a loop's report covers, at least. A shorter pause of its thread must not count as saturation. */
    static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long AVERAGING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A loop is removed if the others then stay below this utilization. */
    private static final double LOW_UTILIZATION = 0.4;

    /** A loop is added above this mean utilization. */
    private static final double HIGH_UTILIZATION = 0.5;

    /** One report above this utilization doubles the count. */
    private static final double SATURATED_UTILIZATION = 0.9;

    /** Loops beyond the regular maximum are added above this mean share of a core, which they get only while cores are spare. */
    private static final double HIGH_CORE_SHARE = 0.75;

    /** Such a loop is removed if the others then stay below this share. */
    private static final double LOW_CORE_SHARE = 0.6;

    private final int maxLoopCount;
    private final int maxExtendedCount;
    private volatile int loopCount;

    /** The count while it exceeds maxLoopCount, and otherwise 0. */
    private volatile int extendedCount;

    private long cpuIntervalStartNanos;
    private long intervalCpuNanos;
    private long intervalStartNanos;
    private long intervalBusyNanos;

    LoopCountController(int maxLoopCount, int maxExtendedCount, long nowNanos) {
        this.maxExtendedCount = maxExtendedCount;
        this.cpuIntervalStartNanos = nowNanos;
        this.maxLoopCount = maxLoopCount;
        this.loopCount = maxLoopCount;
        this.intervalStartNanos = nowNanos;
    }

    int getLoopCount() {
        return Math.max(loopCount, extendedCount);
    }

    /** Records the CPU time of one loop since its last report. Unlike its utilization, that omits its wait for a core. */
    synchronized void reportCpuTime(long cpuNanos, long nowNanos) {
        intervalCpuNanos += cpuNanos;
        if (nowNanos - cpuIntervalStartNanos >= AVERAGING_INTERVAL_NANOS) {
            double coreCount = (double) intervalCpuNanos / (nowNanos - cpuIntervalStartNanos);
            int keptCount = Math.min(extendedCount, (int) Math.ceil(coreCount / LOW_CORE_SHARE));
            int count = Math.min(maxExtendedCount, Math.max(keptCount, (int) Math.ceil(coreCount / HIGH_CORE_SHARE)));
            extendedCount = count > maxLoopCount ? count : 0;
            cpuIntervalStartNanos = nowNanos;
            intervalCpuNanos = 0;
        }
    }

    /** Records that one loop has worked for {@code busyNanos} of the last {@code elapsedNanos}. */
    synchronized void reportLoad(long busyNanos, long elapsedNanos, long nowNanos) {
        intervalBusyNanos += busyNanos;
        if (busyNanos > SATURATED_UTILIZATION * elapsedNanos) {
            startInterval(2 * loopCount, nowNanos);
        } else if (nowNanos - intervalStartNanos >= AVERAGING_INTERVAL_NANOS) {
            double load = (double) intervalBusyNanos / (nowNanos - intervalStartNanos);
            int keptCount = load < LOW_UTILIZATION * (loopCount - 1) ? loopCount - 1 : loopCount;
            startInterval(Math.max(keptCount, (int) Math.ceil(load / HIGH_UTILIZATION)), nowNanos);
        }
    }

    private void startInterval(int newLoopCount, long nowNanos) {
        loopCount = Math.min(newLoopCount, maxLoopCount);
        intervalStartNanos = nowNanos;
        intervalBusyNanos = 0;
    }
}
