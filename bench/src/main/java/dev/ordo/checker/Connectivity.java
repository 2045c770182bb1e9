package dev.ordo.checker;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.ordo.checker.FaultWindow.Effect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * When each site counts as connected. A site is not connected from a fault's start until it acknowledges an update
 * that began after the fault's end. No site is connected while a majority is not.
 */
final class Connectivity {
    /** The time from the end of a site's fault to its next commit, its next fault, or the history's end. */
    record Recovery(int site, long startMicros, long endMicros) {}

    private final NavigableMap<Integer, RangeSet<Long>> outagesBySite = new TreeMap<>();
    /** For each site, the end of each acknowledged update by its start. */
    private final Map<Integer, NavigableMap<Long, Long>> commitsBySite = new HashMap<>();

    private final List<Recovery> recoveries = new ArrayList<>();
    private final Range<Long> period;

    Connectivity(History history, Set<Integer> sites, IntPredicate isReplica) {
        period = Range.closed(
                history.attempts().stream()
                        .mapToLong(attempt -> attempt.startMicros)
                        .min()
                        .orElseThrow(),
                history.attempts().stream()
                        .mapToLong(attempt -> attempt.startMicros)
                        .max()
                        .orElseThrow());
        for (Attempt attempt : history.attempts()) {
            if (attempt.isAcknowledgedUpdate()) {
                getCommits(attempt.site).put(attempt.startMicros, attempt.endMicros);
            }
        }
        for (int site : sites) {
            addOutages(site, collectWindows(history, Effect.UNAVAILABLE, site));
        }
        RangeSet<Long> majorityOutages = findMajorityOutages(history, isReplica);
        sites.forEach(site -> addOutages(site, majorityOutages));
    }

    boolean isConnected(int site, long startMicros, long endMicros) {
        return !getOutages(site).intersects(Range.closed(startMicros, endMicros));
    }

    Set<Range<Long>> getConnectedPeriods(int site, Range<Long> within) {
        return getOutages(site).complement().subRangeSet(within).asRanges();
    }

    List<Recovery> getRecoveries() {
        return recoveries;
    }

    private static RangeSet<Long> collectWindows(History history, Effect effect, int site) {
        RangeSet<Long> windows = TreeRangeSet.create();
        history.faults().stream()
                .filter(fault -> fault.effect() == effect && fault.sites().contains(site))
                .forEach(fault -> windows.add(Range.closedOpen(fault.startMicros(), fault.endMicros())));
        return windows;
    }

    private void addOutages(int site, RangeSet<Long> faults) {
        RangeSet<Long> outages = getOutages(site);
        for (Range<Long> fault : faults.asRanges()) {
            long faultEnd = fault.upperEndpoint();
            var commit = getCommits(site).ceilingEntry(faultEnd);
            long recoveryEnd = commit != null ? commit.getValue() : Math.max(faultEnd, period.upperEndpoint());
            outages.add(Range.closedOpen(fault.lowerEndpoint(), commit != null ? recoveryEnd : Long.MAX_VALUE));
            RangeSet<Long> laterFaults = faults.subRangeSet(Range.closedOpen(faultEnd, recoveryEnd));
            recoveries.add(new Recovery(
                    site,
                    faultEnd,
                    laterFaults.isEmpty() ? recoveryEnd : laterFaults.span().lowerEndpoint()));
        }
    }

    private RangeSet<Long> findMajorityOutages(History history, IntPredicate isReplica) {
        var outageCountChanges = new TreeMap<Long, Integer>();
        var outagesByVoter = Maps.filterKeys(outagesBySite, site -> !isReplica.test(site));
        for (var voter : outagesByVoter.entrySet()) {
            RangeSet<Long> outages = TreeRangeSet.create(voter.getValue());
            outages.removeAll(collectWindows(history, Effect.REPLACED, voter.getKey()));
            for (Range<Long> outage : outages.asRanges()) {
                outageCountChanges.merge(outage.lowerEndpoint(), 1, Integer::sum);
                outageCountChanges.merge(outage.upperEndpoint(), -1, Integer::sum);
            }
        }
        RangeSet<Long> majorityOutages = TreeRangeSet.create();
        int outageCount = 0;
        for (var change : outageCountChanges.entrySet()) {
            outageCount += change.getValue();
            if (2 * outageCount >= outagesByVoter.size()) {
                long endMicros = Objects.requireNonNull(outageCountChanges.higherKey(change.getKey()));
                majorityOutages.add(Range.closedOpen(
                        change.getKey(), Math.max(change.getKey(), Math.min(endMicros, period.upperEndpoint()))));
            }
        }
        return majorityOutages;
    }

    private RangeSet<Long> getOutages(int site) {
        return outagesBySite.computeIfAbsent(site, _ -> TreeRangeSet.create());
    }

    private NavigableMap<Long, Long> getCommits(int site) {
        return commitsBySite.computeIfAbsent(site, _ -> new TreeMap<>());
    }
}
