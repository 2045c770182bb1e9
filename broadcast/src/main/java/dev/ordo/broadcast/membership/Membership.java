package dev.ordo.broadcast.membership;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Message.RejoinRequest;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.order.Sequencer;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the sequencer creates about sites: views, rejoins and configurations.
 *
 * <p>A configuration changes at most one voter, and is appended only when the previous one and an entry of the current
 * view are stable. Any majority of it then intersects any majority of a configuration that is still in use.
 */
public final class Membership {

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Election election;
    private final Sequencer sequencer;
    private final Placement placement;
    private final VoterChanges voterChanges;
    private long memberSet;
    private long membersUnchangedNanos;
    private long viewEntryNanos;

    /** By site id: the counter of its last payload before the latest {@link View} entry. */
    private final long[] viewEntryCounters = new long[Configuration.MAX_SITE_ID + 1];

    private @Nullable Configuration forcedConfiguration;

    public Membership(
            LocalSite site,
            Peers peers,
            ReplicatedLog log,
            Election election,
            Sequencer sequencer,
            Placement placement) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.election = election;
        this.sequencer = sequencer;
        this.placement = placement;
        this.voterChanges = new VoterChanges(site, peers, log, placement);
    }

    public void startView() {
        recordViewEntry(findMembers());
        sequencer.startView(SiteSet.toList(memberSet), election.getReason());
        if (election.getReason() == View.Reason.FORCED && forcedConfiguration != null) {
            sequencer.order(forcedConfiguration);
        }
        forcedConfiguration = null;
    }

    public void forceConfiguration(Set<Integer> survivorSiteIds) {
        Configuration configuration = log.getConfiguration();
        int predecessorId = findPredecessorId(configuration, survivorSiteIds);
        List<Configuration.Site> sites = configuration.sites().stream()
                .filter(member -> member.id() == site.id || survivorSiteIds.contains(member.id()))
                .map(member -> member.id() == site.id
                        ? member.asVoter()
                        : new Configuration.Site(
                                member.id(),
                                false,
                                member.descriptor(),
                                member.region(),
                                member.isStandby() || member.id() == predecessorId))
                .toList();
        forcedConfiguration = new Configuration(configuration.version() + 1, sites);
        election.forceCampaign();
    }

    /** Returns the surviving voter whose vote this site takes if it is a standby, or 0. That one would otherwise be promoted beside it. */
    private int findPredecessorId(Configuration configuration, Set<Integer> survivorSiteIds) {
        return configuration.findSite(site.id).filter(Configuration.Site::isStandby).stream()
                .flatMap(standby -> configuration.listRegionPeers(standby).stream())
                .filter(member -> member.isVoter() && survivorSiteIds.contains(member.id()))
                .mapToInt(Configuration.Site::id)
                .findFirst()
                .orElse(0);
    }

    public void handleRejoinRequest(int siteId, RejoinRequest request) {
        if (sequencer.isOrdering()
                && log.getLastState().getIncarnation(siteId) == request.previousIncarnation()
                && request.incarnation() != request.previousIncarnation()
                && log.getConfiguration().findSite(siteId).isPresent()) {
            sequencer.order(new Rejoin(siteId, request.incarnation()));
        }
    }

    /** Orders an operator's change, unless it is outdated or would leave no working majority. */
    public void handleConfigurationRequest(Configuration configuration) {
        long voterSet = configuration.getVoterSet();
        // A majority of the next configuration would not have to intersect a quorum of tie breakers.
        if (!canChangeConfiguration()
                || log.getConfiguration().getTieBreakerSet() != SiteSet.EMPTY
                || configuration.version() != log.getConfiguration().version() + 1
                || (voterSet & ~log.getVoterSet()) != SiteSet.EMPTY
                || Long.bitCount(log.getVoterSet() & ~voterSet) > 1
                || !SiteSet.isMajority(peers.selectWithSelf(Peer::canAck), voterSet)) {
            return;
        }
        orderConfiguration(configuration);
    }

    public void setTakeoverTimeout(long timeoutNanos) {
        voterChanges.setTakeoverTimeout(timeoutNanos);
    }

    /** Returns whether this site is the sequencer, and has a change of the voters to make. */
    public boolean hasPendingChange() {
        return election.getRole() == Role.SEQUENCER && voterChanges.findNextChange() != null;
    }

    public void runTimers() {
        voterChanges.recordPresence(election.getRole() == Role.SEQUENCER);
        if (election.getRole() != Role.SEQUENCER) {
            return;
        }
        // Also while it orders nothing: a fault ends a phase of timestamp order, and the failure timeout starts only
        // then.
        long currentMemberSet = findMembers();
        if (currentMemberSet == memberSet && !hasOrderedNonMemberPayload()) {
            membersUnchangedNanos = site.getNowNanos();
        } else if (sequencer.isOrdering() && !site.isRecent(membersUnchangedNanos)) {
            recordViewEntry(currentMemberSet);
            membersUnchangedNanos = site.getNowNanos();
            sequencer.order(
                    new View(election.getView(), site.id, SiteSet.toList(memberSet), View.Reason.MEMBERS_CHANGED));
        }
        Configuration change = canChangeConfiguration() ? voterChanges.findNextChange() : null;
        if (change != null) {
            orderConfiguration(change);
        }
    }

    private void recordViewEntry(long nextMemberSet) {
        memberSet = nextMemberSet;
        viewEntryNanos = site.getNowNanos();
        Arrays.setAll(viewEntryCounters, log.getLastState()::getCounter);
    }

    /** Only a {@link View} entry releases what a non-member's payload has acquired, such as an advisory lock. */
    private boolean hasOrderedNonMemberPayload() {
        boolean isOverdue = site.getNanosSince(viewEntryNanos) >= site.timeouts.nonMemberViewIntervalNanos;
        return peers.select(peer -> !SiteSet.contains(memberSet, peer.id)
                        && (isOverdue || !peer.isAlive())
                        && log.getLastState().getCounter(peer.id) != viewEntryCounters[peer.id])
                != SiteSet.EMPTY;
    }

    /** The sequencer cannot take its own vote away. Its successor makes that change, or the proposer repeats its request. */
    private void orderConfiguration(Configuration configuration) {
        if (SiteSet.contains(configuration.getVoterSet(), site.id)) {
            sequencer.order(configuration);
        } else {
            placement.handOver(View.Reason.REMOVED);
        }
    }

    private boolean canChangeConfiguration() {
        OrderState stableState = log.getStableState();
        return sequencer.isOrdering()
                && stableState.getView() == election.getView()
                && stableState.getConfiguration().version()
                        == log.getConfiguration().version();
    }

    private long findMembers() {
        return peers.selectWithSelf(Peer::isServing) & log.getRecipientSet();
    }
}
