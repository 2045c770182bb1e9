package dev.ordo.broadcast.timestamp;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.Phase;
import dev.ordo.broadcast.message.Message.Stamper;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.order.Outbox;
import dev.ordo.broadcast.order.Sequencer;
import dev.ordo.broadcast.payload.PayloadFetcher;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phases of a view in which all sites merge the origins' lanes, in place of the sequencer's assignments. Acks,
 * stability, repair and elections are the same in both cases.
 *
 * <p>The sequencer starts a phase at the end of its log. It closes the phase by no longer raising its own bound,
 * beyond which no site can merge, and assigns seqnos again once its log has reached that bound. If a stamper has failed, it
 * cannot know how far the others have merged, so it starts a new view.
 */
public final class TimestampOrder {
    /** An update repeats the stamps of this many intervals, which exceeds the time for which the outbox holds one. */
    private static final int REPEATED_INTERVAL_COUNT = 16;

    /** This site's state in the latest phase that it knows. */
    private final class PhaseState {
        final Phase phase;
        final StreamMerge merge;
        final SequencerClock clock = new SequencerClock(site);
        final long startNanos = site.getNowNanos();

        /** Null unless this site is a stamper, and its log has reached the start of the phase. */
        @Nullable
        StreamWriter writer;

        /** At a follower: when the sequencer last sent an update. */
        long heardNanos;

        /** At the sequencer: when it fixed its bound, or 0. */
        long closedNanos;

        /** At the sequencer: the merged timestamp when it was last seen to rise, and that moment. */
        long progressMicros = OriginStream.UNKNOWN_MICROS;

        long progressNanos = startNanos;

        PhaseState(Phase phase) {
            this.phase = phase;
            merge = new StreamMerge(site, log, pool, new PayloadFetcher(site, peers), phase);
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
    private boolean wasRunning;
    private long publishedNanos;
    private long repeatedNanos;
    private long mergedNanos;

    public TimestampOrder(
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

    /** Returns the sites that the next seqno depends on: the sequencer, if any, and the other stampers of a running phase. */
    public List<Stamper> getStampers() {
        PhaseState state = findRunningState();
        if (state != null) {
            return state.phase.stampers();
        }
        return election.hasWorkingSequencer() ? List.of(new Stamper(election.getSequencerId(), 0)) : List.of();
    }

    /** Returns whether this site is the sequencer, and waits for the last entries of a phase. */
    public boolean isClosing() {
        PhaseState state = findRunningState();
        return state != null && state.closedNanos != 0;
    }

    public void handleUpdate(Peer peer, LaneUpdate update) {
        Phase phase = update.phase();
        boolean isFromSequencer = phase.view() == election.getView() && peer.id == election.getSequencerId();
        if (isFromSequencer && (latestState == null || phase.isAfter(latestState.phase))) {
            latestState = new PhaseState(phase);
        }
        PhaseState state = latestState;
        if (state == null || !phase.equals(state.phase)) {
            return;
        }
        state.merge.recordUpdate(update);
        if (isFromSequencer) {
            state.heardNanos = site.getNowNanos();
            state.clock.synchronize(update.boundMicros(), peer.getRoundTripNanos());
        }
    }

    /** Ends the running phase and postpones the next, if this site is the sequencer. */
    public void closePhase() {
        policy.postponePhase();
        PhaseState state = findRunningState();
        if (state != null && state.closedNanos == 0 && election.getRole() == Role.SEQUENCER) {
            state.closedNanos = site.getNowNanos();
        }
    }

    public void runTimers() {
        boolean isSequencer = election.getRole() == Role.SEQUENCER;
        policy.runTimers(isSequencer);
        PhaseState state = findRunningState();
        if (wasRunning != (state != null)) {
            wasRunning = !wasRunning;
            site.congestion.resetBaseLatency(site.getNowNanos());
        }
        if (isSequencer && state != null) {
            supervisePhase(state);
        } else if (sequencer.isOrdering() && policy.shouldStartPhase()) {
            startPhase();
        }
    }

    /** Publishes this site's lane and merges all lanes. Returns the nanoseconds until it should be called again. */
    public long flush(int intervalFactor) {
        PhaseState state = findRunningState();
        if (state == null || election.suspectsSequencer()) {
            return Long.MAX_VALUE;
        }
        long intervalNanos =
                Math.max(site.settings.coalescingNanos(), site.timeouts.minBoundIntervalNanos) * intervalFactor;
        // The bound usually leaves with a payload, which a busy site sends at least this often.
        long maxIdleNanos = intervalNanos * 7 / 4;
        StreamWriter writer = findWriter(state);
        long delayNanos = Long.MAX_VALUE;
        if (writer != null) {
            // An origin paces its own payloads; the sequencer receives those of many.
            long busyNanos = election.getRole() == Role.SEQUENCER ? intervalNanos : 0;
            boolean isBusy = state.closedNanos == 0 && writer.hasUnstampedPayload();
            delayNanos = (isBusy ? busyNanos : maxIdleNanos) - site.getNanosSince(publishedNanos);
            if (delayNanos <= 0) {
                publishLanes(state, writer, intervalNanos);
                delayNanos = maxIdleNanos;
            }
        }
        // Shorter than the interval, so that it does not delay the sequencer's paced updates.
        long mergeDelayNanos = intervalNanos * 3 / 4 - site.getNanosSince(mergedNanos);
        if (mergeDelayNanos > 0) {
            return Math.min(delayNanos, mergeDelayNanos);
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
                : site.getNanosSince(state.heardNanos) < site.timeouts.phaseSilenceNanos;
        return isRunning ? state : null;
    }

    /** Only the incarnation that the log names at the start of the phase may write the lane. */
    private @Nullable StreamWriter findWriter(PhaseState state) {
        if (state.writer == null
                && state.phase.getStamper(site.id).siteId() == site.id
                && log.getLastPosition().equals(new LogPosition(state.phase.view(), state.phase.startSeqno()))
                && log.getLastState().getIncarnation(site.id) == site.incarnation) {
            state.writer = new StreamWriter(site.id, log, pool, state.phase);
        }
        return state.writer;
    }

    private void startPhase() {
        List<Stamper> stampers = policy.selectStampers();
        if (stampers.size() < 2) {
            policy.postponePhase();
            return;
        }
        long number = latestState == null ? 1 : latestState.phase.number() + 1;
        PhaseState state = new PhaseState(
                new Phase(election.getView(), number, log.getLastSeqno(), policy.getLaneSet(), stampers));
        StreamWriter writer = findWriter(state);
        if (writer != null) {
            latestState = state;
            sequencer.setSuspended(true);
            publishLanes(state, writer, 0);
        }
    }

    private void publishLanes(PhaseState state, StreamWriter writer, long intervalNanos) {
        publishedNanos = site.getNowNanos();
        if (state.closedNanos == 0) {
            writer.advance(state.clock.getMicros());
        }
        boolean isSequencer = election.getRole() == Role.SEQUENCER;
        LaneUpdate update = writer.createUpdate(isSequencer ? 0 : REPEATED_INTERVAL_COUNT * intervalNanos / 1000);
        state.merge.recordUpdate(update);
        if (site.getNanosSince(repeatedNanos) >= site.timeouts.heartbeatIntervalNanos) {
            repeatedNanos = site.getNowNanos();
            peers.sendToAll(state.phase.laneSet(), Channel.CONTROL, writer.createUpdate(Long.MAX_VALUE));
        } else if (isSequencer) {
            peers.sendToAll(state.phase.laneSet(), Channel.CONTROL, update);
        } else {
            outbox.replaceLaneUpdate(update);
        }
    }

    /** The merge normally lags by at most the longest one-way delay, which is under a quarter of the failure timeout. */
    private void supervisePhase(PhaseState state) {
        long mergedMicros = state.merge.getMergedMicros();
        if (mergedMicros > state.progressMicros) {
            state.progressMicros = mergedMicros;
            state.progressNanos = site.getNowNanos();
        }
        boolean hasStarted = mergedMicros != OriginStream.UNKNOWN_MICROS;
        // The first bounds need a round trip.
        long idleNanos = site.getNanosSince(state.progressNanos) - (hasStarted ? 0 : site.timeouts.maxRoundTripNanos);
        long lagNanos = hasStarted ? (state.clock.getMicros() - mergedMicros) * 1000 : 0;
        if (state.closedNanos == 0) {
            if (idleNanos > site.timeouts.phaseStallNanos || lagNanos > site.timeouts.phaseLagNanos) {
                policy.recordLag();
                closePhase();
            } else if (policy.getLaneSet() != state.phase.laneSet()) {
                closePhase();
            }
            return;
        }
        policy.postponePhase();
        if (idleNanos > site.timeouts.closedPhaseStallNanos + site.congestion.getQueueAllowanceNanos()
                || site.getNanosSince(state.closedNanos)
                        > site.timeouts.closedPhaseNanos + site.congestion.getQueueAllowanceNanos()) {
            election.renewView(policy.canRemainSequencer());
        }
    }
}
