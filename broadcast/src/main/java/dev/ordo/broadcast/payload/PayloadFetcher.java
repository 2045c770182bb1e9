package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.PayloadRequest;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;

/** Asks the nearest site that should have them for payloads that have not arrived. */
public final class PayloadFetcher {
    public static final int MAX_REQUESTED_PAYLOADS = 256;

    private final LocalSite site;
    private final Peers peers;
    private long lastRoundTripNanos;

    public PayloadFetcher(LocalSite site, Peers peers) {
        this.site = site;
        this.peers = peers;
    }

    /** Returns how long a payload may be late before it is requested. A copy of a queued one would lengthen the queues. */
    public long getTimeoutNanos() {
        return site.timeouts.latePayloadNanos
                + (site.congestion.awaitsRetransmissions()
                        ? site.timeouts.retransmittedPayloadNanos
                        : Math.min(site.timeouts.failureNanos, site.congestion.getQueueAllowanceNanos()));
    }

    /** Asks holderId, which has the payloads, unless a nearer peer hears their origins. Returns whom it asked. */
    public Peer requestPayloads(List<MissingPayload> payloads, int holderId) {
        return requestPayloads(payloads, holderId, 0);
    }

    /** The same, but prefers any peer to slowSiteId, which may be 0. */
    public Peer requestPayloads(List<MissingPayload> payloads, int holderId, int slowSiteId) {
        long originSet = SiteSet.EMPTY;
        for (MissingPayload missing : payloads) {
            originSet |= SiteSet.of(missing.id().originSiteId());
        }
        Peer nearest = peers.get(holderId);
        if (nearest.relaySiteId != 0) {
            nearest = peers.get(nearest.relaySiteId); // It passes on what it cannot answer.
        }
        for (Peer peer : site.settings.relayPayloads() ? List.<Peer>of() : peers.getAll()) {
            boolean hearsOrigins = (originSet & ~(peer.report.heardSites() | SiteSet.of(peer.id))) == SiteSet.EMPTY;
            if (peer.canAck()
                    && hearsOrigins
                    && peer.id != slowSiteId
                    && peer.hasTimelyHeartbeats()
                    && peer.link.getQueueDelayNanos() == 0
                    && (nearest.id == slowSiteId
                            || !nearest.hasTimelyHeartbeats()
                            || peer.estimateRoundTripNanos() < nearest.estimateRoundTripNanos())) {
                nearest = peer;
            }
        }
        sendRequest(payloads, nearest.id);
        return nearest;
    }

    /** Returns {@link Peer#getRoundTripNanos} of the site that was asked last, or 0. */
    public long getLastRoundTripNanos() {
        return lastRoundTripNanos;
    }

    public void sendRequest(List<MissingPayload> payloads, int siteId) {
        lastRoundTripNanos = peers.get(siteId).getRoundTripNanos();
        site.requestedPayloadCount += payloads.size();
        peers.send(peers.get(siteId), Channel.CONTROL, new PayloadRequest(site.id, payloads));
    }
}
