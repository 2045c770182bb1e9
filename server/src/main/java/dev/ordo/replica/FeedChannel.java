package dev.ordo.replica;

import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;

/** One connection between a replica and its upstream. Any thread may send, and one receives. */
record FeedChannel(BulkChannel channel) implements AutoCloseable {
    int getPeerId() {
        return channel.getPeerId();
    }

    void send(FeedMessage message, Duration timeout) throws IOException {
        channel.send(FeedCodec.encodeMessage(message), timeout);
    }

    /** Never blocks: drops message if the connection is closed or its buffer is full. */
    void offer(FeedMessage message) {
        offerFrame(FeedCodec.encodeMessage(message));
    }

    /** Never blocks. Returns false if the connection is closed or its buffer is full. */
    boolean offerFrame(byte[] frame) {
        try {
            channel.send(frame, Duration.ZERO);
            return true;
        } catch (IOException _) {
            return false; // The receiving thread notices a failed connection.
        }
    }

    FeedMessage receive(Duration timeout) throws IOException {
        return FeedCodec.decodeMessage(channel.receive(timeout));
    }

    @Override
    public void close() {
        channel.close();
    }
}
