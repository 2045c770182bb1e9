package dev.ordo.broadcast.election;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.site.LocalSite;
import org.jspecify.annotations.Nullable;

/**
 * The safety core of elections, without any timer. As in Raft, a site votes once in a view, only for a log that is at least
 * as new as its own, and reveals its vote only once that is durable.
 */
final class Ballot {
    private final LocalSite site;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private Vote vote;
    /** False from start-up until the site has rejoined or resumed. Until then it neither votes nor acks. */
    private boolean isVoting;

    private boolean hasRejoinVote;
    private @Nullable VoteGrant unsentGrant;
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
        return grantSet;
    }

    /** Returns whether a candidate has won the current view. */
    boolean hasQuorum() {
        return disk.isVoteDurable() && log.isMajority(grantSet | SiteSet.of(site.id));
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
        writeVote(new Vote(view, candidateSiteId, vote.isSuspect()));
    }

    void handleVoteRequest(int candidateSiteId, VoteRequest request) {
        boolean isAcceptable = isVoting && !log.getLastPosition().isAfter(request.lastPosition());
        if (request.view() > vote.view()) {
            enterView(request.view(), isAcceptable ? candidateSiteId : 0);
        } else if (request.view() == vote.view() && isAcceptable && vote.candidateSiteId() == 0) {
            writeVote(new Vote(vote.view(), candidateSiteId, vote.isSuspect()));
        }
        if (isAcceptable && request.view() == vote.view() && vote.candidateSiteId() == candidateSiteId) {
            unsentGrant = new VoteGrant(vote.view(), request.incarnation());
        }
    }

    void handleVoteGrant(int voterSiteId, VoteGrant grant) {
        if (grant.view() == vote.view() && grant.candidateIncarnation() == site.incarnation) {
            grantSet |= SiteSet.of(voterSiteId);
        }
    }

    /** Lets a durable vote take effect, and returns the grant that waited for it, once. */
    @Nullable
    VoteGrant takeDurableGrant() {
        if (!disk.isVoteDurable()) {
            return null;
        }
        isVoting |= hasRejoinVote;
        VoteGrant grant = unsentGrant;
        unsentGrant = null;
        return grant;
    }

    private void writeVote(Vote nextVote) {
        vote = nextVote;
        disk.writeVote(nextVote);
    }
}
