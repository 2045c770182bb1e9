package dev.ordo.server;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether new clients should choose a site or replica, and whether it should end its sessions. A fault that all sites
 * share, such as a view change or an overload of the cluster, changes neither, because no other site would serve better.
 *
 * <p>One thread records a sample each {@link #SAMPLE_INTERVAL}. Durations are counted in samples, so a pause of the process does
 * not count. See journal/decisions/readiness.md.
 */
final class ReadinessGate {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_REQUIRED_SAMPLE_COUNT = 10;
    /** A site that stays slow is reported ready after this many samples with a lease. */
    private static final int MAX_DELAY_SAMPLE_COUNT = 100;

    /** A lease that lapses again within this many samples is unsteady until it has lasted for as many. */
    private static final int STEADY_LEASE_SAMPLE_COUNT = 30;

    /** A condition under which other sites serve better than this one. A load balancer gets time to notice it before the sessions end. */
    enum Fault {
        /** The failure timeout has already passed at its first sample. A change of routes ends before its last. */
        CUT_OFF(4, 7, 5, "is not in contact with a majority"),
        /** The same for a site that has just started, or whose links have queues, which may be the case at all sites. */
        NO_MAJORITY(30, 30, 5, "is not in contact with a majority"),
        /** The other sites report their own shortage within a second. */
        DISK_FULL(10, 15, 30, "has a nearly full disk"),
        /** The other sites report the end of their own leases within a second. A large commit delays a site for a few seconds. */
        BEHIND(15, 35, 10, "is far behind the other sites");

        private final int unreadySampleCount;
        private final int evictionSampleCount;
        private final int recoverySampleCount;
        final String description;

        Fault(int unreadySampleCount, int evictionSampleCount, int recoverySampleCount, String description) {
            this.unreadySampleCount = unreadySampleCount;
            this.evictionSampleCount = evictionSampleCount;
            this.recoverySampleCount = recoverySampleCount;
            this.description = description;
        }
    }

    /**
     * A site's condition at one moment.
     *
     * @param hasLocalDiskShortage whether this site refuses updates for lack of space, and a majority does not
     * @param areOthersActive whether at least half of the other sites report that they serve
     */
    record Sample(
            boolean hasLease,
            boolean hasMajority,
            boolean hasSaturatedLinks,
            boolean hasLocalDiskShortage,
            boolean areOthersActive,
            long appliedSeqno,
            long clusterStableSeqno) {}

    /** By fault: the samples that count towards it. */
    private final int[] faultSampleCounts = new int[Fault.values().length];

    private long previousStableSeqno;
    private int requiredSampleCount;
    private int leasedSampleCount;
    private int recoverySampleCount;
    private boolean hadLease;
    private int samplesUntilSteady;
    private volatile boolean isLeaseUnsteady;
    private volatile boolean isOpen;
    private volatile boolean hasOpened;
    private volatile @Nullable Fault evictionCause;

    boolean isOpen() {
        return isOpen;
    }

    /** Returns whether the gate has been open since the site's start. */
    boolean hasOpened() {
        return hasOpened;
    }

    /** Returns whether the lease comes and goes. Clients are served whenever it is present, but the reported state should not follow it. */
    boolean isLeaseUnsteady() {
        return isLeaseUnsteady;
    }

    /** Returns the fault for which the site ends its sessions, or null. */
    @Nullable
    Fault getEvictionCause() {
        return evictionCause;
    }

    /** Returns whether the site ends its sessions because it is cut off, so that nothing should wait for the order. */
    boolean isIsolated() {
        return evictionCause == Fault.CUT_OFF;
    }

    void recordSample(Sample sample) {
        Fault cause = null;
        recoverySampleCount = Math.max(0, recoverySampleCount - 1);
        for (Fault fault : Fault.values()) {
            int sampleCount = countSample(fault, isPresent(fault, sample));
            if (sampleCount >= fault.unreadySampleCount && hasOpened) {
                isOpen = false;
                leasedSampleCount = 0;
                recoverySampleCount = Math.max(recoverySampleCount, fault.recoverySampleCount);
            }
            if (sampleCount >= fault.evictionSampleCount && cause == null) {
                cause = fault;
            }
        }
        evictionCause = cause;
        recordPace(sample);
        recordLease(sample.hasLease());
    }

    private void recordLease(boolean hasLease) {
        if (hasLease || !isOpen) {
            samplesUntilSteady = isOpen ? Math.max(0, samplesUntilSteady - 1) : 0;
            isLeaseUnsteady = isLeaseUnsteady && samplesUntilSteady > 0;
        } else {
            isLeaseUnsteady = isLeaseUnsteady || (hadLease && samplesUntilSteady > 0);
            samplesUntilSteady = STEADY_LEASE_SAMPLE_COUNT;
        }
        hadLease = hasLease;
    }

    private boolean isPresent(Fault fault, Sample sample) {
        return switch (fault) {
            case CUT_OFF -> hasOpened && !sample.hasMajority() && !sample.hasSaturatedLinks();
            case NO_MAJORITY -> !sample.hasMajority();
            case DISK_FULL -> sample.hasLocalDiskShortage();
            case BEHIND -> hasOpened && !sample.hasLease() && sample.areOthersActive();
        };
    }

    /** Returns the samples that count towards fault, or 0 if it is absent. A lease that comes and goes counts as mostly absent. */
    @SuppressWarnings("EnumOrdinal") // The index never leaves this object.
    private int countSample(Fault fault, boolean isPresent) {
        int index = fault.ordinal();
        if (isPresent) {
            faultSampleCounts[index] = Math.min(faultSampleCounts[index] + 1, fault.evictionSampleCount);
            return faultSampleCounts[index];
        }
        faultSampleCounts[index] = fault == Fault.BEHIND ? Math.max(0, faultSampleCounts[index] - 1) : 0;
        return 0;
    }

    /** A lease permits a lag of over a second. So each sample in which the site lags by over an interval must be offset by one in which it does not. */
    private void recordPace(Sample sample) {
        boolean lags = sample.appliedSeqno() < previousStableSeqno;
        previousStableSeqno = sample.clusterStableSeqno();
        requiredSampleCount = Math.clamp(requiredSampleCount + (lags ? 1L : -1L), 0, MAX_REQUIRED_SAMPLE_COUNT);
        if (sample.hasLease() && !sample.hasLocalDiskShortage() && recoverySampleCount == 0 && !isOpen) {
            boolean opens = requiredSampleCount == 0 || ++leasedSampleCount >= MAX_DELAY_SAMPLE_COUNT;
            hasOpened = hasOpened || opens;
            isOpen = opens;
        }
    }
}
