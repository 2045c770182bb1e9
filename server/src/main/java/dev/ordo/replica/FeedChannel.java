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

    void offerFrame(byte[] frame) {
        try {
            channel.send(frame, Duration.ZERO);
        } catch (IOException _) {
            // Payloads and reports may be lost, and the receiving thread notices a failed connection.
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
