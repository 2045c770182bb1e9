package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.Handover;
import dev.ordo.broadcast.Message.VoteGrant;
import dev.ordo.broadcast.Message.VoteRequest;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The view number, the vote and the {@link Role}.
 *
 * <p>Votes follow Raft's rules. The pre-vote travels in the heartbeats: a site campaigns only while a majority reports
 * that it seeks a sequencer. All sites rank the possible candidates from the same reports, and the first one campaigns
 * at once, so that votes rarely split.
 */
final class Election {
    /** Candidates of this rank or worse differ only by their random delay. */
    private static final int MAX_RANK = 3;

    /**
     * A sequencer without a majority resigns after this many failure timeouts. It is in no hurry, because its peers may
     * only be paused, and those that run replace it without its help.
     */
    private static final int RESIGNATION_TIMEOUTS = 3;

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
    private Vote vote;
    private Role role = Role.FOLLOWER;
    /** False from start-up until the site has rejoined or resumed. Until then it neither votes nor acks. */
    private boolean isVoting;
    /** The sequencer of the current view, or 0 if it is unknown or has resigned. */
    private int sequencerId;

    private boolean hasRejoinVote;
    private View.Reason reason = View.Reason.STARTUP;
    /** The answer to send once the vote is durable. */
    private @Nullable VoteGrant unsentGrant;

    private long viewEnteredNanos;
    private long grantedNanos;
    private long grantSet;
    private long requestedNanos;
    private long campaignDeadlineNanos;
    private int failedCampaignCount;
    /** When this site last reached a majority that votes, or was not the sequencer. */
    private long majorityNanos;

    private long ineligibleNanos;
    /** Since when a majority has been willing to vote for this site, or 0. */
    private long preVotedNanos;

    /** The last view whose sequencer this site has known, or the view in which it started. */
    private long decidedView;

    private long congestionNanos;
    private long congestionCheckNanos;
    private int previousRank;
    private long randomDelayNanos;
    private @Nullable Handover handover;
    private long handoverNanos;

    Election(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Vote vote) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.vote = vote;
        this.decidedView = vote.view();
    }

    Vote getVote() {
        return vote;
    }

    long getView() {
        return vote.view();
    }

    Role getRole() {
        return role;
    }

    boolean isVoting() {
        return isVoting;
    }

    int getSequencerId() {
        return sequencerId;
    }

    /** Returns why this site campaigned. */
    View.Reason getReason() {
        return reason;
    }

    boolean hasWorkingSequencer() {
        return role == Role.SEQUENCER
                || (sequencerId != 0 && peers.get(sequencerId).isAlive());
    }

    /** Returns whether the peer is connected, and is not unresponsive while a majority answers on time. */
    boolean isAvailable(Peer peer) {
        return peer.isConnected && !isSuspected(peer);
    }

    /** Returns whether the sequencer's assignments are held back, so that the logs stand still for an election. */
    boolean suspectsSequencer() {
        return role == Role.FOLLOWER && sequencerId != 0 && isSuspected(peers.get(sequencerId));
    }

    /**
     * Returns whether the peer still follows a running sequencer that a majority seeks to replace. It will not campaign, and
     * its growing log would keep changing the ranks of those that copy it.
     */
    boolean followsDeposedSequencer(Peer peer) {
        return !peer.getStanding().seeksSequencer()
                && suspectsSequencer()
                && hasWorkingSequencer()
                && log.isMajority(peers.selectWithSelf(other -> other.isConnected
                        && other.getStanding().seeksSequencer()
                        && other.getStanding().view() == vote.view()));
    }

    /**
     * Returns whether this site's links suffice for a sequencer. It must reach a majority that acks. Relays count only while
     * no eligible site has direct links to a majority, since such a site reaches every other through at most one relay.
     */
    boolean hasSufficientLinks() {
        return log.isMajority(peers.selectWithSelf(Peer::canAck))
                && (hasDirectMajority(site.id, peers.getRoundTripMicros()) || !hasWellConnectedPeer());
    }

    /** Returns whether an eligible peer has direct links to a majority. */
    boolean hasWellConnectedPeer() {
        return peers.select(peer -> isAvailable(peer)
                        && peer.getStanding().isEligible()
                        && hasDirectMajority(peer.id, peer.report.roundTripMicros()))
                != SiteSet.EMPTY;
    }

    /** Returns this site's pre-vote. */
    boolean seeksSequencer() {
        return isVoting
                && role == Role.FOLLOWER
                && disk.isVoteDurable()
                && (!hasWorkingSequencer() || suspectsSequencer())
                && !awaitsCandidate();
    }

    /** Records that the disk has lost promises, unless the rejoin has already made up for that. */
    void markSuspect() {
        if (!hasRejoinVote) {
            writeVote(vote.markSuspect());
        }
    }

    /** Starts voting with the promises on disk. */
    void resumeVoting() {
        isVoting = true;
    }

    /**
     * Clears the suspicion, and starts voting once that is durable. An earlier incarnation may have voted in the current
     * view, so this one does not.
     */
    void startVotingAfterRejoin() {
        if (!hasRejoinVote) {
            hasRejoinVote = true;
            writeVote(new Vote(vote.view(), vote.candidateSiteId() == 0 ? site.id : vote.candidateSiteId(), false));
        }
    }

    /** Moves to {@code view} if it is higher than the current one. */
    void observeView(long view) {
        if (view > vote.view()) {
            enterView(view, 0);
        }
    }

    /** Records that a peer acts as the sequencer of {@code view}. Returns whether that is the current view. */
    boolean observeSequencer(Peer peer, long view) {
        observeView(view);
        if (view != vote.view()) {
            return false;
        }
        if (sequencerId != 0 && sequencerId != peer.id) {
            throw new AssertionError(
                    "two sequencers in one view: view=%d, siteIds=%d and %d".formatted(view, sequencerId, peer.id));
        }
        role = Role.FOLLOWER;
        sequencerId = peer.id;
        decidedView = view;
        failedCampaignCount = 0;
        reason = View.Reason.SEQUENCER_TIMEOUT;
        return true;
    }

    void handleStanding(Peer peer, SiteReport.Standing standing) {
        if (standing.role() == Role.SEQUENCER) {
            observeSequencer(peer, standing.view());
            return;
        }
        observeView(standing.view());
        if (peer.id == sequencerId && standing.view() == vote.view() && standing.role() == Role.FOLLOWER) {
            sequencerId = 0;
            reason = View.Reason.SEQUENCER_RESIGNED;
        }
    }

    void handleVoteRequest(Peer candidate, VoteRequest request) {
        boolean isAcceptable = isVoting && !log.getLastPosition().isAfter(request.lastPosition());
        if (request.view() > vote.view()) {
            enterView(request.view(), isAcceptable ? candidate.id : 0);
        } else if (request.view() == vote.view() && isAcceptable && vote.candidateSiteId() == 0) {
            writeVote(new Vote(vote.view(), candidate.id, vote.isSuspect()));
        }
        if (isAcceptable && request.view() == vote.view() && vote.candidateSiteId() == candidate.id) {
            unsentGrant = new VoteGrant(vote.view(), request.incarnation());
        }
    }

    void handleVoteGrant(Peer voter, VoteGrant grant) {
        voter.voteView = Math.max(voter.voteView, grant.view());
        if (role == Role.CANDIDATE && grant.view() == vote.view() && grant.candidateIncarnation() == site.incarnation) {
            grantSet |= SiteSet.of(voter.id);
        }
    }

    void handleHandover(Handover request) {
        handover = request;
        handoverNanos = site.getNowNanos();
    }

    /** Gives up the sequencer role or the candidacy for the rest of the view. */
    void resign() {
        if (role != Role.FOLLOWER) {
            role = Role.FOLLOWER;
            sequencerId = 0;
            reason = View.Reason.SEQUENCER_RESIGNED;
        }
    }

    /** Campaigns for the next view as the sequencer of this one, once no available peer has a longer log. */
    void renewView(boolean isEligible) {
        LogPosition lastPosition = log.getLastPosition();
        if (!isEligible) {
            resign();
        } else if (peers.select(peer -> isAvailable(peer) && peer.lastPosition.isAfter(lastPosition))
                == SiteSet.EMPTY) {
            campaign(vote.view() + 1, View.Reason.SEQUENCER_RESIGNED);
        }
    }

    /** Takes the first view of the next generation, without votes. */
    void forceCampaign() {
        long generation = LogPosition.getGeneration(vote.view()) + 1;
        vote = new Vote(vote.view(), vote.candidateSiteId(), false);
        isVoting = true;
        campaign(generation * LogPosition.VIEWS_PER_GENERATION, View.Reason.FORCED);
    }

    /** Sends what waited for the vote to be durable. Returns true if this site has just become the sequencer. */
    boolean flush() {
        if (!disk.isVoteDurable()) {
            return false;
        }
        isVoting |= hasRejoinVote;
        if (unsentGrant != null) {
            peers.send(peers.get(vote.candidateSiteId()), Channel.CONTROL, unsentGrant);
            unsentGrant = null;
            grantedNanos = site.getNowNanos();
        }
        if (role != Role.CANDIDATE) {
            return false;
        }
        if (reason == View.Reason.FORCED || log.isMajority(grantSet | SiteSet.of(site.id))) {
            role = Role.SEQUENCER;
            sequencerId = site.id;
            decidedView = vote.view();
            majorityNanos = site.getNowNanos();
            failedCampaignCount = 0;
            return true;
        }
        requestVotes();
        return false;
    }

    /** Campaigns or resigns when it is time to. */
    void runTimers(boolean isEligible, long placementCostMillis) {
        trackCongestion();
        if (role != Role.SEQUENCER
                || log.isMajority(peers.selectWithSelf(
                        peer -> peer.isConnected && peer.getStanding().isVoting()))) {
            majorityNanos = site.getNowNanos();
        } else if (site.getNanosSince(majorityNanos) >= RESIGNATION_TIMEOUTS * site.failureTimeoutNanos) {
            resign();
        }
        Candidacy candidacy = new Candidacy(log.getLastPosition(), placementCostMillis, site.id);
        if (role == Role.CANDIDATE && reason != View.Reason.FORCED) {
            if (isFirstCampaignOverdue() && outranksRivals(candidacy)) {
                campaign(vote.view() + 1, reason); // The votes are split, and the pre-votes still hold.
            } else if (!canStillWin()) {
                role = Role.FOLLOWER;
            }
        }
        if (!isEligible) {
            ineligibleNanos = site.getNowNanos();
        }
        // A site that has just become eligible waits to hear whether better ones have too, as after a total outage.
        boolean isRankKnown = site.getNanosSince(ineligibleNanos) >= site.failureTimeoutNanos / 2
                || log.isMajority(SiteSet.of(site.id));
        if (isEligible && isRankKnown && seeksSequencer() && hasPreVotes()) {
            campaignInTurn(candidacy);
        } else {
            preVotedNanos = 0;
        }
        Handover request = handover;
        if (request == null) {
            return;
        }
        if (request.lastPosition().view() != vote.view() || !site.isRecent(handoverNanos)) {
            handover = null;
        } else if (isEligible && !request.lastPosition().isAfter(log.getLastPosition())) {
            campaign(vote.view() + 1, request.reason());
        }
    }

    /** If a majority is late, the cause is this site or the whole network, and no other sequencer would do better. */
    private boolean isSuspected(Peer peer) {
        return !peer.isResponsive() && congestionNanos == 0 && isMajorityPrompt();
    }

    /** Returns whether a majority's links have been slow lately, so that no site's links can be judged. */
    boolean isCongested() {
        return congestionNanos > 0;
    }

    private boolean isMajorityPrompt() {
        return log.isMajority(peers.selectWithSelf(peer -> peer.isPrompt() && peer.isResponsive()));
    }

    /** Queues drain at different times, so no peer is suspected for as long as a connected majority was late. */
    private void trackCongestion() {
        boolean isCongested = !isMajorityPrompt() && log.isMajority(peers.selectWithSelf(peer -> site.isRecent(peer.heardDirectlyNanos)));
        long elapsedNanos = Math.min(site.getNanosSince(congestionCheckNanos), site.failureTimeoutNanos);
        congestionCheckNanos = site.getNowNanos();
        congestionNanos = Math.clamp(congestionNanos + (isCongested ? elapsedNanos : -elapsedNanos), 0, 3 * site.failureTimeoutNanos);
    }

    private boolean hasDirectMajority(int siteId, long[] roundTripMicros) {
        return log.isMajority(SiteReport.getLinkedSites(roundTripMicros) | SiteSet.of(siteId));
    }

    /** Returns whether a campaign is running that this site supports, or will support. */
    private boolean awaitsCandidate() {
        for (Peer peer : peers.getAll()) {
            SiteReport.Standing standing = peer.getStanding();
            // A request follows the candidate's sync, which never ends if its disk has just stalled.
            boolean isSupported = vote.candidateSiteId() == 0
                    ? site.isRecent(viewEnteredNanos) && !log.getLastPosition().isAfter(peer.lastPosition)
                    : vote.candidateSiteId() == peer.id;
            boolean isCampaigning = standing.view() == vote.view()
                    ? standing.role() == Role.CANDIDATE
                    : vote.candidateSiteId() == peer.id && site.isRecent(grantedNanos);
            if (isAvailable(peer) && isSupported && isCampaigning) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a majority remains without the sites that are silent, have a later log, or support another. */
    private boolean canStillWin() {
        LogPosition lastPosition = log.getLastPosition();
        return log.isMajority(grantSet
                | peers.selectWithSelf(
                        peer -> peer.isAlive() && !peer.lastPosition.isAfter(lastPosition) && !hasDeclined(peer)));
    }

    /** A site that has heard of this campaign and may still vote for it does not seek a sequencer. */
    private boolean hasDeclined(Peer peer) {
        SiteReport.Standing standing = peer.getStanding();
        return standing.view() == vote.view()
                && (standing.role() == Role.CANDIDATE || (standing.seeksSequencer() && isFirstCampaignOverdue()));
    }

    /** Returns whether this is the first election since the last sequencer, and its votes have had time to arrive. */
    private boolean isFirstCampaignOverdue() {
        return vote.view() == decidedView + 1
                && disk.isVoteDurable()
                && site.getNanosSince(viewEnteredNanos) > site.failureTimeoutNanos / 2;
    }

    /** Returns whether other sites campaign in this view too, and all of them rank lower. */
    private boolean outranksRivals(Candidacy own) {
        long rivalSet = peers.select(peer -> isAvailable(peer)
                && peer.getStanding().view() == vote.view()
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
                && peer.getStanding().view() == vote.view()
                && !peer.lastPosition.isAfter(lastPosition)));
    }

    private void campaignInTurn(Candidacy candidacy) {
        long turnNanos = site.failureTimeoutNanos * 3 / 4;
        int rank = Math.min(MAX_RANK, Long.bitCount(peers.select(peer -> isBetterCandidate(peer, candidacy))));
        // When a better candidate drops out, all ranks change at once, and the turns start again.
        if (preVotedNanos == 0 || rank != previousRank) {
            preVotedNanos = site.getNowNanos();
            previousRank = rank;
            randomDelayNanos = site.random.nextLong(turnNanos);
        }
        // After two failed elections the sites probably disagree on the ranks, so each turn gets a random part.
        long delayNanos = vote.view() > decidedView + 1
                ? 2L * rank * turnNanos + randomDelayNanos
                : rank * turnNanos + (rank == MAX_RANK ? randomDelayNanos : 0);
        // A suspected sequencer still extends the logs of the sites that have not pre-voted, which may change the
        // ranks.
        if (hasWorkingSequencer()
                && peers.select(peer -> peer.canAck()
                                && isAvailable(peer)
                                && !peer.getStanding().seeksSequencer())
                        != SiteSet.EMPTY) {
            delayNanos += site.failureTimeoutNanos / 4;
        }
        if (site.getNanosSince(preVotedNanos) >= delayNanos) {
            campaign(vote.view() + 1, reason);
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
        grantSet = SiteSet.EMPTY;
        requestedNanos = 0;
        campaignDeadlineNanos = 0;
    }

    private void requestVotes() {
        if (campaignDeadlineNanos == 0) {
            // Repeated failures lengthen the campaign, so that slow disks cannot defeat every one.
            long timeoutNanos = site.failureTimeoutNanos * Math.min(1 + failedCampaignCount, 4);
            campaignDeadlineNanos = site.getNowNanos() + timeoutNanos;
        }
        if (site.getNowNanos() >= campaignDeadlineNanos) {
            role = Role.FOLLOWER;
            failedCampaignCount++;
        } else if (site.getNanosSince(requestedNanos) >= site.settings.getHeartbeatIntervalNanos()) {
            requestedNanos = site.getNowNanos();
            peers.sendToAll(
                    log.getVoterSet() & ~grantSet,
                    Channel.CONTROL,
                    new VoteRequest(vote.view(), site.incarnation, log.getLastPosition()));
        }
    }

    private void enterView(long view, int candidateSiteId) {
        resign();
        sequencerId = 0;
        unsentGrant = null;
        preVotedNanos = 0;
        viewEnteredNanos = site.getNowNanos();
        writeVote(new Vote(view, candidateSiteId, vote.isSuspect()));
    }

    private void writeVote(Vote nextVote) {
        vote = nextVote;
        disk.writeVote(nextVote);
    }
}
