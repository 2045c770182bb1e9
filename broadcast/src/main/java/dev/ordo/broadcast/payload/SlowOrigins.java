package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.site.LocalSite;
import java.util.function.LongSupplier;

/** Tells one origin with slow links, for which a follower need not wait, from a congestion that copies would worsen. */
public final class SlowOrigins {
    /** After several origins were late at once, no link is assumed to have spare capacity for this many failure timeouts. */
    private static final int CONGESTION_MEMORY_TIMEOUTS = 25;

    private static final int SLOW_ORIGIN_MEMORY_TIMEOUTS = 5;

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
        if (site.getNanosSince(sampleNanos) < site.settings.getHeartbeatIntervalNanos()) {
            return;
        }
        sampleNanos = site.getNowNanos();
        long originSet = lateOrigins.getAsLong();
        // On equally slow links, only the sequencer's payloads are late, since the others wait as long for their
        // seqnos.
        if (Long.bitCount(originSet) > 1 || SiteSet.contains(originSet, sequencerId)) {
            congestionEndNanos = sampleNanos + CONGESTION_MEMORY_TIMEOUTS * site.failureTimeoutNanos;
        }
        equalSampleCount = originSet == lateOriginSet ? equalSampleCount + 1 : 1;
        lateOriginSet = originSet;
        if (Long.bitCount(originSet) == 1 && equalSampleCount >= MIN_SAMPLE_COUNT) {
            slowOriginId = Long.numberOfTrailingZeros(originSet);
            slowOriginEndNanos = sampleNanos + SLOW_ORIGIN_MEMORY_TIMEOUTS * site.failureTimeoutNanos;
        }
    }

    /** Returns 0 unless exactly one origin has lately been slow. */
    public int getOnlySlowOriginId() {
        boolean isCongested = site.getNowNanos() < congestionEndNanos || site.hasLinkQueues();
        return site.getNowNanos() < slowOriginEndNanos && !isCongested ? slowOriginId : 0;
    }
}
