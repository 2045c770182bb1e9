package dev.ordo.pgwire;

import java.util.concurrent.TimeUnit;

/**
 * Limits the CPU time for which a loop for updates has its raised priority. That priority outweighs the normal one nine times, so
 * saturated loops would otherwise take the cores from the queries. See journal/decisions/client-event-loops.md.
 */
final class PriorityBudget {
    /** The share of a core for which the priority stays raised indefinitely. */
    private static final double CORE_SHARE = 0.6;

    /** A saturated loop uses this up in 1.25 s. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long creditNanos = MAX_CREDIT_NANOS;

    /** Records that the loop has used {@code cpuNanos} in the last {@code elapsedNanos}, and returns whether it may have the priority. */
    boolean chargeTime(long cpuNanos, long elapsedNanos) {
        creditNanos = Math.clamp(
                creditNanos + (long) (CORE_SHARE * elapsedNanos) - cpuNanos, -MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
        return creditNanos > 0;
    }
}
