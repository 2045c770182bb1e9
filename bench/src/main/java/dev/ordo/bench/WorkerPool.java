package dev.ordo.bench;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Hands the arrivals of one schedule to the workers of one event loop, in FIFO order. Only that loop may use it. */
final class WorkerPool implements EventLoop.Timer {
    private static final long NO_ARRIVAL = -1;

    private static final class IdleWorker {
        final Thread thread = Thread.currentThread();
        long arrivalNanos = NO_ARRIVAL;
    }

    final SiteClient client;
    final Connector connector;
    private final Run run;
    private final ArrivalSchedule schedule;
    private final RequestStream stream;
    private final Deque<IdleWorker> idleWorkers = new ArrayDeque<>();
    private final Queue<Long> queuedArrivalNanos = new ArrayDeque<>();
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
            dispatchArrival(nextArrivalNanos, nowNanos);
        }
        failArrivalsBefore(nowNanos - Worker.DEADLINE_NANOS);
        if (run.isBeforeEnd(nextArrivalNanos)) {
            return nextArrivalNanos - nowNanos;
        }
        isFinished = queuedArrivalNanos.isEmpty() && activeRequestCount == 0;
        return Long.MAX_VALUE;
    }

    /** Waits for an arrival, and returns its time. Returns {@link ArrivalSchedule#END} if the thread is interrupted. */
    long takeArrival() {
        if (!queuedArrivalNanos.isEmpty()) {
            activeRequestCount++;
            return queuedArrivalNanos.remove();
        }
        var worker = new IdleWorker();
        idleWorkers.add(worker);
        while (worker.arrivalNanos == NO_ARRIVAL) {
            if (worker.thread.isInterrupted()) {
                idleWorkers.remove(worker);
                return ArrivalSchedule.END;
            }
            LockSupport.park();
        }
        return worker.arrivalNanos;
    }

    RequestType drawType() {
        return stream.mix().apply(ThreadLocalRandom.current());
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
        while (!queuedArrivalNanos.isEmpty() && queuedArrivalNanos.element() < nanos) {
            run.record(client, drawType(), queuedArrivalNanos.remove(), Statistics::recordFailure);
        }
    }

    private void dispatchArrival(long arrivalNanos, long nowNanos) {
        boolean isMeasured = run.toMeasuredNanos(arrivalNanos) >= 0;
        if (isMeasured) {
            run.lateness.recordLatency(nowNanos - arrivalNanos);
        }
        IdleWorker worker = stream.isReadOnly() ? idleWorkers.pollLast() : idleWorkers.pollFirst();
        if (worker != null) {
            activeRequestCount++;
            worker.arrivalNanos = arrivalNanos;
            LockSupport.unpark(worker.thread);
            return;
        }
        queuedArrivalNanos.add(arrivalNanos);
        if (isMeasured) {
            run.queuedCount.increment();
        }
    }
}
