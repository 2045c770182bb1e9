package dev.ordo.broadcast.election;

import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.site.LocalSite;
import org.jspecify.annotations.Nullable;

/** Judges single peers by comparison with the majority. A wrong verdict costs time, and never safety. */
final class FailureDetector {
    /** The sequencer's timeout is this multiple of the longest recent pause, which excludes one heartbeat interval. */
    private static final int PAUSE_FACTOR = 4;

    /** The sequencer of view has timed out, and was last heard at heardNanos. */
    private record Alarm(Peer sequencer, long view, long heardNanos) {}

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private long congestionNanos;
    private long congestionCheckNanos;
    private long sequencerTimeoutNanos = Long.MAX_VALUE;
    private @Nullable Alarm alarm;

    /** Until when sequencers get the whole failure timeout, because a running one was replaced. */
    private long falseAlarmEndNanos;

    FailureDetector(LocalSite site, Peers peers, ReplicatedLog log) {
        this.site = site;
        this.peers = peers;
        this.log = log;
    }

    /** sequencer is the peer that this site follows in view, or null. */
    void runTimers(long view, @Nullable Peer sequencer) {
        trackCongestion();
        trackFalseAlarms(view, sequencer);
        long minTimeoutNanos = site.getElapsedNanos() < site.timeouts.startupNanos
                ? site.timeouts.initialSequencerSilenceNanos
                : site.timeouts.sequencerSilenceNanos;
        sequencerTimeoutNanos = wasMajorityLate()
                        || site.getNowNanos() < falseAlarmEndNanos
                        || site.congestion.isCongested()
                        || !isMajorityTimely()
                        || !isMajorityHeard()
                ? Long.MAX_VALUE
                : Math.max(minTimeoutNanos, PAUSE_FACTOR * estimatePauseNanos(sequencer));
    }

    /**
     * Returns the longest pause to expect of the sequencer. Its own pauses and those of half of the voters count for long. One follower's
     * pause counts only briefly: it may be the first sign of an overload, but otherwise says nothing about another machine.
     */
    private long estimatePauseNanos(@Nullable Peer sequencer) {
        long longestNanos = 0;
        for (Peer peer : peers.getAll()) {
            long pauseNanos = peer.getRecentPauseNanos();
            if (pauseNanos > longestNanos
                    && (peer.equals(sequencer)
                            || peer.hasPausedWithin(site.timeouts.singlePauseMemoryNanos)
                            || log.isMajority(
                                    peers.selectWithSelf(other -> other.getRecentPauseNanos() >= pauseNanos)))) {
                longestNanos = pauseNanos;
            }
        }
        return longestNanos;
    }

    /** A sequencer gets a quarter of the failure timeout, and more of it where sites have paused or links are congested. */
    boolean isSequencerAlive(Peer sequencer) {
        // An earlier release sends no keepalives.
        long graceNanos = sequencer.availability == null ? 3 * site.timeouts.heartbeatIntervalNanos : 0;
        return sequencer.isAlive()
                && (site.getNanosSince(sequencer.heardNanos) - graceNanos < sequencerTimeoutNanos
                        || site.hasPausedWithin(site.timeouts.sequencerSilenceNanos));
    }

    /** Notices a sequencer that was replaced, and then heard again within the failure timeout. */
    private void trackFalseAlarms(long view, @Nullable Peer sequencer) {
        if (alarm == null && sequencer != null && sequencer.isAlive() && !isSequencerAlive(sequencer)) {
            alarm = new Alarm(sequencer, view, sequencer.heardNanos);
        } else if (alarm != null && !site.isRecent(alarm.heardNanos())) {
            if (view > alarm.view() && alarm.sequencer().heardDirectlyNanos > alarm.heardNanos()) {
                falseAlarmEndNanos = site.getNowNanos() + site.timeouts.falseAlarmMemoryNanos;
            }
            alarm = null;
        }
    }

    /** If a majority is late, the cause is this site or the whole network, and no other sequencer would do better. */
    boolean isSuspected(Peer peer) {
        return !peer.isResponsive() && congestionNanos == 0 && !site.congestion.hasLinkQueues() && isMajorityTimely();
    }

    /** Returns whether a majority's links have been slow lately, so that no site's links can be judged. */
    boolean wasMajorityLate() {
        return congestionNanos > 0;
    }

    /** When all links become slow at once, other peers fall silent together with the sequencer, before any echo is late. */
    private boolean isMajorityHeard() {
        return log.isMajority(
                peers.selectWithSelf(peer -> site.getNanosSince(peer.heardNanos) < site.timeouts.missedHeartbeatNanos));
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
