package dev.ordo.broadcast.repair;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.Delivery;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.LogRequest;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Catches up from the log of the nearest peer that is ahead, with pipelined requests. It needs no sequencer, so logs
 * converge before an election, and a well-connected site with an old log can become the sequencer.
 */
public final class LogRepair {
    private static final int MAX_PENDING_RANGES = 32;

    /** The initial size of the pending ranges on a congested network, where a full pipeline would outlast every timeout. */
    private static final int MIN_WINDOW_BYTES = 16 << 10;

    /** An inclusive range of requested seqnos, with the response once it has arrived. */
    private static final class Range {
        final long lastSeqno;
        final long requestedNanos;
        long requestNumber;
        long responseBytes;

        @Nullable
        LogResponse response;

        Range(long lastSeqno, long requestedNanos) {
            this.requestedNanos = requestedNanos;
            this.lastSeqno = lastSeqno;
        }
    }

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final Election election;
    private final Delivery delivery;
    private final SlowTransfers slowTransfers;
    /** By first seqno. */
    private final TreeMap<Long, Range> ranges = new TreeMap<>();
    /** A position that a peer had reached at {@link #targetNanos}. Failing to reach it in time starts a repair. */
    private LogPosition target = LogPosition.NONE;

    private long targetNanos;

    /** The end of the log at the last {@link #runTimers} without a repair. */
    private LogPosition checkedPosition = LogPosition.NONE;

    private @Nullable Peer source;
    private long nextSeqno;
    private long goalSeqno;
    /** When the repair started, or last appended a response. */
    private long progressNanos;

    /** When a requested response last arrived. It may wait for an earlier one. */
    private long responseNanos;

    private long repeatedNanos;
    private long requestCount;
    private long answeredRequestNumber;
    private long meanEntryBytes = 1024;

    // Exponentially weighted sums over the responses.
    private double recentBytes;
    private double recentEntryCount;
    /** Limits the estimated size of the pending ranges. */
    private long windowBytes;

    private boolean hasTimedOut;

    /** The sources that fell silent during a repair. Its own responses may have filled their links. */
    private long silencedSourceSet;
    /** Whether the unstable entries did not match the last source's log, and have to be fetched again. */
    private boolean isTailUnmatched;
    /** When this site last needed no source, or had one. */
    private long repairableNanos;

    /** Whether ranges were dropped since the last append. Requesting them again before the next one would multiply the requests in flight. */
    private boolean hasDroppedRanges;

    public LogRepair(
            LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, Election election, Delivery delivery) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.election = election;
        this.delivery = delivery;
        this.slowTransfers = new SlowTransfers(site);
        this.repairableNanos = site.getNowNanos();
    }

    /** Abandons the pending requests. */
    public void cancel() {
        source = null;
        ranges.clear();
        repairableNanos = site.getNowNanos();
    }

    /**
     * Starts a repair if the log has lagged for a while, or at once if {@code isUrgent}.
     *
     * @param areEntriesInTransit whether the entries are on their way. A repair would send them twice, so it starts only if a
     *     majority has left this site behind for longer
     * @param streamedBytes the size of the unstable payloads that have arrived, or 0 if assignments were lost. The rest of a
     *     flowing stream may be queued, so a repair then starts small
     */
    public void runTimers(boolean isUrgent, boolean areEntriesInTransit, long streamedBytes) {
        if (election.getRole() == Role.CANDIDATE || !log.hasBase() || !disk.hasCapacity()) {
            progressNanos = site.getNowNanos();
            repairableNanos = site.getNowNanos();
            return;
        }
        Peer currentSource = source;
        if (currentSource != null) {
            if (!hasFailed(currentSource)) {
                repeatOvertakenRequests(currentSource);
                return;
            }
            hasTimedOut = canServe(currentSource) && !site.isRecent(Math.max(progressNanos, responseNanos));
            silencedSourceSet |= canServe(currentSource) ? SiteSet.EMPTY : SiteSet.of(currentSource.id);
            slowTransfers.recordFailure(Math.max(progressNanos, responseNanos), hasTimedOut);
            avoid(currentSource);
        }
        LogPosition lastPosition = log.getLastPosition();
        LogPosition bestPosition = findBestPosition(areEntriesInTransit && !isUrgent);
        boolean isStreamFlowing =
                areEntriesInTransit && site.congestion.hasLinkQueues() && lastPosition.isAfter(checkedPosition);
        checkedPosition = lastPosition;
        if (!target.isAfter(lastPosition) || target.isAfter(bestPosition) || isStreamFlowing) {
            target = bestPosition;
            targetNanos = site.getNowNanos();
        }
        long maxLagNanos = (areEntriesInTransit ? site.timeouts.congestedRepairLagNanos : site.timeouts.repairLagNanos)
                + site.congestion.getQueueAllowanceNanos();
        if (site.congestion.hasLinkQueues() && election.hasWorkingSequencer()) {
            maxLagNanos = site.timeouts.queuedRepairLagNanos;
        }
        if (target.isAfter(lastPosition) && (isUrgent || site.getNanosSince(targetNanos) >= maxLagNanos)) {
            // After a link has failed, the entries are lost and not queued.
            boolean mayBeQueued = areEntriesInTransit
                    || (!isUrgent && streamedBytes > MIN_WINDOW_BYTES && election.hasWorkingSequencer());
            startRepair(site.congestion.isCongested() || (mayBeQueued && !site.isRerouting));
        } else {
            repairableNanos = site.getNowNanos();
        }
    }

    public void handleResponse(Peer peer, LogResponse response) {
        Range range = ranges.get(response.firstSeqno());
        if (source == null || peer.id != source.id || range == null || range.response != null) {
            slowTransfers.recordResponse(response, true);
            return;
        }
        slowTransfers.recordResponse(response, false);
        List<Entry> entries = response.entries();
        if (entries.isEmpty()) {
            avoid(peer);
            return;
        }
        range.response = response;
        answeredRequestNumber = Math.max(answeredRequestNumber, range.requestNumber);
        responseNanos = site.getNowNanos();
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.estimateBytes();
        }
        range.responseBytes = byteCount;
        recentBytes = recentBytes * 7 / 8 + byteCount;
        recentEntryCount = recentEntryCount * 7 / 8 + entries.size();
        meanEntryBytes = Math.round(recentBytes / recentEntryCount);
        boolean isTimely = site.getNanosSince(range.requestedNanos)
                < peer.estimateRoundTripNanos() + site.timeouts.timelyRepairMarginNanos;
        windowBytes += isTimely ? 2 * byteCount : byteCount / 8;
        if (isTimely && windowBytes >= site.settings.getMaxBatchBytes()) {
            silencedSourceSet &= ~SiteSet.of(peer.id);
        }
        dropExcessRanges();
        if (!ranges.containsKey(response.firstSeqno())) {
            return;
        }
        requestRanges(
                peer,
                entries.getLast().seqno() + 1,
                range.lastSeqno,
                isTimely || windowBytes >= site.settings.getMaxBatchBytes() ? 2 : 1);
    }

    /**
     * Appends the responses that have arrived in order, and keeps the pipeline full. While the log is short of the live
     * stream, the repair follows the source's growing log. Returns whether a repair was running.
     */
    public boolean flush(boolean isShortOfLiveStream) {
        Peer currentSource = source;
        if (currentSource == null) {
            return false;
        }
        if (election.getRole() == Role.CANDIDATE) {
            cancel();
            return true;
        }
        while (!ranges.isEmpty() && disk.hasCapacity()) {
            LogResponse response = ranges.firstEntry().getValue().response;
            if (response == null) {
                break;
            }
            ranges.pollFirstEntry();
            hasDroppedRanges = false;
            progressNanos = site.getNowNanos();
            if (!appendResponse(currentSource, response)) {
                cancel();
                return true;
            }
        }
        boolean isFollowing =
                isShortOfLiveStream && site.getNanosSince(progressNanos) < site.timeouts.repairFollowNanos;
        if (isFollowing) {
            goalSeqno = Math.max(goalSeqno, currentSource.lastPosition.seqno());
        } else if (log.getLastView() == currentSource.lastPosition.view() && log.getLastSeqno() >= goalSeqno) {
            slowTransfers.clearDeadline();
            cancel();
            return true;
        }
        hasDroppedRanges &= !ranges.isEmpty();
        while (!hasDroppedRanges
                && ranges.size() < MAX_PENDING_RANGES
                && nextSeqno <= goalSeqno
                && (ranges.isEmpty()
                        || (nextSeqno - ranges.firstKey()) * meanEntryBytes
                                < Math.min(windowBytes, getMaxBufferedBytes()))) {
            long lastSeqno = Math.min(goalSeqno, nextSeqno + getRangeLength() - 1);
            requestRanges(currentSource, nextSeqno, lastSeqno, 1);
            nextSeqno = lastSeqno + 1;
        }
        if (ranges.isEmpty() && !isFollowing) {
            cancel();
        }
        return true;
    }

    /** Entries can be far larger than their range was sized for. Ranges beyond the memory limit are requested again later. */
    private void dropExcessRanges() {
        long bufferedBytes =
                ranges.values().stream().mapToLong(range -> range.responseBytes).sum();
        while (bufferedBytes > getMaxBufferedBytes() && ranges.size() > 1) {
            nextSeqno = ranges.lastKey();
            hasDroppedRanges = true;
            bufferedBytes -= ranges.pollLastEntry().getValue().responseBytes;
        }
    }

    private long getMaxBufferedBytes() {
        return (long) MAX_PENDING_RANGES * site.settings.getMaxBatchBytes();
    }

    /** A request that is unanswered while a later one is answered was probably lost, and holds up all the others. */
    private void repeatOvertakenRequests(Peer peer) {
        if (site.getNanosSince(Math.max(progressNanos, repeatedNanos)) < site.timeouts.overtakenRequestNanos) {
            return;
        }
        repeatedNanos = site.getNowNanos();
        ranges.forEach((firstSeqno, range) -> {
            if (range.response == null && range.requestNumber < answeredRequestNumber) {
                sendRequest(peer, firstSeqno, range);
            }
        });
    }

    private void sendRequest(Peer peer, long firstSeqno, Range range) {
        range.requestNumber = ++requestCount;
        peers.send(peer, Channel.CONTROL, new LogRequest(firstSeqno, range.lastSeqno, getMaxResponseBytes()));
    }

    /** Returns whether the pending requests or their responses are probably lost. */
    private boolean hasFailed(Peer currentSource) {
        long idleNanos = site.getNanosSince(Math.max(progressNanos, responseNanos));
        if (slowTransfers.isTransferPending()
                && canServe(currentSource)
                && currentSource.routeChangedNanos <= progressNanos) {
            return false;
        }
        if (!canServe(currentSource)
                || idleNanos >= site.timeouts.repairStallNanos + 2 * site.congestion.getQueueAllowanceNanos()) {
            return true;
        }
        boolean isDoubtful = currentSource.routeChangedNanos > progressNanos || !currentSource.hasTimelyHeartbeats();
        // A full pipeline itself delays the echoes at a site that has just started, and is costly to request again.
        return isDoubtful
                && ranges.size() < MAX_PENDING_RANGES
                && idleNanos
                        >= currentSource.getRoundTripNanos()
                                + site.timeouts.heartbeatIntervalNanos
                                + site.congestion.getQueueAllowanceNanos()
                && peers.select(peer ->
                                canServe(peer) && peer.hasTimelyHeartbeats() && !target.isAfter(peer.lastPosition))
                        != SiteSet.EMPTY;
    }

    private boolean canServe(Peer peer) {
        // AbsentVoterWait ends only after a copy of each later log, however slow its site is.
        boolean isAwaited = peer.isConnected && !election.isVoting() && !peers.hearsWorkingMajority();
        return (election.isAvailable(peer) || isAwaited)
                && !election.followsDeposedSequencer(peer)
                && peer.report.serves(site.id);
    }

    private LogPosition findBestPosition(boolean isStableOnly) {
        LogPosition bestPosition = LogPosition.NONE;
        for (Peer peer : peers.getAll()) {
            LogPosition position = isStableOnly ? peer.report.stablePosition() : peer.lastPosition;
            if (canServe(peer) && position.isAfter(bestPosition)) {
                bestPosition = position;
            }
        }
        return bestPosition;
    }

    private void startRepair(boolean areEntriesInTransit) {
        Peer bestPeer = null;
        long bestCostNanos = Long.MAX_VALUE;
        boolean isRetained = false;
        for (Peer peer : peers.getAll()) {
            if (!canServe(peer) || !peer.lastPosition.isAfter(log.getLastPosition())) {
                continue;
            }
            if (isStableInLaterView(peer) && peer.report.stablePosition().seqno() <= log.getStableSeqno()) {
                reportLostEntries(peer);
                return;
            }
            if (peer.report.firstSeqno() > getFirstNeededSeqno(peer)
                    || peer.lastPosition.seqno() <= log.getStableSeqno()) {
                continue;
            }
            isRetained = true;
            long costNanos = estimateCostNanos(peer);
            if (site.getNowNanos() >= peer.avoidRepairUntilNanos && costNanos < bestCostNanos) {
                bestCostNanos = costNanos;
                bestPeer = peer;
            }
        }
        if (isRetained) {
            repairableNanos = site.getNowNanos();
        } else if (site.getNanosSince(repairableNanos) > site.timeouts.stateTransferDelayNanos
                && target.seqno() > log.getStableSeqno()) {
            delivery.requireStateTransfer("no peer's log retains the entries after seqno=" + log.getStableSeqno());
        }
        if (bestPeer != null) {
            source = bestPeer;
            windowBytes = areEntriesInTransit || hasTimedOut || SiteSet.contains(silencedSourceSet, bestPeer.id)
                    ? MIN_WINDOW_BYTES
                    : Integer.MAX_VALUE;
            hasTimedOut = false;
            nextSeqno = getFirstNeededSeqno(bestPeer);
            goalSeqno = bestPeer.lastPosition.seqno();
            progressNanos = site.getNowNanos();
        }
    }

    /** Prefers near peers, and spares the sequencer, peers that lag or answer late, and those that failed a request lately. */
    private long estimateCostNanos(Peer peer) {
        long costNanos = peer.estimateRoundTripNanos() + peer.link.getQueueDelayNanos();
        costNanos += peer.id == election.getSequencerId() ? costNanos / 2 : 0;
        boolean isUnreliable = target.isAfter(peer.lastPosition)
                || peer.getStanding().isDiskStalled()
                || site.getNanosSince(peer.avoidRepairUntilNanos) < site.timeouts.failedSourceMemoryNanos;
        costNanos += peer.hasTimelyHeartbeats() ? 0 : 2 * site.timeouts.failureNanos;
        return costNanos + (isUnreliable ? site.timeouts.failureNanos : 0);
    }

    private long getFirstNeededSeqno(Peer peer) {
        if (peer.lastPosition.view() == log.getLastView()) {
            return log.getLastSeqno() + 1;
        }
        long hopefulSeqno = Math.min(log.getLastSeqno() + 1, peer.lastPosition.seqno());
        return isTailUnmatched ? log.getStableSeqno() + 1 : hopefulSeqno;
    }

    /** Returns how many entries should fill three quarters of a response, so that the pending ranges exceed an origin's window. */
    private long getRangeLength() {
        return Math.ceilDiv(3 * Math.min(site.settings.getMaxBatchBytes(), windowBytes), 4 * meanEntryBytes);
    }

    private long getMaxResponseBytes() {
        return windowBytes < site.settings.getMaxBatchBytes() ? windowBytes : Long.MAX_VALUE;
    }

    /** Requests an inclusive range, which may be empty, in at most {@code partCount} parts. */
    private void requestRanges(Peer peer, long firstSeqno, long lastSeqno, int partCount) {
        int affordablePartCount = ranges.size() < 2 * MAX_PENDING_RANGES ? partCount : 1;
        long partLength = Math.max(getRangeLength(), Math.ceilDiv(lastSeqno - firstSeqno + 1, affordablePartCount));
        for (long seqno = firstSeqno; seqno <= lastSeqno; seqno += partLength) {
            long partLastSeqno = Math.min(lastSeqno, seqno + partLength - 1);
            Range range = new Range(partLastSeqno, site.getNowNanos());
            ranges.put(seqno, range);
            sendRequest(peer, seqno, range);
        }
    }

    /** Returns whether the repair can go on. */
    private boolean appendResponse(Peer peer, LogResponse response) {
        if (response.lastView() < log.getLastView()) {
            return false; // An older log may lack entries that a majority has acked.
        }
        for (Entry entry : response.entries()) {
            ReplicatedLog.OfferResult result = log.offer(entry);
            if (result == ReplicatedLog.OfferResult.UNMATCHED) {
                isTailUnmatched = true;
                return false;
            }
            if (result == ReplicatedLog.OfferResult.CONFLICTS_WITH_STABLE) {
                avoid(peer);
                if (isStableInLaterView(peer)
                        && response.lastView() >= peer.report.stablePosition().view()) {
                    reportLostEntries(peer);
                }
                return false;
            }
        }
        site.repairedEntryCount += response.entries().size();
        isTailUnmatched &= log.getLastView() != response.lastView();
        return true;
    }

    private void avoid(Peer peer) {
        peer.avoidRepairUntilNanos = site.getNowNanos() + site.timeouts.heartbeatIntervalNanos;
        cancel();
    }

    private boolean isStableInLaterView(Peer peer) {
        return peer.report.stablePosition().view() > log.getStableState().getView();
    }

    /** Waits until the stable entries are applied, so that the state that the site keeps has all of them. */
    private void reportLostEntries(Peer peer) {
        if (delivery.awaitsState() || delivery.hasStoredStableEntries()) {
            delivery.requireStateTransfer(
                    ("the history of peerId=%d lacks entries that were stable here, up to stableSeqno=%d;"
                                    + " the cause is a forced reconfiguration or a rolled-back disk")
                            .formatted(peer.id, log.getStableSeqno()),
                    true);
        }
    }
}
