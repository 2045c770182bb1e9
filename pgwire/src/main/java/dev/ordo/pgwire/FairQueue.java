package dev.ordo.pgwire;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Gives waiting tasks equal shares of time rather than equal numbers of turns, so that many sessions with costly queries cannot
 * starve those with cheap ones. It is self-clocked fair queueing, which expects a task to cost what its last turn did.
 */
final class FairQueue {
    /** Tasks up to this cost stay in FIFO order. */
    private static final long MIN_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Bounds the delay of a task whose last turn was long only because its thread was preempted. */
    private static final long MAX_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A recurring task. It may be in a queue only once at a time. */
    static final class Task implements Comparable<Task> {
        final Runnable action;
        private long costNanos = MIN_COST_NANOS;
        private long virtualEndNanos;
        private long sequence;

        Task(Runnable action) {
            this.action = action;
        }

        void recordTurn(long durationNanos) {
            costNanos = Math.clamp(durationNanos, MIN_COST_NANOS, MAX_COST_NANOS);
        }

        @Override
        public int compareTo(Task other) {
            return virtualEndNanos != other.virtualEndNanos
                    ? Long.compare(virtualEndNanos, other.virtualEndNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final Queue<Task> tasks = new PriorityQueue<>();
    private long virtualNanos;
    private long lastSequence;

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void addTask(Task task) {
        task.virtualEndNanos = virtualNanos + task.costNanos;
        task.sequence = ++lastSequence;
        tasks.add(task);
    }

    Task removeTask() {
        Task task = tasks.remove();
        virtualNanos = task.virtualEndNanos;
        return task;
    }
}
