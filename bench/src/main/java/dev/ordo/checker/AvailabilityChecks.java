package dev.ordo.checker;

import com.google.common.collect.Range;
import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.FaultWindow.Effect;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Checks that connected sites answer in time, and that cut-off sites refuse. */
final class AvailabilityChecks {
    private static final long RESPONSE_LIMIT_MICROS = 3_000_000;
    private static final long RECOVERY_LIMIT_MICROS = 60_000_000;

    private record ConnectionId(String client, int site, long connectMicros) {}

    private final History history;
    private final Set<Integer> sites;
    private final Connectivity connectivity;
    private final FaultFigures figures;
    private final Violations violations;

    AvailabilityChecks(
            History history, Set<Integer> sites, IntPredicate isReplica, FaultFigures figures, Violations violations) {
        this.history = history;
        this.sites = sites;
        this.connectivity = new Connectivity(history, sites, isReplica);
        this.figures = figures;
        this.violations = violations;
    }

    void run() {
        List<FaultWindow> partitions = history.faults().stream()
                .filter(fault -> fault.effect() == Effect.CUT_OFF)
                .toList();
        var lastUseMicrosByConnection = new HashMap<ConnectionId, Long>();
        for (Attempt attempt : history.attempts()) {
            long previousUseMicros = Objects.requireNonNullElse(
                    lastUseMicrosByConnection.put(
                            new ConnectionId(attempt.client, attempt.site, attempt.connectMicros), attempt.startMicros),
                    attempt.connectMicros);
            if (!SqlStates.isExpected(attempt)) {
                violations.add(Check.UNEXPECTED_ERROR, attempt);
            } else if (!hasFoundConnectionBroken(attempt, previousUseMicros)) {
                if (connectivity.isConnected(attempt.site, attempt.startMicros, attempt.endMicros)) {
                    checkConnectedAttempt(attempt);
                } else {
                    partitions.forEach(partition -> checkCutOffAttempt(attempt, partition));
                }
            }
        }
        history.attempts().stream()
                .map(attempt -> attempt.site)
                .distinct()
                .filter(sites::contains)
                .forEach(this::checkStalls);
        for (Connectivity.Recovery recovery : connectivity.getRecoveries()) {
            long durationMicros = recovery.endMicros() - recovery.startMicros();
            figures.recordRecovery(recovery.startMicros(), durationMicros);
            if (durationMicros > RECOVERY_LIMIT_MICROS) {
                violations.add(Check.RECOVERY, describePeriod(recovery.site(), recovery.startMicros(), durationMicros));
            }
        }
    }

    /**
     * A client learns only at its next attempt that an earlier fault has broken its idle connection. That fault must
     * have ended by then, and the site must not have recovered from it before the connection's previous use.
     */
    private boolean hasFoundConnectionBroken(Attempt attempt, long previousUseMicros) {
        return SqlStates.isBrokenConnection(attempt.sqlState)
                && attempt.longestWaitMicros <= RESPONSE_LIMIT_MICROS
                && attempt.connectMicros < attempt.startMicros
                && connectivity.getRecoveries().stream()
                        .anyMatch(recovery -> recovery.site() == attempt.site
                                && recovery.startMicros() <= attempt.startMicros
                                && recovery.endMicros() > previousUseMicros);
    }

    private void checkConnectedAttempt(Attempt attempt) {
        figures.recordAttempt(attempt);
        if (attempt.longestWaitMicros > RESPONSE_LIMIT_MICROS) {
            violations.add(Check.RESPONSE_TIME, attempt);
        }
        if (!SqlStates.isNormal(attempt)) {
            violations.add(Check.AVAILABILITY, attempt);
        }
    }

    private void checkCutOffAttempt(Attempt attempt, FaultWindow partition) {
        if (!partition.sites().contains(attempt.site)
                || attempt.startMicros < partition.startMicros()
                || attempt.endMicros > partition.endMicros()) {
            return;
        }
        boolean isCorrect;
        if (attempt.startMicros < partition.startMicros() + OrderChecks.LEASE_MICROS) {
            isCorrect = !attempt.isAcknowledgedUpdate() && !SqlStates.isConnectionFailure(attempt.sqlState);
        } else if (attempt.isEvicted) {
            isCorrect = attempt.operations.stream().allMatch(Operation::isAppend);
        } else if (attempt.readMode == ReadMode.STALE && !attempt.isUpdate) {
            isCorrect = attempt.outcome == Outcome.COMMITTED && attempt.isMarkedStale;
        } else {
            // A resolution may repeat an outcome that is already final.
            isCorrect = attempt.resolution != null
                    || (SqlStates.isRefusal(attempt.sqlState)
                            && attempt.operations.stream().allMatch(Operation::isAppend));
        }
        if (!isCorrect) {
            violations.add(
                    Check.CUT_OFF_SERVICE,
                    "cut off since %s: %s".formatted(HistoryClock.format(partition.startMicros()), attempt));
        }
    }

    private void checkStalls(int site) {
        TreeSet<Long> commitTimes = history.attempts().stream()
                .filter(attempt -> attempt.site == site && attempt.isAcknowledgedUpdate())
                .map(attempt -> attempt.endMicros)
                .collect(Collectors.toCollection(TreeSet::new));
        var starts = history.attempts().stream()
                .filter(attempt -> attempt.site == site)
                .mapToLong(attempt -> attempt.startMicros)
                .summaryStatistics();
        for (Range<Long> period :
                connectivity.getConnectedPeriods(site, Range.closed(starts.getMin(), starts.getMax()))) {
            long previousMicros = period.lowerEndpoint();
            for (long micros : commitTimes.subSet(period.lowerEndpoint(), period.upperEndpoint())) {
                checkStall(site, previousMicros, micros);
                previousMicros = micros;
            }
            checkStall(site, previousMicros, period.upperEndpoint());
        }
    }

    private void checkStall(int site, long startMicros, long endMicros) {
        figures.recordStall(endMicros, endMicros - startMicros);
        if (endMicros - startMicros > RESPONSE_LIMIT_MICROS) {
            violations.add(Check.STALL, describePeriod(site, startMicros, endMicros - startMicros));
        }
    }

    private static String describePeriod(int site, long startMicros, long durationMicros) {
        return "site=%d for %,d ms from %s".formatted(site, durationMicros / 1000, HistoryClock.format(startMicros));
    }
}
