package dev.ordo.broadcast.election;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteOffer;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.site.LocalSite;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The safety core of elections, without any timer. As in Raft, a site votes once in a view, only for a log that is at least
 * as new as its own, and reveals its vote only once that is durable. For a {@link VoteOffer}, the candidate compares the logs.
 */
final class Ballot {
    private final LocalSite site;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private Vote vote;
    /** False from start-up until the site has rejoined or resumed. Until then it neither votes nor acks. */
    private boolean isVoting;

    private boolean hasRejoinVote;
    private @Nullable Message unsentGrant;

    /** The site that was offered the vote of the current view, or 0. */
    private int offeredSiteId;

    /** By the voter's id. An offer may arrive before this site campaigns. */
    private final Map<Integer, VoteOffer> receivedOffers = new TreeMap<>();
    /** The peers that have voted for this incarnation in the current view. */
    private long grantSet;

    Ballot(LocalSite site, ReplicatedLog log, DiskQueue disk, Vote vote) {
        this.site = site;
        this.log = log;
        this.disk = disk;
        this.vote = vote;
    }

    Vote getVote() {
        return vote;
    }

    boolean isVoting() {
        return isVoting;
    }

    long getGrantSet() {
        long voterSet = grantSet;
        for (Map.Entry<Integer, VoteOffer> received : receivedOffers.entrySet()) {
            VoteOffer offer = received.getValue();
            // A later incarnation of the voter may have forgotten the offer, and acked further entries.
            if (isForCurrentCampaign(offer.grant())
                    && !offer.lastPosition().isAfter(log.getLastPosition())
                    && log.getLastState().getIncarnation(received.getKey()) == offer.voterIncarnation()) {
                voterSet |= SiteSet.of(received.getKey());
            }
        }
        return voterSet;
    }

    /** Returns the site that has this site's vote in the current view, requested or not, or 0. */
    int getSupportedSiteId() {
        return offeredSiteId != 0 ? offeredSiteId : vote.candidateSiteId();
    }

    /** Returns whether this site is in view or directly before it, and has not voted in it. */
    boolean hasVoteLeft(long view) {
        return vote.view() == view - 1 || (vote.view() == view && vote.candidateSiteId() == 0);
    }

    /** Returns whether a candidate has won the current view. */
    boolean hasQuorum() {
        return disk.isVoteDurable() && log.isMajority(getGrantSet() | SiteSet.of(site.id));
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

    /** Starts voting although the disk may be suspect, for a forced configuration. */
    void forceVoting() {
        vote = new Vote(vote.view(), vote.candidateSiteId(), false);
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

    /** Moves to a higher view, with a vote for candidateSiteId unless that is 0. */
    void enterView(long view, int candidateSiteId) {
        unsentGrant = null;
        grantSet = SiteSet.EMPTY;
        offeredSiteId = 0;
        writeVote(new Vote(view, candidateSiteId, vote.isSuspect()));
    }

    void handleVoteRequest(int candidateSiteId, VoteRequest request) {
        boolean isAcceptable = isVoting && !log.getLastPosition().isAfter(request.lastPosition());
        if (request.view() > vote.view()) {
            enterView(request.view(), isAcceptable ? candidateSiteId : 0);
        } else if (request.view() == vote.view()
                && isAcceptable
                && vote.candidateSiteId() != candidateSiteId
                && (vote.candidateSiteId() == 0 || offeredSiteId == candidateSiteId)) {
            writeVote(new Vote(vote.view(), candidateSiteId, vote.isSuspect()));
        }
        if (isAcceptable && request.view() == vote.view() && vote.candidateSiteId() == candidateSiteId) {
            unsentGrant = new VoteGrant(vote.view(), request.incarnation());
        }
    }

    void handleVoteGrant(int voterSiteId, VoteGrant grant) {
        if (isForCurrentCampaign(grant)) {
            grantSet |= SiteSet.of(voterSiteId);
        }
    }

    /**
     * Votes in view, in which this site must not have voted, without a request. The disk names this site as the candidate, because a
     * stored vote for a peer is evidence that the peer has stored that view.
     */
    void offerVote(long view, int candidateSiteId, long candidateIncarnation) {
        enterView(view, site.id);
        offeredSiteId = candidateSiteId;
        unsentGrant = new VoteOffer(new VoteGrant(view, candidateIncarnation), site.incarnation, log.getLastPosition());
    }

    void handleVoteOffer(int voterSiteId, VoteOffer offer) {
        receivedOffers.put(voterSiteId, offer);
    }

    private boolean isForCurrentCampaign(VoteGrant grant) {
        return grant.view() == vote.view() && grant.candidateIncarnation() == site.incarnation;
    }

    /** Lets a durable vote take effect, and returns the grant that waited for it, once. */
    @Nullable
    Message takeDurableGrant() {
        if (!disk.isVoteDurable()) {
            return null;
        }
        isVoting |= hasRejoinVote;
        Message grant = unsentGrant;
        unsentGrant = null;
        return grant;
    }

    private void writeVote(Vote nextVote) {
        vote = nextVote;
        disk.writeVote(nextVote);
    }
}
