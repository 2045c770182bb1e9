package dev.ordo.simulation;

import dev.ordo.engine.Engine;

/** One run of a site or a replica, as a {@link SqlClient} uses it. */
interface SqlServer {
    int getId();

    Engine getEngine();

    boolean isAlive();

    long getPauseEndNanos();

    void schedule(long delayNanos, Runnable action);

    /** A site that has an applied state. */
    record OfSite(SiteProcess process) implements SqlServer {
        @Override
        public int getId() {
            return process.site.id;
        }

        @Override
        public Engine getEngine() {
            return ((EngineReplica) process.replica).engine;
        }

        @Override
        public boolean isAlive() {
            return process.isAlive();
        }

        @Override
        public long getPauseEndNanos() {
            return process.getPauseEndNanos();
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            process.schedule(delayNanos, action);
        }
    }
}
