package dev.ordo.transaction;

/**
 * The local settings of an {@link Engine}. None of them affects the replicated state.
 *
 * @param batchIntervalNanos the least time between two submissions to the order
 * @param isEarlyAbortEnabled whether the origin aborts a transaction that replay cannot save before broadcasting it
 * @param isOracleEnabled whether certified transactions are replayed too, and a different result halts the site. It
 *     finds incomplete read sets and nondeterminism. Off by default because it multiplies the cost of the apply stage;
 *     tests turn it on (journal/replay.md)
 */
public record EngineConfig(int siteId, long batchIntervalNanos, boolean isEarlyAbortEnabled, boolean isOracleEnabled) {
    /** Returns the default settings. */
    public static EngineConfig createDefault(int siteId) {
        return new EngineConfig(siteId, 1_000_000, true, false);
    }

    public EngineConfig withOracle() {
        return new EngineConfig(siteId, batchIntervalNanos, isEarlyAbortEnabled, true);
    }
}
