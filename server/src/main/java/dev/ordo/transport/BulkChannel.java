package dev.ordo.transport;

import java.io.IOException;
import java.time.Duration;

/**
 * A reliable, ordered, blocking message stream to another site, on a TCP connection of its own. It never delays
 * protocol messages. One connection carries a few megabytes per round trip, so a large transfer opens several.
 *
 * <p>One thread may send while another receives. A failed channel stays failed: open a new one.
 */
public interface BulkChannel extends AutoCloseable {
    int MAX_MESSAGE_BYTES = 16 << 20;

    /** Returns the id of the site at the other end, as its certificate states it. */
    int getPeerId();

    /**
     * Sends {@code message}, which the caller must not modify afterwards. Blocks while the send buffer is full.
     *
     * @throws IOException if the connection is closed, or the buffer is full and nothing leaves it for {@code timeout}
     */
    void send(byte[] message, Duration timeout) throws IOException;

    /**
     * Returns the next message.
     *
     * @throws IOException if the connection is closed, or no byte arrives for {@code timeout}
     */
    byte[] receive(Duration timeout) throws IOException;

    /** Returns the time since any bytes arrived, also those of an incomplete message. */
    default Duration getReadIdleTime() {
        return Duration.ZERO;
    }

    /** Closes the connection after the messages that were already sent. */
    @Override
    void close();
}
