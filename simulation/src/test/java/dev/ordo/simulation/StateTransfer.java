package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import java.util.List;

/**
 * A model of the copy of a checkpoint: it takes a while, fails with its donor, and ends in a restart of the site. The
 * broadcast's side of it is the production code.
 */
final class StateTransfer {
    private static final long RETRY_NANOS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final SiteProcess process;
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
        List<SiteProcess> donors =
                cluster.getProcesses().stream().filter(this::isUsableDonor).toList();
        if (donors.isEmpty()) {
            request();
            return;
        }
        SiteProcess donor = donors.get(cluster.loop.random.nextInt(donors.size()));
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
                request();
            }
        });
    }

    private boolean isUsableDonor(SiteProcess donor) {
        return donor != process
                && donor.isAlive()
                && donor.hasState()
                && cluster.network.isConnected(donor.site.id, process.site.id);
    }
}
