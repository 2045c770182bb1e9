package dev.ordo.bench;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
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

        final List<Arrival> arrivals = new ArrayList<>();
    }

    final SiteClient client;
    final Connector connector;
    private final Run run;
    private final ArrivalSchedule schedule;
    private final RequestStream stream;
    private final Deque<IdleWorker> idleWorkers = new ArrayDeque<>();
    private final Queue<Arrival> queuedArrivals = new ArrayDeque<>();
    private final Queue<Arrival> scheduledArrivals = new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos));
    /** The arrivals that one worker takes at once. */
    private final int maxBatchSize;

    /** The worker that this iteration of the loop has woken last. It has not run yet. */
    private @Nullable IdleWorker wokenWorker;

    private long nextArrivalNanos;
    private int activeRequestCount;
    private volatile boolean isFinished;

    WorkerPool(Run run, SiteClient client, Connector connector, ArrivalSchedule schedule, RequestStream stream) {
        this.run = run;
        this.client = client;
        this.connector = connector;
        this.schedule = schedule;
        this.stream = stream;
        this.maxBatchSize = isPipelined() ? run.settings.variation().readPipelineDepth() : 1;
        this.nextArrivalNanos = schedule.takeNextArrival();
    }

    boolean isPipelined() {
        return stream.isReadOnly() && run.settings.variation().readPipelineDepth() > 0;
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
        wokenWorker = null;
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

    /** Waits for arrivals; only a pipelined pool returns several. Returns none if the thread is interrupted. */
    List<Arrival> takeArrivals() {
        var worker = new IdleWorker();
        while (!queuedArrivals.isEmpty() && worker.arrivals.size() < maxBatchSize) {
            activeRequestCount++;
            worker.arrivals.add(queuedArrivals.remove());
        }
        if (worker.arrivals.isEmpty()) {
            idleWorkers.add(worker);
        }
        while (worker.arrivals.isEmpty()) {
            if (worker.thread.isInterrupted()) {
                idleWorkers.remove(worker);
                break;
            }
            LockSupport.park();
        }
        return worker.arrivals;
    }

    /** Ends the requests of the arrivals that {@link #takeArrivals} returned. */
    void completeRequests(int requestCount) {
        activeRequestCount -= requestCount;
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
        if (wokenWorker == null || wokenWorker.arrivals.size() == maxBatchSize) {
            wokenWorker = stream.isReadOnly() ? idleWorkers.pollLast() : idleWorkers.pollFirst();
        }
        if (wokenWorker != null) {
            activeRequestCount++;
            wokenWorker.arrivals.add(arrival);
            LockSupport.unpark(wokenWorker.thread);
            return;
        }
        queuedArrivals.add(arrival);
        if (isMeasured) {
            run.queuedCount.increment();
        }
    }
}
