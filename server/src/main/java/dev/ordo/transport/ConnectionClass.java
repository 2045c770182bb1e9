package dev.ordo.transport;

/** A class of protocol messages. Each has a TCP connection of its own, so none queues behind another. */
public enum ConnectionClass {
    /** Small messages that decide latency: orders, acks, heartbeats and votes. */
    CONTROL(0, 4 << 20),
    /** The payloads of the live stream. */
    PAYLOAD(1, 32 << 20),
    /** Log entries for a site that catches up. Encrypted off the protocol thread. */
    CATCH_UP(2, 32 << 20);

    private final int channel;
    private final int maxQueuedBytes;

    ConnectionClass(int channel, int maxQueuedBytes) {
        this.channel = channel;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /** Returns the channel in the {@link Preamble}, which is also the index in {@link #values}. */
    int getChannel() {
        return channel;
    }

    /** Returns the number of unsent bytes from which further messages to a peer are dropped. */
    int getMaxQueuedBytes() {
        return maxQueuedBytes;
    }
}
