package dev.ordo.broadcast.order;

import dev.ordo.broadcast.link.PathDelays;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.timing.ProtocolTimeouts;

/**
 * Lengthens the intervals between batches and between seqno assignments under heavy load. Each interval costs every site
 * an fsync, packets and wake-ups, and on a busy machine the wait for the CPU exceeds what a short interval saves. All
 * sites see the same stream, so they choose about the same factor. Congested links lengthen the intervals further.
 */
public final class BatchPacing {
    private static final int MAX_FACTOR = 4;

    /** The factor is the log's growth in multiples of this. */
    private static final long BYTES_PER_SECOND_PER_STEP = 4_000_000;

    /** An interval is lengthened to at most this fraction of the sequencer's commit latency, so never on a local network. */
    private static final int LATENCY_DIVISOR = 16;

    private static final long MIN_UNIT_NANOS = 1_000_000;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private long sampledNanos;
    private long sampledBytes;
    private int factor = 1;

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

    public void runTimers(int sequencerId) {
        long elapsedNanos = site.getNanosSince(sampledNanos);
        if (elapsedNanos < ProtocolTimeouts.PACING_SAMPLE_NANOS) {
            return;
        }
        long bytesPerSecond = (disk.getAppendedBytes() - sampledBytes) * 1000 / (elapsedNanos / 1_000_000);
        sampledNanos = site.getNowNanos();
        sampledBytes = disk.getAppendedBytes();
        PathDelays delays = new PathDelays(site, peers, peers.selectWithSelf(Peer::canAck), log.getVoterSet());
        long latencyNanos =
                sequencerId != 0 && delays.hasQuorum() ? delays.estimateStabilityNanos(sequencerId, sequencerId) : 0;
        long affordableFactor = latencyNanos / LATENCY_DIVISOR / Math.max(1, site.settings.coalescingNanos());
        factor = Math.clamp(Math.min(bytesPerSecond / BYTES_PER_SECOND_PER_STEP, affordableFactor), 1, MAX_FACTOR);
    }
}
