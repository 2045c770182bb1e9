package dev.ordo.broadcast.election;

import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.Handover;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteOffer;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Role}, and the policy that decides when to campaign. {@link Ballot} holds the rules that keep votes safe.
 *
 * <p>The pre-vote travels in the heartbeats: a site campaigns only while a majority reports
 * that it seeks a sequencer. All sites rank the possible candidates from the same reports, and the first one campaigns
 * at once, so that votes rarely split.
 */
public final class Election {
    /** Candidates of this rank or worse differ only by their random delay. */
    private static final int MAX_RANK = 3;

    private record Candidacy(LogPosition lastPosition, long placementCostMillis, int siteId) {
        static final Comparator<Candidacy> BEST_FIRST = Comparator.comparing(Candidacy::lastPosition)
                .reversed()
                .thenComparingLong(Candidacy::placementCostMillis)
                .thenComparingInt(Candidacy::siteId);
    }

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final FailureDetector detector;
    private final Ballot ballot;
    private final Succession succession;
    private Role role = Role.FOLLOWER;
    /** The sequencer of the current view, or 0 if it is unknown or has resigned. */
    private int sequencerId;

    private View.Reason reason = View.Reason.STARTUP;

    private long viewEnteredNanos;
    private long grantedNanos;
    private long requestedNanos;
    private long campaignDeadlineNanos;
    private int failedCampaignCount;
    /** When this site last reached a majority that votes, or was not the sequencer. */
    private long majorityNanos;

    private long ineligibleNanos;

    /** When this site last had direct links to a majority. */
    private long directMajorityNanos;
    /** Since when a majority has been willing to vote for this site, or 0. */
    private long preVotedNanos;

    /** The last view whose sequencer this site has known, or the view in which it started. */
    private long decidedView;

    private int previousRank;
    private long randomDelayNanos;
    private @Nullable Handover handover;
    private long handoverNanos;

    public Election(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Vote storedVote) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.detector = new FailureDetector(site, peers, log);
        this.ballot = new Ballot(site, log, disk, storedVote);
        this.succession = new Succession(site, peers, log, ballot);
        this.decidedView = storedVote.view();
    }

    public Vote getVote() {
        return ballot.getVote();
    }

    public long getView() {
        return getVote().view();
    }

    public Role getRole() {
        return role;
    }

    public boolean isVoting() {
        return ballot.isVoting();
    }

    public int getSequencerId() {
        return sequencerId;
    }

    /** Returns why this site campaigned. */
    public View.Reason getReason() {
        return reason;
    }

    public boolean hasWorkingSequencer() {
        return role == Role.SEQUENCER || (sequencerId != 0 && detector.isSequencerAlive(peers.get(sequencerId)));
    }

    /** Returns whether the peer is connected, and is not unresponsive while a majority answers on time. */
    public boolean isAvailable(Peer peer) {
        return peer.isConnected && !detector.isSuspected(peer);
    }

    /** Returns whether the sequencer's assignments are held back, so that the logs stand still for an election. */
    public boolean suspectsSequencer() {
        return role == Role.FOLLOWER && sequencerId != 0 && detector.isSuspected(peers.get(sequencerId));
    }

    /**
     * Returns whether the peer still follows a running sequencer that a majority seeks to replace. It will not campaign, and
     * its growing log would keep changing the ranks of those that copy it.
     */
    public boolean followsDeposedSequencer(Peer peer) {
        return !peer.getStanding().seeksSequencer()
                && suspectsSequencer()
                && hasWorkingSequencer()
                && log.isMajority(peers.selectWithSelf(other -> other.isConnected
                        && other.getStanding().seeksSequencer()
                        && other.getStanding().view() == getView()));
    }

    /**
     * Returns whether this site's links suffice for a sequencer. It must reach a majority that acks. Relays count only while
     * no eligible site has direct links to a majority, since such a site reaches every other through at most one relay.
     */
    public boolean hasSufficientLinks() {
        return log.isMajority(peers.selectWithSelf(Peer::canAck))
                && (hasDirectMajority(site.id, peers.getRoundTripMicros()) || !hasWellConnectedPeer());
    }

    /** Returns whether an eligible peer has direct links to a majority. */
    public boolean hasWellConnectedPeer() {
        return hasWellConnectedPeer(0);
    }

    /** Returns whether such a peer has also applied {@code minAppliedSeqno}. */
    public boolean hasWellConnectedPeer(long minAppliedSeqno) {
        return peers.select(peer -> isAvailable(peer)
                        && peer.report.appliedSeqno() >= minAppliedSeqno
                        && peer.getStanding().isEligible()
                        && hasDirectMajority(peer.id, peer.report.roundTripMicros()))
                != SiteSet.EMPTY;
    }

    public boolean wasMajorityLate() {
        return detector.wasMajorityLate();
    }

    /** Returns this site's pre-vote. */
    public boolean seeksSequencer() {
        return ballot.isVoting()
                && role == Role.FOLLOWER
                && disk.isVoteDurable()
                && (!hasWorkingSequencer() || suspectsSequencer())
                && !awaitsCandidate();
    }

    public void markSuspect() {
        ballot.markSuspect();
    }

    public void resumeVoting() {
        ballot.resumeVoting();
    }

    public void startVotingAfterRejoin() {
        ballot.startVotingAfterRejoin();
    }

    /** Moves to {@code view} if it is higher than the current one. */
    public void observeView(long view) {
        if (view > getView()) {
            enterView(view, 0);
        }
    }

    /** Records that a peer acts as the sequencer of {@code view}. Returns whether that is the current view. */
    public boolean observeSequencer(Peer peer, long view) {
        observeView(view);
        if (view != getView()) {
            return false;
        }
        if (sequencerId != 0 && sequencerId != peer.id) {
            throw new AssertionError(
                    "two sequencers in one view: view=%d, siteIds=%d and %d".formatted(view, sequencerId, peer.id));
        }
        if (decidedView != view) {
            succession.recordSuccessor(view, 0);
        }
        role = Role.FOLLOWER;
        sequencerId = peer.id;
        decidedView = view;
        failedCampaignCount = 0;
        reason = View.Reason.SEQUENCER_TIMEOUT;
        return true;
    }

    public void handleStanding(Peer peer, SiteReport.Standing standing) {
        if (standing.role() == Role.SEQUENCER) {
            if (observeSequencer(peer, standing.view()) && peer.availability != null) {
                succession.recordSuccessor(standing.view(), peer.availability.successorSiteId());
            }
            return;
        }
        observeView(standing.view());
        if (peer.id == sequencerId && standing.view() == getView() && standing.role() == Role.FOLLOWER) {
            sequencerId = 0;
            reason = View.Reason.SEQUENCER_RESIGNED;
        }
    }

    public void handleVoteRequest(Peer candidate, VoteRequest request) {
        if (request.view() > getView()) {
            leaveView();
        }
        ballot.handleVoteRequest(candidate.id, request);
    }

    public void handleVoteGrant(Peer voter, VoteGrant grant) {
        voter.voteView = Math.max(voter.voteView, grant.view());
        ballot.handleVoteGrant(voter.id, grant);
    }

    public void handleVoteOffer(Peer voter, VoteOffer offer) {
        voter.voteView = Math.max(voter.voteView, offer.grant().view());
        ballot.handleVoteOffer(voter.id, offer);
    }

    public void handleHandover(Handover request) {
        handover = request;
        handoverNanos = site.getNowNanos();
    }

    /** Gives up the sequencer role or the candidacy for the rest of the view. */
    public void resign() {
        if (role != Role.FOLLOWER) {
            role = Role.FOLLOWER;
            sequencerId = 0;
            reason = View.Reason.SEQUENCER_RESIGNED;
        }
    }

    /** Campaigns for the next view as the sequencer of this one, once no available peer has a longer log. */
    public void renewView(boolean isEligible) {
        LogPosition lastPosition = log.getLastPosition();
        if (!isEligible) {
            resign();
        } else if (peers.select(peer -> isAvailable(peer) && peer.lastPosition.isAfter(lastPosition))
                == SiteSet.EMPTY) {
            campaign(getView() + 1, View.Reason.SEQUENCER_RESIGNED);
        }
    }

    /** Takes the first view of the next generation, without votes. */
    public void forceCampaign() {
        long generation = LogPosition.getGeneration(getView()) + 1;
        ballot.forceVoting();
        campaign(generation * LogPosition.VIEWS_PER_GENERATION, View.Reason.FORCED);
    }

    /** Sends what waited for the vote to be durable. Returns true if this site has just become the sequencer. */
    public boolean flush() {
        if (!disk.isVoteDurable()) {
            return false;
        }
        Message grant = ballot.takeDurableGrant();
        if (grant != null) {
            peers.send(peers.get(ballot.getSupportedSiteId()), Channel.CONTROL, grant);
            grantedNanos = site.getNowNanos();
        }
        if (role != Role.CANDIDATE) {
            return false;
        }
        if (reason == View.Reason.FORCED || ballot.hasQuorum()) {
            role = Role.SEQUENCER;
            sequencerId = site.id;
            decidedView = getView();
            majorityNanos = site.getNowNanos();
            failedCampaignCount = 0;
            return true;
        }
        requestVotes();
        return false;
    }

    /** Campaigns or resigns when it is time to. */
    public void runTimers(boolean isEligible, long placementCostMillis) {
        detector.runTimers(getView(), role == Role.FOLLOWER && sequencerId != 0 ? peers.get(sequencerId) : null);
        if (role != Role.SEQUENCER
                || log.isMajority(peers.selectWithSelf(
                        peer -> peer.isConnected && peer.getStanding().isVoting()))) {
            majorityNanos = site.getNowNanos();
        } else if (site.getNanosSince(majorityNanos) >= site.timeouts.resignationNanos) {
            resign();
        }
        if (hasDirectMajority(site.id, peers.getRoundTripMicros())) {
            directMajorityNanos = site.getNowNanos();
        }
        Candidacy candidacy = new Candidacy(log.getLastPosition(), placementCostMillis, site.id);
        if (role == Role.CANDIDATE && reason != View.Reason.FORCED) {
            if (isFirstCampaignOverdue() && outranksRivals(candidacy)) {
                campaign(getView() + 1, reason); // The votes are split, and the pre-votes still hold.
            } else if (!canReachQuorum()) {
                role = Role.FOLLOWER;
            }
        }
        if (!isEligible) {
            ineligibleNanos = site.getNowNanos();
        }
        // A site that has just become eligible waits to hear whether better ones have too, as after a total outage.
        boolean isRankKnown = site.getNanosSince(ineligibleNanos) >= site.timeouts.candidacyDelayNanos
                || log.isMajority(SiteSet.of(site.id));
        // An offered vote starts the next view too, which ends the wait for routes at every site.
        if (seeksSequencer() && !awaitsRoutes()) {
            if (succession.offerVoteIfDue()) {
                leaveView();
            } else if (isEligible && succession.canCampaign()) {
                campaign(succession.getNextView(), reason);
            }
        }
        if (isEligible && isRankKnown && !awaitsRoutes() && seeksSequencer() && hasPreVotes()) {
            campaignInTurn(candidacy);
        } else {
            preVotedNanos = 0;
        }
        if (handover != null) {
            continueHandover(handover, isEligible);
        }
    }

    /** Campaigns, or votes for the successor, once the log is complete. */
    private void continueHandover(Handover request, boolean isEligible) {
        long nextView = request.lastPosition().view() + 1;
        if (!ballot.hasVoteLeft(nextView) || decidedView == nextView || !site.isRecent(handoverNanos)) {
            handover = null;
        } else if (!request.lastPosition().isAfter(log.getLastPosition())) {
            int successorId = request.successorSiteId();
            if (successorId == 0 && isEligible) {
                campaign(nextView, request.reason());
            } else if (successorId != 0 && successorId != site.id && ballot.isVoting()) {
                leaveView();
                ballot.offerVote(nextView, successorId, peers.get(successorId).getIncarnation());
            }
        }
    }

    /** A site that needs relays itself lets the new routes form, since one of them may reach the sequencer. */
    private boolean awaitsRoutes() {
        return getView() == decidedView
                && directMajorityNanos != site.getNowNanos()
                && site.getNanosSince(directMajorityNanos)
                        < site.timeouts.routeDiscoveryNanos * (hasUnrankedDistantPeer() ? 2 : 1);
    }

    /** Returns whether routes are long, and a peer at the end of one is not known to be a candidate yet. Both ends of a chain would campaign. */
    private boolean hasUnrankedDistantPeer() {
        return peers.getRouteAllowanceNanos() > 0
                && peers.select(peer -> peer.relaySiteId != 0
                                && peer.isAlive()
                                && !(isAvailable(peer) && peer.getStanding().isEligible()))
                        != SiteSet.EMPTY;
    }

    private boolean hasDirectMajority(int siteId, long[] roundTripMicros) {
        return log.isMajority(SiteReport.getLinkedSites(roundTripMicros) | SiteSet.of(siteId));
    }

    /** Returns whether a campaign is running that this site supports, or will support. */
    private boolean awaitsCandidate() {
        if (ballot.getSupportedSiteId() != getVote().candidateSiteId()) {
            return site.getNanosSince(grantedNanos) < site.timeouts.firstCampaignNanos;
        }
        for (Peer peer : peers.getAll()) {
            SiteReport.Standing standing = peer.getStanding();
            // A request follows the candidate's sync, which never ends if its disk has just stalled.
            boolean isSupported = getVote().candidateSiteId() == 0
                    ? site.isRecent(viewEnteredNanos) && !log.getLastPosition().isAfter(peer.lastPosition)
                    : getVote().candidateSiteId() == peer.id;
            boolean isCampaigning = standing.view() == getView()
                    ? standing.role() == Role.CANDIDATE
                    : getVote().candidateSiteId() == peer.id
                            && site.isRecent(grantedNanos + peers.getRouteAllowanceNanos());
            if (isAvailable(peer) && isSupported && isCampaigning) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a majority remains without the sites that are silent, have a later log, or support another. */
    private boolean canReachQuorum() {
        LogPosition lastPosition = log.getLastPosition();
        return log.isMajority(ballot.getGrantSet()
                | peers.selectWithSelf(
                        peer -> peer.isAlive() && !peer.lastPosition.isAfter(lastPosition) && !hasDeclined(peer)));
    }

    /** A site that has heard of this campaign and may still vote for it does not seek a sequencer. */
    private boolean hasDeclined(Peer peer) {
        SiteReport.Standing standing = peer.getStanding();
        return standing.view() == getView()
                && (standing.role() == Role.CANDIDATE || (standing.seeksSequencer() && isFirstCampaignOverdue()));
    }

    /** Returns whether this is the first election since the last sequencer, or the second on long routes, and its votes have had time to arrive. */
    private boolean isFirstCampaignOverdue() {
        long allowanceNanos = peers.getRouteAllowanceNanos();
        // The allowance assumes the longest round trip on every link. Half of it is the time of a usual route.
        return (getView() == decidedView + 1 || (getView() == decidedView + 2 && allowanceNanos > 0))
                && disk.isVoteDurable()
                && site.getNanosSince(viewEnteredNanos) > site.timeouts.firstCampaignNanos + allowanceNanos / 2;
    }

    /** Returns whether other sites campaign in this view too, and all of them rank lower. */
    private boolean outranksRivals(Candidacy own) {
        long rivalSet = peers.select(peer -> isAvailable(peer)
                && peer.getStanding().view() == getView()
                && peer.getStanding().role() == Role.CANDIDATE);
        long betterSet = peers.select(peer -> Candidacy.BEST_FIRST.compare(
                        new Candidacy(peer.lastPosition, peer.report.placementCostMillis(), peer.id), own)
                < 0);
        return rivalSet != SiteSet.EMPTY && (rivalSet & betterSet) == SiteSet.EMPTY;
    }

    private boolean hasPreVotes() {
        LogPosition lastPosition = log.getLastPosition();
        return log.isMajority(peers.selectWithSelf(peer -> peer.isConnected
                && peer.getStanding().seeksSequencer()
                && peer.getStanding().view() == getView()
                && !peer.lastPosition.isAfter(lastPosition)));
    }

    private void campaignInTurn(Candidacy candidacy) {
        long turnNanos = site.timeouts.campaignTurnNanos;
        int rank = Math.min(MAX_RANK, Long.bitCount(peers.select(peer -> isBetterCandidate(peer, candidacy))));
        // When a better candidate drops out, all ranks change at once, and the turns start again.
        if (preVotedNanos == 0 || rank != previousRank) {
            preVotedNanos = site.getNowNanos();
            previousRank = rank;
            randomDelayNanos = site.random.nextLong(turnNanos);
        }
        // After two failed elections the sites probably disagree on the ranks, so each turn gets a random part.
        long delayNanos = getView() > decidedView + 1
                ? 2L * rank * turnNanos + randomDelayNanos
                : rank * turnNanos + (rank == MAX_RANK ? randomDelayNanos : 0);
        // A suspected sequencer still extends the logs of the sites that have not pre-voted, which may change the
        // ranks.
        if (hasWorkingSequencer()
                && peers.select(peer -> peer.canAck()
                                && isAvailable(peer)
                                && !peer.getStanding().seeksSequencer())
                        != SiteSet.EMPTY) {
            delayNanos += site.timeouts.undecidedPeerDelayNanos;
        }

        if (succession.expectsPeer()) {
            delayNanos = Math.max(delayNanos, site.timeouts.undecidedPeerDelayNanos);
        }
        if (site.getNanosSince(preVotedNanos) >= delayNanos) {
            campaign(getView() + 1, reason);
        }
    }

    private boolean isBetterCandidate(Peer peer, Candidacy own) {
        SiteReport.Standing standing = peer.getStanding();
        // Until its pre-vote arrives, the peer's log may be longer than it last reported.
        boolean isPositionFinal = standing.seeksSequencer() || peer.lastPosition.isAfter(own.lastPosition());
        Candidacy candidacy = new Candidacy(
                isPositionFinal ? peer.lastPosition : own.lastPosition(), peer.report.placementCostMillis(), peer.id);
        return isAvailable(peer)
                && !followsDeposedSequencer(peer)
                && standing.isEligible()
                && standing.role() == Role.FOLLOWER
                && Candidacy.BEST_FIRST.compare(candidacy, own) < 0;
    }

    private void campaign(long view, View.Reason campaignReason) {
        enterView(view, site.id);
        role = Role.CANDIDATE;
        reason = campaignReason;
        requestedNanos = 0;
        campaignDeadlineNanos = 0;
    }

    private void requestVotes() {
        if (campaignDeadlineNanos == 0) {
            // Repeated failures lengthen the campaign, so that slow disks cannot defeat every one.
            long timeoutNanos = site.timeouts.campaignNanos * Math.min(1 + failedCampaignCount, 4);
            campaignDeadlineNanos = site.getNowNanos() + timeoutNanos + peers.getRouteAllowanceNanos();
        }
        if (site.getNowNanos() >= campaignDeadlineNanos) {
            role = Role.FOLLOWER;
            failedCampaignCount++;
        } else if (site.getNanosSince(requestedNanos) >= site.timeouts.heartbeatIntervalNanos) {
            requestedNanos = site.getNowNanos();
            peers.sendToAll(
                    log.getVoterSet() & ~ballot.getGrantSet(),
                    Channel.CONTROL,
                    new VoteRequest(getView(), site.incarnation, log.getLastPosition()));
        }
    }

    private void enterView(long view, int candidateSiteId) {
        leaveView();
        ballot.enterView(view, candidateSiteId);
    }

    private void leaveView() {
        resign();
        sequencerId = 0;
        preVotedNanos = 0;
        viewEnteredNanos = site.getNowNanos();
    }
}
