package dev.ordo.bench;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The clock and the records that all workers of one run share. Times count from the start of the warm-up. */
final class Run {
    private static final int MAX_DISTINCT_ERROR_COUNT = 100;
    private static final Pattern VARIABLE_PART = Pattern.compile("(?<=request_id=)\\S+|\\d+");

    final RunSettings settings;
    final Ledger acknowledged = new Ledger();
    final Ledger unknown = new Ledger();
    /** The workers whose first connection attempt has not ended. */
    final AtomicInteger connectingWorkerCount = new AtomicInteger();
    /** How long after its scheduled time each arrival of the measured period was noticed. */
    final Statistics lateness = Statistics.createCompact();
    /** The arrivals of the measured period that found no idle connection. */
    final LongAdder queuedCount = new LongAdder();

    private final ConcurrentSkipListMap<Integer, Statistics> updatesBySecond = new ConcurrentSkipListMap<>();
    private final ConcurrentSkipListMap<Integer, Statistics> readsBySecond = new ConcurrentSkipListMap<>();
    private final CompletableFuture<KeyChooser> keys;
    private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
    private final Map<String, Long> anomalyCounts = new ConcurrentHashMap<>();
    private volatile long startNanos;
    /** Arrivals from this time of the measured period on are dropped. It only decreases. */
    private volatile long measuredEndNanos;

    Run(RunSettings settings, CompletableFuture<DataSet> dataSet) {
        this.settings = settings;
        this.measuredEndNanos = TimeUnit.SECONDS.toNanos(settings.durationSeconds());
        this.keys = dataSet.thenApply(size -> new KeyChooser(size, settings.workload(), settings.hotRowCount()));
    }

    /** Returns when {@link #getKeys} is available, or when the thread is interrupted. */
    void waitForDataSet() {
        while (keys.state() != Future.State.SUCCESS && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
    }

    KeyChooser getKeys() {
        return keys.resultNow();
    }

    void startClockAfter(long delayMillis) {
        startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }

    /** Ends the measured period with its current second. */
    void endAfterCurrentSecond() {
        long endSecond = Math.max(1, TimeUnit.NANOSECONDS.toSeconds(toMeasuredNanos(getElapsedNanos())) + 1);
        measuredEndNanos = Math.min(measuredEndNanos, TimeUnit.SECONDS.toNanos(endSecond));
    }

    void endNow() {
        measuredEndNanos = Math.min(measuredEndNanos, toMeasuredNanos(getElapsedNanos()));
    }

    int getEndSecond() {
        return (int) Math.max(1, Math.ceilDiv(measuredEndNanos, 1_000_000_000L));
    }

    boolean isBeforeEnd(long elapsedNanos) {
        return toMeasuredNanos(elapsedNanos) < measuredEndNanos;
    }

    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    long toMeasuredNanos(long elapsedNanos) {
        return elapsedNanos - TimeUnit.SECONDS.toNanos(settings.warmUpSeconds());
    }

    /** Returns early if the thread is interrupted. */
    void waitUntil(long elapsedNanos) {
        long remainingNanos;
        while ((remainingNanos = elapsedNanos - getElapsedNanos()) > 0
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(remainingNanos);
        }
    }

    /** Applies {@code change} to all statistics that cover a request with this arrival time. */
    void record(SiteClient client, RequestType type, long arrivalNanos, Consumer<Statistics> change) {
        int second = (int) Math.floorDiv(toMeasuredNanos(arrivalNanos), 1_000_000_000L);
        if (second >= 0) {
            change.accept(client.statistics.get(type));
        }
        if (type != RequestType.TRY_TRAIN) {
            change.accept(type.isUpdate() ? getUpdatesOfSecond(second) : getReadsOfSecond(second));
        }
    }

    Statistics getUpdatesOfSecond(int second) {
        return updatesBySecond.computeIfAbsent(second, _ -> Statistics.createCompact());
    }

    Statistics getReadsOfSecond(int second) {
        return readsBySecond.computeIfAbsent(second, _ -> Statistics.createCompact());
    }

    void recordError(SQLException exception) {
        String message = generalizeMessage(String.valueOf(exception.getMessage()));
        String key = exception.getSQLState() + (errorCounts.size() < MAX_DISTINCT_ERROR_COUNT ? " " + message : "");
        errorCounts.merge(key, 1L, Long::sum);
    }

    /** Replaces the request id and all numbers, so that the errors of one cause share a line. */
    static String generalizeMessage(String message) {
        return VARIABLE_PART.matcher(message).replaceAll("N").replace('\n', ' ');
    }

    void recordAnomaly(String description) {
        anomalyCounts.merge(description, 1L, Long::sum);
    }

    /** For a statement that has {@code expectedRowCount} in every serial execution. Returns whether it had. */
    boolean checkRowCount(String requestName, int rowCount, int expectedRowCount) {
        if (rowCount != expectedRowCount) {
            recordAnomaly("%s matched %d rows, expected %d".formatted(requestName, rowCount, expectedRowCount));
        }
        return rowCount == expectedRowCount;
    }

    RunResult createResult(List<SiteClient> clients, GeneratorUsage usage) {
        var statisticsBySite = new TreeMap<Integer, Map<RequestType, Statistics>>();
        var longestStallMillisBySite = new TreeMap<Integer, Long>();
        for (SiteClient client : clients) {
            client.recordCommitTime(measuredEndNanos);
            statisticsBySite.put(client.site, client.statistics);
            longestStallMillisBySite.put(client.site, client.getLongestStallMillis());
        }
        return new RunResult(
                RunResult.FORMAT_VERSION,
                settings.workload(),
                getEndSecond(),
                statisticsBySite,
                updatesBySecond,
                readsBySecond,
                Map.of(settings.firstSite(), usage),
                longestStallMillisBySite,
                acknowledged,
                unknown,
                errorCounts,
                anomalyCounts);
    }
}
