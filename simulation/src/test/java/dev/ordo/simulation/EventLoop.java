package dev.ordo.simulation;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, the source of all randomness, and a digest of everything that happens. */
final class EventLoop {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1000 * MILLISECOND;

    /** With {@code -Dsimulation.trace=true}, faults and site events are printed. */
    private static final boolean IS_TRACING = Boolean.getBoolean("simulation.trace");

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    final SplittableRandom random;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long sequence;
    private long traceDigest;

    EventLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNowNanos() {
        return nowNanos;
    }

    long getTraceDigest() {
        return traceDigest;
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, sequence++, action));
    }

    void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Runs until the condition holds or the timeout has passed, and returns whether it holds. */
    boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            long sliceEndNanos = Math.min(deadlineNanos, nowNanos + MILLISECOND);
            while (!events.isEmpty() && events.peek().timeNanos <= sliceEndNanos) {
                Event event = events.poll();
                nowNanos = event.timeNanos;
                addToDigest(nowNanos);
                event.action.run();
            }
            nowNanos = sliceEndNanos;
            if (nowNanos == deadlineNanos) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    void addToDigest(long value) {
        traceDigest = (traceDigest ^ value) * 0x9E3779B97F4A7C15L + 1;
    }

    boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Draws a duration whose logarithm is uniform, so that every scale between the bounds is equally likely. */
    long drawDuration(long minNanos, long maxNanos) {
        return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
    }

    void trace(String event, Object... values) {
        if (IS_TRACING) {
            System.out.printf("%10.3f ms  %s %s%n", nowNanos / 1e6, event, Arrays.toString(values));
        }
    }
}
