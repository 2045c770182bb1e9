package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;

/**
 * Keeps out of the pool the payloads that may have read entries which a forced reconfiguration has given up. Their seqnos name
 * other entries in the new generation, so certification would miss their conflicts. An origin with the same history resubmits.
 */
public final class LostHistoryFilter {
    private final ReplicatedLog log;
    private final PayloadPool pool;

    /** The generation in which the pool's payloads were accepted. */
    private long poolGeneration;

    public LostHistoryFilter(ReplicatedLog log, PayloadPool pool) {
        this.log = log;
        this.pool = pool;
    }

    /** Adds payload to the pool, unless sender is its origin and has not reported a state that the log's generation continues. */
    public void addPayload(Peer sender, Payload payload) {
        discardEarlierPayloads();
        if (poolGeneration == 0
                || sender.id != payload.originSiteId()
                || (LogPosition.getGeneration(sender.report.lastPosition().view()) >= poolGeneration
                        && sender.getStanding().participation() != Participation.STATE_TRANSFER)) {
            pool.add(payload, sender.id);
        }
    }

    /** Discards the peers' payloads if the log has entered another generation. Call it before any payload is ordered or stamped. */
    public void discardEarlierPayloads() {
        long generation = LogPosition.getGeneration(log.getLastView());
        if (generation != poolGeneration) {
            poolGeneration = generation;
            pool.discardPeerPayloads();
        }
    }
}
