package dev.ordo.archive;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Derives from the recent leases how far a clock is at least ahead of the majority's. A site has read its clock for a lease after it
 * had applied the lease's digest seqno, so a later time in an entry up to that seqno proves a lead. Right clocks never have one.
 */
final class ClockLeads {
    /** About 4 s of one site's leases. An earlier lease may precede the correction of a clock. */
    private static final int SAMPLED_LEASE_COUNT = 20;

    private static final int REMEMBERED_SEQNO_COUNT = 1024;

    /** A lease's time is rounded down to this. */
    static final Duration LEASE_TIME_PRECISION = Duration.ofMillis(1);

    /** A lease, and the latest time of each origin in the entries that its site had applied. */
    private record Sample(int siteId, Instant time, Map<Integer, Instant> appliedTimesByOrigin) {}

    private final Map<Integer, Instant> timesByOrigin = new HashMap<>();
    private final LinkedHashMap<Long, Map<Integer, Instant>> timesByLeaseSeqno = new LinkedHashMap<>();
    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Multiset<Integer> sampledSiteIds = HashMultiset.create();

    void addCommit(int originId, Instant startTime) {
        timesByOrigin.merge(originId, startTime, Comparators::max);
    }

    void addReplicaLease(int replicaId, Instant time) {
        timesByOrigin.put(replicaId, time);
    }

    void addSiteLease(long seqno, int siteId, Instant time, long digestSeqno) {
        timesByOrigin.put(siteId, time);
        timesByLeaseSeqno.put(seqno, Map.copyOf(timesByOrigin));
        if (timesByLeaseSeqno.size() > REMEMBERED_SEQNO_COUNT) {
            timesByLeaseSeqno.pollFirstEntry();
        }
        samples.add(new Sample(
                siteId, time.plus(LEASE_TIME_PRECISION), timesByLeaseSeqno.getOrDefault(digestSeqno, Map.of())));
        sampledSiteIds.add(siteId);
        while (sampledSiteIds.count(siteId) > SAMPLED_LEASE_COUNT) {
            sampledSiteIds.remove(samples.removeFirst().siteId());
        }
    }

    /** Returns the lead of originId's clock that more than half of siteCount sites, and of the running ones, have proven, or zero. */
    Duration getLead(int originId, int siteCount) {
        Map<Integer, Duration> leadsBySite = new HashMap<>();
        for (Sample sample : samples) {
            Instant originTime = sample.appliedTimesByOrigin().get(originId);
            Duration lead = originTime == null || sample.siteId() == originId || originTime.isBefore(sample.time())
                    ? Duration.ZERO
                    : Duration.between(sample.time(), originTime);
            leadsBySite.merge(sample.siteId(), lead, Comparators::max);
        }
        return leadsBySite.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(Math.max(siteCount, leadsBySite.size()) / 2)
                .findFirst()
                .orElse(Duration.ZERO);
    }
}
