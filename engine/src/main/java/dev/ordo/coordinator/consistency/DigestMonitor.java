package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Cluster;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import java.util.LinkedHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this site's state digest with the others'. Every site remembers its digest at the entries that hold a lease
 * message, and each lease message carries its origin's latest. Runs on the scheduler.
 */
public final class DigestMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DigestMonitor.class);
    private static final int REMEMBERED_DIGEST_COUNT = 1024;

    private final int siteId;
    private final Cluster cluster;
    private final LinkedHashMap<Long, Long> digestsBySeqno = new LinkedHashMap<>();
    private long latestSeqno;
    private long latestDigest;

    /** A bit for each site whose last comparable digest differed from this site's. */
    private long differingSites;

    public DigestMonitor(int siteId, Cluster cluster) {
        this.siteId = siteId;
        this.cluster = cluster;
    }

    long getLatestSeqno() {
        return latestSeqno;
    }

    long getLatestDigest() {
        return latestDigest;
    }

    /** Returns whether this site is known to have had the digest of lease. */
    public boolean hasSameDigest(Message.Lease lease) {
        return Long.valueOf(lease.digest()).equals(digestsBySeqno.get(lease.digestSeqno()));
    }

    /** Handles a lease message of a published entry. Returns whether this site now differs from a majority. */
    public boolean checkLease(DecodedEntry entry, Message.Lease lease) {
        latestSeqno = entry.getSeqno();
        latestDigest = entry.getStateDigest();
        digestsBySeqno.put(latestSeqno, latestDigest);
        if (digestsBySeqno.size() > REMEMBERED_DIGEST_COUNT) {
            digestsBySeqno.pollFirstEntry();
        }
        Long ownDigest = digestsBySeqno.get(lease.digestSeqno());
        int originSiteId = entry.getOriginSiteId();
        if (ownDigest == null || originSiteId == siteId) {
            return false;
        }
        long originBit = 1L << originSiteId;
        if (ownDigest == lease.digest()) {
            differingSites &= ~originBit;
            return false;
        }
        if ((differingSites & originBit) == 0) {
            LOGGER.error(
                    "state digests differ: seqno={}, siteId={}, otherSiteId={}",
                    lease.digestSeqno(),
                    siteId,
                    originSiteId);
        }
        differingSites |= originBit;
        return cluster.isTrueForMajority(voterId -> (differingSites & (1L << voterId)) != 0);
    }
}
