package dev.ordo.broadcast.election;

import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.LocalSite;

/** Judges single peers by comparison with the majority. A wrong verdict costs time, and never safety. */
final class FailureDetector {
    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private long congestionNanos;
    private long congestionCheckNanos;
    private long sequencerTimeoutNanos = Long.MAX_VALUE;

    FailureDetector(LocalSite site, Peers peers, ReplicatedLog log) {
        this.site = site;
        this.peers = peers;
        this.log = log;
    }

    void runTimers() {
        trackCongestion();
        long longestPauseNanos = 0;
        for (Peer peer : peers.getAll()) {
            longestPauseNanos = Math.max(longestPauseNanos, peer.getRecentPauseNanos());
        }
        sequencerTimeoutNanos = wasMajorityLate() || site.congestion.isCongested() || !isMajorityTimely()
                ? Long.MAX_VALUE
                : site.timeouts.sequencerSilenceNanos + 2 * longestPauseNanos;
    }

    /** A sequencer gets half of the failure timeout, and more of it where sites have paused or links are congested. */
    boolean isSequencerAlive(Peer sequencer) {
        return sequencer.isAlive() && site.getNanosSince(sequencer.expectedNanos) < sequencerTimeoutNanos;
    }

    /** If a majority is late, the cause is this site or the whole network, and no other sequencer would do better. */
    boolean isSuspected(Peer peer) {
        return !peer.isResponsive() && congestionNanos == 0 && !site.congestion.hasLinkQueues() && isMajorityTimely();
    }

    /** Returns whether a majority's links have been slow lately, so that no site's links can be judged. */
    boolean wasMajorityLate() {
        return congestionNanos > 0;
    }

    private boolean isMajorityTimely() {
        return log.isMajority(peers.selectWithSelf(peer -> peer.hasTimelyHeartbeats() && peer.isResponsive()));
    }

    /** Queues drain at different times, so no peer is suspected for as long as a connected majority was late. */
    private void trackCongestion() {
        boolean isMajorityLate = !isMajorityTimely()
                && log.isMajority(peers.selectWithSelf(peer -> site.isRecent(peer.heardDirectlyNanos)));
        long elapsedNanos = Math.min(site.getNanosSince(congestionCheckNanos), site.timeouts.failureNanos);
        congestionCheckNanos = site.getNowNanos();
        congestionNanos = Math.clamp(
                congestionNanos + (isMajorityLate ? elapsedNanos : -elapsedNanos),
                0,
                site.timeouts.maxSuspicionDelayNanos);
    }
}
