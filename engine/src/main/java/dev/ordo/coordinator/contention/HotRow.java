package dev.ordo.coordinator.contention;

/**
 * A row of {@code ordo_hot_rows}: how often transactions have failed certification at one key.
 *
 * @param earlyAbortCount the aborts before broadcast, which only the origin counts
 */
public record HotRow(String tableName, String keyText, long replayCount, long abortCount, long earlyAbortCount) {}
