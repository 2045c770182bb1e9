package dev.ordo.broadcast.rejoin;

/**
 * A peer has proven that this voting site has forgotten what it sent. The driver must stop the {@link dev.ordo.broadcast.Broadcast}, mark the
 * vote on disk as suspect, and start the site again.
 */
public final class RollbackException extends RuntimeException {
    public RollbackException(String message) {
        super(message);
    }
}
