package dev.ordo.bench;

import dev.ordo.bench.RunSettings.Burst;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Opens the connections of one run, drives its workers, and reports progress each second. */
public final class LoadGenerator {
    /** The first-free workload adds one sale from the train for each 20 other updates. */
    private static final double FIRST_FREE_SHARE = 0.05;
    /** A pool holds the connections that its rate occupies at this mean latency, plus a few. */
    private static final double UPDATE_POOL_SECONDS = 0.25;

    private static final double READ_POOL_SECONDS = 0.005;
    private static final int SPARE_CONNECTION_COUNT = 8;
    /** More threads would starve the JIT compiler while they derive SCRAM keys in the interpreter. */
    private static final int CONNECT_THREAD_COUNT = 8;

    private static final long THREAD_STACK_BYTES = 256 * 1024;

    private final RunSettings settings;
    private final PrintStream progress;
    private final List<SiteClient> clients = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();

    private volatile boolean isStopRequested;

    public LoadGenerator(RunSettings settings, PrintStream progress) {
        this.settings = settings;
        this.progress = progress;
    }

    /** Runs the workload once. {@code secondListener} hears each second's start; the warm-up's are negative. */
    public RunResult run(IntConsumer secondListener) throws SQLException, InterruptedException {
        var run = new Run(settings, readDataSet());
        createWorkers(run);
        var threads = new ArrayList<Thread>();
        try {
            Parallel.callAll(
                    CONNECT_THREAD_COUNT,
                    workers.stream()
                            .<Callable<Connection>>map(worker -> worker.connection::open)
                            .toList());
            progress.printf("%s: %d connections to %d sites%n", settings.workload(), workers.size(), clients.size());
            startClock(run);
            for (Worker worker : workers) {
                threads.add(Thread.ofPlatform()
                        .daemon()
                        .stackSize(THREAD_STACK_BYTES)
                        .start(worker));
            }
            reportProgress(run, secondListener);
            long deadlineNanos = run.getElapsedNanos() + Worker.DEADLINE_NANOS;
            for (Thread thread : threads) {
                thread.join(Duration.ofNanos(deadlineNanos - run.getElapsedNanos()));
            }
        } finally {
            workers.forEach(worker -> worker.connection.close());
        }
        for (Thread thread : threads) {
            thread.join();
        }
        return run.createResult(clients);
    }

    /** Makes {@link #run} end its measured period within 2 s, and return its result. Any thread may call it. */
    public void stop() {
        isStopRequested = true;
    }

    private DataSet readDataSet() throws SQLException {
        try (var connection = settings.endpoints().getFirst().connect("bench-setup")) {
            DataSet dataSet = DataSet.read(connection);
            if (settings.workload() == Workload.FIRST_FREE
                    && (settings.train() < 1 || settings.train() > dataSet.trainCount())) {
                throw new SQLException("train=%d does not exist; load the data with `--trains %d`"
                        .formatted(settings.train(), Math.max(1, settings.train())));
            }
            return dataSet;
        }
    }

    private void createWorkers(Run run) {
        var sharedBookingId = new AtomicLong();
        double updateRate = settings.updateRate() / settings.siteCount();
        double readRate = settings.readRate() / settings.siteCount();
        for (Endpoint endpoint : settings.endpoints()) {
            int site = settings.firstSite() + clients.size();
            var client = settings.isSingleClient()
                    ? new SiteClient(site, endpoint, "bench", sharedBookingId)
                    : new SiteClient(site, endpoint, "bench-" + site, new AtomicLong());
            clients.add(client);
            int updateConnectionCount = settings.updateConnectionCount() > 0
                    ? settings.updateConnectionCount()
                    : sizePool(updateRate * Math.max(1, settings.burst().factor()), UPDATE_POOL_SECONDS);
            double separateSaleRate = updateRate * settings.workload().getSeparateSalePercent() / 100;
            addPool(
                    run,
                    client,
                    separateSaleRate,
                    settings.burst(),
                    updateConnectionCount,
                    () -> new UpdateRequests(run, client)::createInventorySale);
            addPool(
                    run,
                    client,
                    updateRate - separateSaleRate,
                    settings.burst(),
                    updateConnectionCount,
                    () -> new UpdateRequests(run, client)::createRequest);
            addPool(
                    run,
                    client,
                    readRate,
                    Burst.NONE,
                    sizePool(readRate, READ_POOL_SECONDS),
                    () -> new ReadRequests(run, client)::createRequest);
            if (settings.workload() == Workload.FIRST_FREE) {
                double saleRate = updateRate * FIRST_FREE_SHARE;
                addPool(
                        run,
                        client,
                        saleRate,
                        Burst.NONE,
                        sizePool(saleRate, 2 * UPDATE_POOL_SECONDS),
                        () -> new UpdateRequests(run, client)::createFirstFreeSale);
            }
        }
    }

    private static int sizePool(double rate, double latencySeconds) {
        return (int) (rate * latencySeconds) + SPARE_CONNECTION_COUNT;
    }

    private void addPool(
            Run run,
            SiteClient client,
            double rate,
            Burst burst,
            int connectionCount,
            Supplier<Supplier<Request>> requestSources) {
        if (rate == 0) {
            return;
        }
        var schedule = new ArrivalSchedule(rate, burst, settings);
        for (int index = 0; index < connectionCount; index++) {
            workers.add(new Worker(run, client, schedule, requestSources.get()));
        }
    }

    private void startClock(Run run) {
        long threadStartMillis = 100L + workers.size() / 5;
        long delayMillis = settings.startEpochMillis() == 0
                ? threadStartMillis
                : settings.startEpochMillis() - System.currentTimeMillis();
        // A late start only queues the first arrivals of the warm-up.
        if (-delayMillis > TimeUnit.SECONDS.toMillis(settings.warmUpSeconds()) / 4) {
            throw new IllegalStateException(
                    "the start time passed %d ms before all connections were open".formatted(-delayMillis));
        }
        run.startClockAfter(delayMillis);
    }

    /** Each line covers the arrivals of the second before the last, so that nearly all have their answer. */
    private void reportProgress(Run run, IntConsumer secondListener) {
        for (int second = -settings.warmUpSeconds(); second <= run.getEndSecond(); second++) {
            run.waitUntil(TimeUnit.SECONDS.toNanos(settings.warmUpSeconds() + second));
            secondListener.accept(second);
            if (isStopRequested) {
                run.endEarly();
            }
            if (second - 2 >= -settings.warmUpSeconds()) {
                progress.println(Report.formatSecond(second - 2, run.getUpdatesOfSecond(second - 2)));
            }
        }
    }
}
