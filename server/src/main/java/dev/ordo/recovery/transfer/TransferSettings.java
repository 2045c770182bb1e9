package dev.ordo.recovery.transfer;

import java.time.Duration;

/**
 * The limits of a state transfer.
 *
 * @param maxBytesPerSecond what a donor sends to all its joiners together
 * @param channelCount parallel connections; one carries about 2.7 MB per round trip
 * @param timeout how long a peer may stay silent
 * @param retryDelay the pause before a failed donor is tried again
 */
public record TransferSettings(long maxBytesPerSecond, int channelCount, Duration timeout, Duration retryDelay) {
    public static TransferSettings createDefault(long maxBytesPerSecond) {
        return new TransferSettings(maxBytesPerSecond, 12, Duration.ofSeconds(10), Duration.ofSeconds(2));
    }

    Duration getKeepAliveInterval() {
        return timeout.dividedBy(10);
    }
}
