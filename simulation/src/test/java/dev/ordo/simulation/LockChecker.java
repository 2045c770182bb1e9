package dev.ordo.simulation;

import static dev.ordo.simulation.HistoryChecker.check;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.sql.error.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks, by what clients have received, that no two of them hold one row. Each failure starts with the name of the violated property. */
final class LockChecker {
    /** A transaction that may lock rows. */
    static final class Holder {
        final int siteId;
        final long startNanos;

        /** From this time on, it may lose its locks for being idle. */
        long expiryNanos = Long.MAX_VALUE;

        /** Whether another client has received one of its rows before it ended. */
        private boolean isSuperseded;

        Holder(int siteId, long startNanos) {
            this.siteId = siteId;
            this.startNanos = startNanos;
        }

        @Override
        public String toString() {
            return "Holder[siteId=%d, startNanos=%d]".formatted(siteId, startNanos);
        }
    }

    int commitCount;
    int supersededCount;

    private final EventLoop loop;
    private final Map<Long, Holder> holdersById = new HashMap<>();
    private final Map<Long, Long> acknowledgedVersionsById = new HashMap<>();

    /** By site: the last time at which the order had excluded it, or had it rejoin. */
    private final Map<Integer, Long> absenceNanosBySite = new HashMap<>();

    private List<Integer> absentSiteIds = List.of();
    private long appliedSeqno;

    LockChecker(EventLoop loop) {
        this.loop = loop;
    }

    void recordApplied(Entry entry) {
        if (entry.seqno() <= appliedSeqno) {
            return;
        }
        appliedSeqno = entry.seqno();
        IntStream siteIds = IntStream.rangeClosed(1, SimulatedNetwork.MAX_SITE_COUNT);
        switch (entry.body()) {
            case View view ->
                absentSiteIds = siteIds.filter(id -> !view.memberSiteIds().contains(id))
                        .boxed()
                        .toList();
            case Rejoin rejoin -> recordAbsence(rejoin.siteId());
            case Configuration configuration ->
                siteIds.filter(id -> configuration.findSite(id).isEmpty()).forEach(this::recordAbsence);
            case Payload _ -> {}
        }
        absentSiteIds.forEach(this::recordAbsence);
    }

    private void recordAbsence(int siteId) {
        absenceNanosBySite.put(siteId, loop.getNowNanos());
    }

    void checkReceivedRow(Holder holder, long id, long version) {
        Holder previous = holdersById.put(id, holder);
        if (previous != null && !previous.equals(holder)) {
            check(mayHaveLostLocks(previous), "LockExclusion", previous + " and " + holder + ", id=" + id);
            previous.isSuperseded = true;
            supersededCount++;
        }
        check(version >= acknowledgedVersionsById.getOrDefault(id, 0L), "LockedRowIsCurrent", holder + ", id=" + id);
    }

    private boolean mayHaveLostLocks(Holder holder) {
        return loop.getNowNanos() >= holder.expiryNanos
                || absenceNanosBySite.getOrDefault(holder.siteId, Long.MIN_VALUE) >= holder.startNanos;
    }

    /** Notes that the client has sent COMMIT or ROLLBACK, or has lost its connection. */
    void recordEnd(Holder holder) {
        holdersById.values().removeIf(holder::equals);
    }

    void checkAcknowledged(Holder holder, Map<Long, Long> writtenVersionsById) {
        check(!holder.isSuperseded, "FormerHolderNeverCommits", holder);
        writtenVersionsById.forEach((id, version) -> acknowledgedVersionsById.merge(id, version, Math::max));
        commitCount += writtenVersionsById.size();
    }

    /** Checks the error of a transaction that has read only rows that it has locked. */
    void checkFailure(Holder holder, SqlException error) {
        check(!error.getMessage().contains("could not serialize"), "LockedRowIsUnchanged", holder + ", " + error);
        check(!error.getMessage().contains("lost its row locks") || mayHaveLostLocks(holder), "LocksLast", holder);
    }
}
