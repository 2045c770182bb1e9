package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;

/**
 * Tells the other sites how far this one has applied the order and how far it is behind, and keeps what they tell. A
 * message is a version byte, the applied seqno and the delay. Runs on the scheduler unless a method says otherwise.
 */
public final class PeerProgress {
    private static final int FORMAT_VERSION = 2;
    private static final int MESSAGE_BYTES = 1 + 2 * Long.BYTES;
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A site's delay is ignored when its last report is older than this. */
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int siteId;
    private final BooleanSupplier isLeaseCurrent;
    private final Store store;
    private final Cluster cluster;
    private final AtomicLongArray appliedSeqnoBySite = new AtomicLongArray(ReplicaTable.MAX_REPLICA_ID + 1);
    private final long[] delayNanosBySite = new long[ReplicaTable.MAX_REPLICA_ID + 1];
    private final long[] reportNanosBySite = new long[ReplicaTable.MAX_REPLICA_ID + 1];
    /** By site: the seqno in its last report, which is lower than its highest after a restart. */
    private final long[] reportedSeqnoBySite = new long[ReplicaTable.MAX_REPLICA_ID + 1];

    /** By site: when that seqno last changed. */
    private final long[] advanceNanosBySite = new long[ReplicaTable.MAX_REPLICA_ID + 1];

    /** This site's applied seqno at each of its last reports, oldest first. */
    private final ArrayDeque<Long> reportedSeqnos = new ArrayDeque<>();

    /** A report must not pass this seqno, because it also tells that this site knows the attachments up to it. */
    private long handledSeqno;

    private long nextReportNanos;
    private boolean hasCaughtUp;

    public PeerProgress(int siteId, Store store, Cluster cluster, Scheduler scheduler, BooleanSupplier isLeaseCurrent) {
        this.isLeaseCurrent = isLeaseCurrent;
        this.siteId = siteId;
        this.store = store;
        this.cluster = cluster;
        this.handledSeqno = store.getPublishedSeqno();
        this.nextReportNanos = scheduler.getNanoTime();
        Arrays.fill(reportNanosBySite, nextReportNanos - MAX_REPORT_AGE_NANOS);
        Arrays.fill(advanceNanosBySite, nextReportNanos - MAX_REPORT_AGE_NANOS);
    }

    /** Returns the highest seqno that the site has reported as applied, or 0. Thread-safe. */
    public long getAppliedSeqno(int peerSiteId) {
        return peerSiteId == siteId ? store.getPublishedSeqno() : appliedSeqnoBySite.get(peerSiteId);
    }

    /** Notes that the messages of the published entries up to seqno have been handled. */
    public void setHandledSeqno(long seqno) {
        handledSeqno = seqno;
    }

    void recordAppliedSeqno(int peerSiteId, long seqno) {
        appliedSeqnoBySite.accumulateAndGet(peerSiteId, seqno, Math::max);
    }

    /** Forgets what earlier runs with this id have reported. They may have applied another history. */
    void resetAppliedSeqno(int peerSiteId, long seqno) {
        appliedSeqnoBySite.set(peerSiteId, seqno);
    }

    /** Sets the delay that this site reports. Before its first lease, its queue stems from its downtime and not from the load. */
    public void setLocalDelay(long delayNanos, long nowNanos) {
        hasCaughtUp |= isLeaseCurrent.getAsBoolean();
        delayNanosBySite[siteId] = hasCaughtUp ? delayNanos : 0;
        reportNanosBySite[siteId] = nowNanos;
    }

    /**
     * Returns the delay that a majority of the voters has reached; a silent site has none. The order advances only with a
     * majority, so the sites that return from a partition with a backlog never form one.
     */
    public long getMajorityDelayNanos(long nowNanos) {
        long[] delaysNanos = cluster.getSites().stream()
                .filter(site -> !site.isStandby())
                .mapToLong(site -> nowNanos - reportNanosBySite[site.id()] < MAX_REPORT_AGE_NANOS
                        ? delayNanosBySite[site.id()]
                        : 0)
                .sorted()
                .toArray();
        return delaysNanos.length == 0 ? 0 : delaysNanos[(delaysNanos.length - 1) / 2];
    }

    /** Returns whether a peer is making progress, but is behind this site by {@link #MAX_REPORT_AGE_NANOS}. */
    public boolean isPeerLagging(long nowNanos) {
        long oldSeqno = reportedSeqnos.isEmpty() ? 0 : reportedSeqnos.element();
        return cluster.getSites().stream()
                .filter(site -> site.id() != siteId && nowNanos - advanceNanosBySite[site.id()] < MAX_REPORT_AGE_NANOS)
                .anyMatch(site -> reportedSeqnoBySite[site.id()] < oldSeqno);
    }

    void sendReport(int peerSiteId) {
        ByteWriter message = new ByteWriter(MESSAGE_BYTES).writeByte(FORMAT_VERSION);
        message.writeLong(handledSeqno).writeLong(delayNanosBySite[siteId]);
        cluster.sendToPeer(peerSiteId, message.toByteArray());
    }

    /** Ignores a message of another format: commits then wait for the sender's lease instead. */
    public void handleReport(int peerSiteId, byte[] message, long nowNanos) {
        if (message.length == MESSAGE_BYTES && message[0] == FORMAT_VERSION) {
            ByteReader in = new ByteReader(message, 1, MESSAGE_BYTES - 1);
            long seqno = in.readLong();
            if (seqno != reportedSeqnoBySite[peerSiteId]) {
                reportedSeqnoBySite[peerSiteId] = seqno;
                advanceNanosBySite[peerSiteId] = nowNanos;
            }
            recordAppliedSeqno(peerSiteId, seqno);
            delayNanosBySite[peerSiteId] = in.readLong();
            reportNanosBySite[peerSiteId] = nowNanos;
        }
    }

    public void tick(long nowNanos) {
        // A replica sends no periodic reports: its delay must not slow the sites.
        if (nowNanos - nextReportNanos >= 0 && !ReplicaTable.isReplicaId(siteId)) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            reportedSeqnos.add(store.getPublishedSeqno());
            if (reportedSeqnos.size() > MAX_REPORT_AGE_NANOS / REPORT_INTERVAL_NANOS) {
                reportedSeqnos.remove();
            }
            for (Cluster.Site peer : cluster.getSites()) {
                if (peer.id() != siteId) {
                    sendReport(peer.id());
                }
            }
        }
    }
}
