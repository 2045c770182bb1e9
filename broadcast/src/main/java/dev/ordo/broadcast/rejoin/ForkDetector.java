package dev.ordo.broadcast.rejoin;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.log.Delivery;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Message.Extension;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.message.SiteReport.Standing;
import dev.ordo.broadcast.site.LocalSite;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a site whose log is a fork: a history that the cluster's order does not extend, as a reverted or foreign disk
 * has. View numbers cannot decide between two histories, so the other sites drop its messages, and it discards its state.
 */
public final class ForkDetector {

    /** The end of this site's log, and the time, when a conflict began. */
    private record ConflictStart(LogPosition localPosition, long timeNanos) {}

    private record Conflict(Heartbeat heartbeat, long receivedNanos, ConflictStart start) {}

    private final LocalSite site;
    private final ReplicatedLog log;
    private final Election election;
    private final Delivery delivery;
    private final @Nullable Conflict[] conflictsByPeerId = new Conflict[Configuration.MAX_SITE_ID + 1];

    /** A stable position at or after this incarnation's {@link dev.ordo.broadcast.entry.Rejoin} entry. */
    private @Nullable LogPosition admissionPosition;

    /** Whether no run on this disk is the last in its log. If it is suspect too, it has never elected itself. */
    private final boolean isStateCopied;

    private @Nullable String localForkReason;

    public ForkDetector(
            LocalSite site, ReplicatedLog log, Election election, Delivery delivery, RecoveredLog recovered) {
        this.isStateCopied = recovered.pastIncarnations != null
                && !recovered.pastIncarnations.contains(log.getLastState().getIncarnation(site.id));
        this.site = site;
        this.log = log;
        this.election = election;
        this.delivery = delivery;
    }

    /** Returns whether this site's own history is a fork. It must then neither send nor handle messages. */
    public boolean isLocalFork() {
        return localForkReason != null;
    }

    /** Throws {@link ForkException} for a local fork once its stable entries are applied, so that the kept state has them. */
    public void checkLocalFork() {
        if (localForkReason != null && (delivery.awaitsState() || delivery.hasStoredStableEntries())) {
            throw new ForkException(localForkReason);
        }
    }

    /** Examines a heartbeat before any other component does. {@code seesProgress} is this site's own standing. */
    public void handleHeartbeat(int peerId, Heartbeat heartbeat, boolean seesProgress) {
        if (admissionPosition == null && log.getStableState().getIncarnation(site.id) == site.incarnation) {
            admissionPosition = log.getStablePosition();
        }
        String evidence = findLocalForkEvidence(heartbeat);
        if (evidence != null) {
            localForkReason = "peerId=%d %s: stablePosition=%s, peerStablePosition=%s"
                    .formatted(
                            peerId,
                            evidence,
                            log.getStablePosition(),
                            heartbeat.report().stablePosition());
        }
        Conflict previous = conflictsByPeerId[peerId];
        boolean isContinued = previous != null
                && previous.heartbeat().incarnation() == heartbeat.incarnation()
                && previous.heartbeat()
                        .report()
                        .lastPosition()
                        .equals(heartbeat.report().lastPosition())
                && previous.start().localPosition().view() == log.getLastView();
        ConflictStart start = previous != null && isContinued
                ? previous.start()
                : new ConflictStart(log.getLastPosition(), site.getNowNanos());
        conflictsByPeerId[peerId] = isConflicting(peerId, heartbeat, seesProgress)
                ? new Conflict(heartbeat, site.getNowNanos(), start)
                : null;
    }

    /** Returns whether the peer's latest heartbeat conflicted with this site's history when it arrived. */
    public boolean hasConflict(int peerId) {
        Conflict conflict = conflictsByPeerId[peerId];
        return conflict != null && site.isRecent(conflict.receivedNanos());
    }

    public Extension createExtension(int peerId) {
        return new Extension(
                log.getConfiguration().version(),
                getStableConfigurationVersion(),
                isSoleVoter(),
                election.getVote().isSuspect(),
                findForkedIncarnation(peerId),
                site.timeouts.failureNanos);
    }

    /**
     * A majority that acks an entry of this view after the peer's report has elected no later sequencer before it. Only the
     * sequencer knows that an entry is that recent.
     */
    private long findForkedIncarnation(int peerId) {
        Conflict conflict = conflictsByPeerId[peerId];
        return conflict != null
                        && election.getRole() == Role.SEQUENCER
                        && conflict.receivedNanos() - conflict.start().timeNanos() >= site.timeouts.forkProofNanos
                        && conflict.start().localPosition().view() == election.getView()
                        && log.getStablePosition().isAfter(conflict.start().localPosition())
                ? conflict.heartbeat().incarnation()
                : 0;
    }

    private @Nullable String findLocalForkEvidence(Heartbeat heartbeat) {
        Extension extension = heartbeat.extension();
        SiteReport report = heartbeat.report();
        if (extension == null) {
            return null;
        }
        if (extension.forkedIncarnation() == site.incarnation) {
            return "is the sequencer of a working majority whose order lacks this site's log";
        }
        if (compareGeneration(report.stablePosition().view()) != 0) {
            return null;
        }
        // The successor of a configuration with one voter cannot become stable without that voter's log.
        if (isSoleVoter()
                && extension.stableConfigurationVersion()
                        > log.getConfiguration().version()) {
            return "has a later configuration than the one in which this site is the only voter";
        }
        boolean lacksAdmission = heartbeat.seenIncarnation() == 0
                && log.getStableState().getIncarnation(site.id) != 0
                && !log.getStablePosition().isAfter(report.stablePosition());
        return lacksAdmission && report.standing().seesProgress() && !extension.isSoleVoter() && !election.isVoting()
                ? "follows a working majority that has never admitted this site"
                : null;
    }

    private boolean isConflicting(int peerId, Heartbeat heartbeat, boolean seesProgress) {
        Extension extension = heartbeat.extension();
        SiteReport report = heartbeat.report();
        Standing standing = report.standing();
        boolean isSuspect = extension != null && extension.isSuspect();
        int generationOrder = compareGeneration(standing.view());
        if (generationOrder < 0 || (generationOrder > 0 && !isSuspect)) {
            return false; // A forced reconfiguration overrules any majority.
        }
        if (extension != null
                && extension.isSoleVoter()
                && extension.configurationVersion() < getStableConfigurationVersion()) {
            return true;
        }
        if (isSuspect
                && report.stablePosition().view() > log.getStableState().getView()
                && report.stablePosition().seqno() <= log.getStableSeqno()) {
            return true;
        }
        boolean mayAnnounceSuccessor = standing.isVoting()
                && report.serves(site.id)
                && (standing.seesProgress() || standing.role() == Role.SEQUENCER);
        return seesProgress
                && peerId != election.getSequencerId()
                && !mayAnnounceSuccessor
                && contradictsCurrentView(heartbeat);
    }

    private boolean contradictsCurrentView(Heartbeat heartbeat) {
        SiteReport report = heartbeat.report();
        boolean lacksAdmission = heartbeat.extension() != null
                && admissionPosition != null
                && !admissionPosition.isAfter(report.stablePosition())
                && heartbeat.seenIncarnation() != site.incarnation;
        return lacksAdmission
                || report.lastPosition().view() > election.getView()
                || (report.standing().role() == Role.SEQUENCER
                        && report.standing().view() == election.getView());
    }

    private boolean isSoleVoter() {
        return !delivery.awaitsState()
                && log.getVoterSet() == SiteSet.of(site.id)
                && !(isStateCopied && election.getVote().isSuspect());
    }

    private long getStableConfigurationVersion() {
        return log.hasBase() ? log.getStableState().getConfiguration().version() : 0;
    }

    /** Compares the generation of {@code view} with that of this site's view. */
    private int compareGeneration(long view) {
        return Long.compare(LogPosition.getGeneration(view), LogPosition.getGeneration(election.getView()));
    }
}
