package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.Echo;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.LocalSite;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.timing.LinkEstimator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What this site knows of another site and of the link to it. Times are in protocol time. */
public final class Peer {

    public final int id;
    public final LinkEstimator link;

    public SiteReport report = SiteReport.UNKNOWN;
    public Ordering ordering = Ordering.SEQUENCER;

    /** Null if it runs release 0.3.0 or earlier. */
    public Message.@Nullable Availability availability;

    /** Its own setting. A release that does not announce it is assumed to have the default. */
    public long failureTimeoutNanos = Long.MAX_VALUE;

    /** The end of its log, by its last report or a later ack. */
    public LogPosition lastPosition = LogPosition.NONE;
    /** The highest ack of any of its incarnations. */
    public LogPosition ack = LogPosition.NONE;
    /** The highest view in which any of its incarnations voted for this site. */
    public long voteView;

    /** When a frame from it last arrived, by any route. */
    public long heardNanos;

    /** When a frame from it was last dropped because it is removed. Heartbeats then tell it so. */
    public long droppedFrameNanos;

    /** When a frame from it last arrived on the direct link. */
    public long heardDirectlyNanos;
    /** When its last report arrived. */
    long reportNanos;
    /** The sites that it hears directly, by its own or a forwarded report, and the time of that report. */
    long linkedSites;

    long linkedSitesNanos;

    /** When a report last said that it hears this site directly. */
    long confirmedNanos;

    /** When a frame was last sent to it. */
    public long sentNanos;

    /** Whether a frame was sent to it since the last {@link dev.ordo.broadcast.order.Outbox#flush}. */
    public boolean hasUnflushedFrames;

    /** The first site that forwards frames to it, or 0. */
    public int relaySiteId;

    /** The sites that forward them after {@link #relaySiteId}. */
    List<Integer> furtherRelayIds = List.of();
    /** Whether frames pass both ways, by any route. */
    public boolean isConnected;

    /** When {@link #relaySiteId} last changed, or it became connected. Frames that were sent before may be lost. */
    public long routeChangedNanos;

    boolean isLinkUp;
    long linkFailureNanos;
    /** Until when the direct link is avoided because it flaps. */
    long avoidLinkUntilNanos;
    /** Until when it is avoided as a source of log entries because a request failed. */
    public long avoidRepairUntilNanos;

    private final LocalSite site;
    private long longestPauseNanos;
    private long longestPauseEndNanos;

    private long disconnectedNanos;
    private long incarnation;
    private boolean runsEarlierRelease;
    private long reportSentNanos;
    private long echoReceivedElapsedNanos;
    /** When this site sent the latest heartbeat that the peer has echoed. */
    private long echoedNanos;

    Peer(int id, LocalSite site) {
        this.id = id;
        this.site = site;
        this.link = new LinkEstimator(site.timeouts, site::getNowNanos);
    }

    public SiteReport.Standing getStanding() {
        return report.standing();
    }

    public long getIncarnation() {
        return incarnation;
    }

    public boolean isAlive() {
        return site.isRecent(heardNanos + site.congestion.getQueueAllowanceNanos());
    }

    /** Returns whether it is sent the live stream. Its own frames may only be queued, and a repair would cost more. */
    public boolean receivesStream() {
        return isAlive() || site.getNanosSince(heardNanos) < site.timeouts.streamSilenceNanos;
    }

    /** Returns whether the direct link has worked both ways within the failure timeout. */
    boolean isDirectlyConnected() {
        return site.isRecent(heardDirectlyNanos) && site.isRecent(confirmedNanos);
    }

    /** Returns whether its echoes are on time, give or take a heartbeat. Requests should go to such a peer. */
    public boolean hasTimelyHeartbeats() {
        return site.getNanosSince(echoedNanos) < estimateRoundTripNanos() + site.timeouts.timelyEchoNanos;
    }

    /**
     * Returns whether its echoes are late by less than the failure timeout. A peer may be alive and not responsive: when it
     * receives nothing, or when its links are congested.
     */
    public boolean isResponsive() {
        return site.getNanosSince(echoedNanos)
                < Math.min(estimateRoundTripNanos(), site.timeouts.maxRoundTripNanos)
                        + furtherRelayIds.size() * site.timeouts.maxRoundTripNanos
                        + site.timeouts.echoNanos;
    }

    /** Returns whether its acks can be expected. */
    public boolean canAck() {
        return isConnected && getStanding().isVoting() && !getStanding().isDiskStalled();
    }

    /** Returns whether it follows the order, so that its sessions keep their locks. */
    public boolean isServing() {
        return isConnected && getStanding().isVoting() && !hasDiskFailed();
    }

    public boolean isCpuStarved() {
        return availability != null && availability.isCpuStarved();
    }

    private boolean hasDiskFailed() {
        return availability == null ? getStanding().isDiskStalled() : availability.hasDiskFailed();
    }

    public void recordFrame(boolean isDirect) {
        // A dead process's last frames on other connections may arrive just after the disconnect.
        if (site.getNanosSince(disconnectedNanos) >= site.timeouts.heartbeatIntervalNanos) {
            recordSilence(site.getNanosSince(heardNanos));
            heardNanos = site.getNowNanos();
            heardDirectlyNanos = isDirect ? heardNanos : heardDirectlyNanos;
        }
    }

    /** A connection on a failed link closes by its own timeout, which says nothing about the peer's process. */
    public void recordDisconnect() {
        if (relaySiteId != 0) {
            return;
        }
        disconnectedNanos = site.getNowNanos();
        heardNanos = 0;
        heardDirectlyNanos = 0;
    }

    /** Records a heartbeat, and returns false if a later one has already arrived. */
    public boolean recordHeartbeat(Heartbeat heartbeat, boolean isDirect) {
        Echo echo = heartbeat.echo();
        if (echo.incarnation() == site.incarnation) {
            long ageNanos = site.getElapsedNanos() - echo.sentNanos();
            echoedNanos = Math.max(echoedNanos, site.getNowNanos() - ageNanos);
            if (isDirect) {
                link.recordRoundTrip(ageNanos - echo.heldNanos(), site.hasPausedWithin(ageNanos));
            }
        }
        if (heartbeat.incarnation() == incarnation && heartbeat.sentNanos() < reportSentNanos) {
            return false;
        }
        if (heartbeat.incarnation() != incarnation || heartbeat.sentNanos() > reportSentNanos) {
            echoReceivedElapsedNanos = site.getElapsedNanos();
        }
        incarnation = heartbeat.incarnation();
        reportSentNanos = heartbeat.sentNanos();
        report = heartbeat.report();
        ordering = heartbeat.ordering();
        availability = heartbeat.availability();
        Message.Extension extension = heartbeat.extension();
        runsEarlierRelease = extension == null;
        failureTimeoutNanos =
                extension == null ? BroadcastSettings.DEFAULT.failureTimeoutNanos() : extension.failureTimeoutNanos();
        reportNanos = site.getNowNanos();
        lastPosition = report.lastPosition();
        recordLinks(report.heardSites(), isDirect ? 0 : site.timeouts.maxRoundTripNanos);
        if (report.hears(site.id)) {
            confirmedNanos = reportNanos;
        }
        return true;
    }

    void recordLinks(long heardSites, long ageNanos) {
        if (ageNanos <= site.getNanosSince(linkedSitesNanos)) {
            linkedSites = heardSites;
            linkedSitesNanos = site.getNowNanos() - ageNanos;
        }
    }

    public void recordAck(LogPosition position) {
        if (position.isAfter(ack)) {
            ack = position;
            recordLastPosition(position);
        }
    }

    public void recordLastPosition(LogPosition position) {
        lastPosition = position.isAfter(lastPosition) ? position : lastPosition;
    }

    public BroadcastStatus.PeerStatus getStatus(LogPosition localLastPosition) {
        return new BroadcastStatus.PeerStatus(
                id,
                isConnected,
                relaySiteId,
                getRoundTripNanos(),
                getStanding().participation(),
                getStanding().isDiskStalled(),
                hasDiskFailed(),
                report.firstSeqno(),
                lastPosition.seqno(),
                report.appliedSeqno(),
                lastPosition.isAfter(localLastPosition),
                runsEarlierRelease);
    }

    public Echo createEcho() {
        return new Echo(incarnation, reportSentNanos, site.getElapsedNanos() - echoReceivedElapsedNanos);
    }

    /** Returns the recent minimum round trip of the direct link, or 0 if there is none. */
    public long getRoundTripNanos() {
        return isDirectlyConnected() ? link.getRoundTripNanos() : 0;
    }

    /** Returns the round trip, or the failure timeout if there is no direct link. */
    public long estimateRoundTripNanos() {
        long roundTripNanos = getRoundTripNanos();
        return roundTripNanos == 0 ? site.timeouts.failureNanos : roundTripNanos;
    }

    /** Returns by how much its longest recent silence exceeded the heartbeat interval. */
    public long getRecentPauseNanos() {
        return site.getNanosSince(longestPauseEndNanos) < site.timeouts.pauseMemoryNanos ? longestPauseNanos : 0;
    }

    /** Returns whether that silence, or one of over half its length, ended within the last durationNanos. */
    public boolean hasPausedWithin(long durationNanos) {
        return site.getNanosSince(longestPauseEndNanos) < durationNanos;
    }

    private void recordSilence(long silenceNanos) {
        long heartbeatIntervalNanos = site.timeouts.heartbeatIntervalNanos;
        // The pauses of a site that starts or catches up predict none of a sequencer.
        long pauseNanos = getStanding().isEligible() ? silenceNanos - heartbeatIntervalNanos : 0;
        // A silence of several failure timeouts was a failure, which no timeout would have hidden.
        if (pauseNanos >= getRecentPauseNanos() && silenceNanos < site.timeouts.maxPauseNanos) {
            longestPauseNanos = pauseNanos;
            longestPauseEndNanos = site.getNowNanos();
        } else if (pauseNanos > getRecentPauseNanos() / 2 && silenceNanos < site.timeouts.failureNanos) {
            longestPauseEndNanos = site.getNowNanos();
        }
    }
}
