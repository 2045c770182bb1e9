package dev.ordo.coordinator;

import dev.ordo.broadcast.site.BroadcastSettings;
import java.util.concurrent.TimeUnit;

/**
 * The durations outside the broadcast that depend on the network, derived from its failure timeout.
 *
 * @param submissionNanos how long a message may take through the order, and a statement may wait for a lease
 * @param minSubmissionNanos the least time that a message gets, however long its client has waited already
 * @param cutOffDelayNanos the time without a majority after which a site counts as cut off. A change of routes takes less
 * @param leaseGraceNanos how long after its lease has expired a cut-off site lets statements wait for a renewal
 * @param connectedLeaseGraceNanos the same at a site that reaches a majority, where a view change may be running
 * @param connectionSilenceNanos the silence after which a connection to a peer is replaced
 */
public record Timeouts(
        long submissionNanos,
        long minSubmissionNanos,
        long cutOffDelayNanos,
        long leaseGraceNanos,
        long connectedLeaseGraceNanos,
        long connectionSilenceNanos) {
    /** No setting changes it: a site waits out its peers' leases, so safety needs the same value at all sites. */
    public static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The lease for the transactions of a client that is attached at several sites. It too must be the same at all sites. */
    public static final long SHORT_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    public static final long LEASE_RENEWAL_NANOS = LEASE_NANOS * 2 / 15;

    /** Statements wait for a renewal once less than this remains, so that the lease does not expire before they start. */
    public static final long LEASE_MARGIN_NANOS = LEASE_NANOS / 15;

    /** The queueing delay that congestion control aims at. Lease renewals pass through the same queues. */
    public static final long TARGET_DELAY_NANOS = LEASE_NANOS / 15;

    public static final Timeouts DEFAULT = deriveFrom(BroadcastSettings.DEFAULT.failureTimeoutNanos());

    public Timeouts {
        if (minSubmissionNanos <= 0
                || minSubmissionNanos >= submissionNanos
                || submissionNanos > connectedLeaseGraceNanos
                || cutOffDelayNanos >= leaseGraceNanos
                || leaseGraceNanos > connectedLeaseGraceNanos
                || cutOffDelayNanos >= connectionSilenceNanos) {
            throw new IllegalArgumentException(("expected 0 < minSubmissionNanos=%d < submissionNanos=%d <="
                            + " connectedLeaseGraceNanos=%d, cutOffDelayNanos=%d < leaseGraceNanos=%d <="
                            + " connectedLeaseGraceNanos, and cutOffDelayNanos < connectionSilenceNanos=%d")
                    .formatted(
                            minSubmissionNanos,
                            submissionNanos,
                            connectedLeaseGraceNanos,
                            cutOffDelayNanos,
                            leaseGraceNanos,
                            connectionSilenceNanos));
        }
    }

    /** Scales with a failure timeout above the default. A shorter one detects failures sooner, but fails no client sooner. */
    public static Timeouts deriveFrom(long failureTimeoutNanos) {
        long unitNanos = Math.max(failureTimeoutNanos, BroadcastSettings.DEFAULT.failureTimeoutNanos());
        return new Timeouts(
                unitNanos * 13 / 2, unitNanos / 2, unitNanos, unitNanos * 5 / 2, unitNanos * 15 / 2, unitNanos * 5);
    }

    /** Returns the part of {@link #submissionNanos} that is reserved for work after a wait: by default 0.6 s. */
    public long getReserveNanos() {
        return 3 * minSubmissionNanos;
    }

    /** Returns the time from a client's request to its last possible answer: by default 2.8 s. The rest of the promised 3 s is for the site's own queues. */
    public long getAnswerNanos() {
        return submissionNanos + minSubmissionNanos;
    }
}
