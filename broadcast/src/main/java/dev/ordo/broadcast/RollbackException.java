package dev.ordo.broadcast;

/**
 * A peer has proven that this voting site has forgotten what it sent. The driver must stop the {@link Broadcast}, mark the
 * vote on disk as suspect, and start the site again.
 */
public final class RollbackException extends RuntimeException {
    RollbackException(String message) {
        super(message);
    }
}
