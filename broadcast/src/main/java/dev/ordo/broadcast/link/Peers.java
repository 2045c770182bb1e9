package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.LinkReport;
import dev.ordo.broadcast.message.Message.Relayed;
import dev.ordo.broadcast.message.MessageCodec;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.timing.LinkEstimator;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The other sites, and the routes to them. When a direct link fails in either direction, frames take one intermediate
 * site, or several if no single one has both links.
 */
public final class Peers {

    private final LocalSite site;
    private final Network network;

    private final @Nullable Peer[] peersById = new Peer[Configuration.MAX_SITE_ID + 1];
    private final List<Peer> peers = new ArrayList<>();
    private final WireWriter scratchWriter = new WireWriter(4096);
    private long configuredSites;

    public Peers(LocalSite site, Network network) {
        this.site = site;
        this.network = network;
    }

    public Peer get(int siteId) {
        Peer peer = peersById[siteId];
        if (peer == null) {
            peer = new Peer(siteId, site);
            peersById[siteId] = peer;
            peers.add(peer);
            peers.sort(Comparator.comparingInt(known -> known.id));
        }
        return peer;
    }

    /** Returns every site that was ever configured or heard, by id. */
    public List<Peer> getAll() {
        return peers;
    }

    /** Returns the {@link SiteSet} of the peers that satisfy the condition. */
    public long select(Predicate<Peer> condition) {
        long siteSet = SiteSet.EMPTY;
        for (Peer peer : peers) {
            siteSet |= condition.test(peer) ? SiteSet.of(peer.id) : SiteSet.EMPTY;
        }
        return siteSet;
    }

    /** Returns the {@link SiteSet} of this site and the peers that satisfy the condition. */
    public long selectWithSelf(Predicate<Peer> condition) {
        return select(condition) | SiteSet.of(site.id);
    }

    /** Returns whether a live peer reports a sequencer with a majority. Frames need not reach that peer. */
    public boolean hearsWorkingMajority() {
        return select(peer -> peer.isAlive() && peer.getStanding().seesProgress()) != SiteSet.EMPTY;
    }

    /** Returns whether a silent link without a queue has just failed over to a relay. Delays then stem from lost frames, and not from the load. */
    public boolean isRerouting() {
        return !site.congestion.hasLinkQueues()
                && select(peer -> peer.relaySiteId != 0
                                && peer.isAlive()
                                && site.getNanosSince(peer.heardDirectlyNanos) >= site.timeouts.linkSilenceNanos
                                && site.getNanosSince(peer.linkFailureNanos) < site.timeouts.reroutingNanos)
                        != SiteSet.EMPTY;
    }

    /** Returns the direct links to the sites of siteSet, without those that have failed. */
    public List<LinkEstimator> listLiveLinks(long siteSet) {
        return peers.stream()
                .filter(peer -> SiteSet.contains(siteSet, peer.id)
                        && site.getNanosSince(peer.heardDirectlyNanos) < site.timeouts.measuredLinkSilenceNanos)
                .map(peer -> peer.link)
                .toList();
    }

    /** Returns the links of the sites that neighbor does not hear, so that it learns a long route at once. */
    public List<LinkReport> listDistantLinks(Peer neighbor) {
        List<LinkReport> reports = new ArrayList<>();
        for (Peer peer : peers) {
            if (neighbor.isLinkUp && peer.id != neighbor.id && !neighbor.report.hears(peer.id) && knowsLinks(peer)) {
                reports.add(new LinkReport(peer.id, peer.linkedSites, site.getNanosSince(peer.linkedSitesNanos)));
            }
        }
        return reports;
    }

    /** Each hop adds at least its delay to the age of reports, so that none can circulate. */
    public void recordDistantLinks(Peer neighbor, List<LinkReport> reports) {
        for (LinkReport report : reports) {
            if (report.siteId() != site.id && SiteSet.contains(configuredSites, report.siteId())) {
                get(report.siteId())
                        .recordLinks(
                                report.heardSites(),
                                report.ageNanos()
                                        + neighbor.estimateRoundTripNanos()
                                        + neighbor.link.getQueueDelayNanos());
            }
        }
    }

    /** Returns whether another site has heard the peer after this one last did. */
    private boolean hasForwardedReport(Peer peer) {
        return knowsLinks(peer) && peer.linkedSitesNanos > peer.reportNanos;
    }

    private boolean knowsLinks(Peer peer) {
        return site.getNanosSince(peer.linkedSitesNanos) < site.timeouts.linkReportNanos;
    }

    /** Returns what the longest route adds to a round trip, beyond one relay. */
    public long getRouteAllowanceNanos() {
        int relayCount = 0;
        for (Peer peer : peers) {
            relayCount = Math.max(relayCount, peer.isConnected ? peer.furtherRelayIds.size() : 0);
        }
        return relayCount * site.timeouts.maxRoundTripNanos;
    }

    public long getHeardSites() {
        return select(peer -> site.getNanosSince(peer.heardDirectlyNanos) < getLinkTimeoutNanos());
    }

    /** Returns the highest stable seqno that a connected peer reports, or 0. */
    public long getHighestStableSeqno() {
        long seqno = 0;
        for (Peer peer : peers) {
            seqno = Math.max(
                    seqno, peer.isConnected ? peer.report.stablePosition().seqno() : 0);
        }
        return seqno;
    }

    /** Returns the round trips by site id, as in {@link dev.ordo.broadcast.message.SiteReport#roundTripMicros}. */
    public long[] getRoundTripMicros() {
        long[] roundTripMicros = new long[peers.isEmpty() ? 0 : peers.getLast().id + 1];
        for (Peer peer : peers) {
            roundTripMicros[peer.id] = peer.isResponsive() ? peer.getRoundTripNanos() / 1000 : 0;
        }
        return roundTripMicros;
    }

    public void updateConfiguration(Configuration configuration) {
        for (Configuration.Site member : configuration.sites()) {
            if (member.id() != site.id) {
                get(member.id());
            }
        }
        configuredSites = configuration.getSiteSet();
        network.updateConfiguration(configuration);
    }

    /** Returns whether a route has changed. */
    public boolean updateRoutes() {
        for (Peer peer : peers) {
            // The first relayed reports after a failure may still confirm the link.
            boolean isLinkUp = isDirectRouteConfirmed(peer)
                    && site.getNanosSince(peer.linkFailureNanos) >= site.timeouts.linkSilenceNanos;
            if (peer.isLinkUp && !isLinkUp) {
                long flappingNanos = site.timeouts.flappingNanos;
                if (site.getNanosSince(peer.linkFailureNanos) < flappingNanos) {
                    peer.avoidLinkUntilNanos = site.getNowNanos() + flappingNanos;
                }
                peer.linkFailureNanos = site.getNowNanos();
            }
            peer.isLinkUp = isLinkUp;
        }
        boolean hasChanged = false;
        for (Peer peer : peers) {
            // Heartbeats confirm only their own channel. The others may still be dialing after a partition.
            boolean isDialing = peer.relaySiteId != 0 && !network.isConnected(peer.id);
            boolean isQueued = site.congestion.hasLinkQueues() && mayBeQueued(peer);
            int relaySiteId = isQueued || (isLinkReliable(peer) && !isDialing) ? 0 : findRelay(peer);
            List<Integer> furtherRelayIds = List.of();
            if (relaySiteId == 0 && !isQueued && !isDirectRouteConfirmed(peer)) {
                List<Integer> relayIds = RouteSearch.findRelayIds(
                        this,
                        peer,
                        select(this::canRelay),
                        select(this::hasFreshReport) & configuredSites,
                        select(this::hasForwardedReport) & configuredSites);
                if (relayIds.size() > 1) {
                    relaySiteId = relayIds.getFirst();
                    furtherRelayIds = relayIds.subList(1, relayIds.size());
                }
            }
            boolean isConnected = peer.isAlive() && (isHeardBy(peer) || relaySiteId != 0);
            // A relay that is only late still forwards what it is sent, whereas the failed direct link loses it.
            if (relaySiteId == 0
                    && peer.relaySiteId != 0
                    && !isDirectRouteConfirmed(peer)
                    && !get(peer.relaySiteId).isLinkUp) {
                relaySiteId = peer.relaySiteId;
                furtherRelayIds = peer.furtherRelayIds;
                isConnected |= peer.isAlive() && get(relaySiteId).isDirectlyConnected();
            }
            if (relaySiteId != peer.relaySiteId
                    || !furtherRelayIds.equals(peer.furtherRelayIds)
                    || (isConnected && !peer.isConnected)) {
                peer.routeChangedNanos = site.getNowNanos();
                hasChanged = true;
            }
            peer.relaySiteId = relaySiteId;
            peer.furtherRelayIds = furtherRelayIds;
            peer.isConnected = isConnected;
        }
        return hasChanged;
    }

    public void send(Peer peer, Channel channel, Message message) {
        sendFrame(peer, channel, encode(message));
    }

    /** Sends to the sites in {@code siteSet} that receive the live stream. The others catch up from a log when they return. */
    public void sendToAll(long siteSet, Channel channel, Message message) {
        byte[] frame = encode(message);
        for (Peer peer : peers) {
            if (SiteSet.contains(siteSet, peer.id) && peer.receivesStream()) {
                sendFrame(peer, channel, frame);
            }
        }
    }

    /** Sends on the direct link, to test it, and also through a relay if the link has failed. */
    public void sendHeartbeat(Peer peer, Message.Heartbeat heartbeat) {
        byte[] frame = encode(heartbeat);
        network.send(peer.id, Channel.CONTROL, frame);
        peer.hasUnflushedFrames = true;
        if (peer.relaySiteId == 0) {
            return;
        }
        sendFrame(peer, Channel.CONTROL, frame);
        if (!hasFreshReport(peer)) {
            // The relay is a guess, which one-way links can defeat. Try the other neighbors in turn.
            Peer neighbor = peers.get(site.random.nextInt(peers.size()));
            if (canRelay(neighbor) && neighbor.id != peer.relaySiteId) {
                sendThrough(neighbor.id, List.of(), peer, Channel.CONTROL, frame);
            }
        }
    }

    /** Passes on a frame that holds a {@link Relayed} message for another site. */
    public void forward(Relayed relayed, byte[] frame) {
        site.forwardedFrameCount++;
        network.send(relayed.destinationSiteId(), relayed.channel(), frame);
    }

    public byte[] encode(Message message) {
        return MessageCodec.encode(message, scratchWriter);
    }

    public void sendFrame(Peer peer, Channel channel, byte[] frame) {
        peer.sentNanos = site.getNowNanos();
        peer.hasUnflushedFrames = true;
        if (peer.relaySiteId == 0) {
            network.send(peer.id, channel, frame);
        } else {
            sendThrough(peer.relaySiteId, peer.furtherRelayIds, peer, channel, frame);
        }
    }

    private void sendThrough(int relaySiteId, List<Integer> furtherRelayIds, Peer peer, Channel channel, byte[] frame) {
        Relayed relayed = new Relayed(site.id, peer.id, channel, frame);
        for (int index = furtherRelayIds.size() - 1; index >= 0; index--) {
            relayed = new Relayed(site.id, furtherRelayIds.get(index), channel, encode(relayed));
        }
        network.send(relaySiteId, channel, encode(relayed));
    }

    private long getLinkTimeoutNanos() {
        return site.timeouts.linkSilenceNanos + site.congestion.getQueueAllowanceNanos();
    }

    private boolean hasFreshReport(Peer peer) {
        return site.getNanosSince(peer.reportNanos) < site.timeouts.linkSilenceNanos;
    }

    private boolean isDirectRouteConfirmed(Peer peer) {
        // A growing queue spreads the heartbeats out, while other frames keep arriving. A relay would double the load.
        boolean isReportQueued = site.getNanosSince(peer.heardDirectlyNanos) < getLinkTimeoutNanos()
                && site.getNanosSince(peer.reportNanos)
                        < site.timeouts.queuedReportNanos + 2 * site.congestion.getQueueAllowanceNanos();
        return (hasFreshReport(peer) || isReportQueued) && isHeardBy(peer);
    }

    /** On a congested link, one large frame can keep the peer from hearing this site for a moment. */
    private boolean isHeardBy(Peer peer) {
        return peer.report.hears(site.id)
                || (site.congestion.hasLinkQueues()
                        && site.getNanosSince(peer.confirmedNanos) < 2 * getLinkTimeoutNanos());
    }

    /** Returns whether a queue could explain the silence of a direct route. Only a relay without a queue then helps. */
    private boolean mayBeQueued(Peer peer) {
        return peer.relaySiteId == 0
                && site.getNanosSince(peer.confirmedNanos)
                        < site.timeouts.queuedReportNanos + 2 * site.congestion.getQueueAllowanceNanos();
    }

    private boolean canRelay(Peer neighbor) {
        return neighbor.isLinkUp && SiteSet.contains(configuredSites, neighbor.id);
    }

    private boolean isLinkReliable(Peer peer) {
        return peer.isLinkUp && (site.getNowNanos() >= peer.avoidLinkUntilNanos || site.congestion.hasLinkQueues());
    }

    /** Returns the neighbor with the shortest path to the destination, or 0. Without its report, assumes symmetry. */
    private int findRelay(Peer destination) {
        int bestSiteId = 0;
        long bestCostNanos = Long.MAX_VALUE;
        for (Peer neighbor : peers) {
            boolean reachesDestination = hasFreshReport(destination)
                    ? destination.report.hears(neighbor.id)
                    : neighbor.report.hears(destination.id);
            if (neighbor.id == destination.id || !canRelay(neighbor) || !reachesDestination) {
                continue;
            }
            if (destination.isLinkUp && !(isLinkReliable(neighbor) && neighbor.hasTimelyHeartbeats())) {
                continue;
            }
            if (mayBeQueued(destination)
                    && (!neighbor.hasTimelyHeartbeats() || neighbor.link.getQueueDelayNanos() > 0)) {
                continue;
            }
            long costNanos = neighbor.estimateRoundTripNanos()
                    + PathDelays.estimateRoundTripNanos(
                            neighbor.report.roundTripMicros(), destination.id, site.timeouts.failureNanos);
            costNanos += neighbor.hasTimelyHeartbeats() ? 0 : site.timeouts.failureNanos;
            // Changing the relay reorders frames, so the current one is kept unless another is clearly better.
            costNanos -= neighbor.id == destination.relaySiteId ? costNanos / 8 : 0;
            if (costNanos < bestCostNanos) {
                bestCostNanos = costNanos;
                bestSiteId = neighbor.id;
            }
        }
        return bestSiteId;
    }
}
