package dev.ordo.broadcast.membership;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;

/**
 * Recognizes the removed sites, whose messages are dropped. Any other site outside the configuration is believed, because it
 * may have been added and elected in this site's absence.
 */
public final class RemovedSites {
    private final Peers peers;
    private final ReplicatedLog log;
    private final Network network;
    private final Heartbeats heartbeats;

    /** The sites that were in any configuration during this run. */
    private long knownSiteSet;

    public RemovedSites(Peers peers, ReplicatedLog log, Network network, Heartbeats heartbeats) {
        this.peers = peers;
        this.log = log;
        this.network = network;
        this.heartbeats = heartbeats;
    }

    public void recordConfiguration() {
        knownSiteSet |= log.getRecipientSet();
    }

    /** Returns whether siteId appears removed, and no trusted peer with a later log has it as a member again. */
    public boolean isRemoved(int siteId) {
        return appearsRemoved(siteId) && peers.select(peer -> confirmsMembership(peer, siteId)) == SiteSet.EMPTY;
    }

    /** A site that follows a working majority has missed no addition, so it needs no evidence from the key. */
    private boolean appearsRemoved(int siteId) {
        return !SiteSet.contains(log.getRecipientSet(), siteId)
                && ((SiteSet.contains(knownSiteSet, siteId) && heartbeats.seesProgress())
                        || network.hasRevokedKey(siteId));
    }

    private boolean confirmsMembership(Peer peer, int siteId) {
        return peer.isAlive()
                && peer.report.serves(siteId)
                && peer.lastPosition.isAfter(log.getLastPosition())
                && !appearsRemoved(peer.id);
    }
}
