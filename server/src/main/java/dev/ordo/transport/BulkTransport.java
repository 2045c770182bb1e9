package dev.ordo.transport;

import java.io.IOException;
import java.time.Duration;

/** Opens and accepts {@link BulkChannel}s. */
public interface BulkTransport {
    /** Serves one incoming channel, on a thread of its own. The channel is closed when the method ends. */
    @FunctionalInterface
    interface Handler {
        void serveChannel(BulkChannel channel) throws IOException;
    }

    /**
     * Connects to the site {@code peerId} and blocks until both ends are authenticated.
     *
     * @throws IOException if that fails or takes longer than {@code timeout}
     */
    BulkChannel openChannel(int peerId, Duration timeout) throws IOException;

    /** Sets the handler of incoming channels. Channels that arrive before the first call are closed. */
    void setBulkHandler(Handler handler);
}
