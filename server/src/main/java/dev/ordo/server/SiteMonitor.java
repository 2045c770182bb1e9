package dev.ordo.server;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.ClientOutcomes;
import dev.ordo.server.status.Release;
import dev.ordo.server.status.SiteMeasurements;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteReport;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.server.status.SiteStatus.Member;
import dev.ordo.server.status.SiteStatus.ViewChange;
import dev.ordo.server.status.StatusJson;
import dev.ordo.server.status.ViewDescriptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the site's status. Its threads exchange reports with the peers and log changes of state and view, so that a
 * stalled disk under the log file blocks neither the protocol nor the reports.
 */
final class SiteMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteMonitor.class);
    private static final long CHANGE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Keeps a report small. The warnings about slots come last, and all sites have them. */
    private static final int MAX_REPORTED_WARNING_COUNT = 4;

    /** The parts of the site that the monitor reads. */
    interface Source {
        /** Does not block. */
        BroadcastStatus getBroadcastStatus();

        /** Does not block. */
        EngineStatistics getEngineStatistics();

        /** Returns the disk error or the progress of a state transfer, if any. Does not block. */
        @Nullable
        String describeCondition();

        SiteMeasurements collectMeasurements();
    }

    private record ReceivedReport(byte[] json, long receiptNanos) {}

    private final SiteAddress localSite;
    private final Source source;
    private final SiteMetrics metrics;
    private final PeerNetwork network;
    private final ProtectionMonitor protection;
    private final SystemScheduler reportThread;
    private final SystemScheduler loggerThread;
    private final Map<Integer, ReceivedReport> reports = new ConcurrentHashMap<>();
    private final ReadinessGate readiness;
    private final DiskSpaceMonitor diskSpace;
    private volatile boolean isDraining;
    // The next two belong to the logger thread.
    private SiteState loggedState = SiteState.STARTING;
    private long loggedViewSeqno;

    SiteMonitor(
            SiteConfiguration configuration,
            Source source,
            SiteMetrics metrics,
            PeerNetwork network,
            ProtectionMonitor protection,
            ReadinessGate readiness,
            DiskSpaceMonitor diskSpace,
            SiteThreads threads) {
        this.readiness = readiness;
        this.diskSpace = diskSpace;
        this.localSite = configuration.getLocalSite();
        this.source = source;
        this.metrics = metrics;
        this.network = network;
        this.protection = protection;
        reportThread = new SystemScheduler("report", threads);
        loggerThread = new SystemScheduler("status-logger", threads);
    }

    void start() {
        network.setTopicHandler(PeerNetwork.REPORT_TOPIC, this::storeReport);
        network.setTopicHandler(PeerNetwork.RELAYED_REPORT_TOPIC, (_, message) -> handleRelayedReport(message));
        reportThread.schedule(() -> sendReports(source.collectMeasurements(), System.nanoTime() - 1), 0);
        loggerThread.schedule(this::logChanges, 0);
    }

    ReadinessGate.Sample sampleReadiness() {
        EngineStatistics engine = source.getEngineStatistics();
        BroadcastStatus status = source.getBroadcastStatus();
        return new ReadinessGate.Sample(
                engine.isCurrent(),
                status.hasMajority(),
                status.hasSaturatedLinks(),
                diskSpace.hasLocalShortage(),
                !engine.isCurrent() && areOthersActive(status),
                engine.appliedSeqno(),
                status.clusterStableSeqno());
    }

    private boolean areOthersActive(BroadcastStatus status) {
        List<Member> others = getMembers(status).stream()
                .filter(member -> member.id() != localSite.id())
                .toList();
        long activeCount = others.stream()
                .filter(member -> member.state() == SiteState.ACTIVE && member.report() != null)
                .count();
        return activeCount > 0 && 2 * activeCount >= others.size();
    }

    boolean hasCaughtUp() {
        return readiness.hasOpened();
    }

    boolean isReady() {
        return readiness.isOpen() && !isDraining;
    }

    boolean isIsolated() {
        return readiness.isIsolated();
    }

    void markDraining() {
        isDraining = true;
    }

    SiteStatus getStatus() {
        BroadcastStatus status = source.getBroadcastStatus();
        return new SiteStatus(
                localSite.id(),
                localSite.name(),
                getLocalState(status),
                isReady() && status.participation() == Participation.ACTIVE,
                status.isSequencer(),
                status.sequencerSiteId(),
                status.view(),
                status.appliedSeqno(),
                status.durableSeqno(),
                source.getEngineStatistics().inFlightCount(),
                getMembers(status),
                describeViews(status),
                protection.getWarnings());
    }

    List<Member> getMembers(BroadcastStatus status) {
        return status.configuration().sites().stream()
                .map(site -> describeMember(site, status))
                .toList();
    }

    SiteState getLocalState(BroadcastStatus status) {
        if (isDraining) {
            return SiteState.DRAINING;
        }
        SiteState state = getProtocolState(status.participation(), status.hasDiskFailed());
        if (!status.hasMajority()
                && !readiness.isOpen()
                && (state == SiteState.ACTIVE || state == SiteState.REJOINING)) {
            return SiteState.CUT_OFF;
        }
        if (state == SiteState.ACTIVE && !readiness.isOpen() && diskSpace.hasLocalShortage()) {
            return SiteState.DISK_FAILED;
        }
        boolean keepsPace = readiness.isOpen()
                && !readiness.isLeaseUnsteady()
                && source.getEngineStatistics().isCurrent();
        return state == SiteState.ACTIVE && !keepsPace ? SiteState.CATCHING_UP : state;
    }

    private static SiteState getProtocolState(Participation participation, boolean hasDiskFailed) {
        if (hasDiskFailed) {
            return SiteState.DISK_FAILED;
        }
        return switch (participation) {
            case STATE_TRANSFER -> SiteState.STATE_TRANSFER;
            case REJOINING -> SiteState.REJOINING;
            case ACTIVE -> SiteState.ACTIVE;
            case REMOVED -> SiteState.REMOVED;
        };
    }

    private Member describeMember(Configuration.Site site, BroadcastStatus status) {
        SiteAddress address = SiteAddress.parse(site.id(), site.descriptor());
        SiteReport report = findReport(site.id());
        boolean isLocal = site.id() == localSite.id();
        Optional<PeerStatus> peer = status.peers().stream()
                .filter(candidate -> !isLocal && candidate.siteId() == site.id())
                .findAny();
        long appliedSeqno = isLocal
                ? status.appliedSeqno()
                : peer.map(PeerStatus::appliedSeqno).orElse(0L);
        return new Member(
                site.id(),
                address.name(),
                address.host() + ":" + address.clientPort(),
                isLocal
                        ? getLocalState(status)
                        : peer.map(known -> getPeerState(known, report)).orElse(SiteState.UNREACHABLE),
                site.id() == status.sequencerSiteId(),
                site.isVoter(),
                site.isStandby(),
                Strings.emptyToNull(site.region()),
                appliedSeqno,
                Math.max(0, status.clusterStableSeqno() - appliedSeqno),
                (double) peer.map(PeerStatus::roundTripNanos).orElse(0L) / 1e6,
                peer.map(PeerStatus::relaySiteId).orElse(0),
                report);
    }

    private static SiteState getPeerState(PeerStatus peer, @Nullable SiteReport report) {
        if (!peer.isConnected()) {
            return SiteState.UNREACHABLE;
        }
        SiteState state = getProtocolState(peer.participation(), peer.hasDiskFailed());
        return state == SiteState.ACTIVE && report != null ? report.state() : state;
    }

    private static List<ViewChange> describeViews(BroadcastStatus status) {
        return status.recentViews().stream()
                .map(entry -> new ViewChange(
                        entry.seqno(),
                        entry.view(),
                        ViewDescriptions.describeView((View) entry.body(), status.configuration())))
                .toList();
    }

    /** The message is the source's id, the destination's id and the report. */
    private void handleRelayedReport(byte[] message) {
        if (message[1] == localSite.id()) {
            storeReport(message[0], Arrays.copyOfRange(message, 2, message.length));
        } else {
            network.sendMessage(message[1], PeerNetwork.RELAYED_REPORT_TOPIC, message);
        }
    }

    private void storeReport(int siteId, byte[] json) {
        reports.put(siteId, new ReceivedReport(json, System.nanoTime()));
    }

    private @Nullable SiteReport findReport(int siteId) {
        ReceivedReport report = reports.get(siteId);
        if (report == null || System.nanoTime() - report.receiptNanos() > REPORT_LIFETIME_NANOS) {
            return null;
        }
        try {
            return StatusJson.decode(report.json(), SiteReport.class);
        } catch (IOException exception) {
            LOGGER.debug("Ignored a malformed report from site {}", siteId, exception);
            return null;
        }
    }

    private void sendReports(SiteMeasurements previous, long previousNanos) {
        SiteMeasurements current = source.collectMeasurements();
        long nowNanos = System.nanoTime();
        metrics.setSample(current);
        Rates rates = new Rates(previous, current, (double) (nowNanos - previousNanos) / 1e9);
        ClientOutcomes.Interval outcomes = metrics.getClientOutcomes().takeInterval();
        byte[] json = StatusJson.encode(new SiteReport(
                getLocalState(Objects.requireNonNull(current.broadcast())),
                source.describeCondition(),
                current.clients().openSessionCount(),
                rates.computeRate(site -> site.clients().statementCount()),
                rates.computeRate(outcomes.commitCount()),
                rates.computeRate(outcomes.replayCount()),
                rates.computeRate(outcomes.abortCount()),
                outcomes.p50Millis(),
                outcomes.p99Millis(),
                Release.VERSION,
                protection.getWarnings().stream()
                        .limit(MAX_REPORTED_WARNING_COUNT)
                        .toList(),
                protection.getLastBackup()));
        storeReport(localSite.id(), json);
        for (PeerStatus peer : Objects.requireNonNull(current.broadcast()).peers()) {
            network.sendMessage(peer.siteId(), PeerNetwork.REPORT_TOPIC, json);
            if (peer.relaySiteId() != 0) {
                byte[] route = {(byte) localSite.id(), (byte) peer.siteId()};
                network.sendMessage(peer.relaySiteId(), PeerNetwork.RELAYED_REPORT_TOPIC, Bytes.concat(route, json));
            }
        }
        reportThread.schedule(() -> sendReports(current, nowNanos), REPORT_INTERVAL_NANOS);
    }

    private record Rates(SiteMeasurements previous, SiteMeasurements current, double elapsedSeconds) {
        double computeRate(ToLongFunction<SiteMeasurements> counter) {
            return computeRate(counter.applyAsLong(current) - counter.applyAsLong(previous));
        }

        double computeRate(long count) {
            return Math.rint((double) count / elapsedSeconds);
        }
    }

    private void logChanges() {
        BroadcastStatus status = source.getBroadcastStatus();
        if (!status.recentViews().isEmpty() && status.recentViews().getLast().seqno() > loggedViewSeqno) {
            for (ViewChange change : describeViews(status)) {
                if (change.seqno() > loggedViewSeqno) {
                    loggedViewSeqno = change.seqno();
                    LOGGER.info("View {} at seqno {}: {}", change.view(), change.seqno(), change.description());
                }
            }
        }
        SiteState state = getLocalState(status);
        if (state != loggedState) {
            LOGGER.info(
                    "Site {} is {} (was {}) at seqno {}. {}",
                    localSite.id(),
                    state.getLabel(),
                    loggedState.getLabel(),
                    status.appliedSeqno(),
                    Objects.requireNonNullElse(source.describeCondition(), ""));
            loggedState = state;
            if (status.participation() == BroadcastStatus.Participation.REMOVED
                    && Entry.getGeneration(status.view()) > 0) {
                LOGGER.warn(
                        "If a forced recovery has removed this site, its rows at seqno={} may hold acknowledged commits that the cluster lacks. Keep its data directory",
                        status.appliedSeqno());
            }
        }
        loggerThread.schedule(this::logChanges, CHANGE_CHECK_INTERVAL_NANOS);
    }

    @Override
    public void close() {
        reportThread.close();
        loggerThread.close();
    }
}
