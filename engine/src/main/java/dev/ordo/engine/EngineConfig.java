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
 * @param holdDelayNanos the commit latency from which another site of the client holds that client's reads instead. A value near the
 *     longest round trip shortens COMMIT, and lengthens the client's next transactions by as much
 *     (journal/decisions/short-lease-and-read-holds.md)
 * @param spillSpace null if sorts and aggregates must fit in memory
 * @param hasTinyThresholds whether small tables get builds, and small transactions are large and spill, so that tests reach those paths
 */
public record EngineConfig(
        int siteId,
        long batchIntervalNanos,
        boolean isEarlyAbortEnabled,
        boolean isOracleEnabled,
        long initialWindowBytes,
        long holdDelayNanos,
        Timeouts timeouts,
        @Nullable SpillSpace spillSpace,
        boolean hasTinyThresholds) {
    public static final long DEFAULT_INITIAL_WINDOW_BYTES = 128 << 10;
    public static final long DEFAULT_HOLD_DELAY_NANOS = 220_000_000;

    /** Uses the default thresholds. */
    public EngineConfig(
            int siteId,
            long batchIntervalNanos,
            boolean isEarlyAbortEnabled,
            boolean isOracleEnabled,
            long initialWindowBytes,
            long holdDelayNanos,
            Timeouts timeouts,
            @Nullable SpillSpace spillSpace) {
        this(
                siteId,
                batchIntervalNanos,
                isEarlyAbortEnabled,
                isOracleEnabled,
                initialWindowBytes,
                holdDelayNanos,
                timeouts,
                spillSpace,
                false);
    }

    /** Uses the default congestion window and timeouts. */
    public EngineConfig(int siteId, long batchIntervalNanos, boolean isEarlyAbortEnabled, boolean isOracleEnabled) {
        this(
                siteId,
                batchIntervalNanos,
                isEarlyAbortEnabled,
                isOracleEnabled,
                DEFAULT_INITIAL_WINDOW_BYTES,
                DEFAULT_HOLD_DELAY_NANOS,
                Timeouts.DEFAULT,
                null);
    }

    /** Returns the default settings. */
    public static EngineConfig createDefault(int siteId) {
        return new EngineConfig(siteId, 1_000_000, true, false);
    }

    public EngineConfig withOracle() {
        return new EngineConfig(
                siteId,
                batchIntervalNanos,
                isEarlyAbortEnabled,
                true,
                initialWindowBytes,
                holdDelayNanos,
                timeouts,
                spillSpace,
                hasTinyThresholds);
    }
}
