package dev.ordo.coordinator.admission;

import dev.ordo.storage.platform.CpuTimes;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The CPU time that long tasks share: what keeps an eighth of the cores idle, both of the process's share and of the machine.
 * Queueing delays short statements before all cores are busy. Other processes cannot keep this one below two thirds of its
 * cores, and long tasks always get a sixteenth. Thread-safe.
 */
final class SpareCpu {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** Bounds the pause that one step without a check, such as a sort, causes for all other tasks. */
    private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double MIN_SHARE = 1.0 / 16;
    private static final double IDLE_SHARE = 1.0 / 8;
    private static final double GUARANTEED_PROCESS_SHARE = 2.0 / 3;

    private final int cpuCount;
    private final LongSupplier processCpuClock;

    private final Supplier<CpuTimes> machineClock;
    private double coreCount;
    private long machineIdleNanos;

    /** The long tasks' CPU time since {@code sampleNanos}. */
    private long taskCpuNanos;
    /** The instant up to which the share is used. */
    private long usedUntilNanos;

    private long sampleNanos;
    /** The process's CPU time at {@code sampleNanos}. */
    private long accountedCpuNanos;

    SpareCpu(int cpuCount, LongSupplier processCpuClock, Supplier<CpuTimes> machineClock, long nowNanos) {
        this.machineClock = machineClock;
        this.machineIdleNanos = machineClock.get().idleNanos();
        this.cpuCount = cpuCount;
        this.processCpuClock = processCpuClock;
        this.coreCount = cpuCount * MIN_SHARE;
        this.usedUntilNanos = nowNanos;
        this.sampleNanos = nowNanos;
        this.accountedCpuNanos = processCpuClock.getAsLong();
    }

    /** Charges {@code cpuNanos} that a long task has used, and returns how long it must pause. */
    synchronized long chargeTime(long cpuNanos, long nowNanos) {
        taskCpuNanos += cpuNanos;
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            updateCoreCount(nowNanos);
        }
        long chargeNanos = Math.min(cpuNanos, MAX_CHARGE_NANOS);
        long pauseNanos = Math.max(usedUntilNanos - nowNanos, -chargeNanos) + (long) ((double) chargeNanos / coreCount);
        usedUntilNanos = nowNanos + pauseNanos;
        return Math.max(0, pauseNanos);
    }

    private void updateCoreCount(long nowNanos) {
        long processCpuNanos = processCpuClock.getAsLong();
        CpuTimes machine = machineClock.get();
        double elapsedNanos = (double) (nowNanos - sampleNanos);
        double otherCoreCount =
                Math.max(0, (double) (processCpuNanos - accountedCpuNanos - taskCpuNanos) / elapsedNanos);
        double spareInProcess = cpuCount * (1 - IDLE_SHARE) - otherCoreCount;
        double spareInMachine = (double) (machine.idleNanos() - machineIdleNanos + taskCpuNanos) / elapsedNanos
                - machine.coreCount() * IDLE_SHARE;
        double guaranteedCount = Math.max(cpuCount * MIN_SHARE, cpuCount * GUARANTEED_PROCESS_SHARE - otherCoreCount);
        coreCount = Math.max(guaranteedCount, Math.min(spareInProcess, spareInMachine));
        accountedCpuNanos = processCpuNanos;
        machineIdleNanos = machine.idleNanos();
        taskCpuNanos = 0;
        sampleNanos = nowNanos;
    }
}
