package dev.ordo.replica;

import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;

/** A channel to a replica that sends nothing once the replica is removed. */
record MemberChannel(BulkChannel channel, Membership membership) implements BulkChannel {
    interface Membership {
        boolean isMember(int replicaId) throws IOException;
    }

    @Override
    public int getPeerId() {
        return channel.getPeerId();
    }

    @Override
    public void send(byte[] message, Duration timeout) throws IOException {
        if (!membership.isMember(getPeerId())) {
            throw new IOException("replica %d has been removed".formatted(getPeerId()));
        }
        channel.send(message, timeout);
    }

    @Override
    public byte[] receive(Duration timeout) throws IOException {
        return channel.receive(timeout);
    }

    @Override
    public void close() {
        channel.close();
    }
}
