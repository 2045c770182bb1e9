package dev.ordo.archive;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the first entry with a transaction or lease that began after a time. It passes over such an entry if the leases
 * that follow show its origin's clock to be ahead of so many that the others are no majority, so that a minority of clocks cannot
 * end a recovery early. A majority is one of all sites: most of the running ones can have wrong clocks.
 */
final class TimeSearch {
    private static final Instant TIMESTAMP_EPOCH = Instant.ofEpochSecond(DateTimes.EPOCH_UNIX_SECONDS);

    /** A lease can wait this long for its seqno, as in a view change. */
    private static final Duration MAX_LEASE_DELAY = Duration.ofSeconds(3);

    /** A site sends more leases than this only after that delay. */
    private static final int MAX_DELAYED_LEASE_COUNT = 20;

    /** With right clocks, a lease can be this much older than the entries that were stable when it got its seqno. */
    private static final Duration MAX_LINK_DELAY = Duration.ofMillis(150);

    /** By the time that one site has sent this many leases, every other running site has sent one. */
    static final int SAMPLED_LEASE_COUNT = 3;

    /** Two measurements of one clock's lead can differ by this much. */
    private static final Duration MAX_LEAD_ERROR = Duration.ofMillis(400);

    private final Instant targetTime;
    private final ClockLeads clockLeads = new ClockLeads();
    private int siteCount;

    /** In the order of their seqnos. */
    private final LinkedHashMap<Integer, Candidate> candidatesByOrigin = new LinkedHashMap<>();

    /** The first candidate of each origin that no majority of the clocks has refuted. */
    private final Map<Integer, Candidate> disputesByOrigin = new HashMap<>();

    /** An entry that began after the target by its origin's clock, and the leases from it on. */
    private final class Candidate {
        final long seqno;
        final Multiset<Integer> leaseSiteIds = HashMultiset.create();

        /** The least that the origin's clock has been ahead of each site's. */
        final Map<Integer, Duration> leadsBySite = new HashMap<>();

        /** For each site that has applied this entry: whether its clock has since been behind a time that it had applied. */
        final Map<Integer, Boolean> lagProofsBySite = new HashMap<>();

        /** The latest time of the origin's clock, at the seqno of each of its entries. */
        final NavigableMap<Long, Instant> originTimesBySeqno = new TreeMap<>();

        Instant originTime = Instant.MIN;
        int maxLeaseCount;

        Candidate(long seqno) {
            this.seqno = seqno;
        }

        /** An entry is stable after a round trip to a majority, which outlasts the link delay of the leases of that majority. */
        void addLease(int siteId, Instant time, long stableSeqno, long digestSeqno) {
            Map.Entry<Long, Instant> stable = originTimesBySeqno.floorEntry(stableSeqno);
            if (stable == null) {
                return;
            }
            maxLeaseCount = Math.max(maxLeaseCount, leaseSiteIds.add(siteId, 1) + 1);
            leadsBySite.merge(siteId, Duration.between(time, stable.getValue()), Comparators::min);
            Map.Entry<Long, Instant> applied = originTimesBySeqno.floorEntry(digestSeqno);
            if (applied != null) {
                boolean provesLag = applied.getValue().isAfter(time.plus(ClockLeads.LEASE_TIME_PRECISION));
                lagProofsBySite.merge(siteId, provesLag, Boolean::logicalOr);
            }
        }

        boolean isConfirmed() {
            return maxLeaseCount >= SAMPLED_LEASE_COUNT && !lacksMajority(MAX_LINK_DELAY);
        }

        boolean isRefuted() {
            return maxLeaseCount >= SAMPLED_LEASE_COUNT
                    && lacksMajority(maxLeaseCount > MAX_DELAYED_LEASE_COUNT ? MAX_LINK_DELAY : MAX_LEASE_DELAY);
        }

        boolean isTie() {
            return countDissentingSites(MAX_LINK_DELAY) > 0 && !isMajority(countSitesBehind(MAX_LINK_DELAY));
        }

        private boolean lacksMajority(Duration margin) {
            long dissentingCount = countDissentingSites(margin);
            return 2 * countSitesBehind(margin) > leadsBySite.size()
                    || (dissentingCount > 0 && !isMajority(leadsBySite.size() - dissentingCount));
        }

        /** Counts the sites that are behind, except those whose link delay explains it. */
        private long countDissentingSites(Duration margin) {
            return leadsBySite.entrySet().stream()
                    .filter(lead -> lead.getValue().compareTo(margin) > 0)
                    .filter(lead -> lagProofsBySite.getOrDefault(lead.getKey(), true))
                    .count();
        }

        private boolean isMajority(long count) {
            return 2 * count > Math.max(siteCount, leadsBySite.size());
        }

        private long countSitesBehind(Duration margin) {
            return leadsBySite.values().stream()
                    .filter(lead -> lead.compareTo(margin) > 0)
                    .count();
        }
    }

    TimeSearch(Instant targetTime) {
        this.targetTime = targetTime;
    }

    /** Sets the number of sites before the next entry, whether they run or not. Until then, only the running ones count. */
    void setSiteCount(int siteCount) {
        this.siteCount = siteCount;
    }

    /** Takes the next entry of the order. Returns the seqno that is searched for, or 0 if that needs further entries. */
    long addEntry(DecodedEntry entry) {
        if (entry.getEntry().body() instanceof Configuration configuration) {
            setSiteCount(configuration.sites().size());
        }
        for (Message message : entry.getMessages()) {
            Instant startTime = getStartTime(message);
            if (startTime.isAfter(targetTime)
                    && (candidatesByOrigin.containsKey(entry.getOriginId())
                            || isAfterTarget(message, entry.getOriginId()))) {
                Candidate own =
                        candidatesByOrigin.computeIfAbsent(entry.getOriginId(), _ -> new Candidate(entry.getSeqno()));
                own.originTime = Comparators.max(own.originTime, startTime);
                own.originTimesBySeqno.put(entry.getSeqno(), own.originTime);
            }
            if (message instanceof Message.Commit) {
                clockLeads.addCommit(entry.getOriginId(), startTime);
            } else if (message instanceof Message.Lease && ReplicaTable.isReplicaId(entry.getOriginId())) {
                clockLeads.addReplicaLease(entry.getOriginId(), startTime);
            } else if (message instanceof Message.Lease lease) {
                clockLeads.addSiteLease(entry.getSeqno(), entry.getOriginId(), startTime, lease.digestSeqno());
                disputesByOrigin.entrySet().removeIf(dispute -> isSettled(dispute.getKey(), dispute.getValue()));
                candidatesByOrigin
                        .values()
                        .forEach(candidate -> candidate.addLease(
                                entry.getOriginId(), startTime, entry.getEntry().stableSeqno(), lease.digestSeqno()));
            }
        }
        candidatesByOrigin.forEach((originId, candidate) -> {
            if (candidate.isRefuted() && candidate.isTie()) {
                disputesByOrigin.putIfAbsent(originId, candidate);
            }
        });
        candidatesByOrigin.values().removeIf(Candidate::isRefuted);
        Map.Entry<Integer, Candidate> first = candidatesByOrigin.firstEntry();
        return first != null && first.getValue().isConfirmed() ? first.getValue().seqno : 0;
    }

    /** Deducts the proven lead of the origin's clock. That can be less than the true one, so the other sites' leases replace its own. */
    private boolean isAfterTarget(Message message, int originId) {
        Duration lead = clockLeads.getLead(originId, siteCount);
        return message instanceof Message.Lease
                ? lead.isZero()
                : getStartTime(message).minus(lead).isAfter(targetTime);
    }

    /** Returns whether a majority has since proven the lead that fewer clocks had shown, as when a site has returned. */
    private boolean isSettled(int originId, Candidate dispute) {
        Duration lead = clockLeads.getLead(originId, siteCount);
        return lead.compareTo(MAX_LINK_DELAY) > 0
                && lead.plus(MAX_LEAD_ERROR).compareTo(Collections.max(dispute.leadsBySite.values())) >= 0;
    }

    /** Returns the first entry that was passed over although no majority of the clocks was behind its origin's, or 0. */
    long getDisputedSeqno() {
        return disputesByOrigin.values().stream()
                .mapToLong(dispute -> dispute.seqno)
                .min()
                .orElse(0);
    }

    private static Instant getStartTime(Message message) {
        return switch (message) {
            case Message.Commit commit -> TIMESTAMP_EPOCH.plus(commit.timestamp(), ChronoUnit.MICROS);
            case Message.Lease lease -> Instant.ofEpochMilli(lease.wallClockMillis());
            default -> Instant.MIN;
        };
    }
}
