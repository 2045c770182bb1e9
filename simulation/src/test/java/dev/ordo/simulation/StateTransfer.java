package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.recovery.transfer.DonorSelector;

/**
 * A model of the copy of a checkpoint: it takes a while, fails with its donor, and ends in a restart of the site. The
 * choice of the donor and the broadcast's side of the transfer are the production code.
 */
final class StateTransfer {
    private static final long RETRY_NANOS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final SiteProcess process;
    private final DonorSelector selector = new DonorSelector(5 * RETRY_NANOS);
    private boolean isStarted;
    /** Identifies the current attempt. */
    private int attemptCount;

    StateTransfer(SimulatedCluster cluster, SiteProcess process) {
        this.cluster = cluster;
        this.process = process;
    }

    boolean isStarted() {
        return isStarted;
    }

    void request() {
        int attempt = ++attemptCount;
        process.schedule(RETRY_NANOS, () -> {
            if (attempt == attemptCount) {
                begin(attempt);
            }
        });
    }

    private void begin(int attempt) {
        int donorId = selector.selectDonor(process.getStatus(), process.getClockNanos())
                .orElse(0);
        SiteProcess donor = cluster.findProcess(donorId);
        if (donor == null || !isUsableDonor(donor) || isCatchingUp(donor.getStatus())) {
            retry(donorId);
            return;
        }
        Application.Checkpoint checkpoint = donor.replica.createCheckpoint();
        cluster.loop.trace("beginStateTransfer", process.site.id, donor.site.id, checkpoint.getOrderState());
        cluster.stateTransferCount++;
        isStarted = true;
        process.broadcast.beginStateTransfer(checkpoint.getOrderState());
        process.schedule(cluster.loop.drawDuration(MILLISECOND, 1000 * MILLISECOND), () -> {
            if (attempt != attemptCount) {
                return;
            }
            if (isUsableDonor(donor)) {
                process.site.disk.checkpoint = checkpoint;
                cluster.crash(process.site.id, cluster.loop.random.nextDouble());
                cluster.start(process.site.id);
            } else {
                retry(donorId);
            }
        });
    }

    private void retry(int failedDonorId) {
        selector.recordFailure(failedDonorId, process.getClockNanos());
        request();
    }

    private static boolean isCatchingUp(BroadcastStatus status) {
        return status.participation() != Participation.ACTIVE && status.appliedSeqno() < status.clusterStableSeqno();
    }

    private boolean isUsableDonor(SiteProcess donor) {
        return donor.isAlive()
                && donor.getStatus().participation() != Participation.STATE_TRANSFER
                && cluster.network.isConnected(donor.site.id, process.site.id);
    }
}
