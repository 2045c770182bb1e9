package dev.ordo.coordinator.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The CPU time that long tasks share: three quarters of the cores, less twice what the rest of the process uses, and at
 * least a sixteenth. Queueing delays short statements well before all cores are busy. Thread-safe.
 */
final class SpareCpu {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** Bounds the pause that one step without a check, such as a sort, causes for all other tasks. */
    private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double MIN_SHARE = 1.0 / 16;

    private final int cpuCount;
    private final LongSupplier processCpuClock;

    private double coreCount;
    /** The instant up to which the share is used. */
    private long usedUntilNanos;

    private long sampleNanos;
    /** The process's CPU time at {@code sampleNanos}, plus the long tasks' since. */
    private long accountedCpuNanos;

    SpareCpu(int cpuCount, LongSupplier processCpuClock, long nowNanos) {
        this.cpuCount = cpuCount;
        this.processCpuClock = processCpuClock;
        this.coreCount = cpuCount * MIN_SHARE;
        this.usedUntilNanos = nowNanos;
        this.sampleNanos = nowNanos;
        this.accountedCpuNanos = processCpuClock.getAsLong();
    }

    /** Charges {@code cpuNanos} that a long task has used, and returns how long it must pause. */
    synchronized long chargeTime(long cpuNanos, long nowNanos) {
        accountedCpuNanos += cpuNanos;
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            long processCpuNanos = processCpuClock.getAsLong();
            double otherCoreCount =
                    Math.max(0, (double) (processCpuNanos - accountedCpuNanos) / (double) (nowNanos - sampleNanos));
            coreCount = Math.max(cpuCount * MIN_SHARE, cpuCount * 0.75 - 2 * otherCoreCount);
            accountedCpuNanos = processCpuNanos;
            sampleNanos = nowNanos;
        }
        long chargeNanos = Math.min(cpuNanos, MAX_CHARGE_NANOS);
        long pauseNanos = Math.max(usedUntilNanos - nowNanos, -chargeNanos) + (long) ((double) chargeNanos / coreCount);
        usedUntilNanos = nowNanos + pauseNanos;
        return Math.max(0, pauseNanos);
    }
}
