package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.LaneUpdate;
import dev.ordo.broadcast.Message.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phases of a view in which all sites merge the origins' lanes, in place of the sequencer's assignments. Acks,
 * stability, repair and elections are the same in both cases.
 *
 * <p>The sequencer starts a phase at the end of its log. It closes the phase by no longer raising its own lane's bound,
 * beyond which no site can merge, and assigns seqnos again once its log has reached that bound. If a lane has failed, it
 * cannot know how far the others have merged, so it starts a new view.
 */
final class TimestampOrder {
    /** An update repeats the stamps of this many intervals, which exceeds the time for which the outbox holds one. */
    private static final int REPEATED_INTERVAL_COUNT = 16;

    /** This site's state in the latest phase that it knows. */
    private final class PhaseState {
        final Phase phase;
        final LaneMerge merge;
        final LaneClock clock = new LaneClock(site);
        final long startNanos = site.getNowNanos();

        /** Null until the log has reached the start of the phase. */
        @Nullable
        LaneWriter writer;

        /** At a follower: when the sequencer last sent an update. */
        long heardNanos;

        /** At the sequencer: when it fixed its bound, or 0. */
        long closedNanos;

        PhaseState(Phase phase) {
            this.phase = phase;
            merge = new LaneMerge(site, log, pool, new PayloadFetcher(site, peers), phase);
        }
    }

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final Election election;
    private final Sequencer sequencer;
    private final Outbox outbox;
    private final PhasePolicy policy;

    private @Nullable PhaseState latestState;
    private long sampledLaneSet;
    private long publishedNanos;
    private long repeatedNanos;
    private long mergedNanos;

    TimestampOrder(
            LocalSite site,
            Peers peers,
            ReplicatedLog log,
            PayloadPool pool,
            Election election,
            Sequencer sequencer,
            Outbox outbox,
            PhasePolicy policy) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.pool = pool;
        this.election = election;
        this.sequencer = sequencer;
        this.outbox = outbox;
        this.policy = policy;
    }

    /** Returns the sites of the running phase, or the empty set. */
    long getLaneSet() {
        PhaseState state = findRunningState();
        return state == null ? SiteSet.EMPTY : state.phase.laneSet();
    }

    /** Returns whether this site is the sequencer, and waits for the last entries of a phase. */
    boolean isClosing() {
        PhaseState state = findRunningState();
        return state != null && state.closedNanos != 0;
    }

    void handleUpdate(Peer peer, LaneUpdate update) {
        Phase phase = update.phase();
        boolean isFromSequencer = phase.view() == election.getView() && peer.id == election.getSequencerId();
        if (isFromSequencer && (latestState == null || phase.isAfter(latestState.phase))) {
            latestState = new PhaseState(phase);
        }
        PhaseState state = latestState;
        if (state == null || !phase.equals(state.phase)) {
            return;
        }
        state.merge.recordUpdate(peer.id, update);
        if (isFromSequencer) {
            state.heardNanos = site.getNowNanos();
            state.clock.synchronize(update.boundMicros(), peer.getRoundTripNanos());
        }
    }

    /** Ends the running phase and postpones the next, if this site is the sequencer. */
    void closePhase() {
        policy.postponePhase();
        PhaseState state = findRunningState();
        if (state != null && state.closedNanos == 0 && election.getRole() == Role.SEQUENCER) {
            state.closedNanos = site.getNowNanos();
        }
    }

    void runTimers() {
        boolean isSequencer = election.getRole() == Role.SEQUENCER;
        policy.runTimers(isSequencer);
        if (sampledLaneSet != getLaneSet()) {
            sampledLaneSet = getLaneSet();
            site.queueDelay.resetBase(site.getNowNanos());
        }
        PhaseState state = findRunningState();
        if (isSequencer && state != null) {
            supervisePhase(state);
        } else if (sequencer.isOrdering() && policy.shouldStartPhase()) {
            startPhase();
        }
    }

    /** Publishes this site's lane and merges all lanes. Returns the nanoseconds until it should be called again. */
    long flush(int intervalFactor) {
        PhaseState state = findRunningState();
        if (state == null || election.suspectsSequencer()) {
            return Long.MAX_VALUE;
        }
        long intervalNanos = Math.max(site.settings.coalescingNanos(), site.failureTimeoutNanos / 400) * intervalFactor;
        // The bound usually leaves with a payload, which a busy site sends at least this often.
        long maxIdleNanos = intervalNanos * 7 / 4;
        LaneWriter writer = findWriter(state);
        if (writer != null
                && (site.getNanosSince(publishedNanos) >= maxIdleNanos
                        || (state.closedNanos == 0 && writer.hasUnstampedPayload()))) {
            publishLane(state, writer, intervalNanos);
        }
        long delayNanos = writer == null ? Long.MAX_VALUE : maxIdleNanos - site.getNanosSince(publishedNanos);
        if (site.getNanosSince(mergedNanos) < intervalNanos) {
            return Math.min(delayNanos, intervalNanos - site.getNanosSince(mergedNanos));
        }
        long lastSeqno = log.getLastSeqno();
        state.merge.flush();
        if (log.getLastSeqno() != lastSeqno) {
            mergedNanos = site.getNowNanos();
            site.mergedEntryCount += log.getLastSeqno() - lastSeqno;
        }
        if (state.closedNanos != 0 && state.merge.hasReachedOwnBound()) {
            sequencer.setSuspended(false);
        }
        return delayNanos;
    }

    private @Nullable PhaseState findRunningState() {
        PhaseState state = latestState;
        if (state == null || state.phase.view() != election.getView()) {
            return null;
        }
        boolean isRunning = election.getRole() == Role.SEQUENCER
                ? sequencer.isSuspended()
                : site.getNanosSince(state.heardNanos) < site.failureTimeoutNanos / 2;
        return isRunning ? state : null;
    }

    /** Only the incarnation that the log names at the start of the phase may write the lane. */
    private @Nullable LaneWriter findWriter(PhaseState state) {
        if (state.writer == null
                && log.getLastPosition().equals(new LogPosition(state.phase.view(), state.phase.startSeqno()))
                && log.getLastState().getIncarnation(site.id) == site.incarnation) {
            state.writer = new LaneWriter(site, log, pool, state.phase);
        }
        return state.writer;
    }

    private void startPhase() {
        long number = latestState == null ? 1 : latestState.phase.number() + 1;
        PhaseState state =
                new PhaseState(new Phase(election.getView(), number, log.getLastSeqno(), policy.getLaneSet()));
        LaneWriter writer = findWriter(state);
        if (writer != null) {
            latestState = state;
            sequencer.setSuspended(true);
            publishLane(state, writer, 0);
        }
    }

    private void publishLane(PhaseState state, LaneWriter writer, long intervalNanos) {
        publishedNanos = site.getNowNanos();
        if (state.closedNanos == 0) {
            writer.advance(state.clock.getMicros());
        }
        LaneUpdate update = writer.createUpdate(REPEATED_INTERVAL_COUNT * intervalNanos / 1000);
        state.merge.recordUpdate(site.id, update);
        if (site.getNanosSince(repeatedNanos) < site.settings.getHeartbeatIntervalNanos()) {
            outbox.replaceLaneUpdate(update);
        } else {
            repeatedNanos = site.getNowNanos();
            peers.sendToAll(state.phase.laneSet(), Channel.CONTROL, writer.createUpdate(Long.MAX_VALUE));
        }
    }

    /** The merge normally lags by the longest one-way delay, which is under a quarter of the failure timeout. */
    private void supervisePhase(PhaseState state) {
        long mergedMicros = state.merge.getMergedMicros();
        long lagNanos = mergedMicros == Lane.UNKNOWN_MICROS
                ? site.getNanosSince(state.startNanos) / 2
                : (state.clock.getMicros() - mergedMicros) * 1000;
        if (state.closedNanos == 0 && lagNanos > site.failureTimeoutNanos * 3 / 8) {
            policy.recordLag();
            closePhase();
        } else if (state.closedNanos != 0 || policy.getLaneSet() != state.phase.laneSet()) {
            closePhase();
            if (lagNanos > site.failureTimeoutNanos / 2
                    && site.getNanosSince(state.closedNanos) > site.failureTimeoutNanos / 4) {
                election.renewView(policy.canRemainSequencer());
            }
        }
    }
}
