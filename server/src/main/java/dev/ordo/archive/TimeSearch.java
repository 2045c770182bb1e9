package dev.ordo.archive;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.ReplicaTable;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the first entry with a transaction or lease that began after a time. It passes over such an entry if the leases
 * that follow show half of the clocks to be well before that time, so that one clock that is ahead cannot end a recovery early.
 */
final class TimeSearch {
    private static final Instant TIMESTAMP_EPOCH = Instant.ofEpochSecond(DateTimes.EPOCH_UNIX_SECONDS);

    /** A lease can wait this long for its seqno, as in a view change. */
    private static final Duration MAX_LEASE_DELAY = Duration.ofSeconds(3);

    /** By the time that one site has sent this many leases, every other running site has sent one. */
    private static final int SAMPLED_LEASE_COUNT = 3;

    private final Instant targetTime;

    /** The entry that began after targetTime by its origin's clock, or 0. The leases below are those from it on. */
    private long candidateSeqno;

    private final Multiset<Integer> leaseSiteIds = HashMultiset.create();
    private final Map<Integer, Instant> leaseTimesBySite = new HashMap<>();

    TimeSearch(Instant targetTime) {
        this.targetTime = targetTime;
    }

    /** Takes the next entry of the order. Returns the seqno that is searched for, or 0 if that needs further entries. */
    long addEntry(DecodedEntry entry) {
        for (Message message : entry.getMessages()) {
            Instant startTime = getStartTime(message);
            if (candidateSeqno == 0 && startTime.isAfter(targetTime)) {
                candidateSeqno = entry.getSeqno();
            }
            if (candidateSeqno != 0
                    && message instanceof Message.Lease
                    && !ReplicaTable.isReplicaId(entry.getOriginId())) {
                leaseSiteIds.add(entry.getOriginId());
                leaseTimesBySite.put(entry.getOriginId(), startTime);
            }
        }
        if (leaseSiteIds.count(entry.getOriginId()) < SAMPLED_LEASE_COUNT) {
            return 0;
        }
        long earlierSiteCount = leaseTimesBySite.values().stream()
                .filter(targetTime.minus(MAX_LEASE_DELAY)::isAfter)
                .count();
        if (2 * earlierSiteCount >= leaseTimesBySite.size()) {
            candidateSeqno = 0;
            leaseSiteIds.clear();
            leaseTimesBySite.clear();
        }
        return candidateSeqno;
    }

    private static Instant getStartTime(Message message) {
        return switch (message) {
            case Message.Commit commit -> TIMESTAMP_EPOCH.plus(commit.timestamp(), ChronoUnit.MICROS);
            case Message.Lease lease -> Instant.ofEpochMilli(lease.wallClockMillis());
            default -> Instant.MIN;
        };
    }
}
