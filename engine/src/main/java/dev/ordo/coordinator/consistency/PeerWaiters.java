package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The commits of this site that wait for one other site or replica. A commit is released once that peer has applied it, has lost its
 * lease, or has confirmed that it holds the client's reads. Runs on the scheduler. See journal/decisions/short-lease-and-read-holds.md.
 */
final class PeerWaiters {
    private static final long REQUEST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For this long after a peer has missed the hold delay, its holds are requested in advance. */
    static final long LATE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A commit that a hold can release. This site had applied it by appliedNanos and appliedWallClockMicros. */
    record Commit(long clientKey, long batchId, long submitNanos, long appliedNanos, long appliedWallClockMicros) {}

    private static final class Waiter {
        final long seqno;
        final long leaseEndNanos;
        final @Nullable Commit commit;
        final Runnable release;
        long nextRequestNanos;

        Waiter(long seqno, long leaseEndNanos, @Nullable Commit commit, Runnable release) {
            this.seqno = seqno;
            this.leaseEndNanos = leaseEndNanos;
            this.commit = commit;
            this.release = release;
        }
    }

    final PeerLease lease;

    private final int peerId;
    private final PeerProgress progress;
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final long holdDelayNanos;

    /** Nearly in seqno order. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private final Map<Long, HoldMessage> confirmationsByClient = new HashMap<>();

    /** An earlier request may have reached a process of the peer that has ended since, and with it the hold. */
    private long peerStartNanos;

    private long lateUntilNanos;
    private long roundTripNanos;

    PeerWaiters(int peerId, PeerProgress progress, Cluster cluster, Scheduler scheduler, long holdDelayNanos) {
        this.peerId = peerId;
        this.progress = progress;
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.holdDelayNanos = holdDelayNanos;
        peerStartNanos = scheduler.getNanoTime();
        lateUntilNanos = peerStartNanos;
        lease = new PeerLease(peerStartNanos);
    }

    void addWaiter(long seqno, long leaseEndNanos, @Nullable Commit commit, Runnable release) {
        Waiter waiter = new Waiter(seqno, leaseEndNanos, commit, release);
        if (isReleasable(waiter, scheduler.getNanoTime())) {
            release.run();
        } else {
            waiter.nextRequestNanos = commit == null ? 0 : commit.submitNanos() + holdDelayNanos;
            waiters.add(waiter);
        }
    }

    boolean isLate(long nowNanos) {
        return nowNanos - lateUntilNanos < 0;
    }

    void handlePeerStart(long nowNanos) {
        peerStartNanos = nowNanos;
        confirmationsByClient.clear();
    }

    /** Times the request so that its confirmation arrives at the end of the hold delay. An earlier one would hold reads for longer. */
    void scheduleRequest(long clientKey, long batchId) {
        scheduler.schedule(() -> sendRequest(clientKey, batchId), Math.max(0, holdDelayNanos - roundTripNanos));
    }

    void handleConfirmation(HoldMessage confirmation, long nowNanos) {
        long elapsedNanos = nowNanos - confirmation.requestNanos();
        if (confirmation.requestNanos() - peerStartNanos <= 0 || elapsedNanos < 0) {
            return;
        }
        roundTripNanos += (Math.min(elapsedNanos, holdDelayNanos) - roundTripNanos) / (roundTripNanos == 0 ? 1 : 8);
        confirmationsByClient.put(confirmation.clientKey(), confirmation);
        if (releaseAnyWaiters(nowNanos)) {
            lateUntilNanos = nowNanos + LATE_PERIOD_NANOS;
        }
    }

    /** Releases the waiters up to the first one that must stay. */
    void releaseFirstWaiters(long nowNanos) {
        while (!waiters.isEmpty() && isReleasable(waiters.element(), nowNanos)) {
            waiters.remove().release.run();
        }
    }

    void tick(long nowNanos) {
        if (waiters.isEmpty() && confirmationsByClient.isEmpty()) {
            return;
        }
        releaseAnyWaiters(nowNanos);
        confirmationsByClient
                .values()
                .removeIf(confirmation -> nowNanos - confirmation.requestNanos() > HoldMessage.VALIDITY_NANOS);
        Map<Long, Long> overdueBatchIdsByClient = new LinkedHashMap<>();
        for (Waiter waiter : waiters) {
            if (waiter.commit != null && nowNanos - waiter.nextRequestNanos >= 0) {
                waiter.nextRequestNanos = nowNanos + REQUEST_RETRY_NANOS;
                lateUntilNanos = nowNanos + LATE_PERIOD_NANOS;
                overdueBatchIdsByClient.put(waiter.commit.clientKey(), waiter.commit.batchId());
            }
        }
        overdueBatchIdsByClient.forEach(this::sendRequest);
    }

    private void sendRequest(long clientKey, long batchId) {
        cluster.sendToPeer(
                peerId,
                new HoldMessage(false, clientKey, batchId, scheduler.getNanoTime(), scheduler.getWallClockMicros())
                        .encode());
    }

    /** Returns whether it has released a waiter. A release may add another. */
    private boolean releaseAnyWaiters(long nowNanos) {
        List<Runnable> releases = new ArrayList<>();
        waiters.removeIf(waiter -> isReleasable(waiter, nowNanos) && releases.add(waiter.release));
        releases.forEach(Runnable::run);
        return !releases.isEmpty();
    }

    private boolean isReleasable(Waiter waiter, long nowNanos) {
        return progress.getAppliedSeqno(peerId) >= waiter.seqno
                || nowNanos - waiter.leaseEndNanos >= 0
                || (waiter.commit != null && isHeld(waiter.commit));
    }

    private boolean isHeld(Commit commit) {
        HoldMessage confirmation =
                confirmationsByClient.isEmpty() ? null : confirmationsByClient.get(commit.clientKey());
        return confirmation != null
                && confirmation.covers(commit.batchId(), commit.appliedNanos(), commit.appliedWallClockMicros());
    }
}
