package dev.ordo.bench;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Hands the arrivals of one schedule to the workers of one event loop, in FIFO order. Only that loop may use it. */
final class WorkerPool implements EventLoop.Timer {
    /** {@code request} is null if the worker has to create one of {@code type}. */
    record Arrival(long nanos, RequestType type, @Nullable Request request) {}

    private static final class IdleWorker {
        final Thread thread = Thread.currentThread();

        @Nullable
        Arrival arrival;
    }

    final SiteClient client;
    final Connector connector;
    private final Run run;
    private final ArrivalSchedule schedule;
    private final RequestStream stream;
    private final Deque<IdleWorker> idleWorkers = new ArrayDeque<>();
    private final Queue<Arrival> queuedArrivals = new ArrayDeque<>();
    private final Queue<Arrival> scheduledArrivals = new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos));
    private long nextArrivalNanos;
    private int activeRequestCount;
    private volatile boolean isFinished;

    WorkerPool(Run run, SiteClient client, Connector connector, ArrivalSchedule schedule, RequestStream stream) {
        this.run = run;
        this.client = client;
        this.connector = connector;
        this.schedule = schedule;
        this.stream = stream;
        this.nextArrivalNanos = schedule.takeNextArrival();
    }

    @Override
    public long runDueWork() {
        long nowNanos = run.getElapsedNanos();
        for (;
                nextArrivalNanos <= nowNanos && run.isBeforeEnd(nextArrivalNanos);
                nextArrivalNanos = schedule.takeNextArrival()) {
            dispatchArrival(
                    new Arrival(nextArrivalNanos, stream.mix().apply(ThreadLocalRandom.current()), null), nowNanos);
        }
        while (getNextScheduledNanos() <= nowNanos && run.isBeforeEnd(getNextScheduledNanos())) {
            dispatchArrival(scheduledArrivals.remove(), nowNanos);
        }
        failArrivalsBefore(nowNanos - Worker.DEADLINE_NANOS);
        long nextNanos = Math.min(nextArrivalNanos, getNextScheduledNanos());
        if (run.isBeforeEnd(nextNanos)) {
            return nextNanos - nowNanos;
        }
        isFinished = queuedArrivals.isEmpty() && activeRequestCount == 0;
        return Long.MAX_VALUE;
    }

    /** Makes {@code request} arrive after {@code delay}, unless the run has ended by then. */
    void scheduleRequest(Request request, Duration delay) {
        scheduledArrivals.add(new Arrival(run.getElapsedNanos() + delay.toNanos(), request.type(), request));
    }

    /** Waits for an arrival. Returns null if the thread is interrupted. */
    @Nullable
    Arrival takeArrival() {
        if (!queuedArrivals.isEmpty()) {
            activeRequestCount++;
            return queuedArrivals.remove();
        }
        var worker = new IdleWorker();
        idleWorkers.add(worker);
        while (worker.arrival == null) {
            if (worker.thread.isInterrupted()) {
                idleWorkers.remove(worker);
                return null;
            }
            LockSupport.park();
        }
        return worker.arrival;
    }

    /** Ends the request of an arrival that {@link #takeArrival} returned. */
    void completeRequest() {
        activeRequestCount--;
    }

    /** Whether every arrival has its outcome. Any thread may call it. */
    boolean isFinished() {
        return isFinished;
    }

    /** Counts the queued arrivals before {@code nanos} as failed. Once the loop has stopped, any thread may call it. */
    void failArrivalsBefore(long nanos) {
        while (!queuedArrivals.isEmpty() && queuedArrivals.element().nanos() < nanos) {
            Arrival arrival = queuedArrivals.remove();
            run.record(client, arrival.type(), arrival.nanos(), Statistics::recordFailure);
        }
    }

    private long getNextScheduledNanos() {
        return scheduledArrivals.isEmpty()
                ? ArrivalSchedule.END
                : scheduledArrivals.element().nanos();
    }

    private void dispatchArrival(Arrival arrival, long nowNanos) {
        boolean isMeasured = run.toMeasuredNanos(arrival.nanos()) >= 0;
        if (isMeasured) {
            run.lateness.recordLatency(nowNanos - arrival.nanos());
        }
        IdleWorker worker = stream.isReadOnly() ? idleWorkers.pollLast() : idleWorkers.pollFirst();
        if (worker != null) {
            activeRequestCount++;
            worker.arrival = arrival;
            LockSupport.unpark(worker.thread);
            return;
        }
        queuedArrivals.add(arrival);
        if (isMeasured) {
            run.queuedCount.increment();
        }
    }
}
