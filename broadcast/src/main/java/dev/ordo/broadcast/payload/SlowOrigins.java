package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.site.LocalSite;
import java.util.function.LongSupplier;

/** Tells one origin with slow links, for which a follower need not wait, from a congestion that copies would worsen. */
public final class SlowOrigins {

    /** When all links become slow, the second origin is late within this many samples of the first. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private final LocalSite site;
    private long lateOriginSet;
    private long equalSampleCount;
    private int slowOriginId;
    private long slowOriginEndNanos;
    private long sampleNanos;
    private long congestionEndNanos;

    public SlowOrigins(LocalSite site) {
        this.site = site;
    }

    /** Reads the {@link SiteSet} of the late origins, at most once in each heartbeat interval. */
    public void sampleLateOrigins(LongSupplier lateOrigins, int sequencerId) {
        if (site.getNanosSince(sampleNanos) < site.timeouts.heartbeatIntervalNanos) {
            return;
        }
        sampleNanos = site.getNowNanos();
        long originSet = lateOrigins.getAsLong();
        // On equally slow links, only the sequencer's payloads are late, since the others wait as long for their
        // seqnos.
        if (Long.bitCount(originSet) > 1 || SiteSet.contains(originSet, sequencerId)) {
            congestionEndNanos = sampleNanos + site.timeouts.lateOriginsMemoryNanos;
        }
        equalSampleCount = originSet == lateOriginSet ? equalSampleCount + 1 : 1;
        lateOriginSet = originSet;
        if (Long.bitCount(originSet) == 1 && equalSampleCount >= MIN_SAMPLE_COUNT) {
            slowOriginId = Long.numberOfTrailingZeros(originSet);
            slowOriginEndNanos = sampleNanos + site.timeouts.slowOriginMemoryNanos;
        }
    }

    /** Keeps the only slow origin slow while its own stream trails the seqnos. Timely copies hide that from the samples. */
    public void recordBacklog(int originSiteId) {
        if (originSiteId == getOnlySlowOriginId()) {
            slowOriginEndNanos = site.getNowNanos() + site.timeouts.slowOriginMemoryNanos;
        }
    }

    /** Returns 0 unless exactly one origin has lately been slow. */
    public int getOnlySlowOriginId() {
        boolean lacksSpareCapacity = site.getNowNanos() < congestionEndNanos || site.congestion.hasLinkQueues();
        return site.getNowNanos() < slowOriginEndNanos && !lacksSpareCapacity ? slowOriginId : 0;
    }
}
