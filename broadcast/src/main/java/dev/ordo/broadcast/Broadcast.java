package dev.ordo.broadcast;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.Delivery;
import dev.ordo.broadcast.log.DeliveryListener;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.LogStore;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.membership.Heartbeats;
import dev.ordo.broadcast.membership.Membership;
import dev.ordo.broadcast.membership.Placement;
import dev.ordo.broadcast.membership.RemovedSites;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.Ack;
import dev.ordo.broadcast.message.Message.ConfigurationRequest;
import dev.ordo.broadcast.message.Message.Handover;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.LogRequest;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.message.Message.Order;
import dev.ordo.broadcast.message.Message.PayloadRequest;
import dev.ordo.broadcast.message.Message.RejoinRequest;
import dev.ordo.broadcast.message.Message.Relayed;
import dev.ordo.broadcast.message.Message.Submission;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteOffer;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.message.MessageCodec;
import dev.ordo.broadcast.order.BatchPacing;
import dev.ordo.broadcast.order.Follower;
import dev.ordo.broadcast.order.Outbox;
import dev.ordo.broadcast.order.Sequencer;
import dev.ordo.broadcast.order.Stability;
import dev.ordo.broadcast.order.Submissions;
import dev.ordo.broadcast.payload.LostHistoryFilter;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.rejoin.ForkDetector;
import dev.ordo.broadcast.rejoin.Rejoining;
import dev.ordo.broadcast.repair.LogRepair;
import dev.ordo.broadcast.repair.LogServer;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.timestamp.PhasePolicy;
import dev.ordo.broadcast.timestamp.TimestampOrder;
import dev.ordo.broadcast.wire.WireFormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One site's total order broadcast. One thread owns it: the driver passes all events that are ready, calls
 * {@link #flush}, and waits for the next event or the returned delay.
 *
 * <p>An {@link AssertionError} from any method means a broken invariant, and must halt the site.
 */
public final class Broadcast {
    /** Timers run this many times per failure timeout. */
    private final LocalSite site;

    private final Peers peers;
    private final DiskQueue disk;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final LostHistoryFilter historyFilter;
    private final Election election;
    private final Delivery delivery;
    private final Outbox outbox;
    private final BatchPacing pacing;
    private final Submissions submissions;
    private final Sequencer sequencer;
    private final Follower follower;
    private final Stability stability;
    private final Rejoining rejoining;
    private final ForkDetector forks;
    private final LogRepair repair;
    private final LogServer logServer;
    private final Placement placement;
    private final Membership membership;
    private final Heartbeats heartbeats;
    private final RemovedSites removedSites;
    private final TimestampOrder timestampOrder;

    private boolean isStarted;
    private final boolean needsLogReset;
    private long nextTimerNanos;
    private @Nullable Configuration announcedConfiguration;
    private @Nullable Configuration proposedConfiguration;
    private long proposedNanos;

    /**
     * Creates a site's broadcast. It has no effect before the first event or {@link #flush}.
     *
     * @param vote the vote on disk, marked suspect if the disk may have lost writes
     * @param nanoClock a monotonic clock
     * @param random must not repeat its values across restarts, since it draws the incarnation
     */
    public Broadcast(
            int siteId,
            BroadcastSettings settings,
            Vote vote,
            RecoveredLog recoveredLog,
            Network network,
            LogStore logStore,
            DeliveryListener listener,
            LongSupplier nanoClock,
            RandomGenerator random) {
        if (!recoveredLog.hasBase && !vote.isSuspect()) {
            throw new IllegalArgumentException(
                    "an empty site needs a suspect vote: siteId=%d, vote=%s".formatted(siteId, vote));
        }
        site = new LocalSite(siteId, settings, nanoClock, random);
        peers = new Peers(site, network);
        disk = new DiskQueue(site, logStore, recoveredLog.getLastSeqno());
        log = new ReplicatedLog(site, disk, recoveredLog);
        needsLogReset = recoveredLog.needsReset();
        pool = new PayloadPool(site);
        historyFilter = new LostHistoryFilter(log, pool);
        election = new Election(site, peers, log, disk, vote);
        delivery = new Delivery(site, log, disk, listener, recoveredLog);
        pacing = new BatchPacing(site, peers, log, disk);
        outbox = new Outbox(site, peers, log, pacing);
        submissions = new Submissions(site, peers, outbox, log, pool, election);
        sequencer = new Sequencer(site, peers, log, pool, election);
        follower = new Follower(site, peers, log, disk, pool, election);
        stability = new Stability(site, peers, log, disk, election, outbox);
        rejoining = new Rejoining(site, peers, log, disk, election, recoveredLog);
        forks = new ForkDetector(site, log, election, delivery, recoveredLog);
        repair = new LogRepair(site, peers, log, disk, election, delivery);
        logServer = new LogServer(site, peers, log, disk, pool, election);
        placement = new Placement(site, peers, log, disk, election, sequencer);
        membership = new Membership(site, peers, log, election, sequencer, placement);
        heartbeats = new Heartbeats(site, peers, log, disk, election, delivery, stability, rejoining, placement, forks);
        removedSites = new RemovedSites(peers, log, network, heartbeats);
        PhasePolicy policy = new PhasePolicy(site, peers, log, heartbeats, placement);
        timestampOrder = new TimestampOrder(site, peers, log, pool, election, sequencer, outbox, policy);
    }

    /** Returns the nonzero number that identifies this run of the site in its payloads. Any thread may call it. */
    public long getIncarnation() {
        return site.incarnation;
    }

    /**
     * Submits a payload and returns its counter: 1, 2, 3 and so on. It is resubmitted until it is stable or
     * {@link #endSubmissionEpoch} is called. The caller bounds what it has pending, and never modifies the array.
     */
    public long submit(byte[] data) {
        return submissions.submit(data);
    }

    /**
     * Stops resubmitting the pending payloads and configuration change. Each of those payloads is ordered either before
     * the next submitted one, or never.
     */
    public void endSubmissionEpoch() {
        submissions.endEpoch();
        proposedConfiguration = null;
    }

    /**
     * Proposes the result of {@link Configuration#putSite}, {@link Configuration#removeSite} or {@link Configuration#beginTakeover}. It is retried until a
     * configuration with that version is stable; compare the delivered entry to learn whether this proposal won.
     */
    public void proposeConfiguration(Configuration configuration) {
        proposedConfiguration = configuration;
        proposedNanos = 0;
    }

    /** Sets the absence of a voter after which this site, as the sequencer, gives its vote to a standby. By default it never does. */
    public void setTakeoverTimeout(long timeoutNanos) {
        membership.setTakeoverTimeout(timeoutNanos);
    }

    /**
     * Recovers from a majority that is lost for good: this site becomes the only voter and its log becomes the order.
     * Commits that this site lacks are lost. The other survivors stay in the configuration and are promoted again.
     */
    public void forceConfiguration(Set<Integer> survivorSiteIds) {
        beginEvent();
        if (delivery.awaitsState() || log.getConfiguration().findSite(site.id).isEmpty()) {
            throw new IllegalStateException(
                    "only a configured site with a complete state can force a configuration: siteId=" + site.id);
        }
        membership.forceConfiguration(survivorSiteIds);
    }

    /** Handles a frame that the authenticated site sent. Throws {@link WireFormatException} if it is malformed. */
    public void handleFrame(int sourceSiteId, byte[] frame) {
        beginEvent();
        Peer peer = getSender(sourceSiteId);
        if (removedSites.isRemoved(peer.id)) {
            peer.droppedFrameNanos = site.getNowNanos();
            return;
        }
        Message message = MessageCodec.decode(frame);
        if (!(message instanceof Relayed relayed)) {
            receiveMessage(peer, message, true);
            return;
        }
        if (!forks.hasConflict(peer.id)) {
            peer.recordFrame(true);
        }
        if (relayed.destinationSiteId() == site.id) {
            receiveRelayed(peer, relayed);
        } else if (relayed.sourceSiteId() == sourceSiteId) {
            peers.forward(relayed, frame);
        }
    }

    private void receiveRelayed(Peer relay, Relayed relayed) {
        Message message = MessageCodec.decode(relayed.frame());
        // Only the relay vouches for the source, so it needs the same right.
        if (needsMembership(message) && !SiteSet.contains(log.getRecipientSet(), relay.id)) {
            return;
        }
        if (message instanceof Relayed next
                && next.sourceSiteId() == relayed.sourceSiteId()
                && next.destinationSiteId() != site.id) {
            peers.forward(next, relayed.frame());
        } else if (!removedSites.isRemoved(getSender(relayed.sourceSiteId()).id)) {
            receiveMessage(getSender(relayed.sourceSiteId()), message, false);
        }
    }

    /** A site outside the configuration may neither read rows nor steer the cluster. */
    private static boolean needsMembership(Message message) {
        return switch (message) {
            case Submission _, PayloadRequest _, Handover _, ConfigurationRequest _, RejoinRequest _, Relayed _ -> true;
            default -> false;
        };
    }

    /**
     * Reports that the site has closed an established connection for {@link Channel#CONTROL}, as its operating system does
     * when its process dies. It then counts as failed without a timeout, until it is heard again. This call is optional.
     */
    public void handleDisconnect(int siteId) {
        beginEvent();
        getSender(siteId).recordDisconnect();
        nextTimerNanos = 0;
    }

    /** Reports that congestion has delayed frames from siteId, which will still arrive. Repairs then wait. This call is optional. */
    public void handleCongestion(int siteId) {
        beginEvent();
        getSender(siteId).link.recordRetransmissions();
    }

    /** Reports that all writes up to {@code writeId}, inclusive, are durable. */
    public void handleWritesSynced(long writeId) {
        disk.handleWritesSynced(writeId);
    }

    /** Answers {@link LogStore#readEntries}. */
    public void handleEntriesRead(long readId, List<Entry> entries) {
        disk.handleEntriesRead(readId, entries);
    }

    /** Reports the first seqno that the log retains. Only applied entries may be trimmed. */
    public void handleLogTrimmed(long firstSeqno) {
        log.setFirstSeqno(firstSeqno);
    }

    /** Reports that the entries up to {@code seqno}, inclusive, are applied. Once per batch is enough. */
    public void handleApplied(long seqno) {
        delivery.handleApplied(seqno);
    }

    /** Has the applied state kept if a checkpoint at checkpointSeqno mayLackEntries of the stable state, which it is given. */
    public void protectStableEntries(long checkpointSeqno, Predicate<OrderState> mayLackEntries) {
        beginEvent();
        if (mayLackEntries.test(log.getStableState())) {
            delivery.reportLostEntries(
                    "the checkpoint at seqno=%d may lack entries that were stable here, up to stableSeqno=%d"
                            .formatted(checkpointSeqno, log.getStableSeqno()));
        }
    }

    /**
     * Starts replacing the applied state by a peer's checkpoint, whose stored state is {@code checkpoint}. Delivery
     * stops, and entries that were delivered only optimistically are discarded. The log is reset unless it covers the
     * checkpoint, and follows the live stream meanwhile. It may be called again with another checkpoint. Once the
     * checkpoint is installed, restart the site from its disk.
     */
    public void beginStateTransfer(OrderState checkpoint) {
        beginEvent();
        long seqno = checkpoint.getSeqno();
        if (checkpoint.getView() > log.getStableState().getView() && !checkpoint.mayExtend(log.getStableState())) {
            delivery.reportLostEntries(
                    "the checkpoint at seqno=%d lacks entries that were stable here, up to stableSeqno=%d"
                            .formatted(seqno, log.getStableSeqno()));
        }
        delivery.beginStateTransfer();
        repair.cancel();
        election.observeView(checkpoint.getView());
        if (log.covers(checkpoint)) {
            log.markStable(seqno);
        } else {
            election.resign();
            log.reset(checkpoint);
        }
        if (seqno + 1 < log.getFirstSeqno()) {
            delivery.requireStateTransfer("the checkpoint is older than the local log: seqno=%d, firstSeqno=%d"
                    .formatted(seqno, log.getFirstSeqno()));
        }
    }

    /**
     * Lets {@link Configuration#getTieBreakerSet} form a quorum. Call it once no site can run release 0.4.0, whose sequencer
     * accepts the removal of a third voter during a takeover.
     */
    public void enableTieBreakers() {
        log.enableTieBreakers();
    }

    /** Hands the sequencer role over and declines it from now on. Keep driving until the status shows the change. */
    public void prepareShutdown() {
        heartbeats.prepareShutdown();
        nextTimerNanos = 0;
    }

    /** Runs timers and emits coalesced effects. Returns the nanoseconds after which it must be called again. */
    public long flush() {
        beginEvent();
        if (forks.isLocalFork()) {
            disk.writeEntries();
            delivery.flush();
            forks.checkLocalFork();
            return site.timeouts.timerIntervalNanos;
        }
        submissions.flush();
        long delayNanos = follower.flush();
        announceConfiguration();
        if (site.getNowNanos() >= nextTimerNanos) {
            site.starvation.recordTimer(site.getNowNanos());
            nextTimerNanos =
                    site.getNowNanos() + Math.min(site.timeouts.timerIntervalNanos, heartbeats.getIntervalNanos());
            runTimers();
        }
        if (election.flush()) {
            membership.startView();
        }
        if (repair.flush(follower.hasGap())) {
            delayNanos = follower.flush();
        }
        historyFilter.discardEarlierPayloads();
        delayNanos = Math.min(delayNanos, timestampOrder.flush(pacing.getFactor()));
        delayNanos = Math.min(delayNanos, sequencer.flush(pacing.getFactor()));
        delayNanos = Math.min(delayNanos, pacing.flushWrites());
        stability.flush();
        delayNanos = Math.min(delayNanos, outbox.flush(timestampOrder.getStampers()));
        delivery.flush();
        return Math.min(delayNanos, nextTimerNanos - site.getNowNanos());
    }

    /** Returns by how much the caller should multiply its interval between payloads, which is 1 except under heavy load. */
    public int getIntervalFactor() {
        return pacing.getBatchFactor();
    }

    /** Builds a status report, in a few microseconds. */
    public BroadcastStatus getStatus() {
        List<PeerStatus> peerStatuses = new ArrayList<>();
        for (Peer peer : peers.getAll()) {
            // A site with an old log may know none of the sites that can bring it up to date.
            if (SiteSet.contains(log.getRecipientSet(), peer.id)
                    || (peer.isConnected && peer.report.serves(site.id) && delivery.awaitsState())) {
                peerStatuses.add(peer.getStatus(log.getLastPosition()));
            }
        }
        return new BroadcastStatus(
                site.id,
                heartbeats.getParticipation(),
                election.getView(),
                election.hasWorkingSequencer() ? election.getSequencerId() : 0,
                log.isMajority(peers.selectWithSelf(peer -> peer.isConnected)),
                peers.hearsWorkingMajority(),
                disk.isStalled(),
                disk.hasFailed(),
                site.congestion.hasSaturatedLinks(),
                site.isRerouting,
                log.getConfiguration(),
                log.getLastSeqno(),
                disk.getDurableSeqno(),
                log.getStableSeqno(),
                delivery.getAppliedSeqno(),
                Math.max(log.getStableSeqno(), peers.getHighestStableSeqno()),
                submissions.getPendingBytes(),
                List.copyOf(peerStatuses),
                log.getRecentViews(),
                site.getCounters());
    }

    private void beginEvent() {
        site.advanceTime();
        if (!isStarted) {
            isStarted = true;
            election.observeView(log.getLastView());
            if (needsLogReset) {
                log.reset(log.getStableState());
            }
        }
    }

    private Peer getSender(int siteId) {
        if (siteId < 1 || siteId > Configuration.MAX_SITE_ID || siteId == site.id) {
            throw new WireFormatException("invalid sender: sourceSiteId=%d, siteId=%d".formatted(siteId, site.id));
        }
        return peers.get(siteId);
    }

    /** Drops the messages between two histories. */
    private void receiveMessage(Peer peer, Message message, boolean isDirect) {
        if (message instanceof Heartbeat heartbeat) {
            forks.handleHeartbeat(peer.id, heartbeat, heartbeats.seesProgress());
        }
        if (!forks.isLocalFork() && !forks.hasConflict(peer.id)) {
            peer.recordFrame(isDirect);
            handleMessage(peer, message, isDirect);
        }
    }

    private void handleMessage(Peer peer, Message message, boolean isDirect) {
        if (!SiteSet.contains(log.getRecipientSet(), peer.id) && needsMembership(message)) {
            return;
        }
        switch (message) {
            case PayloadRequest request when !SiteSet.contains(log.getRecipientSet(), request.requesterSiteId()) -> {}
            case Submission submission -> historyFilter.addPayload(peer, submission.payload());
            case Order order -> {
                if (election.observeSequencer(peer, order.view())) {
                    peer.recordLastPosition(new LogPosition(order.view(), order.getLastSeqno()));
                    follower.handleOrder(order);
                }
            }
            case LaneUpdate update -> timestampOrder.handleUpdate(peer, update);
            case Ack ack -> {
                election.observeView(ack.position().view());
                peer.recordAck(ack.position());
            }
            case Heartbeat heartbeat -> {
                if (isDirect && heartbeat.availability() != null && SiteSet.contains(log.getRecipientSet(), peer.id)) {
                    peers.recordDistantLinks(peer, heartbeat.availability().distantLinks());
                }
                if (heartbeats.handleHeartbeat(peer, heartbeat, isDirect)) {
                    nextTimerNanos = 0;
                }
            }
            case PayloadRequest request ->
                logServer.handlePayloadRequest(peer, getSender(request.requesterSiteId()), request);
            case LogRequest request -> logServer.handleLogRequest(peer, request);
            case LogResponse response -> {
                response.entries().forEach(submissions::checkOwnPayload);
                election.observeView(response.view());
                repair.handleResponse(peer, response);
            }
            case VoteRequest request -> election.handleVoteRequest(peer, request);
            case VoteGrant grant -> election.handleVoteGrant(peer, grant);
            case VoteOffer offer -> election.handleVoteOffer(peer, offer);
            case Handover handover -> {
                election.handleHandover(handover);
                nextTimerNanos = 0;
            }
            case RejoinRequest request -> membership.handleRejoinRequest(peer.id, request);
            case ConfigurationRequest request -> handleConfigurationRequest(request);
            case Relayed _ -> throw new WireFormatException("nested relaying: sourceSiteId=" + peer.id);
        }
    }

    /** A request that arrives during a phase of timestamp order succeeds when it is repeated. */
    private void handleConfigurationRequest(ConfigurationRequest request) {
        timestampOrder.closePhase();
        membership.handleConfigurationRequest(request.configuration());
    }

    private void runTimers() {
        site.congestion.sampleLinks(peers.listLiveLinks(log.getVoterSet()), Long.bitCount(log.getVoterSet()));
        boolean hasRouteChanged = peers.updateRoutes();
        site.isRerouting = peers.isRerouting();
        if (site.isRerouting) {
            site.congestion.ignoreSentPayloads(site.getNowNanos());
        }
        pool.prune(log.getStableState());
        rejoining.runTimers(delivery.awaitsState());
        election.runTimers(heartbeats.isEligible(), placement.getAdvertisedCostMillis());
        repair.runTimers(
                follower.lacksViewStart() || timestampOrder.isClosing(),
                follower.awaitsQueuedPayload(),
                follower.hasGap() ? 0 : pool.getByteCount());
        if (election.hasWorkingSequencer() && !delivery.awaitsState()) {
            sendRequests();
        }
        submissions.runTimers();
        pacing.runTimers(election.getSequencerId());
        membership.runTimers();
        if (site.settings.ordering() == Ordering.TIMESTAMP && membership.hasPendingChange()) {
            timestampOrder.closePhase();
        }
        timestampOrder.runTimers();
        placement.runTimers(heartbeats.isShuttingDown());
        heartbeats.runTimers(hasRouteChanged);
    }

    /** Repeats this site's requests for a rejoin and for a configuration until the log answers them. */
    private void sendRequests() {
        // A new incarnation would erase the counter by which a checkpoint shows that the order lacks this site's
        // commits.
        boolean isLogRetained = election.getSequencerId() == site.id
                || peers.get(election.getSequencerId()).report.firstSeqno() <= log.getLastSeqno() + 1;
        if (isLogRetained && rejoining.takeRequestTurn()) {
            sendToSequencer(rejoining.createRequest());
        }
        Configuration proposal = proposedConfiguration;
        if (proposal == null || site.getNanosSince(proposedNanos) < site.timeouts.requestRetryNanos) {
            return;
        }
        if (log.getStableState().getConfiguration().version() >= proposal.version()) {
            proposedConfiguration = null;
        } else {
            proposedNanos = site.getNowNanos();
            sendToSequencer(new ConfigurationRequest(proposal));
        }
    }

    private void sendToSequencer(Message request) {
        if (election.getSequencerId() != site.id) {
            peers.send(peers.get(election.getSequencerId()), Channel.CONTROL, request);
        } else if (request instanceof RejoinRequest rejoinRequest) {
            membership.handleRejoinRequest(site.id, rejoinRequest);
        } else if (request instanceof ConfigurationRequest configurationRequest) {
            handleConfigurationRequest(configurationRequest);
        }
    }

    private void announceConfiguration() {
        Configuration configuration = log.getConfiguration();
        if (!configuration.equals(announcedConfiguration)) {
            announcedConfiguration = configuration;
            removedSites.recordConfiguration();
            peers.updateConfiguration(configuration);
        }
    }
}
