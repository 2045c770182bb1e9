package dev.ordo.simulation;

import dev.ordo.broadcast.site.BroadcastSettings;

/** A machine: its disk, its faults, and the process that runs on it, if any. */
final class SimulatedSite {
    final int id;

    SimulatedDisk disk;
    /** Null while the site is down. */
    SiteProcess process;

    long pausedUntilNanos;
    long diskStalledUntilNanos;
    long applyStalledUntilNanos;

    /** What each sync takes beyond the usual delay. */
    long syncDelayNanos;
    /** The processor time that each received byte takes, as in code that is not compiled yet. */
    long receiveNanosPerByte;
    /** The speed of its monotonic clock. */
    double clockRate = 1;

    /** The sum of the steps of that clock. */
    long clockStepNanos;

    /** Replaces the cluster's settings, unless it is null. */
    BroadcastSettings settings;

    /** Whether the disk holds another history than the cluster's, which the site has not discarded yet. */
    boolean hasForkedDisk;

    SimulatedSite(int id, SimulatedDisk disk) {
        this.id = id;
        this.disk = disk;
    }

    boolean isRunning() {
        return process != null;
    }
}
