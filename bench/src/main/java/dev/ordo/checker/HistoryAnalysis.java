package dev.ordo.checker;

import com.google.common.collect.Sets;
import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.HistoryDirectory.SiteLists;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Runs all checks on a history, in O(n log n) time. */
public final class HistoryAnalysis {
    private final List<Attempt> attempts;
    private final Violations violations = new Violations();
    private final FaultFigures figures;
    private final Map<String, Long> answerCounts = new TreeMap<>();

    HistoryAnalysis(
            List<Attempt> attempts,
            List<FaultWindow> faults,
            List<SiteLists> sites,
            Duration clockSkew,
            IntPredicate isReplica) {
        this.attempts = attempts.stream()
                .sorted(Comparator.comparingLong(attempt -> attempt.startMicros))
                .toList();
        var history = new History(this.attempts, faults, sites.getFirst().lists());
        sites.forEach(site -> compareLists(site.site(), site.lists(), history.finalLists()));
        var versions = new VersionOrder(history, violations);
        new OrderChecks(history, versions, clockSkew.toNanos() / 1000, violations).run();
        RequestChecks.run(this.attempts, versions, violations);
        answerCounts.put(
                "commit, interactive, after a change of its escrow counter",
                new CounterChecks(history, violations).run(sites));
        answerCounts.put(
                "holder of a row lock",
                LockChecks.run(this.attempts, versions, clockSkew.toNanos() / 1000, violations));
        figures = new FaultFigures(faults);
        new AvailabilityChecks(
                        history,
                        sites.stream().map(SiteLists::site).collect(Collectors.toCollection(TreeSet::new)),
                        isReplica,
                        figures,
                        violations)
                .run();
        for (int index = 0; index < this.attempts.size(); index++) {
            answerCounts.merge(describeAnswer(this.attempts.get(index), versions.isApplied(index)), 1L, Long::sum);
        }
    }

    /** Analyzes the files of {@code directory}. {@code clockSkew} bounds the difference between the recorders' clocks. The ids that satisfy {@code isReplica} do not count toward a majority. */
    public static HistoryAnalysis analyze(HistoryDirectory directory, Duration clockSkew, IntPredicate isReplica)
            throws IOException {
        return new HistoryAnalysis(
                directory.readAttempts(), directory.readFaults(), directory.readFinalLists(), clockSkew, isReplica);
    }

    public Set<Check> getFailedChecks() {
        return violations.getFailedChecks();
    }

    public void print(PrintStream output) {
        figures.print(output);
        answerCounts.forEach((answer, count) -> output.printf("%,11d  %s%n", count, answer));
        violations.print(output);
        output.printf(
                "history checks %s: %,d attempts%n",
                getFailedChecks().isEmpty() ? "passed" : "FAILED", attempts.size());
    }

    private void compareLists(int site, Map<Long, long[]> lists, Map<Long, long[]> firstSiteLists) {
        for (long key : Sets.union(lists.keySet(), firstSiteLists.keySet())) {
            if (!Arrays.equals(lists.get(key), firstSiteLists.get(key))) {
                violations.add(
                        Check.DIVERGED_SITE, "site=%d differs from the first site at key=%d".formatted(site, key));
            }
        }
    }

    private static String describeAnswer(Attempt attempt, boolean isApplied) {
        if (attempt.outcome == Outcome.UNKNOWN) {
            return "unknown outcome, in fact " + (isApplied ? "committed" : "aborted");
        } else if (attempt.sqlState != null) {
            return "error " + attempt.sqlState;
        } else if (attempt.resolution != null) {
            return "resolved as " + attempt.resolution;
        } else if (attempt.isUpdate) {
            return "commit, " + attempt.style.name().toLowerCase(Locale.ROOT);
        }
        return "read, " + attempt.readMode.name().toLowerCase(Locale.ROOT)
                + (attempt.isMarkedStale ? ", marked" : "")
                + (attempt.predecessorId != 0 ? ", with min_seqno" : "");
    }
}
