package dev.ordo.coordinator.admission;

import com.sun.management.OperatingSystemMXBean;
import dev.ordo.storage.platform.CpuTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Pauses long tasks, such as reports, so that together they stay within the process's {@link SpareCpu}. A task holds no
 * permit, so one that waits for a lock or the disk delays no other. See journal/decisions/long-readers.md.
 */
public final class CpuPacer {
    /** The CPU time after which a task counts as long. */
    private static final long FREE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final SpareCpu SPARE_CPU = new SpareCpu(
            Runtime.getRuntime().availableProcessors(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
            CpuTimes::readCurrent,
            System.nanoTime());
    private static final ScopedValue<CpuPacer> CURRENT = ScopedValue.newInstance();

    private long nextCheckNanos = System.nanoTime() + SLICE_NANOS;
    /** The thread's CPU time up to which it has been charged; 0 before the first check. */
    private long chargedCpuNanos;

    private CpuPacer() {}

    /** Runs {@code task}, in which {@link #paceCurrentTask()} may pause. */
    public static void runPaced(Runnable task) {
        ScopedValue.where(CURRENT, new CpuPacer()).run(task);
    }

    /** Called every few hundred rows, without holding a lock. It has no effect outside {@link #runPaced}. */
    public static void paceCurrentTask() {
        if (CURRENT.isBound()) {
            CURRENT.get().chargeSlice();
        }
    }

    private void chargeSlice() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        if (chargedCpuNanos == 0) {
            chargedCpuNanos = cpuNanos + FREE_NANOS - SLICE_NANOS;
        } else if (cpuNanos > chargedCpuNanos) {
            LockSupport.parkNanos(SPARE_CPU.chargeTime(cpuNanos - chargedCpuNanos, nowNanos));
            chargedCpuNanos = cpuNanos;
        }
        nextCheckNanos = System.nanoTime() + SLICE_NANOS;
    }
}
