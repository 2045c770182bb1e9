package dev.ordo.bench;

import dev.ordo.bench.Statistics.Counter;
import java.io.PrintStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Merges the results of one run's generator processes, and prints them. */
public final class Report {
    private static final double CAPACITY_P99_MILLIS = 500;
    private static final double CAPACITY_FAILURE_SHARE = 0.001;
    private static final String ROW_FORMAT = "%-18s %10s %10s %9s %9s %9s %8s %8s %8s %8s %8s%n";

    private final RunResult first;
    private final Statistics updates = new Statistics();
    private final Statistics reads = new Statistics();
    private final Map<RequestType, Statistics> byType = new EnumMap<>(RequestType.class);
    private final Map<Integer, Statistics> updatesBySite = new TreeMap<>();
    private final Map<Integer, Statistics> updatesBySecond = new TreeMap<>();
    private final Map<Integer, Statistics> readsBySecond = new TreeMap<>();
    private final Map<Integer, Statistics> readsBySite = new TreeMap<>();
    private final Map<Integer, GeneratorUsage> usageByFirstSite = new TreeMap<>();
    private final Map<String, Long> problemCounts = new TreeMap<>();
    private final Map<Integer, Long> longestStallMillisBySite = new TreeMap<>();

    private long unconfirmedPaymentCount;

    public Report(List<RunResult> results) {
        first = results.getFirst();
        for (RunResult result : results) {
            if (result.workload() != first.workload() || result.durationSeconds() != first.durationSeconds()) {
                throw new IllegalArgumentException(
                        "the results differ in workload or duration; name the files of one run");
            }
            result.statisticsBySite()
                    .forEach((site, types) -> types.forEach((type, statistics) -> add(site, type, statistics)));
            result.updatesBySecond()
                    .forEach((second, statistics) ->
                            getSecond(updatesBySecond, second).add(statistics));
            result.readsBySecond()
                    .forEach((second, statistics) ->
                            getSecond(readsBySecond, second).add(statistics));
            unconfirmedPaymentCount += result.acknowledged().chargedHoldIds.size()
                    - result.acknowledged().paidHoldIds.size();
            usageByFirstSite.putAll(result.usageByFirstSite());
            result.errorCounts().forEach((message, count) -> problemCounts.merge("error " + message, count, Long::sum));
            result.anomalyCounts()
                    .forEach((message, count) -> problemCounts.merge("ANOMALY " + message, count, Long::sum));
            longestStallMillisBySite.putAll(result.longestStallMillisBySite());
        }
    }

    public Statistics getUpdates() {
        return updates;
    }

    public void print(PrintStream output) {
        output.printf(
                "%nworkload %s, %d s measured; latencies in ms, from arrival to final answer%n",
                first.workload(), first.durationSeconds());
        output.printf(
                ROW_FORMAT,
                "",
                "requests/s",
                "commits/s",
                "refusals",
                "aborts",
                "failures",
                "overload",
                "p50",
                "p99",
                "p99.9",
                "max");
        printRow(output, "all updates", updates);
        printRow(output, "all reads", reads);
        byType.forEach((type, statistics) -> printRow(output, "  " + type.getLabel(), statistics));
        updatesBySite.forEach((site, statistics) -> printRow(output, "  site " + site + " updates", statistics));
        readsBySite.forEach((site, statistics) -> printRow(output, "  site " + site + " reads", statistics));
        usageByFirstSite.forEach((site, usage) -> output.printf("generator at site %d: %s%n", site, usage.format()));
        if (updates.getRequestCount() > 0) {
            boolean isWithinCapacity = hasFewFailures(reads)
                    && byType.entrySet().stream()
                            .allMatch(entry -> !entry.getKey().isUpdate() || isWithinCapacity(entry.getValue()));
            output.printf(
                    "within capacity: %s; unknown outcomes: %d; longest time without a commit, ms by site: %s%n",
                    isWithinCapacity ? "yes" : "no",
                    updates.getCount(Counter.UNKNOWN_OUTCOME),
                    longestStallMillisBySite.values());
        }
        if (first.workload() == Workload.OPENING) {
            output.printf(
                    "moves to the next train: %d; payments without an acknowledged confirmation: %d%n",
                    updates.getCount(Counter.NEXT_TRAIN), unconfirmedPaymentCount);
            output.printf(
                    "latencies omit the application's time: %d ms in hold_seats, %d ms in pay_hold%n",
                    OpeningRequests.SELECTION_TIME.toMillis(), OpeningRequests.PAYMENT_TIME.toMillis());
        }
        problemCounts.forEach((message, count) -> output.printf("%8d x %s%n", count, message));
    }

    /** Prints the requests of each second of arrival. */
    public void printTimeline(PrintStream output) {
        updatesBySecond.forEach((second, statistics) ->
                output.println(formatSecond(second, statistics, getSecond(readsBySecond, second))));
    }

    private static Statistics getSecond(Map<Integer, Statistics> timeline, int second) {
        return timeline.computeIfAbsent(second, _ -> Statistics.createCompact());
    }

    static String formatSecond(int second, Statistics statistics, Statistics reads) {
        return String.format(
                Locale.ROOT,
                "%s %4d s  commits %6d  refusals %5d  aborts %5d  failures %5d  p50 %6s ms  p99 %6s ms  reads %6d  p99 %6s ms"
                        + "  slowest update %6s ms  failed reads %5d",
                second < 0 ? "warm-up" : "measure",
                second,
                statistics.getCount(Counter.COMMIT),
                statistics.getCount(Counter.REFUSAL),
                statistics.getCount(Counter.ABORT),
                statistics.getCount(Counter.FAILURE),
                formatLatency(statistics, 50),
                formatLatency(statistics, 99),
                reads.getCount(Counter.COMMIT),
                formatLatency(reads, 99),
                formatLatency(statistics, 100),
                reads.getCount(Counter.FAILURE));
    }

    private void add(int site, RequestType type, Statistics statistics) {
        byType.computeIfAbsent(type, _ -> new Statistics()).add(statistics);
        if (type == RequestType.TRY_TRAIN) {
            return;
        }
        if (type.isUpdate()) {
            updates.add(statistics);
            updatesBySite.computeIfAbsent(site, _ -> new Statistics()).add(statistics);
        } else {
            reads.add(statistics);
            readsBySite.computeIfAbsent(site, _ -> new Statistics()).add(statistics);
        }
    }

    private static boolean isWithinCapacity(Statistics statistics) {
        return statistics.getLatencyMillis(99) <= CAPACITY_P99_MILLIS && hasFewFailures(statistics);
    }

    private static boolean hasFewFailures(Statistics statistics) {
        return statistics.getCount(Counter.FAILURE) <= statistics.getRequestCount() * CAPACITY_FAILURE_SHARE;
    }

    private void printRow(PrintStream output, String label, Statistics statistics) {
        if (statistics.getRequestCount() == 0) {
            return;
        }
        output.printf(
                ROW_FORMAT,
                label,
                statistics.getRequestCount() / first.durationSeconds(),
                statistics.getCount(Counter.COMMIT) / first.durationSeconds(),
                statistics.getCount(Counter.REFUSAL),
                statistics.getCount(Counter.ABORT),
                statistics.getCount(Counter.FAILURE),
                statistics.getCount(Counter.OVERLOAD),
                formatLatency(statistics, 50),
                formatLatency(statistics, 99),
                formatLatency(statistics, 99.9),
                formatLatency(statistics, 100));
    }

    /** Without an outcome there is no latency: the requests are still waiting, or none has arrived. */
    private static String formatLatency(Statistics statistics, double percentile) {
        if (statistics.getRequestCount() == 0) {
            return "nan";
        }
        double millis = statistics.getLatencyMillis(percentile);
        return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, millis < 10 ? "%.2f" : "%.1f", millis);
    }
}
