package dev.ordo.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Spreads the connections and arrivals of one run over event loops, and reports progress each second. */
public final class LoadGenerator {
    /** A smaller pool would queue arrivals while the pools of other loops have idle connections. */
    private static final int MIN_POOL_SIZE = 16;

    /** With one seat a sale. Half of the updates sell seats, so each further seat adds one. */
    private static final double ROUND_TRIPS_PER_UPDATE = 2.4;
    /** Keeps an event loop about half busy on a slow virtual machine. */
    private static final double ROUND_TRIP_RATE_PER_LOOP = 15_000;

    /** The cost of a pipelined read, relative to one with its own round trip. */
    private static final double MIN_PIPELINED_READ_COST = 1.0 / 3;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    /** Saves a busy loop of reads a quarter of its CPU. Updates would pay for it with each round trip. */
    private static final long BUSY_POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** Saves a loop of updates a sixth of its CPU, and adds 0.3 ms to an update. It is for many busy sites on one machine. */
    private static final long SHARED_POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    /** Without a start time, the run starts after this long even if connections are still being opened. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration ABORT_TIMEOUT = Duration.ofMillis(300);

    private final RunSettings settings;
    private final PrintStream progress;
    private final Runnable updateThreadSetup;
    private final List<SiteClient> clients = new ArrayList<>();
    private final List<EventLoop> loops = new ArrayList<>();
    private final Map<WorkerPool, EventLoop> loopByPool = new LinkedHashMap<>();
    private final List<Thread> workerThreads = new ArrayList<>();

    private final CountDownLatch abortRequest = new CountDownLatch(1);

    private volatile boolean isStopRequested;

    public LoadGenerator(RunSettings settings, PrintStream progress) {
        this(settings, progress, () -> {});
    }

    /** Each event loop for updates first runs {@code updateThreadSetup}, which may raise its thread's priority. */
    public LoadGenerator(RunSettings settings, PrintStream progress, Runnable updateThreadSetup) {
        this.updateThreadSetup = updateThreadSetup;
        this.settings = settings;
        this.progress = progress;
    }

    /** Runs the workload once. {@code secondListener} hears each second's start; the warm-up's are negative. */
    public RunResult run(IntConsumer secondListener) throws SQLException, IOException, InterruptedException {
        CompletableFuture<DataSet> dataSet = DataSetReader.startReading(settings);
        var run = new Run(settings, dataSet);
        double coreCount;
        try {
            startWorkers(run);
            startClock(run, dataSet);
            loopByPool.forEach((pool, loop) -> loop.addTimer(pool));
            coreCount = reportProgress(run, dataSet, secondListener);
            waitForAnswers(run);
        } finally {
            dataSet.cancel(false);
            workerThreads.forEach(Thread::interrupt);
            workerThreads.forEach(Uninterruptibles::joinUninterruptibly);
            loops.forEach(EventLoop::close);
        }
        loopByPool.keySet().forEach(pool -> pool.failArrivalsBefore(ArrivalSchedule.END));
        return run.createResult(
                clients,
                new GeneratorUsage(coreCount, loops.size(), workerThreads.size(), run.lateness, run.queuedCount.sum()));
    }

    /** Makes {@link #run} end its measured period within 2 s, and return its result. Any thread may call it. */
    public void stop() {
        isStopRequested = true;
    }

    /** Makes {@link #run} return its result within 1 s. Unanswered updates get an unknown outcome. */
    public void abort() {
        abortRequest.countDown();
    }

    private void waitForAnswers(Run run) throws InterruptedException {
        long deadlineNanos = run.getElapsedNanos() + Worker.DEADLINE_NANOS;
        while (run.getElapsedNanos() < deadlineNanos
                && !loopByPool.keySet().stream().allMatch(WorkerPool::isFinished)) {
            if (abortRequest.getCount() == 0) {
                deadlineNanos = Math.min(deadlineNanos, run.getElapsedNanos() + ABORT_TIMEOUT.toNanos());
            }
            Thread.sleep(10);
        }
    }

    /** Starts the loops for reads or for updates, of which all sites together make {@code totalRoundTripRate}. */
    private List<EventLoop> startEventLoops(double totalRoundTripRate, boolean isForUpdates) throws IOException {
        double roundTripRate = totalRoundTripRate * settings.endpoints().size() / settings.siteCount();
        int coreCount = Runtime.getRuntime().availableProcessors();
        int siteCount = settings.endpoints().size();
        // Each site gets loops of its own if the cores suffice: a poll's requests then wake its thread only once.
        int loopsPerSite = (int) Math.ceil(roundTripRate / siteCount / ROUND_TRIP_RATE_PER_LOOP);
        int loopCount = Math.min(
                loopsPerSite * siteCount,
                roundTripRate > ROUND_TRIP_RATE_PER_LOOP ? coreCount : Math.max(1, coreCount / 4));
        boolean isBusy =
                !isForUpdates && (sharesReadRoundTrips() || roundTripRate > loopCount * ROUND_TRIP_RATE_PER_LOOP / 2);
        boolean isShared = siteCount > 1 && roundTripRate > ROUND_TRIP_RATE_PER_LOOP;
        long pollIntervalNanos =
                isBusy ? BUSY_POLL_INTERVAL_NANOS : isShared ? SHARED_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS;
        for (int index = 0; index < loopCount; index++) {
            loops.add(new EventLoop((isForUpdates ? "updates-" : "reads-") + index, pollIntervalNanos));
        }
        return List.copyOf(loops.subList(loops.size() - loopCount, loops.size()));
    }

    private boolean sharesReadRoundTrips() {
        return settings.variation().readPipelineDepth() > 1;
    }

    private double estimateRoundTripsPerUpdate() {
        return switch (settings.workload()) {
            case CHECKOUT ->
                settings.variation().checkoutStyle() == RunSettings.CheckoutStyle.FUNCTION
                        ? ROUND_TRIPS_PER_UPDATE
                        : CheckoutRequests.ROUND_TRIP_COUNT;
            case OPENING -> OpeningRequests.ROUND_TRIP_COUNT;
            default -> ROUND_TRIPS_PER_UPDATE + settings.variation().seatsPerSale() - 1;
        };
    }

    private void startWorkers(Run run) throws IOException {
        double updateRate = settings.updateRate() * Math.max(1, settings.burst().factor());
        List<EventLoop> updateLoops = startEventLoops(updateRate * estimateRoundTripsPerUpdate(), true);
        updateLoops.forEach(loop -> loop.submitTask(updateThreadSetup));
        List<EventLoop> readLoops = startEventLoops(
                settings.readRate()
                        * Math.max(
                                MIN_PIPELINED_READ_COST,
                                1.0 / Math.max(1, settings.variation().readPipelineDepth())),
                false);
        var sharedRowId = new AtomicLong();
        List<Endpoint> readEndpoints = settings.variation().readEndpoints();
        for (int index = 0; index < settings.endpoints().size(); index++) {
            int site = settings.firstSite() + index;
            var client = new SiteClient(site, settings.isSingleClient() ? sharedRowId : new AtomicLong());
            clients.add(client);
            String applicationName = settings.isSingleClient() ? "bench" : "bench-" + site;
            var connector = new Connector(settings.endpoints().get(index), applicationName);
            var readConnector =
                    readEndpoints.isEmpty() ? connector : new Connector(readEndpoints.get(index), applicationName);
            startPools(run, client, readConnector, RequestStream.describeReads(settings), readLoops);
            RequestStream.listUpdateStreams(settings)
                    .forEach(stream -> startPools(run, client, connector, stream, updateLoops));
        }
    }

    /** Splits the rate and the connections among the loops. The sum of their Poisson arrivals is again Poisson. */
    private void startPools(
            Run run, SiteClient client, Connector connector, RequestStream stream, List<EventLoop> streamLoops) {
        int maxPoolCount = Math.ceilDiv(streamLoops.size(), settings.endpoints().size());
        int poolCount = stream.rate() == 0 ? 0 : Math.clamp(stream.connectionCount() / MIN_POOL_SIZE, 1, maxPoolCount);
        for (int poolIndex = 0; poolIndex < poolCount; poolIndex++) {
            EventLoop loop = streamLoops.get(Math.floorMod(client.site * poolCount + poolIndex, streamLoops.size()));
            var schedule = new ArrivalSchedule(stream.rate() / poolCount, stream.burst(), settings);
            var pool = new WorkerPool(run, client, connector, schedule, stream);
            loopByPool.put(pool, loop);
            for (int index = poolIndex; index < stream.connectionCount(); index += poolCount) {
                run.connectingWorkerCount.incrementAndGet();
                workerThreads.add(loop.startThread(new Worker(run, pool, loop)));
            }
        }
    }

    /** A start time holds even if connections are missing: their arrivals queue, and fail at their deadline. */
    private void startClock(Run run, CompletableFuture<DataSet> dataSet) throws SQLException, InterruptedException {
        boolean hasStartTime = settings.startEpochMillis() != 0;
        long deadlineMillis =
                hasStartTime ? settings.startEpochMillis() : System.currentTimeMillis() + CONNECT_TIMEOUT.toMillis();
        while ((run.connectingWorkerCount.get() > 0 || !dataSet.isDone())
                && System.currentTimeMillis() < deadlineMillis
                && !abortRequest.await(10, TimeUnit.MILLISECONDS)) {
            checkDataSet(dataSet);
        }
        checkDataSet(dataSet);
        long delayMillis = hasStartTime ? deadlineMillis - System.currentTimeMillis() : 0;
        if (-delayMillis > TimeUnit.SECONDS.toMillis(settings.warmUpSeconds() + settings.durationSeconds())) {
            throw new IllegalArgumentException(
                    "the start time is %d s ago, so the run is over".formatted(-delayMillis / 1000));
        }
        progress.printf(
                "%s: %d connections to %d sites, %d still opening; second 0 is at epoch %.3f%n",
                settings.workload(),
                workerThreads.size(),
                clients.size(),
                run.connectingWorkerCount.get(),
                (System.currentTimeMillis() + delayMillis) / 1000.0 + settings.warmUpSeconds());
        run.startClockAfter(delayMillis);
    }

    private static void checkDataSet(CompletableFuture<DataSet> dataSet) throws SQLException {
        if (dataSet.isCompletedExceptionally()) {
            Throwable cause = dataSet.exceptionNow();
            throw cause instanceof SQLException exception ? exception : new SQLException(cause);
        }
    }

    /**
     * Prints a line each second for the arrivals of the second before the last, so that nearly all have their answer.
     * Returns the cores that this process used in the measured period.
     */
    private double reportProgress(Run run, CompletableFuture<DataSet> dataSet, IntConsumer secondListener)
            throws SQLException, InterruptedException {
        Duration startCpuTime = getProcessCpuTime();
        for (int second = -settings.warmUpSeconds(); second <= run.getEndSecond(); second++) {
            long delayNanos = TimeUnit.SECONDS.toNanos(second) - run.toMeasuredNanos(run.getElapsedNanos());
            if (abortRequest.await(delayNanos, TimeUnit.NANOSECONDS)) {
                run.endNow();
                break;
            }
            if (second == 0) {
                startCpuTime = getProcessCpuTime();
            }
            checkDataSet(dataSet);
            secondListener.accept(second);
            if (isStopRequested) {
                run.endAfterCurrentSecond();
            }
            int reportedSecond = second - 2;
            if (reportedSecond >= -settings.warmUpSeconds()) {
                progress.println(Report.formatSecond(
                        reportedSecond, run.getUpdatesOfSecond(reportedSecond), run.getReadsOfSecond(reportedSecond)));
            }
        }
        return getProcessCpuTime().minus(startCpuTime).toMillis() / 1000.0 / run.getEndSecond();
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
