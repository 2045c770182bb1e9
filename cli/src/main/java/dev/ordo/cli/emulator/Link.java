package dev.ordo.cli.emulator;

/**
 * The conditions in one direction between two sites.
 *
 * @param jitterMillis the upper bound of a uniformly distributed extra delay
 * @param megabitsPerSecond the cap on all connections together; 0 means none
 * @param lossPercent the share of the datagrams that is dropped
 * @param isBlocked whether nothing arrives. Datagrams are dropped; a connection's bytes and end arrive after the block
 */
public record Link(
        double delayMillis, double jitterMillis, double megabitsPerSecond, double lossPercent, boolean isBlocked) {
    public Link {
        if (!(delayMillis >= 0 && jitterMillis >= 0 && megabitsPerSecond >= 0)) {
            throw new IllegalArgumentException(
                    "delayMillis=%s, jitterMillis=%s and megabitsPerSecond=%s must not be negative"
                            .formatted(delayMillis, jitterMillis, megabitsPerSecond));
        }
        if (!(lossPercent >= 0 && lossPercent <= 100)) {
            throw new IllegalArgumentException("lossPercent=%s must be between 0 and 100".formatted(lossPercent));
        }
    }

    public Link withBlocked(boolean blocked) {
        return new Link(delayMillis, jitterMillis, megabitsPerSecond, lossPercent, blocked);
    }
}
