package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Timeouts;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the end of another site's lease on this site's clock.
 *
 * <p>A lease starts when its message is sent, which is before this site applies it. A view change can make that bound
 * late by its whole duration. But the message also tells how long after the earlier ones it was sent, and those were sent
 * before this site applied them. The earliest of these bounds counts.
 */
final class PeerLease {
    /** The sites' clock rates may differ by one part in this many. */
    private static final int CLOCK_RATE_TOLERANCE_DIVISOR = 50;

    /** The resolution of {@link Message.Lease#uptimeMicros}. */
    private static final long UPTIME_RESOLUTION_NANOS = TimeUnit.MICROSECONDS.toNanos(1);

    /** A lease message: when it was sent on the peer's clock, and when it was applied on this site's. */
    private record Renewal(long uptimeNanos, long wallClockMillis, long appliedNanos) {}

    /**
     * The renewals that the peer sent within a lease's duration before its latest, oldest first. Older ones are dropped,
     * so that a clock that once stood still has no lasting effect.
     */
    private final ArrayDeque<Renewal> renewals = new ArrayDeque<>();

    private long endNanos;
    private boolean hasShortLease;

    /** Assumes a lease that starts at nowNanos. */
    PeerLease(long nowNanos) {
        endNanos = nowNanos + addClockTolerance(Timeouts.LEASE_NANOS);
    }

    /** Returns a time after which none of the peer's leases that were applied so far is valid. */
    long getEndNanos() {
        return endNanos;
    }

    /** Returns whether the peer's release observes the short lease, and grants holds. */
    boolean hasShortLease() {
        return hasShortLease;
    }

    /** As {@link #getEndNanos}, for the clients that the peer knows to be attached at another site too. */
    long getShortEndNanos() {
        return endNanos - addClockTolerance(Timeouts.LEASE_NANOS - Timeouts.SHORT_LEASE_NANOS);
    }

    /** Must precede the first renewal of another process, whose uptime is not comparable. */
    void forgetRenewals() {
        renewals.clear();
    }

    void handleRenewal(Message.Lease lease, long nowNanos) {
        hasShortLease = lease.supportedVersion() >= ClusterVersion.SHORT_LEASES;
        long sendNanos = nowNanos;
        if (lease.isStarting() || lease.uptimeMicros() == 0) {
            forgetRenewals(); // They may stem from an earlier run of the peer.
        }
        if (lease.uptimeMicros() != 0) {
            long uptimeNanos = TimeUnit.MICROSECONDS.toNanos(lease.uptimeMicros());
            if (!renewals.isEmpty() && uptimeNanos < renewals.getLast().uptimeNanos()) {
                forgetRenewals();
            }
            renewals.removeIf(renewal -> uptimeNanos - renewal.uptimeNanos() > Timeouts.LEASE_NANOS);
            for (Renewal renewal : renewals) {
                // The uptime omits a suspension of the peer's machine, which its wall clock includes.
                long intervalNanos = Math.max(
                        uptimeNanos - renewal.uptimeNanos() + UPTIME_RESOLUTION_NANOS,
                        TimeUnit.MILLISECONDS.toNanos(
                                Math.min(lease.wallClockMillis() - renewal.wallClockMillis() + 1, Integer.MAX_VALUE)));
                sendNanos += Math.min(0, renewal.appliedNanos() + addClockTolerance(intervalNanos) - sendNanos);
            }
            renewals.addLast(new Renewal(uptimeNanos, lease.wallClockMillis(), nowNanos));
        }
        endNanos += Math.max(0, sendNanos + addClockTolerance(Timeouts.LEASE_NANOS) - endNanos);
    }

    static long addClockTolerance(long durationNanos) {
        return durationNanos + durationNanos / CLOCK_RATE_TOLERANCE_DIVISOR;
    }
}
