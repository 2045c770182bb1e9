package dev.ordo.broadcast.rejoin;

/**
 * This site's log and state belong to another history than the cluster's. The driver must stop the {@link dev.ordo.broadcast.Broadcast}, keep
 * the state and the log for the operator, and start the site again as an empty one.
 */
public final class ForkException extends RuntimeException {
    ForkException(String message) {
        super(message);
    }
}
