package dev.ordo.pgwire;

import dev.ordo.storage.platform.ThreadPriority;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on which updates overtake queries and batches. These run at once only during the first time slice
 * after a poll. Later ones are deferred, and run a slice at a time between polls. In an overlong poll, new updates wait in an
 * {@link UpdateBacklog}. See journal/decisions/client-event-loops.md.
 */
final class ClientEventLoop extends SingleThreadIoEventLoop {
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
    private static final int MIN_URGENT_LOGIN_COUNT = 8;

    /** The CPU time for which {@link #prioritizePoll} raises the priority in all. It covers the class loading of the first statements. */
    private static final long STARTUP_BUDGET_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LoopCountController controller;
    private final FairQueue deferredTasks = new FairQueue();
    private final UpdateBacklog backlog = new UpdateBacklog(System::nanoTime);
    private final Queue<Runnable> loginTasks = new ArrayDeque<>();
    /** Null unless this is a loop for updates. */
    private @Nullable PriorityBudget priorityBudget;

    private boolean hasRaisedPriority;
    private long startupBudgetNanos = STARTUP_BUDGET_NANOS;

    /** The thread's CPU time at {@link #prioritizePoll}, or null if that has not raised the current poll's priority. */
    private @Nullable Long prioritizedCpuNanos;

    private long reportedCpuNanos;
    private boolean hasSliceStarted;
    private long sliceStartNanos;
    private long reportStartNanos = System.nanoTime();
    private long busyNanos;

    ClientEventLoop(
            IoEventLoopGroup parent,
            Executor executor,
            IoHandlerFactory handlerFactory,
            LoopCountController controller) {
        super(parent, executor, handlerFactory);
        this.controller = controller;
    }

    /** Raises this loop's priority within a {@link PriorityBudget}. Call it on this loop. */
    void enablePriority() {
        priorityBudget = new PriorityBudget();
        setPriority(true);
    }

    private void setPriority(boolean isRaised) {
        if (isRaised && !hasRaisedPriority) {
            ThreadPriority.raisePriority();
        } else if (!isRaised && hasRaisedPriority) {
            ThreadPriority.restorePriority();
        }
        hasRaisedPriority = isRaised;
    }

    /**
     * Raises the priority for the rest of the current poll. Beside a catch-up, the normal one gets a twentieth of a busy core, on which
     * the first statements take seconds.
     */
    void prioritizePoll() {
        if (!hasRaisedPriority && priorityBudget == null && startupBudgetNanos > 0) {
            prioritizedCpuNanos = THREADS.getCurrentThreadCpuTime();
            setPriority(true);
        }
    }

    private void endPrioritizedPoll() {
        if (prioritizedCpuNanos != null) {
            startupBudgetNanos -= THREADS.getCurrentThreadCpuTime() - prioritizedCpuNanos;
            prioritizedCpuNanos = null;
            setPriority(false);
        }
    }

    /** Starts the current poll's time slice, unless it has started. */
    void startSlice() {
        if (!hasSliceStarted) {
            hasSliceStarted = true;
            sliceStartNanos = System.nanoTime();
        }
    }

    boolean isSliceOver() {
        return System.nanoTime() - sliceStartNanos > SLICE_NANOS;
    }

    boolean hasDeferredTasks() {
        return !deferredTasks.isEmpty();
    }

    /** Returns whether a new update must use {@link #deferUpdate}. */
    boolean isBacklogged() {
        return !backlog.isEmpty() || isPollOverlong();
    }

    /** Returns whether the current poll has had its time for new updates and for handshakes. */
    boolean isPollOverlong() {
        startSlice();
        return System.nanoTime() - sliceStartNanos > UpdateBacklog.SLICE_NANOS;
    }

    /** Runs {@code update} after those that were deferred earlier. It must not throw. Call it on this loop. */
    void deferUpdate(Consumer<UpdateBacklog.Turn> update) {
        backlog.addUpdate(update);
    }

    /** Runs {@code task} in its turn among the deferred tasks. Call it on this loop. */
    void deferTask(FairQueue.Task task) {
        deferredTasks.addTask(task);
    }

    /**
     * Runs {@code task}, which opens a session, in a poll of its own. Each session lengthens the later polls, so a slow loop opens
     * them only as fast as it answers them. Call it on this loop.
     */
    void deferLogin(Runnable task, boolean mayRaisePriority) {
        loginTasks.add(task);
        // The sessions that have already moved to a loop for updates would otherwise starve the remaining logins.
        if (mayRaisePriority && loginTasks.size() >= MIN_URGENT_LOGIN_COUNT) {
            prioritizedCpuNanos = null;
            setPriority(true);
        }
    }

    private void runNextLogin() {
        safeExecute(loginTasks.remove());
        if (loginTasks.isEmpty()) {
            setPriority(false);
        }
    }

    @Override
    protected int runIo() {
        hasSliceStarted = false;
        return super.runIo();
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || hasDeferredTasks() || !backlog.isEmpty() || !loginTasks.isEmpty();
    }

    @Override
    protected void afterRunningAllTasks() {
        super.afterRunningAllTasks();
        if (!loginTasks.isEmpty()) {
            runNextLogin();
        }
        if (hasDeferredTasks() || !backlog.isEmpty()) {
            startSlice();
        }
        long workStartNanos = sliceStartNanos;
        if (!backlog.isEmpty()) {
            backlog.runUpdates(System.nanoTime() - workStartNanos);
        }
        if (hasDeferredTasks()) {
            runDeferredTasks();
        }
        endPrioritizedPoll();
        long nowNanos = System.nanoTime();
        busyNanos += hasSliceStarted ? nowNanos - workStartNanos : 0;
        if (nowNanos - reportStartNanos >= LoopCountController.REPORT_INTERVAL_NANOS) {
            reportLoad(nowNanos);
        }
    }

    private void reportLoad(long nowNanos) {
        controller.reportLoad(busyNanos, nowNanos - reportStartNanos, nowNanos);
        long cpuNanos = THREADS.getCurrentThreadCpuTime() - reportedCpuNanos;
        reportedCpuNanos += cpuNanos;
        controller.reportCpuTime(cpuNanos, nowNanos);
        if (priorityBudget != null) {
            setPriority(priorityBudget.chargeTime(cpuNanos, nowNanos - reportStartNanos));
        }
        reportStartNanos = nowNanos;
        busyNanos = 0;
    }

    /** Deferred tasks get as much time as the other work of this poll took, so that updates cannot starve them. */
    private void runDeferredTasks() {
        long nowNanos = System.nanoTime();
        long deadlineNanos = nowNanos + Math.max(SLICE_NANOS, nowNanos - sliceStartNanos);
        do {
            sliceStartNanos = nowNanos;
            FairQueue.Task task = deferredTasks.removeTask();
            safeExecute(task.action);
            nowNanos = System.nanoTime();
            task.recordTurn(nowNanos - sliceStartNanos);
        } while (hasDeferredTasks() && nowNanos - deadlineNanos < 0);
    }
}
