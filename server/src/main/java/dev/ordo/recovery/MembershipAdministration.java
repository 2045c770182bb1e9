package dev.ordo.recovery;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.transfer.RecoveryConsent;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transport.BulkTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** An operator's changes of the configuration. Each method returns when this site has applied the change. */
final class MembershipAdministration {
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Exceeds a view change, and the time in which a started site connects to its peers. */
    private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(2);

    private final RecoveryHost host;
    private final BulkTransport transport;
    private final RecoveryConsent consent;
    private final IntSupplier clusterVersion;
    private final Supplier<Configuration> appliedConfiguration;

    MembershipAdministration(
            RecoveryHost host,
            BulkTransport transport,
            RecoveryConsent consent,
            IntSupplier clusterVersion,
            Supplier<Configuration> appliedConfiguration) {
        this.host = host;
        this.transport = transport;
        this.consent = consent;
        this.clusterVersion = clusterVersion;
        this.appliedConfiguration = appliedConfiguration;
    }

    /** Adds a site, which votes once it has caught up. Repeating the call has no effect. */
    synchronized String addSite(int siteId, String addressText) throws InterruptedException {
        Configuration current = appliedConfiguration.get();
        SiteAddress address = parseAddress(current, siteId, addressText);
        if (current.findSite(siteId)
                .filter(site -> !site.descriptor().equals(address.formatDescriptor()))
                .isPresent()) {
            throw SqlException.invalidParameter(
                    "site %d already exists; choose another id, or replace it".formatted(siteId));
        }
        putSite(current, address);
        return "site %d is in the configuration; it %s once it has started and caught up"
                .formatted(siteId, address.isStandby() ? "can take over its region's vote" : "votes");
    }

    /** Gives a site that is down a new address. */
    synchronized String replaceSite(int siteId, String addressText) throws InterruptedException {
        Configuration current = appliedConfiguration.get();
        checkExists(current, siteId);
        if (isReachable(host.getBroadcastStatus(), siteId)) {
            throw createWrongState("site %d is running; stop it for good before replacing it".formatted(siteId));
        }
        putSite(current, parseAddress(current, siteId, addressText));
        return "site %d has its new address; it copies the rows when it starts".formatted(siteId);
    }

    synchronized String setRegion(int siteId, String region) throws InterruptedException {
        Configuration current = appliedConfiguration.get();
        checkExists(current, siteId);
        SiteAddress address = parseAddress(
                current, siteId, current.findSite(siteId).orElseThrow().descriptor() + ", " + region);
        if (address.region().isEmpty() || address.isStandby()) {
            throw SqlException.invalidParameter("region '%s' is not a name".formatted(region));
        }
        putSite(current, address);
        return "site %d is in region %s".formatted(siteId, address.region());
    }

    /** Moves a vote of the standby's region to it, preferably that of an absent voter. Repeating the call has no effect. */
    synchronized String promoteStandby(int siteId) throws InterruptedException {
        Configuration current = appliedConfiguration.get();
        BroadcastStatus status = host.getBroadcastStatus();
        checkExists(current, siteId);
        checkNoTakeover(current);
        Configuration.Site standby = current.findSite(siteId).orElseThrow();
        if (standby.isVoter()) {
            return "site %d is a voter already".formatted(siteId);
        }
        if (!standby.isStandby() || !canAck(status, siteId)) {
            throw createWrongState("site %d is not a standby that is reachable and active".formatted(siteId));
        }
        int voterId = current.listRegionPeers(standby).stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .min(Comparator.comparing(id -> canAck(status, id)))
                .orElseThrow(() -> createWrongState(
                        "region %s has no voter, so its standby gets a vote by itself".formatted(standby.region())));
        applyChange(current.beginTakeover(voterId, siteId), _ -> true);
        Configuration result = appliedConfiguration.get();
        while (result.takeover() != null) {
            result = awaitVersion(result.version() + 1);
        }
        if (result.findSite(siteId).filter(Configuration.Site::isVoter).isEmpty()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "site %d did not stay current, or another change came first; repeat the command".formatted(siteId));
        }
        return "site %d has the vote of site %d, which is now a standby".formatted(siteId, voterId);
    }

    synchronized String removeSite(int siteId) throws InterruptedException {
        Configuration current = appliedConfiguration.get();
        BroadcastStatus status = host.getBroadcastStatus();
        checkExists(current, siteId);
        if (siteId == status.siteId()) {
            throw SqlException.invalidParameter(
                    "site %d cannot remove itself; connect to another site".formatted(siteId));
        }
        List<Integer> voterIds = current.sites().stream()
                .filter(site -> site.isVoter() && site.id() != siteId)
                .map(Configuration.Site::id)
                .toList();
        List<Integer> reachableIds =
                voterIds.stream().filter(id -> canAck(status, id)).toList();
        if (reachableIds.size() * 2 <= voterIds.size()) {
            throw createWrongState(
                    "removing site %d would leave no working majority: voters=%s, reachable and active=%s"
                            .formatted(siteId, voterIds, reachableIds));
        }
        applyChange(
                current.removeSite(siteId), result -> result.findSite(siteId).isEmpty());
        return "site %d is removed; stop its process and delete its directory".formatted(siteId);
    }

    /**
     * Continues with this site and the sites that it reaches, after the majority is lost for good.
     *
     * @param acceptsDataLoss false only describes what would happen
     */
    synchronized String recoverMajority(boolean acceptsDataLoss) throws InterruptedException {
        BroadcastStatus status = confirmLostMajority(acceptsDataLoss ? MIN_OUTAGE_DURATION : Duration.ZERO);
        if (status.participation() == Participation.STATE_TRANSFER
                || status.participation() == Participation.REMOVED
                || status.configuration().findSite(status.siteId()).isEmpty()) {
            throw createWrongState(
                    "site %d is removed or has no complete state; connect to another site".formatted(status.siteId()));
        }
        Set<Integer> survivorIds = new TreeSet<>(Set.of(status.siteId()));
        for (PeerStatus peer : status.peers()) {
            if (!peer.isConnected()) {
                continue;
            }
            survivorIds.add(peer.siteId());
            if (peer.hasLaterLog() && peer.participation() != Participation.STATE_TRANSFER) {
                throw createWrongState(
                        "site %d has a longer log (seqno %d) than site %d (seqno %d), or one of a later view; connect to it"
                                .formatted(peer.siteId(), peer.lastSeqno(), status.siteId(), status.lastSeqno()));
            }
        }
        List<Integer> lostIds = status.configuration().sites().stream()
                .map(Configuration.Site::id)
                .filter(id -> !survivorIds.contains(id))
                .toList();
        String consequences =
                ("Sites %s continue from seqno %d, and sites %s are removed. Commits that only the removed"
                                + " sites hold are lost, even if they were acknowledged. The removed sites must never start again"
                                + " with their data, or two clusters would accept updates.")
                        .formatted(survivorIds, status.lastSeqno(), lostIds);
        if (!acceptsDataLoss) {
            return "Nothing was changed. A recovery has this effect: " + consequences;
        }
        Set<Integer> consentingIds = new TreeSet<>(survivorIds);
        status.peers().stream()
                .filter(PeerStatus::runsEarlierRelease)
                .map(PeerStatus::siteId)
                .forEach(consentingIds::remove);
        String refusal = consent.collectConsents(
                transport,
                status.siteId(),
                consentingIds,
                status.configuration().version());
        if (refusal != null) {
            throw createWrongState(refusal);
        }
        confirmLostMajority(Duration.ZERO);
        host.forceConfiguration(survivorIds);
        awaitVersion(status.configuration().version() + 1);
        return "Recovered. " + consequences;
    }

    /** Returns a line {@code id=address} for each site that {@link #recoverMajority} would remove. */
    String listUnreachableSites() {
        BroadcastStatus status = host.getBroadcastStatus();
        return status.configuration().sites().stream()
                .filter(site -> !isReachable(status, site.id()))
                .map(site -> site.id() + "=" + site.descriptor())
                .collect(Collectors.joining("\n"));
    }

    /** Throws if any sign of a working majority appears within {@code duration}. Returns the status at its end. */
    private BroadcastStatus confirmLostMajority(Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        while (true) {
            BroadcastStatus status = host.getBroadcastStatus();
            if (status.hasMajority() && status.sequencerSiteId() != 0) {
                throw createWrongState(
                        "site %d has a working majority, so nothing needs recovery; remove lost sites instead"
                                .formatted(status.siteId()));
            }
            if (status.hearsWorkingMajority()) {
                throw createWrongState(
                        "site %d hears of a working majority, so a recovery would split the cluster; repair its links instead"
                                .formatted(status.siteId()));
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                return status;
            }
            TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL.toNanos());
        }
    }

    /** A known site keeps its role, and its region unless address has one. */
    private void putSite(Configuration current, SiteAddress address) throws InterruptedException {
        Predicate<Configuration> hasSite = configuration -> configuration
                .findSite(address.id())
                .filter(site -> site.descriptor().equals(address.formatDescriptor())
                        && (address.region().isEmpty() || site.region().equals(address.region())))
                .isPresent();
        if (hasSite.test(current)) {
            return;
        }
        Configuration.Site site = current.findSite(address.id()).isEmpty()
                ? address.toMember(false)
                : current.putSite(address.id(), address.formatDescriptor())
                        .findSite(address.id())
                        .orElseThrow();
        if (address.region().isEmpty()) {
            applyChange(current.replaceSite(site), hasSite);
            return;
        }
        if (clusterVersion.getAsInt() < ClusterVersion.REGIONS) {
            throw createWrongState("regions and standbys need cluster version %d; finalize the upgrade first"
                    .formatted(ClusterVersion.REGIONS));
        }
        checkNoTakeover(current);
        Configuration proposal = SiteAddress.assignNamedRegions(current.replaceSite(site.withRegion(address.region())));
        for (Configuration.Site member : proposal.sites()) {
            if (member.isStandby()
                    && proposal.listRegionPeers(member).stream().allMatch(Configuration.Site::isStandby)) {
                throw SqlException.invalidParameter(
                        "standby %d would be in region '%s' without a voter".formatted(member.id(), member.region()));
            }
        }
        applyChange(proposal, hasSite);
    }

    private void applyChange(Configuration proposal, Predicate<Configuration> isAchieved) throws InterruptedException {
        BroadcastStatus status = host.getBroadcastStatus();
        if (!status.hasMajority()) {
            throw createWrongState("site %d is cut off from a majority".formatted(status.siteId()));
        }
        Configuration current = appliedConfiguration.get();
        host.proposeConfiguration(proposal);
        Configuration result;
        try {
            result = awaitVersion(proposal.version());
        } catch (SqlException | InterruptedException e) {
            // A proposal of a stable version withdraws the pending one, which would otherwise be repeated without a
            // limit.
            host.proposeConfiguration(current);
            throw e;
        }
        if (!isAchieved.test(result)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "another change of the configuration came first; repeat the command");
        }
    }

    private Configuration awaitVersion(long version) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + CHANGE_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Configuration configuration = appliedConfiguration.get();
            if (configuration.version() >= version) {
                return configuration;
            }
            TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL.toNanos());
        }
        throw new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "configuration version=%d was not applied within %d s, but may still be; check ordo_sites"
                        .formatted(version, CHANGE_TIMEOUT.toSeconds()));
    }

    private static SiteAddress parseAddress(Configuration current, int siteId, String addressText) {
        try {
            SiteAddress address = SiteAddress.parse(siteId, addressText);
            if (address.isReplica()) {
                throw new ConfigurationException(
                        "site id %d is not between 1 and %d".formatted(siteId, Configuration.MAX_SITE_ID));
            }
            for (Configuration.Site site : current.sites()) {
                SiteAddress other = SiteAddress.parse(site.id(), site.descriptor());
                List<Integer> sharedPorts = new ArrayList<>(listPorts(other));
                sharedPorts.retainAll(listPorts(address));
                if (site.id() != siteId
                        && (other.name().equals(address.name())
                                || (other.host().equals(address.host()) && !sharedPorts.isEmpty()))) {
                    throw SqlException.invalidParameter(
                            "site %d already uses that name or a port: %s".formatted(site.id(), site.descriptor()));
                }
            }
            return address;
        } catch (ConfigurationException e) {
            throw SqlException.invalidParameter(String.valueOf(e.getMessage()));
        }
    }

    private static List<Integer> listPorts(SiteAddress address) {
        return List.of(address.clientPort(), address.peerPort(), address.adminPort());
    }

    private static boolean isReachable(BroadcastStatus status, int siteId) {
        return siteId == status.siteId()
                || status.peers().stream().anyMatch(peer -> peer.siteId() == siteId && peer.isConnected());
    }

    private static boolean canAck(BroadcastStatus status, int siteId) {
        return siteId == status.siteId()
                ? status.participation() == Participation.ACTIVE && !status.isDiskStalled()
                : status.peers().stream()
                        .anyMatch(peer -> peer.siteId() == siteId
                                && peer.isConnected()
                                && peer.participation() == Participation.ACTIVE
                                && !peer.isDiskStalled());
    }

    private static void checkNoTakeover(Configuration configuration) {
        if (configuration.takeover() != null) {
            throw createWrongState("site %d is taking over a vote; repeat the command afterwards"
                    .formatted(configuration.takeover().successorId()));
        }
    }

    private static void checkExists(Configuration configuration, int siteId) {
        if (configuration.findSite(siteId).isEmpty()) {
            throw SqlException.invalidParameter("site %d is not in the configuration".formatted(siteId));
        }
    }

    private static SqlException createWrongState(String message) {
        return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
