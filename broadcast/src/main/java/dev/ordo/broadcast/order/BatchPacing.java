package dev.ordo.broadcast.order;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.timing.ProtocolTimeouts;
import java.util.Arrays;
import java.util.List;

/**
 * Lengthens the intervals between batches and between seqno assignments under heavy load. Each interval costs every site
 * an fsync, packets and wake-ups, and on a busy machine the wait for the CPU exceeds what a short interval saves. All
 * sites see the same stream, so they choose about the same factor. Congested links lengthen the intervals further.
 *
 * <p>From a lower load on, sites use their <em>headroom</em>: the time by which a site's commits are faster than those of the farthest
 * site, which set the cluster's tail latency. Only the batches, syncs and acks that the farthest sites wait for keep the short interval.
 */
public final class BatchPacing {
    private static final int MAX_FACTOR = 4;

    /** The factor is the log's growth in multiples of this. */
    private static final long BYTES_PER_SECOND_PER_STEP = 4_000_000;

    /** An interval is lengthened to at most this fraction of the sequencer's commit latency, so never on a local network. */
    private static final int LATENCY_DIVISOR = 16;

    /** The growth of the log from which headroom is used. */
    private static final long HEADROOM_BYTES_PER_SECOND = 2_000_000;

    private static final long MIN_UNIT_NANOS = 1_000_000;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private long sampledNanos;
    private long sampledBytes;
    private int factor = 1;
    private int batchFactor = 1;
    private long meanBytesPerSecond;
    private long syncIntervalNanos;
    private long writtenNanos;

    /** By site id; 0 under a light load. */
    private final long[] headroomNanos = new long[Configuration.MAX_SITE_ID + 1];

    public BatchPacing(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
    }

    public int getFactor() {
        return (int) Math.max(
                factor,
                site.congestion.getCongestedIntervalNanos()
                        / Math.max(MIN_UNIT_NANOS, site.settings.coalescingNanos()));
    }

    /** Returns the factor for the interval between this site's own batches. */
    public int getBatchFactor() {
        return Math.max(batchFactor, getFactor());
    }

    /** Returns how much later siteId may get its acks. Its batches take the other half of its headroom. */
    long getAckHeadroomNanos(int siteId) {
        return headroomNanos[siteId] / 2;
    }

    /** Writes the appended entries if that is due. Returns the nanoseconds until it should be called again. */
    public long flushWrites() {
        if (!disk.hasUnwrittenEntries()) {
            return Long.MAX_VALUE;
        }
        long remainingNanos = syncIntervalNanos - site.getNanosSince(writtenNanos);
        if (remainingNanos > site.settings.coalescingNanos() / 2) {
            return remainingNanos + site.settings.coalescingNanos(); // The next seqnos usually come first.
        }
        writtenNanos = site.getNowNanos();
        disk.writeEntries();
        return Long.MAX_VALUE;
    }

    public void runTimers(int sequencerId) {
        long elapsedNanos = site.getNanosSince(sampledNanos);
        if (elapsedNanos < ProtocolTimeouts.PACING_SAMPLE_NANOS) {
            return;
        }
        long bytesPerSecond = (disk.getAppendedBytes() - sampledBytes) * 1000 / (elapsedNanos / 1_000_000);
        sampledNanos = site.getNowNanos();
        sampledBytes = disk.getAppendedBytes();
        PathDelays delays = new PathDelays(site, peers, peers.selectWithSelf(Peer::canAck), log.getVoterSet());
        long latencyNanos = 0;
        if (sequencerId != 0 && delays.hasQuorum()) {
            latencyNanos = delays.estimateStabilityNanos(sequencerId, sequencerId);
            if (delays.hasDirectLinks(sequencerId, site.id)) {
                site.congestion.recordPathLatency(delays.estimateCommitNanos(sequencerId, site.id), site.getNowNanos());
            }
        }
        long affordableFactor = latencyNanos / LATENCY_DIVISOR / Math.max(1, site.settings.coalescingNanos());
        factor = Math.clamp(Math.min(bytesPerSecond / BYTES_PER_SECOND_PER_STEP, affordableFactor), 1, MAX_FACTOR);

        // A burst of completions after a stall is no load.
        meanBytesPerSecond += (bytesPerSecond - meanBytesPerSecond) / 8;
        boolean usesHeadroom = affordableFactor > 1
                && !site.congestion.isCongested()
                && peers.select(peer -> peer.isConnected && peer.relaySiteId != 0) == SiteSet.EMPTY
                && site.settings.ordering() == Ordering.SEQUENCER
                && meanBytesPerSecond >= HEADROOM_BYTES_PER_SECOND;
        Arrays.fill(headroomNanos, 0);
        batchFactor = 1;
        syncIntervalNanos = 0;
        if (usesHeadroom) {
            assignHeadroom(delays, sequencerId, (int) Math.min(affordableFactor, MAX_FACTOR));
        }
    }

    private void assignHeadroom(PathDelays delays, int sequencerId, int maxFactor) {
        List<Integer> siteIds =
                SiteSet.toList(peers.selectWithSelf(peer -> peer.isServing() && peer.getRoundTripNanos() != 0));
        long worstNanos = 0;
        for (int siteId : siteIds) {
            worstNanos = Math.max(worstNanos, delays.estimateCommitNanos(sequencerId, siteId));
        }
        long minSlackNanos = Long.MAX_VALUE;
        for (int siteId : siteIds) {
            headroomNanos[siteId] = worstNanos - delays.estimateCommitNanos(sequencerId, siteId);
            long slackNanos = Math.abs(delays.estimateStabilityNanos(sequencerId, siteId)
                    - delays.estimateDelayNanos(sequencerId, site.id, siteId));
            minSlackNanos = Math.min(minSlackNanos, slackNanos + headroomNanos[siteId]);
        }
        long unitNanos = Math.max(1, site.settings.coalescingNanos());
        batchFactor = Math.clamp(headroomNanos[site.id] / 3 / unitNanos, 1, maxFactor);
        long syncFactor = Math.min(minSlackNanos / 4 / unitNanos, maxFactor);
        syncIntervalNanos = syncFactor >= 2L * factor ? syncFactor * unitNanos : 0;
    }
}
