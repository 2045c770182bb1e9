package dev.ordo.engine;

import dev.ordo.coordinator.Timeouts;
import dev.ordo.sql.SpillSpace;
import org.jspecify.annotations.Nullable;

/**
 * The local settings of an {@link Engine}. None of them affects the replicated state.
 *
 * @param batchIntervalNanos the least time between two submissions to the order
 * @param isEarlyAbortEnabled whether the origin aborts a transaction that replay cannot save before broadcasting it
 * @param isOracleEnabled whether certified transactions are replayed too, and a different result halts the site. It
 *     finds incomplete read sets and nondeterminism. Off by default because it multiplies the cost of the apply stage;
 *     tests turn it on (journal/decisions/replay.md)
 * @param initialWindowBytes the least congestion window while there is no sign of congestion
 * @param spillSpace null if sorts and aggregates must fit in memory
 */
public record EngineConfig(
        int siteId,
        long batchIntervalNanos,
        boolean isEarlyAbortEnabled,
        boolean isOracleEnabled,
        long initialWindowBytes,
        Timeouts timeouts,
        @Nullable SpillSpace spillSpace) {
    public static final long DEFAULT_INITIAL_WINDOW_BYTES = 128 << 10;

    /** Uses the default congestion window and timeouts. */
    public EngineConfig(int siteId, long batchIntervalNanos, boolean isEarlyAbortEnabled, boolean isOracleEnabled) {
        this(
                siteId,
                batchIntervalNanos,
                isEarlyAbortEnabled,
                isOracleEnabled,
                DEFAULT_INITIAL_WINDOW_BYTES,
                Timeouts.DEFAULT,
                null);
    }

    /** Returns the default settings. */
    public static EngineConfig createDefault(int siteId) {
        return new EngineConfig(siteId, 1_000_000, true, false);
    }

    public EngineConfig withOracle() {
        return new EngineConfig(
                siteId, batchIntervalNanos, isEarlyAbortEnabled, true, initialWindowBytes, timeouts, spillSpace);
    }
}
