package dev.ordo.broadcast.timing;

/**
 * Every timeout and interval of the broadcast, derived from its failure timeout. None affects the order's safety, except that the waits
 * for absent voters bound the rollbacks that are detected. The engine's {@code Timeouts} has the lease and the deadlines of clients.
 */
public final class ProtocolTimeouts {
    public static final int HEARTBEATS_PER_FAILURE_TIMEOUT = 8;

    /** The period over which the load is measured that paces the batches. */
    public static final long PACING_SAMPLE_NANOS = 200_000_000;

    /** The silence after which a site counts as failed. It also stands for an unknown round trip, and is the unit of ranking penalties. */
    public final long failureNanos;

    // Timers and heartbeats

    /** The interval between heartbeats, and between repetitions of other control messages. */
    public final long heartbeatIntervalNanos = scaleFailureTimeout(1, HEARTBEATS_PER_FAILURE_TIMEOUT);

    /** The interval at which all timeouts are checked. */
    public final long timerIntervalNanos = scaleFailureTimeout(1, 40);

    /** The most that protocol time advances at once, so that a site that was paused does not blame its peers for the silence. */
    public final long maxClockStepNanos = scaleFailureTimeout(1, 4);

    // Failure detection

    /** The silence after which the sequencer counts as failed, where no site has paused and no link is congested. */
    public final long sequencerSilenceNanos = scaleFailureTimeout(1, 4);

    /** The same during {@link #startupNanos}. */
    public final long initialSequencerSilenceNanos = scaleFailureTimeout(13, 20);

    /** For how long a started site has seen too little of its peers to rule out pauses. */
    public final long startupNanos = scaleFailureTimeout(12, 1);

    /** How long sequencers get the whole failure timeout after one was replaced that had only paused: an hour by default. */
    public final long falseAlarmMemoryNanos = scaleFailureTimeout(9000, 1);

    /** The longest time for which no peer is suspected after a majority was late. */
    public final long maxSuspicionDelayNanos = scaleFailureTimeout(3, 1);

    /** How long after its round trip a heartbeat's echo still counts as timely. */
    public final long timelyEchoNanos = 3 * heartbeatIntervalNanos;

    /** The longest round trip of one link that the settings allow for. */
    public final long maxRoundTripNanos = scaleFailureTimeout(1, 2);

    /** How late an echo makes its peer unresponsive. */
    public final long echoNanos = heartbeatIntervalNanos + scaleFailureTimeout(1, 1);

    /** How long a peer's pause lengthens {@link #sequencerSilenceNanos}. */
    public final long pauseMemoryNanos = scaleFailureTimeout(75, 1);

    /** The same for a pause that neither the sequencer nor half of the voters have had. */
    public final long singlePauseMemoryNanos = scaleFailureTimeout(15, 1);

    /** A longer silence was a failure, and not a pause. */
    public final long maxPauseNanos = scaleFailureTimeout(2, 1);

    /** How long a silent peer is still sent the live stream. */
    public final long streamSilenceNanos = scaleFailureTimeout(5, 1);

    /** The time without a stable entry after which the order counts as stalled. */
    public final long orderStallNanos = scaleFailureTimeout(3, 1);

    // Elections

    /** When a sequencer without a majority resigns. Its peers may only be paused, and those that run replace it without its help. */
    public final long resignationNanos = scaleFailureTimeout(3, 1);

    /** How long a site that has become eligible waits to hear of better candidates. */
    public final long candidacyDelayNanos = scaleFailureTimeout(1, 2);

    /** When the first campaign after a failure is overdue. */
    public final long firstCampaignNanos = scaleFailureTimeout(1, 2);

    /** The time that each better candidate gets before this site campaigns. */
    public final long campaignTurnNanos = scaleFailureTimeout(3, 4);

    /** The further delay of a campaign for a peer that does not seek a sequencer yet. */
    public final long undecidedPeerDelayNanos = scaleFailureTimeout(1, 4);

    /** The silence that shows a missed heartbeat. No site waits for such a successor. */
    public final long missedHeartbeatNanos = heartbeatIntervalNanos * 3 / 2;

    /** How long a site that has lost its direct links to a majority does not campaign. */
    public final long routeDiscoveryNanos = scaleFailureTimeout(3, 2);

    /** The duration of a campaign. Repeated failures multiply it. */
    public final long campaignNanos = scaleFailureTimeout(1, 1);

    // Placement and membership

    /** The age of an unsynced write from which its site ranks last among the candidates. */
    public final long slowWriteNanos = scaleFailureTimeout(1, 2);

    /** The silence of the sequencer from which a site keeps its advertised cost, because an election may be running. */
    public final long costFreezeNanos = 2 * heartbeatIntervalNanos;

    /** How long a site must have been the better sequencer before it takes over. */
    public final long placementHysteresisNanos = scaleFailureTimeout(25, 1);

    /** The least gain in latency that justifies a handover. */
    public final long minPlacementGainNanos = scaleFailureTimeout(1, 100);

    /** The lateness of timers that costs less than a worse placement of the sequencer. */
    public final long toleratedLatenessNanos = scaleFailureTimeout(1, 20);

    /** How long a site counts as starved of CPU after its timers were last late. */
    public final long starvationMemoryNanos = scaleFailureTimeout(10, 1);

    /** How long a starved sequencer waits to hear whether most sites are starved too. */
    public final long starvedSequencerNanos = scaleFailureTimeout(3, 1);

    /** How long ordering pauses for a handover. */
    public final long handoverNanos = scaleFailureTimeout(1, 1);

    /** The interval between handovers, except at a shutdown. */
    public final long handoverRetryNanos = scaleFailureTimeout(3, 1);

    /** The interval between two views for the payloads of a non-member that keeps sending. */
    public final long nonMemberViewIntervalNanos = scaleFailureTimeout(12, 1);

    // Rejoining

    /** The interval between requests to the sequencer for a rejoin or a configuration. */
    public final long requestRetryNanos = scaleFailureTimeout(1, 2);

    /** The time that a majority which could work without a starting site gets to do so. */
    public final long majorityElectionNanos = scaleFailureTimeout(4, 1);

    /** How long a starting site waits for absent voters, whose logs may expose that its disk has lost writes. */
    public final long absentVoterNanos = scaleFailureTimeout(25, 1);

    /** The same where there is an indication, but no proof, of such a loss. */
    public final long extendedAbsentVoterNanos = scaleFailureTimeout(150, 1);

    /** Lets sites connect that were added after the disk image of an only voter was taken. */
    public final long soleVoterNanos = scaleFailureTimeout(5, 1);

    /** How long a conflict of logs must last to prove a fork. Under timestamp order, acks can precede the sequencer's append. */
    public final long forkProofNanos = scaleFailureTimeout(2, 1);

    // Links and routes

    /** The silence after which a direct link counts as failed. */
    public final long linkSilenceNanos = scaleFailureTimeout(5, 8);

    /** The time within which the frames that a failed link has lost are repaired. */
    public final long reroutingNanos = scaleFailureTimeout(2, 1);

    /** A link that fails twice within this time is avoided for as long. */
    public final long flappingNanos = scaleFailureTimeout(10, 1);

    /** The age up to which a forwarded report of a site's links is used. */
    public final long linkReportNanos = scaleFailureTimeout(4, 1);

    /** How long a queue may explain a missing report. */
    public final long queuedReportNanos = scaleFailureTimeout(2, 1);

    // Estimates of delay

    /** A link's round trip is the minimum over the last one or two such windows. */
    public final long roundTripWindowNanos = scaleFailureTimeout(5, 1);

    /** A round trip up to this much above that minimum is no peak of a queue. */
    public final long linkJitterNanos = scaleFailureTimeout(1, 4);

    /** The limit of a link's queueing delay, and how long its peak is remembered. */
    public final long maxLinkQueueNanos = scaleFailureTimeout(5, 1);

    /** The limit of one sample of the mean excess, so that one pause of a peer does not dominate it. */
    public final long maxExcessSampleNanos = scaleFailureTimeout(1, 8);

    /** The mean excess from which a link is saturated. */
    public final long saturationExcessNanos = scaleFailureTimeout(1, 20);

    /** How long a burst of losses is remembered. */
    public final long retransmissionMemoryNanos = scaleFailureTimeout(2, 1);

    /** The silence after which a link no longer counts toward the congestion. */
    public final long measuredLinkSilenceNanos = scaleFailureTimeout(5, 1);

    /** Round trips that stay within {@link #pathJitterNanos} for this long are distance. One sample lasts up to two windows. */
    public final long steadyPathNanos = 3 * roundTripWindowNanos;

    public final long pathJitterNanos = scaleFailureTimeout(1, 100);

    /** The period over which the least latency of this site's payloads is taken. */
    public final long latencySampleNanos = scaleFailureTimeout(1, 4);

    /** The excess of that latency which is left to jitter and to the loss of a near peer. */
    public final long latencyToleranceNanos = scaleFailureTimeout(1, 8);

    // Payloads

    /** When an origin sends an unordered payload again. Repeated timeouts multiply it. */
    public final long resubmissionNanos = scaleFailureTimeout(1, 1);

    /** The most that a payload's transfer on a slow link adds to that. */
    public final long maxSlowTransferNanos = scaleFailureTimeout(3, 1);

    /** How long a payload may trail its seqno before it is requested. */
    public final long latePayloadNanos = scaleFailureTimeout(1, 80);

    /** What retransmissions of the transport add to that. */
    public final long retransmittedPayloadNanos = scaleFailureTimeout(5, 1);

    /** How long a late payload's link counts as congested, beside a time for each byte. */
    public final long minBacklogNanos = scaleFailureTimeout(1, 1);

    /** The limit of that time. */
    public final long maxBacklogNanos = scaleFailureTimeout(10, 1);

    /** The silence of an origin after which its payloads are dropped. */
    public final long payloadExpiryNanos = scaleFailureTimeout(5, 1);

    /** A requested payload that arrives within this time widens the window of requests. */
    public final long minTimelyPayloadNanos = scaleFailureTimeout(1, 4);

    /** So does one that arrives within a round trip and this time. */
    public final long timelyPayloadMarginNanos = scaleFailureTimeout(1, 8);

    /** The age of a seqno without its payload from which its origin is late. */
    public final long lateOriginNanos = scaleFailureTimeout(1, 2);

    /** The silence after which a follower no longer expects an origin's payloads from it. */
    public final long originSilenceNanos = 2 * heartbeatIntervalNanos;

    /** The silence after which a follower stops waiting for the peer that it has asked for payloads. */
    public final long payloadSourceSilenceNanos = heartbeatIntervalNanos * 3 / 2;

    /** How long no link is assumed to have spare capacity after several origins were late at once. */
    public final long lateOriginsMemoryNanos = scaleFailureTimeout(25, 1);

    /** How long a single late origin counts as slow. */
    public final long slowOriginMemoryNanos = scaleFailureTimeout(5, 1);

    // Log repair

    /** How long this site's log may trail a peer's before a repair starts. */
    public final long repairLagNanos = scaleFailureTimeout(1, 4);

    /** The same while the entries are on their way. */
    public final long congestedRepairLagNanos = scaleFailureTimeout(1, 1);

    /** The same while the links have queues and the sequencer works. */
    public final long queuedRepairLagNanos = scaleFailureTimeout(5, 1);

    /** A response within a round trip and this time widens the window quickly. */
    public final long timelyRepairMarginNanos = scaleFailureTimeout(1, 2);

    /** How long after its last progress a repair keeps following its source's log. */
    public final long repairFollowNanos = scaleFailureTimeout(1, 2);

    /** When a request is repeated whose successor was answered. */
    public final long overtakenRequestNanos = scaleFailureTimeout(1, 2);

    /** The time without progress after which a repair changes its source. */
    public final long repairStallNanos = scaleFailureTimeout(2, 1);

    /** How long no peer must have retained the next entry before a state transfer starts. */
    public final long stateTransferDelayNanos = scaleFailureTimeout(2, 1);

    /** How long a source that has failed ranks behind the others. */
    public final long failedSourceMemoryNanos = scaleFailureTimeout(5, 1);

    /** The most that repeated timeouts lengthen the wait for a response. */
    public final long maxRepairBackoffNanos = scaleFailureTimeout(8, 1);

    // Timestamp order

    /** How long the sites must have been ready before a phase starts. Each phase that lags doubles it. */
    public final long minPhaseDelayNanos = scaleFailureTimeout(4, 1);

    /** The limit of that delay. */
    public final long maxPhaseDelayNanos = scaleFailureTimeout(256, 1);

    /** The least interval between two bounds of one stamper. */
    public final long minBoundIntervalNanos = scaleFailureTimeout(1, 400);

    /** The silence of the sequencer after which a follower stops stamping. */
    public final long phaseSilenceNanos = scaleFailureTimeout(1, 2);

    /** The time without progress of the merge that closes a phase. */
    public final long phaseStallNanos = scaleFailureTimeout(1, 4);

    /** The lag of the merge that closes a phase. */
    public final long phaseLagNanos = scaleFailureTimeout(3, 8);

    /** The time without progress after which a new view ends a closed phase. */
    public final long closedPhaseStallNanos = scaleFailureTimeout(3, 8);

    /** The time after which it does so in any case. */
    public final long closedPhaseNanos = scaleFailureTimeout(1, 1);

    public ProtocolTimeouts(long failureNanos) {
        // The assignment precedes the initializers of the other fields.
        this.failureNanos = failureNanos;
        super();
    }

    private long scaleFailureTimeout(int numerator, int denominator) {
        return failureNanos * numerator / denominator;
    }
}
