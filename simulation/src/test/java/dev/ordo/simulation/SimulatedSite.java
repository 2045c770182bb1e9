package dev.ordo.simulation;

/** A machine: its disk, its faults, and the process that runs on it, if any. */
final class SimulatedSite {
    final int id;

    SimulatedDisk disk;
    /** Null while the site is down. */
    SiteProcess process;

    long pausedUntilNanos;
    long diskStalledUntilNanos;
    long applyStalledUntilNanos;
    /** The speed of its monotonic clock. */
    double clockRate = 1;

    SimulatedSite(int id, SimulatedDisk disk) {
        this.id = id;
        this.disk = disk;
    }

    boolean isRunning() {
        return process != null;
    }
}
