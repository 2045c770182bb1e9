package dev.ordo.checker;

/** A client of the workload, which one thread drives. */
interface Worker extends AutoCloseable {
    /** Runs and records one transaction, or a few that belong together. */
    void runRound() throws InterruptedException;

    @Override
    void close();
}
