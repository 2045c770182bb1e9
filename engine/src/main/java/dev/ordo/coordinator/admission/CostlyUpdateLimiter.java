package dev.ordo.coordinator.admission;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the updates that run on workers at once, by the CPU time of their recent executions. Hundreds that shared the cores would all
 * be answered late, and no queue would show the overload. Thread-safe. See journal/bugs/costly-updates-all-answer-late.md.
 */
public final class CostlyUpdateLimiter {
    /** The running updates may cost this much for each core. A costlier update counts as this, and so gets one core. */
    private static final long NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(100);

    /** A cheaper update is on a worker for the disk, and must not wait behind costly ones. */
    private static final long MIN_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A costlier statement is a batch job, which no queue would bring within the bound on an answer. */
    private static final long MAX_COST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Busy cores raise an execution's CPU time by less than this factor. Such an execution renews a cost even above {@link #MAX_COST_NANOS}. */
    private static final int MAX_SLOWDOWN_FACTOR = 2;

    /** An update that runs for this long beyond its cost is waiting, or is costlier than expected, and no longer counts. */
    private static final long PERMIT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An older cost does not justify a refusal: the statement's running executions may be far longer ones. */
    private static final long COST_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A cost lives longer by this multiple of itself, since the next execution shares its core and so takes longer. */
    private static final int COST_LIFETIME_FACTOR = 3;

    /** While the queue drains in time, a wait may exceed its timeout by this, less twice the expected execution time. */
    private static final long MAX_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    /** A cheaper execution lowers a recent cost by their difference divided by this. It may be one of a mix with costly ones. */
    private static final int COST_DECAY_DIVISOR = 8;

    /** Later updates may pass the oldest waiter until they have cost as much as it, or this. */
    private static final long MAX_BYPASS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** In place of the cost of a statement that has no slot. */
    private static final int NO_COST = -1;

    /** In place of the cost of a statement whose first execution has not completed. Further ones get a core each. */
    private static final int PENDING_COST = -2;

    private static final int SLOT_COUNT = 1024;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The right of one thread to run an update. */
    public static final class Permit {
        private final Thread thread = Thread.currentThread();
        private final int statementHash;
        private long weightNanos;
        private long lifetimeNanos;
        private long grantNanos;

        /** {@link CostlyUpdateLimiter#grantCount} when it was enqueued. */
        private long initialGrantCount;

        /** {@link CostlyUpdateLimiter#excessGrantCount} when it was enqueued. */
        private long initialExcessGrantCount;

        private volatile boolean isGranted;

        private Permit(int statementHash) {
            this.statementHash = statementHash;
        }
    }

    /** That of an update to which the limit does not apply. */
    private static final Permit FREE_PERMIT = new Permit(0);

    private final long capacityNanos;
    private final int minWaitingCount;
    private final LongSupplier clock;

    /** Direct-mapped by a statement's hash. A slot has that hash in its upper half, and the CPU time in nanoseconds in its lower half. */
    private final AtomicLongArray costSlots = new AtomicLongArray(SLOT_COUNT);

    /** By slot: when its cost was recorded. */
    private final AtomicLongArray completionNanos = new AtomicLongArray(SLOT_COUNT);

    private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
    private final Set<Permit> grantedPermits = new HashSet<>();
    private final Map<Integer, Long> grantedNanosByStatement = new HashMap<>();
    private long grantedNanos;
    private long grantCount;

    /** The grants of {@link #grantPermitsBeyondCapacity}. */
    private long excessGrantCount;

    /** The granted permits and the expired ones that are not released yet. */
    private final Set<Permit> runningPermits = new HashSet<>();

    /** By slot: the weight that has passed the statement's oldest waiters since its last grant. One waiter may time out before that suffices. */
    private final long[] bypassNanos = new long[SLOT_COUNT];

    /** For how long the last released permit was held. */
    private long lastHoldNanos;

    /** Whether a wait has timed out among {@link #minWaitingCount} waiting updates since the queue was last empty. */
    private boolean isOverloaded;

    /** No update is refused until minWaitingCount are waiting at a timeout. A burst that drains earlier is no overload. */
    CostlyUpdateLimiter(int coreCount, int minWaitingCount, LongSupplier clock) {
        this.capacityNanos = coreCount * NANOS_PER_CORE;
        this.minWaitingCount = minWaitingCount;
        this.clock = clock;
    }

    /** Returns the calling thread's CPU time, for {@link #measureCostNanos}. */
    public static long getThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** Returns the calling thread's CPU time since startCpuNanos. A statement whose sleepNanos make it a batch job costs as much as one. */
    public static long measureCostNanos(long startCpuNanos, long sleepNanos) {
        long cpuNanos = getThreadCpuNanos() - startCpuNanos;
        return cpuNanos + sleepNanos > MAX_COST_NANOS ? cpuNanos + sleepNanos : cpuNanos;
    }

    /** Records that the statement with statementHash has taken cpuNanos. */
    public void recordCost(int statementHash, long cpuNanos) {
        long previousNanos = hasRecentLimitedCost(statementHash) ? findCostNanos(statementHash) : 0;
        if (previousNanos > 0 && cpuNanos > MAX_COST_NANOS) {
            if (cpuNanos < MAX_SLOWDOWN_FACTOR * previousNanos) {
                completionNanos.set(statementHash & (SLOT_COUNT - 1), clock.getAsLong());
            }
            return; // One long execution among limited ones does not make the statement a batch job.
        }
        long costNanos = Math.max(cpuNanos, previousNanos - (previousNanos - cpuNanos) / COST_DECAY_DIVISOR);
        completionNanos.set(statementHash & (SLOT_COUNT - 1), clock.getAsLong());
        setCost(statementHash, Math.clamp(costNanos, 0, Integer.MAX_VALUE));
    }

    /** As {@link #recordCost}, after an error. An early one, such as a refusal, says nothing about the statement's cost. */
    public void recordFailure(int statementHash, long cpuNanos) {
        if (cpuNanos >= MIN_COST_NANOS) {
            recordCost(statementHash, cpuNanos);
        }
    }

    /**
     * Blocks until the statement with statementHash may run, for at most timeoutNanos and an extension. Calls with one hash are served in order.
     *
     * @param interruptCheck throws if the statement must end
     * @return a permit for {@link #releasePermit}, or null if the statement must be refused
     */
    public @Nullable Permit acquirePermit(int statementHash, long timeoutNanos, Runnable interruptCheck) {
        long costNanos = findCostNanos(statementHash);
        if (costNanos == NO_COST || isExpiredExemption(statementHash, costNanos)) {
            setCost(statementHash, PENDING_COST);
        }
        if (costNanos != PENDING_COST && !isLimited(costNanos)) {
            return FREE_PERMIT;
        }
        long deadlineNanos = clock.getAsLong() + timeoutNanos;
        Permit permit = new Permit(statementHash);
        enqueuePermit(permit);
        boolean isAcquired = false;
        try {
            if (!permit.isGranted) {
                WorkerWaits.runWait(() -> {
                    awaitGrant(permit, deadlineNanos, interruptCheck);
                    awaitGrant(permit, deadlineNanos + computeExtensionNanos(permit, timeoutNanos), interruptCheck);
                });
            }
            isAcquired = permit.isGranted || tryGrantAfterTimeout(permit);
            return isAcquired ? permit : null;
        } finally {
            if (!isAcquired) {
                releasePermit(permit);
            }
        }
    }

    public void releasePermit(Permit permit) {
        if (!permit.equals(FREE_PERMIT)) {
            removePermit(permit);
        }
    }

    private long findCostNanos(int statementHash) {
        long slot = costSlots.get(statementHash & (SLOT_COUNT - 1));
        return (int) (slot >> Integer.SIZE) == statementHash ? (int) slot : NO_COST;
    }

    private void setCost(int statementHash, int costNanos) {
        costSlots.set(
                statementHash & (SLOT_COUNT - 1),
                ((long) statementHash << Integer.SIZE) | Integer.toUnsignedLong(costNanos));
    }

    private boolean hasRecentLimitedCost(int statementHash) {
        long costNanos = findCostNanos(statementHash);
        return isLimited(costNanos)
                && clock.getAsLong() - completionNanos.get(statementHash & (SLOT_COUNT - 1))
                        < COST_LIFETIME_NANOS + COST_LIFETIME_FACTOR * costNanos;
    }

    /** An old cheap execution may have had other parameters than the burst that follows it. A batch job stays exempt between its runs. */
    private boolean isExpiredExemption(int statementHash, long costNanos) {
        return costNanos >= 0
                && costNanos < MIN_COST_NANOS
                && clock.getAsLong() - completionNanos.get(statementHash & (SLOT_COUNT - 1)) >= COST_LIFETIME_NANOS;
    }

    private static boolean isLimited(long costNanos) {
        return costNanos >= MIN_COST_NANOS && costNanos <= MAX_COST_NANOS;
    }

    private void awaitGrant(Permit permit, long deadlineNanos, Runnable interruptCheck) {
        while (!permit.isGranted && clock.getAsLong() - deadlineNanos < 0) {
            interruptCheck.run();
            LockSupport.parkNanos(Math.min(POLL_INTERVAL_NANOS, deadlineNanos - clock.getAsLong()));
            if (!permit.isGranted) {
                expirePermits();
            }
        }
    }

    /** Returns 0 if the present queue would outlast even an extended wait, at the rate of grants during permit's wait of timeoutNanos. */
    private synchronized long computeExtensionNanos(Permit permit, long timeoutNanos) {
        long executionNanos = Math.max(NANOS_PER_CORE, Math.max(findCostNanos(permit.statementHash), lastHoldNanos));
        long extensionNanos = Math.max(0, MAX_EXTENSION_NANOS - 2 * executionNanos);
        boolean isDraining = timeoutNanos > 0
                && waitingPermits.size() * timeoutNanos
                        <= (grantCount - permit.initialGrantCount) * (timeoutNanos + extensionNanos);
        return isDraining ? extensionNanos : 0;
    }

    /** A statement without a recent cost may be a batch job, and a few clients, such as a parallel import, are slowed by the wait itself. */
    private synchronized boolean tryGrantAfterTimeout(Permit permit) {
        if (!permit.isGranted) {
            isOverloaded |= waitingPermits.size() >= minWaitingCount;
            if (!isOverloaded || !hasRecentLimitedCost(permit.statementHash)) {
                grantPermit(permit);
            }
        }
        return permit.isGranted;
    }

    private synchronized void enqueuePermit(Permit permit) {
        isOverloaded &= !waitingPermits.isEmpty();
        permit.initialGrantCount = grantCount;
        permit.initialExcessGrantCount = excessGrantCount;
        waitingPermits.add(permit);
        grantPermits();
    }

    private synchronized void removePermit(Permit permit) {
        waitingPermits.remove(permit);
        runningPermits.remove(permit);
        if (grantedPermits.remove(permit)) {
            addGrantedNanos(permit.statementHash, -permit.weightNanos);
            lastHoldNanos = clock.getAsLong() - permit.grantNanos;
        }
        grantPermits();
    }

    private synchronized void expirePermits() {
        long nowNanos = clock.getAsLong();
        for (Iterator<Permit> permits = grantedPermits.iterator(); permits.hasNext(); ) {
            Permit permit = permits.next();
            // Beside cheaper updates it has half of a core. An early expiry would add threads, and slow it further.
            int slowdownFactor = excessGrantCount == permit.initialExcessGrantCount ? 1 : 2;
            if (nowNanos - permit.grantNanos >= slowdownFactor * permit.lifetimeNanos) {
                permits.remove();
                addGrantedNanos(permit.statementHash, -permit.weightNanos);
            }
        }
        grantPermits();
    }

    private void grantPermits() {
        while (!waitingPermits.isEmpty() && grantedNanos < capacityNanos) {
            Permit oldestPermit = waitingPermits.getFirst();
            Permit permit = mayBypass(oldestPermit) ? selectNextPermit() : oldestPermit;
            grantPermit(permit);
            bypassNanos[permit.statementHash & (SLOT_COUNT - 1)] = 0;
            if (!permit.equals(oldestPermit)) {
                bypassNanos[oldestPermit.statementHash & (SLOT_COUNT - 1)] += permit.weightNanos;
            }
        }
        grantPermitsBeyondCapacity();
    }

    /**
     * Lets one cheaper update run beside each that has a whole core. Those hold the capacity for up to seconds, and exceed it if they
     * were granted at their timeout. With equal numbers of threads, each kind gets half of the cores.
     */
    private void grantPermitsBeyondCapacity() {
        while (!waitingPermits.isEmpty() && runningPermits.size() < 2 * countWholeCorePermits()) {
            Permit permit = selectNextPermit();
            if (computeWeightNanos(findCostNanos(permit.statementHash)) == NANOS_PER_CORE) {
                return;
            }
            grantPermit(permit);
            excessGrantCount++;
        }
    }

    private long countWholeCorePermits() {
        return runningPermits.stream()
                .filter(permit -> permit.weightNanos == NANOS_PER_CORE)
                .count();
    }

    /** Without this bound, some cheaper statement would always have a smaller share than a costly one. */
    private boolean mayBypass(Permit oldestPermit) {
        long costNanos = findCostNanos(oldestPermit.statementHash);
        return bypassNanos[oldestPermit.statementHash & (SLOT_COUNT - 1)]
                < (costNanos < 0 ? NANOS_PER_CORE : Math.min(costNanos, MAX_BYPASS_NANOS));
    }

    /** Returns the first waiter of the statement with the least share of the cores, so that one statement's excess refuses no other. */
    private Permit selectNextPermit() {
        Permit nextPermit = waitingPermits.getFirst();
        long minShareNanos = Long.MAX_VALUE;
        for (Permit permit : waitingPermits) {
            long shareNanos = grantedNanosByStatement.getOrDefault(permit.statementHash, 0L)
                    + computeWeightNanos(findCostNanos(permit.statementHash));
            if (shareNanos < minShareNanos) {
                minShareNanos = shareNanos;
                nextPermit = permit;
            }
        }
        return nextPermit;
    }

    private static long computeWeightNanos(long costNanos) {
        return costNanos < 0 ? NANOS_PER_CORE : Math.min(costNanos, NANOS_PER_CORE);
    }

    private void addGrantedNanos(int statementHash, long weightNanos) {
        grantedNanos += weightNanos;
        long statementNanos = grantedNanosByStatement.getOrDefault(statementHash, 0L) + weightNanos;
        if (statementNanos == 0) {
            grantedNanosByStatement.remove(statementHash);
        } else {
            grantedNanosByStatement.put(statementHash, statementNanos);
        }
    }

    private void grantPermit(Permit permit) {
        long costNanos = findCostNanos(permit.statementHash);
        permit.weightNanos = computeWeightNanos(costNanos);
        permit.grantNanos = clock.getAsLong();
        permit.lifetimeNanos = PERMIT_LIFETIME_NANOS + Math.clamp(costNanos, 0, MAX_COST_NANOS);
        waitingPermits.remove(permit);
        grantedPermits.add(permit);
        runningPermits.add(permit);
        addGrantedNanos(permit.statementHash, permit.weightNanos);
        grantCount++;
        permit.isGranted = true;
        if (!permit.thread.equals(Thread.currentThread())) {
            LockSupport.unpark(permit.thread);
        }
    }
}
