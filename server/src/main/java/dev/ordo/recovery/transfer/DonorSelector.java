package dev.ordo.recovery.transfer;

import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the donor of a state transfer. It has no clock, thread or I/O of its own, so a simulator can drive it.
 *
 * <p>A candidate is connected and has a state. It prefers, in this order: an active site of the own region, fewer failures, being active, a direct
 * link, not being the sequencer, and the shortest round trip. Each donor decides for itself whether it is current.
 */
public final class DonorSelector {
    private record Failures(int count, long lastNanos) {}

    /** A joiner waits this often for its region's donor before it copies over the wide-area network. */
    private static final int MAX_REGIONAL_FAILURE_COUNT = 3;

    private final long retryDelayNanos;
    private final Map<Integer, Failures> failuresBySiteId = new HashMap<>();

    public DonorSelector(long retryDelayNanos) {
        this.retryDelayNanos = retryDelayNanos;
    }

    /** Returns the id of the best donor, or nothing if no site qualifies at {@code nowNanos}. */
    public Optional<Integer> selectDonor(BroadcastStatus status, long nowNanos) {
        return status.peers().stream()
                .filter(peer -> peer.siteId() != status.siteId()
                        && (isRegionalDonor(peer, status) || isCandidate(peer, nowNanos)))
                .min(Comparator.comparing((PeerStatus peer) -> !isRegionalDonor(peer, status))
                        .thenComparingInt(this::getFailureCount)
                        .thenComparing(peer -> peer.participation() != Participation.ACTIVE)
                        .thenComparing(peer -> peer.relaySiteId() != 0)
                        .thenComparing(peer -> peer.siteId() == status.sequencerSiteId())
                        .thenComparingLong(peer -> peer.roundTripNanos() == 0 ? Long.MAX_VALUE : peer.roundTripNanos())
                        .thenComparingInt(PeerStatus::siteId))
                .filter(peer -> isCandidate(peer, nowNanos))
                .map(PeerStatus::siteId);
    }

    /** Records that the site refused, or that the copy from it failed. */
    public void recordFailure(int siteId, long nowNanos) {
        failuresBySiteId.merge(
                siteId, new Failures(1, nowNanos), (earlier, _) -> new Failures(earlier.count() + 1, nowNanos));
    }

    private boolean isRegionalDonor(PeerStatus peer, BroadcastStatus status) {
        return status.isInOwnRegion(peer.siteId())
                && peer.isConnected()
                && peer.relaySiteId() == 0
                && peer.participation() == Participation.ACTIVE
                && !peer.isDiskStalled()
                && getFailureCount(peer) < MAX_REGIONAL_FAILURE_COUNT;
    }

    private boolean isCandidate(PeerStatus peer, long nowNanos) {
        Failures failures = failuresBySiteId.get(peer.siteId());
        return peer.isConnected()
                && (peer.participation() == Participation.ACTIVE || peer.participation() == Participation.REJOINING)
                && !peer.isDiskStalled()
                && (failures == null || nowNanos - failures.lastNanos() >= retryDelayNanos);
    }

    private int getFailureCount(PeerStatus peer) {
        Failures failures = failuresBySiteId.get(peer.siteId());
        return failures == null ? 0 : failures.count();
    }
}
