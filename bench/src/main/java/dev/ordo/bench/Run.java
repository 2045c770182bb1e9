package dev.ordo.bench;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The clock and the records that all workers of one run share. Times count from the start of the warm-up. */
final class Run {
    private static final int MAX_DISTINCT_ERROR_COUNT = 100;

    final RunSettings settings;
    final DataSet dataSet;
    final KeyChooser keys;
    final Ledger acknowledged = new Ledger();
    final Ledger unknown = new Ledger();

    private final ConcurrentSkipListMap<Integer, Statistics> updatesBySecond = new ConcurrentSkipListMap<>();
    private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
    private final Map<String, Long> anomalyCounts = new ConcurrentHashMap<>();
    private volatile long startNanos;
    /** Arrivals from this second of the measured period on are dropped. It only falls. */
    private volatile int endSecond;

    Run(RunSettings settings, DataSet dataSet) {
        this.settings = settings;
        this.dataSet = dataSet;
        this.endSecond = settings.durationSeconds();
        this.keys = new KeyChooser(dataSet, settings.workload(), settings.hotRowCount());
    }

    void startClockAfter(long delayMillis) {
        startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }

    /** Ends the measured period with its current second. */
    synchronized void endEarly() {
        endSecond = Math.clamp(TimeUnit.NANOSECONDS.toSeconds(toMeasuredNanos(getElapsedNanos())) + 1, 1, endSecond);
    }

    int getEndSecond() {
        return endSecond;
    }

    boolean isBeforeEnd(long elapsedNanos) {
        return toMeasuredNanos(elapsedNanos) < TimeUnit.SECONDS.toNanos(endSecond);
    }

    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    long toMeasuredNanos(long elapsedNanos) {
        return elapsedNanos - TimeUnit.SECONDS.toNanos(settings.warmUpSeconds());
    }

    void waitUntil(long elapsedNanos) {
        long remainingNanos;
        while ((remainingNanos = elapsedNanos - getElapsedNanos()) > 0) {
            LockSupport.parkNanos(remainingNanos);
        }
    }

    /** Applies {@code change} to all statistics that cover a request with this arrival time. */
    void record(SiteClient client, RequestType type, long arrivalNanos, Consumer<Statistics> change) {
        int second = (int) Math.floorDiv(toMeasuredNanos(arrivalNanos), 1_000_000_000L);
        if (second >= 0) {
            change.accept(client.statistics.get(type));
        }
        if (type.isUpdate()) {
            change.accept(getUpdatesOfSecond(second));
        }
    }

    Statistics getUpdatesOfSecond(int second) {
        return updatesBySecond.computeIfAbsent(second, _ -> Statistics.createCompact());
    }

    void recordError(SQLException exception) {
        String message =
                String.valueOf(exception.getMessage()).replaceAll("\\d+", "N").replace('\n', ' ');
        String key = exception.getSQLState() + (errorCounts.size() < MAX_DISTINCT_ERROR_COUNT ? " " + message : "");
        errorCounts.merge(key, 1L, Long::sum);
    }

    void recordAnomaly(String description) {
        anomalyCounts.merge(description, 1L, Long::sum);
    }

    RunResult createResult(List<SiteClient> clients) {
        var statisticsBySite = new TreeMap<Integer, Map<RequestType, Statistics>>();
        var longestStallMillisBySite = new TreeMap<Integer, Long>();
        for (SiteClient client : clients) {
            client.recordCommitTime(TimeUnit.SECONDS.toNanos(endSecond));
            statisticsBySite.put(client.site, client.statistics);
            longestStallMillisBySite.put(client.site, client.getLongestStallMillis());
        }
        return new RunResult(
                RunResult.FORMAT_VERSION,
                settings.workload(),
                endSecond,
                statisticsBySite,
                updatesBySecond,
                longestStallMillisBySite,
                acknowledged,
                unknown,
                errorCounts,
                anomalyCounts);
    }
}
