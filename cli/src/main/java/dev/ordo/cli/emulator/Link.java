package dev.ordo.cli.emulator;

/**
 * The conditions in one direction between two sites.
 *
 * @param jitterMillis the upper bound of a uniformly distributed extra delay
 * @param megabitsPerSecond the cap on all connections together; 0 means none
 * @param isBlocked whether nothing arrives, not even the end of a connection. As with TCP, it arrives after the block
 */
public record Link(double delayMillis, double jitterMillis, double megabitsPerSecond, boolean isBlocked) {
    public Link {
        if (!(delayMillis >= 0 && jitterMillis >= 0 && megabitsPerSecond >= 0)) {
            throw new IllegalArgumentException(
                    "delayMillis=%s, jitterMillis=%s and megabitsPerSecond=%s must not be negative"
                            .formatted(delayMillis, jitterMillis, megabitsPerSecond));
        }
    }

    public Link withBlocked(boolean blocked) {
        return new Link(delayMillis, jitterMillis, megabitsPerSecond, blocked);
    }
}
